#!/bin/bash
# Runs ruff on Python, mypy on Python that is not a test, and eslint on JavaScript: `scripts/test.sh scripts`.
# It passes over the files in older-files.txt, which were written before these checks. That list never grows.
set -euo pipefail
cd "$(dirname "$0")/../.."

# It does not ask git, since a copy of the project may have no history.
new_files() {
    find . \( -name target -o -name vendor -o -name node_modules -o -path ./out -o -name '.?*' -a ! -name .ci \) -prune \
        -o -type d -exec test -e {}/pyvenv.cfg \; -prune -o -type f -printf '%P\n' |
        grep -vxFf testing/lint/older-files.txt | sort
}

is_python() { [[ $1 == *.py || $1 == *.pyi ]] || { [ -x "$1" ] && head -n 1 "$1" | grep -q '^#!.*python'; }; }

python=() typed=() javascript=()
while read -r file; do
    if is_python "$file"; then
        python+=("$file")
        [[ $file == testing/* || $file == */tests/* ]] || typed+=("$file")
    elif [[ $file == *.js || $file == *.[cm]js ]]; then
        javascript+=("$file")
    fi
done < <(new_files)

status=0
echo "ruff: ${#python[@]} files. mypy: ${#typed[@]}. eslint: ${#javascript[@]}."
[ ${#python[@]} = 0 ] || ruff check --no-cache "${python[@]}" || status=1
# One at a time, since scripts in different folders share names. They may call older code, which has no types.
for file in "${typed[@]}"; do
    mypy --cache-dir "${CARGO_TARGET_DIR:-target}/mypy" --follow-imports silent --allow-untyped-calls "$file" || status=1
done
NODE_PATH=.tools/eslint/node_modules .tools/eslint/node_modules/.bin/eslint \
    --config testing/lint/eslint.config.cjs --max-warnings 0 "${javascript[@]}" || status=1
exit $status
