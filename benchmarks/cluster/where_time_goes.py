#!/usr/bin/env python3
"""Prints, for each phase of some runs, when the machines finished and what their cores did until then.

    benchmarks/cluster/where_time_goes.py usage.csv runs/phases.csv

usage.py records the first file. night.py and ../study/timeline.py write the second, with a name, a start and an end in each row.
A machine has finished a phase when Tidewarp has used 98% of the processor time that it uses there in that phase.
The shares are of all cores, up to the moment when 90% of the machines had finished. `system` is what no process of ours
was charged for, which is mostly the carrying of packets. `stolen` is what hosts withheld from their virtual machines.
"""

import argparse
import csv
import itertools
import re
import statistics
from bisect import bisect_left
from collections import defaultdict
from pathlib import Path

Sample = dict[str, float]
OURS = ["workers", "agent", "etcd"]
SHARES = {"workers": "workers", "agent": "agent", "etcd": "etcd", "system": "system", "iowait": "disk", "steal": "stolen", "idle": "idle"}
FINISHED = 0.98
# A machine that did less than this share of the mean's work had no part in the phase.
LEAST_PART = 0.1


def read_usage(path: Path) -> dict[str, list[Sample]]:
    machines = defaultdict(list)
    with path.open() as file:
        for row in csv.DictReader(file):
            name = row.pop("machine")
            sample = {column: float(value) for column, value in row.items()}
            sample["ours"], sample["all"] = sum(sample[it] for it in OURS), sample["time"] * sample["cores"]
            sample["system"] = sample["all"] - sum(sample[it] for it in ["ours", "idle", "iowait", "steal"])
            machines[name].append(sample)
    return machines


def at(samples: list[Sample], time: float) -> Sample:
    after = min(max(bisect_left(samples, time, key=lambda it: it["time"]), 1), len(samples) - 1)
    one, other = samples[after - 1], samples[after]
    part = min(max((time - one["time"]) / (other["time"] - one["time"]), 0.0), 1.0)
    return {column: one[column] + part * (other[column] - one[column]) for column in one}


def between(samples: list[Sample], start: float, end: float) -> Sample:
    first, last = at(samples, start), at(samples, end)
    return {column: last[column] - first[column] for column in first}


def finish_of(samples: list[Sample], start: float, end: float) -> float:
    goal = at(samples, start)["ours"] + FINISHED * between(samples, start, end)["ours"]
    index = min(bisect_left(samples, goal, key=lambda it: it["ours"]), len(samples) - 1)
    return min(max(samples[index]["time"], start), end) - start


def course(machines: dict[str, list[Sample]], start: float, end: float, slices: int) -> str:
    """How many tenths of the cores the workers had, in each slice of the phase."""
    times = [start + (end - start) * index / slices for index in range(slices + 1)]
    spans = ([between(it, *pair) for it in machines.values()] for pair in itertools.pairwise(times))
    shares = (sum(it["workers"] for it in span) / sum(it["all"] for it in span) for span in spans)
    return "".join(str(min(int(10 * share), 9)) for share in shares)


def describe(machines: dict[str, list[Sample]], start: float, end: float, slices: int) -> list[str]:
    whole = {name: between(samples, start, end) for name, samples in machines.items()}
    mean = statistics.mean(it["ours"] for it in whole.values())
    taking_part = [name for name in machines if whole[name]["ours"] >= LEAST_PART * mean]
    finishes = sorted((finish_of(machines[name], start, end), name) for name in taking_part)
    half, most, (last, laggard) = finishes[len(finishes) // 2][0], finishes[len(finishes) * 9 // 10][0], finishes[-1]
    used = [between(samples, start, start + max(most, 0.05)) for samples in machines.values()]
    shares = [sum(it[column] for it in used) / sum(it["all"] for it in used) for column in SHARES]
    return [
        *(f"{seconds:.2f}" for seconds in [end - start, half, most, last]),
        *(f"{share:.0%}" for share in shares),
        f"{mean * len(machines):.0f}",
        f"{sum(it['packets'] for it in whole.values()) / 1e3:.0f}",
        f"{sum(it['bytes'] for it in whole.values()) / 1e9:.2f}",
        f"{laggard}: {whole[laggard]['ours'] / mean:.1f}x, {whole[laggard]['steal'] / whole[laggard]['all']:.0%} stolen",
        course(machines, start, end, slices),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("usage", type=Path)
    parser.add_argument("phases", type=Path)
    parser.add_argument("--only", default="", help="a pattern that the phases' names must have")
    parser.add_argument("--slices", type=int, default=20)
    options = parser.parse_args()
    machines = read_usage(options.usage)
    headings = ["phase", "s", "half", "90%", "last", *SHARES.values(), "our core-s", "packets, thousands", "GB"]
    print("|", " | ".join([*headings, "the last, and its work against the mean", "tenths of the cores in workers"]), "|")
    with options.phases.open() as file:
        for name, *times in filter(lambda row: re.search(options.only, row[0]), csv.reader(file)):
            start, end = map(float, times)
            present = {key: it for key, it in machines.items() if it[0]["time"] <= start and end <= it[-1]["time"]}
            if present and end > start:
                print("|", " | ".join([name, *describe(present, start, end, options.slices)]), "|")


if __name__ == "__main__":
    main()
