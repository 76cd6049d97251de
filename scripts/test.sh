#!/bin/bash
# Runs every check of the project, after installing what they need. It expects Debian and Rust.
#
#     scripts/test.sh [STAGE...]
#
# The stages, by default all: lint, scripts, docs, cargo, networks, s3, example, pages, blackbox, systemd, python, known_bugs.
# A failed stage does not stop the next.
# Python packages and etcd go under .tools, and the pages' screenshots under target/screenshots.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh

# Absolute, so that the example crate builds there too.
CARGO_TARGET_DIR="$(realpath -m "${CARGO_TARGET_DIR:-target}")"
export CARGO_TARGET_DIR
export TIDEWARP="$CARGO_TARGET_DIR/debug/tidewarp"
example=(--manifest-path examples/parcels/Cargo.toml)
skipped=77
pinned_rust=1.95.0
lints=(-D warnings)

# A new release brings new lints, so only the pinned one may fail the tests with them. This is not left to a
# rust-toolchain.toml, for which rustup would fetch that release even if it is already there under the name `stable`.
choose_rust() {
    [[ $(rustc --version) != "rustc $pinned_rust "* ]] || return 0
    if [[ $(rustup toolchain list 2>/dev/null) == *"$pinned_rust-"* ]]; then
        export RUSTUP_TOOLCHAIN=$pinned_rust
    else
        echo "Lints will only warn. For them to count, run: rustup toolchain install $pinned_rust"
        lints=(--cap-lints warn)
    fi
}

prepare() {
    need cc build-essential
    need curl curl
    need ip iproute2
    need kill procps
    need strace strace
    need chromium chromium fonts-inter
    need npm npm
    need ogrinfo gdal-bin
    need systemd-analyze systemd
    python3 -c 'import ensurepip' 2>/dev/null || missing_packages+=(python3-venv)
    install_missing_packages
    choose_rust
    cargo fmt --version >/dev/null 2>&1 || rustup component add rustfmt
    cargo clippy --version >/dev/null 2>&1 || rustup component add clippy

    [ -x .tools/python/bin/pip ] || python3 -m venv .tools/python
    export PATH="$PWD/.tools/python/bin:$PATH:/usr/sbin:/sbin"
    pip install --quiet --disable-pip-version-check --requirement testing/requirements.txt
    scripts/fetch-etcd.sh
    # The example gets the versions that the workspace is tested with.
    cp Cargo.lock examples/parcels/
}

# Every stage that needs the program asks for it in the same words, so that it is built once.
cargo_test() { cargo test --workspace --locked --no-fail-fast "$@"; }

stage_lint() {
    cargo fmt --all --check &&
        cargo fmt "${example[@]}" --check &&
        cargo clippy --workspace --all-targets --locked -- "${lints[@]}" &&
        cargo clippy "${example[@]}" --all-targets -- "${lints[@]}"
}

stage_scripts() {
    if ! cmp --silent testing/lint/package-lock.json .tools/eslint/installed; then
        mkdir -p .tools/eslint && cp testing/lint/package{,-lock}.json .tools/eslint/ &&
            (cd .tools/eslint && npm ci --loglevel error --ignore-scripts --no-audit --no-fund) &&
            cp testing/lint/package-lock.json .tools/eslint/installed || return
    fi
    testing/lint/run.sh
}

stage_docs() {
    RUSTDOCFLAGS="${lints[*]}" cargo doc --workspace --no-deps --locked && cargo_test --test documents
}

stage_cargo() { cargo_test; }

stage_networks() {
    if [ -z "${TIDEWARP_NETWORKS:-}" ]; then
        echo "TIDEWARP_NETWORKS names no folder of published networks: see docs/guide/importing.md"
        return $skipped
    fi
    cargo_test --test end_to_end -- --ignored --nocapture importing::
}

# moto stands in for S3. It takes any key.
stage_s3() (
    pip install --quiet --disable-pip-version-check --constraint testing/constraints.txt \
        'moto[s3]' flask flask-cors || return
    port=$(python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])')
    moto_server --host 127.0.0.1 --port "$port" >/dev/null 2>&1 &
    trap "kill $!" EXIT
    export AWS_ENDPOINT=http://127.0.0.1:$port AWS_ALLOW_HTTP=true AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test
    curl --silent --fail --retry 30 --retry-delay 1 --retry-connrefused --output /dev/null \
        --request PUT "$AWS_ENDPOINT/tests" &&
        TIDEWARP_TEST_STORE=s3://tests/cluster cargo_test --test cluster object_store
)

stage_example() { cargo test "${example[@]}"; }

stage_pages() { cargo_test --quiet --no-run && pytest -q -p no:cacheprovider testing/browser; }

stage_blackbox() {
    pytest -q -p no:cacheprovider testing/blackbox/tests &&
        cargo_test --quiet --no-run &&
        testing/blackbox/check.py --binary "$TIDEWARP"
}

stage_systemd() { cargo_test --quiet --no-run && testing/deployment/systemd.sh; }

# As a planner would have it: the wheel, in a new virtual environment, on a PATH without Rust.
stage_python() (
    scripts/wheel.sh --quick || return
    venv=$(mktemp -d)
    trap 'rm -r "$venv"' EXIT
    python3 -m venv "$venv" && ln -s "$(command -v bash)" "$venv/bin/" || return
    PATH="$venv/bin" pip install --quiet --disable-pip-version-check --no-compile \
        "$CARGO_TARGET_DIR"/wheels/tidewarp-*.whl --requirement python/tests/requirements.txt &&
        PATH="$venv/bin" pytest -q -p no:cacheprovider --numprocesses auto --maxprocesses 4 python/tests
)

# Each reproducer is expected to fail.
stage_known_bugs() { cargo_test --quiet --no-run && testing/known-bugs/run.py --seconds 300; }

[ $# -gt 0 ] || set -- lint scripts docs cargo networks s3 example pages blackbox systemd python known_bugs
for stage; do
    declare -F "stage_$stage" >/dev/null || { echo "there is no stage '$stage'" >&2; exit 2; }
done
prepare

verdicts=()
status=0
for stage; do
    echo "==== $stage"
    began=$SECONDS
    code=0
    "stage_$stage" || code=$?
    case $code in
        0) verdict=passed ;;
        "$skipped") verdict=skipped ;;
        *) verdict=FAILED status=1 ;;
    esac
    verdicts+=("$(printf '%-10s %-8s %4d s' "$stage" $verdict $((SECONDS - began)))")
done
printf '%s\n' "====" "${verdicts[@]}"
exit $status
