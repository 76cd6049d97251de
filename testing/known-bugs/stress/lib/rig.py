"""A small cluster of real agents on loopback, for the reproducers beside this folder."""
import http.client
import json
import os
import random
import resource
import shutil
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

TIDEWARP = os.environ["TIDEWARP"]
CONTROL = "--control" in sys.argv
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def phold(lps=100, end=2_000_000, rows=False, seed=1, **keys):
    more = "".join(f"{key} = {value}\n" for key, value in keys.items())
    return f'model = "phold"\nseed = {seed}\n[phold]\nlps = {lps}\nend = {end}\n{more}' + ('[output]\ntables = ["events"]\n' if rows else "")


ENDLESS = phold(8192, 10**15, work_ns=20_000)


def conclude(code, line):
    print(line, flush=True)
    sys.exit(code)


def wait_for(look, seconds, pause=0.1):
    deadline = time.monotonic() + seconds
    while not (seen := look()) and time.monotonic() < deadline:
        time.sleep(pause)
    return seen


def mib(pid, field="VmHWM"):
    try:
        return int(Path(f"/proc/{pid}/status").read_text().split(field + ":")[1].split()[0]) >> 10
    except (OSError, IndexError):
        return 0


def children(pid):
    found = []
    for task in Path(f"/proc/{pid}/task").glob("*"):
        try:
            found += map(int, (task / "children").read_text().split())
        except OSError:
            pass
    return found


def free_port(ips=("127.0.0.1",), count=3):
    """The first of some free ports in a row. $PORTS may give a range, as LOW-HIGH."""
    low, high = map(int, os.environ.get("PORTS", "25000-25990").split("-"))
    while True:
        port = random.randrange(low, high)
        try:
            for ip in ips:
                for step in range(count):
                    with socket.socket() as probe:
                        probe.bind((ip, port + step))
            return port
        except OSError:
            pass


def seconds(count):
    return {"secs": int(count), "nanos": int(count % 1 * 1e9)}


def submission(text, settings=None, overrides=(), files=None):
    scenario = {"model": text.split('"')[1], "file": "scenario.toml", "text": text, "overrides": list(overrides), "files": files or {}}
    return json.dumps({"scenario": scenario, "settings": settings or {}}).encode()


class Cluster:
    """With `restart`, an agent that dies is started again, as systemd would. One whose family passes `cap_mib` is killed."""

    def __init__(self, machines=3, flags=(), restart=False, cap_mib=3000, env=None, cores=1, wrap=(), limits=None):
        self.folder = Path(tempfile.mkdtemp())
        self.ips = [f"127.{net}.{sub}.{n + 1}" for net, sub in [random.sample(range(2, 250), 2)] for n in range(machines)]
        self.port = free_port(self.ips)
        self.flags, self.restart, self.cap_mib, self.cores, self.wrap = list(flags), restart, cap_mib, cores, list(wrap)
        self.env, self.limits = {**os.environ, **(env or {})}, limits or {}
        self.agents, self.deaths, self.capped, self.lock = {}, [], [], threading.Lock()
        self.keys = self.folder / "keys"
        self.url = ",".join(f"https://{ip}:{self.port}" for ip in self.ips[:3])

    def __enter__(self):
        subprocess.run([TIDEWARP, "credentials", self.keys], check=True, capture_output=True)
        self.token = (self.keys / "token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=self.keys / "ca.crt")
        self.start_all()
        threading.Thread(target=self.keep, daemon=True).start()
        if not self.formed(90):
            print(self.log()[-2000:])
            self.__exit__()
            conclude(2, "the cluster did not form")
        return self

    def __exit__(self, *_):
        self.kill_all()
        time.sleep(0.3)
        shutil.rmtree(self.folder, ignore_errors=True)

    def formed(self, limit):
        return wait_for(lambda: all(self.ask("GET", "/runs", ip=ip)[0] == 200 for ip in self.ips), limit)

    def start(self, ip):
        limits = [f"--{name}={value}" for name, value in self.limits.items()]
        command = [*self.wrap, "prlimit", "--core=0", *limits, TIDEWARP, "agent", "--hosts", ",".join(self.ips), "--address", ip,
                   "--port", str(self.port), "--data", self.folder / ip, "--credentials", self.keys,
                   *(["--cores", str(self.cores)] if self.cores else []), *self.flags]
        with open(self.folder / f"{ip}.log", "a") as log:
            self.agents[ip] = subprocess.Popen(command, stdout=log, stderr=log, env=self.env)

    def start_all(self):
        with self.lock:
            for ip in self.ips:
                self.start(ip)

    def kill(self, ip):
        with self.lock:
            agent = self.agents.pop(ip)
            agent.kill()
            agent.wait()

    def kill_all(self):
        with self.lock:
            for agent in self.agents.values():
                agent.kill()
            while self.agents:
                self.agents.popitem()[1].wait()

    def keep(self):
        while True:
            with self.lock:
                for ip, agent in list(self.agents.items()):
                    if self.cap_mib and (held := sum(mib(pid, "RssAnon") for pid in [agent.pid, *children(agent.pid)])) > self.cap_mib:
                        self.capped.append((ip, mib(agent.pid), held))
                        agent.kill()
                        agent.wait()
                    if agent.poll() is not None:
                        self.deaths.append((ip, agent.returncode))
                        self.start(ip) if self.restart else self.agents.pop(ip)
            time.sleep(0.1 if len(self.ips) < 10 else 1)

    def log(self, ip=None):
        return "".join((self.folder / f"{it}.log").read_text(errors="replace") for it in ([ip] if ip else self.ips))

    def ask(self, method, path, body=None, ip=None, seconds=10, token=None, headers=None):
        """The status, or 0 if there was no answer, and the body."""
        connection = http.client.HTTPSConnection(ip or self.ips[0], self.port, context=self.tls, timeout=seconds)
        try:
            body = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
            connection.request(method, path, body, {"Authorization": f"Bearer {token or self.token}", "Content-Type": "application/json", **(headers or {})})
            answer = connection.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if "json" in answer.getheader("Content-Type", "") and text else text
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def get(self, path, **options):
        status, body = self.ask("GET", path, **options)
        return body if status == 200 else {}

    def submit(self, run, text, settings=None, overrides=(), **options):
        return self.ask("PUT", f"/runs/{run:016x}", submission(text, settings, overrides), **options)

    def status(self, run, **options):
        return self.get(f"/runs/{run:016x}", **options)

    def ended(self, run, limit, pause=0.1):
        wait_for(lambda: self.status(run).get("state") in ("finished", "stopped"), limit, pause)
        return self.status(run)

    def cancel(self, run, **options):
        return self.ask("POST", f"/runs/{run:016x}/cancel", **options)

    def coordinator(self):
        return wait_for(lambda: self.get("/agent").get("coordinator"), 20).split(":")[0]

    def command(self, *words, limit=120):
        return subprocess.run([TIDEWARP, *map(str, words)], env={**self.env, "TIDEWARP_CREDENTIALS": str(self.keys)},
                              cwd=self.folder, capture_output=True, text=True, timeout=limit, check=False)

    def start_bystander(self, settings=None):
        """Another user's run, number 1."""
        if self.submit(1, ENDLESS, settings, seconds=30)[0] != 204 or not wait_for(lambda: self.status(1).get("published_gvt"), 30):
            conclude(2, "the first run did not get going")

    def advances(self, run, limit):
        seen = set()
        def look():
            seen.update(self.status(run, ip=ip, seconds=3).get("published_gvt") for ip in self.ips[:3])
            return len(seen - {None}) > 2
        return wait_for(look, limit)
