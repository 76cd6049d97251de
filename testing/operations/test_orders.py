"""A command changes only what it names, undoes no later one, and acts only on what is current."""

import http.client
import json
import shutil
import signal
import socket
import time
from contextlib import closing

import pytest
from conftest import scenario, until

SHORT = 2_000_000


def short_scenario(site):
    (site.folder / "short.toml").write_text(scenario(1, end=SHORT))
    return "short.toml"


def view(cluster):
    return until("the cluster's view", lambda: (it := cluster.ask("/cluster"))[0] == 200 and json.loads(it[1]))


def ticket(cluster, run):
    return int(until("a ticket", lambda: (it := cluster.ask(f"/runs/{run}/cancels"))[0] == 200 and it[1]))


def copies(cluster, run):
    text = until("the parts", lambda: (it := cluster.ask(f"/runs/{run}/tables/events/parts"))[0] == 200 and it[1])
    return {len(part["urls"]) for part in json.loads(text)["parts"]}


def test_resume_leaves_the_settings_that_it_is_not_given_though_its_folder_has_others(site):
    cluster = site.cluster([0, 1]).start()
    command = site.spawn("run", "run", site.scenario(1, 10_000_000), "--cluster", cluster.url(), "--out", "out")
    (run,) = until("the run", cluster.states)
    command.kill()
    command.wait()
    assert cluster.order(f"/runs/{run}/resume", "POST", {"settings": {"priority": "urgent"}}) == 204
    for options in ([], ["--copies", 2], ["--lead", 3]):
        assert cluster.order(f"/runs/{run}/cancel", "POST") == 204
        command = site.spawn("resume", "resume", "out", *options)
        (going,) = until("the resumption", lambda: view(cluster)["runs"])
        command.kill()
        command.wait()
        assert going["priority"] == "urgent", options


def test_resume_makes_the_copies_that_it_is_given_though_its_folder_records_them_already(site):
    cluster = site.cluster([0, 1, 2]).start()
    cluster.run("run", short_scenario(site), "--copies", 3, "--no-report", "--out", "out")
    (run,) = cluster.states()
    assert cluster.order(f"/runs/{run}/resume", "POST", {"settings": {"copies": 2}}) == 204
    until("fewer copies", lambda: copies(cluster, run) == {2})
    site.run("resume", "out", "--copies", 3, "--no-report")
    until("the copies", lambda: copies(cluster, run) == {3}, 20)


@pytest.mark.parametrize("has_ticket", [True, False])
@pytest.mark.parametrize("body", [{"settings": {"held": True}}, {}], ids=["hold", "reminder"])
def test_a_deletion_that_waits_at_a_paused_agent_undoes_no_later_command(site, has_ticket, body):
    cluster = site.cluster([0, 1]).start()
    run = cluster.finished(1, end=SHORT)
    cluster.boot(2)
    until("the guest", lambda: cluster.ask(f"/runs/{run}", machine=2)[0] == 200)
    query = f"?after={ticket(cluster, run)}" if has_ticket else ""
    paused, headers = cluster.agents.pop(2), {"Authorization": f"Bearer {site.token}"}
    with closing(http.client.HTTPSConnection(site.address(2), timeout=120, context=site.tls)) as link:
        link.request("GET", "/agent", headers=headers)
        link.getresponse().read()
        paused.send_signal(signal.SIGSTOP)
        link.request("DELETE", f"/runs/{run}{query}", headers=headers)
        assert cluster.order(f"/runs/{run}/resume", "POST", body) == 204
        paused.send_signal(signal.SIGCONT)
        assert link.getresponse().status in ((409, 503) if has_ticket else (503,))
    assert cluster.states() == {run: "finished"}
    assert cluster.order(f"/runs/{run}", "DELETE") == 204 and cluster.states() == {}


def test_a_machine_that_was_only_stopped_is_awaited_by_hosts_that_are_restored_and_a_drained_one_is_not(site):
    cluster = site.cluster([0, 1]).start(0, 1, 2, 3)
    until("every machine", lambda: sum(bool(it["report"]) for it in view(cluster)["machines"]) == 4)
    cluster.finished(1, end=SHORT)
    site.run("drain", site.address(3))
    cluster.kill(3)
    cluster.agents[2].terminate()
    cluster.agents.pop(2).wait()
    cluster.kill()
    assert [it["machine"] for it in view(cluster.start())["awaited"]] == [site.address(2)]


