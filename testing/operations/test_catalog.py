"""The list of runs, when it is long, when few disks have its last changes, and when old runs are deleted by age."""

import json
import shutil
import time

from conftest import submission, until


def lose_the_operators_etcd(site):
    for process in site.processes:
        process.kill()
        process.wait()
    shutil.rmtree(site.folder / "default.etcd")
    site.etcd()


def is_denied(cluster, run, seconds):
    """Whether any answer in that time is sure that there is no such run."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        listed = cluster.run("runs", code=None)
        if cluster.ask(f"/runs/{run}")[0] == 404 or listed.returncode == 0 and run not in listed.stdout:
            return True
    return False


def test_a_run_that_unlisted_machines_took_alone_is_not_denied(site):
    cluster = site.cluster([0, 1], *site.etcd()).start(0, 1, 2, 3)
    cluster.finished(1, copies=4)
    cluster.kill(0, 1)
    run, deadline = "00000000000000aa", time.monotonic() + 30
    while (status := cluster.ask(f"/runs/{run}", "PUT", submission(2))[0]) != 204 and time.monotonic() < deadline:
        assert status in (None, 410, 503)
    cluster.kill()
    lose_the_operators_etcd(site)
    assert not (status == 204 and is_denied(cluster.start(0, 1), run, 20))


def test_an_old_disk_that_missed_hundreds_of_changes_gives_no_old_answer(site, etcd):
    cluster = site.cluster([0, 1, 2], *etcd).start()
    deleted, cancelled = cluster.finished(1), cluster.begun(2)
    cluster.kill(2)
    shutil.copytree(site.folder / "d2/saved", site.folder / "old")
    assert cluster.order(f"/runs/{cancelled}/cancel", "POST", {"reason": "lunch"}) == 204
    cluster.run("delete", deleted)
    runs = [cluster.submit(3, end=1000) for _ in range(140)]
    expected = {cancelled: "stopped"} | dict.fromkeys(runs, "finished")
    until("their ends", lambda: cluster.states() == expected)
    cluster.start(2)
    for victims in [(0,), (0, 1)]:
        cluster.kill(*victims, 2)
        shutil.rmtree(site.folder / "d2/saved")
        shutil.copytree(site.folder / "old", site.folder / "d2/saved")
        cluster.boot(2)
        if not cluster.agents.keys() - {2}:
            cluster.boot(1)
        assert not is_denied(cluster, runs[0], 10)
        assert cluster.order(f"/runs/{deleted}", "GET") == 404
        assert until("a status", lambda: cluster.status(cancelled))["state"] == "stopped"
        cluster.start(0)
    assert list(cluster.states().items()) == list(expected.items())


def test_pages_give_every_run_once_though_their_ends_are_deleted(site):
    cluster = site.cluster([0, 1, 2]).start()
    runs, found, after = [cluster.submit(1, end=1000) for _ in range(11)], [], ""
    until("their ends", lambda: set(cluster.states().values()) == {"finished"})
    while after is not None:
        status, text = cluster.ask(f"/runs?limit=3{after}")
        assert status == 200
        found += [it["run"] for it in json.loads(text)]
        after = cluster.headers["Tidewarp-Next"] and f"&after={cluster.headers['Tidewarp-Next']}"
        cluster.run("delete", found[-1])
    assert found == runs


def test_keep_deletes_only_runs_that_finished_long_enough_ago(site):
    cluster = site.cluster([0, 1, 2], "--keep", "20s").start()
    cancelled, resumed = cluster.cancelled(1), cluster.submit(2, work_ns=15_000, end=60_000_000, runs_at_once=1)
    assert cluster.order(f"/runs/{resumed}/cancel", "POST", {"reason": "lunch"}) == 204
    old = cluster.finished(3)
    until("the old run to go", lambda: cluster.ask(f"/runs/{old}")[0] == 404)
    assert cluster.order(f"/runs/{resumed}/resume", "POST", {}) == 204
    until("its end", lambda: cluster.status(resumed).get("state") == "finished")
    assert not is_denied(cluster, resumed, 10)
    assert cluster.states()[cancelled] == "stopped"


def test_keep_spares_the_runs_that_an_upgrade_or_an_adoption_has_just_brought(site, earlier):
    cluster = site.cluster([0, 1, 2], program=earlier).start()
    run = cluster.finished(1)
    cluster.kill()
    cluster = site.cluster([0, 1, 2], "--keep", "30d").start()
    assert not is_denied(cluster, run, 15)
    cluster.kill()
    other = site.cluster([5, 6, 7], "--keep", "30d").start(5, 6, 7, 0, 1, 2)
    until("the disks", lambda: len(other.foreign()[0]["machines"]) == 3)
    other.run("adopt", "--from", other.foreign()[0]["from"])
    assert not is_denied(other, run, 15) and other.gives(run, 1)


def test_runs_outlive_every_copy_of_the_catalog(site, etcd):
    cluster = site.cluster([0, 1, 2], *etcd).start()
    finished, unfinished = cluster.finished(1), cluster.begun(2)
    cluster.kill()
    for path in site.folder.glob("d?/saved/catalog-*"):
        path.write_text("not what it was")
    assert list(cluster.start().states()) == [finished, unfinished]
    assert cluster.gives(finished, 1) and cluster.gives(unfinished, 2)
