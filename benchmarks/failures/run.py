#!/usr/bin/env python3
"""Measures what each kind of fault costs a run, on real agents in network namespaces, and checks every digest.

A cost is the time of a run that met the fault, less the median of the calm runs that are played in between. The machines
share this one's cores, so losing one loses no speed. The faults last until the run ends.
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "testing/blackbox"))

from record.run import wait_for
from rig.cluster import Cluster

ISOLATED = "unshare --user --map-root-user --net --mount --pid --fork --kill-child --mount-proc".split()
MACHINES = 7
FAULT_AT_S = 3.0


class Scene:
    """A cluster in mid-run, and the means to harm it."""

    def __init__(self, cluster, stack):
        self.cluster, self.stack = cluster, stack
        self.coordinator = cluster.coordinator()
        self.victim = cluster.others(self.coordinator)[-1]

    def workers(self):
        """Trials too."""
        pid = self.victim.agent.pid
        found = []
        with suppress(OSError):
            children = [it for task in Path(f"/proc/{pid}/task").iterdir() for it in (task / "children").read_text().split()]
            found = [int(it) for it in children if Path(f"/proc/{it}/cmdline").read_text().endswith("worker\0")]
        return found

    def destroy(self, machine):
        """Nobody is told, as when the power goes."""
        self.stack.enter_context(self.cluster.cut([machine], self.cluster.others(machine)))
        self.cluster.switch_off(machine)

    def keep(self, harm):
        def repeat():
            while True:
                harm()

        threading.Thread(target=repeat, daemon=True).start()

    def starve(self, processes):
        def period():
            victims = processes()
            send(signal.SIGSTOP, victims)
            time.sleep(0.098)
            send(signal.SIGCONT, victims)
            time.sleep(0.002)

        self.keep(period)

    def starve_one_worker(self):
        worker = self.workers()[:1]
        self.starve(lambda: worker)

    def kill_every_worker(self):
        self.keep(lambda: (send(signal.SIGKILL, self.workers()), time.sleep(0.01)))


def send(number, processes):
    for process in processes:
        with suppress(ProcessLookupError):
            os.kill(process, number)


FAULTS = {
    "calm": lambda scene: None,
    "destroyed": lambda scene: scene.destroy(scene.victim),
    "coordinator-destroyed": lambda scene: scene.destroy(scene.coordinator),
    "worker-killed": lambda scene: send(signal.SIGKILL, scene.workers()[:1]),
    "worker-frozen": lambda scene: send(signal.SIGSTOP, scene.workers()[:1]),
    "worker-starved": Scene.starve_one_worker,
    "workers-starved": lambda scene: scene.starve(scene.workers),
    "machine-starved": lambda scene: scene.starve(lambda: [scene.victim.agent.pid, *scene.workers()]),
    "workers-die": Scene.kill_every_worker,
    "disk-hangs": lambda scene: (scene.victim.data / "hang").touch(),
    "joins": lambda scene: scene.cluster.add_machine(),
}


def play(options, fault):
    """Runs inside namespaces of its own. Prints the epochs' news, and last a line of JSON."""
    cluster = Cluster(options.program, options.inside, MACHINES, operators_etcd=False)
    wait_for("every agent", lambda: all(cluster.describe(it).get("coordinator") for it in cluster.machines))
    results = options.inside / "results"
    command = [options.program, "run", Path(__file__).with_name("steady.toml"), "--out", results, "--no-report"]
    command += ["--cluster", ",".join(cluster.api.agents), "--credentials", cluster.api.credentials]
    with ExitStack() as stack:
        scene, began = Scene(cluster, stack), time.monotonic()
        client = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        time.sleep(FAULT_AT_S + options.offset)
        struck = time.monotonic()
        FAULTS[fault](scene)
        for line in client.stdout:
            if ": epoch " in line and "epoch 1 began" not in line:
                print(f"    +{time.monotonic() - struck:.1f} s {line.split(': ', 1)[1]}", end="")
        summary = json.loads((results / "summary.json").read_text())
        print(json.dumps([time.monotonic() - began, summary["state"], summary["event_digest"]]), flush=True)
        os._exit(0)


def play_isolated(fault, offset, shim):
    with tempfile.TemporaryDirectory() as folder:
        inside = [sys.executable, *sys.argv, "--inside", folder, "--offset", str(offset), "--only", fault]
        environment = {**os.environ, "LD_PRELOAD": str(shim)}
        told = subprocess.run(ISOLATED + inside, check=True, stdout=subprocess.PIPE, text=True, env=environment)
    *news, last = told.stdout.splitlines()
    seconds, state, digest = json.loads(last)
    print(f"{fault}: {state} in {seconds:.1f} s", *news, sep="\n", flush=True)
    return seconds, (state, digest)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tidewarp")
    parser.add_argument("--only", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--offset", type=float, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        play(options, *options.only)

    os.environ.setdefault("TIDEWARP_ETCD", shutil.which("etcd") or str(ROOT / ".tools/etcd"))
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    times, answers = {fault: [] for fault in ["calm", *options.only]}, set()
    with tempfile.TemporaryDirectory() as folder:
        shim = Path(folder, "hang.so")
        subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, ROOT / "testing/blackbox/rig/hang.c"], check=True)
        for repeat in range(options.repeats):
            for fault, seconds in times.items():
                # Each repeat strikes at another point between two checkpoints.
                took, answer = play_isolated(fault, repeat / options.repeats, shim)
                seconds.append(took)
                answers.add(answer)
    calm = statistics.median(times["calm"])
    for fault, seconds in times.items():
        print(f"{fault:24}", *(f"{took - calm:+5.1f}" for took in seconds), "s")
    sys.exit(None if len(answers) == 1 else f"the runs differ: {answers}")


if __name__ == "__main__":
    main()
