"""A Tidewarp cluster within one machine. Each agent is the unchanged program, in a network namespace of its own.

Call `isolate()` first. It starts the script again in new network, mount and process namespaces, so no packet leaves,
no port can clash and no process outlives it. Needs iproute2, and root or user namespaces. Standard library only.
"""

import glob
import http.client
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from collections import namedtuple
from contextlib import suppress
from pathlib import Path

ROUTER = "198.18.0.254"
CONTROL = "--control" in sys.argv
now = time.monotonic
Answer = namedtuple("Answer", "status body headers")


def isolate():
    """Gives a fresh folder, which is removed at the end."""
    if "ISOLATED_IN" in os.environ:
        sys.excepthook = lambda *error: (sys.__excepthook__(*error), verdict(2, f"the situation did not come about: {error[1]!r}"))
        shell(f"ip link set lo up; ip address add {ROUTER}/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward")
        return Path(os.environ["ISOLATED_IN"])
    user = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
    unshare = ["unshare", *user, "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    if subprocess.run([*unshare, "true"], check=False).returncode:
        verdict(2, "the situation did not come about: no namespaces can be made here")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        # The shell is process 1, and reaps the orphans.
        command = [*unshare, "sh", "-c", '"$@"; exit $?', "sh", sys.executable, *sys.argv]
        code = subprocess.run(command, env={**os.environ, "ISOLATED_IN": folder}, check=False).returncode
        if keep := os.environ.get("KEEP_LOGS"):
            os.makedirs(keep, exist_ok=True)
            for log in Path(folder).glob("*.log"):
                shutil.copy(log, keep)
    sys.exit(code)


def verdict(code, evidence):
    print(evidence, flush=True)
    os._exit(int(code))


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


def poll(look, seconds, gap=0.05):
    """The first true value of `look()`, or None."""
    deadline = now() + seconds
    while not (found := look()):
        if now() > deadline:
            return None
        time.sleep(gap)
    return found


def need(what, look, seconds=60, gap=0.05):
    if found := poll(look, seconds, gap):
        return found
    raise TimeoutError(f"waited {seconds} s for {what}")


def phold(lps=64, end=20_000, work_ns=0, seed=1):
    keys = f"lps = {lps}, end = {end}, work_ns = {work_ns}, start_events = 2, lookahead = 100, mean_delay = 1000"
    return f'model = "phold"\nseed = {seed}\nphold = {{ {keys} }}\noutput.tables = ["events"]\n'


ENDLESS = phold(end=10**12, work_ns=2_000_000)


def seconds(amount):
    """A duration, as a run's settings want it."""
    return {"secs": int(amount), "nanos": int(amount % 1 * 1e9)}


def submission(text, settings):
    return {"scenario": {"model": "phold", "file": "s.toml", "text": text, "overrides": [], "files": {}}, "settings": settings}


def wrong_clock(offset):
    """The variables under which an agent's wall clock is off, by "-600" seconds or the like."""
    found = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
    if not found:
        verdict(2, "the situation did not come about: libfaketime is not installed")
    return {"LD_PRELOAD": found[0], "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}


class Machine:
    def __init__(self, number, folder, command):
        self.number, self.address = number, f"198.18.0.{number + 1}"
        self.name, self.url = f"{self.address}:7400", f"https://{self.address}:7400"
        self.data, self.log = folder / f"data{number}", folder / f"agent{number}.log"
        self.agent, self.variables = None, {}
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
        holder.stdout.readline()
        self.holder, self.network = holder.pid, os.readlink(f"/proc/{holder.pid}/ns/net")
        self.enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        self.command = [*command, "--data", self.data]
        shell(f"""
            ip link add name wire{number} type veth peer name eth0 netns {holder.pid}
            ip address add {ROUTER} peer {self.address} dev wire{number}; ip link set wire{number} up
            {" ".join(self.enter)} sh -ec 'ip link set lo up; ip address add {self.address} peer {ROUTER} dev eth0
                ip link set eth0 up; ip route add default via {ROUTER}'""")

    def __repr__(self):
        return f"m{self.number}"

    def start(self):
        with open(self.log, "a") as log:
            self.agent = subprocess.Popen(self.enter + self.command, stdout=log, stderr=log, env={**os.environ, **self.variables})
        need("an agent to start", lambda: self.agent.pid in self.pids() or self.agent.poll() is not None, gap=0.005)

    def is_up(self):
        return self.agent is not None and self.agent.poll() is None

    def pids(self, role=None):
        """`role` is "agent", "worker" or "etcd"."""
        found = []
        for name in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError, IndexError):
                if os.readlink(f"/proc/{name}/ns/net") == self.network and int(name) != self.holder:
                    words = Path(f"/proc/{name}/cmdline").read_text().split("\0")
                    if role is None or role == ("etcd" if words[0].endswith("etcd") else words[1]):
                        found.append(int(name))
        return found

    def signal(self, number, role=None):
        for pid in (pids := self.pids(role)):
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        return pids

    def pause(self):
        self.signal(signal.SIGSTOP)
        self.signal(signal.SIGSTOP)

    def wake(self):
        self.signal(signal.SIGCONT)

    def kill(self):
        need("a machine to die", lambda: not self.signal(signal.SIGKILL), gap=0.01)
        self.agent and self.agent.wait()

    def erase(self):
        shutil.rmtree(self.data, ignore_errors=True)

    def back_up(self, label="backup"):
        """Of a machine that is off or paused."""
        copy = self.data.with_name(f"{self.data.name}-{label}")
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(self.data, copy, ignore=lambda at, names: [n for n in names if Path(at).name == "etcd" and Path(at, n).is_dir()])
        return copy

    def restore(self, copy):
        self.erase()
        shutil.copytree(copy, self.data)

    def files(self, start=""):
        with suppress(FileNotFoundError):
            return sorted(name for name in os.listdir(self.data / "saved") if name.startswith(start))
        return []

    def catalog(self):
        """The bytes of its catalog's files. A cancel's reason is there as it was given."""
        while True:
            with suppress(FileNotFoundError):
                names = [name for name in self.files("catalog-") if len(name) == len("catalog-") + 16]
                return b"".join((self.data / "saved" / name).read_bytes() for name in names)


class Cluster:
    def __init__(self, folder, machines, hosts=None, zones="", options=(), start=True, own_etcd=False):
        """The first `hosts` machines are listed, and the rest join. Each letter of `zones` is one machine's."""
        self.folder, self.binary, self.keys, self.began = folder, os.environ["TIDEWARP"], folder / "keys", now()
        subprocess.run([self.binary, "credentials", self.keys], check=True, capture_output=True)
        os.environ["TIDEWARP_CREDENTIALS"] = str(self.keys)
        self.tls = ssl.create_default_context(cafile=self.keys / "ca.crt")
        self.tls.verify_flags = ssl.VERIFY_DEFAULT
        self.token = (self.keys / "token").read_text().strip()
        listed = ",".join(f"198.18.0.{number + 1}" for number in range(hosts or machines))
        command = [self.binary, "agent", "--hosts", listed, "--cores", "1", *options]
        self.etcd = None
        if own_etcd:
            self.start_empty_etcd()
            command += ["--etcd", f"http://{ROUTER}:2379"]
        self.machines = [Machine(n, folder, command + (["--zone", zones[n]] if zones else [])) for n in range(machines)]
        self.hosts, self.guests = self.machines[: hosts or machines], self.machines[hosts or machines :]
        if start:
            self.switch_on(*self.machines)
            self.await_ready()

    def start_empty_etcd(self):
        """The operator's, which no cut between machines touches."""
        if self.etcd:
            self.etcd.kill(), self.etcd.wait()
        shutil.rmtree(self.folder / "etcd", ignore_errors=True)
        url = f"http://{ROUTER}:2379"
        line = [os.environ["TIDEWARP_ETCD"], "--data-dir", self.folder / "etcd", "--listen-client-urls", url, "--advertise-client-urls", url]
        self.etcd = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def say(self, *words):
        print(f"{now() - self.began:6.1f}", *words, flush=True)

    def await_ready(self, seconds=90):
        """Until every agent that is up gives a complete list."""
        is_ready = lambda it: it.status == 200 and "tidewarp-incomplete" not in it.headers
        need("the cluster", lambda: all(is_ready(self.ask(m, "/runs")) and self.ask(m, "/health").status == 200 for m in self.up()), seconds)

    def await_members(self, seconds=60):
        """Until each host that should have a member of etcd has had the same one for two seconds."""
        voters = [] if self.etcd else self.hosts[: 5 if len(self.hosts) >= 5 else 3 if len(self.hosts) >= 3 else 1]
        members = lambda: [m.pids("etcd") for m in voters]
        return poll(lambda: all(before := members()) and not time.sleep(2) and members() == before, seconds)

    def runs_to_repair(self):
        for machine in self.up():
            answer = self.ask(machine, "/metrics")
            for line in answer.body.splitlines() if answer.status == 200 else []:
                if line.startswith(b"tidewarp_runs_to_repair "):
                    return int(line.split()[1])

    def await_repairs(self, seconds=60):
        need("the repairs", lambda: self.runs_to_repair() == 0, seconds, 0.2)

    def up(self):
        return [machine for machine in self.machines if machine.is_up()]

    def urls(self, machines=None):
        return ",".join(machine.url for machine in machines or self.machines)

    def named(self, name):
        return next((machine for machine in self.machines if name and machine.name in name), None)

    def coordinator(self, among=None, seconds=60):
        says_so = lambda m: self.named(self.ask(m, "/agent", timeout=1).body.get("coordinator")) is m and self.ask(m, "/health").status == 200
        return need("a coordinator", lambda: next(filter(says_so, among or self.up()), None), seconds)

    def connect(self, machine, timeout=4):
        return http.client.HTTPSConnection(machine.name, timeout=timeout, context=self.tls)

    def send(self, connection, path, method="GET", body=None, headers=None):
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", **(headers or {})}
        connection.request(method, path, None if body is None else json.dumps(body).encode(), headers)

    @staticmethod
    def receive(connection):
        response = connection.getresponse()
        content, headers = response.read(), {name.lower(): value for name, value in response.getheaders()}
        return Answer(response.status, json.loads(content) if "json" in headers.get("content-type", "") else content, headers)

    def ask(self, machine, path, method="GET", body=None, timeout=4):
        """One try. The status is 0 if there was no answer."""
        connection = self.connect(machine, timeout)
        try:
            self.send(connection, path, method, body)
            return self.receive(connection)
        except (OSError, http.client.HTTPException) as error:
            return Answer(0, {"error": repr(error)}, {})
        finally:
            connection.close()

    def insist(self, method, path, body=None, seconds=60, at=None):
        """Repeats a request until its answer is final."""
        ask = lambda: self.ask(random.choice(at or self.up()), path, method, body, 3 if method == "GET" else 45)
        return need(f"an answer to {method} {path}", lambda: (answer := ask()).status not in (0, 503) and answer, seconds)

    def get(self, path, seconds=60, at=None):
        return self.insist("GET", path, seconds=seconds, at=at).body

    def submit(self, text, run=None, at=None, **settings):
        run = run or f"{random.getrandbits(64):016x}"
        lineage = self.get("/lineage", at=at).decode()
        answer = self.insist("PUT", f"/runs/{run}?lineage={lineage}", submission(text, settings), at=at)
        assert answer.status == 204, answer
        return run

    def command(self, verb, run, at=None, **body):
        """A cancel or a resumption, dated as the documents ask."""
        after = self.get(f"/runs/{run}/cancels", at=at).decode()
        return self.insist("POST", f"/runs/{run}/{verb}?after={after}", body, at=at)

    def status(self, run, seconds=60, at=None):
        return self.get(f"/runs/{run}", seconds, at)

    def await_state(self, run, *states, seconds=60, at=None):
        return need(f"a run to be {states}", lambda: (it := self.status(run, at=at)).get("state") in states and it, seconds)

    def await_progress(self, run, seconds=60, at=None):
        rows = lambda: self.status(run, at=at)["tables"][0]["rows"]
        before = rows()
        need("the run to save more", lambda: rows() > before, seconds)

    def tidewarp(self, *arguments, timeout=120, on=None):
        line = [*(on.enter if on else []), self.binary, *map(str, arguments)]
        return subprocess.run(line, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout, check=False)

    def switch_on(self, *machines):
        for machine in machines:
            machine.start()

    def switch_off(self, *machines):
        for machine in machines:
            machine.signal(signal.SIGSTOP)
        for machine in machines:
            machine.kill()

    def cut(self, senders, receivers, both_ways=True):
        """Silently drops packets. Clients still reach every machine. Gives a function that heals the cut."""
        pairs = [(one, other) for one in senders for other in receivers]
        pairs += [pair[::-1] for pair in pairs if both_ways]
        priority = random.randrange(100, 30_000)
        rules = [f"from {one.address} to {other.address} blackhole priority {priority}" for one, other in pairs]
        apply = lambda verb: subprocess.run(["ip", "-force", "-batch", "-"], input="".join(f"rule {verb} {it}\n" for it in rules), text=True, check=False)
        apply("add")
        return lambda: apply("delete")
