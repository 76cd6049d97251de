#!/usr/bin/env python3
"""Checks that a run of the main job was a real morning: big, uneven, congested, and yet not gridlocked.

    tidewarp run scenarios/tidewater.toml --out night
    benchmarks/check-morning.py scenarios/tidewater.toml night

Needs Python 3.11 with duckdb and numpy, and cargo to build the `survey` example. Exits with 1 if a check fails.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import duckdb
import numpy as np

PARTS = (25, 24)
SAMPLED_ROUTES = 2000
# A link is taken to be full when its queue takes this part of its places. The rest are still on their way back up it.
FULL = 0.7
SEVERAL_LINKS = 4
LINK = np.dtype([(name, "<u4") for name in ("id", "start", "end", "free_flow_ms", "storage")] + [("length_m", "<f4")])


def clock(text):
    hours, minutes, seconds = (*map(int, text.split(":")), 0)[:3]
    return ((hours * 60 + minutes) * 60 + seconds) * 1000


class Morning:
    """A run's tables, with the city that they describe."""

    def __init__(self, scenario, results):
        self.scenario = tomllib.loads(scenario.read_text())
        self.totals = json.loads((results / "summary.json").read_text())["model"]
        self.database = duckdb.connect()
        self.database.execute("SET enable_progress_bar = false")
        for table in ("trips", "link_stats"):
            self.database.read_parquet(str(results / table / "*.parquet")).create_view(table)
        self.sample = self.query(
            f"""SELECT origin, destination, time - depart - delay_ms AS free_flow_ms FROM trips
                WHERE finished ORDER BY hash(trip) LIMIT {SAMPLED_ROUTES}"""
        )
        pairs = "".join(f"{start} {end}\n" for start, end in zip(self.sample["origin"], self.sample["destination"]))
        with tempfile.TemporaryDirectory() as folder:
            command = "cargo run --quiet --release --package tidewarp-traffic --example survey".split()
            output = subprocess.check_output(
                [*command, "--", scenario.resolve(), folder], input=pairs, text=True, cwd=Path(__file__).parent
            )
            self.survey = json.loads(output)
            self.links = np.sort(np.fromfile(Path(folder, "links.bin"), LINK), order="id")
            self.locations = np.fromfile(Path(folder, "intersections.bin"), "<f8").reshape(-1, 2)

    def query(self, sql):
        return self.database.sql(sql).fetchnumpy()

    def number(self, sql):
        return self.database.sql(sql).fetchall()[0][0]

    def bin(self, at):
        """The link_stats of the bin that ends at this time of day, and the link of each row."""
        rows = self.query(f"SELECT * FROM link_stats WHERE time = {clock(at)}")
        return rows, self.links[np.searchsorted(self.links["id"], rows["link"])]

    def in_downtown(self, intersections, at):
        """Which of these are within one radius of the first hot spot's centre."""
        spot = self.scenario["demand"]["hotspot"][0]
        times = [clock(point["at"]) for point in spot["path"]]
        centre = [np.interp(clock(at), times, [point[axis] for point in spot["path"]]) for axis in "xy"]
        size = np.array(self.survey["size_m"])
        return np.hypot(*(self.locations[intersections] - centre * size).T) <= spot["radius"] * size[0]


def size(morning):
    traversals = morning.number("SELECT sum(volume) FROM link_stats")
    yield traversals >= 1.8e9, f"{traversals:,} link traversals (at least 1.8 billion)"
    of_trips = morning.number("SELECT sum(links) FROM trips")
    yield traversals == of_trips == morning.totals["traversals"], "link_stats, trips and the summary agree on them"
    wanted = morning.scenario["demand"]["trips"]
    rows, distinct = morning.number("SELECT [count(*), count(DISTINCT trip)] FROM trips")
    yield rows == distinct == wanted, f"{rows:,} rows for {distinct:,} trips (exactly {wanted:,})"


