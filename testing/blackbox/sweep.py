#!/usr/bin/env python3
"""Runs drawn scenarios with drawn options while workers are killed, against another build's sequential runs."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import pyarrow.parquet as pq
from record.run import HANG_S
from rig import ruled_town

EXACT = ("state", "digest", "event_digest", "events_committed", "rows", "model")


def phold(draws):
    lps, lookahead = draws.choice([1, 2, 7, 300, 5000, 70_000]), draws.choice([1, 3, 1000, 100_000, 1 << 40])
    delay, events = lookahead * draws.choice([1, 2, 10, 1000]), draws.choice([1, 4, 40] if lps < 9000 else [1, 3])
    keys = {"lps": lps, "start_events": events, "lookahead": lookahead, "mean_delay": delay}
    keys |= {"remote_ppm": draws.choice([0, 100_000, 1_000_000]), "reach": draws.choice([0, 0, 1])}
    keys |= {"end": delay * min(3000, 1 + draws.choice([30_000, 1_500_000]) // (lps * events))}
    lines = [f"phold.{key} = {value}" for key, value in keys.items()]
    return ['model = "phold"', 'output.tables = ["events"]', *lines]


def city(draws):
    size = draws.choice([4, 30, 900, 10_000, 70_000])
    trips = min(150_000, size * draws.choice([1, 20, 300]))
    tables = draws.sample(["trips", "link_stats", *["events"] * (trips < 20_000)], draws.randint(1, 2))
    return [
        f'model = "traffic"\nstart = "07:00"\nend = "{draws.choice(["07:20", "09:00", "30:00"])}"',
        f"city = {{ intersections = {size}, aspect = {draws.choice([1, 1, 5])}, short_links = {draws.choice([0, 0.05, 0.5])} }}",
        f'output = {{ tables = {tables}, bin = "{draws.choice(["1m", "15m", "3h"])}", delays = {draws.choice(["true", "false"])} }}',
        f'queues = {{ stuck = "{draws.choice(["1s", "2m", "1h"])}", edition = {draws.choice([1, 2, 3, 4, 4, 4])} }}',
        f"demand.trips = {trips}\ndemand.mean_links = {draws.choice([3, 30])}",
        f'demand.profile = [["07:00", 1], ["{draws.choice(["07:01", "07:19"])}", 1]]',
        f'[[demand.hotspot]]\nrole = "{draws.choice(["origin", "destination"])}"\nradius = {draws.choice([0.01, 0.1])}',
        f'path = [{{ at = "07:00", x = 0.4, y = 0.5, share = {draws.choice([0.01, 0.2, 0.9])} }}]',
        f'[[incident]]\nfrom = "07:05"\nto = "07:15"\nx = 0.5\ny = 0.5\nradius = 0.2\ncapacity = {draws.choice([0, 0.3, 2])}',
    ]


def draw_scenario(draws, earlier, folder):
    if (kind := draws.choice([phold, city, city, None])) is None:
        return ruled_town.make(earlier, folder / "town", draws.randint(5, 20), draws.choice([2000, 30_000]), hours=2)
    (folder / "scenario.toml").write_text("\n".join([f"seed = {draws.getrandbits(60)}", *kind(draws), ""]))
    return folder / "scenario.toml"


def draw_options(draws):
    options = ["--workers", draws.choice([1, 2, 3, 7]), "--checkpoint-interval", draws.choice(["20ms", "200ms", "5s"])]
    for choices in [
        [[], ["--machines", 3]],
        [[], ["--churn", 0.05], ["--churn", 0.5, "--churn-interval", "100ms"]],
        [[], [], ["--memory", "128MiB"]],
        [[], ["--placement", "compact"], ["--placement", "scatter"]],
        [[], [], ["--lead", 50]],
    ]:
        options += draws.choice(choices)
    return options


def run_through_kills(command, out, draws):
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        for _ in range(draws.choice([0, 1, 2])):
            time.sleep(draws.uniform(0.2, 1))
            with suppress(OSError, IndexError, ValueError):
                machines = json.loads((out / "cluster.json").read_text())["machines"]
                os.kill(draws.choice([pid for it in machines for pid in it["worker_pids"]]), signal.SIGKILL)
        try:
            return process.communicate(timeout=HANG_S)[1]
        except subprocess.TimeoutExpired:
            process.kill()
            return f"{process.communicate()[1]}It hung."


def results(folder):
    summary = json.loads((folder / "summary.json").read_text()) if (folder / "summary.json").exists() else {}
    found = {key: summary.get(key) for key in EXACT}
    return found | {part.relative_to(folder): pq.read_table(part) for part in folder.glob("*/part-*.parquet")}


def holds(options, seed, folder):
    draws = random.Random(seed)
    scenario, how = draw_scenario(draws, options.earlier, folder), draw_options(draws)
    edition = ["--set", "queues.edition=4"] * (scenario.parent != folder)
    words, began = ["run", scenario, *edition, "--no-report", "--out"], time.monotonic()
    subprocess.run([options.earlier, *words, folder / "right", "--sequential"], check=True, capture_output=True)
    subprocess.run([options.binary, *words, folder / "sequential", "--sequential"], check=False, capture_output=True)
    said = run_through_kills([options.binary, *words, folder / "parallel", *how], folder / "parallel", draws)
    right, wrong = results(folder / "right"), []
    for name in ("sequential", "parallel"):
        own = results(folder / name)
        wrong += [f"{name} {key}" for key in right | own if own.get(key) != right.get(key)]
    print(f"{seed}: {right['events_committed']:,} events, {time.monotonic() - began:.0f} s", flush=True)
    if wrong:
        print(f"BROKEN: {seed} differs in {wrong[:8]} with {how}\n{scenario.read_text()}{said[-1500:]}", flush=True)
    return not wrong


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, required=True)
    parser.add_argument("--earlier", type=Path, required=True, help="a build that has the rules of the road")
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 21))
    options, broken = parser.parse_args(), 0
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as folder:
            broken += not holds(options, seed, Path(folder))
    print(f"{len(options.seeds)} scenarios, of which {broken} differed")
    sys.exit(broken > 0)


if __name__ == "__main__":
    main()
