"""Adoptions that are cut short, and the drains that wait for them."""

import os
import shutil
import time
from collections import Counter

import pytest
from conftest import release, until

SHORT = 2_000_000
HOSTS, OLD = [0, 1, 2], [3, 4, 5]


def rows(cluster, run):
    return cluster.site.run("follow", f"{cluster.url()}/runs/{run}").stdout


def at_home(site, machine):
    return [name for folder in site.folder.glob(f"d{machine}/saved-*") for name in os.listdir(folder)]


def strangers(site):
    """Gives a cluster whose guests bring another's runs. The last guest has missed a cancel, a hold and a deletion."""
    old = site.cluster(OLD).start()
    old.await_one_coordinator()
    runs = {kind: old.finished(1, end=SHORT) for kind in ("held", "deleted")}
    runs |= {"finished": old.finished(2), "cancelled": old.begun(3)}
    old.kill(OLD[-1])
    assert old.order(f"/runs/{runs['cancelled']}/cancel", "POST", {"reason": "lunch"}) == 204
    assert old.order(f"/runs/{runs['held']}/resume", "POST", {"settings": {"held": True}}) == 204
    assert old.order(f"/runs/{runs['deleted']}", "DELETE") == 204
    old.kill()
    cluster = site.cluster(HOSTS).start(*HOSTS, *OLD)
    cluster.await_one_coordinator()
    until("the runs to adopt", lambda: len(cluster.foreign()) == 3)
    return cluster, runs, cluster.foreign()[0]["from"]


@pytest.mark.parametrize("moment", [".parquet", "adoption-under-way", ".manifest"])
def test_an_adoption_outlives_a_power_cut_and_no_machine_is_released_before_its_end(site, moment):
    cluster, runs, origin = strangers(site)
    adopt = site.spawn("adopt", "adopt", "--cluster", cluster.url(), "--from", origin)
    while adopt.poll() is None and not any(name.endswith(moment) for it in OLD for name in at_home(site, it)):
        pass
    adopt.kill()
    cluster.kill()
    cluster.start(*HOSTS, *OLD).await_one_coordinator()
    assert cluster.states().get(runs["cancelled"], "stopped") == "stopped"

    drain, log = site.spawn("drain", "drain", *map(site.address, OLD)), site.folder / "drain.log"
    until("the drain's end or its reason", lambda: drain.poll() is not None or "adopt" in log.read_text())
    time.sleep(2)
    if drain.poll() is None:
        cluster.run("adopt", "--from", origin)
    assert drain.wait(120) == 0
    cluster.kill()
    for machine in OLD:
        shutil.rmtree(site.folder / f"d{machine}")

    states = cluster.start().states()
    assert states == {runs["held"]: "finished", runs["finished"]: "finished", runs["cancelled"]: "stopped"}
    assert cluster.gives(runs["finished"], 2)
    cluster.kill()
    cluster.options = ["--keep", "1s"]
    cluster.start()
    until("--keep to delete what is not held", lambda: runs["finished"] not in cluster.states())
    assert runs["held"] in cluster.states()
    assert cluster.status(runs["cancelled"])["reason"].endswith("lunch")


def test_an_adoption_waits_for_the_machines_that_may_know_of_a_cancel_or_a_deletion(site):
    cluster, runs, origin = strangers(site)
    cluster.kill(*OLD[:2])
    until("a refusal", lambda: "may know that" in str(cluster.ask(f"/foreign/{origin}/adopt", "POST")))
    assert cluster.states() == {}
    cluster.start(*OLD[:2]).run("adopt", "--from", origin)
    assert cluster.states() == {runs["held"]: "finished", runs["finished"]: "finished", runs["cancelled"]: "stopped"}


def assert_is_held_and_cancelled(cluster, held, cancelled, other):
    assert cluster.states()[cancelled] == "stopped"
    cluster.options, machines = [*cluster.options, "--keep", "1s"], list(cluster.agents)
    cluster.kill()
    cluster.start(*machines)
    until("--keep to delete what is not held", lambda: other not in cluster.states())
    assert held in cluster.states() and cluster.states()[cancelled] == "stopped"


