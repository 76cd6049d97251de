"""Machines, the network between them, and the operator's etcd if they are to use one."""

import json
import os
import random
import shutil
import signal
import subprocess
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection

from record.api import Api
from record.history import now
from record.run import wait_for

from . import store
from .machine import ROUTER, Machine, address, mount_disk, shell, start_router


class Etcd:
    """Three members beside the clients, kept as an operator would: one that restarts has its own disk."""

    members = range(3)

    def __init__(self, folder):
        self.folder = folder
        self.urls = [f"http://{ROUTER}:{2379 + 10 * member}" for member in self.members]
        self.peers = [f"http://{ROUTER}:{2380 + 10 * member}" for member in self.members]
        self.processes = {}
        mount_disk(folder / "etcd")
        for member in self.members:
            self.start(member)

    def start(self, member):
        options = {
            "name": member,
            "data-dir": self.folder / "etcd" / str(member),
            "listen-client-urls": self.urls[member],
            "advertise-client-urls": self.urls[member],
            "listen-peer-urls": self.peers[member],
            "initial-advertise-peer-urls": self.peers[member],
            "initial-cluster": ",".join(f"{name}={peer}" for name, peer in enumerate(self.peers)),
        }
        command = [os.environ["TIDEWARP_ETCD"], *(f"--{name}={value}" for name, value in options.items())]
        with open(self.folder / f"etcd{member}.log", "a") as log:
            self.processes[member] = subprocess.Popen(command, stderr=log)

    def kill(self, member):
        self.processes[member].kill()
        self.processes[member].wait()

    def request(self, verb, **fields):
        with closing(HTTPConnection(self.urls[0].removeprefix("http://"))) as connection:
            connection.request("POST", f"/v3/kv/{verb}", json.dumps(fields))
            return json.load(connection.getresponse())

    def wipe(self):
        for member in self.members:
            shutil.rmtree(self.folder / "etcd" / str(member))


class Cluster:
    def __init__(self, binary, folder, size, operators_etcd, zones="", agent_options=(), has_store=False):
        """Each letter of `zones` is one machine's."""
        self.folder, self.zones = folder, zones
        self.etcd_members = max(count for count in (1, 3, 5) if count <= size)
        self.on_record_lost = lambda began: None
        credentials = folder / "credentials"
        subprocess.run([binary, "credentials", credentials], check=True, capture_output=True)
        start_router()
        hosts = ",".join(map(address, range(size)))
        self.agent_command = [binary, "agent", "--hosts", hosts, "--credentials", credentials, "--cores", "1"]
        self.agent_command += agent_options
        self.etcd = Etcd(folder) if operators_etcd else None
        if self.etcd:
            self.agent_command += ["--etcd", ",".join(self.etcd.urls)]
        self.store = store.Store(folder) if has_store else None
        if self.store:
            self.agent_command += ["--store", store.URL]
        self.machines = []
        for _ in range(size):
            self.add_machine()
        self.api = Api([machine.url for machine in self.machines], credentials)

    def add_machine(self):
        number = len(self.machines)
        machine = Machine(number, self.folder, self.agent_command, self.zones[number : number + 1])
        self.machines.append(machine)
        if self.store:
            self.store.connect(machine)
        machine.start()
        return machine

    def describe(self, machine):
        """What the machine's agent says of itself, or nothing."""
        status, agent = self.api.ask(f"{machine.url}/agent")
        return agent if status == 200 else {}

    def coordinator(self):
        def look():
            named = self.describe(random.choice(self.machines)).get("coordinator")
            return next((machine for machine in self.machines if machine.name == named), None)

        return wait_for("a coordinator", look)

    def others(self, *machines):
        return [machine for machine in self.machines if machine not in machines]

    def living(self):
        return [machine for machine in self.machines if machine.agent.poll() is None]

    def in_zone(self, zone):
        return [machine for machine in self.machines if machine.zone == zone]

    def switch_off(self, *machines):
        # Freezing comes first, so that none outlives another for long enough to react.
        for machine in machines:
            machine.signal(signal.SIGSTOP)
        began = now()
        for machine in machines:
            machine.kill()
        self.count_etcd_members(began)

    def lacks_etcd_majority(self, without=None):
        left = sum(machine.runs_etcd() for machine in self.machines if machine is not without)
        return not self.etcd and 2 * left < self.etcd_members

    def count_etcd_members(self, began):
        """After a fault that has killed some. None ever starts from a disk, so without a majority the record is gone."""
        if self.lacks_etcd_majority():
            self.on_record_lost(began)

    def switch_on(self, *machines):
        for machine in machines:
            machine.start()

    @contextmanager
    def down(self, *machines):
        self.switch_off(*machines)
        yield
        self.switch_on(*machines)

    @contextmanager
    def paused(self, *machines):
        for machine in machines:
            assert machine.signal(signal.SIGSTOP), f"nothing runs on {machine.name}"
        yield
        for machine in machines:
            machine.signal(signal.SIGCONT)

    @contextmanager
    def snapshots(self):
        """Gives a copy of each machine's data folder, all from one moment."""
        copies = {machine: machine.disk / "snapshot" for machine in self.machines if machine.data.exists()}
        with self.paused(*(machine for machine in self.machines if machine.processes())):
            shell("\n".join(f"cp --archive --link '{machine.data}' '{copy}'" for machine, copy in copies.items()))
        yield copies
        for copy in copies.values():
            shutil.rmtree(copy)

    @contextmanager
    def cut(self, senders, receivers, both_ways=True):
        """Silently drops packets."""
        pairs = [(sender, receiver) for sender in senders for receiver in receivers]
        pairs += [pair[::-1] for pair in pairs if both_ways]
        rules = [f"from {sender.address} to {receiver.address} blackhole" for sender, receiver in pairs]
        shell("\n".join(f"ip rule add {rule}" for rule in rules))
        yield
        shell("\n".join(f"ip rule delete {rule}" for rule in rules))

    @contextmanager
    def full(self, *machines):
        with ExitStack() as stack:
            for machine in machines:
                stack.callback(machine.fill_disk())
            yield
