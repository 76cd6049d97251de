"""Small GMNS networks, and the commands that judge projects on them."""
import csv
import json
import math
import os
import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL = "--control" in sys.argv[1:]


class Failed(Exception):
    def __init__(self, arguments, done):
        super().__init__(f"`{arguments[0]}` exited with {done.returncode}: {done.stderr.strip()[-600:]}")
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


def rows_of(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


class Network:
    """Nodes are given in metres. A link is named `FROM-TO`, and its capacity is for one lane."""

    def __init__(self, folder, nodes):
        self.folder, self.nodes, self.links, self.count = Path(folder), nodes, [], 0
        self.files = self.folder / "files"
        self.files.mkdir(parents=True)

    def link(self, start, end, lanes=1, capacity=1800, kph=60, metres=None, toll=0, uses=""):
        metres = metres or math.dist(self.nodes[start][:2], self.nodes[end][:2])
        self.links.append([f"{start}-{end}", start, end, "true", metres / 1000, kph, lanes, capacity, toll, uses])

    def table(self, name, heading, rows):
        return table(self.files / name, heading, rows)

    def demand(self, rows):
        self.table("demand.csv", "o_node_id,d_node_id,volume", rows)

    def imported(self, *options, end=None):
        self.table("node.csv", "node_id,x_coord,y_coord,zone_id", [[name, *at, ""][:4] for name, at in self.nodes.items()])
        heading = "link_id,from_node_id,to_node_id,directed,length,free_speed,lanes,capacity,toll,allowed_uses"
        self.table("link.csv", heading, self.links)
        units = ["--length-unit", "km", "--speed-unit", "kph", "--capacity-per", "lane"]
        self.said = tidewarp("import", "gmns", self.files, *units, *options, "--out", self.folder / "roads")
        self.scenario = self.folder / "roads" / "scenario.toml"
        return self

    def assign(self, *options, name="study"):
        self.study = self.folder / name
        self.said = tidewarp("assign", self.scenario, "--out", self.study, *options)
        return json.loads((self.study / "study.json").read_text())

    def project(self, text):
        self.count += 1
        path = self.folder / f"project-{self.count}.toml"
        path.write_text(text)
        return path

    def compare(self, text, *options):
        path = self.project(text)
        self.comparison = path.with_suffix("")
        self.said = tidewarp("compare", self.study, "--project", path, "--out", self.comparison, *options)
        return json.loads((self.comparison / "comparison.json").read_text())


def in_words(verdict):
    saved = verdict["vehicle_hours_saved"]
    return f"`{verdict['effect']}`, {saved['mean']:.1f} hours saved ({saved['low']:.1f} to {saved['high']:.1f})"


def covers(verdict, truth, slack=0.0):
    saved = verdict["vehicle_hours_saved"]
    return saved["low"] - slack <= truth <= saved["high"] + slack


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
