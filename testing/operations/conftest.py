"""An operator's site on loopback: machines with fixed addresses, disks that can be moved between them, and the command line."""

import hashlib
import http.client
import json
import os
import random
import shutil
import ssl
import subprocess
import time
from contextlib import closing
from pathlib import Path

import pytest
from record.spare_time import Limit

PROGRAM = os.path.abspath(os.environ["TIDEWARP"])
PROJECT = Path(__file__).resolve().parents[2]
ETCD = os.environ.get("TIDEWARP_ETCD", str(PROJECT / ".tools/etcd"))
RELEASES = Path(os.environ.get("TIDEWARP_RELEASES", PROJECT / ".tools/releases")).resolve()


def pytest_addoption(parser):
    parser.addoption("--shard", type=int, nargs=2, default=[1, 1], metavar=("K", "N"), help="every Nth test, from the Kth")


def pytest_collection_modifyitems(config, items):
    first, step = config.getoption("--shard")
    items[:] = items[first - 1 :: step]


def scenario(seed, work_ns=0, end=200_000_000):
    keys = f"lps = 256, start_events = 2, end = {end}, work_ns = {work_ns}"
    return f'model = "phold"\nseed = {seed}\nphold = {{ {keys} }}\noutput.tables = ["events"]\n'


def submission(seed, work_ns=0, end=200_000_000, **settings):
    files = {"model": "phold", "file": "s.toml", "text": scenario(seed, work_ns, end), "overrides": [], "files": {}}
    return {"scenario": files, "settings": settings | {"checkpoint_interval": {"secs": 0, "nanos": 200_000_000}}}


def until(what, look, seconds=120):
    limit = Limit(seconds)
    while not (found := look()):
        assert not limit.has_run_out(), f"waited in vain for {what}"
        time.sleep(0.1)
    return found


class Site:
    def __init__(self, folder):
        self.folder, self.processes = folder, []
        self.network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        self.environment = os.environ | {"TIDEWARP_ETCD": ETCD, "TIDEWARP_CREDENTIALS": str(folder / "keys")}
        self.run("credentials", "keys")
        self.tls = ssl.create_default_context(cafile=folder / "keys/ca.crt")
        self.token = (folder / "keys/token").read_text().strip()

    def note(self, text):
        with open(self.folder / "history.log", "a") as history:
            print(time.strftime("%T"), text, file=history)

    def address(self, machine):
        return f"{self.network}.{machine + 1}:7400"

    def run(self, *words, program=PROGRAM, code=0):
        options = {"cwd": self.folder, "env": self.environment, "capture_output": True, "text": True}
        ended = subprocess.run([program, *map(str, words)], timeout=300, check=False, **options)
        self.note(f"{words} gave {ended.returncode}: {ended.stdout[:1000]}{ended.stderr[-1000:]}")
        assert code in (None, ended.returncode), f"{words} gave {ended.returncode}: {ended.stderr}"
        return ended

    def spawn(self, log, *words, program=PROGRAM):
        with open(self.folder / f"{log}.log", "a") as file:
            options = {"cwd": self.folder, "env": self.environment, "stdout": file, "stderr": file}
            self.processes.append(subprocess.Popen([program, *map(str, words)], **options))
        return self.processes[-1]

    def etcd(self, machine=200, *more):
        clients, peers = (f"http://{self.network}.{machine}:{port}" for port in (2379, 2380))
        urls = {"listen-client": clients, "advertise-client": clients}
        urls |= {"listen-peer": peers, "initial-advertise-peer": peers}
        options = [f"--{name}-urls={url}" for name, url in urls.items()]
        self.spawn("etcd", *options, f"--initial-cluster=default={peers}", *more, program=ETCD)
        return ["--etcd", clients]

    def rows(self, seed):
        """Those of a sequential run, as a hash."""
        if not (self.folder / f"sequential-{seed}").exists():
            self.run("run", self.scenario(seed), "--sequential", "--no-report", "--out", f"sequential-{seed}")
        return hash(self.run("follow", f"sequential-{seed}").stdout)

    def scenario(self, seed, work_ns=0):
        path = self.folder / f"{seed}-{work_ns}.toml"
        path.write_text(scenario(seed, work_ns))
        return path

    def files(self, *folders):
        paths = [path for folder in folders for path in (self.folder / folder).rglob("*") if path.is_file()]
        return {str(path): hashlib.sha1(path.read_bytes()).hexdigest() for path in paths}

    def cluster(self, hosts, *options, program=PROGRAM):
        return Cluster(self, hosts, options, program)


