#!/usr/bin/env python3
"""Sets a validation's journey times against those that a study's own vehicles took over the same links.

    benchmarks/journey-times.py PROGRAM STUDY [LINKS] [MINUTES]

The study needs `--set 'output.tables=[trips,link_stats,events]'`. A journey has LINKS links, and a period of MINUTES.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import pandas as pd

JOURNEYS, FEWEST_VEHICLES = 500, 20


def clock(ms: int) -> str:
    return f"{ms // 3_600_000:02}:{ms // 60_000 % 60:02}"


def driven(study: Path, length: int, period_ms: int) -> pd.DataFrame:
    """Drawn stretches that enough vehicles entered in a period, with their mean `seconds`."""
    exits = pd.read_parquet(study / "final/events").sort_values(["trip", "time"])
    trips = exits.groupby("trip")
    entered, steps = trips.time.shift(1), {f"link{step}": trips.link.shift(-step) for step in range(length)}
    seconds = (trips.time.shift(1 - length) - entered) / 1000
    rows = pd.DataFrame({**steps, "start": entered // period_ms * period_ms, "seconds": seconds}).dropna()
    means = rows.groupby([*steps, "start"]).seconds.agg(seconds="mean", vehicles="size").reset_index()
    means = means[means.vehicles >= FEWEST_VEHICLES]
    return means.sample(min(JOURNEYS, len(means)), random_state=1).reset_index(drop=True)


def main(program: str, study: str, links: str = "15", minutes: str = "60") -> None:
    length, period_ms = int(links), int(minutes) * 60_000
    journeys, network = driven(Path(study), length, period_ms), pd.read_parquet(f"{study}/links.parquet").set_index("link")
    rows, empty_s = [], []
    for route, journey in enumerate(journeys.to_dict("records")):
        own = network.loc[[int(journey[f"link{step}"]) for step in range(length)]]
        period = "-".join(clock(int(journey["start"]) + ms) for ms in (0, period_ms))
        seconds = [None] * (length - 1) + [journey["seconds"]]
        rows.append(own[["link_id", "from_node_id", "to_node_id"]].assign(route=route, period=period, link_seconds=seconds))
        empty_s.append(own.empty_ms.sum() / 1000)
    with tempfile.TemporaryDirectory() as folder:
        pd.concat(rows).to_csv(f"{folder}/journeys.csv", index=False)
        command = [program, "validate", study, "--journeys", f"{folder}/journeys.csv", "--out", f"{folder}/out"]
        subprocess.run(command, check=True, capture_output=True)
        times = pd.read_csv(f"{folder}/out/journey_times.csv")
    for name, part in [("all", times), ("delayed by a quarter or more", times[times.observed > 1.25 * pd.Series(empty_s)])]:
        errors = part.percent.abs()
        print(
            f"{name}: {len(part)} journeys, bias {part.percent.mean():+.1f}%, median error {errors.median():.1f}%, "
            f"95th percentile {errors.quantile(0.95):.1f}%, {part.passes.mean():.1%} pass"
        )


if __name__ == "__main__":
    main(*sys.argv[1:])
