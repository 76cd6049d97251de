#!/bin/bash
# Builds Tidewarp, runs the main job on this machine, and checks its digests against the sequential engine's.
#
#     scripts/main-job.sh [FOLDER [OPTION...]]
#
# The results go to FOLDER, by default a new one under out/. The options go to `tidewarp run`.
set -euo pipefail
project="$(cd "$(dirname "$0")/.." && pwd)"
source "$project/scripts/packages.sh"

pinned=(digest=38ff4c2c0e93688d event_digest=c309b3557841ad94)
folder="${1:-$project/out/tidewater-$(date +%Y%m%d-%H%M%S)}"

need cc build-essential
install_missing_packages
cargo run --release --locked --manifest-path "$project/Cargo.toml" --package tidewarp-cli -- \
    run "$project/scenarios/tidewater.toml" --out "$folder" "${@:2}"

for pin in "${pinned[@]}"; do
    if ! grep -Eq "\"${pin%=*}\": *\"${pin#*=}\"" "$folder/summary.json"; then
        echo "WRONG RESULTS: $folder/summary.json should have $pin" >&2
        exit 4
    fi
done
echo "Both digests are the pinned ones. The results are in $folder."
