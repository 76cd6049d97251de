#!/bin/bash
# Runs every check of the project, after installing what they need. It expects Debian and Rust.
#
#     scripts/test.sh              every stage
#     scripts/test.sh quick        those for daily use
#     scripts/test.sh STAGE...     some of those that `queue` lists below
#
# A failed stage does not stop the others. Each stage's log goes under target/logs, and is printed if it fails.
# Python packages and etcd go under .tools, and the pages' screenshots under target/screenshots.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source scripts/side-by-side.sh

# Each entry has a group of cores to itself. The longest come first, so that the groups end together: see the times that
# a run prints. The stages that compile share an entry, since cargo would make them wait for each other.
queue=(
    releases
    cargo.1 cargo.2
    blackbox.1 blackbox.2
    "lint docs example python"
    cluster
    operations.1 operations.2
    pages crowd storm networks s3 sweep systemd scripts known_bugs
)
shards=2
# The tests of upgrades run these, and `releases` builds them.
earlier_releases=(9ef12375 ca1633c)
quick=(cluster cargo scripts lint docs)

# Absolute, so that the example crate builds there too.
CARGO_TARGET_DIR="$(realpath -m "${CARGO_TARGET_DIR:-target}")"
export CARGO_TARGET_DIR
export TIDEWARP="$CARGO_TARGET_DIR/debug/tidewarp"
example=(--manifest-path examples/parcels/Cargo.toml)
logs="$CARGO_TARGET_DIR/logs"
pinned_rust=1.95.0
least_nextest=0.9.143
lints=(-D warnings)

# A new release brings new lints, so only the pinned one may fail the tests with them, and with another
# `lint` counts as skipped. This is not left to a
# rust-toolchain.toml, for which rustup would fetch that release even if it is already there under the name `stable`.
choose_rust() {
    [[ $(rustc --version) != "rustc $pinned_rust "* ]] || return 0
    if [[ $(rustup toolchain list 2>/dev/null) == *"$pinned_rust-"* ]]; then
        export RUSTUP_TOOLCHAIN=$pinned_rust
    else
        echo "Lints will only warn. For them to count, run: rustup toolchain install $pinned_rust"
        lints=(--cap-lints warn)
    fi
}

prepare_rust() {
    need cc build-essential
    install_missing_packages
    choose_rust
    cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
    cargo clippy --version >/dev/null 2>&1 || rustup component add clippy
    export PATH="$PWD/.tools/bin:$PWD/.tools/python/bin:$PATH:/usr/sbin:/sbin"
    printf '%s\n' $least_nextest "$(cargo-nextest --version 2>/dev/null | awk 'NR == 1 { print $2 }')" | sort --version-sort -C ||
        env -u CARGO_TARGET_DIR cargo install --locked --debug --root .tools cargo-nextest@$least_nextest
    # The example gets the versions that the workspace is tested with.
    cp Cargo.lock examples/parcels/
}

stage_tools() {
    need curl curl
    need ip iproute2
    need kill procps
    need strace strace
    need chromium chromium fonts-inter
    need npm npm
    need patch patch
    need ogrinfo gdal-bin
    need systemd-analyze systemd
    python3 -c 'import ensurepip' 2>/dev/null || missing_packages+=(python3-venv)
    install_missing_packages &&
        { [ -x .tools/python/bin/pip ] || python3 -m venv .tools/python; } &&
        .tools/python/bin/pip install --quiet --disable-pip-version-check --requirement testing/requirements.txt &&
        scripts/fetch-etcd.sh
}

stage_build() {
    cargo metadata --format-version 1 --no-deps --locked >"$CARGO_TARGET_DIR/crates.json" &&
        cargo-nextest nextest list --workspace --locked --list-type binaries-only --message-format json \
            >"$CARGO_TARGET_DIR/tests.json"
}

# It begins beside the build, on what that leaves of the cores. A copy without the history has no earlier releases, and
# the tests that need them are skipped.
build_releases() {
    local status=0
    if git cat-file -e ca1633c 2>/dev/null; then
        nice -n 19 scripts/releases.sh "${earlier_releases[@]}" >"$logs/releases.output" 2>&1 || status=1
    fi
    echo $status >"$logs/releases.status"
}

