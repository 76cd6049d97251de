#!/usr/bin/env python3
"""Submits many nights of the main job at once, each with its own seed, and reports nights an hour under each way of sharing.

    benchmarks/cluster/nights.py --cluster https://alpha:7400 --credentials DIR --machines 100 serial default apart-10

`default` gives no options, and so leaves it to the queue. `serial` runs one night at a time. `overlap-K` runs K at once,
each on all the machines, and `apart-K` splits the machines K ways by hand. A night has a worker for each core, or as many
as follow the name, as in `serial=600`. Every way must give each seed the same digests, and the scenario's own seed the
pinned ones.

The time is from the first submission until the last night is saved on the cluster. The tables are not copied, since one
client's link would then be what is measured. Each night is deleted afterwards.
"""

import argparse
import json
import random
import ssl
import sys
import time
import tomllib
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PINNED = "38ff4c2c0e93688d/c309b3557841ad94"


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("ways", nargs="+", help="default, serial, overlap-K or apart-K; or WAY=WORKERS for each night")
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--credentials", type=Path, required=True)
    parser.add_argument("--machines", type=int, required=True, help="how many the cluster has")
    parser.add_argument("--nights", type=int, default=20)
    parser.add_argument("--scenario", type=Path, default=ROOT / "scenarios/tidewater.toml")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    return parser.parse_args()


class Cluster:
    def __init__(self, url, credentials):
        self.url, self.token = url, (credentials / "token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=credentials / "ca.crt")

    def ask(self, method, path, body=None):
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        request = urllib.request.Request(self.url + path, body and json.dumps(body).encode(), headers, method=method)
        while True:
            try:
                with urllib.request.urlopen(request, context=self.tls, timeout=120) as answer:
                    return json.loads(answer.read() or "null")
            except urllib.error.HTTPError as error:
                if error.code != 503:
                    sys.exit(f"{method} {path}: {error.read().decode()}")
                time.sleep(0.05)


def settings_of(way, machines):
    if way == "default":
        return {}
    name, _, workers = way.partition("=")
    kind, _, count = name.partition("-")
    settings = {"runs_at_once": int(count or 1), "workers": int(workers) if workers else None}
    if kind not in ["serial", "overlap", "apart"]:
        sys.exit(f"{way} is no way of sharing")
    return settings | ({"machines": machines // int(count)} if kind == "apart" else {})


def measure(cluster, options, way, seeds):
    """Gives the seconds that the nights took, and each one's status."""
    text = options.scenario.read_text()
    paths = [f"/runs/{random.getrandbits(64):016x}" for _ in seeds]
    began = time.monotonic()
    for path, seed in zip(paths, seeds):
        scenario = {"file": options.scenario.name, "model": tomllib.loads(text)["model"], "text": text, "files": {}}
        scenario["overrides"] = [*options.set, f"seed={seed}"]
        cluster.ask("PUT", path, {"scenario": scenario, "settings": settings_of(way, options.machines)})
    ended = {}
    while len(ended) < len(paths):
        time.sleep(0.1)
        for run in cluster.ask("GET", "/runs"):
            if f"/runs/{run['run']}" in paths and run["state"] not in ["queued", "running"]:
                ended.setdefault(f"/runs/{run['run']}", time.monotonic() - began)
    seconds = max(ended.values())
    nights = [cluster.ask("GET", path) | {"ended_s": ended[path]} for path in paths]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda path: cluster.ask("DELETE", path), paths))
    return seconds, nights


def main():
    options = arguments()
    cluster = Cluster(options.cluster, options.credentials)
    first_seed = tomllib.loads(options.scenario.read_text())["seed"]
    seeds = range(first_seed, first_seed + options.nights)
    is_main_job = options.scenario.name == "tidewater.toml" and not options.set
    expected, wrong, first_rate = {first_seed: PINNED} if is_main_job else {}, False, None
    for way in options.ways:
        seconds, nights = measure(cluster, options, way, seeds)
        rate = 3600 * len(nights) / seconds
        first_rate = first_rate or rate
        print(f"{way}: {len(nights)} nights in {seconds:.1f} s, {rate:.0f} nights an hour, {rate / first_rate:.2f}x the first")
        for seed, night in zip(seeds, nights):
            digests = f"{night['digest']}/{night['event_digest']}"
            is_right = night["state"] == "finished" and expected.setdefault(seed, digests) == digests
            wrong |= not is_right
            ending = f"{night['state']} at {night['ended_s']:.1f} s {night['reason'] or ''}"
            print(f"    seed {seed} {digests} {ending}{'' if is_right else ' WRONG'}", flush=True)
        # The disks are still freeing the last way's space.
        time.sleep(2)
    sys.exit(wrong)


if __name__ == "__main__":
    main()
