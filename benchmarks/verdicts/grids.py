"""Draws a small grid of two-way streets, from nearly empty to overloaded. Half have signals, with arrows for left turns."""

import itertools
import random

from small import Case, Link

# The seconds of green for going on and for turning left, first along one axis and then along the other.
GREENS = [28, 8, 28, 8]


def write_signals(case: Case, near: dict[int, list[int]]) -> None:
    lit, turns, served = [node for node in near if len(near[node]) > 2], [], []
    for at in lit:
        for start, end in itertools.permutations(near[at], 2):
            (x, y), (u, v) = ((b // 10 - a // 10, b % 10 - a % 10) for a, b in [(start, at), (at, end)])
            turns.append(f"{start}_{at}_{end},{at},l{start}_{at},l{at}_{end}")
            served.append(f"{at}p{2 * (x == 0) + (x * v > y * u)},{start}_{at}_{end}")
    phases = [f"{at}p{n},{at},{n + 1},{green},4.5,1,{n + 1},1" for at in lit for n, green in enumerate(GREENS)]
    tables = {
        "movement": ["mvmt_id,node_id,ib_link_id,ob_link_id", *turns],
        "signal_timing_plan": ["timing_plan_id,controller_id,cycle_length", *(f"{at},{at},90" for at in lit)],
        "signal_timing_phase": ["timing_phase_id,timing_plan_id,signal_phase_num,min_green,clearance,ring,barrier,position", *phases],
        "signal_phase_mvmt": ["timing_phase_id,mvmt_id", *served],
    }
    for name, rows in tables.items():
        (case.folder / f"{name}.csv").write_text("\n".join(rows) + "\n")


def neighbours(side: int) -> dict[int, list[int]]:
    """A node's two digits are its column and its row."""
    nodes = [10 * x + y for x, y in itertools.product(range(1, side + 1), repeat=2)]
    return {node: [other for other in nodes if abs(other - node) in (1, 10)] for node in nodes}


def build_grid(case: Case) -> None:
    dice = random.Random(case.number)
    side, is_lit = dice.randint(3, 5), dice.random() < 0.5
    near = neighbours(side)
    capacities = [1800, 3200] if is_lit else [400, 600, 1200]
    links: list[Link] = [(f"l{a}_{b}", a, b, dice.randint(250, 550), dice.choice(capacities)) for a in near for b in near[a]]
    if is_lit:
        write_signals(case, near)
    pairs = dice.sample(list(itertools.permutations(near, 2)), 5 * side)
    load = dice.randint(100, 300)
    case.make_roads(links, [(start, end, dice.randint(load // 2, 3 * load // 2)) for start, end in pairs])