await_releases() {
    until [ -s "$logs/releases.status" ]; do sleep 1; done
    return "$(cat "$logs/releases.status")"
}

# What is left of that work moves to this stage's cores, so that it starves no cluster.
stage_releases() {
    local cores process
    cores=$(taskset --cpu-list --pid $BASHPID | awk '{ print $NF }')
    until [ -s "$logs/releases.status" ]; do
        for process in $(pgrep --pgroup "$releases_job"); do
            taskset --all-tasks --cpu-list --pid "$cores" "$process" >/dev/null 2>&1
        done
        sleep 1
    done
    await_releases || { cat "$logs/releases.output" && false; }
}

# The tests that this machine cannot run. They are reported as skipped.
impossible_tests() {
    printf 'none()'
    unshare --map-root-user --mount true 2>/dev/null ||
        printf ' | test(%s)' small_disk limits_of_a_control_group copies_are_kept_on_a_shared_file_system
    strace true 2>/dev/null ||
        printf ' | test(%s)' ctrl_c_as_a_study_is_resumed after_ctrl_c_a_run_is_not_driven_again \
            every_file_of_a_study_is_synced a_study_that_is_killed_as_it_begins a_disk_that_is_slow_to_remove
}

# rust_tests FILTER [OPTION...]: each test has a process, and as many run at a time as there are cores.
rust_tests() {
    cargo-nextest nextest run --cargo-metadata "$CARGO_TARGET_DIR/crates.json" \
        --binaries-metadata "$CARGO_TARGET_DIR/tests.json" --no-tests fail --filterset "($1) - ($(impossible_tests))" "${@:2}"
}

stage_lint() {
    cargo fmt --all --check &&
        cargo fmt "${example[@]}" --check &&
        cargo clippy --workspace --all-targets --locked -- "${lints[@]}" &&
        cargo clippy "${example[@]}" --all-targets -- "${lints[@]}" || return
    [ "${lints[0]}" = -D ] || return $skipped
}

