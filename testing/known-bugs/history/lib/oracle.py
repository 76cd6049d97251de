"""The right answers. Rows come from PHOLD's written definition; parts and digests from `tidewarp run --sequential`."""

import hashlib
import heapq
import json
import os
import pickle
import subprocess
import tempfile
from pathlib import Path

import numpy
import pyarrow.parquet
from rig import phold

# name: (LPs, end, busy ns in each event, seed). The last two are of the second class of size.
SCENARIOS = {
    "tiny": (16, 10_000, 0, 1),
    "small": (64, 20_000, 100_000, 2),
    "medium": (200, 20_000, 200_000, 3),
    "long": (64, 60_000, 1_500_000, 4),
    "endless": (64, 3_000_000, 4_000_000, 5),
    "wide": (4200, 3_000, 20_000, 6),
    "wide-long": (4200, 6_000, 100_000, 7),
}
MASK = 2**64 - 1


def text_of(name, is_quick=False):
    lps, end, work_ns, seed = SCENARIOS[name]
    return phold(lps, end, 0 if is_quick else work_ns, seed)


def fingerprint(content):
    return hashlib.blake2b(content, digest_size=8).hexdigest()


def rows_of(table):
    """An Arrow table or batch, as an array of (time, lp, state)."""
    return numpy.column_stack([table.column(name).to_numpy().astype("uint64") for name in ("time", "lp", "state")])


def mix(value):
    z = (value + 0x9E3779B97F4A7C15) & MASK
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 & MASK
    z = (z ^ z >> 27) * 0x94D049BB133111EB & MASK
    return z ^ z >> 31


def by_definition(lps, end, seed):
    def delay(token):
        zeros = 64 - (token | 1).bit_length()
        fraction = ((token | 1) << zeros << 1 & MASK) >> 48
        return 100 + 900 * ((zeros + 1) * 65536 - fraction) // 98304

    states = [mix(mix(seed) ^ lp) for lp in range(lps)]
    pending = sorted((delay(token), lp, token) for lp in range(lps) for token in (mix(states[lp]), mix(states[lp] + 1)))
    rows = []
    while pending[0][0] < end:
        time, lp, token = pending[0]
        states[lp] = mix(states[lp] ^ token)
        a = mix(states[lp])
        b = mix(a)
        c = mix(b)
        rows.append((time, lp, states[lp]))
        heapq.heapreplace(pending, (time + delay(c), lp if a % 1_000_000 >= 100_000 else b % lps, c))
    return numpy.array(rows, dtype="uint64")


def compute(name):
    lps, end, _, seed = SCENARIOS[name]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "s.toml").write_text(text_of(name, is_quick=True))
        line = [os.environ["TIDEWARP"], "run", "s.toml", "--sequential", "--no-report", "--out", "out"]
        subprocess.run(line, cwd=folder, check=True, capture_output=True)
        summary, rows = json.loads(Path(folder, "out/summary.json").read_text()), by_definition(lps, end, seed)
        assert numpy.array_equal(rows, rows_of(pyarrow.parquet.read_table(f"{folder}/out/events"))), "the sequential run is wrong"
        parts, first = [], 0
        for path in sorted(Path(folder, "out/events").iterdir()):
            count, content = pyarrow.parquet.read_metadata(path).num_rows, path.read_bytes()
            parts.append({"name": path.name, "first_row": first, "rows": count, "bytes": len(content), "hash": fingerprint(content)})
            first += count
    return {"rows": rows, "times": rows[:, 0].tolist(), "parts": parts, "end": end, "lps": lps, "digest": summary["digest"], "event_digest": summary["event_digest"]}


def load(cache):
    """Computes them all once, and keeps them in this file."""
    if not Path(cache).exists():
        Path(cache).write_bytes(pickle.dumps({name: compute(name) for name in SCENARIOS}))
    return pickle.loads(Path(cache).read_bytes())
