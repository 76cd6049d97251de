"""What the reproducers share: a scratch folder, the program, the Python package, and a small cluster on loopback."""

import atexit
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
CONTROL = "--control" in sys.argv
CHECKOUT = Path.cwd()
PROGRAM = os.path.abspath(os.environ["TIDEWARP"])
if "/" in os.environ.get("TIDEWARP_ETCD", ""):
    os.environ["TIDEWARP_ETCD"] = os.path.abspath(os.environ["TIDEWARP_ETCD"])
NETWORKS = Path(os.environ.get("TIDEWARP_NETWORKS", "networks")).absolute()
SCRATCH = Path(tempfile.mkdtemp())
os.chdir(SCRATCH)
started = []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


@atexit.register
def clean_up():
    for process in started:
        process.kill()
        process.wait()
    time.sleep(0.3 if started else 0)
    shutil.rmtree(SCRATCH, ignore_errors=True)


def on_error(kind, error, trace):
    """A failure of the script itself must not pass for the bug."""
    sys.__excepthook__(kind, error, trace)
    print(f"could not bring the situation about: {error!r}", flush=True)
    clean_up()
    os._exit(2)


sys.excepthook = on_error


def verdict(is_bug, evidence):
    print(("BUG: " if is_bug else "ok: ") + evidence)
    sys.exit(1 if is_bug else 0)


def need(condition, what):
    if not condition:
        print(f"could not bring the situation about: {what}")
        sys.exit(2)


def tidewarp(*arguments, timeout=170, prefix=(), **options):
    command = [*prefix, PROGRAM, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout, **options, check=False)


def must(*arguments, **options):
    done = tidewarp(*arguments, **options)
    need(done.returncode == 0, f"tidewarp {arguments[0]} exited with {done.returncode}: {done.stderr[-300:]}")
    return done


def start(*arguments, log=None, prefix=()):
    with open(log or os.devnull, "a") as out:
        started.append(subprocess.Popen([*prefix, PROGRAM, *map(str, arguments)], stdout=out, stderr=out))
    return started[-1]


def last_line(text):
    return (text.strip().splitlines() or [""])[-1]


def wait_until(condition, what, seconds=90):
    deadline = time.monotonic() + seconds
    while not condition():
        need(time.monotonic() < deadline, what)
        time.sleep(0.01)


def read_json(path):
    return json.loads(Path(path).read_text())


def status(*target):
    """Empty if the command cannot tell."""
    done = tidewarp("status", *target, "--json", "--wait", "2s")
    return json.loads(done.stdout) if done.returncode == 0 else {}


def phold(name, end=20_000_000, work_ns=0, seed=1, lps=1000):
    """About four rows for each LP and each million of `end`."""
    Path(name).write_text(
        f'model = "phold"\nseed = {seed}\n[phold]\nlps = {lps}\nend = {end}\nwork_ns = {work_ns}\n'
        '[output]\ntables = ["events"]\n'
    )
    return name


def python_package():
    """The checkout's package, with a made-up record of its installation."""
    record = SCRATCH / "site" / "tidewarp-0.1.0.dist-info"
    record.mkdir(parents=True)
    (SCRATCH / "bin").mkdir()
    (SCRATCH / "bin" / "tidewarp").symlink_to(PROGRAM)
    (record / "METADATA").write_text("Metadata-Version: 2.1\nName: tidewarp\nVersion: 0.1.0\n")
    (record / "RECORD").write_text("../bin/tidewarp,,\n")
    sys.path[:0] = [str(CHECKOUT / "python"), str(record.parent)]
    import tidewarp as package

    return package


def free_ports(count):
    """The first of so many in a row."""
    while True:
        first = random.randrange(25000, 26000 - count)
        try:
            for port in range(first, first + count):
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first
        except OSError:
            pass


