"""Which cluster an agent serves, disks that hold several, copies of a store, and machines that are declared dead."""

import shutil
import time

import pytest
from conftest import submission, until

SHORT = 2_000_000


def change(cluster, hosts, up=()):
    """The same cluster, under other hosts."""
    cluster.kill()
    return cluster.with_hosts(hosts).start(*up)


def declare_dead(cluster, run, *machines):
    dead = [cluster.site.address(it) if isinstance(it, int) else it for it in machines]
    assert cluster.order(f"/runs/{run}/resume", "POST", {"dead": dead}) == 204


def awaited(cluster):
    until("the list", lambda: cluster.ask("/runs")[0] == 200)
    return cluster.headers.get("Tidewarp-Incomplete", "")


def assert_is_in_doubt(cluster, run):
    for machine in cluster.agents:
        for method in ("GET", "DELETE"):
            assert cluster.ask(f"/runs/{run}", method, machine=machine)[0] in (None, 503)
        until("the list", lambda machine=machine: cluster.ask("/runs", machine=machine)[0] == 200)
        assert cluster.headers["Tidewarp-Incomplete"]


def test_the_line_says_which_of_a_disks_clusters_is_served(site):
    clusters = []
    for seed, hosts in [(1, [0, 1]), (2, [0, 1, 2, 3])]:
        cluster = site.cluster(hosts).start()
        clusters.append((cluster.finished(seed, end=SHORT, copies=len(hosts)), cluster.identity()))
        cluster.kill()
    first, second = clusters
    for hosts, (run, own) in [([0, 1, 2], second), ([1, 0, 4], second), ([0, 1], first), ([1, 0, 5], first)]:
        cluster = site.cluster(hosts, "--cluster-id", own).start(*range(6))
        cluster.await_one_coordinator()
        assert list(cluster.states()) == [run], hosts
        cluster.kill()


def test_agents_say_what_to_add_when_the_option_is_forgotten_or_dropped(site):
    cluster = site.cluster([0, 1, 2]).start()
    run, own = cluster.finished(1, end=SHORT, copies=3), cluster.identity()
    cluster.kill()
    forgetful = site.cluster([0, 1, 3]).start()
    assert f"add `--cluster-id {own}`" in (site.folder / "agent0.log").read_text()
    forgetful.foreign()
    advice = forgetful.run("runs", code=None).stderr
    assert f"--cluster-id {own}" in advice and f"adopt --from {own}" in advice
    forgetful.kill()

    cluster = cluster.with_hosts([0, 1, 3]).start(*range(4))
    assert list(cluster.states()) == [run]
    cluster.kill(3)
    forgetful.boot(3)
    assert forgetful.agents[3].wait(60) == 2
    assert f"Add `--cluster-id {own}`" in (site.folder / "agent3.log").read_text()


def test_a_new_host_that_lacks_the_option_keeps_nobody_from_working(site, etcd):
    cluster = site.cluster([0, 1, 2], *etcd).start()
    run = cluster.finished(1, end=SHORT, copies=3)
    cluster.kill()
    slip = site.cluster([3, 0, 1], *etcd)
    slip.boot(3)
    time.sleep(2)
    cluster = cluster.with_hosts([3, 0, 1]).start(0, 1, 2)
    cluster.finished(2, end=SHORT)
    assert cluster.status(run)["state"] == "finished"
    assert slip.ask(f"/runs/{run}")[0] == 503


def test_a_removed_host_is_awaited_until_it_is_drained(site):
    cluster = site.cluster([0, 1, 2]).start()
    run = cluster.finished(1, end=SHORT, copies=3)
    cluster = change(cluster, [0, 1, 3])
    until("only the removed host to be awaited", lambda: awaited(cluster) == site.address(2))
    assert cluster.status(run)["state"] == "finished"
    assert_is_in_doubt(cluster, f"{7:016x}")
    cluster.start(2).await_one_coordinator()
    site.run("drain", site.address(2))
    cluster.kill()
    assert list(cluster.start().states()) == [run]


def test_a_retired_host_is_awaited_after_a_power_cut_since_it_may_have_come_back(site):
    cluster, unknown = site.cluster([0, 1, 2]).start(), "/runs/00000000000000bb"
    cluster.await_one_coordinator()
    run = cluster.finished(1, end=SHORT, copies=3)
    cluster.kill(2)
    for _ in range(2):
        until("it to be retired", lambda: cluster.run("retire", site.address(2), code=None).returncode == 0)
        assert cluster.states() == {run: "finished"} and cluster.order(unknown, "GET") == 404
        cluster.kill()
        cluster.start(0, 1)
        until("the two to be heard", lambda: not any(site.address(it) in awaited(cluster) for it in (0, 1)))
        assert site.address(2) in awaited(cluster) and cluster.ask(unknown)[0] in (None, 503)
    cluster.start(2)
    assert cluster.states() == {run: "finished"} and cluster.order(unknown, "GET") == 404


