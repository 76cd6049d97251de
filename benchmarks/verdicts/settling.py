#!/usr/bin/env python3
"""Tests a study's promise: four times as many iterations leave its vehicle-hours within their margin.

The cases are drawn forks, near ties, tangles and grids, in turn. With --scenarios it takes those instead.
Steady hours need not be right, so forks are also set against their oracle, and the tangles' true gaps are measured.
That needs `cargo build --release --example true_gap`. It exits with 1 if over 5% of the studies miss.
"""

import collections
import dataclasses
import pathlib
import statistics
import sys

import forks
import grids
import near_ties
import tangles
from small import Case, each_case

FAMILIES = ["forks", "near ties", "tangles", "grids"]
MOST_MISSED = 0.05


@dataclasses.dataclass
class Trial:
    name: str
    ending: str
    iterations: int
    gap: float
    hours: float
    margin: float
    later_hours: float = 0
    # How far the hours are from the oracle's, or else the true gap.
    error: float | None = None

    @classmethod
    def of(cls, name: str, case: Case) -> "Trial":
        study = case.record("study/study.json")
        figures = (study[key] for key in ["iterations", "gap", "vehicle_hours", "vehicle_hours_margin"])
        return cls(name, study["ending"] or "neither", *figures)

    def go_on(self, case: Case) -> "Trial":
        case.run(f"resume study --gap 0 --iterations {4 * self.iterations} --no-report")
        self.later_hours = case.record("study/study.json")["vehicle_hours"]
        print(self, flush=True)
        return self

    def has_missed(self) -> bool:
        return abs(self.later_hours - self.hours) > self.margin

    def __str__(self) -> str:
        error = "" if self.error is None else f"; {self.error:.2%} by the oracle"
        return (
            f"{self.name}: {self.ending} after {self.iterations}, gap {self.gap:.2%}, {self.hours:.1f} ± {self.margin:.1f} hours, "
            f"then {self.later_hours:.1f}{error}{'; MISSED' * self.has_missed()}"
        )


def try_drawn(case: Case) -> Trial:
    family, fork, options = FAMILIES[case.number % len(FAMILIES)], None, ""
    # The forks' own draws go by the number's remainder too.
    case.number //= len(FAMILIES)
    if family == "forks":
        options = forks.build(case, fork := forks.draw(case.number))
    elif family == "near ties":
        fork, options = near_ties.build_near_tie(case)
    elif family == "tangles":
        case.make_roads(*tangles.draw(case.number))
    else:
        grids.build_grid(case)
    case.assign(options)
    trial = Trial.of(f"{family} {case.number}", case)
    if fork:
        trial.error = abs(trial.hours / forks.right_hours(case, fork) - 1)
    elif family == "tangles":
        trial.error = tangles.true_gap(case)
    return trial.go_on(case)


def try_scenario(case: Case, scenario: pathlib.Path) -> Trial:
    case.run(f"assign {scenario.resolve()} --sequential --no-report --skim-minutes 0 --out study")
    return Trial.of(str(scenario), case).go_on(case)


def report(trials: list[Trial]) -> None:
    groups = collections.defaultdict(list)
    for trial in trials:
        groups[trial.name.rpartition(" ")[0], trial.ending].append(trial)
    for (family, ending), some in sorted(groups.items()):
        errors = [it.error for it in some if it.error is not None]
        print(
            f"{family} {ending}: {len(some)}, of which {sum(it.has_missed() for it in some)} missed;",
            f"in the median {statistics.median(it.iterations for it in some):.0f} iterations",
            f"and a margin of {statistics.median(it.margin / it.hours for it in some):.2%}",
            f"; by the oracle {statistics.median(errors):.2%}, and {max(errors):.2%} at most" if errors else "",
        )


if __name__ == "__main__":
    if "--scenarios" in sys.argv:
        place = sys.argv.index("--scenarios")
        sys.argv, paths = sys.argv[:place], [pathlib.Path(word) for word in sys.argv[place + 1 :]]
        trials = each_case(__doc__, len(paths), lambda case: try_scenario(case, paths[case.number - 1]))
    else:
        trials = each_case(__doc__, 200, try_drawn)
        report(trials)
    missed = sum(trial.has_missed() for trial in trials)
    print(f"{missed} of {len(trials)} missed")
    sys.exit(missed > MOST_MISSED * len(trials))