def test_a_late_machine_brings_a_cancel_and_a_hold_to_runs_that_are_here_already(site):
    old = site.cluster(OLD).start()
    held, other = (old.finished(1, end=SHORT, copies=3) for _ in range(2))
    cancelled = old.submit(3, work_ns=20_000_000, copies=3)
    for run in (held, cancelled):
        assert old.order(f"/runs/{run}/resume", "POST", {"settings": {"copies": 3}}) == 204
    old.kill(OLD[-1])
    assert old.order(f"/runs/{held}/resume", "POST", {"settings": {"held": True, "copies": 2}}) == 204
    assert old.order(f"/runs/{cancelled}/resume", "POST", {"settings": {"copies": 2}}) == 204
    assert old.order(f"/runs/{cancelled}/cancel", "POST", {}) == 204
    origin = old.identity()
    old.kill()
    cluster = site.cluster(HOSTS).start(*HOSTS, OLD[-1])
    cluster.await_one_coordinator()
    cluster.run("adopt", "--from", origin)
    cluster.start(OLD[0]).await_one_coordinator()
    cluster.run("adopt", "--from", origin)
    assert_is_held_and_cancelled(cluster, held, cancelled, other)


def test_so_does_a_return_from_another_etcd(site):
    cluster = site.cluster([0, 1]).start()
    held, other = (cluster.finished(1, end=SHORT) for _ in range(2))
    cancelled, own = cluster.submit(3, work_ns=20_000_000), cluster.identity()
    cluster.kill()
    away = site.cluster([0, 1], *site.etcd()).start()
    away.run("adopt", "--from", own)
    assert away.order(f"/runs/{held}/resume", "POST", {"settings": {"held": True}}) == 204
    assert away.order(f"/runs/{cancelled}/cancel", "POST", {}) == 204
    origin = away.identity()
    away.kill()
    cluster.start().run("adopt", "--from", origin)
    assert_is_held_and_cancelled(cluster, held, cancelled, other)


def test_a_return_from_another_etcd_brings_deletions_but_none_of_a_run_that_they_had_not_seen(site):
    cluster = site.cluster([0, 1]).start()
    deleted, held, expired, resumed, repeated = (cluster.finished(1, end=SHORT) for _ in range(5))
    running, own = cluster.submit(3, work_ns=20_000_000), cluster.identity()
    first_rows = rows(cluster, held)
    cluster.kill()
    away = site.cluster([0, 1], *site.etcd()).start()
    away.run("adopt", "--from", own)
    assert away.order(f"/runs/{running}/cancel", "POST", {}) == 204
    anew, origin = away.finished(2, end=SHORT), away.identity()
    kept = dict.fromkeys([held, expired, resumed, repeated], first_rows) | {anew: rows(away, anew)}
    away.run("delete", deleted, held, running, anew, resumed, repeated)
    away.kill()
    away.options = [*away.options, "--keep", "1s"]
    away.start()
    until("--keep to delete the last", lambda: away.states() == {})
    away.kill()

    cluster.start()
    assert cluster.order(f"/runs/{held}/resume", "POST", {"settings": {"held": True}}) == 204
    cluster.submit(2, end=SHORT, run=anew)
    assert cluster.order(f"/runs/{resumed}/resume", "POST", {}) == 204
    cluster.submit(1, end=SHORT, run=repeated)
    assert {it["run"]: it["adoption"] for it in cluster.foreign()} == dict.fromkeys([deleted, running], "deleted_there")
    assert len(cluster.states()) == 7
    assert cluster.run("adopt", "--from", origin).stdout.count("will be deleted") == 2
    cluster.kill()
    cluster.start()

    def has_settled():
        status, foreign = cluster.ask("/foreign")
        assert status != 200 or foreign == b"[]"
        states = cluster.states()
        assert set(states) == set(kept)
        return status == 200 and set(states.values()) == {"finished"}

    until("every run to be finished", has_settled)
    assert {run: rows(cluster, run) for run in kept} == kept


