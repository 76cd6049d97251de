#!/usr/bin/env python3
"""Studies small random networks with two origins, forks in a row and narrow merges, and measures their true gaps.

It needs `cargo build --release --example true_gap` as well as the program.
"""

import dataclasses
import itertools
import random
import statistics
import subprocess

import pyarrow.parquet
from small import Case, Link, each_case


@dataclasses.dataclass
class Outcome:
    true_gap: float
    converged: bool
    iterations: int


def draw(number: int) -> tuple[list[Link], list[tuple[int, int, int]]]:
    dice = random.Random(number)
    layers = [[10 * (i + 1) + j for j in range(dice.randint(1 + (i > 0), 2 + (i > 0)))] for i in range(dice.randint(3, 4))]
    pairs = set()
    for one, other in itertools.pairwise(layers):
        pairs |= {(a, b) for a in one for b in other if dice.random() < 0.6 or a == one[0] or b == other[0]}
    links: list[Link] = []
    for a, b in sorted(pairs):
        metres = dice.choice([dice.randint(40, 200), dice.randint(40, 600)])
        links.append((f"l{a}_{b}", a, b, metres, dice.choice([dice.randint(250, 900), dice.randint(250, 900), 1800])))
    links += [(f"in{a}", 100 + a, a, 2000, 1800) for a in layers[0]] + [(f"side{a}", a, 200 + a, 1000, 1800) for a in layers[0]]
    links += [(f"to{a}", a, 90, dice.randint(40, 300), 1800) for a in layers[-1]]
    links.append(("out", 90, 91, 1000, dice.choice([1800, 3600])))
    trips = []
    for a in layers[0]:
        trips += [(100 + a, 91, dice.randint(700, 1400)), (100 + a, 200 + a, dice.randint(50, 250))]
        trips.append((100 + a, dice.choice(layers[-1]), dice.randint(20, 150)))
    return links, trips


def true_gap(case: Case) -> float:
    """That of the case's study, by driving the day again with single drivers on other routes."""
    routes = pyarrow.parquet.read_table(case.folder / "study/routes").to_pylist()
    lines = "\n".join(" ".join(map(str, [it["trip"], it["origin"], it["depart"], *it["links"]])) for it in routes)
    command = [str(case.program.parent / "examples/true_gap"), "roads/scenario.toml", "18:00"]
    return float(subprocess.run(command, input=lines, cwd=case.folder, stdout=subprocess.PIPE, text=True, check=True).stdout)


def judge(case: Case) -> Outcome:
    case.make_roads(*draw(case.number))
    study = case.assign()
    return Outcome(true_gap(case), study["converged"], study["iterations"])


if __name__ == "__main__":
    outcomes = each_case(__doc__, 60, judge)
    for name, some in ("All", outcomes), ("The converged", [it for it in outcomes if it.converged]):
        gaps = [it.true_gap for it in some]
        print(f"{name} {len(some)}: {statistics.mean(it.iterations for it in some):.1f} iterations on average;", end=" ")
        print(f"true gaps of {statistics.median(gaps):.2%} in the median, {statistics.mean(gaps):.2%} on average, {max(gaps):.2%} at most")
