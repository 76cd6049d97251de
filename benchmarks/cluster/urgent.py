#!/usr/bin/env python3
"""Times a run on agents of this machine: alone, and then behind a ranking or a queue of its own class, with each priority.

The ranking or the queue must end with the same digests each time.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from keeping import Site

ROOT = Path(__file__).resolve().parents[2]
NIGHT = """model = "phold"
seed = {seed}
phold = {{ lps = 4000, start_events = 1, lookahead = 100, mean_delay = 1000, end = {end}, work_ns = 100_000 }}"""
URGENT_END, OTHERS_END, OTHERS = 50_000, 15_000, 12


class Trial:
    def __init__(self, site: Site) -> None:
        self.site, self.runs = site, 0

    def start(self, *words: object) -> "subprocess.Popen[bytes]":
        access = ["--cluster", f"https://{self.site.addresses[0]}", "--credentials", self.site.keys, "--no-report"]
        line = [str(word) for word in (self.site.program, *words, *access)]
        return subprocess.Popen(line, cwd=self.site.folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def get(self, path: str) -> dict[str, Any]:
        return dict(json.loads(self.site.client.ask("GET", path)))

    def submit(self, seed: int, end: int, priority: str) -> str:
        self.runs += 1
        text = NIGHT.format(seed=seed, end=end)
        scenario = {"model": "phold", "file": "night.toml", "text": text, "overrides": [], "files": {}}
        self.site.client.ask("PUT", f"/runs/{self.runs:016x}", {"scenario": scenario, "settings": {"priority": priority}})
        return f"{self.runs:016x}"

    def night(self, priority: str) -> str:
        began, started, alone, machines, paused = time.monotonic(), None, None, 0, 0
        run = self.submit(1, URGENT_END, priority)
        while True:
            status = self.get("/cluster")
            own = next((it for it in status["runs"] if it["run"] == run), None)
            if own is None:
                break
            reasons = {it["run"]: it["reason"] or "" for it in status["runs"]}
            shared = [runs for it in status["machines"] if it["report"] and run in (runs := it["report"]["runs"])]
            if own["machines"]:
                started, machines = started or time.monotonic() - began, own["machines"]
                if all(other == run or "paused" in reasons[other] for runs in shared for other in runs):
                    alone = alone or time.monotonic() - began
            paused = max(paused, sum("paused" in reason for reason in reasons.values()))
            time.sleep(0.1)
        seconds = [f"{it:.1f} s" if it else "never" for it in (started, alone, time.monotonic() - began)]
        return (
            f"started after {seconds[0]} on {machines} machines, had them to itself after {seconds[1]}, with {paused} runs paused, "
            f"ended after {seconds[2]}, digest {self.get(f'/runs/{run}')['event_digest']}"
        )

    def await_runs(self, are_enough: Callable[[list[dict[str, Any]]], bool]) -> None:
        while not are_enough(self.get("/cluster")["runs"]):
            time.sleep(0.2)

    def behind_a_queue(self, priority: str) -> None:
        others = [self.submit(2 + seed, OTHERS_END, "normal") for seed in range(OTHERS)]
        self.await_runs(lambda runs: sum(it["machines"] > 0 for it in runs) > 1)
        time.sleep(2)
        print(f"{priority}, behind a queue: {self.night(priority)}", flush=True)
        self.await_runs(lambda runs: not runs)
        print("  their digests:", *(self.get(f"/runs/{run}")["event_digest"][:6] for run in others), flush=True)

    def behind_a_ranking(self, priority: str) -> None:
        projects = sorted((self.site.folder / "projects").iterdir())[1:]
        ranking = self.start("rank", "study", *projects, "--seeds", 2, "--iterations", 5, "--region", 4, "--out", priority)
        self.await_runs(lambda runs: sum(it["machines"] == 1 for it in runs) > 2)
        print(f"{priority}, behind a ranking: {self.night(priority)}", flush=True)
        if ranking.wait() != 0:
            raise SystemExit("the ranking has failed")
        digest = json.loads((self.site.folder / priority / "ranking.json").read_text())["digest"]
        runs = json.loads((self.site.folder / priority / "chain-record.json").read_text())["runs"]
        print(f"  its digest: {digest}, with {sum(it['recoveries'] for it in runs)} recoveries", flush=True)

    def make_study(self, intersections: int) -> None:
        draw = [str(ROOT / "benchmarks/study/draw_projects.py"), "projects", "--intersections", str(intersections), "--count", "4"]
        subprocess.run(draw, cwd=self.site.folder, check=True, capture_output=True)
        city = ["--set", f"city.intersections={intersections}", "--set", f"demand.trips={20 * intersections}"]
        terms = ["--iterations", "2", "--skim-minutes", "0", "--out", "study"]
        if self.start("assign", ROOT / "scenarios/tidewater.toml", *city, *terms).wait() != 0:
            raise SystemExit("the study has failed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=lambda it: str(Path(it).resolve()))
    parser.add_argument("--agents", type=int, default=20)
    parser.add_argument("--ranking", type=int, metavar="INTERSECTIONS", help="a ranking of such a city, in place of the queue")
    parser.add_argument("--scratch", help="a folder for the agents' data, which is deleted")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        site = Site(options.program, Path(scratch), options.agents)
        try:
            for address in site.addresses:
                site.start(address)
            trial = Trial(site)
            while sum(it["report"] is not None for it in trial.get("/cluster")["machines"]) < options.agents:
                time.sleep(0.2)
            if options.ranking:
                trial.make_study(options.ranking)
            print(f"alone: {trial.night('normal')}", flush=True)
            for priority in ["urgent", "normal"]:
                (trial.behind_a_ranking if options.ranking else trial.behind_a_queue)(priority)
        finally:
            for address in list(site.agents):
                site.kill(address)


if __name__ == "__main__":
    main()