@pytest.mark.parametrize("is_released", [False, True])
def test_a_late_machine_brings_a_deletion_but_none_of_a_run_that_is_held_since(site, is_released):
    old = site.cluster(OLD, **({"program": release("9ef12375")} if is_released else {})).start()
    old.await_one_coordinator()
    deleted, held, kept = (old.finished(1, end=SHORT, copies=2) for _ in range(3))
    for run in (deleted, held, kept):
        assert old.order(f"/runs/{run}/resume", "POST", {"settings": {"copies": 3}}) == 204
    origin = old.identity()
    old.kill()
    shutil.copytree(site.folder / f"d{OLD[-1]}/saved", site.folder / "d6/saved")
    old.start().run("delete", deleted, held)
    old.kill()
    cluster = site.cluster(HOSTS).start(*HOSTS, 6)
    cluster.await_one_coordinator()
    cluster.run("adopt", "--from", origin)
    assert set(cluster.states()) == {deleted, held, kept}
    assert cluster.order(f"/runs/{held}/resume", "POST", {"settings": {"held": True}}) == 204
    cluster.start(OLD[0]).await_one_coordinator()
    cluster.run("adopt", "--from", origin)
    assert set(cluster.states()) == {held, kept}


def test_a_drain_awaits_no_adoption_that_has_nothing_to_take(site):
    """The guest's other folder has a checkpoint that the cluster has since passed."""
    cluster = site.cluster(HOSTS).start(*HOSTS, 3)
    cluster.await_one_coordinator()
    run, own = cluster.submit(1, work_ns=20_000_000, copies=4), cluster.identity()
    until("a checkpoint", lambda: cluster.status(run).get("events_committed"))
    assert cluster.order(f"/runs/{run}/cancel", "POST", {}) == 204
    saved = until("a status", lambda: cluster.status(run))["events_committed"]
    cluster.kill()
    other = site.cluster([0]).start(0, 3)
    other.await_one_coordinator()
    other.run("adopt", "--from", own)
    origin = other.identity()
    other.kill()

    cluster.start(*HOSTS, 3).await_one_coordinator()
    assert cluster.order(f"/runs/{run}/resume", "POST", {"settings": {"copies": 2}}) == 204
    until("a later checkpoint", lambda: cluster.status(run).get("events_committed", 0) > saved)
    assert cluster.order(f"/runs/{run}/cancel", "POST", {}) == 204
    cluster.run("adopt", "--from", origin)
    assert site.spawn("drain", "drain", site.address(3)).wait(120) == 0


@pytest.mark.parametrize("command", [["resume", "--no-report"], ["cancel"]], ids=["resume", "cancel"])
def test_a_command_for_a_finished_folder_keeps_its_runs_from_a_deletion_and_needs_no_cluster(site, command):
    cluster = site.cluster([0, 1]).start()
    site.run("example", "town")
    cluster.run("run", site.scenario(1), "--no-report", "--out", "single")
    for study in ("study", "unmoved"):
        cluster.run("assign", "town/scenario.toml", "--iterations", 1, "--no-report", "--out", study)
    # As `mv` does between disks.
    shutil.copytree(site.folder / "unmoved", site.folder / "moved")
    shutil.rmtree(site.folder / "unmoved")
    wanted, own = set(cluster.states()), cluster.identity()
    unwanted = cluster.finished(2, end=SHORT)
    cluster.kill()
    for folder in ("single", "study", "moved"):
        assert "may not have been told" in site.run(*command, folder).stderr

    away = site.cluster([0, 1], *site.etcd()).start()
    away.run("adopt", "--from", own)
    away.run("delete", unwanted, *wanted)
    origin = away.identity()
    away.kill()

    assert set(cluster.start().states()) == wanted | {unwanted}
    for folder in ("single", "study", "moved"):
        until("the cluster to be told", lambda it=folder: "told" not in site.run(*command, it).stderr)
    cluster.run("adopt", "--from", origin)
    assert len(wanted) > 1 and set(cluster.states()) == wanted


def test_a_copy_of_a_study_changes_no_run_of_the_original_whose_copies_all_change_together(site):
    cluster = site.cluster(HOSTS).start()
    site.run("example", "town")
    cluster.run("assign", "town/scenario.toml", "--iterations", 1, "--no-report", "--out", "study")
    site.run("cancel", "study")

    def heads():
        return {run: until("a ticket", lambda run=run: (it := cluster.ask(f"/runs/{run}/cancels"))[0] == 200 and int(it[1]) >> 32) for run in cluster.states()}

    before = heads()
    for copy, command in enumerate([["cancel"], ["resume", "--no-report"], ["resume", "--no-report", "--copies", 3]]):
        shutil.copytree(site.folder / "study", site.folder / f"copy{copy}")
        site.run(*command, f"copy{copy}")
    assert heads() == before

    site.run("resume", "study", "--no-report", "--copies", 3)
    for run in before:
        until("three copies", lambda run=run: len(list(site.folder.glob(f"d?/saved/{run}*.scenario"))) == 3, 20)
        parts = Counter(it.name for it in site.folder.glob(f"d?/saved/{run}*.parquet"))
        assert set(parts.values()) <= {3}