def test_hosts_with_none_of_a_clusters_disks_deny_no_run_even_once_they_have_their_own(site):
    old = site.cluster([0, 1]).start()
    first = old.finished(1, end=SHORT)
    cluster = change(old, [2, 3, 4])
    second = cluster.finished(2, end=SHORT)
    assert_is_in_doubt(cluster, first)
    cluster.kill()
    assert_is_in_doubt(cluster.start(), first)
    cluster.start(0)
    until("the other old host to be awaited", lambda: awaited(cluster) == site.address(1))
    assert set(cluster.start(1).states()) == {first, second}


def test_a_new_cluster_may_be_given_any_id_once_its_first_hosts_are_declared_dead(site):
    cluster = site.cluster([0, 1], "--cluster-id", f"{1:016x}").start()
    run = cluster.finished(1, end=SHORT)
    until("only they to be awaited", lambda: awaited(cluster) == f"first-hosts:{1:016x}")
    declare_dead(cluster, run, awaited(cluster))
    cluster.kill()
    assert list(cluster.start().states()) == [run]


def test_new_hosts_take_no_id_that_a_machine_in_reach_has_used(site):
    cluster = site.cluster([0, 1, 2], *site.etcd()).start()
    run = cluster.finished(1, end=SHORT, copies=3)
    cluster = change(cluster, [3, 0, 1], up=[3, 0])
    cluster.finished(2, end=SHORT)
    cluster.kill(0)
    until("the new host to coordinate", lambda: f'"coordinator":"{site.address(3)}"' in str(cluster.ask("/agent")))
    assert cluster.ask(f"/runs/{run}", "PUT", submission(3, end=SHORT))[0] in (409, 503)
    cluster.start(0).await_one_coordinator()
    assert cluster.order(f"/runs/{run}", "PUT", submission(3, end=SHORT)) == 409


@pytest.mark.parametrize("last", [[0, 1, 3], [0, 1, 4], [0, 1, 2], [0, 2, 4]], ids=str)
def test_an_operators_etcd_passes_from_hosts_that_await_one_to_any_others(site, last):
    cluster = site.cluster([0, 1, 2], *site.etcd()).start()
    runs = [cluster.finished(1, end=SHORT, copies=3)]
    cluster = change(cluster, [0, 1, 3], up=[0, 1])
    runs.append(cluster.finished(2, end=SHORT))
    cluster = change(cluster, last, up={0, 1, *last})
    assert set(cluster.states()) == set(runs)


def test_an_agent_does_not_go_back_to_files_that_were_copied_to_its_store(site):
    cluster = site.cluster([0, 1]).start()
    run = cluster.finished(1, end=SHORT)
    cluster.kill()
    for host in cluster.hosts:
        shutil.copytree(site.folder / f"d{host}/saved", site.folder / "store" / site.address(host))
    cluster = site.cluster([0, 1], "--store", f"file://{site.folder}/store").start()
    assert cluster.order(f"/runs/{run}", "DELETE") == 204
    until("the deletion", lambda: not list(site.folder.glob(f"store/*/{run}*")))
    cluster.kill()
    cluster = site.cluster([0, 1])
    cluster.boot(0)
    assert cluster.agents[0].wait(30) != 0
    assert "before a deletion" in (site.folder / "agent0.log").read_text()


def test_a_guest_is_declared_dead_without_its_port_and_beside_most_of_the_hosts(site):
    cluster = site.cluster([0, 1, 2]).start(*range(5))
    run = cluster.finished(1, end=SHORT, copies=5)
    names = [site.address(machine).split(":")[0] for machine in (1, 2, 4)]
    assert cluster.order("/dead", "POST", {"dead": names[2:]}) == 409
    assert all(cluster.ask("/dead", "POST", {"dead": names[2:]}, machine=it)[0] != 204 for it in range(5))
    cluster.kill(1, 2, 4)
    assert cluster.order(f"/runs/{run}/resume", "POST", {"dead": names, "settings": {"copies": 2}}) == 204
    assert list(cluster.states()) == [run]


def test_an_agent_starts_on_a_folder_whose_claim_is_damaged(site):
    (site.folder / "d0").mkdir()
    (site.folder / "d0/tidewarp-agent").write_bytes(b"\xff" * 500)
    cluster = site.cluster([0])
    cluster.boot(0)
    until("its answer or its end", lambda: cluster.ask("/runs")[0] == 200 or cluster.agents[0].poll())
    assert cluster.agents[0].poll() is None


