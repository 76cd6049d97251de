"""Runs side by side, each on two machines of a larger cluster."""

import re

from record.history import now
from record.run import wait_for

from . import small_runs

SHARE = {"machines": 2, "runs_at_once": 4}
OPTIONS = ["--machines", "2", "--runs-at-once", "4"]


def start_two(trial):
    """They never end."""
    if not hasattr(trial, "neighbours"):
        trial.neighbours = [small_runs.start_endless(trial, **SHARE) for _ in range(2)]


def end_them(trial):
    for run_id in trial.neighbours:
        small_runs.await_work(trial, run_id)
        small_runs.cancel(trial, run_id)


def machines_of(trial, run_id):
    def look():
        status, overview = trial.run.api.ask(f"{trial.any_machine().url}/runs/{run_id}/overview")
        names = [it["address"] for it in overview["machines"] if it["workers"]] if status == 200 else []
        return [machine for machine in trial.cluster.machines if machine.name in names]

    return wait_for("a run's machines", look)


def epoch_of(trial):
    """None once the run has ended."""

    def look():
        status, overview = trial.run.api.ask(f"{trial.any_machine().url}/runs/{trial.run.id}/overview")
        return {"epoch": None} if trial.run.status()["state"] != "running" else status == 200 and overview

    return wait_for("the run's epoch", look)["epoch"]


def destroy_one_of_its_machines(trial):
    machine = trial.draws.choice(machines_of(trial, trial.run.id))
    with trial.cluster.down(machine):
        machine.wipe()
        trial.run.endure("destroy one of a run's two machines", machine)


def cut_between_its_machines(trial):
    first, *rest = machines_of(trial, trial.run.id)
    with trial.cluster.cut([first], rest):
        trial.run.endure("cut the link between a run's two machines", first, *rest)


def destroy_a_neighbours_machine(trial):
    """It has none of the run's workers or parts, and does not coordinate. Its loss and its return must end no epoch."""
    run, cluster, began = trial.run, trial.cluster, now()
    urls = "".join(url for table in run.tables for part in run.parts(table) for url in part["urls"])
    strangers = [it for it in cluster.others(cluster.coordinator(), *machines_of(trial, run.id)) if it.name not in urls]
    busy = [machine for other in trial.neighbours for machine in machines_of(trial, other)]
    machine = max(strangers, key=busy.count)
    read = {it: len(it.log.read_text()) for it in cluster.machines}
    before = epoch_of(trial)
    with cluster.down(machine):
        machine.wipe()
        run.endure("destroy a machine of another run", machine)
    wait_for("a machine to be back", lambda: cluster.describe(machine).get("coordinator"))
    run.advance()
    epochs = [before, epoch_of(trial)]
    logs = "".join(it.log.read_text()[start:] for it, start in read.items())
    endings = re.findall(rf"epoch \d+ ended: (.*) run={run.id}", logs)
    run.history.add("loss of a stranger", began, machine=machine.name, epochs=epochs, endings=endings)
    return None not in epochs
