"""Disks that hold several clusters or generations, copies of a store, and machines that are declared dead."""

import shutil

import pytest
from conftest import submission, until

SHORT = 2_000_000


def change(cluster, hosts, up=(), options=None):
    cluster.kill()
    return cluster.site.cluster(hosts, *(cluster.options if options is None else options)).start(*up)


def test_a_change_of_hosts_goes_on_with_the_cluster_that_the_disks_served_last(site):
    cluster = site.cluster([0, 1]).start()
    first = cluster.finished(1, end=SHORT)
    cluster = change(cluster, [0, 1, 2, 3])
    second = cluster.finished(2, end=SHORT, copies=4)
    for hosts, run in [([0, 1, 2], second), ([1, 0, 4], second), ([0, 1], first), ([1, 0, 5], first)]:
        cluster = change(cluster, hosts)
        cluster.await_one_coordinator()
        assert list(cluster.states()) == [run], hosts


def test_an_interim_takes_no_id_that_a_machine_in_reach_has_used(site):
    cluster = site.cluster([0, 1, 2]).start()
    run = cluster.finished(1, end=SHORT, copies=3)
    cluster = change(cluster, [3, 0, 1], up=[3, 0], options=site.etcd())
    cluster.finished(2, end=SHORT)
    cluster.kill(0)
    until("the new host to coordinate", lambda: f'"coordinator":"{site.address(3)}"' in str(cluster.ask("/agent")))
    assert cluster.ask(f"/runs/{run}", "PUT", submission(3, end=SHORT))[0] == 503
    cluster.start(0).await_one_coordinator()
    assert cluster.ask(f"/runs/{run}", "PUT", submission(3, end=SHORT), machine=3)[0] == 503


@pytest.mark.parametrize("last", [3, 4, 2], ids=["comes", "is replaced", "is given up"])
def test_an_operators_etcd_passes_to_an_interim_and_on_when_the_awaited_host(site, last):
    cluster = site.cluster([0, 1, 2], *site.etcd()).start()
    runs = [cluster.finished(1, end=SHORT, copies=3)]
    cluster = change(cluster, [0, 1, 3], up=[0, 1])
    runs.append(cluster.finished(2, end=SHORT))
    cluster = change(cluster, [0, 1, last])
    until("both runs", lambda: set(cluster.states()) == set(runs))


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


@pytest.mark.parametrize("losers", [[1, 2], [0, 3]], ids=["stayed at home", "made an offshoot"])
def test_the_losers_of_a_tie_stay_whole_and_lend_the_only_copies_if_they(site, losers):
    hosts = [0, 1, 2, 3]
    cluster = site.cluster(hosts).start()
    deleted, kept = cluster.finished(1, end=SHORT, copies=4), cluster.finished(2, copies=4)
    cluster = change(cluster, [0, 3])
    cluster.await_one_coordinator()
    if 0 in losers:
        cluster = change(cluster, hosts, up=[1, 2])
    cluster.start(4, 5)
    assert cluster.order(f"/runs/{deleted}", "DELETE") == 204
    cluster.kill()
    for machine in set(range(6)) - set(losers):
        for file in site.folder.glob(f"d{machine}/saved*/{kept}-*"):
            file.unlink()
    folders = [f"d{machine}/saved" for machine in losers]
    untouched = {it for it in site.files(*folders).items() if it[0].endswith((".parquet", ".scenario"))}

    cluster = change(cluster, hosts, up=range(6))
    cluster.await_one_coordinator()
    until("the kept run alone", lambda: cluster.states() == {kept: "finished"})
    assert cluster.gives(kept, 2)
    cluster.run("delete", kept)
    assert untouched and untouched <= site.files(*folders).items()


