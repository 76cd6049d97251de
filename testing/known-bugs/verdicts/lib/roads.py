"""Small GMNS networks, and the commands that judge projects on them."""
import csv
import itertools
import json
import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv[1:]


class Failed(Exception):
    def __init__(self, arguments, done):
        super().__init__(f"`{arguments[0]}` exited with {done.returncode}: {done.stderr.strip()[-900:]}")
        self.code = done.returncode


def tidewarp(*arguments):
    arguments = [str(it) for it in arguments]
    done = subprocess.run([os.environ["TIDEWARP"], *arguments], capture_output=True, text=True, timeout=900, check=False)
    if done.returncode:
        raise Failed(arguments, done)
    return done.stdout + done.stderr


def table(path, heading, rows):
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([heading.split(","), *rows])
    return path


class Network:
    """A link is named `FROM-TO`, and its capacity is for one lane. At the usual 60 km/h a kilometre takes a minute."""

    def __init__(self, folder):
        self.folder, self.nodes, self.links, self.rows, self.count = Path(folder), {}, [], [], 0
        self.files, self.demand_heading = self.folder / "files", "o_node_id,d_node_id,volume,mode,period"
        self.more = ""  # Further lines for the scenario.
        self.files.mkdir(parents=True)

    def link(self, start, end, km, capacity=1800, lanes=1, kph=60, toll=0, uses=""):
        self.nodes.update({start: None, end: None})
        self.links.append([f"{start}-{end}", start, end, "true", km, kph, lanes, capacity, toll, uses])

    def chain(self, start, end, links, km, **figures):
        """So many links in a row, each of this length."""
        nodes = [start, *(f"{start}{end}{number}" for number in range(1, links)), end]
        for one, other in itertools.pairwise(nodes):
            self.link(one, other, km, **figures)

    def trips(self, origin, destination, volume, mode="car", period="07:00-08:00"):
        self.rows.append([origin, destination, volume, mode, period])

    def other_traffic(self, roads=1, links=10, trips=3000, period="07:00-08:00"):
        """Free-flowing roads that have nothing to do with the rest. They stand for the rest of a large network."""
        for road in range(roads):
            for link in range(links):
                self.link(f"r{road}n{link}", f"r{road}n{link + 1}", 0.1, 2000, lanes=6)
            self.trips(f"r{road}n0", f"r{road}n{links}", trips, period=period)

    def table(self, name, heading, rows):
        return table(self.files / name, heading, rows)

    def signal(self, node, phases):
        """The only signal. Each phase is its seconds of green and its turns, and a turn is the nodes before and after."""
        turns = sorted({turn for _, own in phases for turn in own})
        movements = [[number, node, f"{before}-{node}", f"{node}-{after}"] for number, (before, after) in enumerate(turns)]
        self.table("movement.csv", "mvmt_id,node_id,ib_link_id,ob_link_id", movements)
        self.table("signal_timing_plan.csv", "timing_plan_id,controller_id,cycle_length", [[1, node, sum(it[0] for it in phases)]])
        heading = "timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,barrier,ring,position"
        self.table("signal_timing_phase.csv", heading, [[n, 1, n + 1, green, 0, 1, 1, n + 1] for n, (green, _) in enumerate(phases)])
        served = [[number, turns.index(turn)] for number, (_, own) in enumerate(phases) for turn in own]
        self.table("signal_phase_mvmt.csv", "timing_phase_id,mvmt_id", served)

    def imported(self, *options):
        self.table("node.csv", "node_id", [[name] for name in self.nodes])
        heading = "link_id,from_node_id,to_node_id,directed,length,free_speed,lanes,capacity,toll,allowed_uses"
        self.table("link.csv", heading, self.links)
        self.table("demand.csv", self.demand_heading, self.rows)
        units = ["--length-unit", "km", "--speed-unit", "kph", "--capacity-per", "lane", "--capacity-scale", 1]
        accepted = ["--accept", "demand", "--accept", "capacities"]
        self.said = tidewarp("import", "gmns", self.files, *units, *accepted, *options, "--out", self.folder / "roads")
        self.scenario = self.folder / "roads" / "scenario.toml"
        self.scenario.write_text(self.scenario.read_text() + self.more)
        return self

    def assign(self, *options, name="study"):
        self.study = self.folder / name
        self.said = tidewarp("assign", self.scenario, "--out", self.study, "--skim-minutes", 0, "--no-report", *options)
        return json.loads((self.study / "study.json").read_text())

    def project(self, text):
        self.count += 1
        path = self.folder / f"project-{self.count}.toml"
        path.write_text(text)
        return path

    def compare(self, text, *options):
        path = self.project(text)
        self.comparison = path.with_suffix("")
        self.said = tidewarp("compare", self.study, "--project", path, "--out", self.comparison, "--no-report", *options)
        return json.loads((self.comparison / "comparison.json").read_text())


def in_words(verdict):
    saved, region = verdict["vehicle_hours_saved"], verdict.get("region")
    place = f"in a region of {region['minutes']} minutes" if region else "on the whole network"
    state = ", settled" if verdict["settled"] else ""
    return f"`{verdict['effect']}`{state}, {saved['mean']:.1f} hours saved ({saved['low']:.1f} to {saved['high']:.1f}) {place}"


def misses(verdict, truth, slack=0.1):
    """Whether it is a verdict whose interval is further from the truth than this share of that, and two hours."""
    saved, slack = verdict["vehicle_hours_saved"], max(slack * abs(truth), 2)
    return verdict["effect"] != "unknown" and not saved["low"] - slack <= truth <= saved["high"] + slack


def small_and_large(folder, build, project):
    """Judges a project with default options, first on its own roads and then beside unconnected ones with 21 million traversals.

    The first verdict is of the whole network, and the second of a region. The other roads cannot change the effect."""
    verdicts = []
    for name in ["small", "large"]:
        roads = Network(folder / name)
        build(roads)
        if name == "large":
            roads.other_traffic(roads=7, links=500, trips=6000)
        roads.imported().assign()
        verdicts.append(roads.compare(project))
    whole, verdict = verdicts
    if whole["effect"] == "unknown":
        raise RuntimeError("the small network gave no verdict")
    shows = misses(verdict, whole["vehicle_hours_saved"]["mean"])
    return shows, f"expected {in_words(whole)}; beside unconnected traffic it is {in_words(verdict)}"


def main(check):
    """`check` takes a temporary folder, and gives whether the bug shows and what was seen."""
    with tempfile.TemporaryDirectory() as folder:
        try:
            shows, text = check(Path(folder))
        except Exception as error:  # noqa: BLE001
            traceback.print_exc()
            print(f"could not bring the situation about: {error!r}")
            sys.exit(2)
    print(("WRONG: " if shows else "right: ") + text)
    sys.exit(int(shows))
