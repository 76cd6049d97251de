#!/usr/bin/env python3
"""Measures what a move costs a run, between real agents over loopback, and checks that the digests agree.

    benchmarks/balancing/moves.py --agents 8 --workers 24 0 0.02 0.1 1

Each number is a share of the tiles, which is moved about once a second during the main job's rush. A share of 0 moves
nothing, and shows what the same figures are by chance. With --cluster it uses agents that are already running.

The run's progress is the clock of its slowest worker, which GVT follows. For the 0.4 s after a move begins:
  stall  is the longest time for which that clock stood still;
  lost   is how much longer it took to advance as far as it had in the 0.4 s before.
Tiles go to workers at random, which spoils the placement and adds to `lost`, however cheap the move. So compare a share with
a very small one.
"""

import argparse
import bisect
import contextlib
import itertools
import json
import os
import shlex
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
RUSH = ['start="06:00"', 'end="10:00"']
# For each intersection, in that time.
TRIPS = 17
WINDOW_MS = 400
INTERVAL_MS = 1000
# The roads are still filling until then.
WARM_MS = 800
PORTS_OF_AN_AGENT = 4
STARTING_S = 8


class Progress:
    """The slowest worker's clock over time, from a run's trace.json."""

    def __init__(self, spans: list[dict[str, Any]]) -> None:
        steps = [it for it in spans if it["name"] == "step"]
        clocks = {it["tid"]: 0 for it in steps}
        self.times: list[float] = []
        self.clocks: list[int] = []
        for step in sorted(steps, key=lambda it: it["ts"] + it["dur"]):
            clocks[step["tid"]] = step["args"]["clock"]
            slowest = min(clocks.values())
            if not self.clocks or slowest > self.clocks[-1]:
                self.times.append((step["ts"] + step["dur"]) / 1000)
                self.clocks.append(slowest)

    def clock_at(self, ms: float) -> int:
        return self.clocks[bisect.bisect(self.times, ms) - 1]

    def stall(self, ms: float) -> float:
        first, last = (bisect.bisect(self.times, it) for it in (ms, ms + WINDOW_MS))
        times = self.times[first - 1 : last + 1]
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    def lost(self, ms: float) -> float:
        goal = 2 * self.clock_at(ms) - self.clock_at(ms - WINDOW_MS)
        reached = min(bisect.bisect_left(self.clocks, goal), len(self.times) - 1)
        return self.times[reached] - ms - WINDOW_MS


def beginnings(moves: list[dict[str, Any]], progress: Progress) -> list[float]:
    """A little before each move's first tile leaves, so that any wait before that counts too."""
    first, last = progress.times[0] + WARM_MS, progress.times[-1] - 2 * WINDOW_MS
    times = sorted(it["ts"] / 1000 for it in moves) or [*range(int(first), int(last), INTERVAL_MS)]
    starts = [now for before, now in zip([0, *times], times, strict=False) if now - before > WINDOW_MS]
    return [it - WINDOW_MS / 4 for it in starts if first <= it <= last]


def describe(folder: Path, summary: dict[str, Any]) -> str:
    spans = [it for it in json.loads((folder / "trace.json").read_text()) if it["ph"] == "X" and it["tid"]]
    progress, moves = Progress(spans), [it for it in spans if it["name"] == "move"]
    starts, counters = beginnings(moves, progress), summary["statistics"]["counters"]
    text = f"{summary['wall_s']:.2f} s, {summary['cpu_s']:.0f} core-s"
    for figure in (progress.stall, progress.lost) if starts else ():
        values = [figure(it) for it in starts]
        text += f", {figure.__name__} {statistics.median(values):.0f} ms (worst {max(values):.0f})"
    encoding = counters["migrating_ns"] / 1e9
    decoding = sum(it["dur"] for it in moves) / 1e6 - encoding
    return (
        f"{text} of {len(starts)}; {summary['lps_migrated'] / 1e6:.2f}M LPs, encode {encoding:.2f} s, "
        f"decode {decoding:.2f} s, frames {counters['frame_bytes'] / 1e9:.2f} GB, "
        f"forwarded {counters['forwarded_messages'] // 1000}k, "
        f"undone {counters['events_undone'] / counters['events_executed']:.1%}"
    )


@contextlib.contextmanager
def agents(options: argparse.Namespace, scratch: Path) -> Iterator[list[str]]:
    """Gives the options that reach them."""
    if options.cluster:
        yield ["--cluster", options.cluster, "--credentials", options.credentials]
        return
    keys = ["--credentials", str(scratch / "keys")]
    subprocess.run([options.program, "credentials", keys[1]], check=True, capture_output=True)
    addresses = [f"127.0.0.1:{options.port + PORTS_OF_AN_AGENT * it}" for it in range(options.agents)]
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        for number, address in enumerate(addresses):
            own = cores[number :: options.agents] or [cores[number % len(cores)]]
            command = ["taskset", "-c", ",".join(map(str, own)), options.program, "agent", *keys]
            command += ["--hosts", ",".join(addresses[:3]), "--address", address]
            command += ["--data", scratch / str(number), "--parent", str(os.getpid())]
            agent = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(agent.kill)
        time.sleep(STARTING_S)
        yield ["--cluster", f"https://{addresses[0]}", *keys]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("shares", nargs="+")
    parser.add_argument("--program", default=ROOT / "target/release/tidewarp")
    parser.add_argument("--agents", type=int, default=8, help="they divide this machine's cores")
    parser.add_argument("--workers", default="24")
    parser.add_argument("--port", type=int, default=17_000, help="the first agent's")
    parser.add_argument("--intersections", type=int, default=2_000_000)
    parser.add_argument("--cluster")
    parser.add_argument("--credentials")
    parser.add_argument("--flags", default="", help="more flags for every run, as in --flags='--lead 4'")
    options = parser.parse_args()
    size = [f"city.intersections={options.intersections}", f"demand.trips={TRIPS * options.intersections}"]
    flags = [word for setting in RUSH + size for word in ("--set", setting)] + shlex.split(options.flags)
    flags += ["--workers", options.workers, "--balancer", "none", "--churn-interval", f"{INTERVAL_MS}ms"]
    digests = set()
    with tempfile.TemporaryDirectory() as scratch, agents(options, Path(scratch)) as cluster:
        for share in options.shares:
            with tempfile.TemporaryDirectory() as parent:
                folder = Path(parent, "results")
                command = [options.program, "run", ROOT / "scenarios/tidewater.toml", "--out", folder]
                command += [*cluster, *flags, "--churn", share, "--trace", "--no-report"]
                run = subprocess.run(command, capture_output=True, text=True, check=False)
                if run.returncode:
                    raise SystemExit(run.stderr)
                summary = json.loads((folder / "summary.json").read_text())
                print(f"{share}: {describe(folder, summary)}", flush=True)
                digests.add((summary["digest"], summary["event_digest"]))
    raise SystemExit(None if len(digests) == 1 else f"the runs differ: {digests}")


if __name__ == "__main__":
    main()
