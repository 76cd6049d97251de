"""A machine within this one: a network namespace, a small disk and a real agent.

Every packet is routed through the namespace of the check itself, which can drop it. Clients live there too,
so they reach both sides of any partition.
"""

import os
import shutil
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from pathlib import Path

from record.history import now
from record.run import wait_for

# From the range that is set aside for tests of networks. No route leads out of the namespaces in any case.
ROUTER = "198.18.0.254"
PORT = 7400


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def start_router():
    shell(f"ip link set lo up; ip address add {ROUTER}/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")


def mount_disk(folder):
    folder.mkdir(parents=True)
    shell(f"mount -t tmpfs -o size=1g disk '{folder}'")


def address(number):
    return f"198.18.0.{number + 1}"


class Machine:
    def __init__(self, number, folder, agent_command, zone=None):
        self.address = address(number)
        self.name = f"{self.address}:{PORT}"
        self.url = f"https://{self.name}"
        self.disk = folder / f"disk{number}"
        self.data = self.disk / "data"
        # When the rig last removed or damaged its files.
        self.damaged_at = 0
        self.log = folder / f"agent{number}.log"
        self.link = f"wire{number}"
        self.zone = zone
        self.command = [*agent_command, "--data", self.data, *(["--zone", zone] if zone else [])]
        mount_disk(self.disk)

        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.holder = holder.pid
        self.enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        inside = " ".join(self.enter)
        shell(f"""
            ip link add name {self.link} type veth peer name eth0 netns {holder.pid}
            ip address add {ROUTER} peer {self.address} dev {self.link}
            ip link set {self.link} up
            {inside} ip link set lo up
            {inside} ip address add {self.address} peer {ROUTER} dev eth0
            {inside} ip link set eth0 up
            {inside} ip route add default via {ROUTER}""")

    def __str__(self):
        return self.name

    def start(self):
        with open(self.log, "a") as log:
            self.agent = subprocess.Popen(self.enter + self.command, stdout=log, stderr=log)
        # Until it has entered the machine's network, a fault would miss it.
        wait_for("an agent to start", lambda: self.agent.pid in self.processes() or self.agent.poll() is not None)

    def processes(self):
        network = os.readlink(f"/proc/{self.holder}/ns/net")
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if os.readlink(process / "ns/net") == network and int(process.name) != self.holder:
                    found.append(int(process.name))
        return found

    def runs_etcd(self):
        for process in self.processes():
            with suppress(OSError):
                if Path(f"/proc/{process}/comm").read_text() == "etcd\n":
                    return True
        return False

    @contextmanager
    def suffering(self, ailment):
        """`ailment` names a function of `ailments.py`."""
        command = [sys.executable, Path(__file__).with_name("ailments.py"), ailment, str(self.agent.pid)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            yield

    def files_of(self, run_id):
        """Those that take any room, by name."""
        sizes = {}
        for path in self.data.glob(f"saved/{run_id}*"):
            with suppress(FileNotFoundError):
                sizes[path.name] = path.stat().st_size
        return {name: size for name, size in sizes.items() if size}

    def signal(self, number):
        """Signals every process of this machine, and returns whether there was any."""
        processes = self.processes()
        for process in processes:
            with suppress(ProcessLookupError):
                os.kill(process, number)
        return bool(processes)

    def kill(self):
        wait_for("a machine to die", lambda: not self.signal(signal.SIGKILL))
        self.agent.wait()

    def wipe(self):
        shutil.rmtree(self.data)
        self.damaged_at = now()

    def back_up(self):
        """Only while nothing runs on it."""
        shell(f"cp --archive '{self.data}' '{self.disk}/backup'")

    def restore(self):
        self.wipe()
        (self.disk / "backup").rename(self.data)

    def fill_disk(self):
        """Returns a function that makes room again."""
        ballast = self.disk / "ballast"
        used = shutil.disk_usage(self.disk).used
        shell(f"mount -o remount,size={used + (32 << 20)} '{self.disk}'")
        fill = f"cat /dev/zero >> '{ballast}' 2> /dev/null || true"
        shell(fill)
        # Whatever the agent deletes is taken too.
        filler = subprocess.Popen(["sh", "-c", f"while :; do {fill}; sleep 0.02; done"], start_new_session=True)

        def make_room():
            os.killpg(filler.pid, signal.SIGKILL)
            filler.wait()
            ballast.unlink()
            shell(f"mount -o remount,size=1g '{self.disk}'")

        return make_room
