#!/usr/bin/env python3
"""Sets the verdicts on random projects against their effects on paper, where the traffic is a steady stream for one hour."""

import dataclasses
import random
import statistics

from small import Case, Link, each_case

AMPLE = 5400
ENDS: list[Link] = [("in", 1, 2, 2000, AMPLE), ("out", 3, 4, 1000, AMPLE)]


@dataclasses.dataclass
class Project:
    links: list[Link]
    trips: list[tuple[int, int, int]]
    text: str
    hours_saved: float
    import_options: str = ""


def hours(metres: float) -> float:
    return metres / 60_000


def queue(trips: int, capacity: float, most_hours: float = 1e9) -> float:
    """Vehicle-hours of delay. Each trip waits longer than the one before, until a way round takes the rest."""
    last = max(trips / capacity - 1, 0)
    return trips * last / 2 if last <= most_hours else trips * most_hours * (1 - most_hours / last / 2)


def full_delay(metres: int, capacity: int) -> float:
    """The hours that a link's own queue can cost. A place is 7.5 m, and takes 0.26 s a metre to go down the link and come back."""
    return int(metres / 7.5) / capacity - metres * 0.26 / 3600


def change(link: str, key: str, value: float) -> str:
    return f"[[change]]\nlinks = ['{link}']\n{key} = {value}"


def bottleneck(dice: random.Random, trips: int) -> Project:
    before, after = int(trips * dice.uniform(0.5, 0.9)), int(trips * dice.uniform(0.4, 1.6))
    links = [*ENDS, ("neck", 2, 3, dice.randint(100, 4000), before)]
    return Project(links, [(1, 4, trips)], change("neck", "capacity", after), queue(trips, before) - queue(trips, after))


def speed(dice: random.Random, trips: int) -> Project:
    metres, kph = dice.randint(500, 8000), dice.choice([30, 40, 50, 55, 65, 70, 90])
    links = [*ENDS, ("road", 2, 3, metres, AMPLE)]
    return Project(links, [(1, 4, trips)], change("road", "speed_kph", kph), trips * hours(metres) * (1 - 60 / kph))


def closure(dice: random.Random, trips: int) -> Project:
    metres, more, capacity = dice.randint(3000, 6000), dice.randint(300, 3000), int(trips * dice.uniform(0.5, 1.5))
    links = [*ENDS, ("main", 2, 3, metres, capacity), ("round", 2, 3, metres + more, AMPLE)]
    most = hours(more) if hours(more) < full_delay(metres, capacity) else 1e9
    return Project(links, [(1, 4, trips)], "[[close]]\nlinks = ['main']", queue(trips, capacity, most) - trips * hours(more))


def bypass(dice: random.Random, trips: int) -> Project:
    metres, less, capacity = dice.randint(4000, 20_000), dice.randint(300, 3000), int(trips * dice.choice([0.8, 2]))
    text = f"[[add]]\nid = 'new'\nfrom = 2\nto = 3\nlength_m = {metres - less}\nspeed_kph = 60\nlanes = 3"
    return Project([*ENDS, ("old", 2, 3, metres, capacity)], [(1, 4, trips)], text, queue(trips, capacity) + trips * hours(less))


def shared(dice: random.Random, trips: int) -> Project:
    """Drivers share themselves out between a bottleneck and a way round, both before and after it is widened."""
    before, after = sorted(int(min(trips, 1200) * dice.uniform(0.3, 0.95)) for _ in range(2))
    more = int(60_000 * full_delay(5000, after) * dice.uniform(0.2, 0.7))
    links = [*ENDS, ("main", 2, 3, 5000, before), ("round", 2, 3, 5000 + more, AMPLE)]
    saved = queue(trips, before, hours(more)) - queue(trips, after, hours(more))
    return Project(links, [(1, 4, trips)], change("main", "capacity", after), saved)


def blocked_fork(dice: random.Random, trips: int) -> Project:
    """A full link blocks its fork, until a way round is built that is faster than waiting on it."""
    metres, capacity = dice.randint(80, 1500), int(min(trips, 1000) * dice.uniform(0.3, 0.7))
    more = int(60_000 * full_delay(metres, capacity) * dice.uniform(0.3, 0.8))
    text = f"[[add]]\nid = 'round'\nfrom = 2\nto = 3\nlength_m = {metres + more}\nspeed_kph = 60\nlanes = 3"
    saved = queue(trips, capacity) - queue(trips, capacity, hours(more))
    return Project([*ENDS, ("neck", 2, 3, metres, capacity)], [(1, 4, trips)], text, saved)


def junction(dice: random.Random, trips: int) -> Project:
    """A queue grows back over a junction, and holds up those who are bound elsewhere."""
    metres, capacity, aside = dice.randint(200, 3000), int(trips * dice.uniform(0.5, 0.8)), dice.randint(300, 1200)
    last = trips / capacity - 1
    held = aside * max(last - full_delay(metres, capacity), 0) ** 2 / last / 2
    links = [*ENDS, ("neck", 2, 3, metres, capacity), ("side", 2, 5, 1000, AMPLE)]
    return Project(links, [(1, 4, trips), (1, 5, aside)], change("neck", "capacity", AMPLE), queue(trips, capacity) + held)


def sampled_junction(dice: random.Random, trips: int) -> Project:
    return dataclasses.replace(junction(dice, trips), import_options=f"--sample {dice.choice([0.02, 0.05, 0.1])}")


KINDS = [bottleneck, speed, closure, bypass, shared, blocked_fork, junction, sampled_junction]


@dataclasses.dataclass
class Outcome:
    is_covered: bool
    is_large: bool
    is_called: bool
    error: float
    line: str


def judge(case: Case) -> Outcome:
    dice, kind = random.Random(case.number), KINDS[case.number % len(KINDS)]
    project = kind(dice, dice.randint(600, 1700))
    case.make_roads(project.links, project.trips, project.import_options)
    (case.folder / "project.toml").write_text(project.text)
    options = "--sequential --no-report --skim-minutes 0"
    case.run(f"assign roads/scenario.toml {options} --out study")
    case.run(f"compare study --project project.toml {options} --out out")
    record, truth = case.record("out/comparison.json"), project.hours_saved
    mean, low, high = (record["vehicle_hours_saved"][key] for key in ("mean", "low", "high"))
    figures = ",".join(f"{figure:.2f}" for figure in (record["base_vehicle_hours"], truth, mean, low, high))
    return Outcome(
        is_covered=low <= truth <= high,
        is_large=abs(truth) > 0.02 * record["base_vehicle_hours"],
        is_called=record["effect"] == ("saves" if truth > 0 else "costs"),
        error=abs(mean / truth - 1),
        line=f"{case.number},{kind.__name__},{figures},{record['effect']},{record['iterations']},{low <= truth <= high}",
    )


if __name__ == "__main__":
    outcomes = each_case(__doc__, 40, judge)
    print("case,kind,base_hours,on_paper,found,low,high,effect,iterations,covered", *(it.line for it in outcomes), sep="\n")
    large = [it for it in outcomes if it.is_large]
    print(f"# The interval holds the effect on paper in {sum(it.is_covered for it in outcomes)} of {len(outcomes)}.")
    print(f"# Of the {len(large)} effects over 2% of the hours, {sum(it.is_called for it in large)} are called.")
    print(f"# Their median error is {statistics.median(it.error for it in large):.2%}, and the largest {max(it.error for it in large):.2%}.")
