"""For limits that tell a hang from crowded cores."""

import os
from contextlib import suppress
from pathlib import Path
from time import monotonic

TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def idle_seconds():
    """Of the cores that this process may use."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(line[4]) + int(line[5]) for line in lines if line[0] in cores) / TICKS_A_SECOND


def own_seconds(pid="self"):
    """The processor time of a process and of all that it has started."""
    process, seconds = Path("/proc", pid), 0
    # Any of them may end meanwhile.
    with suppress(FileNotFoundError, ProcessLookupError):
        seconds = sum(map(int, (process / "stat").read_text().rsplit(")", 1)[1].split()[11:15])) / TICKS_A_SECOND
        for task in (process / "task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                seconds += sum(map(own_seconds, (task / "children").read_text().split()))
    return seconds


class Limit:
    """Its clock slows only while other programs leave the test and its processes less than one core in all.

    So a program that spins uses up the limit as fast as one that sleeps. It runs out in any case after five times as long.
    """

    def __init__(self, seconds):
        self.left, self.latest = seconds, monotonic() + 5 * seconds
        self.read_at, self.idle, self.own = monotonic(), idle_seconds(), own_seconds()

    def has_run_out(self):
        if (passed := monotonic() - self.read_at) >= 1:
            idle, own = idle_seconds(), own_seconds()
            # The time of a killed agent's workers leaves the sum.
            self.left -= min(passed, idle - self.idle + max(0, own - self.own))
            self.read_at, self.idle, self.own = monotonic(), idle, own
        return self.left <= 0 or monotonic() > self.latest
