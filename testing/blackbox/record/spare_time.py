"""For limits that tell a hang from crowded cores."""

import os
from pathlib import Path
from time import monotonic


def idle_seconds():
    """Of the cores that this process may use."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    return sum(int(line[4]) + int(line[5]) for line in lines if line[0] in cores) / os.sysconf("SC_CLK_TCK")


class Limit:
    """It counts only the time in which a core was idle, but runs out in any case after five times as long."""

    def __init__(self, seconds):
        self.left, self.latest = seconds, monotonic() + 5 * seconds
        self.read_at, self.idle = monotonic(), idle_seconds()

    def has_run_out(self):
        if (passed := monotonic() - self.read_at) >= 1:
            idle = idle_seconds()
            self.left, self.read_at, self.idle = self.left - min(passed, idle - self.idle), monotonic(), idle
        return self.left <= 0 or monotonic() > self.latest
