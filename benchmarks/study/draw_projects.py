#!/usr/bin/env python3
"""Draws road projects for the main job's city, or for the same city at another size, and writes a file for each.

    benchmarks/study/draw_projects.py projects
    tidewarp rank study projects/*.toml --out ranking

The kinds take turns: a bridge, more lanes, a closure and a speed limit. One project in five is downtown, and the first is a placebo.
The streets follow from the city's size, so no study is needed, and nobody chooses the projects that come out well.
"""

import argparse
import json
import math
import random
from dataclasses import dataclass
from pathlib import Path

Point = tuple[int, int]

# These are in blocks, as `synthetic_city` has them.
ARTERIAL_SPACING, BRIDGE_SPACING, FREEWAY_SPACING, BAND_ROWS = 4, 16, 64, 8
BLOCK_M, RIVERS = 210, 2
STEPS = [(1, 0), (0, 1), (-1, 0), (0, -1)]
# The middle of downtown at its peak, and its radius, as shares of the city's sides.
DOWNTOWN, DOWNTOWN_RADIUS = (0.52, 0.52), 0.05
KINDS = ["bridge", "lanes", "closure", "limit"]
BLOCKS = {"lanes": 8, "closure": 2, "limit": 8, "placebo": 1}
CHANGES = {
    "lanes": "[[widen]]\nlanes = 2",
    "closure": "[[close]]",
    "limit": "[[change]]\nspeed_factor = 0.5",
    "placebo": "[[change]]\nspeed_factor = 0.999",
}
MOST_TRIES = 10_000


@dataclass
class City:
    columns: int
    rows: int

    @classmethod
    def of(cls, intersections: int) -> "City":
        columns = int(math.sqrt(intersections) / BAND_ROWS + 0.5) * BAND_ROWS
        return cls(columns, intersections // (columns * BAND_ROWS) * BAND_ROWS)

    def node(self, point: Point) -> int:
        return (point[1] // BAND_ROWS * self.columns + point[0]) * BAND_ROWS + point[1] % BAND_ROWS

    def east_banks(self) -> list[int]:
        columns = (self.columns * river // (RIVERS + 1) for river in range(1, RIVERS + 1))
        return [(column + ARTERIAL_SPACING // 2) // ARTERIAL_SPACING * ARTERIAL_SPACING for column in columns]

    def has_road(self, points: list[Point]) -> bool:
        """Whether it keeps clear of the rivers, and of the edges, where a closure could cut trips off."""
        edge, columns = 2 * ARTERIAL_SPACING, [x for x, _ in points]
        is_inside = all(edge <= x < self.columns - edge and edge <= y < self.rows - edge for x, y in points)
        return is_inside and not any(min(columns) < bank <= max(columns) for bank in self.east_banks())


def draw_place(city: City, dice: random.Random, is_downtown: bool) -> Point:
    x, y = (
        middle + dice.uniform(-1, 1) * DOWNTOWN_RADIUS if is_downtown else dice.random()
        for middle in DOWNTOWN
    )
    return int(x * city.columns), int(y * city.rows)


def draw_bridge(city: City, dice: random.Random) -> tuple[Point, str] | None:
    """On an arterial that has none."""
    x, y = dice.choice(city.east_banks()), dice.randrange(0, city.rows, ARTERIAL_SPACING)
    if y % BRIDGE_SPACING == 0 or not city.has_road([(x, y)]):
        return None
    ends = f'from = "{city.node((x - 1, y))}"\nto = "{city.node((x, y))}"'
    return (
        x,
        y,
    ), f'[[add]]\nid = "bridge"\n{ends}\nlength_m = 300\nspeed_kph = 60\nlanes = 2\ntwo_way = true'


def draw_road(city: City, dice: random.Random, kind: str, is_downtown: bool) -> tuple[Point, str] | None:
    """Some blocks of one direction of an arterial or, half of the time, of a freeway."""
    start, heading = list(draw_place(city, dice, is_downtown)), dice.randrange(len(STEPS))
    across, is_freeway = 1 - heading % 2, kind != "placebo" and dice.random() < 0.5
    spacing = FREEWAY_SPACING if is_freeway else ARTERIAL_SPACING
    start[across] = start[across] // spacing * spacing + (spacing // 2 if is_freeway else 0)
    east, north = STEPS[heading]
    points = [(start[0] + block * east, start[1] + block * north) for block in range(BLOCKS[kind] + 1)]
    if not city.has_road(points):
        return None
    links = [str(len(STEPS) * city.node(end) + heading) for end in points[1:]]
    return points[0], f"{CHANGES[kind]}\nlinks = {json.dumps(links)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", type=Path, help="the folder for the files")
    parser.add_argument("--count", type=int, default=75)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--intersections", type=int, default=2_000_000, help="the city's, from 4,096 up")
    parser.add_argument(
        "--apart",
        type=float,
        default=0.5,
        metavar="KM",
        help="regions of 16 minutes need about 50 to share no road",
    )
    options = parser.parse_args()
    if options.intersections < 4096:
        parser.error("--intersections: expected 4096 or more")
    city, dice = City.of(options.intersections), random.Random(options.seed)
    places: list[Point] = []
    files: dict[str, str] = {}
    for number in range(options.count):
        kind = KINDS[(number - 1) % len(KINDS)] if number else "placebo"
        # The rivers do not run through downtown.
        is_downtown = number % 5 == 2 and kind != "bridge"
        for attempt in range(MOST_TRIES):
            is_downtown = is_downtown and attempt < MOST_TRIES // 2
            drawn = draw_bridge(city, dice) if kind == "bridge" else draw_road(city, dice, kind, is_downtown)
            if drawn and all(
                math.dist(drawn[0], other) * BLOCK_M >= 1000 * options.apart for other in places
            ):
                break
        else:
            raise SystemExit(f"there is no room for {number + 1} projects that are {options.apart} km apart")
        places.append(drawn[0])
        name = f"{number + 1:02}-{'downtown-' * is_downtown}{kind}"
        files[name] = f'# At column {drawn[0][0]}, row {drawn[0][1]}.\nname = "{name}"\n\n{drawn[1]}\n'
    options.out.mkdir(parents=True, exist_ok=True)
    for name, text in files.items():
        (options.out / f"{name}.toml").write_text(text)


main()
