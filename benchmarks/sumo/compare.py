"""Runs the same trips on the same routes in Tidewarp and in SUMO's mesoscopic mode, and prints a table.

SUMO's input is made from a Tidewarp results folder alone: the side tables give the network, and the
`events` table gives the routes.
"""

import argparse
import json
import os
import resource
import shutil
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from xml.etree import ElementTree

import duckdb
import sumo

SUMO_BIN = Path(sumo.SUMO_HOME) / "bin"
# Tidewarp's constants: the road that a standing car takes, the backward wave, and the least link time.
CAR_M, WAVE_M_S, LEAST_MS = 7.5, 5.0, 100
STUCK_S = 120

# Each is a name, whether SUMO is given the links' capacities, and its further options.
SETUPS = [
    ("same capacities", True, []),
    ("same capacities, a segment a link", True, ["--meso-edgelength", "1000000"]),
    ("same capacities, no jam regime", True, ["--meso-jam-threshold", "1"]),
    ("its own default headways", False, []),
]


def run(*command):
    subprocess.run([str(word) for word in command], check=True, stdout=subprocess.DEVNULL)


def timed(core, *command):
    """The wall seconds and processor seconds of a whole command that is held to one core."""

    def clocks():
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return time.perf_counter(), usage.ru_utime + usage.ru_stime

    before = clocks()
    run("taskset", "--cpu-list", core, *command)
    return [end - start for start, end in zip(before, clocks())]


def write_xml(path, root, elements):
    path.write_text(f"<{root}>\n" + "\n".join(elements) + f"\n</{root}>\n")
    return path


def write_network(results, folder, turns):
    """SUMO's network with these turns alone, and a file that gives each edge the capacity of its link."""
    nodes = duckdb.sql(f"select lp from '{results}/intersections.csv'").fetchall()
    links = duckdb.sql(
        f"""select link, tail.lp, head.lp, greatest(length_m, 0.1), greatest(free_flow_ms, {LEAST_MS}),
                   capacity_per_hour, greatest(round(lanes), 1)::int
            from '{results}/links.csv'
            join '{results}/intersections.csv' tail on tail.node_id = from_node_id
            join '{results}/intersections.csv' head on head.node_id = to_node_id"""
    ).fetchall()
    # Lengths are given and junctions have no insides, so any distinct positions do.
    node_lines = [f'<node id="{lp}" x="{lp % 100 * 500}" y="{lp // 100 * 500}" type="unregulated"/>' for lp, in nodes]
    edges, types, capacities = [], [], []
    for link, tail, head, length, free_flow_ms, capacity, lanes in links:
        speed = length / free_flow_ms * 1000
        edges.append(f'<edge id="{link}" from="{tail}" to="{head}" type="t{link}" length="{length}"/>')
        types.append(f'<type id="t{link}" numLanes="{lanes}" speed="{speed}"/>')
        # SUMO's gaps are for one lane, and leave out the time that the car's own length takes to pass.
        gap = max(3600 * lanes / capacity - CAR_M / speed, 0.001)
        taus = f'tauff="{gap:.3f}" taufj="{gap:.3f}" taujf="{gap:.3f}" taujj="{CAR_M / WAVE_M_S}"'
        capacities.append(f'<type id="t{link}"><meso {taus}/></type>')
    # Every turn is open to every lane, as in Tidewarp.
    lanes_of = {link[0]: link[-1] for link in links}
    connections = [
        f'<connection from="{a}" to="{b}" fromLane="{lane}" toLane="{min(lane, lanes_of[b] - 1)}"/>'
        for a, b in turns
        for lane in range(lanes_of[a])
    ]
    # Left to itself, netconvert would make up turns for a link that has none.
    connections += [f'<connection from="{link}"/>' for link in lanes_of.keys() - {a for a, _ in turns}]
    run(
        SUMO_BIN / "netconvert", "--no-internal-links", "--no-warnings", "--precision", 4,
        "--node-files", write_xml(folder / "nodes.xml", "nodes", node_lines),
        "--edge-files", write_xml(folder / "edges.xml", "edges", edges),
        "--type-files", write_xml(folder / "types.xml", "types", types),
        "--connection-files", write_xml(folder / "turns.xml", "connections", connections),
        "--output-file", folder / "net.xml",
    )  # fmt: skip
    write_xml(folder / "capacities.xml", "additional", capacities)


def write_routes(folder):
    lines = ['<vType id="car" length="5" minGap="2.5" speedDev="0" maxSpeed="10000" desiredMaxSpeed="10000"/>']
    for trip, depart, route in duckdb.sql("select trip, depart, route from routes order by depart, trip").fetchall():
        vehicle = f'id="{trip}" type="car" depart="{depart / 1000}" departPos="0" departSpeed="max"'
        lines.append(f'<vehicle {vehicle}><route edges="{" ".join(map(str, route))}"/></vehicle>')
    write_xml(folder / "routes.xml", "routes", lines)


