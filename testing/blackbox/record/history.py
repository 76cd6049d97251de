"""The record of one run: everything that clients sent and got back, and every fault, on one clock."""

import json
import time
from pathlib import Path
from types import SimpleNamespace

# Shared by all the processes of a machine, and never set back.
now = time.monotonic


class History:
    """A file with one JSON entry a line. Any number of threads and processes may append to it."""

    def __init__(self, folder):
        self.path = Path(folder) / "history.jsonl"

    def add(self, kind, began=None, **facts):
        """Notes something that ended just now."""
        ended = now()
        entry = {"kind": kind, "began": began or ended, "ended": ended, **facts}
        with open(self.path, "ab", buffering=0) as file:
            file.write(json.dumps(entry).encode() + b"\n")
        return SimpleNamespace(**entry)

    def read(self, *kinds):
        """The entries of these kinds so far, in order of ending."""
        starts = tuple(json.dumps({"kind": kind})[:-1] for kind in kinds)
        lines = (line for line in self.path.read_text().split("\n")[:-1] if line.startswith(starts))
        return sorted((SimpleNamespace(**json.loads(line)) for line in lines), key=lambda entry: entry.ended)
