"""Machines that are drained, and then erased at once."""

from concurrent.futures import ThreadPoolExecutor

from record import commands
from record.history import now
from record.run import piece_name, wait_for

from . import episodes, small_runs


def drain(trial, *machines, undo=False, **facts):
    with ThreadPoolExecutor() as pool:
        processes, arguments = [], [*machines, *["--undo"] * undo]
        done = pool.submit(commands.execute, trial.run, "drain", *arguments, started=processes.append, **facts)
        try:
            wait_for("a drain", done.done)
        finally:
            processes[0].kill()
    return done.result()


def both_holders(trial):
    run = trial.run
    name = piece_name(wait_for("a part", lambda: run.parts(run.tables[0]))[0])
    return [machine for machine in trial.cluster.machines if name in machine.files_of(run.id)][:2]


def await_every_etcd_member(trial):
    """A drain may be refused until then."""
    cluster = trial.cluster
    wait_for("etcd's members", lambda: all(it.runs_etcd() for it in cluster.machines[: cluster.etcd_members]))


def salvage_without_one_more(trial, drained):
    """The others must have two copies of everything by now."""
    cluster, began = trial.cluster, now()
    with cluster.snapshots() as disks:
        for lost in cluster.others(*drained):
            found = commands.salvage(trial.run, [disks[it] for it in cluster.others(lost, *drained)])
            trial.run.history.add("salvage", began, **found, disks_damaged_at=began)


def erase(trial, fault, *machines):
    with trial.cluster.down(*machines):
        for machine in machines:
            machine.wipe()
        trial.run.endure(fault, *machines)
    await_every_etcd_member(trial)


def drain_both_holders(trial):
    holders = both_holders(trial)
    drain(trial, *holders, expected=0)
    salvage_without_one_more(trial, holders)
    erase(trial, "drain and erase both holders of a part", *holders)


def drain_the_coordinator(trial):
    machine = trial.cluster.coordinator()
    drain(trial, machine, expected=0)
    salvage_without_one_more(trial, [machine])
    erase(trial, "drain and erase the coordinator", machine)


def drain_the_last_holder(trial):
    """The other has only just been destroyed, so the drain must not count on it."""
    lost, last = both_holders(trial)
    with trial.cluster.down(lost):
        lost.wipe()
        drain(trial, last, expected=0)
        with trial.cluster.down(last):
            last.wipe()
            trial.run.endure("destroy one holder, then drain and erase the other", lost, last)
    await_every_etcd_member(trial)


def terminate_an_agent(trial):
    machine = trial.any_machine()
    machine.agent.terminate()
    wait_for("an agent to end, and its children", lambda: not machine.processes())
    erase(trial, "end an agent with SIGTERM, and erase its disk", machine)


def drain_too_many(trial):
    *spared, needed = trial.draws.sample(trial.cluster.machines, 3)
    drain(trial, *spared, expected=0)
    drain(trial, needed, expected=2)
    trial.run.endure("drain more machines than can be spared", *spared)
    drain(trial, *spared, undo=True, expected=0)
    wait_for("a machine to get work again", lambda: any(episodes.has_work(trial, it) for it in spared))


def drain_a_cluster_at_rest(trial):
    """Two at a time, until every disk has been erased."""
    trial.run.await_readers()
    runs, machines = [small_runs.complete_one(trial, seed) for seed in range(8)], trial.cluster.machines
    for pair in (both_holders(trial), machines[:2], machines[2:4], machines[4:]):
        drain(trial, *pair, expected=0)
        erase(trial, "drain and erase machines at rest", *pair)
    for run_id in runs:
        small_runs.read(trial, run_id)
