#!/usr/bin/env python3
"""Slows this machine with four busy loops during a part of every run, until it is terminated.

    benchmarks/cluster/busy_loops.py AGENT_PID --start 3

A run is taken to have begun when the agent maps the memory that it shares with its workers.
"""

import argparse
import math
import signal
import subprocess
import sys
import time
from pathlib import Path


def has_workers(agent):
    try:
        return "tidewarp-frames" in Path(f"/proc/{agent}/maps").read_text()
    except OSError:
        return False


def stop(loops):
    while loops:
        loop = loops.pop()
        loop.kill()
        loop.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("agent", type=int)
    parser.add_argument("--start", type=float, default=-math.inf, help="seconds into each run (default: before it)")
    parser.add_argument("--stop", type=float, default=math.inf, help="likewise (default: never)")
    parser.add_argument("--every", type=int, default=1, help="slow only one run in so many")
    parser.add_argument("--turn", type=int, default=0, help="which of those, from 0")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    loops, began, runs = [], None, -1
    try:
        while True:
            is_running = has_workers(options.agent)
            runs += is_running and not began
            began = (began or time.monotonic()) if is_running else None
            age = time.monotonic() - began if began else -1
            if not options.start <= age < options.stop or runs % options.every != options.turn:
                stop(loops)
            elif not loops:
                loops += [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(4)]
            time.sleep(0.1)
    finally:
        stop(loops)


if __name__ == "__main__":
    main()
