#!/usr/bin/env python3
"""Runs one machine's agent, and harms it in its turn while benchmarks/cluster/night.py times the main job.

    benchmarks/failures/agent.py --number 17 --machines 100 --faults calm,kill,kills -- tidewarp agent --hosts ...
    benchmarks/cluster/night.py --cluster URL --credentials DIR --out DIR calm kill kills

Give every machine its own number, and the same faults. The cluster's runs meet them in turn, over and over. The
machines need not talk, since each works out the same victims from how many runs the cluster has. Those that run etcd
are spared.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

ETCD_HOSTS = 5
# Victims lie this far apart, so that they are seldom neighbours or keep each other's copies.
STRIDE = 7
DOWN_S = 2
PAUSE_S = 8
# The victims of each fault, and how many times it strikes.
FAULTS = {"calm": (0, 0), "kill": (1, 1), "kills": (1, 5), "pause": (1, 1), "disk": (1, 1), "drain": (10, 1)}
SAVED = re.compile(r"saved run=(\w+) .*outcome=(\w+)")


def blows(options: argparse.Namespace, night: int) -> Iterator[tuple[str, float]]:
    """What this machine is to suffer in a night, and how many seconds into it."""
    faults = [options.faults[it % len(options.faults)] for it in range(night + 1)]
    turn = sum(FAULTS[it][0] * FAULTS[it][1] for it in faults[:-1])
    victims, strikes = FAULTS[faults[-1]]
    for blow in range(victims * strikes):
        if ETCD_HOSTS + (turn + blow) * STRIDE % (options.machines - ETCD_HOSTS) == options.number:
            # Each night is struck at another point between two checkpoints.
            yield faults[-1], options.every * (1 + blow // victims) - night * 0.618 % 1


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.outcomes: dict[str, str] = {}
        self.is_disk_lost = False
        self.agent: subprocess.Popen[str]

    def option(self, name: str) -> str:
        return str(self.options.agent[self.options.agent.index(name) + 1])

    def serve(self) -> None:
        """Until the agent ends."""
        agent = subprocess.Popen(
            self.options.agent, stderr=subprocess.PIPE, text=True, start_new_session=True
        )
        self.agent = agent
        try:
            for line in agent.stderr or []:
                print(line, end="", flush=True)
                if saved := SAVED.search(line):
                    run, outcome = saved.groups()
                    if run not in self.outcomes:
                        threading.Thread(target=self.play, args=(run,), daemon=True).start()
                    self.outcomes[run] = outcome
        finally:
            agent.kill()
            agent.wait()
        if self.is_disk_lost:
            shutil.rmtree(self.option("--data"))
            self.is_disk_lost = False

    def play(self, run: str) -> None:
        began = time.monotonic()
        host = self.option("--hosts").split(",")[self.options.number]
        cluster = ["--cluster", f"https://{host if ':' in host else host + ':7400'}"]
        command = [self.options.agent[0], "runs", *cluster, "--credentials", self.option("--credentials")]
        runs = re.findall(r"^[0-9a-f]{16}", subprocess.check_output(command, text=True), re.MULTILINE)
        night = [*runs, run].index(run) - self.options.skip
        for fault, after in blows(self.options, night) if night >= 0 else []:
            time.sleep(max(0, began + after - time.monotonic()))
            if self.outcomes[run] == "Running" and self.agent.poll() is None:
                print(f"struck by {fault} in night {night} at {time.time():.3f}", flush=True)
                self.strike(fault, self.agent.pid)

    def strike(self, fault: str, agent: int) -> None:
        self.is_disk_lost = fault == "disk"
        if fault in ("pause", "disk"):
            # Nobody is told, as when the power goes.
            os.killpg(agent, signal.SIGSTOP)
            time.sleep(PAUSE_S)
            os.killpg(agent, signal.SIGKILL if self.is_disk_lost else signal.SIGCONT)
        else:
            os.kill(agent, signal.SIGTERM if fault == "drain" else signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--number", type=int, required=True, help="this machine's place among --hosts, from 0"
    )
    parser.add_argument("--machines", type=int, required=True)
    parser.add_argument(
        "--faults", type=lambda it: it.split(","), required=True, help=f"of {', '.join(FAULTS)}"
    )
    parser.add_argument(
        "--every", type=float, default=4, help="seconds before a fault, and between two kills"
    )
    parser.add_argument(
        "--skip", type=int, default=0, help="how many runs come before the first of the nights"
    )
    parser.add_argument("agent", nargs="+", help="the agent's command. The fault `disk` erases its --data")
    machine = Machine(parser.parse_args())
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    while True:
        machine.serve()
        time.sleep(DOWN_S)


if __name__ == "__main__":
    main()
