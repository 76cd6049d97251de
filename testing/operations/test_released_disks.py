"""Disks that 211d5a8e wrote, as record_disks.py recorded them, open whole after the steps of the changelog."""

import fcntl
import json
import shutil
import tarfile
import tempfile
from pathlib import Path

import pytest
from conftest import scenario, until
from record_disks import CASES, END, MACHINES, ask_etcd

SAMPLE = Path(__file__).with_name("disks") / "211d5a8e.tar.xz"


@pytest.fixture
def case(site, name):
    """A cluster's id follows from its hosts' addresses, so only one test at a time can use a case."""
    with tarfile.open(SAMPLE) as archive:
        archive.extractall(site.folder, [it for it in archive if it.name.startswith(f"{name}/")])
    for path in (site.folder / name).iterdir():
        shutil.move(path, site.folder)
    case = json.loads((site.folder / "case.json").read_text())
    site.network = case["network"]
    with open(Path(tempfile.gettempdir()) / f"tidewarp-{site.network}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        case["options"] = site.etcd() if case["record"] else []
        if case["record"]:
            until("etcd", lambda: has_taken(case["options"][1], case["record"]))
        yield case
        for process in site.processes:
            process.kill()
            process.wait()


def has_taken(etcd, record):
    try:
        return ask_etcd(etcd, "put", value=record)
    except OSError:
        return False


def rows(site, seed):
    if not (site.folder / f"short-{seed}").exists():
        (site.folder / "short.toml").write_text(scenario(seed, end=END))
        site.run("run", "short.toml", "--sequential", "--no-report", "--out", f"short-{seed}")
    return site.run("follow", f"short-{seed}").stdout


def assert_is_whole(cluster, runs):
    site, kept = cluster.site, [it for it in runs if it["kind"] != "deleted"]
    assert cluster.states() == {it["id"]: it["state"] for it in kept}
    for run in kept:
        status = until("a status", lambda run=run: cluster.status(run["id"]))
        assert (status.get("reason"), status["events_committed"]) == (run["reason"], run["events_committed"])
    for run in runs:
        if run not in kept:
            assert cluster.order(f"/runs/{run['id']}", "GET") == 404
            continue
        if run["state"] == "stopped":
            assert cluster.order(f"/runs/{run['id']}/resume", "POST", {"settings": {"copies": 2}}) == 204
        assert site.run("follow", f"{cluster.url()}/runs/{run['id']}").stdout == rows(site, run["seed"])
    cluster.kill()
    cluster.options = [*cluster.options, "--keep", "1s"]
    cluster.start(*MACHINES)
    held = {it["id"] for it in kept if it["kind"] == "held"}
    until("--keep to delete all but the held runs", lambda: set(cluster.states()) <= held)
    assert set(cluster.states()) == held


@pytest.mark.parametrize("name", CASES)
def test_the_disks_open_whole(site, name, case):
    cluster = site.cluster(case["hosts"], *case["options"])
    if not name.startswith(("unchanged", "changed-back")):
        untouched = site.files(*(f"d{it}/saved" for it in MACHINES))
        for machine in MACHINES:
            cluster.boot(machine)
        for machine in MACHINES:
            assert cluster.agents.pop(machine).wait(60) == 2
            assert f"Add `--cluster-id {case['id']}`" in (site.folder / f"agent{machine}.log").read_text()
        assert site.files(*(f"d{it}/saved" for it in MACHINES)) == untouched
        cluster.options = [*cluster.options, "--cluster-id", case["id"]]
    cluster.start(*MACHINES).await_one_coordinator()
    assert cluster.identity() == case["id"]
    assert not list(site.folder.glob("d?/saved-*"))
    assert_is_whole(cluster, case["runs"])


@pytest.mark.parametrize("name", ["unchanged", "offshoot"])
def test_so_do_they_if_the_hosts_change_with_the_upgrade(site, name, case):
    cluster = site.cluster([4, 2, 1], "--cluster-id", case["id"]).start(*MACHINES)
    cluster.await_one_coordinator()
    assert_is_whole(cluster, case["runs"])


@pytest.mark.parametrize("name", ["changed", "offshoot"])
def test_so_do_they_if_another_cluster_adopts_them(site, name, case):
    cluster = site.cluster([4, 2, 1]).start(*MACHINES)
    cluster.await_one_coordinator()
    assert cluster.states() == {}
    cluster.run("adopt", "--from", case["id"])
    assert_is_whole(cluster, case["runs"])
