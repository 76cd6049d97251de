#!/bin/bash
# Coverage-guided fuzzing of the decoders, on stable Rust; it needs a C++ compiler.
#     scripts/fuzz.sh SECONDS [TARGET...]
# The targets, by default all, run at once. Each one's corpus, log and findings go to out/fuzz/TARGET.
set -euo pipefail
cd "$(dirname "$0")/.."
seconds="${1:?how many seconds?}"
shift

host="$(rustc --print host-tuple)"
coverage="-C passes=sancov-module -C llvm-args=-sanitizer-coverage-level=4"
for feature in inline-8bit-counters pc-table trace-compares; do
    coverage+=" -C llvm-args=-sanitizer-coverage-$feature"
done
# The development profile is optimised and checks for overflow. Naming the host keeps the flags off build scripts.
RUSTFLAGS="$coverage" cargo build --quiet --package tidewarp-fuzz --features guided --target "$host"
guided="$PWD/target/$host/debug/guided"

attack() {
    mkdir -p "out/fuzz/$1/corpus"
    cd "out/fuzz/$1"
    if TIDEWARP_TARGET="$1" "$guided" corpus -max_total_time="$seconds" -max_len=16384 -timeout=20 2>log; then
        echo "$1: $(tail -1 log)"
    else
        echo "$1: FAILED, see out/fuzz/$1/log"
        return 1
    fi
}

attacks=()
for target in ${@:-$("$guided")}; do
    attack "$target" &
    attacks+=($!)
done
status=0
for pid in "${attacks[@]}"; do wait "$pid" || status=1; done
exit "$status"
