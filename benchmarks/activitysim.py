#!/usr/bin/env python3
"""Imports the trips of a finished run of ActivitySim's prototype_mtc, and sets them against the matrices that it made of them.

The example has no roads, so each zone gets a link to its nearest ones, as long as the example's own skims say.
"""

import argparse
import subprocess
from pathlib import Path

import numpy as np
import openmatrix
import pandas as pd

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("example", type=Path, help="the folder that holds its data and output")
parser.add_argument("--work", type=Path, required=True, help="a new folder")
parser.add_argument("--program", default="target/release/tidewarp")
options = parser.parse_args()
output, work = options.example.absolute() / "output", options.work

PERIODS = {"EA": (3, 6), "AM": (6, 10), "MD": (10, 15), "PM": (15, 19), "EV": (19, 27)}
NEIGHBOURS = 5


def tidewarp(*arguments: object) -> None:
    subprocess.run([options.program, *map(str, arguments)], check=True)


with openmatrix.open_file(str(options.example / "data/skims.omx")) as skims:
    miles = np.array(skims["DIST"])
zones = range(1, len(miles) + 1)
pairs = {tuple(sorted((one, int(other) + 1))) for one in zones for other in miles[one - 1].argsort()[: NEIGHBOURS + 1]}
links = [f"{one}-{other},{one},{other},false,{miles[one - 1, other - 1]},25,900,2\n" for one, other in sorted(pairs) if one != other]
(work / "files").mkdir(parents=True)
(work / "files/node.csv").write_text("node_id\n" + "".join(f"{zone}\n" for zone in zones))
(work / "files/link.csv").write_text("link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes\n" + "".join(links))
(work / "periods.csv").write_text("period,from,to\n" + "".join(f"{name},{a:02}:00,{b % 24:02}:00\n" for name, (a, b) in PERIODS.items()))

units = ["--length-unit", "miles", "--speed-unit", "mph", "--depart-unit", "hours"]
tidewarp("import", "gmns", work / "files", "--demand", output / "final_trips.csv", *units, "--out", work / "roads")
tidewarp("assign", work / "roads/scenario.toml", "--skim-minutes", 0, "--sequential", "--out", work / "study")
classes = "SOV=drivealone,HOV2=shared2,HOV3=shared3"
asked = ["--periods", work / "periods.csv", "--classes", classes, "--trips", work / "roads"]
tidewarp("feedback", work / "study", *asked, "--out", work / "back")

listed = pd.read_csv(work / "roads/listed_trips.csv").dropna(subset="class")
hour = listed["from"].str[:2].astype(int)
for period, (first, end) in PERIODS.items():
    with openmatrix.open_file(str(output / f"trips_{period.lower()}.omx")) as matrices:
        for name in (name for name in matrices.list_matrices() if name.startswith(("DRIVEALONE", "SHARED"))):
            own = listed[hour.between(first, end - 1) & (listed["class"] == name.split("_")[0].lower())]
            ours, theirs = np.zeros_like(miles, dtype=float), np.array(matrices[name])
            np.add.at(ours, (own.origin - 1, own.destination - 1), own.vehicles)
            if ours.any() or theirs.any():
                print(f"{name:20} {theirs.sum():8.2f} there, {ours.sum():8.2f} here; no cell differs by over {abs(ours - theirs).max():.1e}")
