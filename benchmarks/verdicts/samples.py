#!/usr/bin/env python3
"""How far is a project's effect on a sample from its effect on all the trips, and does the interval allow for that?"""

from bench import Bench


def add_options(parser):
    parser.add_argument("--shares", type=float, nargs="+", default=[0.1, 0.02])
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--iterations", type=int, default=40)


def study(network, share):
    return bench.study(network) if share == 1 else bench.study(network, f"sample-{share}", ["--sample", share])


def compare(network, project, share):
    options = ["--sample-only", "--seeds", bench.options.seeds, "--iterations", bench.options.iterations]
    return bench.compare(study(network, share), project, "fixed", *options)


bench = Bench(__doc__, add_options)
shares = [1, *bench.options.shares]
bench.each(study, [(network, share) for share in shares for network in bench.networks])
cases = [(network, project) for network in bench.networks for project in bench.projects(network)]
bench.each(compare, [(*case, share) for share in shares for case in cases])

print("network,project,share,base,saved,low,high,sample_margin,covers_the_whole")
for network, project in cases:
    if None in (found := [compare(network, project, share) for share in shares]):
        continue
    for share, comparison in zip(shares, found):
        mean, low, high = (comparison["vehicle_hours_saved"][key] for key in ("mean", "low", "high"))
        figures = comparison["base_vehicle_hours"], mean, low, high, comparison["margins"]["sample"]
        covers = low <= found[0]["vehicle_hours_saved"]["mean"] <= high
        print(network, project.stem, share, *(f"{figure:.1f}" for figure in figures), covers, sep=",")
