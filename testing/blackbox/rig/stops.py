"""The faults that a run cannot outlive. It must stop and say why, and `resume` must finish it once they are mended.

Each returns whether the run did stop, and did not finish first.
"""

from contextlib import ExitStack
from urllib.parse import urlsplit

from record import commands
from record.history import now
from record.run import wait_for


def cancel_and_await_stop(trial):
    run = trial.run
    run.expect_stop(names=["wrong seed"], pieces="kept")
    commands.execute(run, "cancel", *run.address, "--reason", "wrong seed", expected=0)
    run.note("cancel")
    return trial.await_stop()


def cancel(trial):
    if stopped := cancel_and_await_stop(trial):
        trial.run.resume("--workers", trial.draws.randint(2, 7))
    return stopped


def lose_every_holder(trial):
    cluster, run = trial.cluster, trial.run
    # A small table has no part until the run has finished.
    part = wait_for("a first part", lambda: run.parts(max(run.tables, key=trial.rows.get)))[0]
    holders = [machine for machine in cluster.machines if trial.holds(machine, part)]
    # With no disk left there would be no manifest, and nothing to resume.
    if holders == cluster.machines:
        cluster.add_machine()
        run.advance()
    run.expect_stop(names=[".parquet", *(urlsplit(url).netloc for url in part["urls"])], pieces="lost")
    began = now()
    with cluster.down(*holders):
        for machine in holders:
            machine.wipe()
    run.note("lose every holder of a piece", *holders)
    if stopped := trial.await_stop():
        run.note_harm(run.history.read("manifest search")[-1].furthest["rows"], began)
        trial.note_spared()
        commands.execute(run, "resume", run.results, "--no-report", expected=3)
        run.resume("--recompute")
    return stopped


def fill_all_disks_but_one(trial):
    """Nothing more may be published now, since a second copy has nowhere to go."""
    cluster, run = trial.cluster, trial.run
    run.expect_stop(names=["no room", "disks"], pieces="kept")
    with cluster.full(*cluster.others(cluster.coordinator())):
        run.note("fill every disk but one")
        stopped = trial.await_stop()
        trial.salvage_without_each_disk()
    if stopped:
        run.resume()
    return stopped


def leave_one_machine(trial):
    run, left = trial.run, trial.any_machine()
    lost = trial.cluster.others(left)
    # It may have joined since the clients were given their URLs.
    if left.url not in run.api.agents:
        run.api.agents.append(left.url)
    run.expect_stop(names=[machine.address for machine in lost], pieces="away")
    with trial.cluster.down(*lost):
        run.note("lose all machines but one", *lost)
        stopped = trial.await_stop()
    if stopped:
        run.resume()
    return stopped


def lose_the_manifest(trial):
    """Needs the operator's etcd. The one machine that is left was off while the last checkpoints were saved."""
    cluster, run = trial.cluster, trial.run
    stale = trial.any_machine()
    lost = cluster.others(stale)
    cluster.switch_off(stale)
    run.endure("lose a machine", stale)
    run.expect_stop(names=["manifest", *(machine.address for machine in lost)], pieces="away")
    with cluster.down(*lost):
        stale.start()
        run.note("lose every machine that has the last manifest", *lost)
        stopped = trial.await_stop()
    if stopped:
        run.resume()
    return stopped


def shrink_until_the_state_cannot_fit(trial):
    """Needs a workload that fits the whole cluster, but not two machines."""
    run, cluster = trial.run, trial.cluster
    with ExitStack() as lost:
        for machine in cluster.machines[2:]:
            # One at a time, so that no piece is lost and only memory is short.
            run.await_copies()
            run.expect_stop(names=["memory"], pieces="kept")
            lost.enter_context(cluster.down(machine))
            run.note("shrink the cluster", machine)
            if any(run.advance()["state"] != "running" for _ in range(2)):
                break
        stopped = trial.await_stop()
    if stopped:
        run.resume()
    return stopped
