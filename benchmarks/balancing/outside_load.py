"""Halves the speed of a tenth of a local run's workers, by making each share one core with a busy loop."""

import contextlib
import json
import os
import subprocess
import time
import urllib.error
import urllib.request


def live_gvt(folder):
    try:
        cluster = json.loads((folder / "cluster.json").read_text())
        url = cluster["machines"][0]["run_url"] + "/overview"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {cluster['token']}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=2) as answer:
            return json.load(answer)["gvt"]
    except (OSError, urllib.error.URLError):
        return 0  # The run has not begun.


@contextlib.contextmanager
def slowing_a_tenth(run, folder, from_gvt):
    """Waits until the run reaches a virtual time, and then keeps up the load until the block is left."""
    while live_gvt(folder) < from_gvt:
        if run.poll() is not None:
            raise SystemExit("the run ended before it could be slowed")
        time.sleep(0.05)
    machines = json.loads((folder / "cluster.json").read_text())["machines"]
    workers = [pid for machine in machines for pid in machine["worker_pids"]]
    spinners = []
    try:
        for worker, core in zip(workers[3::10], sorted(os.sched_getaffinity(0))):
            os.sched_setaffinity(worker, {core})
            spinners.append(subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]))
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
            spinner.wait()