@pytest.mark.parametrize("keepers", [[1, 2], [0, 3]], ids=["stayed at home", "went on alone"])
def test_half_of_the_hosts_keep_the_only_copies_and_the_others_deletion_holds_if_they(site, keepers):
    hosts = [0, 1, 2, 3]
    cluster = site.cluster(hosts).start()
    deleted, kept = cluster.finished(1, end=SHORT, copies=4), cluster.finished(2, copies=4)
    cluster = change(cluster, [0, 3])
    cluster.await_one_coordinator()
    if 0 in keepers:
        cluster = change(cluster, [1, 2])
    cluster.start(4, 5)
    assert cluster.order(f"/runs/{deleted}", "DELETE") == 204
    cluster.kill()
    for machine in set(range(6)) - set(keepers):
        for file in site.folder.glob(f"d{machine}/saved*/{kept}-*"):
            file.unlink()

    cluster = change(cluster, hosts, up=range(6))
    cluster.await_one_coordinator()
    until("the kept run alone", lambda: cluster.states() == {kept: "finished"})
    assert cluster.gives(kept, 2)


def with_a_dead_host(site, options, old_hosts, hosts, dead):
    """Gives the cluster, which has a guest, a run from before the change, and one from after it."""
    cluster = site.cluster(old_hosts, *options).start()
    first = cluster.finished(1, end=SHORT)
    cluster = change(cluster, hosts, up=sorted({*hosts, 4} - {dead}))
    second = cluster.finished(2, end=SHORT)
    cluster.await_one_coordinator()
    declare_dead(cluster, second, dead)
    for machine in cluster.agents:
        assert cluster.ask(f"/runs/{first}", machine=machine)[0] in (None, 200, 503)
        until("a denial", lambda machine=machine: cluster.ask(f"/runs/{7:016x}", machine=machine)[0] == 404)
    assert set(cluster.states()) == {first, second}
    return cluster, first, second


def test_no_run_is_denied_nor_comes_back_when_a_new_host_is_declared_dead_and_then_unlisted(site, etcd):
    cluster, first, second = with_a_dead_host(site, etcd, [0, 1, 2], [0, 1, 2, 3], dead=3)
    assert cluster.order("/foreign", "GET") == 200 and cluster.ask("/foreign")[1] == b"[]"
    assert cluster.order(f"/runs/{first}", "DELETE") == 204
    cluster = change(cluster, [0, 1, 2], up=[0, 1, 2, 4])
    assert list(cluster.states()) == [second]
    assert cluster.order(f"/runs/{first}", "GET") == 404


def test_no_run_is_denied_when_an_old_host_is_declared_dead_and_all_carry_on_at_its_return(site):
    cluster, first, second = with_a_dead_host(site, [], [0, 1], [0, 1, 2], dead=1)
    cluster.start(1).await_one_coordinator()
    assert set(cluster.states()) == {first, second}


def test_nor_when_only_a_guest_and_the_dead_host_have_it(site):
    cluster = site.cluster([0]).start(0, 1, 2, 5)
    cluster.finished(3, end=SHORT, copies=4)
    cluster.kill(1, 2)
    first = cluster.finished(1, end=SHORT)
    cluster = change(cluster, [0, 1, 2], up=[1, 2])
    declare_dead(cluster, cluster.finished(2, end=SHORT), 0)
    assert_is_in_doubt(cluster, first)
    cluster.boot(5)
    assert cluster.order(f"/runs/{first}", "GET") == 200
    assert first in cluster.states()


def test_a_run_that_was_taken_while_a_host_was_awaited_outlives_a_return_to_half_of_the_hosts(site):
    cluster = site.cluster([0, 1]).start()
    runs = {cluster.finished(1, end=SHORT)}
    cluster = change(cluster, [0, 1, 2, 3], up=[0, 1, 2])
    runs.add(cluster.finished(2, end=SHORT))
    assert set(change(cluster, [0, 1], up=[0, 1, 2]).states()) == runs


@pytest.mark.parametrize("gvt", [80_000_000, 200_000_000], ids=["under way", "finished"])
def test_a_drain_waits_for_the_adoption_of_work_that_another_cluster_did(site, gvt):
    cluster = site.cluster([0, 1, 2]).start(*range(4))
    run = cluster.begun(1, copies=3)
    assert cluster.order(f"/runs/{run}/cancel", "POST", {"reason": "lunch"}) == 204
    own = cluster.identity()
    cluster.kill()
    cluster = site.cluster([0]).start(0, 3)
    cluster.await_one_coordinator()
    cluster.run("adopt", "--from", own)
    assert cluster.order(f"/runs/{run}/resume", "POST", {"settings": {"copies": 2}}) == 204
    until("more work", lambda: (cluster.status(run).get("published_gvt") or 0) > gvt)
    cluster.kill()
    cluster = site.cluster([0, 1, 2]).start(*range(5))
    cluster.await_one_coordinator()
    drain, log = site.spawn("drain", "drain", site.address(3)), site.folder / "drain.log"
    until("the drain's reason", lambda: drain.poll() is not None or "adopt" in log.read_text())
    assert drain.poll() is None
    cluster.run("adopt", "--from", cluster.foreign()[0]["from"])
    assert drain.wait(120) == 0