def test_adopt_names_a_restored_backup_and_the_agent_goes_on_serving_its_own_folder(site):
    cluster = site.cluster([0, 1]).start()
    run, own = cluster.finished(1, end=SHORT), cluster.identity()
    cluster.kill()
    backups = [site.folder / f"d{machine}/saved-{own}" for machine in (0, 1)]
    for backup in backups:
        shutil.copytree(backup.with_name("saved"), backup)
    before = site.files(*backups)
    later = cluster.start().finished(2, end=SHORT)
    listing = cluster.run("adopt", "--from", own).stdout
    assert f"the folder `saved-{own}` at {site.address(0)}, {site.address(1)}" in listing
    cluster.kill()
    assert site.files(*backups) == before
    for backup in backups:
        shutil.rmtree(backup)
    assert cluster.start().states() == {run: "finished", later: "finished"}


def test_a_coordinator_that_cannot_read_the_record_calls_no_machine_down(site):
    options = site.etcd()
    etcd, cluster = site.processes[-1], site.cluster([0, 1, 2], *options).start()
    coordinator = [site.address(it) for it in cluster.hosts].index(view(cluster)["coordinator"])
    etcd.send_signal(signal.SIGSTOP)
    cluster.kill(*(it for it in cluster.hosts if it != coordinator))
    assert cluster.ask("/cluster")[0] == 503
    assert "retired" not in cluster.run("retire", "--all-down", "--wait", "1s", code=3).stdout


def test_a_resumption_that_cannot_be_carried_out_leaves_a_run_going(site):
    cluster = site.cluster([0, 1]).start()
    run = cluster.submit(1, work_ns=10_000_000, patience={"secs": 600, "nanos": 0})
    assert cluster.order(f"/runs/{run}/resume", "POST", {"settings": {"copies": 3}}) == 410
    assert cluster.states() == {run: "running"}


def test_a_refused_resume_does_not_call_a_running_run_stopped(site):
    cluster = site.cluster([0, 1]).start()
    command = site.spawn("run", "run", site.scenario(1, 10_000_000), "--no-report", "--out", "out", "--cluster", cluster.url())
    until("the run", lambda: list(cluster.states().values()) == ["running"])
    command.kill()
    command.wait()
    assert "has not stopped" in site.run("resume", "out", "--no-report", "--copies", 3, code=3).stderr
    assert not (site.folder / "out/summary.json").exists() and list(cluster.states().values()) == ["running"]


def test_a_resumption_that_fails_stops_no_run_by_its_own_patience_and_leaves_a_cancels_reason(site):
    cluster = site.cluster([0, 1]).start()
    cancelled, going = cluster.cancelled(1), cluster.submit(2, work_ns=10_000_000, patience={"secs": 3600, "nanos": 0})
    brief = {"patience": {"secs": 1, "nanos": 0}}
    assert cluster.order(f"/runs/{cancelled}/resume", "POST", {"settings": brief | {"copies": 3}}) == 410
    assert until("a status", lambda: cluster.status(cancelled))["reason"] == "lunch"
    cluster.kill(1)
    assert cluster.order(f"/runs/{going}/resume", "POST", {"settings": brief}) == 410
    assert until("a status", lambda: cluster.status(going))["state"] != "stopped"


def test_a_resumption_that_fails_costs_a_run_no_turn(site):
    cluster = site.cluster([0, 1]).start()
    first, later = (cluster.submit(seed, work_ns=10_000_000, runs_at_once=1) for seed in (1, 2))
    assert cluster.order(f"/runs/{first}/resume", "POST", {"settings": {"copies": 3, "held": True}}) == 410
    assert cluster.states() == {first: "running", later: "queued"}


def test_resume_waits_for_more_machines_only_for_the_patience_that_it_is_given(site):
    cluster = site.cluster([0, 1]).start()
    cluster.run("run", short_scenario(site), "--patience", "1h", "--no-report", "--out", "out")
    assert "too few machines" in site.run("resume", "out", "--no-report", "--copies", 3, "--patience", "1s", code=3).stderr


@pytest.mark.parametrize("delay", [0, 0.05, 0.3])
def test_cancel_stops_a_local_resume_that_is_only_starting(site, delay):
    """The resumption is held up from when its agents can be found, so the cancel comes before it, or races with it."""
    site.environment["TIDEWARP_HOLD"] = str(hold := site.folder / "hold")
    hold.write_text("1")
    first = site.spawn("run", "run", site.scenario(1), "--workers", 2, "--no-report", "--out", "out")
    until("the hold", lambda: "Held at" in (site.folder / "run.log").read_text())
    site.run("cancel", "out")
    assert first.wait(60) == 3
    (agents := site.folder / "out/cluster.json").unlink(missing_ok=True)
    resume = site.spawn("resume", "resume", "out", "--no-report")
    while not agents.exists():
        assert resume.poll() is None
    resume.send_signal(signal.SIGSTOP)
    cancel = site.spawn("cancel", "cancel", "out", "--reason", "lunch")
    time.sleep(delay)
    resume.send_signal(signal.SIGCONT)
    assert (cancel.wait(120), resume.wait(120)) == (0, 3)
    assert json.loads((site.folder / "out/summary.json").read_text())["state"] == "stopped"


