#!/usr/bin/env python3
"""Makes a study and a ranking on agents of this machine, perhaps while they are destroyed, and prints what the ranking took.

    benchmarks/study/ranking.py work --intersections 130000 --trips 2600000 --lose-every 60 -- --seeds 2 --iterations 5

The options after `--` are the ranking's. A lost agent comes back at once, with an empty disk.
"""

import argparse
import json
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent


class Agents:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.hosts = [f"127.0.0.1:{options.port + 10 * number}" for number in range(options.agents)]
        self.running = [self.start(number) for number in range(options.agents)]

    def start(self, number: int) -> "subprocess.Popen[bytes]":
        line = f"agent --hosts {','.join(self.hosts)} --address {self.hosts[number]} --cores {self.options.cores}"
        with (self.options.work / f"agent-{number}.log").open("ab") as log:
            words = [self.options.program, *line.split(), "--data", f"disk-{number}", "--credentials", "keys"]
            return subprocess.Popen(words, cwd=self.options.work, stdout=log, stderr=log)

    def destroy(self, number: int) -> None:
        self.running[number].kill()
        self.running[number].wait()
        time.sleep(1)
        shutil.rmtree(self.options.work / f"disk-{number}", ignore_errors=True)
        self.running[number] = self.start(number)

    def workers(self) -> list[dict[str, str]]:
        """The status of each child of an agent that is a worker."""
        found, parents = [], {str(agent.pid) for agent in self.running}
        for process in Path("/proc").glob("[0-9]*"):
            try:
                status = dict(
                    line.split(":\t", 1)
                    for line in (process / "status").read_text().splitlines()
                    if ":\t" in line
                )
                if status["PPid"] in parents and b"worker" in (process / "cmdline").read_bytes():
                    found.append(status)
            except OSError:
                pass
        return found

    def stop(self) -> None:
        for agent in self.running:
            agent.kill()
            agent.wait()


def rank(agents: Agents, words: list[str], out: str, lose_every: float | None) -> None:
    work, began, dice = agents.options.work, time.monotonic(), random.Random(1)
    busy, peak_kib, losses = [], 0, 0
    with (work / f"{out}.log").open("wb") as log:
        command = subprocess.Popen([*words, "--out", out], cwd=work, stdout=log, stderr=log)
    while command.poll() is None:
        time.sleep(0.5)
        workers = agents.workers()
        busy.append(sum(worker["State"].startswith("R") for worker in workers))
        peak_kib = max([peak_kib, *(int(worker.get("VmRSS", "0").split()[0]) for worker in workers)])
        if lose_every and time.monotonic() - began > (losses + 1) * lose_every:
            agents.destroy(dice.randrange(len(agents.running)))
            losses += 1
    record = json.loads((work / out / "chain-record.json").read_text())
    digest = (
        json.loads((work / out / "ranking.json").read_text())["digest"] if command.returncode == 0 else None
    )
    share = sum(busy) / len(busy) / (agents.options.agents * agents.options.cores)
    print(
        f"{out}: exit {command.returncode}, digest {digest}, {time.monotonic() - began:.0f} s, {record['cpu_s']:.0f} core-s, "
        f"{share:.0%} of the cores busy, largest worker {peak_kib >> 10} MiB, {losses} losses, "
        f"{sum(run['recoveries'] for run in record['runs'])} recoveries",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("work", type=Path)
    parser.add_argument(
        "--program", type=lambda it: str(Path(it).resolve()), default="target/release/tidewarp"
    )
    sizes = {
        "intersections": 130_000,
        "trips": 2_600_000,
        "projects": 2,
        "agents": 4,
        "cores": 2,
        "port": 7400,
    }
    for name, usual in sizes.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    parser.add_argument("--study-iterations", type=int, default=4)
    parser.add_argument(
        "--lose-every", type=float, metavar="SECONDS", help="ranks a second time, with such losses"
    )
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_args(sys.argv[1:split])
    options.work.mkdir(parents=True)

    def run(*words: object) -> None:
        subprocess.run([str(word) for word in words], cwd=options.work, check=True, capture_output=True)

    run(options.program, "credentials", "keys")
    run(
        HERE / "draw_projects.py",
        "projects",
        "--intersections",
        options.intersections,
        "--count",
        options.projects + 1,
    )
    agents = Agents(options)
    try:
        common = ["--cluster", f"https://{agents.hosts[0]}", "--credentials", "keys", "--no-report"]
        city = [
            "--set",
            f"city.intersections={options.intersections}",
            "--set",
            f"demand.trips={options.trips}",
        ]
        terms = ["--iterations", options.study_iterations, "--skim-minutes", 0, "--out", "study"]
        run(options.program, "assign", HERE / "../../scenarios/tidewater.toml", *city, *terms, *common)
        # The first is the placebo.
        projects = sorted(f"projects/{path.name}" for path in (options.work / "projects").iterdir())[1:]
        words = [options.program, "rank", "study", *projects, *common, *sys.argv[split + 1 :]]
        rank(agents, words, "calm", None)
        if options.lose_every:
            rank(agents, words, "with-losses", options.lose_every)
    finally:
        agents.stop()


main()
