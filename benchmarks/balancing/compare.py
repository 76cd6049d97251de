"""Times the ways of running one case, in turn, and checks every run's digests against the sequential engine's."""

import argparse
import dataclasses
import functools
import pathlib
import statistics

import runs
from outside_load import slowing_a_tenth
from runs import TIDEWATER
from timeline import Timeline

HERE = pathlib.Path(__file__).resolve().parent
HOUR_MS = 3_600_000
LOOSE = "--pacing off --step 100000"

WAYS = {
    "default": "",
    "compact": "--placement compact --balancer none",
    "scatter": "--placement scatter --balancer none",
    "from-compact": "--placement compact",
    "cpu-time": "--balancer cpu-time",
    "none": "--balancer none",
    "loose-default": LOOSE,
    "loose-cpu-time": f"--balancer cpu-time {LOOSE}",
    "loose-none": f"--balancer none {LOOSE}",
    "churn": "--balancer none --churn 0.05",
}


@dataclasses.dataclass
class Case:
    scenario: pathlib.Path
    ways: str
    slowed_from: int | None = None


CASES = {
    "rollback": Case(HERE / "rollback.toml", "default cpu-time none loose-default loose-cpu-time loose-none"),
    "migration": Case(TIDEWATER, "churn none"),
    "morning": Case(TIDEWATER, "default scatter compact from-compact"),
    "slowed": Case(TIDEWATER, "default scatter", slowed_from=7 * HOUR_MS),
    "even": Case(HERE / "even.toml", "default scatter compact"),
    "jumping": Case(HERE / "jumping.toml", "default scatter compact from-compact"),
}


def run(options, case, flags):
    """Gives the summary and the timeline of one run."""
    load = functools.partial(slowing_a_tenth, from_gvt=case.slowed_from) if case.slowed_from else runs.unloaded
    with runs.finished_run(options, [options.tidewarp], case.scenario, flags, load) as (summary, folder):
        return summary, Timeline(folder)


def describe(way, summary, timeline):
    """The shares of events undone are for the least, the median and the most wasteful worker."""
    undone = timeline.undone_shares()
    text = (
        f"{way}: {summary['wall_s']:.2f} s, {summary['events_committed'] / summary['wall_s'] / 1e6:.1f}M events/s, "
        f"{summary['cpu_s']:.0f} core-s, undone {undone.min():.0%}/{statistics.median(undone):.0%}/{undone.max():.0%}, "
        f"imbalance {timeline.imbalance():.2f}, {summary['lps_migrated']} LPs moved"
    )
    if way == "churn":
        before, around, gaps = zip(*timeline.moves())
        ratios = [during / earlier for earlier, during in zip(before, around)]
        text += (
            f"\n  {len(ratios)} moves at {min(before) / 1e6:.0f}M events/s or more; the second around a move kept "
            f"{statistics.median(ratios):.0%} (worst {min(ratios):.0%}); all tiles landed within {max(gaps):.2f} s"
        )
    return text


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--tidewarp", required=True)
    parser.add_argument("--ways", nargs="+", choices=WAYS, help="instead of the case's own")
    parser.add_argument("--workers", default="30", help="each should have a core, with two to spare")
    runs.add_options(parser)
    options = parser.parse_args()
    case = CASES[options.case]

    answer = runs.Answer(options, options.tidewarp, case.scenario)
    seconds = {way: [] for way in options.ways or case.ways.split()}
    for _ in range(options.rounds):
        for way, times in seconds.items():
            flags = f"--no-report --workers {options.workers} {WAYS[way]} {options.flags}"
            summary, timeline = run(options, case, flags.split())
            answer.check(way, summary)
            print(describe(way, summary, timeline), flush=True)
            times.append(summary["wall_s"])

    if options.rounds > 1:
        first = statistics.median(next(iter(seconds.values())))
        print("\n| way | seconds | median / the first's |\n|---|---|---|")
        for way, times in seconds.items():
            print(f"| {way} | {', '.join(f'{time:.1f}' for time in times)} | {statistics.median(times) / first:.2f} |")


if __name__ == "__main__":
    main()
