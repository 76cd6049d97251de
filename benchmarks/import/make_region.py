#!/usr/bin/env python3
"""Writes a made-up region of about 39,000 links, 1,790 zones and 1.3 million trips as TNTP files, to time imports.

    benchmarks/import/make_region.py FOLDER [freeways|grid] [TRIPS]
    time tidewarp import tntp FOLDER --out FOLDER/scenario

A grid of equal streets, with long trips, is much the harder to route.
"""

import math
import random
import sys
from pathlib import Path

SIDE, ZONES, SPACING_MILES = 105, 1790, 0.5
DETERRENCE_BLOCKS = {"freeways": 9, "grid": 25}


def road(line, kind):
    """The capacity and speed of the streets along one row or column."""
    if kind == "grid":
        return 3600, 35
    return (8000, 60) if line % 15 == 7 else (3000, 40) if line % 3 == 1 else (900, 28)


def main(folder, kind="freeways", trips=1_300_000):
    rng, deterrence = random.Random(1), DETERRENCE_BLOCKS[kind]
    corners = [(x, y) for y in range(SIDE) for x in range(SIDE)]
    number = {corner: ZONES + 1 + index for index, corner in enumerate(corners)}
    zones = rng.sample([(x, y) for x, y in corners if x % 3 == 1 or y % 3 == 1], ZONES)
    roads = [(zone, number[corner], 49_500, 0.2, 20) for zone, corner in enumerate(zones, 1)]
    for x, y in corners:
        for end, line in [((x + 1, y), y), ((x, y + 1), x)]:
            capacity, mph = road(line, kind)
            if end in number and (line % 3 == 1 or rng.random() < 0.72):
                roads.append((number[x, y], number[end], capacity, SPACING_MILES * rng.uniform(1, 1.1), mph))

    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "region_net.tntp", "w") as out:
        print(f"<NUMBER OF ZONES> {ZONES}\n<FIRST THRU NODE> {ZONES + 1}\n<END OF METADATA>", file=out)
        print("~ init term capacity length(miles) time(minutes) b power ;", file=out)
        for one, other, capacity, miles, mph in roads:
            for ends in [(one, other), (other, one)]:
                print(*ends, capacity, f"{miles:.3f} {60 * miles / mph:.3f} 0.15 4 ;", file=out)
    with open(folder / "region_node.tntp", "w") as out:
        for node, place in enumerate([(x + 0.3, y + 0.3) for x, y in zones] + corners, 1):
            print(node, *(round(along * SPACING_MILES * 5280) for along in place), ";", file=out)
    with open(folder / "region_trips.tntp", "w") as out:
        print(f"<NUMBER OF ZONES> {ZONES}\n<END OF METADATA>", file=out)
        for origin, start in enumerate(zones, 1):
            pulls = [(end != start) * math.exp(-math.dist(start, end) / deterrence) for end in zones]
            scale = int(trips) / ZONES / sum(pulls)
            print(f"Origin {origin}", file=out)
            print(*(f"{zone} : {pull * scale:.3f};" for zone, pull in enumerate(pulls, 1)), file=out)


main(Path(sys.argv[1]), *sys.argv[2:])
