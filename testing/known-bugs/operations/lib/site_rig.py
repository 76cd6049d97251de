"""Machines on loopback addresses, each an agent with a data folder, and an operator's commands."""

import http.client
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
import traceback
from contextlib import closing
from pathlib import Path

PROGRAM = os.path.abspath(os.environ["TIDEWARP"])
ETCD = os.path.abspath(os.environ["TIDEWARP_ETCD"])
CONTROL = "--control" in sys.argv


class NotReached(Exception):
    """The situation could not be brought about."""


def release(commit):
    path = Path(os.environ["TIDEWARP_RELEASES"], commit).absolute()
    return str(path / "tidewarp" if path.is_dir() else path)


def within(seconds, look):
    deadline = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return found


def until(what, look, seconds=60):
    if not (found := within(seconds, look)):
        raise NotReached(f"waited in vain for {what}")
    return found


def scenario(seed, work_ns=0, end=200_000_000, lps=256):
    keys = f"lps = {lps}, start_events = 2, end = {end}, work_ns = {work_ns}"
    return f'model = "phold"\nseed = {seed}\nphold = {{ {keys} }}\noutput.tables = ["events"]\n'


class Site:
    def __init__(self):
        self.folder = Path(tempfile.mkdtemp(prefix="site-"))
        self.processes, self.agents = [], {}
        self.network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.port = next(port for port in random.sample(range(24000, 24990, 10), 99) if self.is_free(port))
        self.env = {key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")}
        self.env |= {"TIDEWARP_ETCD": ETCD, "TIDEWARP_CREDENTIALS": str(self.folder / "keys")}
        self.run("credentials", "keys")
        self.trust("keys")

    def trust(self, keys):
        self.tls = ssl.create_default_context(cafile=self.folder / keys / "ca.crt")
        self.tls.check_hostname = False
        self.token = (self.folder / keys / "token").read_text().strip()

    def is_free(self, port):
        try:
            for offset in range(6):
                with socket.socket() as trial:
                    trial.bind((f"{self.network}.1", port + offset))
        except OSError:
            return False
        return True

    def address(self, machine):
        return f"{self.network}.{machine + 1}:{self.port}"

    def url(self, machine=None):
        return f"https://{self.address(min(self.agents) if machine is None else machine)}"

    def run(self, *words, program=PROGRAM, timeout=120):
        """Gives the exit code, or None if the time ran out, and all that the command printed."""
        process = subprocess.Popen([program, *map(str, words)], cwd=self.folder, env=self.env, text=True,
                                   stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        try:
            text = process.communicate(timeout=timeout)[0]
            return process.returncode, text
        except subprocess.TimeoutExpired:
            process.kill()
            return None, process.communicate()[0]

    def spawn(self, log, *words, program=PROGRAM, env={}):  # noqa: B006
        with open(self.folder / f"{log}.log", "a") as file:
            process = subprocess.Popen([program, *map(str, words)], cwd=self.folder, env=self.env | env,
                                       stdin=subprocess.DEVNULL, stdout=file, stderr=file)
        self.processes.append(process)
        return process

    def etcd(self, number=0):
        """Starts an operator's etcd, and gives the agents' option for it."""
        clients, peers = (f"http://{self.network}.{200 + number}:{self.port + offset}" for offset in (0, 1))
        urls = {"listen-client": clients, "advertise-client": clients, "listen-peer": peers, "initial-advertise-peer": peers}
        options = [f"--{name}-urls={url}" for name, url in urls.items()]
        self.etcd_process = self.spawn("etcd", *options, f"--initial-cluster=default={peers}", f"--data-dir=etcd{number}", program=ETCD)
        return ["--etcd", clients]

    def boot(self, machines, hosts, *options, program=PROGRAM, env={}, disk=None):  # noqa: B006
        for machine in machines:
            words = ["agent", "--hosts", ",".join(map(self.address, hosts)), "--address", self.address(machine)]
            words += ["--data", disk or f"d{machine}", "--cores", 1, "--parent", os.getpid(), *options]
            self.agents[machine] = self.spawn(f"agent{machine}", *words, program=program, env=env)

    def start(self, machines, hosts, *options, **more):
        self.boot(machines, hosts, *options, **more)
        for machine in machines:
            until("a list of runs", lambda: self.ask("/runs", machine=machine)[0] == 200)  # noqa: B023

    def kill(self, *machines):
        agents = [self.agents.pop(machine) for machine in machines or list(self.agents)]
        for agent in agents:
            agent.kill()
        for agent in agents:
            agent.wait()
        time.sleep(0.3)

    def erase(self, *machines):
        self.kill(*machines)
        for machine in machines:
            shutil.rmtree(self.folder / f"d{machine}")

    def ask(self, path, method="GET", body=None, machine=None):
        address = self.address(min(self.agents) if machine is None else machine)
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        try:
            with closing(http.client.HTTPSConnection(address, timeout=20, context=self.tls)) as link:
                link.request(method, path, None if body is None else json.dumps(body), headers)
                answer = link.getresponse()
                return answer.status, answer.read(), answer.headers
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error).encode(), {}

    def get(self, path, machine=None):
        status, text, _ = self.ask(path, machine=machine)
        return json.loads(text) if status == 200 else {}

    def order(self, path, method, body=None):
        def final():
            status = self.ask(path, method, body)[0]
            return status not in (None, 503) and status

        return until(f"an answer to {method} {path}", final)

    def try_to_submit(self, text, run, patience=30, **settings):
        files = {"model": "phold", "file": "s.toml", "text": text, "overrides": [], "files": {}}
        settings |= {"checkpoint_interval": {"secs": 0, "nanos": 300_000_000}, "patience": {"secs": patience, "nanos": 0}}
        return self.order(f"/runs/{run}", "PUT", {"scenario": files, "settings": settings})

    def submit(self, text, run=None, **settings):
        run = run or f"{random.getrandbits(64):016x}"
        if (status := self.try_to_submit(text, run, **settings)) != 204:
            raise NotReached(f"a submission got {status}")
        return run

    def status(self, run, machine=None):
        return self.get(f"/runs/{run}", machine)

    def await_state(self, run, state, seconds=60):
        return until(f"a run to be {state}", lambda: (it := self.status(run)).get("state") == state and it, seconds)

    def finished(self, text, **options):
        run = self.submit(text, **options)
        self.await_state(run, "finished")
        return run

    def parts(self, run, table="events"):
        """The saved parts, each with its `piece` and the machines that are its `holders`."""
        parts = until("the list of parts", lambda: self.get(f"/runs/{run}/tables/{table}/parts"))["parts"]
        machine = lambda url: int(url.split("/")[2].split(":")[0].split(".")[3]) - 1
        return [it | {"piece": it["url"].split("/")[-1], "holders": sorted(map(machine, it["urls"]))} for it in parts]

    def on_no_disk(self, parts):
        names = {path.name for path in self.folder.glob("d*/saved*/*")}
        return [part for part in parts if part["piece"] not in names]

    def coordinator(self):
        address = until("a coordinator", lambda: self.get("/agent").get("coordinator"))
        return int(address.split(":")[0].split(".")[3]) - 1

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        time.sleep(0.5)
        if os.environ.get("KEEP_FOLDER"):
            print("the files are in", self.folder)
            for etcd in [*self.folder.glob("d*/etcd"), *self.folder.glob("etcd?")]:
                shutil.rmtree(etcd, ignore_errors=True)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)


def main(story):
    """`story` gives whether the bug showed, and a line that says what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    site = Site()
    try:
        is_wrong, line = story(site)
        code = int(bool(is_wrong))
    except NotReached as problem:
        code, line = 2, f"could not bring the situation about: {problem}"
    except Exception as problem:  # noqa: BLE001
        traceback.print_exc()
        code, line = 2, f"could not bring the situation about: {problem!r}"
    finally:
        site.close()
    print(line)
    sys.exit(code)
