"""Saved results that lose a copy or a zone while nobody reads them. The disks themselves must show the repair."""

import errno
import shutil
import threading
import time

from record.history import now
from record.run import piece_name

from . import small_runs
from .sickness import workers_dying_on

SICK_S = 12
RESTART_S = 10
FINISHED_RUNS = 40


def lose_a_zone(trial):
    zone = trial.cluster.in_zone(trial.any_machine().zone)
    with trial.cluster.down(*zone):
        trial.run.endure("lose a zone", *zone)


def kill_the_workers_outside_zone_a(trial):
    """Their agents and disks stay well."""
    others = trial.cluster.others(*trial.cluster.in_zone("a"))
    with workers_dying_on(others):
        until = time.monotonic() + SICK_S
        trial.run.endure("keep killing the workers of every zone but one", *others)
        time.sleep(max(0, until - time.monotonic()))


def destroy_zone_a(trial):
    cluster, run = trial.cluster, trial.run
    run.await_readers()
    trial.await_copies_on_disks(run.id)
    for zone in sorted(set(cluster.zones)):
        trial.salvage_without(*cluster.in_zone(zone))
    cluster.switch_off(*cluster.in_zone("a"))
    run.note("lose a zone for good", *cluster.in_zone("a"))
    trial.await_copies_on_disks(run.id)


def remove_while_in_use(folder):
    """A living agent may remove or add a file meanwhile. This returns only once the folder itself has been removed."""
    while True:
        try:
            return shutil.rmtree(folder)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ENOTEMPTY) or not folder.is_dir():
                raise


def remove_files_under_living_agents(trial):
    """First a part, and then all that a machine has saved. At last another holder dies."""
    cluster, run = trial.cluster, trial.run
    run.await_readers()
    name = piece_name(run.parts(run.tables[0])[0])

    def holders():
        return [machine for machine in cluster.machines if name in machine.files_of(run.id)]

    for victim in holders()[1:]:
        (victim.data / "saved" / name).unlink()
        victim.damaged_at = now()
        run.note("remove a part under a living agent", victim)
    trial.await_copies_on_disks(run.id)

    survivor, victim, *_ = holders()
    remove_while_in_use(victim.data / "saved")
    run.note("remove all that a living agent has saved", victim)
    trial.await_copies_on_disks(run.id)

    cluster.switch_off(survivor)
    trial.salvage_without(survivor)
    trial.await_copies_on_disks(run.id)


def repair_beside_a_restarting_agent(trial):
    """A run is at work all the while, so that repairs come slowly."""
    cluster, run = trial.cluster, trial.run
    runs = [small_runs.complete_one(trial, seed) for seed in range(FINISHED_RUNS)]
    endless = small_runs.start_endless(trial, machines=1)
    restarting = cluster.add_machine()
    lost = max(cluster.others(restarting), key=lambda machine: sum(len(machine.files_of(it)) for it in runs))
    repaired = threading.Event()

    def restart():
        while not repaired.wait(RESTART_S):
            cluster.switch_off(restarting)
            restarting.start()

    cluster.switch_off(lost)
    run.note("lose a holder of many runs, while another agent keeps restarting", lost, restarting)
    restarts = threading.Thread(target=restart)
    restarts.start()
    trial.await_copies_on_disks(*runs)
    repaired.set()
    restarts.join()
    small_runs.await_work(trial, endless)
    run.history.add("at work")
    small_runs.cancel(trial, endless)
    for run_id in runs:
        small_runs.read(trial, run_id)