def imbalance(morning):
    """The parts are strips of equally many intersections, each cut across into equal pieces."""
    x, y = morning.locations.T
    part_of = np.empty(len(x), int)
    for column, strip in enumerate(np.array_split(np.argsort(x), PARTS[0])):
        for row, part in enumerate(np.array_split(strip[np.argsort(y[strip])], PARTS[1])):
            part_of[part] = column * PARTS[1] + row

    def load(at):
        rows, _ = morning.bin(at)
        return np.bincount(part_of[rows["lp"]], rows["volume"], np.prod(PARTS))

    peak = load("08:00")
    ratio = peak.max() / peak.mean()
    yield ratio >= 6, f"the busiest of 600 parts has {ratio:.1f}x the mean load at 08:00 (at least 6x)"
    early, late = (set(np.argsort(load(at))[-30:]) for at in ("07:00", "08:30"))
    gone = len(early - late)
    yield gone >= 15, f"{gone} of the 30 busiest at 07:00 are not among them at 08:30 (at least 15)"


def congestion(morning):
    """The peak is the worst of the four bins around 08:00, when most trips depart."""
    speeds, chains = {}, {}
    for at in ("07:45", "08:00", "08:15", "08:30"):
        rows, links = morning.bin(at)
        in_core = morning.in_downtown(rows["lp"], at)
        volume = rows["volume"] * in_core.astype(float)
        speeds[at] = volume @ links["free_flow_ms"] / (volume @ rows["mean_travel_ms"])
        chains[at] = links[in_core & (rows["max_queue"] >= FULL * links["storage"])]
    peak = min(speeds, key=speeds.get)
    listed = ", ".join(f"{speed:.0%} at {at}" for at, speed in speeds.items())
    yield speeds[peak] < 0.5, f"speed in the downtown core, as part of free flow: {listed} (under 50% at the peak)"
    longest = longest_straight_run(chains[peak], morning.locations)
    yield longest >= SEVERAL_LINKS, (
        f"at {peak}, {len(chains[peak]):,} links of the core were full, {longest} of them in a row "
        f"(at least {SEVERAL_LINKS})"
    )


def longest_straight_run(links, locations):
    offsets = locations[links["end"]] - locations[links["start"]]
    headings = np.round(np.arctan2(offsets[:, 1], offsets[:, 0]) / (np.pi / 2)).astype(int) % 4
    following = {(start, heading): end for start, end, heading in zip(links["start"], links["end"], headings)}

    def run(at, heading):
        length = 0
        while (at, heading) in following:
            at, length = following[at, heading], length + 1
        return length

    return max((run(*link) for link in following), default=0)


def completion(morning):
    finished = morning.number("SELECT avg(finished::int) FROM trips")
    yield finished >= 0.97, f"{finished:.2%} of all trips finish (at least 97%)"
    for spot, (first, end) in enumerate(morning.survey["hot_spot_trips"], 1):
        finished = morning.number(f"SELECT avg(finished::int) FROM trips WHERE trip >= {first} AND trip < {end}")
        yield finished >= 0.9, f"{finished:.2%} of hot spot {spot}'s {end - first:,} trips finish (at least 90%)"
    forced = morning.totals["forced_releases"] / morning.totals["traversals"]
    yield forced < 0.001, f"{forced:.4%} of traversals are forced releases (under 0.1%)"


def routes(morning):
    stretch = np.mean(morning.sample["free_flow_ms"] / np.array(morning.survey["fastest_ms"])) - 1
    yield 0 <= stretch <= 0.25, f"sampled routes take {stretch:.1%} longer than the fastest, on average (at most 25%)"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("results", type=Path)
    arguments = parser.parse_args()
    morning = Morning(arguments.scenario, arguments.results)
    all_hold = True
    for check in (size, imbalance, congestion, completion, routes):
        for holds, finding in check(morning):
            print("ok  " if holds else "FAIL", finding, flush=True)
            all_hold &= bool(holds)
    return 0 if all_hold else 1


if __name__ == "__main__":
    sys.exit(main())
