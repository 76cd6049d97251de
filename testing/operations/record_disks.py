#!/usr/bin/env python3
"""Records what a release leaves on a cluster's disks, with and without changes of hosts, for test_released_disks.py.

    TIDEWARP=.tools/releases/211d5a8e PYTHONPATH=testing/blackbox testing/operations/record_disks.py testing/operations/disks/211d5a8e.tar.xz
"""

import base64
import json
import random
import sys
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path

from conftest import Cluster, Site, until

END = 2_000_000
WORK_NS = 10_000_000
KEY = base64.b64encode(b"/tidewarp/default/record").decode()
# Each list of hosts in turn, and whether etcd is the operator's. Machines 0 to 4 are up throughout.
CASES = {
    "unchanged": ([[0, 1, 2]], False),
    "unchanged-in-an-operators-etcd": ([[0, 1, 2]], True),
    "changed": ([[0, 1, 2], [0, 1, 3]], False),
    "changed-in-an-operators-etcd": ([[0, 1, 2], [0, 1, 3]], True),
    "changed-back": ([[0, 1, 2], [0, 1, 3], [0, 1, 2]], False),
    "offshoot": ([[0, 1, 2], [3, 4, 0]], False),
    "offshoot-in-an-operators-etcd": ([[0, 1, 2], [3, 4, 0]], True),
}
MACHINES = range(5)


def ask_etcd(url: str, verb: str, **fields: str) -> dict:
    request = urllib.request.Request(f"{url}/v3/kv/{verb}", json.dumps({"key": KEY, **fields}).encode())
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        return json.load(answer)


def make_runs(cluster: Cluster) -> list[dict]:
    """One of each kind. The last machine misses the deletion, the cancel and the hold."""
    runs = []

    def submit(kind: str, **settings: object) -> str:
        seed = random.randint(1, 3)
        runs.append({"kind": kind, "seed": seed, "id": cluster.submit(seed, end=END, **settings)})
        is_slow = "work_ns" in settings
        until("progress", lambda: (it := cluster.status(runs[-1]["id"])).get("events_committed") and (is_slow or it["state"] == "finished"))
        return runs[-1]["id"]

    submit("finished")
    held, deleted = submit("held"), submit("deleted", copies=3)
    stopped = submit("stopped", work_ns=WORK_NS, copies=len(MACHINES), patience={"secs": 1, "nanos": 0})
    cluster.kill(MACHINES[-1])
    until("the stop", lambda: cluster.status(stopped).get("state") == "stopped")
    cancelled = submit("cancelled", work_ns=WORK_NS)
    assert cluster.order(f"/runs/{cancelled}/cancel", "POST", {"reason": "lunch"}) == 204
    assert cluster.order(f"/runs/{held}/resume", "POST", {"settings": {"held": True}}) == 204
    assert cluster.order(f"/runs/{deleted}", "DELETE") == 204
    return runs


def record(site: Site, lists: list[list[int]], is_operators: bool) -> dict:
    etcd, runs = site.etcd() if is_operators else [], []
    for hosts in lists:
        cluster = site.cluster(hosts, *etcd).start(*MACHINES)
        cluster.await_one_coordinator()
        cluster.states()
        runs += make_runs(cluster)
        time.sleep(1)
        for run in runs:
            if run["kind"] != "deleted":
                status = until("a status", lambda run=run, cluster=cluster: cluster.status(run["id"]))
                run |= {key: status.get(key) for key in ("state", "reason", "events_committed")}
        cluster_id = cluster.headers["Tidewarp-Cluster"]
        cluster.kill()
    value = ask_etcd(etcd[1], "range")["kvs"][0]["value"] if etcd else None
    return {"network": site.network, "hosts": lists[-1], "id": cluster_id, "record": value, "runs": runs}


def main() -> None:
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        for name, (lists, is_operators) in CASES.items():
            with tempfile.TemporaryDirectory() as folder:
                site = Site(Path(folder))
                try:
                    (site.folder / "case.json").write_text(json.dumps(record(site, lists, is_operators), indent=1))
                finally:
                    for process in site.processes:
                        process.kill()
                        process.wait()
                for path in [site.folder / "case.json", *site.folder.glob("d?/saved*"), *site.folder.glob("d?/etcd/council")]:
                    archive.add(path, f"{name}/{path.relative_to(site.folder)}")


if __name__ == "__main__":
    main()
