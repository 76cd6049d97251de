"""A temporary folder with the example town, and a cluster of agents on loopback.

Ports are taken from $PORTS, as FIRST-LAST, if that is set.
"""

import atexit
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import suppress
from pathlib import Path

BINARY = os.path.abspath(os.environ["TIDEWARP"])
CONTROL = "--control" in sys.argv
STARTED = []


def verdict(code, text):
    print(text, flush=True)
    sys.exit(code)


def enter():
    """Goes into a fresh folder. It is removed at the end, and all that was started is ended."""
    folder = tempfile.mkdtemp()
    os.chdir(folder)

    def leave():
        for process in STARTED:
            kill(process)
        os.chdir("/")
        if not os.environ.get("KEEP"):
            shutil.rmtree(folder, ignore_errors=True)

    def fail(*error):
        traceback.print_exception(*error)
        print(f"the situation did not come about: {error[1]!r}", flush=True)
        leave()
        os._exit(2)

    atexit.register(leave)
    sys.excepthook = fail
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    return Path(folder)


def call(*words, timeout=170):
    return subprocess.run([BINARY, *map(str, words)], capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL, check=False)


def must(*words, **options):
    done = call(*words, **options)
    if done.returncode:
        raise RuntimeError(f"{' '.join(map(str, words))} exited with {done.returncode}: {done.stderr[-500:]}")
    return done


def start(*words, log="started.log"):
    with open(log, "a") as out:
        command = [BINARY, *map(str, words)]
        STARTED.append(subprocess.Popen(command, stdout=out, stderr=out, stdin=subprocess.DEVNULL, start_new_session=True))
    return STARTED[-1]


def kill(process):
    if process.poll() is None:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def read(path):
    return json.loads(Path(path).read_text())


def last_line(done):
    return (done.stderr.strip().splitlines() or [""])[-1]


def wait_for(what, look, seconds=60, interval=0.02):
    limit = time.monotonic() + seconds
    while not (found := look()):
        if time.monotonic() > limit:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(interval)
    return found


def free_ports(count):
    """The first of so many in a row."""
    low, high = map(int, os.environ.get("PORTS", "20000-32000").split("-"))
    for _ in range(200):
        first = random.SystemRandom().randrange(low, high - count)
        with suppress(OSError):
            for port in range(first, first + count):
                with socket.socket() as trial:
                    trial.bind(("127.0.0.1", port))
            return first
    raise RuntimeError("no free ports")


class Cluster:
    def __init__(self, machines=3, options=(), name="cluster"):
        self.folder, first = Path(name).absolute(), free_ports(3 * machines)
        self.folder.mkdir()
        self.keys = self.folder / "keys"
        must("credentials", self.keys)
        self.hosts = [f"127.0.0.1:{first + 3 * number}" for number in range(machines)]
        self.options, self.agents = list(options), [None] * machines
        self.reach = ["--cluster", ",".join(f"https://{host}" for host in self.hosts), "--credentials", str(self.keys)]
        self.switch_on()

    def start(self, number):
        line = ["agent", "--hosts", ",".join(self.hosts), "--address", self.hosts[number], "--credentials", self.keys]
        own = ["--data", self.folder / f"data{number}", "--cores", 1, *self.options]
        self.agents[number] = start(*line, *own, log=self.folder / f"agent{number}.log")

    def switch_on(self):
        for number, agent in enumerate(self.agents):
            if agent is None or agent.poll() is not None:
                self.start(number)
        wait_for("the cluster", lambda: call("runs", *self.reach, "--wait", "5s").returncode == 0, 90)

    def switch_off(self):
        for agent in self.agents:
            kill(agent)

    def runs(self):
        return json.loads(must("runs", "--json", *self.reach).stdout)
