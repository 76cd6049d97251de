#!/bin/bash
# Builds a wheel with the stripped program inside, into target/wheels. Installing it needs no Rust.
#
#     scripts/wheel.sh [--quick]
#
# The wheel works on any Linux with glibc 2.17 or later and this machine's kind of processor, because Zig's linker can
# aim at an older C library than its own. With --quick it is the tests' build, for this machine's C library only.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh

case "${1:-}" in
    "") tools=(ziglang) build=(--release --zig --compatibility manylinux2014) ;;
    --quick) tools=() build=(--profile dev --features tidewarp/as-in-tests --compatibility linux) ;;
    *) echo "usage: scripts/wheel.sh [--quick]" >&2; exit 2 ;;
esac

need cc build-essential
python3 -c 'import ensurepip' 2>/dev/null || missing_packages+=(python3-venv)
install_missing_packages
target="$(realpath -m "${CARGO_TARGET_DIR:-target}")"
[ -x "$target/wheel-tools/bin/pip" ] || python3 -m venv "$target/wheel-tools"
export PATH="$target/wheel-tools/bin:$PATH"
pip install --quiet --disable-pip-version-check --constraint testing/constraints.txt maturin "${tools[@]}"

rm -f "$target"/wheels/tidewarp-*.whl
maturin build "${build[@]}" --out "$target/wheels"
