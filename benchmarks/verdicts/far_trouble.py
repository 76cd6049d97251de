"""Draws a network with trouble far from its project.

It is two or three long roads between one origin and one destination, and the project is on the first. Each road has up to two far
features, before or after the project. Each feature has traffic of its own, which may have a way round. An unconnected road keeps a
region under three quarters of the traffic.
"""

import csv
import random
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path

FEATURES = ["merge", "arrow", "trucks", "incident", "long queue", "light road"]
PROJECTS = ["close", "bypass", "widen", "slow", "ban", "relief"]


# Its seconds of green, and for each of its turns the nodes before and after.
Phase = tuple[int, list[tuple[str, str]]]


def clock(minutes: int) -> str:
    return f"{7 + minutes // 60:02}:{minutes % 60:02}"


def new_road(to: str, km: float, kph: int) -> str:
    return f'[[add]]\nid = "new"\nfrom = "X"\nto = "{to}"\nlength_km = {km:.1f}\nspeed_kph = {kph}\nlanes = 2'


class Drawing:
    def __init__(self, number: int) -> None:
        self.dice = dice = random.Random(number)
        self.links: list[tuple[str, str, str, str, float, int, int, int]] = []
        self.trips: list[tuple[str, str, int, str, str]] = []
        self.signals: list[tuple[str, list[Phase]]] = []
        # Each has its link, its start, its minutes and the share of the capacity that it leaves.
        self.incidents: list[tuple[str, int, int, float]] = []
        self.features: list[str] = []
        self.nodes = 0
        self.kind = PROJECTS[number % len(PROJECTS)]
        self.flow = dice.randrange(500, 2400, 50)
        truck_share = dice.uniform(0.2, 0.5) if self.kind == "ban" or dice.random() < 0.25 else 0
        self.demand("O", "D", self.flow * (1 - truck_share), 0, 60)
        self.demand("O", "D", self.flow * truck_share, 0, 60, "truck")
        arm_km = [dice.uniform(19, 30), dice.uniform(19, 30)]
        self.arm("O", "X", arm_km[0], dice.random() < 0.5)
        self.link("X", "W", 1.5)
        self.link(
            "W",
            "Y",
            0.5,
            self.flow * dice.uniform(0.6, 0.9) if self.kind == "widen" else 5400,
            1 if self.kind == "widen" else 3,
        )
        self.arm("Y", "D", arm_km[1], dice.random() < 0.7, is_onward=True)
        for road in range(dice.choice([1, 1, 2])):
            start, km = dice.choice([("O", sum(arm_km) + 2), ("X", arm_km[1] + 2)])
            middle, km = self.node(), km + dice.uniform(1, 7)
            self.link(start, middle, km * 0.3)
            self.arm(middle, "D", km * 0.7, road == 0 or dice.random() < 0.5, is_onward=True)
        self.project = {
            "close": '[[close]]\nlinks = ["W-Y"]',
            "bypass": new_road(middle, dice.uniform(1, 9), 100),
            "widen": '[[widen]]\nlinks = ["W-Y"]',
            "slow": f'[[change]]\nlinks = ["X-W"]\nspeed_factor = {dice.uniform(0.15, 0.5):.2f}',
            "ban": '[[restrict]]\nlinks = ["W-Y"]\nclasses = ["truck"]',
            "relief": new_road("E", dice.uniform(6.2, 8), 60),
        }[self.kind]
        if self.kind == "relief":
            # Local trips share the road for a while, and would go round only if a queue reached them.
            self.link("Y", "E", 4)
            self.demand("X", "E", dice.uniform(500, 1500), 20, 120)
        count = 40 + 3 * max(0, len(self.links) - 30)
        for link in range(count):
            self.link(f"b{link}", f"b{link + 1}", 0.1, 2000 * 6, 6)
        self.demand("b0", f"b{count}", 600, 0, 60)

    def node(self) -> str:
        self.nodes += 1
        return f"n{self.nodes}"

    def link(self, start: str, end: str, km: float, capacity: float = 5400, lanes: int = 3) -> None:
        self.links.append(
            (f"{start}-{end}", start, end, "true", round(km, 3), 60, lanes, round(capacity / lanes))
        )

    def demand(
        self, origin: str, destination: str, volume: float, start: int, minutes: int, mode: str = "car"
    ) -> None:
        if volume >= 1:
            self.trips.append(
                (origin, destination, round(volume), mode, f"{clock(start)}-{clock(start + minutes)}")
            )

    def arm(self, start: str, end: str, km: float, has_feature: bool, is_onward: bool = False) -> None:
        """A road whose feature is at the end that is further from the project."""
        if not has_feature:
            middle = self.node()
            self.link(start, middle, km / 2)
            return self.link(middle, end, km / 2)
        dice, (p, q, r, s, t) = self.dice, (self.node() for _ in range(5))
        feature = dice.choice(FEATURES)
        if self.kind == "relief" and start == "Y" and dice.random() < 0.6:
            feature = "long queue"
        self.features.append(feature)
        before, after = (km - 2.3, 1) if is_onward else (1, km - 2.3)
        begins = dice.randrange(25, 50, 5) if is_onward else 0
        room = self.flow * dice.uniform(0.3, 1.1)
        if feature == "long queue" and is_onward:
            count = int(before / dice.uniform(0.2, 0.5))
            chain = [start, *(self.node() for _ in range(count - 1)), p]
            for one, other in pairwise(chain):
                self.link(one, other, before / count, 2400, 1)
            self.demand(start, t, dice.uniform(1500, 3500), 0, 120)
        else:
            self.link(start, p, before)
        own, mode, capacity, lanes, neck_km = (
            dice.uniform(600, 2000),
            "car",
            0.0,
            1,
            dice.choice([0.1, 0.3, 1]),
        )
        if feature == "arrow":
            green = dice.randrange(8, 20)
            self.signals.append((q, [(green, [(p, t)]), (70 - green, [(p, r)]), (20, [])]))
            self.link(p, q, 1, 7200, 4)
            self.link(q, r, 0.3)
            self.link(q, t, 2, 1800, 1)
            self.link(s, p, 2)
            turning = 20 * green * dice.uniform(0.9, 1.8)
            self.demand(dice.choice([s, start]), t, turning, dice.choice([0, begins]), 60)
            if dice.random() < 0.5:
                self.link(r, t, dice.uniform(4, 14), 1800, 1)
            return self.link(r, end, after)
        if feature == "trucks":
            own, mode, capacity = own / 2.5, "truck", own + room
        elif feature == "light road":
            capacity, lanes = self.flow * dice.uniform(1, 1.15), 2
            own = capacity * dice.uniform(0.1, 0.19)
        elif feature == "incident":
            capacity, lanes = 7200, 4
            self.incidents.append(
                (
                    f"{p}-{q}",
                    begins + dice.randrange(0, 20),
                    dice.randrange(25, 60),
                    min(0.9, (own + room) / 7200),
                )
            )
        elif feature == "long queue":
            own, capacity = 0, dice.uniform(800, 1200)
        self.link(p, q, neck_km, capacity or own + room, lanes)
        self.link(q, r, 1.3 - neck_km)
        self.link(r, end, after)
        self.link(s, p, 3, 3600, 2)
        self.link(q, t, 3, 3600, 2)
        minutes = dice.choice([60, 90])
        self.demand(s, t, own * minutes / 60, begins, minutes, mode)
        if dice.random() < 0.4:
            self.link(s, t, 6 + neck_km + dice.uniform(2, 10), 1800, 1)

    def write(self, folder: Path) -> None:
        def table(name: str, heading: str, rows: Iterable[Iterable[object]]) -> None:
            with open(folder / f"{name}.csv", "w", newline="") as file:
                csv.writer(file).writerows([heading.split(), *rows])

        table(
            "node", "node_id", [[it] for it in dict.fromkeys(end for link in self.links for end in link[1:3])]
        )
        table("link", "link_id from_node_id to_node_id directed length free_speed lanes capacity", self.links)
        table("demand", "o_node_id d_node_id volume mode period", self.trips)
        table("use_definition", "use persons_per_vehicle pce", [["car", 1, 1], ["truck", 1, 2.5]])
        movements: list[list[object]] = []
        phases: list[list[object]] = []
        plans, served = [], []
        for plan, (node, own) in enumerate(self.signals, 1):
            plans.append([plan, node, sum(green for green, _ in own)])
            for position, (green, turns) in enumerate(own, 1):
                phases.append([len(phases), plan, position, green, 0, 1, 1, position])
                for before, after in turns:
                    served.append([len(phases) - 1, len(movements)])
                    movements.append([len(movements), node, f"{before}-{node}", f"{node}-{after}"])
        if plans:
            table("movement", "mvmt_id node_id ib_link_id ob_link_id", movements)
            table("signal_timing_plan", "timing_plan_id controller_id cycle_length", plans)
            table(
                "signal_timing_phase",
                "timing_phase_id timing_plan_id signal_phase_num min_green clearance barrier ring position",
                phases,
            )
            table("signal_phase_mvmt", "timing_phase_id mvmt_id", served)

    def incident_lines(self) -> str:
        return "".join(
            f'\n[[incident]]\nlinks = ["{link}"]\nfrom = "{clock(start)}"\n'
            f'to = "{clock(start + minutes)}"\ncapacity = {share:.2f}\n'
            for link, start, minutes, share in self.incidents
        )
