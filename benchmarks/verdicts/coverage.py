#!/usr/bin/env python3
"""How often does the interval of a default comparison cover the answer of a long one?

The long comparison's first iterations also show what simpler rules would have said. A sample's margin is left out,
since the long comparison is of the same sample.
"""

import math
import statistics

from bench import Bench

STUDENT = 2.776  # for 95% and the default's five seeds
RULES = ["20, seeds alone", "20, with drift", "settled, seeds alone", "default"]


def add_options(parser):
    parser.add_argument("--long", type=int, default=200, help="the iterations of the long comparison")


def after(iterations, comparison):
    """The saving under each seed, had the comparison stopped then."""
    window = slice(iterations // 2, iterations)
    hours = lambda case: statistics.mean(case["vehicle_hours_by_iteration"][window])
    return [hours(seed["base"]) - hours(seed["project"]) for seed in comparison["seeds"]]


def intervals(default, long):
    """The middle and the margin, by each of the rules."""
    early = statistics.mean(after(20, long))
    noise = STUDENT * statistics.stdev(after(20, long)) / math.sqrt(5)
    at_10, at_5 = (statistics.mean(after(iterations, long)) for iterations in (10, 5))
    drift = 4 * max(abs(early - at_10), abs(at_10 - at_5) / 2)
    mean, margins = default["vehicle_hours_saved"]["mean"], default["margins"]
    return [(early, noise), (early, noise + drift), (mean, margins["seeds"]), (mean, sum(margins.values()) - margins["sample"])]


def compare(network, project):
    study = bench.study(network)
    long = bench.compare(study, project, "long", "--sample-only", "--iterations", bench.options.long)
    return long and (network, project.stem, bench.compare(study, project, "default", "--sample-only"), long)


bench = Bench(__doc__, add_options)
bench.each(bench.study, [[network] for network in bench.networks])
cases = [(network, project) for network in bench.networks for project in bench.projects(network)]
results = list(filter(None, bench.each(compare, cases)))

print("network,project,long,iterations," + ",".join(f'"{rule}","margin"' for rule in RULES))
scores = {}
for network, project, default, long in results:
    answer, found = long["vehicle_hours_saved"]["mean"], intervals(default, long)
    figures = [f"{figure:.2f}" for interval in found for figure in interval]
    print(network, project, f"{answer:.2f}", default["iterations"], *figures, sep=",")
    for group in network, "all":
        scores.setdefault(group, []).append([abs(mean - answer) <= margin for mean, margin in found])

print("\nnetwork,projects," + ",".join(f'"{rule}"' for rule in RULES))
for group in [*bench.networks, "all"]:
    print(group, len(scores[group]), *map(sum, zip(*scores[group])), sep=",")