def load_routes(results):
    """Fills the table `routes`, with each trip's links and its time in Tidewarp."""
    duckdb.sql(
        f"""create or replace table routes as
            select trip, depart, (trips.time - depart) / 1000 as seconds, delay_ms, finished, route
            from '{results}/trips/*.parquet' trips
            left join (select trip, list(link order by time) as route
                       from '{results}/events/*.parquet' group by trip) using (trip)"""
    )
    if not duckdb.sql("select bool_and(finished) from routes").fetchall()[0][0]:
        raise SystemExit("some trips do not finish, so their routes are unknown: use a smaller scale")


def sumo_seconds(path):
    """Each finished trip's time from when it was meant to leave, so that waiting to enter counts."""
    trips = (element for _, element in ElementTree.iterparse(path) if element.tag == "tripinfo")
    return {int(trip.get("id")): float(trip.get("duration")) + float(trip.get("departDelay")) for trip in trips}


def medians(times):
    return [statistics.median(clock) for clock in zip(*times)]


def time_cells(times):
    (wall, cpu), walls = medians(times), [wall for wall, _ in times]
    return f"{wall:.2f} ({min(walls):.2f} to {max(walls):.2f}) | {cpu:.2f}"


def compare(arguments, scale, folder):
    tidewarp, scenario = arguments.tidewarp, folder / "scenario.toml"
    run(tidewarp, "import", arguments.format, arguments.path, "--out", folder, "--demand-scale", scale)
    traced = folder / "traced"
    # SUMO runs until its last trip ends, so Tidewarp must too.
    simulate = [tidewarp, "run", scenario, "--sequential", "--no-report", "--set", "end=48:00"]
    run(*simulate, "--set", "output.tables=[trips,events]", "--out", traced)
    load_routes(traced)
    turns = duckdb.sql("select distinct unnest(list_zip(route[:-2], route[2:])) from routes").fetchall()
    write_network(traced, folder, [turn for turn, in turns])
    write_routes(folder)
    ours = dict(duckdb.sql("select trip, seconds from routes").fetchall())
    begin, delay = duckdb.sql("select min(depart) // 1000, avg(delay_ms) / 1000 from routes").fetchall()[0]
    totals = json.loads((traced / "summary.json").read_text())["model"]

    def tidewarp_once():
        shutil.rmtree(folder / "timed", ignore_errors=True)
        return timed(arguments.core, *simulate, "--out", folder / "timed")

    def sumo_once(index, same_capacities, options):
        return timed(
            arguments.core, SUMO_BIN / "sumo", "--mesosim", "--no-step-log", "--no-warnings", "--begin", begin,
            "--xml-validation", "never", "--time-to-teleport", STUCK_S,
            "--net-file", folder / "net.xml", "--route-files", folder / "routes.xml",
            "--tripinfo-output", folder / f"trips-{index}.xml", "--statistic-output", folder / f"totals-{index}.xml",
            *(["--additional-files", folder / "capacities.xml"] if same_capacities else []), *options,
        )  # fmt: skip

    rounds = [
        [tidewarp_once()] + [sumo_once(index, *setup[1:]) for index, setup in enumerate(SETUPS)]
        for _ in range(arguments.repeats)
    ]
    our_times, *sumo_times = zip(*rounds)
    our_mean = statistics.fmean(ours.values())
    print(f"\nDemand x{scale}: {len(ours)} trips, {totals['traversals']} traversals, mean delay {delay:.0f} s\n")
    print("| | mean trip, s | Tidewarp differs by | correlation | forced | wall s | CPU s | Tidewarp is faster by |")
    print("|---|---|---|---|---|---|---|---|")
    print(f"| Tidewarp | {our_mean:.1f} | | | {totals['forced_releases']} | {time_cells(our_times)} | |")
    for index, ((name, *_), times) in enumerate(zip(SETUPS, sumo_times)):
        theirs = sumo_seconds(folder / f"trips-{index}.xml")
        if theirs.keys() != ours.keys():
            raise SystemExit(f"SUMO finished {len(theirs)} of {len(ours)} trips")
        mean = statistics.fmean(theirs.values())
        correlation = statistics.correlation(list(ours.values()), [theirs[trip] for trip in ours])
        teleports = ElementTree.parse(folder / f"totals-{index}.xml").find("teleports").get("total")
        wall, cpu = (slow / fast for slow, fast in zip(medians(times), medians(our_times)))
        print(
            f"| SUMO, {name} | {mean:.1f} | {our_mean / mean - 1:+.1%} | {correlation:.3f} | {teleports} "
            f"| {time_cells(times)} | {wall:.1f}x wall, {cpu:.1f}x CPU |",
            flush=True,
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("format", choices=["gmns", "tntp"])
    parser.add_argument("path", help="the folder to import")
    parser.add_argument("--scales", nargs="+", type=float, default=[1.0], help="factors on the demand")
    parser.add_argument("--repeats", type=int, default=3, help="timed runs of each program, taken in turn")
    parser.add_argument("--core", type=int, default=max(os.sched_getaffinity(0)), help="the core to time on")
    parser.add_argument("--tidewarp", default="tidewarp", help="the program")
    parser.add_argument("--keep", type=Path, help="a new folder in which to leave both programs' files")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        for scale in arguments.scales:
            compare(arguments, scale, (arguments.keep or Path(temporary)) / f"x{scale}")


if __name__ == "__main__":
    main()
