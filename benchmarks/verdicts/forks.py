#!/usr/bin/env python3
"""Sets the studies of random forks against a separate calculation, in which each driver in turn takes the faster way."""

import dataclasses
import math
import random
import statistics

import pyarrow.parquet
from small import Case, Link, each_case

SEVEN = 7 * 3600
COMMON: list[Link] = [("in", 1, 2, 2000, 1800), ("out", 3, 4, 1000, 1800), ("side", 2, 6, 1000, 1800)]


@dataclasses.dataclass
class Road:
    metres: int
    capacity: int
    # The minutes after seven at which it begins and ends, and the share of the capacity that it leaves.
    incident: tuple[int, int, float] = (0, 0, 1)
    left: list[float] = dataclasses.field(default_factory=list)

    def enters(self, time: float) -> float:
        """It must be open, and a place must have come back up the wave."""
        places = max(int(self.metres / 7.5), math.ceil(self.metres * 0.26 * self.capacity / 3600) + 1)
        if len(self.left) >= places:
            time = max(time, self.left[-places] + 0.2 * self.metres)
        begins, ends, share = self.incident
        return SEVEN + 60 * ends if share == 0 and begins <= (time - SEVEN) / 60 < ends else time

    def leaves(self, entered: float) -> float:
        time, last = entered + 0.06 * self.metres, self.left[-1] if self.left else -math.inf
        begins, ends, share = self.incident
        for until, factor in (SEVEN + 60 * begins, 1.0), (SEVEN + 60 * ends, share):
            if factor and (crossing := max(time, last + 3600 / self.capacity / factor)) < until:
                return crossing
            time = max(time, until)
        return max(time, last + 3600 / self.capacity)


# The ways, the trips through them and aside, and a seed.
Fork = tuple[list[list[Road]], int, int, int]
# The study's error, the case, whether it settled, and its iterations.
Judgement = tuple[float, int, bool, int]


def draw(number: int) -> Fork:
    """Every fourth has its first way shut for a while."""
    dice = random.Random(number)
    through = dice.randint(900, 1600)
    shares = [dice.uniform(1, 3) for _ in range(dice.choice([1, 2, 2, 3, 3]))]
    has_detour = len(shares) == 1 or dice.random() < 0.5
    total = through * dice.uniform(0.4 if has_detour else 0.75, 1.1)
    ways = [
        [Road(dice.randint(30, 120), 1800)] * (dice.random() < 0.25)
        + [Road(dice.randint(40, 250), int(total * share / sum(shares))), Road(dice.randint(10, 200), 1800)]
        for share in shares
    ]
    if dice.random() < 0.3:
        neck = ways[0][-2]
        ways[0] = [Road(neck.metres, 1800, (dice.randint(5, 20), dice.randint(35, 55), neck.capacity / 1800))]
    half = dice.randint(150, 1200)
    ways += [[Road(half, 1800), Road(half, 1800)]] * has_detour
    aside, seed = dice.choice([0, dice.randint(100, 1750 - through)]), dice.randint(1, 99)
    if number % 4 == 0:
        dice.choice(ways[0]).incident = (begins := dice.randint(0, 30), begins + dice.randint(3, 29), 0)
    return ways, through, aside, seed


def passage(way: list[Road], time: float) -> list[float]:
    """When each link is entered, and when the last is left."""
    times = []
    for road in way:
        times.append(road.enters(time))
        time = road.leaves(times[-1])
    return [*times, time]


def each_takes_the_faster(ways: list[list[Road]], departures: list[tuple[float, bool]]) -> float:
    """Vehicle-hours. The merge is a plain queue, and nobody is forced."""
    last, total, merging = -math.inf, 0.0, []
    for depart, goes_through in sorted(departures):
        last = max(depart + 120, last + 2)
        if goes_through:
            times, way = min(((passage(way, last), way) for way in ways), key=lambda one: one[0][-1])
            for road, left in zip(way, times[1:]):
                road.left.append(left)
            last = times[0]
            merging.append(times[-1])
        total += (0 if goes_through else last + 60) - depart
    last = -math.inf
    for time in sorted(merging):
        total += (last := max(time + 60, last + 2))
    return total / 3600


def build(case: Case, fork: Fork, is_crossed: bool = False, importing: str = "") -> str:
    """Gives the options of its study. If it is crossed, an empty road meets the ways between each two of their links."""
    ways, through, aside, seed = fork
    links, incidents = list(COMMON), []
    for index, way in enumerate(ways):
        nodes = [2, *range(10 * index + 10, 10 * index + 9 + len(way)), 3]
        for place, road in enumerate(way):
            links.append((f"w{index}_{place}", nodes[place], nodes[place + 1], road.metres, road.capacity))
            if is_crossed and place:
                at = nodes[place]
                links += [(f"to{at}", 100 + at, at, 500, 1800), (f"from{at}", at, 200 + at, 500, 1800)]
            begins, ends, share = road.incident
            if ends:
                incidents.append(f"{{links=['{links[-1][0]}'],from='07:{begins:02}',to='07:{ends:02}',capacity={share}}}")
    case.make_roads(links, [(1, 4, through), (1, 6, aside)], importing)
    return f"--set seed={seed} --set incident=[{','.join(incidents)}]"


def right_hours(case: Case, fork: Fork) -> float:
    """For the departures of the case's study."""
    routes = pyarrow.parquet.read_table(case.folder / "study/routes").to_pylist()
    return each_takes_the_faster(fork[0], [(route["depart"] / 1000, len(route["links"]) > 2) for route in routes])


def judge(case: Case, fork: Fork, options: str) -> Judgement:
    study = case.assign(options)
    return study["vehicle_hours"] / right_hours(case, fork) - 1, case.number, study["settled"], study["iterations"]


def judge_fork(case: Case) -> Judgement:
    fork = draw(case.number)
    return judge(case, fork, build(case, fork))


def report(rows: list[Judgement]) -> None:
    rows.sort(key=lambda row: -abs(row[0]))
    errors = [abs(error) for error, *_ in rows]
    print(f"{len(rows)} forks: {sum(it > 0.02 for it in errors)} over 2% off, and {sum(it > 0.1 for it in errors)} over 10%")
    print(f"{sum(row[2] for row in rows)} settled; {statistics.mean(row[3] for row in rows):.1f} iterations on average")
    wrong = [f"{error:+.0%} in {number}" for error, number, settled, _ in rows if settled and abs(error) > 0.02]
    print(f"{len(wrong)} settled and were over 2% off", *wrong[:12], sep="; ")
    print("The worst:", ", ".join(f"{error:+.2%} in {number} after {iterations}" for error, number, _, iterations in rows[:6]))


if __name__ == "__main__":
    report(each_case(__doc__, 300, judge_fork))
