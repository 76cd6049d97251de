"""Times the ways of running one case, in turn, and checks every run's digests against the sequential engine's."""

import argparse
import contextlib
import dataclasses
import json
import pathlib
import statistics
import subprocess
import tempfile

from outside_load import slowing_a_tenth
from timeline import Timeline

HERE = pathlib.Path(__file__).resolve().parent
TIDEWATER = HERE.parents[1] / "scenarios/tidewater.toml"
HOUR_MS = 3_600_000
# The whole city, but only the busiest 100 minutes of its morning: about a third of the work.
PEAK = ['start="06:40"', 'end="08:20"', "demand.trips=14000000"]
LOOSE = "--pacing off --step 100000"

WAYS = {
    "default": "",
    "compact": "--placement compact --balancer none",
    "scatter": "--placement scatter --balancer none",
    "from-compact": "--placement compact",
    "recut": "--planner recut",
    "recut-from-compact": "--planner recut --placement compact",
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
    "morning": Case(TIDEWATER, "default scatter compact from-compact recut-from-compact"),
    "slowed": Case(TIDEWATER, "default scatter recut", slowed_from=7 * HOUR_MS),
    "even": Case(HERE / "even.toml", "default scatter compact"),
    "jumping": Case(HERE / "jumping.toml", "default scatter compact from-compact recut-from-compact"),
}

# What `tidewarp run --sequential` gives as digest and event_digest. --oracle works them out again.
DIGESTS = {
    "tidewater": ("38ff4c2c0e93688d", "c309b3557841ad94"),
    "peak": ("9fbb86408b5456cb", "1ec661d2f27955bd"),
    "even": ("1219c7cef06e6f8a", "50e9c936c757f2cb"),
    "jumping": ("4b37ed0f2b0d3b4a", "c1b59c1b1571f3e4"),
    "rollback": ("0000000000000000", "919ceb2df7fb6c28"),
}


def run(options, case, flags):
    """Gives the summary and the timeline of one run."""
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        folder = pathlib.Path(scratch, "results")
        command = [options.tidewarp, "run", case.scenario, "--out", folder, "--no-report", *flags]
        command += [word for setting in options.set for word in ("--set", setting)]
        is_parallel = "--sequential" not in flags
        with (
            open(pathlib.Path(scratch, "log"), "w+") as log,
            subprocess.Popen(command, stdout=log, stderr=log) as process,
            slowing_a_tenth(process, folder, case.slowed_from)
            if case.slowed_from and is_parallel
            else contextlib.nullcontext(),
        ):
            if process.wait() != 0:
                log.seek(0)
                raise SystemExit(f"{flags} failed:\n{log.read()[-1000:]}")
        return json.loads((folder / "summary.json").read_text()), Timeline(folder) if is_parallel else None


def digests(summary):
    return summary["digest"], summary["event_digest"]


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
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--workers", default="30", help="each should have a core, with two to spare")
    parser.add_argument(
        "--set",
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="changes the scenario; without --oracle, runs are then checked only against each other",
    )
    parser.add_argument("--peak", action="store_true", help="cuts the main job down to its peak")
    parser.add_argument("--oracle", action="store_true", help="runs the sequential engine first")
    parser.add_argument("--flags", default="", help="more flags for every run, as in --flags='--lead 4'")
    parser.add_argument("--scratch", help="a folder for the results, which are deleted")
    options = parser.parse_args()
    case = CASES[options.case]

    expected = None if options.set else DIGESTS["peak" if options.peak else case.scenario.stem]
    options.set += PEAK if options.peak else []
    if options.oracle:
        expected = digests(run(options, case, ["--sequential"])[0])
    seconds = {way: [] for way in options.ways or case.ways.split()}
    for _ in range(options.rounds):
        for way, times in seconds.items():
            summary, timeline = run(
                options, case, ["--workers", options.workers, *f"{WAYS[way]} {options.flags}".split()]
            )
            expected = expected or digests(summary)
            if digests(summary) != expected:
                raise SystemExit(f"{way} gave the digests {digests(summary)}, and not {expected}")
            print(describe(way, summary, timeline), flush=True)
            times.append(summary["wall_s"])

    if options.rounds > 1:
        first = statistics.median(next(iter(seconds.values())))
        print("\n| way | seconds | median / the first's |\n|---|---|---|")
        for way, times in seconds.items():
            print(f"| {way} | {', '.join(f'{time:.1f}' for time in times)} | {statistics.median(times) / first:.2f} |")


if __name__ == "__main__":
    main()
