"""Times whole commands on imported networks, with the default settings and with the sequential engine in turn."""

import argparse
import json
import pathlib
import statistics
import subprocess
import tempfile
import time

WAYS = {"default": [], "sequential": ["--sequential"]}


def time_run(tidewarp, scenario, flags):
    with tempfile.TemporaryDirectory() as scratch:
        folder, began = pathlib.Path(scratch, "results"), time.monotonic()
        subprocess.run([tidewarp, "run", scenario, "--out", folder, *flags], check=True, capture_output=True)
        return time.monotonic() - began, json.loads((folder / "summary.json").read_text())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=pathlib.Path, help="made by `tidewarp import`")
    parser.add_argument("--tidewarp", default="target/release/tidewarp")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()

    print("| network | default, s | sequential, s | difference of medians |\n|---|---|---|---|")
    for folder in options.folders:
        seconds, digests = {way: [] for way in WAYS}, set()
        for _ in range(options.rounds):
            for way, flags in WAYS.items():
                took, summary = time_run(options.tidewarp, folder / "scenario.toml", flags)
                seconds[way].append(took)
                digests.add((summary["digest"], summary["event_digest"]))
        if len(digests) > 1:
            raise SystemExit(f"{folder} gave different digests: {digests}")
        cells = [", ".join(f"{took:.2f}" for took in times) for times in seconds.values()]
        default, sequential = map(statistics.median, seconds.values())
        print(f"| {folder.name} | {' | '.join(cells)} | {default - sequential:+.2f} |", flush=True)


if __name__ == "__main__":
    main()
