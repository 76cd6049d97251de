"""Power cuts that take etcd's contents with them, after which the disks do not tell how far the run had got.

Most begin alike, on three machines. The first goes down, and the other two carry on and publish much more. Then the power
is cut. The first and the second come back, the second with an old or empty disk, and the third is slow to boot.
"""

import time
from contextlib import ExitStack

from record import catalogue, commands
from record.history import now
from record.run import wait_for

from . import small_runs

# A system that harms a disk does so unasked, so there is no event to wait for. Waiting longer only finds more.
TIDYING_S = 4


def await_a_fifth(trial):
    return trial.run.status("a fifth of the run to be saved", lambda status: trial.share_saved(status) >= 0.2)


def cut_power_after_the_disks_differ(trial, second_disk):
    """Leaves all three machines off, and returns them in order. `second_disk` is "old" or "empty"."""
    cluster, run = trial.cluster, trial.run
    part = wait_for("a first part", lambda: run.parts(run.tables[0]))[0]
    parted = trial.share_saved(await_a_fifth(trial))
    # If there is a machine that lacks a part, it goes first: then its disk alone cannot be a complete checkpoint.
    shuffled = trial.draws.sample(cluster.machines, 3)
    first, second, third = sorted(shuffled, key=lambda machine: trial.holds(machine, part))
    with cluster.paused(first, second, third):
        second.back_up()
        first.kill()
    run.endure("lose a machine", first)
    run.status("much more to be saved", lambda status: trial.share_saved(status) >= min(1, parted + 0.35))
    run.await_copies()
    run.status()
    cluster.switch_off(second, third)
    second.restore() if second_disk == "old" else second.wipe()
    run.note(f"cut the power; the disks that return are behind, and one is {second_disk}", first, second)
    run.note_harm(trial.survey_disks())
    return first, second, third


def boot_late(trial, machine):
    machine.start()
    wait_for("the late machine to join", lambda: trial.cluster.describe(machine).get("coordinator"))
    time.sleep(TIDYING_S)
    trial.survey_disks()


def change_settings(trial, *options, pieces):
    """Stops the run and resumes it. False if it finished first."""
    run = trial.run
    run.expect_stop(names=["other settings"], pieces=pieces)
    commands.execute(run, "cancel", *run.address, "--reason", "other settings", expected=0)
    if stopped := trial.await_stop():
        run.resume(*options)
    return stopped


def finish_from_old_disks(trial):
    """No operator comes, and the only disk that knows better stays away until the end."""
    *early, late = cut_power_after_the_disks_differ(trial, "old")
    with trial.run.unheard(late):
        trial.cluster.switch_on(*early)
        trial.run.results_left()
    boot_late(trial, late)


def resume_otherwise_from_old_disks(trial):
    """The second history has other checkpoints and workers than the first, whose parts are in the folder already."""
    run = trial.run
    *early, late = cut_power_after_the_disks_differ(trial, "old")
    trial.cluster.switch_on(*early)
    run.status()
    stopped = change_settings(trial, "--dead", late.name, "--checkpoint-interval", "1h", "--workers", 4, pieces="away")
    run.results_left()
    boot_late(trial, late)
    return stopped


def bring_a_later_checkpoint(trial):
    """The disk that knows better returns while the run is catching up. The client lost power too."""
    *early, late = cut_power_after_the_disks_differ(trial, "old")
    trial.run.kill_command()
    with trial.run.unheard(late):
        trial.cluster.switch_on(*early)
        trial.run.resume()
        trial.run.advance()
    boot_late(trial, late)


def stop_without_a_checkpoint(trial):
    """Returns the machine that has one, still off, or nothing if the run finished after all."""
    run = trial.run
    *early, late = cut_power_after_the_disks_differ(trial, "empty")
    run.expect_stop(names=[late.address], pieces="lost")
    with run.unheard(late):
        trial.cluster.switch_on(*early)
        if run.results_left().exit_code != 0:
            commands.execute(run, "resume", run.results, "--no-report", expected=3)
            trial.await_stop()
            return late
    late.start()


def resume_too_early(trial):
    if not (late := stop_without_a_checkpoint(trial)):
        return False
    boot_late(trial, late)
    trial.run.resume()
    trial.run.advance()
    trial.survey_disks()


def recompute_too_early(trial):
    if not (late := stop_without_a_checkpoint(trial)):
        return False
    trial.run.resume("--recompute")
    boot_late(trial, late)


def cut_power_long_after_losses(trial):
    """As many machines as there are copies have died, one by one, and those that remain hold everything."""
    cluster, run = trial.cluster, trial.run
    dead = trial.draws.sample(cluster.machines, 2)
    with ExitStack() as later:
        for machine in dead:
            later.enter_context(cluster.down(machine))
            run.endure("lose a machine for good", machine)
            run.await_copies()
        living = cluster.others(*dead)
        cluster.switch_off(*living)
        run.note("cut the power, long after machines were lost", *dead)
        with run.unheard(*dead):
            cluster.switch_on(*living)
            run.advance()
            # The second cut must fall between a recovery and the checkpoint after it.
            if not change_settings(trial, "--checkpoint-interval", "1h", pieces="kept"):
                return False
            with cluster.down(*living):
                run.note("cut the power just after a recovery, long after machines were lost", *dead)
            run.status()
            if run.results_left().exit_code == 0:
                small_runs.complete_one(trial)


def cut_power_on_a_cancel(trial):
    """The cancel was acknowledged, so it must outlive the record and any one disk."""
    cluster, run = trial.cluster, trial.run
    coordinator = cluster.coordinator()
    run.expect_stop(names=["wrong seed"], pieces="kept")
    commands.execute(run, "cancel", *run.address, "--reason", "wrong seed", expected=0)
    with cluster.down(*cluster.machines):
        coordinator.wipe()
        run.note("cancel, and at once cut the power and wipe a disk", coordinator)
    if stopped := trial.await_stop():
        run.resume()
    return stopped


def cancel_on_a_lone_machine(trial):
    """Needs the operator's etcd, which would take the cancel although no second disk can."""
    cluster, run = trial.cluster, trial.run
    lone = cluster.coordinator()
    run.expect_stop(names=["wrong seed"], pieces="away")
    with cluster.down(*cluster.others(lone)):
        run.note("cancel with one machine left", *cluster.others(lone))
        if run.status()["state"] == "running":
            status = catalogue.cancel(run, run.id, lone.url, "wrong seed").status
            if run.status()["state"] != "finished":
                run.history.add("lone request", what="cancel", status=status)
    commands.execute(run, "cancel", *run.address, "--reason", "wrong seed", expected=0)
    if stopped := trial.await_stop():
        run.resume()
    return stopped


def wipe_operators_etcd(trial):
    """The agents live on, and find their record gone."""
    etcd = trial.cluster.etcd
    await_a_fifth(trial)
    began = now()
    for member in etcd.members:
        etcd.kill(member)
    etcd.wipe()
    trial.run.note_lost_record(began)
    trial.run.note("wipe the operator's etcd")
    for member in etcd.members:
        etcd.start(member)
    trial.run.advance()