def interim_with_a_dead_host(site, options, old_hosts, hosts, dead):
    """Gives the cluster, which has a guest, a run from before the change, and one from after it."""
    cluster = site.cluster(old_hosts, *options).start()
    first = cluster.finished(1, end=SHORT)
    cluster = change(cluster, hosts, up=sorted({*hosts, 4} - {dead}))
    second = cluster.finished(2, end=SHORT)
    cluster.await_one_coordinator()
    assert cluster.order(f"/runs/{second}/resume", "POST", {"dead": [site.address(dead)]}) == 204
    return cluster, first, second


def assert_is_in_doubt(cluster, run):
    for machine in cluster.agents:
        for method in ("GET", "DELETE"):
            assert cluster.ask(f"/runs/{run}", method, machine=machine)[0] in (None, 503)
        until("the list", lambda machine=machine: cluster.ask("/runs", machine=machine)[0] == 200)
        assert cluster.headers["tidewarp-incomplete"]


def test_no_run_is_denied_when_a_new_host_is_declared_dead_and_all_carry_on_without_it(site, etcd):
    cluster, first, second = interim_with_a_dead_host(site, etcd, [0, 1, 2], [0, 1, 2, 3], dead=3)
    assert_is_in_doubt(cluster, first)
    until("the denial of an unused id", lambda: cluster.ask(f"/runs/{7:016x}")[0] == 404)
    assert_is_in_doubt(cluster, first)
    assert set(change(cluster, [0, 1, 2], up=[0, 1, 2, 4]).states()) == {first, second}


def test_no_run_is_denied_when_an_old_host_is_declared_dead_and_all_carry_on_at_its_return(site):
    cluster, first, second = interim_with_a_dead_host(site, [], [0, 1], [0, 1, 2], dead=1)
    assert_is_in_doubt(cluster, first)
    cluster.start(1)
    until("both runs", lambda: cluster.status(first) and cluster.status(second))


def test_an_adoption_ends_the_interims_doubt_even_on_machines_that_had_nothing_to_adopt(site):
    cluster, first, second = interim_with_a_dead_host(site, [], [0, 1], [0, 1, 2], dead=1)
    cluster.run("adopt", "--from", cluster.foreign()[0]["from"])
    for machine in cluster.agents:
        until("a denial", lambda machine=machine: cluster.ask(f"/runs/{7:016x}", machine=machine)[0] == 404)
        until("a whole list", lambda machine=machine: cluster.ask("/runs", machine=machine)[0] == 200 and "tidewarp-incomplete" not in cluster.headers)
    assert set(cluster.states()) == {first, second}


def test_an_interims_run_joins_half_of_its_hosts(site):
    cluster = site.cluster([0, 1]).start()
    runs = {cluster.finished(1, end=SHORT)}
    cluster = change(cluster, [0, 1, 2, 3], up=[0, 1, 2])
    runs.add(cluster.finished(2, end=SHORT))
    cluster = change(cluster, [0, 1], up=[0, 1, 2])
    until("both runs", lambda: set(cluster.states()) == runs)


@pytest.mark.parametrize("gvt", [80_000_000, 200_000_000], ids=["under way", "finished"])
def test_a_drain_waits_for_the_adoption_of_work_that_was_only_lent(site, gvt):
    cluster = site.cluster([0, 1, 2]).start(*range(4))
    run = cluster.begun(1, copies=3)
    assert cluster.order(f"/runs/{run}/cancel", "POST", {"reason": "lunch"}) == 204
    cluster = change(cluster, [0], up=[0, 3])
    assert cluster.order(f"/runs/{run}/resume", "POST", {"settings": {"copies": 2}}) == 204
    until("more work", lambda: (cluster.status(run).get("published_gvt") or 0) > gvt)
    cluster = change(cluster, [0, 1, 2], up=range(5))
    cluster.await_one_coordinator()
    drain, log = site.spawn("drain", "drain", site.address(3)), site.folder / "drain.log"
    until("the drain's reason", lambda: drain.poll() is not None or "adopt" in log.read_text())
    assert drain.poll() is None
    cluster.run("adopt", "--from", cluster.foreign()[0]["from"])
    assert drain.wait(120) == 0
