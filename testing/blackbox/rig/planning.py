"""What a planner does with a finished study, each through faults and beside the sequential engine."""

from hashlib import sha1

from record import commands
from record.run import wait_for

from . import comparison
from .drain_storm import DrainStorm
from .study import SCENARIO, Study

EXACT = ("state", "digest", "event_digest", "events_committed", "model")


def study_a_town(trial, **size):
    assigning, _ = comparison.commands(trial, **size)
    folder = trial.run.folder / "study"
    commands.execute(trial.run, *assigning, "--no-report", "--sequential", "--out", folder, expected=0)
    return folder


def record_a_day(day, kind, runs):
    wait_for("a day's command to end", lambda: not day.thread.is_alive())
    summary = commands.read_summary(day.folder) or {}
    outputs = {key: summary.get(key) for key in EXACT}
    for path in day.folder.glob("*/part-*.parquet"):
        outputs[str(path.relative_to(day.folder))] = sha1(path.read_bytes()).hexdigest()
    facts = {"exit_code": day.command.exit_code, "said": day.command.said, "outputs": outputs}
    day.run.history.add(kind, day.began, name="day", runs=runs, **facts)


def drive_a_day(trial, study):
    """It is a single run, so the faults follow its published GVT."""
    run, cluster = trial.run, trial.cluster
    command = ["run", study, "--project", cluster.folder / "town/project.toml", "--informed", "40%", "--no-report"]
    right, day = Study(run, "sequential-day"), Study(run, "day")
    right.start(*command, "--out", right.folder, "--sequential")
    slowly = ["--checkpoint-interval", "100ms", "--churn", "0.05", "--pacing", "lock-step", "--step", "200"]
    day.start(*command, *slowly, "--out", day.folder, *run.cluster)
    wait_for("the day to be requested", (day.folder / "run.json").exists)

    def status():
        code, answer = run.api.ask(f"{trial.any_machine().url}/runs/{commands.read_run_id(day.folder)}")
        return answer if code == 200 else {}

    def advance():
        before = wait_for("the day's status", status)
        least = max(before["published_gvt"], before["start"])
        after = wait_for("the day to go on", lambda: (new := status()).get("published_gvt", 0) > least and new)
        assert after["state"] == "running", f"the day ended too soon: {after}"
        run.history.add("at work")

    advance()
    comparison.kill_workers(trial, day)
    advance()
    coordinator = cluster.coordinator()
    with cluster.down(coordinator):
        coordinator.wipe()
        run.note("lose the coordinator and its disk during a day with a surprise", coordinator)
        advance()
    record_a_day(day, "outputs", [{"id": commands.read_run_id(it), "place": "cluster"} for it in (day.folder / "usual", day.folder)])
    record_a_day(right, "sequential outputs", [])


def calibrate_and_drive_a_day(trial):
    study, counts = study_a_town(trial, side=8, trips=12_000, hours=1), trial.cluster.folder / "counts.csv"
    rows = [f"{x}_{y}-{x}_{y + 1},{100 + 40 * x}" for x in range(8) for y in (1, 3, 5)]
    counts.write_text("\n".join(["link_id,count", *rows, ""]))
    drive_a_day(trial, study)
    comparison.through_faults(trial, "calibration", ["calibrate", study, "--counts", counts], comparison.FAULTS)


def ranking(trial, **size):
    """Returns the command."""
    study, town = study_a_town(trial, **size), trial.cluster.folder / "town"
    (town / "lane.toml").write_text('cost = 4\n[[widen]]\nlinks = ["3_3-3_4"]\n')
    (town / "closure.toml").write_text('[[close]]\nlinks = ["4_3-4_4"]\n')
    projects = [town / f"{name}.toml" for name in ("project", "lane", "closure")]
    return ["rank", study, *projects, "--seeds", 2, "--iterations", 4]


def rank_through_faults(trial):
    comparison.through_faults(trial, "ranking", ranking(trial, side=8, trips=12_000, hours=1), comparison.FAULTS)


def rank_in_a_storm(trial):
    comparison.through_a_storm(trial, "ranking", ranking(trial, side=16, trips=40_000, hours=2))


def plan_among_drains(trial):
    """A study of a generated city, and a ranking."""
    size = ["--set", "city.intersections=2500", "--set", "demand.trips=20_000"]
    comparison.through_a_storm(trial, "city", ["assign", SCENARIO, *size, "--gap", 0, "--iterations", 16], DrainStorm)
    comparison.through_a_storm(trial, "ranking", ranking(trial, side=8, trips=12_000, hours=1), DrainStorm)
