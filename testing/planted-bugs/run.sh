#!/bin/bash
# Shows that the checks can fail: plants each bug in a scratch copy of the project, and demands that it be caught.
#
#     testing/planted-bugs/run.sh [NAME...]
#
# Each NAME.patch begins with what the bug is, a "Check:" line with the command that must fail, and an "Expect:" line
# with a pattern that its output must match; or several such pairs. The scratch copy goes under TMPDIR.
set -euo pipefail
patches=$(cd "$(dirname "$0")" && pwd)
names=("$@")
[ $# -gt 0 ] || mapfile -t names < <(basename -s .patch "$patches"/*.patch)

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$patches/../.."
scripts/fetch-etcd.sh
export TIDEWARP_ETCD=$PWD/.tools/etcd
git ls-files -z --cached --others --exclude-standard | tar -c --null -T - | tar -x -C "$scratch"
cd "$scratch"
export CARGO_TARGET_DIR=$scratch/target

missed=0
for name in "${names[@]}"; do
    bug=$patches/$name.patch
    mapfile -t checks < <(sed -n 's/^Check: //p' "$bug")
    mapfile -t patterns < <(sed -n 's/^Expect: //p' "$bug")
    if ! patch --dry-run --fuzz=0 --force --silent -p1 <"$bug"; then
        echo "STALE   $name: the patch no longer applies"
        missed=1
        continue
    fi
    patch --force --silent --no-backup-if-mismatch -p1 <"$bug"
    for index in "${!checks[@]}"; do
        if bash -c "${checks[index]}" >output.txt 2>&1; then
            echo "MISSED  $name: '${checks[index]}' passed"
            missed=1
        elif finding=$(grep -E -m1 "${patterns[index]}" output.txt); then
            echo "caught  $name: ${finding:0:160}"
        else
            echo "UNCLEAR $name: the check failed, but not with '${patterns[index]}'"
            tail -n 8 output.txt
            missed=1
        fi
    done
    patch --force --silent --no-backup-if-mismatch --reverse -p1 <"$bug"
done
exit $missed
