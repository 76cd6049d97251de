# Sourced by test.sh: runs groups of stages side by side, each group on cores of its own.
#
# A cluster rightly leaves out a machine that is starved of processor time, so its tests must not share cores with a compiler
# or a study.

# With fewer cores than this, the stages take turns and each has them all.
fewest_to_share=16
skipped=77

# run_stage STAGE: leaves its log and its line of the summary in $logs.
run_stage() {
    local TIMEFORMAT='%0R %0U %0S' code=0 verdict wall user system
    { time ("stage_$1" >"$logs/$1.log" 2>&1 </dev/null) || code=$?; } 2>"$logs/$1.time"
    case $code in
        0) verdict=passed ;;
        "$skipped") verdict=skipped ;;
        *) verdict=FAILED ;;
    esac
    read -r wall user system < <(tail -n 1 "$logs/$1.time")
    printf '%-10s %-8s %4d s on %2d cores, %4d s of processor time\n' \
        "$1" $verdict "$wall" "$(nproc)" $((user + system)) | tee "$logs/$1.verdict"
}

# start_group CORES STAGE...: as a job, since bash otherwise has a command in the background ignore Ctrl-C, which tests send.
start_group() {
    set -m
    (
        taskset --cpu-list --pid "$1" $BASHPID >/dev/null
        for stage in "${@:2}"; do run_stage "$stage"; done
    ) &
    set +m
}

end_groups() {
    for group in $(jobs -p); do kill -- "-$group" 2>/dev/null || true; done
}

# run_groups "SHARE STAGE..."...: the cores are shared out in proportion, and a group's stages take turns.
run_groups() {
    local cores group total=0 given=0 first
    read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
    [ ${#cores[@]} -ge $fewest_to_share ] || set -- "1 ${*#* }"
    trap end_groups EXIT
    for group; do total=$((total + ${group%% *})); done
    for group; do
        first=$((${#cores[@]} * given / total))
        given=$((given + ${group%% *}))
        start_group "$(IFS=,; echo "${cores[*]:first:${#cores[@]} * given / total - first}")" ${group#* }
    done
    wait
}

# report STAGE...: prints the end of each log, the whole of each that failed, and the summary. Fails if any stage did.
report() {
    local stage failed=()
    for stage; do
        [ -s "$logs/$stage.verdict" ] || printf '%-10s FAILED, and did not end\n' "$stage" >"$logs/$stage.verdict"
        if grep -q FAILED "$logs/$stage.verdict"; then
            failed+=("$stage")
        else
            echo "==== $stage: the end of $logs/$stage.log"
            tail -n 12 "$logs/$stage.log"
        fi
    done
    for stage in "${failed[@]}"; do
        echo "==== $stage FAILED: $logs/$stage.log"
        cat "$logs/$stage.log" || true
    done
    echo ====
    for stage; do cat "$logs/$stage.verdict"; done
    echo "$SECONDS s in all"
    [ ${#failed[@]} = 0 ]
}
