#!/usr/bin/env python3
"""Runs a study, and prints each of its runs with its seconds, this machine's busy core-seconds and its totals.

Usage: timeline.py OUT tidewarp assign SCENARIO [OPTION...]

The runs' times also go to OUT.phases.csv, for ../cluster/where_time_goes.py.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any


def busy_seconds() -> float:
    """Of the cores that this process may use, whoever kept them busy."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = sum(int(row[column]) for row in rows if row[0] in own for column in (1, 2, 3, 6, 7))
    return ticks / os.sysconf("SC_CLK_TCK")


def finished_runs(out: Path) -> list[dict[str, Any]]:
    record = out / "chain-record.json"
    return list(json.loads(record.read_text())["runs"]) if record.exists() else []


def main() -> int:
    out = Path(sys.argv[1])
    seen, began = len(finished_runs(out)), time.monotonic()
    before, busy_before = began, busy_seconds()
    study = subprocess.Popen([*sys.argv[2:], "--out", out])

    def tell(name: str, remarks: str) -> None:
        nonlocal before, busy_before
        now, busy = time.monotonic(), busy_seconds()
        times = f"{now - began:6.1f} s  {name:15} {now - before:5.1f} s {busy - busy_before:5.0f} core-s"
        print(times, remarks, flush=True)
        with out.with_suffix(".phases.csv").open("a") as file:
            print(f"{name},{time.time() - (now - before)},{time.time()}", file=file)
        before, busy_before = now, busy

    while True:
        code = study.poll()
        for run in finished_runs(out)[seen:]:
            figures = {"cpu_s": run.get("cpu_s"), "recoveries": run["recoveries"], **run["totals"]}
            tell(run["name"], " ".join(f"{name}={value:.4g}" for name, value in figures.items() if value))
            seen += 1
        if code is not None:
            tell("end", "")
            return code
        time.sleep(0.1)


if __name__ == "__main__":
    sys.exit(main())
