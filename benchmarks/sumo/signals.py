"""Sets Tidewarp's signal plans against SUMO's, on an arterial with four junctions, and prints a table.

    target/sumo-venv/bin/python benchmarks/sumo/signals.py target/release/tidewarp

The arterial has a protected left turn at each junction. In SUMO that turn has a lane of its own.
"""

import csv
import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from xml.etree import ElementTree

JUNCTIONS, BLOCK_M, SPEED_M_S, CYCLE_S, CAR_M = range(1, 5), 450, 15, 90, 7.5
# The start and the length of each effective green, in seconds.
GREENS = {"through": (0, 40), "left": (44, 12), "cross": (60, 26)}
# Each is a name, a factor on the demand, and the offset from one junction to the next.
CASES = [
    ("light, green wave", 0.5, 30),
    ("light, against the wave", 0.5, 75),
    ("busy, green wave", 1.0, 30),
    ("busy, against the wave", 1.0, 75),
    ("overloaded", 1.4, 30),
]
NODES = {f"a{at}": (at, 0) for at in range(6)} | {f"{side}{at}": (at, y) for at in JUNCTIONS for side, y in [("n", 1), ("s", -1)]}
LINKS = [(f"a{at}", f"a{at + 1}") for at in range(5)] + [ends for at in JUNCTIONS for ends in [(f"s{at}", f"a{at}"), (f"a{at}", f"n{at}")]]
TRIPS = {("a0", "a5"): 400} | {("a0", f"n{at}"): 100 for at in JUNCTIONS} | {(f"s{at}", f"n{at}"): 400 for at in JUNCTIONS}


def run(folder: Path, *command: object) -> str:
    return subprocess.run([str(word) for word in command], cwd=folder, check=True, stdout=subprocess.PIPE, text=True).stdout


def movements(at: int) -> dict[str, tuple[str, str]]:
    west, north = f"a{at - 1}-a{at}", f"a{at}-n{at}"
    return {"through": (west, f"a{at}-a{at + 1}"), "left": (west, north), "cross": (f"s{at}-a{at}", north)}


def in_tidewarp(folder: Path, program: Path, scale: float, step_s: int) -> list[tuple[float, float, str, str]]:
    """Each trip's departure, seconds, origin and destination."""
    (folder / "files").mkdir()
    files = {
        "config.csv": ["long_length,speed", "meter,kph"],
        "node.csv": ["node_id,x_coord,y_coord"] + [f"{node},{x * BLOCK_M},{y * BLOCK_M}" for node, (x, y) in NODES.items()],
        "link.csv": ["link_id,from_node_id,to_node_id,length,lanes,free_speed,capacity"]
        + [f"{tail}-{head},{tail},{head},{BLOCK_M},1,{SPEED_M_S * 3.6},1800" for tail, head in LINKS],
        "demand.csv": ["o_node_id,d_node_id,volume"] + [f"{tail},{head},{scale * trips}" for (tail, head), trips in TRIPS.items()],
    }
    for name, lines in files.items():
        (folder / "files" / name).write_text("\n".join(lines))
    project = ""
    for at in JUNCTIONS:
        project += f"[[ban]]\nnodes = ['s{at}', 'a{at}', 'a{at + 1}']\n"
        project += f"[[signal]]\nnode = 'a{at}'\ncycle = {CYCLE_S}\noffset = {at * step_s % CYCLE_S}\n"
        for kind, (came, goes) in movements(at).items():
            project += f"[[signal.greens]]\nfrom = ['{came}']\nto = ['{goes}']\nstart = {GREENS[kind][0]}\nlength = {GREENS[kind][1]}\n"
    (folder / "project.toml").write_text(project)
    for line in [
        "import gmns files --period 07:00-08:00 --out roads",
        "assign roads/scenario.toml --set end=12:00 --sequential --out study",
        "compare study --project project.toml --seeds 2 --iterations 2 --sequential --out out",
    ]:
        run(folder, program, *line.split())
    assert json.loads((folder / "out/project/summary.json").read_text())["model"]["forced_releases"] == 0
    nodes = {row["lp"]: row["node_id"] for row in csv.DictReader((folder / "roads/intersections.csv").read_text().splitlines())}
    rows = csv.DictReader(run(folder, program, "follow", "out/project", "--table", "trips").splitlines())
    return sorted(
        (int(row["depart"]) / 1000, (int(row["time"]) - int(row["depart"])) / 1000, nodes[row["origin"]], nodes[row["destination"]])
        for row in rows
    )


