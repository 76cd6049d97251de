#!/bin/bash
# Checks the timer and the unit that docs/guide/nights.md gives, and runs its script on the example town.
set -euo pipefail
guide="$(realpath "$(dirname "$0")/../../docs/guide/nights.md")"
PATH="$(dirname "$(realpath "$TIDEWARP")"):$PATH"
folder="$(mktemp -d)"
trap 'rm -r "$folder"' EXIT
cd "$folder"
block_from() { sed -n '\|^'"$1"'$|,/^```$/{/^```/d; s|/srv/plan|'"$folder"'|; p}' "$guide"; }
block_from '#!/bin/sh' >night.sh
chmod +x night.sh
for unit in tidewarp-night.{service,timer}; do block_from "# /etc/systemd/system/$unit" >"$unit"; done
complaints="$(systemd-analyze verify ./tidewarp-night.{service,timer} 2>&1)" && [ -z "$complaints" ] ||
    { echo "$complaints" >&2; exit 1; }

tidewarp example roads
mkdir projects
cp roads/project.toml projects
# In this zone it is the timer's hour.
env -i PATH="$PATH" TZ="OFFICE$(($(date -u +%-H) - 22))" ./night.sh
grep -q '^A bridge at Garden Street,.*,saves,' settled/board/ranking.csv
echo "The timer is sound, and its script ranks the projects."
