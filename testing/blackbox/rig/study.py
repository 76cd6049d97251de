"""A study, which is a chain of runs that read each other's tables, and faults between its first run and its last."""

import json
import threading
from pathlib import Path

from record import commands
from record.history import now
from record.run import HANG_S, wait_for
from record.spare_time import Limit

from .small_runs import await_a_complete_list

SCENARIO = Path(__file__).resolve().parents[1] / "town.toml"
OPTIONS = ["--set", "city.intersections=2500", "--set", "demand.trips=20_000", "--gap", 0, "--iterations", 8, "--no-report"]
# Twice as many as the longest story's chain has.
MOST_RUNS = 250
# On crowded cores a sound chain makes a run in two seconds, so this many share the limit on a hang.
RUNS_IN_A_LIMIT = 20
EXACT = ("state", "digest", "iterations", "gap", "trips", "unfinished", "vehicle_hours")


class Study:
    def __init__(self, run, name):
        self.run, self.folder, self.began = run, run.folder / name, now()

    def start(self, *command):
        """In the background."""
        processes = []

        def attend():
            self.command = commands.execute(self.run, *command, started=processes.append)

        self.thread = threading.Thread(target=attend)
        self.thread.start()
        self.process = wait_for("a command to start", lambda: processes)[0]

    def finished_runs(self):
        record = self.folder / "chain-record.json"
        runs = json.loads(record.read_text())["runs"] if record.exists() else []
        return [{key: run[key] for key in ("name", "id", "digest", "place")} for run in runs]

    def advance(self):
        """Waits for two more runs, since one may have been all but over."""
        wanted = len(self.finished_runs()) + 2
        wait_for("a study to go on", lambda: len(self.finished_runs()) >= wanted or not self.thread.is_alive())
        assert self.thread.is_alive(), f"the study ended too soon: {self.command}"
        self.run.history.add("at work")

    def await_end(self):
        """It may have a hundred runs to go. So each has the limit on a hang, and the whole a limit on its runs."""

        def has_gone_on():
            return len(self.finished_runs()) > done or not self.thread.is_alive()

        limit, counted = Limit(HANG_S), len(self.finished_runs())
        while self.thread.is_alive():
            done = len(self.finished_runs())
            if done >= counted + RUNS_IN_A_LIMIT:
                limit, counted = Limit(HANG_S), done
            assert done <= MOST_RUNS and not limit.has_run_out(), "the study goes on and on"
            wait_for("a study to go on or end", has_gone_on)

    def record(self, kind):
        self.await_end()
        summary = json.loads((self.folder / "study.json").read_text())
        facts = {"exit_code": self.command.exit_code, "said": self.command.said, "runs": self.finished_runs()}
        self.run.history.add(kind, self.began, summary={key: summary.get(key) for key in EXACT}, **facts)


def study_through_faults(trial):
    cluster, run = trial.cluster, trial.run
    right = Study(run, "sequential-study")
    right.start("assign", SCENARIO, *OPTIONS, "--out", right.folder, "--sequential")
    study = Study(run, "study")
    study.start("assign", SCENARIO, *OPTIONS, "--out", study.folder, *run.cluster)
    study.advance()

    coordinator = cluster.coordinator()
    with cluster.down(coordinator):
        coordinator.wipe()
        run.note("lose the coordinator and its disk during a study", coordinator)
        study.advance()
    with cluster.down(*cluster.machines):
        run.note("cut the power during a study")
    study.advance()

    study.process.kill()
    study.record("killed study")
    run.note("kill a study's command")
    study.start("resume", study.folder, "--no-report", "--workers", 2)
    study.advance()

    study.record("study")
    right.record("sequential study")
    await_a_complete_list(trial)
