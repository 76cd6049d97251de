#!/usr/bin/env python3
"""Records what every machine of a cluster does with its cores, twenty times a second, for where_time_goes.py.

    benchmarks/cluster/usage.py collect 7500 usage.csv       # on the client
    benchmarks/cluster/usage.py sample client:7500           # on each machine

Each row has a machine's totals since it began sampling. The machines' clocks must agree to within a sample.
"""

import argparse
import contextlib
import os
import socket
import socketserver
import threading
import time
from pathlib import Path

COLUMNS = ["machine", "time", "workers", "agent", "etcd", "idle", "iowait", "steal", "cores", "packets", "bytes"]
INTERVAL_S = 0.05
SAMPLES_FOR_EACH_SEARCH, SAMPLES_FOR_EACH_MESSAGE = 10, 40


def role_of(process: Path) -> str | None:
    name = (process / "comm").read_text()
    if name.startswith("etcd"):
        return "etcd"
    if not name.startswith("tidewarp"):
        return None
    return "workers" if b"\0worker" in (process / "cmdline").read_bytes() else "agent"


class Processes:
    """The processor time of each role, with that of processes which have ended."""

    def __init__(self) -> None:
        self.roles: dict[int, str | None] = {}
        self.seconds: dict[int, float] = {}
        self.ended = dict.fromkeys(["workers", "agent", "etcd"], 0.0)

    def search(self) -> None:
        for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - self.roles.keys():
            with contextlib.suppress(OSError):
                self.roles[pid] = role_of(Path(f"/proc/{pid}"))

    def totals(self) -> list[float]:
        living = dict.fromkeys(self.ended, 0.0)
        for pid, role in [(pid, role) for pid, role in self.roles.items() if role]:
            try:
                # This is the id that clock_getcpuclockid gives.
                self.seconds[pid] = time.clock_gettime(~pid << 3 | 2)
                living[role] += self.seconds[pid]
            except OSError:
                self.ended[role] += self.seconds.pop(pid, 0.0)
                del self.roles[pid]
        return [self.ended[role] + living[role] for role in self.ended]


def idle_iowait_and_steal() -> list[float]:
    with open("/proc/stat") as file:
        ticks = file.readline().split()
    return [int(ticks[column]) / os.sysconf("SC_CLK_TCK") for column in (4, 5, 8)]


def packets_and_bytes_sent(interface: str | None) -> list[int]:
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    chosen = [row for row in rows if (row[0] == interface if interface else row[0] != "lo")]
    return [sum(int(row[column]) for row in chosen) for column in (10, 9)]


def sample(collector: str, interface: str | None) -> None:
    host, port = collector.rsplit(":", 1)
    processes, lines = Processes(), list[str]()
    with socket.create_connection((host, int(port))) as link:
        name = "{}:{}".format(*link.getsockname())
        while True:
            if len(lines) % SAMPLES_FOR_EACH_SEARCH == 0:
                processes.search()
            seconds = [f"{it:.3f}" for it in [time.time(), *processes.totals(), *idle_iowait_and_steal()]]
            counts = map(str, [os.cpu_count(), *packets_and_bytes_sent(interface)])
            lines.append(",".join([name, *seconds, *counts]) + "\n")
            if len(lines) == SAMPLES_FOR_EACH_MESSAGE:
                link.sendall("".join(lines).encode())
                lines.clear()
            time.sleep(INTERVAL_S)


def collect(port: int, path: Path) -> None:
    lock = threading.Lock()
    with path.open("wb", buffering=0) as file:

        class Machine(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                for line in filter(lambda it: it.endswith(b"\n"), self.rfile):
                    with lock:
                        file.write(line)

        class Collector(socketserver.ThreadingTCPServer):
            allow_reuse_address, daemon_threads, request_queue_size = True, True, 1024

        file.write((",".join(COLUMNS) + "\n").encode())
        Collector(("", port), Machine).serve_forever()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True, dest="command")
    sampling, collecting = commands.add_parser("sample"), commands.add_parser("collect")
    sampling.add_argument("collector")
    sampling.add_argument("--interface", help="whose packets to count (default: all but loopback)")
    collecting.add_argument("port", type=int)
    collecting.add_argument("path", type=Path)
    options = parser.parse_args()
    if options.command == "sample":
        sample(options.collector, options.interface)
    else:
        collect(options.port, options.path)


if __name__ == "__main__":
    main()
