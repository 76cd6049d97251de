#!/usr/bin/env bash
# Saves a small run as this build writes it, in format-N beside this script. N is the version of its manifests,
# or for the record, of that.
# Never regenerate the sample of a version that has been released: the tests then prove nothing.
#
#     regenerate.sh [PROGRAM]
set -euo pipefail
samples=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

arguments=(run town.toml --workers 2 --no-report --out "$work/out")
cd "$samples"
if [ $# -gt 0 ]; then "$1" "${arguments[@]}"; else cargo run --quiet --bin tidewarp -- "${arguments[@]}"; fi

version=$(cat "$work"/out/machines/0/saved/*.manifest | sed -n '1s/^tidewarp manifest \([0-9]*\)$/\1/p')
sample=$samples/format-${version:-0}
rm -rf "$sample"/{data,results}
mkdir -p "$sample"
mv "$work/out/machines/0" "$sample/data"
version=$(cat "$work"/out/local/register/record/value.* | sed -n '1s/^tidewarp record \([0-9]*\)$/\1/p')
install -D -m 644 "$work"/out/local/register/record/value.* "$samples/format-${version:-0}/record"
rm -rf "$work/out/machines" "$work/out/local"
mv "$work/out" "$sample/results"
echo "$sample"
