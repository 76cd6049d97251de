"""Changes of hosts, held against a model of the runs that should exist."""

import json
import os
import random
import re
import shutil
import time

import pytest
from conftest import submission, until

MACHINES = range(7)
SEEDS = range(*map(int, os.environ.get("TIDEWARP_HOST_SEEDS", "1,3").split(",")))


class Model:
    def __init__(self):
        self.kept, self.deleted = {}, set()

    def work(self, cluster, draws):
        for seed in draws.sample([1, 2, 3], 2):
            self.kept[cluster.finished(seed, copies=3)] = seed
        run = draws.choice(list(self.kept))
        assert cluster.order(f"/runs/{run}", "DELETE") == 204
        del self.kept[run]
        self.deleted.add(run)

    def check(self, cluster):
        assert set(cluster.states()) == set(self.kept)
        assert all(cluster.order(f"/runs/{run}", "GET") == 404 for run in self.deleted)


def declare_the_awaited_dead(cluster, model):
    """The list may wait only for machines that are off."""
    off = {cluster.site.address(machine) for machine in MACHINES if machine not in cluster.agents}

    def awaited():
        return set(re.findall(r"[\d.]+:\d+", cluster.headers.get("Tidewarp-Incomplete", "")))

    until("the machines that are up to be heard", lambda: cluster.ask("/runs")[0] == 200 and awaited() <= off)
    if dead := sorted(awaited()):
        model.kept[run := cluster.finished(1, copies=3)] = 1
        assert cluster.order(f"/runs/{run}/resume", "POST", {"dead": dead}) == 204


def next_hosts(draws, lists, with_disks):
    """They include most of the last, and most have the cluster's disks. They are often an earlier list."""
    while True:
        hosts = draws.choice(lists) if draws.random() < 0.3 else draws.sample(MACHINES, draws.randint(3, 5))
        if 2 * len(set(hosts) & with_disks) > len(hosts) and 2 * len(set(hosts) & set(lists[-1])) > len(lists[-1]):
            return hosts


@pytest.mark.parametrize("seed", SEEDS)
def test_a_cluster_keeps_its_id_its_runs_and_its_deletions(site, seed, etcd):
    draws, model, lists = random.Random(seed), Model(), [[0, 1, 2]]
    cluster, with_disks = site.cluster(lists[0], *etcd).start(*range(5)), set(range(5))
    first = cluster.identity()
    for _ in range(5):
        model.work(cluster, draws)
        cluster.kill()
        lists.append(hosts := next_hosts(draws, lists, with_disks))
        cluster = site.cluster(hosts, *etcd, "--cluster-id", first)
        for machine in draws.sample(MACHINES, len(MACHINES)):
            if machine in hosts or draws.random() < 0.4:
                cluster.boot(machine)
                time.sleep(draws.choice([0, 0, 1]))
        with_disks |= set(cluster.agents)
        cluster.await_one_coordinator()
        declare_the_awaited_dead(cluster, model)
        model.check(cluster)
        assert cluster.identity() == first
    for machine in set(MACHINES) - set(cluster.agents):
        cluster.boot(machine)
    cluster.await_one_coordinator()
    model.check(cluster)
    for run, rows in model.kept.items():
        assert cluster.order(f"/runs/{run}/resume", "POST", {}) == 204
        assert cluster.gives(run, rows)
    until("no foreign run", lambda: cluster.ask("/foreign") == (200, b"[]"))
    until("every deletion", lambda: not [it for run in model.deleted for it in site.folder.glob(f"d?/saved*/{run}-*")])


def test_a_cluster_cannot_leave_its_etcd_so_no_record_is_left_behind(site):
    etcd = site.etcd()
    cluster = site.cluster([0, 1, 2], *etcd).start()
    old, first = cluster.finished(1, copies=3), cluster.identity()
    cluster.kill()
    for hosts, options in [([0, 1, 2], []), ([0, 1, 3], []), ([0, 1, 2], [*etcd, "--etcd-name", "other"])]:
        refused = site.cluster(hosts, *options, "--cluster-id", first)
        refused.boot(0)
        assert refused.agents[0].wait(60) == 2
        assert f"tidewarp adopt --from {first}" in (site.folder / "agent0.log").read_text().splitlines()[-1]

    other = site.cluster([0, 1, 2]).start()
    other.run("adopt", "--from", first)
    new = other.finished(2, copies=3)
    other.run("delete", old)
    assert other.identity() != first
    other.kill()
    shutil.rmtree(site.folder / "d0")
    assert list(cluster.start().states()) == [old] and cluster.gives(old, 1)
    assert {it["run"]: it["adoption"] for it in cluster.foreign()} == {new: "waiting", old: "deleted_there"}