class Cluster:
    """Agents with a supervised etcd."""

    def __init__(self, size=3, ip="127.0.0.1", name="data", options=()):
        first = free_ports(3 * size)
        self.hosts = [f"{ip}:{first + 3 * number}" for number in range(size)]
        self.url, self.name, self.options = f"https://{self.hosts[0]}", name, options
        if not Path("keys").exists():
            must("credentials", "keys")
        os.environ["TIDEWARP_CREDENTIALS"] = str(SCRATCH / "keys")
        self.agents = [self.start(number) for number in range(size)]
        self.wait()

    def start(self, number):
        hosts, address, data = ",".join(self.hosts), self.hosts[number], SCRATCH / f"{self.name}-{number}"
        return start("agent", "--hosts", hosts, "--address", address, "--data", data, "--cores", 1,
                     "--machine-timeout", 3000, *self.options, log=f"{data}.log")

    def wait(self):
        wait_until(lambda: tidewarp("runs", "--cluster", self.url, "--wait", "2s").returncode == 0, "the cluster did not form")

    def runs(self):
        return {run["run"]: run for run in json.loads(must("runs", "--cluster", self.url, "--json").stdout)}

    def signal(self, number):
        for agent in self.agents:
            agent.send_signal(number)

    def open(self, path, method="GET", body=None, host=0, token=None, timeout=30):
        context = ssl.create_default_context(cafile=SCRATCH / "keys" / "ca.crt")
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        token = token or (SCRATCH / "keys" / "token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"https://{self.hosts[host]}{path}", data, headers, method=method)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        try:
            return opener.open(request, timeout=timeout)
        except urllib.error.HTTPError as answer:
            return answer

    def ask(self, *arguments, **options):
        """The status, and the body as JSON if it is that."""
        with self.open(*arguments, **options) as answer:
            body = answer.read()
            return answer.status, json.loads(body) if "json" in answer.headers.get("Content-Type", "") else body


def shell(command, prefix=()):
    done = subprocess.run([*prefix, "sh", "-ec", command], capture_output=True, text=True, check=False)
    need(done.returncode == 0, f"{command}: {done.stderr.strip()}")
    return done.stdout


class Office:
    """A second network namespace, joined to this one by a link whose speed can be set. Call `own_network` first."""

    CLUSTER_IP = "10.77.0.1"

    def __init__(self):
        started.append(holder := subprocess.Popen(["unshare", "--net", "sleep", "900"]))
        space = f"/proc/{holder.pid}/ns/net"
        wait_until(lambda: os.readlink(space) != os.readlink("/proc/self/ns/net"), "no second namespace", 5)
        self.prefix = ["nsenter", f"--net={space}"]
        shell(f"ip link add name near type veth peer name far netns {holder.pid}; "
              f"ip addr add {self.CLUSTER_IP}/24 dev near; ip link set near gso_max_size 1500 up")
        shell("ip link set lo up; ip addr add 10.77.0.2/24 dev far; ip link set far gso_max_size 1500 up", self.prefix)

    def limit(self, down_mbit=None, up_mbit=None):
        for device, mbit, prefix in [("near", down_mbit, ()), ("far", up_mbit, self.prefix)]:
            if mbit:
                shell(f"tc qdisc replace dev {device} root tbf rate {mbit}mbit burst 32k latency 200ms", prefix)

    def megabytes(self):
        """Sent to the office, and from it."""
        counts = json.loads(shell("ip -s -j link show near"))[0]["stats64"]
        return counts["tx"]["bytes"] / 1e6, counts["rx"]["bytes"] / 1e6


def own_network():
    """Moves this process into a network namespace of its own, so that nothing of the machine's is touched."""
    import ctypes

    user, group, new_network, new_user = os.getuid(), os.getgid(), 0x40000000, 0x10000000
    need(ctypes.CDLL(None).unshare(new_network | (new_user if user else 0)) == 0, "no network namespace can be made")
    if user:
        for name, text in [("setgroups", "deny"), ("uid_map", f"0 {user} 1"), ("gid_map", f"0 {group} 1")]:
            Path("/proc/self", name).write_text(text)
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    shell("ip link set lo up")
