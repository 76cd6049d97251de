#!/usr/bin/env python3
"""As forks.py, for a narrow way that takes about as long when it is full as the way round. Roads cross both, and many are long."""

import random

from forks import Fork, Judgement, Road, build, judge, report
from small import Case, each_case


def build_near_tie(case: Case) -> tuple[Fork, str]:
    dice = random.Random(case.number)
    through = dice.randint(1000, 1750)
    capacity, metres = int(through * dice.uniform(0.3, 0.85)), int(60 * 75 ** dice.random())
    full_s = int(metres / 7.5) * 3600 / capacity - 0.2 * metres
    first_m = dice.choice([0, 0, metres // 3])
    main = [Road(first_m, 1800)] * bool(first_m) + [Road(metres - first_m, capacity)]
    # From 2 s to a minute faster or slower. Two in three are faster.
    round_s = max(full_s + dice.choice([-1, -1, 1]) * 2 * 30 ** dice.random(), 0.06 * metres + 2)
    half = int(round_s / 0.12)
    narrow = int((through - capacity) * dice.uniform(0.8, 1.3))
    ways = [main, [Road(half, 1800), Road(half, dice.choice([1800, 1800, narrow]))]]
    fork = ways, through, dice.choice([0, 1750 - through]), dice.randint(1, 99)
    return fork, build(case, fork, is_crossed=True, importing=dice.choice(["", "--rounds 1"]))


def judge_near_tie(case: Case) -> Judgement:
    return judge(case, *build_near_tie(case))


if __name__ == "__main__":
    report(each_case(__doc__, 200, judge_near_tie))
