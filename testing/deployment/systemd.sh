#!/bin/bash
# Checks the unit that docs/guide/cluster.md gives, with the program that TIDEWARP names in its place.
set -euo pipefail
cd "$(dirname "$0")/../.."
folder="$(mktemp -d)"
trap 'rm -r "$folder"' EXIT
sed -n '/^```ini/,/^```$/{/^```/d; s|/usr/local/bin/tidewarp|'"$(realpath "$TIDEWARP")"'|; p}' docs/guide/cluster.md \
    >"$folder/tidewarp.service"
# A key that systemd does not know is only a warning, so it must say nothing at all.
complaints="$(systemd-analyze verify "$folder/tidewarp.service" 2>&1)" && [ -z "$complaints" ] ||
    { echo "$complaints" >&2; exit 1; }
grep -qx KillMode=mixed "$folder/tidewarp.service" || { echo "A stop would signal the workers too." >&2; exit 1; }
"$TIDEWARP" agent --no-such-option 2>/dev/null || refused=$?
grep -qx "RestartPreventExitStatus=$refused" "$folder/tidewarp.service" || { echo "A refused agent would restart for ever." >&2; exit 1; }
echo "The unit is sound."
