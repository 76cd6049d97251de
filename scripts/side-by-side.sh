# Sourced by test.sh: runs stages side by side, each on cores of its own.
#
# A cluster rightly leaves out a machine that is starved of processor time, so its tests must not share cores with a compiler
# or a study. The cores are split into equal groups, and a group that is free takes the next stages from one queue.

# With fewer than twice as many, the stages take turns and each has every core.
cores_in_a_group=8
skipped=77

# run_stage STAGE[.SHARD]: leaves its log and its line of the summary in $logs.
run_stage() {
    local TIMEFORMAT='%0R %0U %0S' code=0 began=$SECONDS verdict wall user system
    { time ("stage_${1%.*}" "${1#*.}" >"$logs/$1.log" 2>&1 </dev/null) || code=$?; } 2>"$logs/$1.time"
    case $code in
        0) verdict=passed ;;
        "$skipped") verdict=skipped ;;
        *) verdict=FAILED ;;
    esac
    read -r wall user system < <(tail -n 1 "$logs/$1.time")
    printf '%-12s %-8s %4d s from second %4d on %2d cores, %4d s of processor time\n' \
        "$1" $verdict "$wall" $began "$(nproc)" $((user + system)) | tee "$logs/$1.verdict"
}

# in_background COMMAND...: as a job, since bash otherwise has a command in the background ignore Ctrl-C, which tests send.
in_background() {
    trap end_jobs EXIT
    set -m
    "$@" &
    set +m
}

end_jobs() {
    for job in $(jobs -p); do kill -- "-$job" 2>/dev/null || true; done
}

# Prints each group's cores as a line.
core_groups() {
    python3 -c '
import os, sys
cores = sorted(os.sched_getaffinity(0))
count = max(1, len(cores) // int(sys.argv[1]))
for group in range(count):
    print(*cores[len(cores) * group // count : len(cores) * (group + 1) // count], sep=",")' $cores_in_a_group
}

# serve_queue CORES "STAGE..."...: whichever group makes an entry's folder first runs its stages.
serve_queue() {
    local entry stage ran=
    taskset --cpu-list --pid "$1" $BASHPID >/dev/null
    for entry in "${@:2}"; do
        mkdir "$logs/taken/$entry" 2>/dev/null || continue
        for stage in $entry; do run_stage "$stage"; done
        ran+=" $entry"
    done
    printf 'The group of cores %s to %s was done at second %d:%s\n' "${1%%,*}" "${1##*,}" $SECONDS "$ran" >>"$logs/groups"
}

# run_queue "STAGE..."...
run_queue() {
    local cores groups=()
    rm -rf "$logs/taken" "$logs/groups"
    mkdir "$logs/taken"
    for cores in $(core_groups); do
        in_background serve_queue "$cores" "$@"
        groups+=($!)
    done
    wait "${groups[@]}" || true
}

# From the lines of nextest, pytest and the black-box check.
slowest_tests() {
    (cd "$logs" && cat "${@/%/.log}" 2>/dev/null) | sed -nE '
        s/^ *(PASS|FAIL|LEAK) \[ *([0-9]+)\.[0-9]+s\] +(\([^)]*\) +)?(.*)/\2 s  \4/p
        s/^([0-9]+)\.[0-9]+s (call|setup) +(.*)/\1 s  \3/p
        s/^played (.*) in ([0-9]+) s$/\2 s  the story \1/p' | sort --numeric-sort --reverse | sed -n 1,25p
}

# failures_in LOG: the tests that failed, each with the start of its message. For a log that is not nextest's or pytest's, its end.
failures_in() {
    local found
    found=$(awk '
        /^ *(FAIL|TIMEOUT|ABORT|SIG[A-Z]+) \[/ { sub(/^[^]]*\] +(\([^)]*\) +)?/, ""); if (!seen[$0]++) print; left = 0; next }
        /panicked at / { left = 5 }
        /^ *(note: run with|stack backtrace)/ { left = 0 }
        /^___+ .* ___+$/ { print $2; errors = 4 }
        left > 0 && NF { left--; print }
        /^E  / && errors > 0 { errors--; print }
        /^(FAILED|ERROR) .*::/' "$1")
    if [ -n "$found" ]; then head -n 20 <<<"$found"; else tail -n 12 "$1"; fi | cut -c 1-240
}

# report STAGE...: prints the end of each log, all but the passed tests of each that failed, and the summary. The failures come
# again last, since often only the end is kept. Fails if any stage did.
report() {
    local stage failed=()
    for stage; do
        [ -s "$logs/$stage.verdict" ] || printf '%-12s FAILED, and did not end\n' "$stage" >"$logs/$stage.verdict"
        if grep -q FAILED "$logs/$stage.verdict"; then
            failed+=("$stage")
        else
            echo "==== $stage: the end of $logs/$stage.log"
            tail -n 12 "$logs/$stage.log"
        fi
    done
    for stage in "${failed[@]}"; do
        echo "==== $stage FAILED: $logs/$stage.log"
        grep -av '^ *PASS \[' "$logs/$stage.log" || true
    done
    echo "==== The slowest tests"
    slowest_tests "$@" || true
    echo ====
    cat "$logs/groups" 2>/dev/null || true
    for stage; do cat "$logs/$stage.verdict"; done
    echo "$SECONDS s in all"
    for stage in "${failed[@]}"; do
        echo "==== What failed in $stage"
        failures_in "$logs/$stage.log" || true
    done
    [ ${#failed[@]} = 0 ]
}
