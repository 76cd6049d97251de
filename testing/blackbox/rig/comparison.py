"""A study of a town with every rule of the road, and a project's comparison, each through faults from start to end."""

import json
import signal
from contextlib import suppress
from hashlib import sha1
from os import kill

import pyarrow.parquet as pq

from . import ruled_town
from .storm import Storm
from .study import Study

INCIDENTAL = ("id", "wall_s", "cpu_s", "core_hours", "recoveries")
SUMMARIES = ("study.json", "comparison.json", "calibration.json", "ranking.json")


def outputs(folder):
    """Its figures and tables, but for those that say how the work went."""
    found = {}
    for path in [path for name in SUMMARIES for path in folder.glob(name)]:
        found |= json.loads(path.read_text(), object_pairs_hook=lambda pairs: {k: v for k, v in pairs if k not in INCIDENTAL})
    for path in [*folder.glob("*.csv"), *folder.glob("network.bin")]:
        found[path.name] = sha1(path.read_bytes()).hexdigest()
    for path in sorted(folder.rglob("*.parquet")):
        name = path.relative_to(folder)
        if name.parts[0] != "runs" and path.name != "timeline.parquet":
            table = pq.read_table(path)
            timings = [column for column in INCIDENTAL if column in table.column_names]
            found[str(name)] = sha1(str(table.drop_columns(timings).to_pydict()).encode()).hexdigest()
    return found


def record(study, kind, name):
    study.await_end()
    facts = {"exit_code": study.command.exit_code, "said": study.command.said, "runs": study.finished_runs()}
    study.run.history.add(kind, study.began, name=name, outputs=outputs(study.folder), **facts)


def kill_workers(trial, study):
    for machine in trial.cluster.machines:
        for process in trial.cluster.describe(machine).get("worker_pids", []):
            with suppress(ProcessLookupError):
                kill(process, signal.SIGKILL)
    trial.run.note("kill every worker during a chain of runs")


def pause_the_coordinator(trial, study):
    machine = trial.cluster.coordinator()
    with trial.cluster.paused(machine):
        trial.run.note("pause the coordinator during a chain of runs", machine)
        study.advance()


def cut_off_a_machine(trial, study):
    machine = trial.any_machine()
    with trial.cluster.cut([machine], trial.cluster.others(machine)):
        trial.run.note("cut off a machine during a chain of runs", machine)
        study.advance()


def lose_a_disk(trial, study):
    machine = trial.any_machine()
    with trial.cluster.down(machine):
        machine.wipe()
        trial.run.note("lose a machine and its disk during a chain of runs", machine)
        study.advance()


def cut_the_power(trial, study):
    with trial.cluster.down(*trial.cluster.machines):
        trial.run.note("cut the power during a chain of runs")


def kill_the_command(trial, study):
    study.process.kill()
    study.thread.join()
    trial.run.note("kill the command of a chain of runs")
    study.start("resume", study.folder, "--no-report")


FAULTS = [kill_workers, pause_the_coordinator, cut_off_a_machine, cut_the_power, kill_the_command, lose_a_disk]


def through_faults(trial, name, command, faults):
    """Gives the command to the cluster, which suffers the faults in a drawn order, and to the sequential engine."""
    run = trial.run
    right, study = Study(run, f"sequential-{name}"), Study(run, name)
    right.start(*command, "--no-report", "--out", right.folder, "--sequential")
    study.start(*command, "--no-report", "--out", study.folder, *run.cluster)
    for fault in trial.draws.sample(faults, len(faults)):
        study.advance()
        fault(trial, study)
    study.advance()
    record(study, "outputs", name)
    record(right, "sequential outputs", name)


def through_a_storm(trial, name, command, kind=Storm):
    """The same, but faults overlap and wait for nothing. Now and then the command is killed too."""
    run = trial.run
    storm, options = kind(trial.cluster, run.history, trial.draws), ["--no-report", "--patience", "120s"]
    right, study = Study(run, f"sequential-{name}"), Study(run, name)
    right.start(*command, "--no-report", "--out", right.folder, "--sequential")
    study.start(*command, *options, "--out", study.folder, *run.cluster, "--wait", "120s")
    study.advance()
    for _ in range(6):
        storm.blow(1)
        if not study.thread.is_alive():
            break
        run.history.add("at work")
        if trial.draws.random() < 0.25:
            kill_the_command(trial, study)
    record(study, "outputs", name)
    record(right, "sequential outputs", name)


def commands(trial, **size):
    """Makes a town, and returns the commands for its study and for a comparison against that."""
    town = trial.cluster.folder / "town"
    scenario = ruled_town.make(trial.binary, town, **size)
    comparing = ["compare", trial.run.folder / "study", "--project", town / "project.toml", "--seeds", 2, "--iterations", 3]
    return ["assign", scenario, "--gap", 0, "--iterations", 8], comparing


def compare_through_faults(trial):
    assigning, comparing = commands(trial, side=8, trips=12_000, hours=1)
    through_faults(trial, "study", assigning, [kill_workers, cut_the_power])
    through_faults(trial, "comparison", comparing, FAULTS)


def compare_in_a_storm(trial):
    assigning, comparing = commands(trial, side=16, trips=40_000, hours=2)
    through_a_storm(trial, "study", assigning)
    through_a_storm(trial, "comparison", comparing)
