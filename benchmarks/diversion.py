#!/usr/bin/env python3
"""Times a day on a study's routes with its 20 busiest links shut for an hour, with nobody informed and with half."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

import pyarrow.parquet as pq

parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `tidewarp run`.")
parser.add_argument("study", type=Path)
parser.add_argument("--program", default="target/release/tidewarp")
options, running = parser.parse_known_args()

stats = pq.read_table(options.study / "final/link_stats", columns=["link", "volume"])
links = stats.group_by("link").aggregate([("volume", "sum")]).sort_by([("volume_sum", "descending"), ("link", "ascending")])
with tempfile.TemporaryDirectory() as folder:
    works, days = Path(folder, "works.toml"), []
    works.write_text(f'[[close]]\nlinks = {links["link"][:20].to_pylist()}\nfrom = "07:30"\nto = "08:30"\n')
    for share in ("0%", "50%"):
        out = Path(folder, share)
        command = ["run", options.study, "--project", works, "--informed", share, "--no-report", "--out", out, *running]
        subprocess.run([options.program, *command], check=True, capture_output=True)
        days.append(day := json.loads((out / "summary.json").read_text()))
        print(
            f"{share:>3} informed: {day['wall_s']:.1f} s, {day['cpu_s']:.0f} core-seconds, {day['model']['diversions']} diversions, "
            f"{day['events_committed'] / day['events_executed']:.0%} of events kept, digest {day['digest']}"
        )
print(*(f"{key} {days[1][key] / days[0][key]:.2f}x" for key in ("cpu_s", "wall_s")))
