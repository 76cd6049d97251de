#!/usr/bin/env python3
"""Writes a small congested town as GMNS files: an uneven grid, whose zones are ordinary nodes.

usage: town.py SEED FOLDER [SIDE]

With SIDE it is a city of so many blocks each way, with a main road in every four, and trips that are mostly short.
"""

import itertools
import math
import pathlib
import random
import sys

dice, folder = random.Random(int(sys.argv[1])), pathlib.Path(sys.argv[2])
side, block_m = dice.randint(5, 8), dice.choice([400, 800, 1500])
is_city = len(sys.argv) > 3
if is_city:
    side, block_m = int(sys.argv[3]), dice.choice([600, 800])
places = {
    (x, y): [block_m * (along + dice.uniform(-0.3, 0.3)) for along in (x, y)]
    for x, y in itertools.product(range(side), repeat=2)
}
name = "{0[0]}_{0[1]}".format
main_roads = [dice.sample(range(side), side // 4 if is_city else 2) for _ in range(2)]

links = []
for start, axis in itertools.product(places, range(2)):
    end = (start[0] + 1 - axis, start[1] + axis)
    is_main = start[1 - axis] in main_roads[axis]
    # Whole columns and the main roads remain, so every node can be reached.
    if end in places and (is_main or axis == 1 or dice.random() < 0.8):
        speed, capacity = (70, dice.randint(900, 1700)) if is_main else (40, dice.randint(350, 800))
        length_km = math.dist(places[start], places[end]) / 1000
        for one, other in [map(name, (start, end)), map(name, (end, start))]:
            links.append(f"{one}-{other},{one},{other},true,{length_km:.3f},{speed},{capacity},1")

homes, jobs = ({place: dice.lognormvariate(0, spread) for place in places} for spread in (0.5, 1.0))
pairs = {(home, job): homes[home] * jobs[job] for home, job in itertools.permutations(places, 2)}
if is_city:
    pairs = {(home, job): size * math.exp(-math.dist(home, job) / 3) for (home, job), size in pairs.items()}
scale = side * (side / 11 if is_city else 1) * dice.randint(1300, 1700) / sum(pairs.values())

folder.mkdir(parents=True)
for file, heading, rows in [
    ("config.csv", "long_length,speed", ["kilometer,kph"]),
    ("node.csv", "node_id,x_coord,y_coord", [f"{name(at)},{x:.0f},{y:.0f}" for at, (x, y) in places.items()]),
    ("link.csv", "link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes", links),
    ("demand.csv", "o_zone_id,d_zone_id,volume", [f"{name(o)},{name(d)},{scale * n:.3f}" for (o, d), n in pairs.items()]),
]:
    (folder / file).write_text("\n".join([heading, *rows, ""]))
