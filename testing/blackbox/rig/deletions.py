"""Deletions that are acknowledged, refused or left in doubt, and the faults that might undo them. For small runs."""

from contextlib import suppress

from record import catalogue, commands
from record.history import now
from record.run import Hang, wait_for

from . import small_runs
from .small_runs import await_a_complete_list, complete_one, cut_power, insist


def delete(trial, run_id, is_over=True):
    insist(lambda: catalogue.delete(trial.run, run_id, is_over))


def ask_after(trial, run_id):
    """In every way that could show the run."""
    wait_for("a list from the command", lambda: commands.ask_runs(trial.run))
    for _ in range(5):
        catalogue.list_runs(trial.run)
        catalogue.look_up(trial.run, run_id)


def confirm_that_it_is_gone(trial, run_id):
    await_a_complete_list(trial)
    ask_after(trial, run_id)
    small_runs.submit(trial, run_id, seed=0)

    def leftovers():
        return [f"{machine}: {name}" for machine in trial.cluster.machines for name in machine.files_of(run_id)]

    with suppress(Hang):
        wait_for("the disks to be freed", lambda: not leftovers())
    trial.run.history.add("leftovers", run=run_id, files=leftovers())


def refuse_to_delete_unfinished_runs(trial):
    """A refusal must leave no mark that a new record would take for a deletion."""
    run = trial.run
    running = small_runs.start_endless(trial, machines=1)
    queued = small_runs.submit_new(trial, runs_at_once=1)
    for run_id in (running, queued):
        delete(trial, run_id, is_over=False)
        commands.execute(run, "delete", run_id, *run.cluster, expected=2)
    cut_power(trial)
    small_runs.await_work(trial, running)
    small_runs.cancel(trial, running)
    small_runs.read(trial, queued)
    delete(trial, running)
    confirm_that_it_is_gone(trial, running)


def cut_power_on_a_deletion(trial):
    """It was acknowledged, so it must outlive the record and any one disk, and reach a machine that was off."""
    cluster = trial.cluster
    kept, deleted = complete_one(trial, seed=1), complete_one(trial)
    coordinator = cluster.coordinator()
    away = max(cluster.others(coordinator), key=lambda machine: len(machine.files_of(deleted)))
    cluster.switch_off(away)
    delete(trial, deleted)
    cluster.switch_off(*cluster.others(away))
    coordinator.wipe()
    trial.run.note("delete, and at once cut the power and wipe a disk", coordinator)
    cluster.switch_on(*cluster.machines)
    confirm_that_it_is_gone(trial, deleted)
    small_runs.read(trial, kept)
    trial.await_copies_on_disks(trial.run.id, kept)


def hide_a_deletion_on_a_late_machine(trial):
    """Of three machines, the first was off during the deletion, and the second comes back with an older disk."""
    cluster, run = trial.cluster, trial.run
    deleted = complete_one(trial)
    first, second, late = trial.draws.sample(cluster.machines, 3)
    with cluster.paused(second):
        second.back_up()
    cluster.switch_off(first)
    delete(trial, deleted)
    cluster.switch_off(second, late)
    second.restore()
    run.note("cut the power; the only disk that knows of a deletion returns late", late)
    began = now()
    with run.unheard(late):
        cluster.switch_on(first, second)
        ask_after(trial, deleted)
        commands.execute(run, "cancel", *run.cluster, expected=2)
    late.start()
    await_a_complete_list(trial)
    run.history.add("deletion hidden", began, run=deleted)
    confirm_that_it_is_gone(trial, deleted)


def delete_on_a_lone_machine(trial):
    """Needs the operator's etcd, which would take the deletion although no second disk can."""
    cluster = trial.cluster
    deleted, lone = complete_one(trial), cluster.coordinator()
    with cluster.down(*cluster.others(lone)):
        entry = catalogue.delete(trial.run, deleted, is_over=True, agent=lone.url)
        trial.run.history.add("lone request", what="deletion", status=entry.status)
    delete(trial, deleted)
    confirm_that_it_is_gone(trial, deleted)
