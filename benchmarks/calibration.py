#!/usr/bin/env python3
"""Spoils the known demand of a TNTP network by 30% in five ways, and calibrates each to counts of the true one."""

import argparse
import gzip
import json
import random
import re
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pandas as pd

parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `tidewarp import`.")
parser.add_argument("network", type=Path, help="a folder of TNTP files")
parser.add_argument("--work", type=Path, required=True, help="keeps what is done, to carry on from")
parser.add_argument("--program", default="target/release/tidewarp")
parser.add_argument("--counts", type=int, default=600)
parser.add_argument("--draw", type=int, default=1, help="the seed for the counted links and the spoiling")
parser.add_argument("--gap", default="1%", help="of the study that gives the counts")
options, importing = parser.parse_known_args()


def up_or_down(*key: object) -> float:
    return random.Random(repr((options.draw, key))).choice([0.7, 1.3])


WAYS: dict[str, Callable[[str, str], float]] = {
    "up": lambda origin, destination: 1.3,
    "down": lambda origin, destination: 0.7,
    "origins": lambda origin, destination: up_or_down(origin),
    "destinations": lambda origin, destination: up_or_down(destination),
    "pairs": up_or_down,
}


def make(out: Path, *arguments: object) -> Path:
    if not out.exists():
        out.parent.mkdir(parents=True, exist_ok=True)
        with out.with_suffix(".log").open("w") as log:
            subprocess.run([options.program, *map(str, arguments), "--out", out], check=True, stdout=log, stderr=log)
    return out


def spoiled(trips: str, factor: Callable[[str, str], float]) -> str:
    head, *blocks = re.sub(r"<TOTAL OD FLOW>.*\n", "", trips).split("Origin")
    for block in blocks:
        origin, cells = block.split()[0], re.findall(r"(\d+)\s*:\s*([^;\s]+)", block)
        head += f"Origin {origin}\n" + "".join(f"{to} : {float(n) * factor(origin, to):.5f};\n" for to, n in cells)
    return head


def study(name: str, factor: Callable[[str, str], float], gap: str = "1%") -> Path:
    files = options.work / name / "files"
    if not files.exists():
        files.mkdir(parents=True)
        for path in options.network.glob("*.tntp*"):
            text = (gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()).decode()
            (files / path.name.removesuffix(".gz")).write_text(spoiled(text, factor) if "_trips" in path.name else text)
    roads = make(files.parent / "roads", "import", "tntp", files, *importing)
    return make(files.parent / "study", "assign", roads / "scenario.toml", "--gap", gap, "--skim-minutes", 0, "--sequential")


def calibrate(way: str) -> str:
    fitted = make(options.work / way / "fitted", "calibrate", study(way, WAYS[way]), "--counts", statement, "--sequential")
    record = json.loads((fitted / "calibration.json").read_text())
    before, after = (record[when]["held_out"] for when in ("before", "after"))
    return (
        f"{way:12} held out: %RMSE {100 * before['rmse']:4.1f} to {100 * after['rmse']:4.1f}, GEH under 5 "
        f"{before['share_of_good_geh']:.0%} to {after['share_of_good_geh']:.0%}; {record['rounds']} rounds, {record['wall_s']:.0f} s"
    )


truth, counts = study("true", lambda origin, destination: 1.0, options.gap), options.work / "counts.csv"
volumes = pd.read_parquet(truth / "final/link_stats").groupby("link")["volume"].sum().rename("count")
links = pd.read_parquet(truth / "links.parquet").join(volumes, on="link", how="inner")
links.sample(options.counts, random_state=options.draw)[["link_id", "count"]].to_csv(counts, index=False)
statement = counts.with_suffix(".toml")
statement.write_text('[[table]]\nfile = "counts.csv"\nperiod = "run"\n')
with ThreadPoolExecutor() as pool:
    print(*pool.map(calibrate, WAYS), sep="\n")
