"""A cluster knows its own etcd from any other, and its voters by their names."""

import http.client
import json
import shutil
import signal
import time
from contextlib import closing

import pytest
from conftest import until

SHORT = 2_000_000


def answer(cluster, path, machine=None):
    return until(path, lambda: (it := cluster.ask(path, machine=machine))[0] == 200 and it[1])


def marks(site, machine):
    """The etcds and lists of addresses that its disk has noted."""
    return {tuple(it.name.split("-")[2:4]) for it in site.folder.glob(f"d{machine}/saved/etcd-*")}


def members(cluster):
    return {it for it in cluster.agents if json.loads(answer(cluster, "/agent", it))["etcd_pid"]}


def await_votes(cluster, hosts):
    """Each host saves the end of the change."""
    councils = [cluster.site.folder / f"d{it}/etcd/council" for it in hosts]
    until("every vote", lambda: all(it.exists() and b"gis_over\xf5" in it.read_bytes() for it in councils))
    assert members(cluster) == set(hosts)


def test_retired_hosts_get_their_votes_back_and_the_record_is_kept(site):
    cluster = site.cluster([0, 1, 2]).start()
    run = cluster.finished(1, end=SHORT, copies=3)
    cluster.kill(1, 2)
    cluster.run("retire", site.address(1), site.address(2))
    lineage = answer(cluster, "/lineage")
    shutil.rmtree(site.folder / "d2")
    await_votes(cluster.start(1, 2), [0, 1, 2])
    cluster.kill(0)
    assert answer(cluster, "/lineage") == lineage
    until("the run", lambda: cluster.status(run).get("state") == "finished")


def test_a_voter_is_the_same_host_after_an_edit_of_the_list(site):
    hosts, living = list(range(8)), [6, 7]
    cluster = site.cluster(hosts).start(0, 1, 2, *living)
    cluster.kill(0, 1, 2)
    cluster.run("retire", *map(site.address, range(6)))
    lineage = answer(cluster, "/lineage")
    cluster.kill(7)
    cluster.hosts.remove(5)
    cluster.boot(7)
    assert (answer(cluster, "/lineage", 7), members(cluster)) == (lineage, {6})


def test_a_cluster_moves_to_another_etcd_only_by_adoption_or_once_its_marks_are_removed(site):
    old, new = site.etcd(), site.etcd(201, "--data-dir=second.etcd")
    cluster = site.cluster([0, 1], *old).start()
    run = cluster.finished(1, end=SHORT)
    cluster.kill()
    moved = site.cluster([0, 1], *new)
    moved.boot(0)
    assert moved.agents[0].wait(60) == 2
    assert "`saved/etcd-*`" in (site.folder / "agent0.log").read_text()

    # Another address of the same etcd is no move.
    cluster.options = ["--etcd", f"{old[1]},http://{site.network}.202:2379"]
    assert list(cluster.start().states()) == [run]
    cluster.kill()
    for mark in site.folder.glob("d?/saved/etcd-*"):
        mark.unlink()
    assert list(moved.start().states()) == [run]


def test_an_etcd_may_be_replaced_at_its_address(site):
    options = site.etcd()
    etcd, cluster = site.processes[-1], site.cluster([0, 1, 2], *options).start()
    first = cluster.finished(1, end=SHORT, copies=3)
    cluster.kill(2)
    etcd.kill()
    etcd.wait()
    site.etcd(200, "--data-dir=second.etcd", "--initial-cluster-token=second")
    second = cluster.start(2).finished(2, end=SHORT, copies=3)
    assert set(cluster.states()) == {first, second}


