"""An imitation of S3, which each machine reaches through a port on its own loopback, and the faults on the way there."""

import ctypes
import os
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection

from record import commands
from record.history import now
from record.run import wait_for

from .storm import Storm

ADDRESS = ("127.0.0.1", 9000)
URL = "s3://runs/cluster"
CLONE_NEWNET = 0x4000_0000
REFUSAL = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
AILMENTS = ["refuses", "stalls", "loses its answers"]


class Store:
    def __init__(self, folder):
        self.ailments = {}
        host, port = ADDRESS
        os.environ.update(AWS_ENDPOINT=f"http://{host}:{port}", AWS_ALLOW_HTTP="true")
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
        with open(folder / "store.log", "a") as log:
            subprocess.Popen(["moto_server", "--host", host, "--port", str(port)], stdout=log, stderr=log)
        wait_for("the store", self.make_bucket)

    def make_bucket(self):
        with suppress(OSError), closing(HTTPConnection(*ADDRESS)) as link:
            link.request("PUT", "/runs")
            return link.getresponse().status == 200

    def connect(self, machine):
        def listen():
            with open(f"/proc/{machine.holder}/ns/net") as network:
                assert ctypes.CDLL(None).setns(network.fileno(), CLONE_NEWNET) == 0
            return socket.create_server(ADDRESS)

        def serve(listener):
            while True:
                threading.Thread(target=self.relay, args=(machine, listener.accept()[0]), daemon=True).start()

        # Only that thread enters the machine's network.
        with ThreadPoolExecutor(1) as pool:
            threading.Thread(target=serve, args=(pool.submit(listen).result(),), daemon=True).start()

    def relay(self, machine, agent):
        def pass_on(source, sink):
            with suppress(OSError):
                while data := source.recv(1 << 16):
                    while (ailment := self.ailments.get(machine)) == "stalls":
                        time.sleep(0.05)
                    if ailment == "refuses" and source is agent:
                        agent.sendall(REFUSAL)
                        break
                    if ailment == "loses its answers" and sink is agent:
                        break
                    sink.sendall(data)
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR if sink is agent else socket.SHUT_WR)

        with agent, socket.create_connection(ADDRESS) as store:
            threading.Thread(target=pass_on, args=(agent, store), daemon=True).start()
            pass_on(store, agent)

    @contextmanager
    def suffering(self, ailment, *machines):
        """A write that stalls lands late, and one whose answer is lost has landed."""
        self.ailments.update(dict.fromkeys(machines, ailment))
        yield
        for machine in machines:
            del self.ailments[machine]


def fail_for_one_machine(ailment):
    def fail_the_store(trial):
        machine = trial.any_machine()
        with trial.cluster.store.suffering(ailment, machine):
            trial.run.endure(f"the store {ailment} for one machine", machine)

    return fail_the_store


def fail_for_all(trial):
    ailment = trial.draws.choice(AILMENTS)
    with trial.cluster.store.suffering(ailment, *trial.cluster.machines):
        trial.run.note(f"the store {ailment} for all")
        time.sleep(5)


def lose_every_disk(trial):
    cluster = trial.cluster
    with cluster.down(*cluster.machines):
        for machine in cluster.machines:
            machine.wipe()
        trial.run.note("lose every machine and its disk, and salvage the store")
        began = now()
        trial.run.history.add("salvage", began, **commands.salvage(trial.run, [URL]), disks_damaged_at=0)


class StoreStorm(Storm):
    def fail_the_store(self, faults, machine, untouched):
        faults.enter_context(self.cluster.store.suffering(self.draws.choice(AILMENTS), machine))

    def return_with_an_empty_disk(self, faults, machine, untouched):
        faults.enter_context(self.cluster.down(machine))
        machine.wipe()

    FAULTS = (*Storm.FAULTS, *[fail_the_store] * 4, return_with_an_empty_disk)
