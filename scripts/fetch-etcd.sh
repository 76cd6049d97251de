#!/bin/bash
# Puts Debian's etcd server at .tools/etcd, where the tests look for it. Needs no root and installs nothing.
set -euo pipefail
tools="$(cd "$(dirname "$0")/.." && pwd)/.tools"
if [ -x "$tools/etcd" ]; then exit 0; fi

mkdir -p "$tools"
scratch="$(mktemp -d "$tools/fetch.XXXXXX")"
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

# The system's package lists may be absent or stale, and only root can refresh them: then keep our own.
if ! apt-get download -qq etcd-server 2>/dev/null; then
    mkdir -p lists/partial cache
    private=(-qq -o "Dir::State::Lists=$scratch/lists" -o "Dir::Cache=$scratch/cache" -o "APT::Sandbox::User=$(id -un)")
    apt-get "${private[@]}" update
    apt-get "${private[@]}" download etcd-server
fi
dpkg-deb --extract etcd-server_*.deb unpacked
mv unpacked/usr/bin/etcd "$tools/etcd"
"$tools/etcd" --version | sed -n 1p
