"""What the benchmarks on small, random networks share: their options, and the import of a list of links."""

import argparse
import concurrent.futures
import dataclasses
import json
import os
import pathlib
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

Result = TypeVar("Result")
# Its id, its two nodes, its metres and its vehicles an hour. It has one lane, and is driven at 60 km/h.
Link = tuple[str, int, int, int, int]


@dataclasses.dataclass
class Case:
    number: int
    program: pathlib.Path
    folder: pathlib.Path

    def run(self, line: str) -> None:
        ended = subprocess.run([self.program, *line.split()], cwd=self.folder, capture_output=True, text=True, check=False)
        if ended.returncode:
            raise SystemExit(f"case {self.number}, {line}: {ended.stderr}")

    def record(self, name: str) -> Any:
        return json.loads((self.folder / name).read_text())

    def assign(self, options: str = "") -> Any:
        """Studies its roads, and gives the study's record."""
        self.run(f"assign roads/scenario.toml --set end=18:00 {options} --sequential --no-report --skim-minutes 0 --out study")
        return self.record("study/study.json")

    def make_roads(self, links: list[Link], trips: Iterable[tuple[int, int, int]], options: str = "", until: str = "08:00") -> None:
        """Writes roads/scenario.toml. The trips, between two nodes, leave from 07:00 on."""
        tables: dict[str, list[Iterable[object]]] = {
            "node": [["node_id"], *([node] for node in sorted({end for link in links for end in link[1:3]}))],
            "link": [["link_id,from_node_id,to_node_id,length,capacity,lanes,free_speed"], *([*it, 1, 60] for it in links)],
            "demand": [["o_node_id,d_node_id,volume"], *(trip for trip in trips if trip[2])],
        }
        for name, rows in tables.items():
            (self.folder / f"{name}.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
        self.run(f"import gmns . --period 07:00-{until} --length-unit m --speed-unit kph --accept demand {options} --out roads")


def each_case(description: str | None, count: int, function: Callable[[Case], Result]) -> list[Result]:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--first", type=int, default=1, help="the number of the first case, which seeds its draws")
    parser.add_argument("--count", type=int, default=count)
    parser.add_argument("--program", type=pathlib.Path, default="target/release/tidewarp")
    parser.add_argument("--keep", type=pathlib.Path, help="a new folder in which each case's files stay")
    options = parser.parse_args()

    def one(number: int) -> Result:
        with tempfile.TemporaryDirectory() as scratch:
            folder = pathlib.Path(options.keep or scratch) / str(number)
            folder.mkdir(parents=True)
            return function(Case(number, options.program.resolve(), folder))

    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return list(pool.map(one, range(options.first, options.first + options.count)))
