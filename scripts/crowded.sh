#!/bin/bash
# Runs tests twenty times on crowded cores, which shows most of those that depend on luck. Any failure fails it.
#
#     scripts/crowded.sh resuming::cancel_stops parts::        Rust tests whose names contain any of these
#     scripts/crowded.sh testing/operations/test_chains.py::test_work_outlives_a_shutdown -k rank      pytest's arguments
#
# Two copies run at once for each core that it may use, so `taskset` chooses the cores. COPIES and TIMES change the numbers.
set -euo pipefail
cd "$(dirname "$0")/.."
[ $# -gt 0 ] || { echo "usage: scripts/crowded.sh RUST_TEST... | PYTHON_FILE[::TEST] [OPTION...]" >&2; exit 2; }
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
times=${TIMES:-20} copies=${COPIES:-$((2 * $(nproc)))}
export TIDEWARP=$target/debug/tidewarp PATH="$PWD/.tools/bin:$PWD/.tools/python/bin:$PATH:/usr/sbin:/sbin"
mkdir -p "$target/logs"
logs=$(mktemp -d "$target/logs/crowded-XXXX")

if [[ $1 == *.py || $1 == *.py::* ]]; then
    cargo build --quiet --workspace --bins --test documents
    command=(pytest -q -p no:cacheprovider "$@")
else
    cargo metadata --format-version 1 --no-deps >"$logs/crates.json"
    cargo-nextest nextest list --workspace --list-type binaries-only --message-format json >"$logs/tests.json"
    command=(cargo-nextest nextest run --cargo-metadata "$logs/crates.json" --binaries-metadata "$logs/tests.json"
        --no-tests fail --test-threads 1 "$@")
fi

try='if "${@:2}" >"$1" 2>&1; then echo "passed: $1"; else echo "FAILED: $1"; exit 1; fi'
seq "$times" | xargs --max-procs "$copies" -I '{try}' bash -c "$try" try "$logs/{try}.log" "${command[@]}"
echo "All $times tries passed, $copies at a time on $(nproc) cores."
