#!/bin/bash
# Replaces the copy of uPlot, the pages' charting library, with a version from the npm registry.
# The copy is kept in the repository so that building needs nothing but cargo.
set -euo pipefail
version="${1:?usage: update-uplot.sh VERSION}"
vendor="$(cd "$(dirname "$0")/.." && pwd)/crates/web/vendor/uplot"
scratch="$(mktemp -d)"
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
tar xzf "$(npm pack --silent "uplot@$version")"
cp package/LICENSE package/dist/uPlot.iife.min.js package/dist/uPlot.min.css "$vendor"
echo "uPlot $version, unchanged, from npm by \`scripts/update-uplot.sh\`. MIT licence." >"$vendor/README.md"
