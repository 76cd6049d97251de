#!/usr/bin/env python3
"""Starts many agents on this machine, gives them many small runs, and prints what each run cost the control plane.

    benchmarks/cluster/storm.py target/release/tidewarp work --agents 60 --runs 200 --machines 1
    benchmarks/cluster/storm.py target/release/tidewarp work --agents 60 -- rank study projects/*.toml --out ranked

Words after `--` are a command that is given the cluster, in place of the tiny runs.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from many_runs import TINY, Client

FIRST_HOSTS = 5


class Cluster:
    def __init__(self, options: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.folder: Path = options.work / "cluster"
        self.keys = self.folder / "keys"
        self.addresses = [f"127.0.0.1:{options.port + 4 * number}" for number in range(options.agents)]
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir(parents=True)
        subprocess.run([options.program, "credentials", self.keys], check=True, capture_output=True)
        self.agents = []
        for address in self.addresses:
            line = f"agent --hosts {','.join(self.addresses[:FIRST_HOSTS])} --address {address}"
            line += f" --cores {options.cores} --parent {os.getpid()}"
            words = [
                options.program,
                *line.split(),
                "--data",
                self.folder / address,
                "--credentials",
                self.keys,
            ]
            with (self.folder / f"{address}.log").open("w") as log:
                self.agents.append(stack.enter_context(subprocess.Popen(words, stderr=log)))
            stack.callback(self.agents[-1].kill)
        self.clients = [Client(address, self.keys) for address in self.addresses]
        for client in self.clients:
            client.ask("GET", "/runs")

    def counts(self) -> dict[str, float]:
        """So far, over all the agents. The busiest thread that runs a state machine is the coordinator's."""
        metrics = b"".join(client.ask("GET", "/metrics") for client in self.clients).decode()

        def total(name: str) -> float:
            return sum(map(float, re.findall(rf"^tidewarp_\w*{name}_total (\S+)", metrics, re.MULTILINE)))

        def cpu_ms(path: str) -> float:
            fields = Path(path).read_text().rpartition(")")[2].split()
            return (int(fields[11]) + int(fields[12])) * 1000 / os.sysconf("SC_CLK_TCK")

        return {
            "ms": 1000 * time.monotonic(),
            "messages": total("messages_received"),
            "kB": total("bytes_sent") / 1000,
            "ms of all agents": sum(cpu_ms(f"/proc/{it.pid}/stat") for it in self.agents),
            "ms of the coordinator": max(cpu_ms(f"/proc/{it.pid}/task/{it.pid}/stat") for it in self.agents),
        }

    def logged(self, words: str) -> int:
        return sum(path.read_text().count(words) for path in self.folder.glob("*.log"))


def tiny_runs(client: Client, options: argparse.Namespace) -> int:
    alone = {"machines": options.machines, "workers": options.machines, "runs_at_once": options.at_once}
    body = {**TINY, "settings": alone if options.machines else {}}

    def finish(run: int) -> None:
        client.ask("PUT", f"/runs/{run:016x}", body)
        while b'"finished"' not in client.ask("GET", f"/runs/{run:016x}"):
            time.sleep(0.005 * options.at_once)

    with ThreadPoolExecutor(options.at_once) as pool:
        return len(list(pool.map(finish, range(1, options.runs + 1))))


def command(cluster: Cluster, program: str, words: list[str], work: Path) -> int:
    access = ["--cluster", f"https://{cluster.addresses[0]}", "--credentials", str(cluster.keys)]
    with (work / "command.log").open("w") as log:
        print("exit", subprocess.call([program, *words, *access], cwd=work, stdout=log, stderr=log))
    record = work / words[words.index("--out") + 1] / "chain-record.json"
    return max(1, len(json.loads(record.read_text())["runs"])) if record.exists() else 1


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=lambda it: str(Path(it).resolve()))
    parser.add_argument("work", type=lambda it: Path(it).resolve())
    for name, usual in {"agents": 60, "cores": 1, "runs": 100, "at-once": 50, "port": 7400}.items():
        parser.add_argument(f"--{name}", type=int, default=usual)
    parser.add_argument("--machines", type=int, help="for each tiny run; by default the queue chooses")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options, words = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]
    with contextlib.ExitStack() as stack:
        cluster = Cluster(options, stack)
        before, terms = cluster.counts(), cluster.logged("coordinating the cluster term")
        if words:
            runs = command(cluster, options.program, words, options.work)
        else:
            runs = tiny_runs(cluster.clients[0], options)
        ended, after = 1000 * time.monotonic(), cluster.counts()
        each = ", ".join(
            f"{(it - before[name]) / runs:.0f} {name}" for name, it in {**after, "ms": ended}.items()
        )
        print(f"{runs} runs on {options.agents} agents, each: {each}")
        print(
            f"{cluster.logged('coordinating the cluster term') - terms} new terms, {cluster.logged('is sick')} sick"
        )


main()