class Cluster:
    def __init__(self, site, hosts, options, program):
        self.site, self.hosts, self.options, self.program, self.agents = site, hosts, options, program, {}

    def boot(self, machine, disk=None):
        hosts, disk = ",".join(map(self.site.address, self.hosts)), disk or f"d{machine}"
        words = ["agent", "--hosts", hosts, "--address", self.site.address(machine), "--data", disk]
        words += ["--cores", 1, "--parent", os.getpid(), *self.options]
        self.site.note(f"{self.program} {words}")
        self.agents[machine] = self.site.spawn(f"agent{machine}", *words, program=self.program)

    def start(self, *machines):
        for machine in machines or self.hosts:
            self.boot(machine)
        until("a list of runs", lambda: self.ask("/runs")[0] == 200)
        return self

    def await_one_coordinator(self):
        def named(machine):
            status, text = self.ask("/agent", machine=machine)
            return status == 200 and self.ask("/health", machine=machine)[0] == 200 and json.loads(text)["coordinator"]

        until("one coordinator", lambda: len(names := set(map(named, self.agents))) == 1 and all(names))

    def kill(self, *machines):
        agents = [self.agents.pop(machine) for machine in machines or list(self.agents)]
        self.site.note(f"kill {machines or 'all'}")
        for agent in agents:
            agent.kill()
        for agent in agents:
            agent.wait()
        time.sleep(0.5)

    def ask(self, path, method="GET", body=None, token=None, machine=None):
        address = self.site.address(random.choice(list(self.agents)) if machine is None else machine)
        headers = {"Authorization": f"Bearer {token or self.site.token}", "Content-Type": "application/json"}
        try:
            with closing(http.client.HTTPSConnection(address, timeout=30, context=self.site.tls)) as link:
                link.request(method, path, None if body is None else json.dumps(body), headers)
                answer = link.getresponse()
                status, text, self.headers = answer.status, answer.read(), answer.headers
        except (OSError, http.client.HTTPException) as error:
            status, text = None, repr(error)
        self.site.note(f"{method} {address}{path} gave {status}: {text[:300]}")
        return status, text

    def order(self, path, method, body=None, token=None):
        def final():
            status, _ = self.ask(path, method, body, token)
            return status not in (None, 503) and status

        return until(f"an answer to {method} {path}", final)

    def run(self, *words, **options):
        urls = ",".join(f"https://{self.site.address(machine)}" for machine in self.agents)
        return self.site.run(*words, "--cluster", urls, **{"program": self.program} | options)

    def url(self):
        return f"https://{self.site.address(min(self.agents))}"

    def submit(self, seed, run=None, **options):
        run = run or f"{random.getrandbits(64):016x}"
        assert self.order(f"/runs/{run}", "PUT", submission(seed, **options)) == 204
        return run

    def status(self, run):
        status, text = self.ask(f"/runs/{run}")
        return json.loads(text) if status == 200 else {}

    def finished(self, seed, **options):
        run = self.submit(seed, **options)
        until("a run's end", lambda: self.status(run).get("state") == "finished")
        return run

    def begun(self, seed, **options):
        run = self.submit(seed, work_ns=150_000, **options)
        until("a checkpoint", lambda: self.status(run).get("published_gvt"))
        return run

    def cancelled(self, seed):
        run = self.begun(seed)
        assert self.order(f"/runs/{run}/cancel", "POST", {"reason": "lunch"}) == 204
        return run

    def states(self):
        until("a complete list", lambda: self.run("runs", code=None).returncode == 0)
        runs = until("the list", lambda: (answer := self.ask("/runs"))[0] == 200 and answer[1])
        return {it["run"]: it["state"] for it in json.loads(runs)}

    def gives(self, run, seed):
        return hash(self.site.run("follow", f"{self.url()}/runs/{run}").stdout) == self.site.rows(seed)

    def identity(self):
        until("an answer", lambda: self.ask("/agent")[0] == 200)
        return self.headers["Tidewarp-Cluster"]

    def with_hosts(self, hosts):
        """The same cluster after a change of hosts, with no agent started. Its first disk shows its id."""
        if "--cluster-id" in self.options:
            return self.site.cluster(hosts, *self.options)
        [label] = self.site.folder.glob(f"d{self.hosts[0]}/saved/cluster-*")
        return self.site.cluster(hosts, *self.options, "--cluster-id", label.name.removeprefix("cluster-"))

    def foreign(self):
        return until("foreign runs", lambda: (answer := self.ask("/foreign"))[0] == 200 and json.loads(answer[1]))


@pytest.fixture
def site(tmp_path):
    site = Site(tmp_path)
    yield site
    for process in site.processes:
        process.kill()
        process.wait()
    # Each member reserves over 100 MB.
    for etcd in list(tmp_path.glob("**/*etcd/")):
        shutil.rmtree(etcd, ignore_errors=True)
    assert not [log for log in tmp_path.glob("*.log") if "panicked" in log.read_text()]


def release(commit):
    program = RELEASES / commit
    return str(program) if program.exists() else pytest.skip(f"scripts/releases.sh has not built {commit}")


@pytest.fixture
def earlier():
    return release("9ef12375")


@pytest.fixture(params=["9ef12375", "ca1633c"])
def any_earlier(request):
    return release(request.param)


@pytest.fixture(params=["own etcd", "operator's etcd"])
def etcd(request, site):
    return [] if request.param == "own etcd" else site.etcd()
