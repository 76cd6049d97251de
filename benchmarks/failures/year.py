#!/usr/bin/env python3
"""The chance that a cluster loses any kept result in a year: by a formula, and by drawing many years of faults.

Disks die one by one, and a power cut kills each with some small chance. A group's pieces are lost once all its disks are dead
together. A dead disk's pieces are copied from the rest of its group within the repair time, but not while those are rebooting.
It is a model, and runs no agent. The groups are drawn at random, so many on each machine.
"""

import argparse
import math
import random
from collections import defaultdict

YEAR = 365 * 86_400


def formula(rates: argparse.Namespace, copies: int, groups_each: int) -> tuple[float, float]:
    """The expected losses from single deaths, and from power cuts."""
    groups = rates.machines * groups_each / copies
    # A reboot of the source that overlaps the repair adds its length, or half of that if it had begun already.
    delay = rates.reboots / YEAR * rates.reboot_s * (rates.repair_s + rates.reboot_s / 2)
    one_by_one = copies * rates.deaths * (rates.deaths * (rates.repair_s + delay) / YEAR) ** (copies - 1)
    return groups * one_by_one, groups * rates.cuts * rates.killed**copies


def arrivals(rate: float, end: float, draw: random.Random) -> list[float]:
    times, now = [], 0.0
    while rate and (now := now + draw.expovariate(rate)) < end:
        times.append(now)
    return times


def repair_time(rates: argparse.Namespace, draw: random.Random) -> float:
    is_rebooting = draw.random() < rates.reboots * rates.reboot_s / YEAR
    reboots = len(arrivals(rates.reboots / YEAR, rates.repair_s, draw)) + is_rebooting * draw.random()
    return float(rates.repair_s + reboots * rates.reboot_s)


def loses_data(rates: argparse.Namespace, groups: dict[int, list[list[int]]], draw: random.Random) -> bool:
    deaths = [(at, draw.randrange(rates.machines)) for at in arrivals(rates.machines * rates.deaths / YEAR, YEAR, draw)]
    for at in arrivals(rates.cuts / YEAR, YEAR, draw):
        deaths += [(at, machine) for machine in range(rates.machines) if draw.random() < rates.killed]
    mended_at = [-1.0] * rates.machines
    for at, machine in sorted(deaths):
        mended_at[machine] = at + repair_time(rates, draw)
        if any(all(mended_at[member] > at for member in group) for group in groups[machine]):
            return True
    return False


def draw_groups(machines: int, copies: int, groups_each: int, draw: random.Random) -> dict[int, list[list[int]]]:
    groups = defaultdict(list)
    for _ in range(groups_each):
        line = draw.sample(range(machines), machines)
        for first in range(0, machines - copies + 1, copies):
            for member in (group := line[first : first + copies]):
                groups[member].append(group)
    return groups


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=600)
    parser.add_argument("--deaths", type=float, default=0.1, help="of each disk in a year")
    parser.add_argument("--repair-s", type=float, default=250)
    parser.add_argument("--reboots", type=float, default=52, help="of each machine in a year")
    parser.add_argument("--reboot-s", type=float, default=180)
    parser.add_argument("--cuts", type=float, default=1, help="power cuts of all machines in a year")
    parser.add_argument("--killed", type=float, default=0.01, help="the share of the disks that one kills")
    parser.add_argument("--years", type=int, default=100_000)
    parser.add_argument("--seed", type=int, default=1)
    rates = parser.parse_args()
    draw = random.Random(rates.seed)
    print("copies  groups on a machine  single deaths  power cuts  formula  drawn")
    for copies, groups_each in [(2, 9), (2, 3), (2, 1), (3, 3), (3, 1)]:
        single, cuts = formula(rates, copies, groups_each)
        # One cut may destroy several groups.
        chance = 1 - math.exp(-single + rates.cuts * math.expm1(-cuts / (rates.cuts or 1)))
        groups = draw_groups(rates.machines, copies, groups_each, draw)
        bad = sum(loses_data(rates, groups, draw) for _ in range(rates.years))
        print(f"{copies:6}  {groups_each:19}  {single:13.2e}  {cuts:10.2e}  {chance:7.3%}  {bad / rates.years:.3%} ({bad})")


if __name__ == "__main__":
    main()
