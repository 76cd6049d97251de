"""Small GMNS networks, the commands that drive and measure them, and readers for the results. It needs pyarrow."""
import csv
import itertools
import json
import math
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL = "--control" in sys.argv[1:]
HOUR = 3_600_000


class Failed(Exception):
    def __init__(self, arguments, done):
        super().__init__(f"`{arguments[0]}` exited with {done.returncode}: {done.stderr.strip()[-600:]}")
        self.code = done.returncode


def tidewarp(*arguments):
    arguments = [str(it) for it in arguments]
    done = subprocess.run([os.environ["TIDEWARP"], *arguments], capture_output=True, text=True, timeout=170, check=False)
    if done.returncode:
        raise Failed(arguments, done)
    return done.stdout + done.stderr


def clock(text):
    return sum(int(part) * unit for part, unit in zip(text.split(":"), [HOUR, 60_000, 1000]))


def as_clock(ms):
    return f"{ms // HOUR:02}:{ms // 60_000 % 60:02}:{ms // 1000 % 60:02}"


def write_table(path, heading, rows):
    with open(path, "w", newline="") as file:
        csv.writer(file).writerows([heading.split(","), *rows])
    return path


def rows_of(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def incident(link, start, end, capacity):
    return f'{{links=["{link}"],from="{start}",to="{end}",capacity={capacity}}}'


class Results:
    def __init__(self, folder, said=""):
        self.folder, self.said = Path(folder), said
        self.summary = json.loads((self.folder / "summary.json").read_text())
        self.totals = self.summary["model"]

    def table(self, name):
        import pyarrow.parquet

        parts = sorted((self.folder / name).glob("*.parquet"))
        return [row for part in parts for row in pyarrow.parquet.read_table(part).to_pylist()]

    def on_link(self, link_id, table="link_stats"):
        numbers = {int(row["link"]) for row in rows_of(self.folder / "links.csv") if row["link_id"] == link_id}
        return [row for row in self.table(table) if row["link"] in numbers]

    def volume(self, link_id, start="00:00", end="99:00"):
        return sum(row["volume"] for row in self.on_link(link_id) if clock(start) < row["time"] <= clock(end))

    def hours(self):
        return self.totals["travel_ms"] / HOUR

    def node_ids(self):
        return {int(row["lp"]): row["node_id"] for row in rows_of(self.folder / "intersections.csv")}

    def page(self):
        """The sums behind the traffic section of report.html."""
        text = (self.folder / "report.html").read_text()
        return json.loads(re.search(r'<script[^>]*id="data"[^>]*>(.*?)</script>', text, re.DOTALL)[1])["traffic"]


class Measures:
    def __init__(self, folder, *options):
        self.folder = Path(tempfile.mkdtemp(prefix="measures-", dir=Path(folder).parent))
        self.said = tidewarp("measure", folder, "--out", self.folder, *options)
        self.record = json.loads((self.folder / "measures.json").read_text())
        self.totals = self.record["totals"]
        self.links = {row["link_id"]: row for row in self.sheet("links")}

    def sheet(self, name):
        return rows_of(self.folder / f"{name}.csv")

    def of_link(self, link_id, column):
        return float(self.links[link_id][column] or "nan")


class Network:
    """Nodes are `(x, y)` in metres, perhaps with a zone and a type. A link is named `FROM-TO`, and its capacity is a lane's."""

    def __init__(self, folder, nodes):
        self.folder, self.nodes, self.links, self.tables, self.count = Path(folder), nodes, [], [], 0
        self.files = self.folder / "files"
        self.files.mkdir(parents=True)

    def link(self, start, end, lanes=1, capacity=1800, kph=60, metres=None, toll=0, uses=""):
        metres = metres or math.dist(self.nodes[start][:2], self.nodes[end][:2])
        self.links.append([f"{start}-{end}", start, end, "true", metres / 1000, kph, lanes, capacity, toll, uses])

    def road(self, *nodes, both=False, **figures):
        for start, end in itertools.pairwise(nodes):
            self.link(start, end, **figures)
            if both:
                self.link(end, start, **figures)

    def table(self, name, heading, rows):
        return write_table(self.files / name, heading, rows)

    def demand(self, rows, period="07:00-08:00", kind=None, pce=None, ends="node"):
        name = f"trips-{len(self.tables)}.csv"
        self.table(name, f"o_{ends}_id,d_{ends}_id,volume", rows)
        keys = {"file": name, "period": period, "class": kind, "pce": pce}
        self.tables.append("[[table]]\n" + "".join(f"{key} = {json.dumps(it)}\n" for key, it in keys.items() if it))

    def imported(self, *options):
        nodes = [[name, *at, "", ""][:5] for name, at in self.nodes.items()]
        self.table("node.csv", "node_id,x_coord,y_coord,zone_id,node_type", nodes)
        heading = "link_id,from_node_id,to_node_id,directed,length,free_speed,lanes,capacity,toll,allowed_uses"
        self.table("link.csv", heading, self.links)
        if self.tables:
            (self.files / "demand.toml").write_text("\n".join(self.tables))
        units = ["--length-unit", "km", "--speed-unit", "kph", "--capacity-per", "lane"]
        self.said = tidewarp("import", "gmns", self.files, *units, *options, "--out", self.folder / "roads")
        self.scenario = self.folder / "roads" / "scenario.toml"
        return self

    def set_end(self, end):
        self.scenario.write_text(re.sub(r"(?m)^end = .*$", f'end = "{end}"', self.scenario.read_text()))

    def place(self, name):
        self.count += 1
        return self.folder / f"{name}-{self.count}"

    def drive(self, source, options, settings):
        out = self.place("run")
        settings = [word for setting in settings for word in ["--set", setting]]
        return Results(out, tidewarp("run", source, "--sequential", "--out", out, *options, *settings))

    def run(self, *settings):
        return self.drive(self.scenario, [], settings)

    def assign(self, *options):
        self.study = self.place("study")
        self.said = tidewarp("assign", self.scenario, "--out", self.study, *options)
        return json.loads((self.study / "study.json").read_text())

    def project(self, text):
        path = self.place("project").with_suffix(".toml")
        path.write_text(text)
        return path

    def day(self, project=None, informed="0%", *settings):
        options = ["--project", self.project(project)] if project else []
        return self.drive(self.study, [*options, "--informed", informed], settings)

    def compare(self, text, *options):
        out = self.place("comparison")
        self.said = tidewarp("compare", self.study, "--project", self.project(text), "--out", out, *options)
        return out


def main(check):
    """`check` takes a temporary folder, and gives whether the bug shows and what was seen."""
    with tempfile.TemporaryDirectory() as folder:
        try:
            shows, text = check(Path(folder))
        except Exception as error:  # noqa: BLE001
            print(f"could not bring the situation about: {error!r}")
            sys.exit(2)
    print(("WRONG: " if shows else "right: ") + text)
    sys.exit(int(shows))


def two_phase_signal(town, node, movements, cycle, green):
    """The first of two movements, each a pair of links, has this green. The other has the rest, less 5 s for each change."""
    rows = [[number, node, *links, "thru"] for number, links in enumerate(movements, 1)]
    town.table("movement.csv", "mvmt_id,node_id,ib_link_id,ob_link_id,type", rows)
    town.table("signal_timing_plan.csv", "timing_plan_id,controller_id,cycle_length", [[1, 1, cycle]])
    heading = "timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,ring,barrier,position"
    town.table("signal_timing_phase.csv", heading, [[1, 1, 2, green, 5, 1, 1, 1], [2, 1, 4, cycle - green - 10, 5, 1, 2, 1]])
    town.table("signal_phase_mvmt.csv", "signal_phase_mvmt_id,timing_phase_id,mvmt_id", [[1, 1, 1], [2, 2, 2]])
