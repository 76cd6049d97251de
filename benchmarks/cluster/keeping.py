#!/usr/bin/env python3
"""Measures how a cluster on loopback keeps its finished runs: their groups, a lost disk, a drain and a round of reboots.

The copies are counted on the disks, and not taken from what the agents say. The first three agents are the hosts.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from many_runs import SCENARIO, Client

HOSTS = 3
ENDLESS = SCENARIO.replace("lps = 4", "lps = 64").replace("end = 100", "end = 1_000_000_000, work_ns = 2_000_000")
STEPS = ["loss", "drain", "reboots"]


def seconds_until(holds: Callable[[], bool], since: float, limit: float = 180) -> str:
    while not holds():
        if time.monotonic() > since + limit:
            return f"over {limit:.0f} s"
        time.sleep(0.2)
    return f"{time.monotonic() - since:.1f} s"


class Site:
    def __init__(self, program: str, folder: Path, agents: int) -> None:
        self.program, self.folder, self.keys = program, folder, folder / "credentials"
        self.addresses = [f"127.89.{os.getpid() % 250}.{number + 1}:7400" for number in range(agents)]
        self.agents: dict[str, subprocess.Popen[bytes]] = {}
        self.finished: set[str] = set()
        subprocess.run([program, "credentials", self.keys], check=True, capture_output=True)
        self.client = Client(self.addresses[0], self.keys)

    def start(self, address: str) -> None:
        flags = ["--hosts", ",".join(self.addresses[:HOSTS]), "--address", address, "--parent", str(os.getpid())]
        flags += ["--data", str(self.folder / address), "--credentials", str(self.keys), "--cores", "1"]
        with open(self.folder / f"{address}.log", "a") as log:
            self.agents[address] = subprocess.Popen([self.program, "agent", *flags], stderr=log)

    def kill(self, address: str) -> None:
        self.agents[address].kill()
        self.agents.pop(address).wait()

    def submit(self, run: int, text: str, **settings: int) -> None:
        scenario = {"model": "phold", "file": "tiny.toml", "text": text, "overrides": [], "files": {}}
        self.client.ask("PUT", f"/runs/{run:016x}", {"scenario": scenario, "settings": settings})

    def finish(self, run: int) -> None:
        self.submit(run, SCENARIO, machines=2 + run % 3, runs_at_once=8)
        while b'"finished"' not in self.client.ask("GET", f"/runs/{run:016x}"):
            time.sleep(0.02)
        self.finished.add(f"{run:016x}")

    def holders(self) -> dict[str, list[str]]:
        """Of each part of a finished run, among the machines that are up."""
        found = defaultdict(list)
        for address in self.agents:
            for name in os.listdir(self.folder / address / "saved"):
                if name.endswith(".parquet") and name[:16] in self.finished:
                    found[name].append(address)
        return found

    def partners(self) -> list[int]:
        partners = defaultdict(set)
        for holders in self.holders().values():
            for holder in holders:
                partners[holder].update(holders)
        return [len(group) - 1 for group in partners.values()]

    def copies(self) -> float:
        return statistics.mean(map(len, self.holders().values()))

    def is_repaired(self) -> bool:
        coordinator = json.loads(self.client.ask("GET", "/agent"))["coordinator"]
        return coordinator in self.agents and Client(coordinator, self.keys).runs_to_repair() == 0

    def fullest_guest(self) -> str:
        held = [holder for holders in self.holders().values() for holder in holders]
        return max(set(self.agents) - set(self.addresses[:HOSTS]), key=held.count)

    def report(self, when: str) -> None:
        waited = seconds_until(lambda: self.copies() <= 2 and max(self.partners()) <= 3, time.monotonic(), 60)
        partners = f"{statistics.mean(self.partners()):.1f} partners, and at most {max(self.partners())}"
        print(f"{when}, and {waited} more: {self.copies():.2f} copies of a part, {partners}", flush=True)

    def loss(self) -> None:
        victim, began = self.fullest_guest(), time.monotonic()
        parts = self.holders()
        self.kill(victim)
        whole = seconds_until(lambda: min(map(len, self.holders().values())) >= 2, began)
        lost = sum(victim in holders for holders in parts.values())
        print(f"a loss of {lost} parts: {whole} on one copy, {seconds_until(self.is_repaired, began)} in all", flush=True)
        if self.holders().keys() != parts.keys():
            raise SystemExit("a part has gone")
        shutil.rmtree(self.folder / victim)
        self.start(victim)
        seconds_until((self.folder / victim / "saved").exists, time.monotonic())

    def drain(self) -> None:
        leaving, began = self.fullest_guest(), time.monotonic()
        parts = self.holders()
        subprocess.run([self.program, "drain", leaving, "--credentials", self.keys], check=True, capture_output=True)
        held = sum(leaving in holders for holders in parts.values())
        print(f"a drain of {held} parts: {time.monotonic() - began:.1f} s", flush=True)
        self.kill(leaving)
        if self.holders().keys() != parts.keys() or min(map(len, self.holders().values())) < 2:
            raise SystemExit("the drain has left a part short of copies")

    def reboots(self) -> None:
        for address in list(self.agents)[1:]:
            self.kill(address)
            time.sleep(3)
            seconds_until(self.is_repaired, time.monotonic())
            self.start(address)
            Client(address, self.keys).ask("GET", "/runs?limit=1")
        self.report("after the reboots")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--runs", type=int, default=3000)
    parser.add_argument("--agents", type=int, default=8)
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=STEPS)
    parser.add_argument("--beside-a-run", action="store_true", help="keeps one run at work during the steps")
    parser.add_argument("--scratch", help="a folder for the agents' data, which is deleted")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        site = Site(options.program, Path(scratch), options.agents)
        try:
            for address in site.addresses:
                site.start(address)
            for address in site.addresses:
                Client(address, site.keys).ask("GET", "/runs?limit=1")
            began = time.monotonic()
            with ThreadPoolExecutor(8) as pool:
                list(pool.map(site.finish, range(1, options.runs + 1)))
            site.report(f"{options.runs} runs in {time.monotonic() - began:.0f} s")
            if options.beside_a_run:
                site.submit(options.runs + 1, ENDLESS, machines=2)
            for step in options.steps:
                getattr(site, step)()
        finally:
            for address in list(site.agents):
                site.kill(address)


if __name__ == "__main__":
    main()