def test_a_run_that_is_given_more_memory_than_is_free_goes_back_to_the_queue(site):
    cluster = site.cluster([0, 1]).start()
    much = min(it["report"]["memory_bytes"] for it in view(cluster)["machines"] if it["report"]) * 3 // 5
    one, other = (cluster.submit(1, work_ns=10_000_000, runs_at_once=2, memory=it) for it in (much, 16 << 20))
    until("both runs", lambda: cluster.states() == {one: "running", other: "running"})
    assert cluster.order(f"/runs/{other}/resume", "POST", {"settings": {"memory": much}}) == 204
    assert cluster.states() == {one: "running", other: "queued"}


def test_a_run_that_is_going_takes_up_a_further_checkpoint_that_adopt_brings(site):
    hold = site.folder / "hold"
    hold.write_text("1")
    site.environment["TIDEWARP_HOLD"] = str(hold)
    home = site.cluster([0, 1]).start()
    run, own = home.submit(1, work_ns=150_000), home.identity()
    home.kill()

    hold.write_text("20000000")
    away = site.cluster([0, 1], *site.etcd()).start()
    away.run("adopt", "--from", own)
    saved, origin = until("some events", lambda: away.status(run).get("events_committed")), away.identity()
    away.kill()

    hold.write_text("1")
    home.start()
    until("the run to go on", lambda: any(it["machines"] for it in view(home)["runs"]))
    home.run("adopt", "--from", origin)
    until("the further checkpoint", lambda: home.status(run).get("events_committed", 0) >= saved, 30)


def test_a_finished_folder_records_no_cluster_that_lacks_its_run(site):
    cluster, other = site.cluster([0, 1]).start(), site.cluster([2, 3]).start()
    cluster.run("run", short_scenario(site), "--no-report", "--out", "out")
    before = (site.folder / "out/run.json").read_text()
    assert "may not have been told" in other.run("resume", "out", "--no-report").stderr
    assert (site.folder / "out/run.json").read_text() == before


def test_a_resume_reaches_the_cluster_that_adopted_its_run_though_an_old_host_is_silent(site):
    old = site.cluster([0, 1, 2]).start()
    site.run("run", short_scenario(site), "--cluster", old.url(), "--copies", 3, "--no-report", "--out", "out")
    origin = old.identity()
    old.kill()
    cluster = site.cluster([0, 1, 3]).start()
    cluster.run("adopt", "--from", origin)
    with socket.create_server((site.address(2).split(":")[0], 7400)):
        until("the cluster to be told", lambda: "told" not in site.run("resume", "out", "--no-report").stderr, 60)


@pytest.mark.parametrize("lost", ["manifest", "all", "part"])
def test_a_backup_is_called_needless_only_once_the_cluster_has_what_it_had_lost(site, lost):
    cluster = site.cluster([0, 1]).start()
    run, own = cluster.finished(1, patience={"secs": 1, "nanos": 0}), cluster.identity()
    cluster.kill()
    for machine in cluster.hosts:
        shutil.copytree(site.folder / f"d{machine}/saved", site.folder / f"backup{machine}")
    # That gives it another manifest.
    assert cluster.start().order(f"/runs/{run}/resume", "POST", {"settings": {"held": True}}) == 204
    cluster.kill()
    for file in site.folder.glob(f"d?/saved/{run}*"):
        if lost == "part" and file.suffix == ".parquet":
            file.write_bytes(bytes(file.stat().st_size))
        elif lost == "all" or file.suffix == f".{lost}":
            file.unlink()
    if lost != "part":
        cluster.start()
        until("the loss", lambda: cluster.status(run).get("state") == "stopped")
        cluster.kill()
    for machine in cluster.hosts:
        (site.folder / f"backup{machine}").rename(site.folder / f"d{machine}/saved-{own}")
    assert "is here already" in cluster.start().run("adopt", "--from", own).stdout + cluster.run("adopt").stdout
    cluster.kill()
    for machine in cluster.hosts:
        shutil.rmtree(site.folder / f"d{machine}/saved-{own}")
    assert cluster.start().order(f"/runs/{run}/resume", "POST", {}) == 204
    assert cluster.gives(run, 1)