# Catching them takes too long for this script, but a patch that has gone stale shows at once.
planted_bugs_apply() {
    local bug status=0
    for bug in testing/planted-bugs/*.patch; do
        patch --dry-run --fuzz=0 --force --silent -p1 <"$bug" || { echo "$bug no longer applies" && status=1; }
    done
    return $status
}

stage_scripts() {
    if ! cmp --silent testing/lint/package-lock.json .tools/eslint/installed; then
        mkdir -p .tools/eslint && cp testing/lint/package{,-lock}.json .tools/eslint/ &&
            (cd .tools/eslint && npm ci --loglevel error --ignore-scripts --no-audit --no-fund) &&
            cp testing/lint/package-lock.json .tools/eslint/installed || return
    fi
    testing/lint/run.sh && planted_bugs_apply
}

stage_docs() {
    RUSTDOCFLAGS="${lints[*]}" cargo doc --workspace --no-deps --locked &&
        cargo test --workspace --locked --no-fail-fast --doc &&
        rust_tests 'binary(documents)' || return
    [ "${lints[0]}" = -D ] || return $skipped
}

with_agents='binary(cluster) | binary(processes)'
stage_cluster() { rust_tests "$with_agents"; }
stage_cargo() { rust_tests "not ($with_agents)" --partition "hash:$1/$shards"; }

stage_networks() {
    if [ -z "${TIDEWARP_NETWORKS:-}" ]; then
        echo "TIDEWARP_NETWORKS names no folder of published networks: see docs/guide/importing.md"
        return $skipped
    fi
    rust_tests 'binary(end_to_end) & test(importing::)' --run-ignored only --no-capture
}

# moto stands in for S3. It takes any key.
stage_s3() (
    port=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
    moto_server --host 127.0.0.1 --port "$port" >/dev/null 2>&1 &
    trap "kill $!" EXIT
    export AWS_ENDPOINT=http://127.0.0.1:$port AWS_ALLOW_HTTP=true AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test
    curl --silent --fail --retry 30 --retry-delay 1 --retry-connrefused --output /dev/null \
        --request PUT "$AWS_ENDPOINT/tests" &&
        TIDEWARP_TEST_STORE=s3://tests/cluster rust_tests 'binary(cluster) & test(object_store)'
)

# `lint` checks it with the features that a modeller's crate would have.
stage_example() { cargo test "${example[@]}" --features tidewarp/as-in-tests; }

stage_pages() { pytest -q -p no:cacheprovider --durations 5 testing/browser; }

stage_blackbox() {
    { [ "$1" != $shards ] || pytest -q -p no:cacheprovider testing/blackbox/tests; } &&
        testing/blackbox/check.py --binary "$TIDEWARP" --shard "$1" $shards
}

stage_storm() { testing/blackbox/storm.py --binary "$TIDEWARP" --rounds 1; }

stage_crowd() {
    local -x TIDEWARP_ETCD=${TIDEWARP_ETCD:-$(command -v etcd || echo "$PWD/.tools/etcd")}
    rm -rf "$CARGO_TARGET_DIR/crowd"
    testing/blackbox/crowd/load.py "$CARGO_TARGET_DIR/crowd" --faults kill_agent,isolate,drain,power_cut --seconds 45 --seed 1 &&
        testing/blackbox/crowd/check.py --untimed "$CARGO_TARGET_DIR/crowd"
}

stage_sweep() {
    await_releases || return
    [ -x .tools/releases/9ef12375 ] || return $skipped
    testing/blackbox/sweep.py --binary "$TIDEWARP" --earlier .tools/releases/9ef12375 --seeds {1..10}
}

# They spend most of their time waiting.
stage_operations() {
    await_releases && pytest -q -p no:cacheprovider -rs --durations 10 testing/operations --shard "$1" $shards \
        --numprocesses $(($(nproc) * 3 / 2)) --maxprocesses 16 --dist worksteal
}

stage_systemd() { testing/deployment/systemd.sh && testing/deployment/night.sh; }

# As a planner would have it: the wheel, in a new virtual environment, on a PATH without Rust.
stage_python() (
    # It shares what is compiled already, but its program must not replace the one that other stages are running.
    export CARGO_BUILD_BUILD_DIR=$CARGO_TARGET_DIR CARGO_TARGET_DIR=$CARGO_TARGET_DIR/wheel
    scripts/wheel.sh --quick || return
    venv=$(mktemp -d)
    trap 'rm -r "$venv"' EXIT
    python3 -m venv "$venv" && ln -s "$(command -v bash)" "$venv/bin/" || return
    PATH="$venv/bin" pip install --quiet --disable-pip-version-check --no-compile \
        "$CARGO_TARGET_DIR"/wheels/tidewarp-*.whl --requirement python/tests/requirements.txt &&
        PATH="$venv/bin" pytest -q -p no:cacheprovider --durations 5 --numprocesses auto --maxprocesses 4 python/tests
)

# An open bug's reproducer is expected to fail, and a mended one's to pass. Only a steady one can fail the stage, so the others are run by hand.
stage_known_bugs() { await_releases && testing/known-bugs/run.py --steady --seconds 300 --jobs "$(nproc)"; }

all=" $(printf '%s\n' ${queue[*]} | cut -d. -f1 | uniq | xargs) "
[ $# -gt 0 ] || set -- $all
asked=" ${*/#quick/${quick[*]}} "
for stage in $asked; do
    [[ $all == *" $stage "* ]] || { echo "there is no stage '$stage', only:$all" >&2; exit 2; }
done
[[ ! $asked =~ operations|sweep|known_bugs ]] || asked+="releases "
chosen=()
for entry in "${queue[@]}"; do
    stages=$(for stage in $entry; do [[ $asked != *" ${stage%.*} "* ]] || printf ' %s' "$stage"; done)
    [ -z "$stages" ] || chosen+=("${stages# }")
done

prepare_rust
mkdir -p "$logs"
for stage in tools build $asked; do rm -f "$logs/$stage".* "$logs/groups"; done
echo "Installing and building. Follow each stage in $logs"
if [[ $asked =~ releases ]]; then
    in_background build_releases
    releases_job=$!
fi
in_background run_stage tools
tools_job=$! first=(tools)
if ! [[ $asked =~ ^(\ (scripts|lint|example|python|releases))+\ $ ]]; then
    run_stage build
    first+=(build)
fi
wait $tools_job
for stage in "${first[@]}"; do grep -q passed "$logs/$stage.verdict" || report "$stage"; done
run_queue "${chosen[@]}"
report "${first[@]}" ${chosen[*]}
