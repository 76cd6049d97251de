#!/bin/bash
# Tests the report and the live page in headless Chromium, the link geometry with GDAL, and the examples of
# docs/results.md. Installs what is lacking. Arguments go to pytest.
#
# TIDEWARP names the program to test; otherwise it is built. Screenshots are left in target/screenshots.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=()
command -v chromium >/dev/null || packages+=(chromium fonts-inter)
command -v ogrinfo >/dev/null || packages+=(gdal-bin)
python3 -c 'import ensurepip' 2>/dev/null || packages+=(python3-venv)
if [ ${#packages[@]} -gt 0 ]; then
    as_root=()
    [ "$(id -u)" = 0 ] || as_root=(sudo)
    "${as_root[@]}" apt-get -qq update
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq install -y --no-install-recommends "${packages[@]}" >/dev/null
fi

environment=.tools/pages
[ -x $environment/bin/pip ] || python3 -m venv $environment
$environment/bin/pip install -q --disable-pip-version-check -r tests/pages/requirements.txt
scripts/fetch-etcd.sh

if [ -z "${TIDEWARP:-}" ]; then
    cargo build -p tidewarp
    export TIDEWARP="${CARGO_TARGET_DIR:-target}/debug/tidewarp"
fi
exec $environment/bin/python -m pytest -q -p no:cacheprovider tests/pages "$@"