@pytest.mark.parametrize("changes", [("address", "etcd"), ("etcd", "address")], ids=" then ".join)
def test_a_machine_that_missed_two_changes_of_etcd_follows_the_others_however_late_they_boot(site, changes):
    options = site.etcd()
    etcd, cluster = site.processes[-1], site.cluster([0, 1, 2], *options).start()
    first = cluster.finished(1, end=SHORT, copies=3)
    cluster.kill(2)
    for turn, change in enumerate(changes, 2):
        if change == "address":
            cluster.kill()
            cluster.options = ["--etcd", f"{options[1]},http://{site.network}.202:2379"]
            cluster.start(0, 1)
        else:
            etcd.kill()
            etcd.wait()
            site.etcd(200, "--data-dir=second.etcd", "--initial-cluster-token=second")
        cluster.finished(turn, end=SHORT)
        until("the marks", lambda turn=turn: any(len(marks(site, it)) == turn for it in (0, 1)))
    cluster.kill()

    cluster.boot(2)
    until("the doubt", lambda: "keeps its etcd for life" in (site.folder / "agent2.log").read_text())
    assert until("an answer", lambda: cluster.ask("/runs")[0]) == 503 and len(marks(site, 2)) == 1
    cluster.start(0, 1).await_one_coordinator()
    assert json.loads(answer(cluster, f"/runs/{first}", 2))["state"] == "finished"


def test_a_record_that_an_empty_disk_has_begun_in_another_etcd_draws_no_machine_there(site):
    old, new = site.etcd(), site.etcd(201, "--data-dir=second.etcd")
    cluster = site.cluster([0, 1], *old).start()
    cluster.finished(1, end=SHORT)
    cluster.kill()
    shutil.rmtree(site.folder / "d0")
    moved = site.cluster([0, 1], *new)
    moved.boot(0)
    until("a record there", lambda: (it := moved.ask("/agent"))[0] == 200 and json.loads(it[1])["coordinator"])
    moved.boot(1)
    until("the refusal", lambda: "keeps its etcd for life" in (site.folder / "agent1.log").read_text())
    # They greet each other meanwhile.
    time.sleep(2)
    assert until("an answer", lambda: moved.ask("/runs", machine=1)[0]) == 503 and len(marks(site, 1)) == 1


def test_a_new_machine_that_names_another_etcd_counts_as_down(site):
    cluster = site.cluster([0, 1], *site.etcd()).start()
    stray = site.cluster([0, 1], *site.etcd(201, "--data-dir=second.etcd"))
    stray.boot(2)
    until("a warning", lambda: "is of another cluster" in (site.folder / "agent2.log").read_text())
    run = cluster.finished(1, end=SHORT)
    assert len(json.loads(answer(cluster, "/cluster"))["machines"]) == 2
    assert list(cluster.states()) == [run]


def test_every_answer_names_the_hosts_that_etcd_needs(site):
    cluster = site.cluster([0, 1, 2]).start()
    cluster.await_one_coordinator()
    coordinator = json.loads(answer(cluster, "/agent"))["coordinator"]
    survivor = next(it for it in cluster.hosts if site.address(it) != coordinator)
    cluster.kill(*(it for it in cluster.hosts if it != survivor))
    status, text = cluster.ask("/cluster")
    assert status == 503 and b"etcd needs 2 of these hosts" in text


def test_hosts_that_are_only_paused_cannot_be_retired(site):
    cluster = site.cluster([0, 1, 2]).start()
    until("three members", lambda: len(members(cluster)) == 3)
    for host in (1, 2):
        cluster.agents[host].send_signal(signal.SIGSTOP)
    declaration = {"dead": [site.address(1), site.address(2)]}
    assert cluster.ask("/retire", "POST", declaration, machine=0)[0] == 409
    cluster.kill(1, 2)
    assert cluster.order("/retire", "POST", declaration) == 204


def test_health_says_what_is_in_the_way_only_to_those_with_a_token(site):
    options = site.etcd()
    owner = site.cluster([0], *options).start().identity()
    other = site.cluster([1], *options)
    other.boot(1)
    until("the reason", lambda: owner in str(other.ask("/health")[1]))
    with closing(http.client.HTTPSConnection(site.address(1), timeout=30, context=site.tls)) as link:
        link.request("GET", "/health")
        told = link.getresponse()
        assert told.status == 503 and owner.encode() not in told.read()
