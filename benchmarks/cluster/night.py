#!/usr/bin/env python3
"""Times the main job on a cluster of idle agents, under several settings in turn, and checks every digest.

    benchmarks/cluster/night.py --cluster https://alpha:7400 --credentials DIR --out DIR default scatter compact

Each run's summary, log and timeline stay in the output folder, for plots.py, and its phases for
where_time_goes.py. Faults and outside load are up to
whoever runs it; see busy_loops.py.
"""

import argparse
import json
import re
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
MAIN_JOB = ROOT / "scenarios/tidewater.toml"
PINNED = "38ff4c2c0e93688d/c309b3557841ad94"
SETTINGS = {
    "default": "",
    "scatter": "--balancer none --placement scatter",
    "compact": "--balancer none --placement compact",
    "from-compact": "--placement compact",
    "cpu-time": "--balancer cpu-time",
    "lock-step": "--pacing lock-step --balancer none",
    "tenfold": "--set city.intersections=20000000 --set demand.trips=400000000",
}


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("settings", nargs="+", help=f"of {', '.join(SETTINGS)}; or NAME=OPTIONS")
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--credentials", required=True)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--scratch", type=Path, help="where the tables go until each run ends (default: --out)")
    parser.add_argument("--program", default=ROOT / "target/release/tidewarp")
    parser.add_argument("--scenario", type=Path, default=MAIN_JOB)
    parser.add_argument("--workers", type=int, default=600)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--limit", type=float, default=600, help="seconds after which a run is cancelled")
    return parser.parse_args()


def run(options, name, flags):
    results = (options.scratch or options.out) / "results"
    shutil.rmtree(results, ignore_errors=True)
    command = [options.program, "run", options.scenario, "--out", results, "--workers", options.workers]
    command += ["--cluster", options.cluster, "--credentials", options.credentials, *shlex.split(flags)]
    began, began_at = time.monotonic(), time.time()
    with open(options.out / f"{name}.log", "w") as log:
        client = subprocess.Popen(map(str, command), stdout=log, stderr=log)
        try:
            client.wait(options.limit)
        except subprocess.TimeoutExpired:
            client.terminate()
            client.wait()
    seconds = time.monotonic() - began
    shutil.copy(results / "summary.json", options.out / f"{name}.json")
    shutil.copy(results / "timeline.parquet", options.out / f"{name}.parquet")
    shutil.rmtree(results)
    summary = json.loads((options.out / f"{name}.json").read_text())
    with open(options.out / "phases.csv", "a") as file:
        for phase, start, end in phases(summary):
            print(f"{name} {phase},{began_at + start},{began_at + end}", file=file)
    return seconds, summary


def phases(summary: dict) -> list[tuple[str, float, float]]:
    """In seconds from the submission. The client's way to the cluster and back counts towards the start."""
    statistics = summary["statistics"]
    if summary["state"] != "finished":
        return []
    lag = summary["saved_s"] - statistics["saves"][-1]["published_ns"] / 1e9
    first, last = (lag + statistics[name + "_ns"] / 1e9 for name in ["startup", "last_event"])
    return [("start", 0, first), ("simulation", first, last), ("end", last, summary["wall_s"])]


def describe(seconds, summary):
    statistics = summary["statistics"]
    counters = statistics["counters"]
    parts = ["executing", "cutting", "migrating", "waiting_for_neighbours", "waiting_for_gvt"]
    each = "/".join(f"{counters[part + '_ns'] / 1e9 / summary['workers']:.1f}" for part in parts)
    return (
        f"night {summary['wall_s']:.1f} saved {summary['saved_s']:.1f} exit {seconds:.1f} s, "
        f"cpu {summary['cpu_s']:.0f} s, commit {summary['events_committed'] / max(summary['events_executed'], 1):.3f}, "
        f"{summary['peak_worker_rss_bytes'] >> 20} MiB, moved {summary['lps_migrated'] / 1e6:.2f}M, "
        f"saves {summary['checkpoints']}, recoveries {summary['recoveries']}, "
        f"round {statistics['gvt_round_ns'] / 1e6 / max(statistics['gvt_rounds'], 1):.1f} ms, "
        f"coordinator {statistics.get('coordinator_cpu_ns', 0) / max(statistics['elapsed_ns'], 1):.0%} of a core "
        f"and {statistics.get('coordinator_messages', 0) * 1e9 / max(statistics['elapsed_ns'], 1):.0f} messages/s, "
        f"frames {counters['frames'] / 1e6:.1f}M, run/cut/move/neighbours/gvt {each} s"
    )


def describe_critical_path(summary):
    path = summary["statistics"]["critical_path"]
    causes = ", ".join(f"{cause} {us / 1e6:.2f}" for cause, us in path["causes_us"].items())
    machines = ", ".join(f"{it['machine']} {sum(it['causes_us'].values()) / 1e6:.2f}" for it in path["machines"][:3])
    return f"held by {causes} s; mostly on {machines} s"


def describe_saving(summary):
    """Where the two ends and each checkpoint took their time. The cluster's clock starts when it takes the run up."""
    statistics = summary["statistics"]
    if not statistics.get("saves"):
        return []
    counters, published = statistics["counters"], statistics["saves"][-1]["published_ns"] / 1e9
    planned, first, last = (statistics[name + "_ns"] / 1e9 for name in ["planned", "startup", "last_event"])
    lines = [
        f"outside the simulation {summary['wall_s'] - last + first:.2f} s: "
        f"client to cluster and back {summary['saved_s'] - published:.2f}, plan {planned:.2f}, load {first - planned:.2f}, "
        f"last event to published {published - last:.2f}, copy {summary['wall_s'] - summary['saved_s']:.2f}; "
        f"agents {counters['agent_cpu_ns'] / 1e9:.0f} core-s, "
        f"packing rows {counters['packing_rows_ns'] / 1e9 / summary['workers']:.2f} s a worker"
    ]
    steps = ["ordered", "cut", "exchanged", "merged", "pieces_kept", "manifest_kept", "published"]
    for save in statistics["saves"]:
        times = [save[step + "_ns"] / 1e6 for step in steps]
        took = [f"{step} +{end - start:.0f}" for step, start, end in zip(steps[1:], times, times[1:]) if end]
        lines.append(f"{save['gvt'] / 3.6e6:5.2f} h at {times[0] / 1e3:.2f} s: {', '.join(took)} ms")
    return lines


def main():
    options = arguments()
    options.out.mkdir(parents=True, exist_ok=True)
    expected, wrong = {}, False
    for repeat in range(1, options.repeats + 1):
        for setting in options.settings:
            name, _, flags = setting.partition("=")
            flags = f"{SETTINGS.get(name, '')} {flags}"
            seconds, summary = run(options, f"{name}-{repeat}", flags)
            digests = f"{summary['digest']}/{summary['event_digest']}"
            if summary["state"] != "finished":
                verdict = f"UNFINISHED at {summary['published_gvt'] / 3.6e6:.2f} h"
            elif "--set" in flags or options.scenario != MAIN_JOB:
                # Another scenario has no pinned digest, but its runs must agree with each other.
                changes = tuple(re.findall(r"--set (\S+)", flags))
                verdict = digests if expected.setdefault(changes, digests) == digests else "WRONG"
            else:
                verdict = "right" if digests == PINNED else "WRONG"
            wrong |= verdict == "WRONG"
            details = [describe_critical_path(summary), *describe_saving(summary)]
            print(f"{name} {verdict}: {describe(seconds, summary)}", *details, sep="\n    ", flush=True)
    sys.exit(wrong)


if __name__ == "__main__":
    main()