def test_a_deletion_holds_when_all_the_new_hosts_have_missed_it(site):
    cluster = site.cluster([0, 1, 2]).start(*range(5))
    cluster.await_one_coordinator()
    kept, deleted = (cluster.finished(seed, copies=3) for seed in (1, 2))
    cluster.kill(3, 4)
    cluster.run("delete", deleted)
    cluster.kill()
    assert list(cluster.with_hosts([3, 4, 5]).start(*range(6)).states()) == [kept]


def test_hosts_that_lose_their_disks_after_a_change_learn_the_cluster_from_its_other_machines(site, etcd):
    cluster = site.cluster([0, 1], *etcd).start(*range(4))
    cluster.await_one_coordinator()
    run, first = cluster.finished(1, copies=4), cluster.identity()
    cluster.kill()
    cluster = cluster.with_hosts([1, 0]).start(*range(4))
    cluster.await_one_coordinator()
    cluster.kill(0, 1)
    for host in cluster.hosts:
        shutil.rmtree(site.folder / f"d{host}")
        cluster.boot(host)
    cluster.await_one_coordinator()
    assert list(cluster.states()) == [run] and cluster.gives(run, 1)
    assert cluster.identity() == first


def test_an_id_that_the_last_release_let_be_used_again_keeps_its_later_run(site, earlier):
    """Machine 3 has the deletion of the first run with that id, and machine 4 has missed another."""
    cluster = site.cluster([0, 1, 2], program=earlier).start(*range(5))
    cluster.await_one_coordinator()
    reused, deleted = (cluster.finished(1, copies=3) for _ in range(2))
    cluster.kill(4)
    cluster.run("delete", reused, deleted)
    until("the deletions", lambda: not list(site.folder.glob("d[0-3]/saved/*.manifest")))
    cluster.kill()
    cluster = site.cluster([2, 1, 0], program=earlier).start()
    until("the relabelling", lambda: len(list(site.folder.glob("d?/saved/heir-of-*"))) == 3)
    cluster.finished(2, run=reused)
    heir = cluster.identity()
    cluster.kill()
    for hosts in [[2, 1, 0], [0, 1, 2], [1, 2, 0]]:
        cluster = site.cluster(hosts, "--cluster-id", heir).start()
        cluster.await_one_coordinator()
        cluster.start(3, 4).await_one_coordinator()
        assert list(cluster.states()) == [reused] and cluster.gives(reused, 2)
        foreign = until("the foreign runs", lambda cluster=cluster: (it := cluster.ask("/foreign"))[0] == 200 and it[1])
        assert json.loads(foreign) == []
        cluster.kill()


def test_a_run_that_was_deleted_before_a_change_is_neither_adopted_again_nor_salvaged(site):
    site.run("run", site.scenario(1), "--workers", 2, "--out", "local")
    for machine in range(2):
        shutil.copytree(site.folder / f"local/machines/{machine}/saved", site.folder / f"d{machine}/saved")
    cluster = site.cluster([0, 1, 2]).start()
    cluster.run("adopt", "--from", cluster.foreign()[0]["from"])
    cluster.run("delete", *cluster.states())
    kept, last = (cluster.finished(seed, copies=3) for seed in (2, 3))
    own = cluster.identity()
    cluster.kill()
    cluster = site.cluster([0, 1, 3], "--cluster-id", own).start()
    assert cluster.order(f"/runs/{kept}/resume", "POST", {"dead": [site.address(2)]}) == 204
    cluster.run("adopt", "--from", cluster.foreign()[0]["from"])
    cluster.run("delete", last)
    assert list(cluster.states()) == [kept]
    cluster.kill()
    assert f"of run {kept}" in site.run("salvage", "d0", "d1", "d2", "d3", "--out", "rescued").stdout


def test_runs_that_are_taken_while_a_host_is_awaited_take_no_used_id_and_outlast_its_replacement(site):
    cluster = site.cluster([0, 1, 2]).start(0, 1, 2)
    first = cluster.finished(1, copies=3)
    cluster.kill()
    cluster = cluster.with_hosts([0, 1, 3])
    cluster.boot(0)
    cluster.boot(1)
    cluster.run("run", site.scenario(2), "--out", "out", "--no-report")
    assert cluster.order(f"/runs/{first}", "PUT", submission(3)) == 409
    cluster.kill()
    cluster = cluster.with_hosts([0, 1, 4]).start(0, 1, 4)
    assert cluster.order(f"/runs/{first}/resume", "POST", {"dead": [site.address(2)]}) == 204
    until("both runs", lambda: list(cluster.states().values()) == ["finished"] * 2)
    assert first in cluster.states()


def test_a_host_is_declared_dead_for_a_run_that_was_never_submitted(site):
    cluster = site.cluster([0, 1, 2]).start(0, 1, 2)
    cluster.finished(1)
    cluster.kill()
    site.run("run", site.scenario(2), "--cluster", f"https://{site.address(0)}", "--out", "out", "--wait", "1s", code=3)
    cluster.start(0, 1)
    site.run("resume", "out", "--dead", site.address(2))
