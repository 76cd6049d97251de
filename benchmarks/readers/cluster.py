#!/usr/bin/env python3
"""Streams a table of some of a cluster's runs with many readers, while benchmarks/cluster/night.py times those runs.

    benchmarks/readers/cluster.py --credentials DIR --runs 3,5,7 https://alpha:7400 https://beta:7400

Each URL gets one reader, a curl that discards what it gets. Runs are counted from 1, as the cluster lists them. Start this on
machines that have no agent.
"""

import argparse
import json
import os
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path


def wait_for_run(url: str, credentials: Path, number: int, has_ended: bool) -> str:
    request = urllib.request.Request(f"{url}/runs", headers={"Authorization": bearer(credentials)})
    tls = ssl.create_default_context(cafile=credentials / "ca.crt")
    while True:
        try:
            with urllib.request.urlopen(request, context=tls, timeout=5) as answer:
                runs = json.load(answer)
        except OSError:
            runs = []
        if len(runs) >= number and not (has_ended and runs[number - 1]["state"] in ("queued", "running")):
            return str(runs[number - 1]["run"])
        time.sleep(0.2)


def bearer(credentials: Path) -> str:
    return f"Bearer {(credentials / 'token').read_text().strip()}"


def start_reader(url: str, credentials: Path) -> subprocess.Popen[str]:
    command = ["curl", "--silent", "--fail", "--noproxy", "*", "--header", "@-", "--output", "/dev/null"]
    reader = subprocess.Popen([*command, "--cacert", credentials / "ca.crt", url], stdin=subprocess.PIPE, text=True)
    assert reader.stdin
    reader.stdin.write(f"Authorization: {bearer(credentials)}\n")
    reader.stdin.close()
    return reader


def gigabytes(readers: list[subprocess.Popen[str]]) -> float:
    """What they have written so far. One that has ended must not have been reaped."""
    reports = [Path(f"/proc/{reader.pid}/io").read_text() for reader in readers]
    return sum(int(report.split("wchar:")[1].split()[0]) for report in reports) / 1e9


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("urls", nargs="+")
    parser.add_argument("--credentials", type=Path, required=True)
    parser.add_argument("--runs", required=True)
    parser.add_argument("--table", default="trips")
    parser.add_argument("--linger", type=float, default=120, help="seconds after the last run; others get none")
    options = parser.parse_args()
    numbers = [int(number) for number in options.runs.split(",")]
    for number in numbers:
        run = wait_for_run(options.urls[0], options.credentials, number, has_ended=False)
        path = f"/runs/{run}/tables/{options.table}"
        readers = [start_reader(url + path, options.credentials) for url in options.urls]
        wait_for_run(options.urls[0], options.credentials, number, has_ended=True)
        ended, during = time.monotonic(), gigabytes(readers)
        deadline = ended + (options.linger if number == numbers[-1] else 0)
        while (left := sum(map(is_reading, readers))) and time.monotonic() < deadline:
            time.sleep(0.1)
        seconds, in_all = time.monotonic() - ended, gigabytes(readers)
        for reader in readers:
            reader.kill()
        complete = sum(reader.wait() == 0 for reader in readers)
        print(
            f"run {number}: {during:.2f} GB by its end, and {in_all:.2f} GB {seconds:.1f} s later,",
            f"when {complete} of {len(readers)} readers had every row and {left} were still reading",
            flush=True,
        )


def is_reading(reader: subprocess.Popen[str]) -> bool:
    return os.waitid(os.P_PID, reader.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT) is None


if __name__ == "__main__":
    main()
