"""Sets Tidewarp's turn bans against SUMO's, on a GMNS network, and prints a table.

    target/sumo-venv/bin/python benchmarks/sumo/bans.py target/release/tidewarp FOLDER_WITH_LIMA MOVEMENT_CSV

SUMO's turns come from the movements themselves, and not from what Tidewarp made of them. It stops at a route that
takes any other turn. In free flow it also finds routes of its own.
"""

import csv
import shutil
import statistics
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import duckdb
from compare import STUCK_S, SUMO_BIN, load_routes, run, sumo_seconds, write_network, write_routes, write_xml

FREE_FLOW, CONGESTED = 0.5, 2

Rows = list[dict[str, str]]
Turns = list[tuple[str, str]]
Seconds = dict[int, float]


def read_rows(path: Path) -> Rows:
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def cases(network: Path, movements: Rows) -> Iterator[tuple[str, Turns, Turns]]:
    """Each case's name, the turns that its table lists, and the others that it allows, by the ids of their links."""
    links = read_rows(network / "link.csv")
    leaving: dict[str, list[str]] = {}
    for link in links:
        leaving.setdefault(link["from_node_id"], []).append(link["link_id"])
    every = [(link["link_id"], onward) for link in links for onward in leaving.get(link["to_node_id"], [])]
    yield "no bans", every, []
    # A node that the table never names has no bans.
    named = {row["node_id"] for row in movements}
    free = {link["link_id"] for link in links if link["to_node_id"] not in named}
    unlisted = [(a, b) for a, b in every if a in free]
    yield "the file's", [(row["ib_link_id"], row["ob_link_id"]) for row in movements], unlisted
    ways_on = Counter(row["ib_link_id"] for row in movements if row["type"] in ("thru", "right"))
    kept = [row for row in movements if not (row["type"] == "left" and ways_on[row["ib_link_id"]] >= 2)]
    yield "and no left at crossroads", [(row["ib_link_id"], row["ob_link_id"]) for row in kept], unlisted


def drive_tidewarp(tidewarp: str, network: Path, turns: Turns, scale: float, folder: Path) -> Seconds:
    shutil.copytree(network, folder / "gmns", copy_function=shutil.copyfile)
    (folder / "gmns").chmod(0o755)
    heads = {link["link_id"]: link["to_node_id"] for link in read_rows(network / "link.csv")}
    with open(folder / "gmns/movement.csv", "w", newline="") as file:
        rows = [(index, heads[a], a, b) for index, (a, b) in enumerate(turns)]
        csv.writer(file).writerows([("mvmt_id", "node_id", "ib_link_id", "ob_link_id"), *rows])
    # SUMO has no centroids, so its routes may pass through any node.
    run(tidewarp, "import", "gmns", folder / "gmns", "--out", folder / "scenario", "--demand-scale", scale, "--centroids", "none")
    run(
        tidewarp, "run", folder / "scenario/scenario.toml", "--sequential", "--no-report", "--set", "end=48:00",
        "--set", "output.tables=[trips,events]", "--out", folder / "traced",
    )  # fmt: skip
    load_routes(folder / "traced")
    return dict(duckdb.execute("select trip, seconds from routes").fetchall())


def drive_sumo(folder: Path, routes: Path) -> Seconds:
    run(
        SUMO_BIN / "sumo", "--mesosim", "--no-step-log", "--no-warnings", "--xml-validation", "never",
        "--time-to-teleport", STUCK_S, "--net-file", folder / "net.xml", "--additional-files", folder / "capacities.xml",
        "--route-files", routes, "--tripinfo-output", folder / "trips.xml",
    )  # fmt: skip
    return dict(sumo_seconds(folder / "trips.xml"))


def route_by_sumo(folder: Path) -> Path:
    """A file of the fastest routes that SUMO finds between the same nodes."""
    trips = duckdb.execute(
        f"""with links as (select link, tail.lp as tail, head.lp as head from '{folder}/traced/links.csv'
                           join '{folder}/traced/intersections.csv' tail on tail.node_id = from_node_id
                           join '{folder}/traced/intersections.csv' head on head.node_id = to_node_id)
            select trip, depart, first.tail, last.head from routes
            join links first on first.link = route[1] join links last on last.link = route[-1] order by depart, trip"""
    ).fetchall()
    car = (folder / "routes.xml").read_text().splitlines()[1]
    lines = [
        f'<trip id="{trip}" type="car" depart="{depart / 1000}" departPos="0" departSpeed="max" fromJunction="{a}" toJunction="{b}"/>'
        for trip, depart, a, b in trips
    ]
    run(
        SUMO_BIN / "duarouter", "--no-step-log", "--no-warnings", "--xml-validation", "never", "--junction-taz",
        "--net-file", folder / "net.xml", "--route-files", write_xml(folder / "wanted.xml", "routes", [car, *lines]),
        "--output-file", folder / "found.xml", "--alternatives-output", "NUL",
    )  # fmt: skip
    return folder / "found.xml"


def cell(ours: Seconds, theirs: Seconds) -> str:
    if theirs.keys() != ours.keys():
        raise SystemExit(f"SUMO finished {len(theirs)} of {len(ours)} trips")
    mean = statistics.fmean(theirs.values())
    correlation = statistics.correlation(list(ours.values()), [theirs[trip] for trip in ours])
    return f"{mean:.1f}, {statistics.fmean(ours.values()) / mean - 1:+.1%}, r = {correlation:.3f}"


def main() -> None:
    tidewarp, network, movements = sys.argv[1], Path(sys.argv[2]), read_rows(Path(sys.argv[3]))
    print("| Bans | Turns | Demand | Trips | Tidewarp | SUMO, same routes | SUMO, its own routes |\n|---|---|---|---|---|---|---|")
    for scale in FREE_FLOW, CONGESTED:
        for name, listed, unlisted in cases(network, movements):
            with tempfile.TemporaryDirectory() as temporary:
                folder, turns = Path(temporary), sorted({*listed, *unlisted})
                ours = drive_tidewarp(tidewarp, network, sorted(set(listed)), scale, folder)
                numbers = {row["link_id"]: int(row["link"]) for row in read_rows(folder / "traced/links.csv")}
                write_network(folder / "traced", folder, [(numbers[a], numbers[b]) for a, b in turns])
                write_routes(folder)
                same = cell(ours, drive_sumo(folder, folder / "routes.xml"))
                own = cell(ours, drive_sumo(folder, route_by_sumo(folder))) if scale == FREE_FLOW else ""
                mean = statistics.fmean(ours.values())
                print(f"| {name} | {len(turns):,} | x{scale} | {len(ours):,} | {mean:.1f} | {same} | {own} |", flush=True)


if __name__ == "__main__":
    main()
