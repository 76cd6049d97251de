#!/usr/bin/env python3
"""Draws plots of load and of scaling from what night.py leaves behind. Needs pandas, pyarrow and matplotlib.

    benchmarks/cluster/plots.py load OUT.png "fixed compact"=runs/compact-1.parquet default=runs/default-1.parquet
    benchmarks/cluster/plots.py scaling OUT.png 25=runs25/default-*.json 50=... 100=...
"""

import glob
import json
import sys

import matplotlib.pyplot as pyplot
import pandas

QUARTER_HOUR_MS = 900_000


def load(series):
    figure, (balance, progress) = pyplot.subplots(1, 2, figsize=(11, 3.8))
    for name, path in series:
        timeline = pandas.read_parquet(path)
        timeline["hour"] = (timeline.gvt // QUARTER_HOUR_MS + 0.5) / 4
        events = timeline.groupby(["hour", "machine"]).events_committed.sum().groupby("hour")
        balance.plot(events.max() / events.mean(), label=name)
        clock = timeline.groupby("wall_ms").gvt.max()
        progress.plot(clock / 3.6e6, clock.index / 1000, label=name)
    balance.set(xlabel="time of day", ylabel="busiest machine / mean, committed events", ylim=0, xlim=(5, 11))
    progress.set(xlabel="time of day", ylabel="seconds since submission", ylim=0, xlim=(5, 11))
    progress.legend()
    return figure


def scaling(series):
    figure, axes = pyplot.subplots(figsize=(5.5, 3.8))
    runs = [(int(machines), json.load(open(path))["wall_s"]) for machines, paths in series for path in glob.glob(paths)]
    runs = pandas.DataFrame(runs, columns=["machines", "seconds"])
    medians = runs.groupby("machines").seconds.median()
    axes.plot(runs.machines, runs.seconds, "o", label="each run")
    axes.plot(medians.index, medians.iloc[0] * medians.index[0] / medians.index, ":", label="in proportion")
    axes.set(xlabel="machines, with six workers each", ylabel="night time, seconds", ylim=0, xticks=medians.index)
    axes.legend()
    return figure


if __name__ == "__main__":
    kind, image, *series = sys.argv[1:]
    figure = {"load": load, "scaling": scaling}[kind]([item.split("=", 1) for item in series])
    figure.savefig(image, dpi=110, bbox_inches="tight")