def test_a_study_frees_the_runs_that_are_adopted_after_it_has_gone_on_without_them(site):
    hold = site.folder / "hold"
    hold.write_text("002-loading")
    site.environment["TIDEWARP_HOLD"] = str(hold)
    old = site.cluster([0, 1]).start()
    site.run("example", "town")
    study = site.spawn("study", "assign", "town/scenario.toml", "--iterations", 3, "--gap", 0, "--no-report", "--out", "study", "--cluster", old.url())
    until("the hold", lambda: "Held at" in (site.folder / "study.log").read_text())
    study.kill()
    left, origin = set(old.states()), old.identity()
    old.kill()
    hold.unlink()

    cluster = site.cluster([1, 0], "--keep", "1s").start()
    cluster.run("resume", "study", "--no-report")
    cluster.run("adopt", "--from", origin)
    assert left & set(cluster.states())
    site.run("resume", "study", "--no-report")
    until("every run to go", lambda: not cluster.states(), 30)


@pytest.mark.parametrize("disks", [[0], [0, 1]])
def test_a_finish_that_no_catalog_has_is_proved_by_fewer_machines_than_it_has_copies(site, disks):
    """The disks are adopted one at a time, so that the coordinator hears of the last manifest from one alone."""
    hold = site.folder / "hold"
    hold.write_text("1")
    site.environment["TIDEWARP_HOLD"] = str(hold)
    old = site.cluster(HOSTS).start()
    run, origin = old.submit(1, copies=3), old.identity()
    old.kill()
    stale = {path: path.read_bytes() for path in site.folder.glob("d?/saved/catalog*")}
    hold.unlink()
    old.start()
    until("the run's end", lambda: old.status(run).get("state") == "finished")
    old.kill()
    for segment in site.folder.glob("d?/saved/catalog*"):
        segment.unlink()
    for path, content in stale.items():
        path.write_bytes(content)

    cluster = site.cluster([3, 4]).start()
    for disk in disks:
        cluster.kill(3 + disk)
        shutil.rmtree(site.folder / f"d{3 + disk}")
        (site.folder / f"d{disk}").rename(site.folder / f"d{3 + disk}")
        cluster.start(3 + disk).await_one_coordinator()
        cluster.run("adopt", "--from", origin)
    until("the run's end", lambda: cluster.status(run).get("state") == "finished", 20)
    assert cluster.gives(run, 1)


def test_a_folder_that_comes_under_a_living_agent_is_listed_and_holds_up_its_drain(site):
    old = site.cluster(OLD[:2]).start()
    run, origin = old.finished(1, end=SHORT), old.identity()
    old.kill()
    cluster = site.cluster([0, 1]).start(0, 1, 2, 6)
    cluster.await_one_coordinator()
    (site.folder / f"d{OLD[0]}/saved").rename(site.folder / f"d2/saved-{origin}")
    (site.folder / f"d{OLD[1]}/saved").rename(site.folder / f"d6/saved-{origin}")
    status, said = until("a verdict", lambda: (it := cluster.ask("/drain", "POST", machine=2))[0] and b"yet to hear" not in it[1] and it)
    assert status == 503, said
    until("the drain to name the run", lambda: run.encode() in cluster.ask("/drain", "POST", machine=2)[1], 30)
    until("both folders", lambda: len(cluster.foreign()[0]["machines"]) == 2)


def test_a_run_whose_only_manifest_is_damaged_is_adopted_all_the_same(site):
    old = site.cluster([0, 1]).start()
    run, origin = old.finished(1, end=SHORT), old.identity()
    old.kill()
    for manifest in site.folder.glob("d0/saved/*.manifest"):
        manifest.write_bytes(manifest.read_bytes()[:-1])
    cluster = site.cluster([2, 3, 0]).start()
    cluster.await_one_coordinator()
    cluster.run("adopt", "--from", origin)
    assert list(cluster.states()) == [run]
