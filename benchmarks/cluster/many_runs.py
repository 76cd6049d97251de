#!/usr/bin/env python3
"""Times the commands of a cluster on loopback as it fills with finished runs, and then its repair after a loss."""

import argparse
import contextlib
import http.client
import json
import os
import re
import ssl
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

SCENARIO = """model = "phold"
seed = 1
phold = { lps = 4, start_events = 1, remote_ppm = 0, lookahead = 10, mean_delay = 20, end = 100 }
output.tables = ["events"]"""
TINY = {
    "scenario": {"model": "phold", "file": "tiny.toml", "text": SCENARIO, "overrides": [], "files": {}},
    "settings": {"machines": 1, "workers": 1, "runs_at_once": 4},
}
SAMPLES = 50


class Client:
    def __init__(self, address: str, credentials: Path) -> None:
        self.address = address
        self.tls = ssl.create_default_context(cafile=credentials / "ca.crt")
        self.headers = {
            "Authorization": f"Bearer {(credentials / 'token').read_text().strip()}",
            "Content-Type": "application/json",
        }
        self.local = threading.local()

    def ask(self, method: str, path: str, body: object = None) -> bytes:
        """Asks again for as long as the cluster says to."""
        while True:
            if not hasattr(self.local, "connection"):
                self.local.connection = http.client.HTTPSConnection(self.address, context=self.tls)
            try:
                self.local.connection.request(method, path, body and json.dumps(body), self.headers)
                response = self.local.connection.getresponse()
                answer: bytes = response.read()
                if response.status < 300:
                    return answer
                if response.status != 503:
                    raise SystemExit(f"{method} {path}: {response.status} {answer!r}")
            except OSError:
                del self.local.connection
            time.sleep(0.05)

    def submit(self, run: int) -> None:
        self.ask("PUT", f"/runs/{run:016x}", TINY)

    def finish(self, run: int) -> None:
        self.submit(run)
        while b'"finished"' not in self.ask("GET", f"/runs/{run:016x}"):
            time.sleep(0.01)

    def runs_to_repair(self) -> int | None:
        found = re.search(rb"^tidewarp_runs_to_repair (\d+)", self.ask("GET", "/metrics"), re.MULTILINE)
        return int(found[1]) if found else None


@contextlib.contextmanager
def cluster(program: str, folder: Path, addresses: list[str]) -> Iterator[list[subprocess.Popen[bytes]]]:
    subprocess.run([program, "credentials", folder / "credentials"], check=True, capture_output=True)
    agents = []
    try:
        for address in addresses:
            with open(folder / f"{address}.log", "w") as log:
                flags = ["--hosts", ",".join(addresses), "--address", address, "--parent", str(os.getpid())]
                flags += ["--data", str(folder / address), "--credentials", str(folder / "credentials")]
                agents.append(subprocess.Popen([program, "agent", "--cores", "1", *flags], stderr=log))
        yield agents
    finally:
        for agent in agents:
            agent.kill()
            agent.wait()


def milliseconds(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return 1000 * (time.perf_counter() - start)


def time_commands(client: Client, first: int) -> str:
    times = []
    for run in range(first, first + SAMPLES):
        submit = milliseconds(partial(client.submit, run))
        client.finish(run)
        status = milliseconds(lambda: client.ask("GET", f"/runs/{first // 2:016x}"))
        times.append((submit, status, milliseconds(lambda: client.ask("GET", "/runs?limit=50"))))
    return "submit {:.1f} ms, status {:.2f} ms, page {:.2f} ms".format(
        *map(statistics.median, zip(*times, strict=True))
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--runs", type=int, nargs="+", default=[100, 1000, 10_000])
    parser.add_argument("--agents", type=int, default=5)
    parser.add_argument("--scratch", help="a folder for the agents' data, which is deleted")
    options = parser.parse_args()
    addresses = [f"127.88.{os.getpid() % 250}.{number + 1}:7400" for number in range(options.agents)]
    with (
        tempfile.TemporaryDirectory(dir=options.scratch) as scratch,
        cluster(options.program, Path(scratch), addresses) as agents,
    ):
        clients = [Client(address, Path(scratch, "credentials")) for address in addresses]
        clients[0].finish(1)
        coordinator = next(client for client in clients if client.runs_to_repair() is not None)
        kept = 1
        for size in options.runs:
            start = time.monotonic()
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(coordinator.finish, range(kept + 1, size + 1)))
            rate = (size - kept) / (time.monotonic() - start)
            print(f"{size} runs, at {rate:.0f} a second: {time_commands(coordinator, size + 1)}", flush=True)
            kept = size + SAMPLES
        next(agent for agent, client in zip(agents, clients, strict=True) if client is not coordinator).kill()
        start, most = time.monotonic(), 0
        time.sleep(3)
        while (waiting := coordinator.runs_to_repair()) != 0:
            most = max(most, waiting or 0)
            time.sleep(0.2)
        print(f"after a loss: {most} runs to repair, and none after {time.monotonic() - start:.1f} s")


if __name__ == "__main__":
    main()
