#!/usr/bin/env python3
"""Times bare exchanges between machines, which is the floor under a night's hops.

    benchmarks/cluster/hops.py --hosts alpha,beta,... --rank 0      # on every machine at once, each with its own rank

The machines form the night's torus. In a `chain`, one message is handed on from machine to machine, as a correction is.
In `steps`, every machine sends to its four neighbours, and may run a few steps ahead of the slowest, as a worker may.
"""

import argparse
import math
import selectors
import socket
import time

HOPS = 700
STEPS = 1500
# About what a machine sends to each neighbour in a step of the main job.
FRAME_BYTES = 4096


class Torus:
    """One machine's links to the next in its row and column, and then to the ones before."""

    def __init__(self, hosts: list[str], rank: int, port: int) -> None:
        listener = socket.create_server(("", port))
        strides = [1, math.isqrt(len(hosts))]
        self.links = [dial(hosts[(rank + stride) % len(hosts)], port) for stride in strides]
        for axis, link in enumerate(self.links):
            link.sendall(bytes([axis]))
        callers = [listener.accept()[0] for _ in strides]
        self.links += sorted(callers, key=lambda caller: caller.recv(1))
        self.selector, self.heard = selectors.DefaultSelector(), [0] * len(self.links)
        for side, link in enumerate(self.links):
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.selector.register(link, selectors.EVENT_READ, side)

    def send(self, sides: range) -> None:
        for side in sides:
            self.links[side].sendall(bytes(FRAME_BYTES))

    def take(self, sides: range) -> None:
        """Waits for the next frame from each of those sides."""
        while any(self.heard[side] < FRAME_BYTES for side in sides):
            for key, _ in self.selector.select():
                self.heard[key.data] += len(self.links[key.data].recv(1 << 20))
        for side in sides:
            self.heard[side] -= FRAME_BYTES


def dial(host: str, port: int) -> socket.socket:
    for _ in range(600):
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            time.sleep(0.1)
    raise SystemExit(f"{host} did not start within a minute")


def chain(torus: Torus, rank: int, machines: int) -> None:
    onwards, back = range(1), range(2, 3)
    for _ in range(HOPS // machines):
        if rank > 0:
            torus.take(back)
        torus.send(onwards)
        if rank == 0:
            torus.take(back)


def steps(torus: Torus, count: int, lead: int, work_ms: float) -> None:
    sides = range(len(torus.links))
    for step in range(count + lead):
        if step >= lead:
            torus.take(sides)
        if step < count:
            until = time.thread_time() + work_ms / 1000
            while time.thread_time() < until:
                pass
            torus.send(sides)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True)
    parser.add_argument("--rank", type=int, required=True)
    parser.add_argument("--port", type=int, default=7500)
    options = parser.parse_args()
    torus, machines = Torus(options.hosts, options.rank, options.port), len(options.hosts)
    trials = {
        f"a chain of {HOPS // machines * machines} hops": lambda: chain(torus, options.rank, machines),
        f"{HOPS} steps with a lead of 1": lambda: steps(torus, HOPS, 1, 0),
        f"{STEPS} steps with a lead of 3": lambda: steps(torus, STEPS, 3, 0),
        "those with 2 ms of work in each": lambda: steps(torus, STEPS, 3, 2),
        "and with a lead of 8": lambda: steps(torus, STEPS, 8, 2),
    }
    for name, trial in trials.items():
        # Word from the furthest machine takes this many steps, so all begin together.
        steps(torus, 2 * math.isqrt(machines), 1, 0)
        began = time.monotonic()
        trial()
        if options.rank == 0:
            print(f"{name}: {time.monotonic() - began:.2f} s", flush=True)
    steps(torus, 1, 1, 0)


if __name__ == "__main__":
    main()