def route(origin: str, destination: str) -> str:
    first, last = int(origin[1]), int(destination[1])
    nodes = list(dict.fromkeys([origin, *(f"a{at}" for at in range(first, last + 1)), destination]))
    return " ".join(f"{nodes[step]}-{nodes[step + 1]}" for step in range(len(nodes) - 1))


def in_sumo(folder: Path, trips: list[tuple[float, float, str, str]], step_s: int) -> list[float]:
    lit = [f"a{at}" for at in JUNCTIONS]
    turns, lights = [], []
    for at in JUNCTIONS:
        states = ["".join("G" if start <= second < start + length else "r" for start, length in GREENS.values()) for second in range(CYCLE_S)]
        phases = "".join(f'<phase duration="1" state="{state}"/>' for state in states)
        lights.append(f'<tlLogic id="a{at}" type="static" programID="0" offset="{at * step_s % CYCLE_S}">{phases}</tlLogic>')
        for index, (kind, (came, goes)) in enumerate(movements(at).items()):
            turn = f'<connection from="{came}" to="{goes}" fromLane="{int(kind == "left")}" toLane="0"'
            turns.append(f"{turn}/>")
            lights.append(f'{turn} tl="a{at}" linkIndex="{index}"/>')
    gap = 2 - CAR_M / SPEED_M_S
    files = {
        "nodes": [
            f'<node id="{node}" x="{x * BLOCK_M}" y="{y * BLOCK_M}" type="{"traffic_light" if node in lit else "unregulated"}"/>'
            for node, (x, y) in NODES.items()
        ],
        "types": [f'<type id="road" speed="{SPEED_M_S}"/>'],
        "edges": [
            f'<edge id="{tail}-{head}" from="{tail}" to="{head}" type="road" length="{BLOCK_M}" numLanes="{1 + (head in lit and tail[0] == "a")}"/>'
            for tail, head in LINKS
        ],
        "connections": turns,
        "tlLogics": lights,
        "additional": [f'<type id="road"><meso tauff="{gap}" taufj="{gap}" taujf="{gap}" taujj="1.5" junctionControl="true" multiQueue="true"/></type>'],
        "routes": ['<vType id="car" length="5" minGap="2.5" speedDev="0"/>']
        + [
            f'<vehicle id="{number}" type="car" depart="{depart}" departPos="0" departSpeed="max"><route edges="{route(*ends)}"/></vehicle>'
            for number, (depart, _, *ends) in enumerate(trips)
        ],
    }
    for name, lines in files.items():
        (folder / f"{name}.xml").write_text("\n".join([f"<{name}>", *lines, f"</{name}>"]))
    programs = Path(sys.executable).parent
    inputs = "-n nodes.xml -e edges.xml -t types.xml -x connections.xml -i tlLogics.xml"
    run(folder, programs / "netconvert", "--no-internal-links", "-W", "-o", "net.xml", *inputs.split())
    inputs = "-n net.xml -r routes.xml -a additional.xml --begin 25200 --time-to-teleport -1 --step-length 0.1"
    run(folder, programs / "sumo", "-W", "--mesosim", "--meso-junction-control", "--tripinfo-output", "trips.xml", *inputs.split())
    found = sorted((trip.attrib for trip in ElementTree.parse(folder / "trips.xml").iter("tripinfo")), key=lambda trip: int(trip["id"]))
    return [float(trip["duration"]) + float(trip["departDelay"]) for trip in found]


def main() -> None:
    print("| case | trips | free flow | Tidewarp | SUMO | difference | correlation |\n|---|---|---|---|---|---|---|")
    for name, scale, step_s in CASES:
        with tempfile.TemporaryDirectory() as folder:
            trips = in_tidewarp(Path(folder), Path(sys.argv[1]).resolve(), scale, step_s)
            ours, theirs = [seconds for _, seconds, *_ in trips], in_sumo(Path(folder), trips, step_s)
        free = statistics.fmean(len(route(*ends).split()) * BLOCK_M / SPEED_M_S for _, _, *ends in trips)
        mean, other, correlation = statistics.fmean(ours), statistics.fmean(theirs), statistics.correlation(ours, theirs)
        print(f"| {name} | {len(trips):,} | {free:.0f} | {mean:.1f} | {other:.1f} | {mean / other - 1:+.1%} | {correlation:.2f} |")


if __name__ == "__main__":
    main()
