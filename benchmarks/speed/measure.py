"""Times each way of running a case, in turn, checks its digests, and says where the workers' time went."""

import argparse
import dataclasses
import os
import pathlib
import statistics
import subprocess
import time

import runs

HERE = pathlib.Path(__file__).resolve().parent
SPIKE_CITY = "size=1414 step=8 lag=2"
# The last rank, and the rest of the arguments.
SPIKE_ON_30_CORES = f"29 {SPIKE_CITY} seconds=21600 columns=6 rows=5"
SPIKE_ON_ONE_CORE = f"0 {SPIKE_CITY} seconds=900 columns=1 rows=1"
PHASES = {
    "executing": "executing_ns",
    "cutting": "cutting_ns",
    "migrating": "migrating_ns",
    "neighbours": "waiting_for_neighbours_ns",
    "GVT": "waiting_for_gvt_ns",
    "memory": "waiting_for_memory_ns",
}


@dataclasses.dataclass
class Way:
    scenario: pathlib.Path
    flags: str = "--no-report"
    cores: int | None = None


def own(name):
    return HERE / f"scenarios/{name}.toml"


OTHER_WORK = [own(name) for name in ("other-seed", "strip", "gridlock", "phold-no-lookahead", "phold-no-locality")]
OTHER_WORK.append(HERE.parent / "balancing/jumping.toml")
ON_16_CORES = ("phold-sparse", "phold-dense", "phold-all-remote")
WAYS = {
    "whole-command": Way(runs.TIDEWATER, ""),
    "no-report": Way(runs.TIDEWATER),
    "one-worker": Way(runs.TIDEWATER, "--no-report --workers 1 --memory 32GiB --checkpoint-interval 1m"),
    "no-checkpoints": Way(runs.TIDEWATER, "--no-report --memory 4GiB --checkpoint-interval 1h"),
    **{name: Way(own(name), "--no-report --workers 16", cores=16) for name in ON_16_CORES},
    "uncrowded": Way(own("phold-no-locality"), "--no-report --workers 24"),
    "crowded": Way(own("phold-no-locality"), "--no-report --workers 192 --machines 32"),
    **{f"{count}-workers": Way(own("rounds"), f"--no-report --workers {count}") for count in (4, 16, 64, 256, 1024)},
    **{scenario.stem: Way(scenario) for scenario in OTHER_WORK},
}
CASES = {
    "morning": (["whole-command"], SPIKE_ON_30_CORES),
    "one-core": (["no-report", "one-worker"], None),
    "checkpoints": (["no-report", "no-checkpoints"], None),
    "phold": (["phold-sparse", "phold-dense"], SPIKE_ON_ONE_CORE),
    "crowding": (["uncrowded", "crowded"], None),
    "gvt": ([way for way in WAYS if way.endswith("-workers")], None),
    "other-work": ([scenario.stem for scenario in OTHER_WORK], None),
}


def describe(summary, seconds):
    """Shares are of all the workers' time between start-up and the last checkpoint."""
    engine, counters = summary["statistics"], summary["statistics"]["counters"]
    committed, running_ns = summary["events_committed"], engine["elapsed_ns"] - engine["startup_ns"]
    shares = {phase: counters[counter] / running_ns / summary["workers"] for phase, counter in PHASES.items()}
    return (
        f"{seconds:.1f} s (start {engine['startup_ns'] / 1e9:.1f}, run {running_ns / 1e9:.1f}), "
        f"{committed / running_ns * 1e3:.1f}M/s, {committed / summary['events_executed']:.1%} commit, "
        f"{summary['cpu_s']:.0f} core-s (agents {counters['agent_cpu_ns'] / 1e9:.0f}), "
        f"{summary['peak_worker_rss_bytes'] >> 20} MiB, {summary['checkpoints']} checkpoints, "
        f"{counters['frames'] // 1000}k frames, round {engine['gvt_round_ns'] / engine['gvt_rounds'] / 1e6:.2f} ms; "
        + " ".join(f"{phase} {share:.0%}" for phase, share in shares.items() if share >= 0.005)
    )


def time_run(options, tidewarp, way):
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[: way.cores]))
    flags, began = f"{way.flags} {options.flags}".split(), time.monotonic()
    with runs.finished_run(options, ["taskset", "-c", cores, tidewarp], way.scenario, flags) as (summary, _):
        return summary, time.monotonic() - began


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=[*CASES, *WAYS], help="whole cases, or single ways")
    parser.add_argument("--tidewarp", required=True)
    parser.add_argument("--against", help="another build of tidewarp, to run alternately with this one")
    parser.add_argument("--spike", type=pathlib.Path, help="the folder of the bare Time Warp loop, already built")
    runs.add_options(parser)
    options = parser.parse_args()
    builds = {"": options.tidewarp} | ({" (other build)": options.against} if options.against else {})

    seconds = {}
    for names, spike in (CASES.get(case, ([case], None)) for case in options.cases):
        answers = {WAYS[name].scenario for name in names}
        answers = {scenario: runs.Answer(options, options.tidewarp, scenario) for scenario in answers}
        for _ in range(options.rounds):
            if spike and options.spike:
                subprocess.run(["bash", options.spike / "run.sh", "0", *spike.split()], check=True)
            for name in names:
                for build, tidewarp in builds.items():
                    summary, took = time_run(options, tidewarp, WAYS[name])
                    answers[WAYS[name].scenario].check(name + build, summary)
                    print(f"{name}{build}: {describe(summary, took)}", flush=True)
                    seconds.setdefault(name + build, []).append(took)

    if options.rounds > 1:
        print("\n| way | seconds | median |\n|---|---|---|")
        for name, times in seconds.items():
            print(f"| {name} | {', '.join(f'{took:.2f}' for took in times)} | {statistics.median(times):.2f} |")


if __name__ == "__main__":
    main()
