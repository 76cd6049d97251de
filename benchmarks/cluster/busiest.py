#!/usr/bin/env python3
"""Prints the busiest machine's busy time over the mean machine's, for each quarter hour of each timeline.

    benchmarks/cluster/busiest.py runs/*.parquet

A measurement counts towards the quarter hour in which its GVT lies. Machines without tiles are left out.
"""

import collections
import statistics
import sys

import pyarrow.parquet

QUARTER_HOUR_MS = 900_000


def ratios(path):
    busy = collections.defaultdict(collections.Counter)
    for row in pyarrow.parquet.read_table(path, columns=["gvt", "machine", "lps", "busy_ns"]).to_pylist():
        if row["lps"] > 0:
            busy[row["gvt"] // QUARTER_HOUR_MS][row["machine"]] += row["busy_ns"]
    return {quarter: max(ns.values()) / statistics.mean(ns.values()) for quarter, ns in sorted(busy.items())}


for path in sys.argv[1:]:
    by_quarter = ratios(path)
    each = " ".join(f"{quarter // 4}:{quarter % 4 * 15:02}={ratio:.2f}" for quarter, ratio in by_quarter.items())
    print(f"{path}: mean {statistics.mean(by_quarter.values()):.2f}; {each}")
