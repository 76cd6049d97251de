"""A square of streets whose signals have arrows, with ten minutes of trips."""
import random
from itertools import permutations, product

from streets import Network


def step(start, end):
    return int(end[1]) - int(start[1]), int(end[2]) - int(start[2])


def grid(folder, side, trips):
    dice, places = random.Random(1), list(product(range(side), repeat=2))
    nodes = {f"n{i}{j}": (400 * i + dice.randint(-60, 60), 400 * j + dice.randint(-60, 60)) for i, j in places}
    town, near = Network(folder, nodes), {node: [] for node in nodes}
    for i, j in places:
        for other in filter(nodes.get, [f"n{i + 1}{j}", f"n{i}{j + 1}"]):
            town.road(f"n{i}{j}", other, both=True, lanes=2, capacity=1600, kph=50)
            near[f"n{i}{j}"].append(other)
            near[other].append(f"n{i}{j}")
    lit, turns, served = [node for node in nodes if len(near[node]) > 2], [], []
    for at in lit:
        for start, end in permutations(near[at], 2):
            (x, y), (u, v) = step(start, at), step(at, end)
            turns.append([start + at + end, at, f"{start}-{at}", f"{at}-{end}"])
            served.append([f"{at}p{2 * (x == 0) + (x * v > y * u)}", start + at + end])
    phases = [[f"{at}p{p}", at, p + 1, green, 4.5, 1, p + 1, 1] for at in lit for p, green in enumerate([28, 8, 28, 8])]
    town.table("movement.csv", "mvmt_id,node_id,ib_link_id,ob_link_id", turns)
    town.table("signal_timing_plan.csv", "timing_plan_id,controller_id,cycle_length", [[at, at, 90] for at in lit])
    town.table("signal_timing_phase.csv", "timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,ring,barrier,position", phases)
    town.table("signal_phase_mvmt.csv", "timing_phase_id,mvmt_id", served)
    pairs = {tuple(dice.sample(sorted(nodes), 2)) for _ in range(200)}
    town.demand([[*pair, trips // 200] for pair in sorted(pairs)], "07:00-07:10")
    return town.imported("--accept", "demand")
