"""A planner's commands on a cluster that is shut down, or loses more disks than it keeps copies."""

import itertools
import json
import random
import shutil
import signal
import time

import pytest
from conftest import PROGRAM, release, until
from record.spare_time import Limit
from test_slips import TOWN

PROJECT, BRIEFLY = "town/project.toml", ["--seeds", 2, "--iterations", 3]
COMMANDS = {
    "assign": ["assign", *TOWN, "--gap", 0, "--iterations", 6],
    "assign from": ["assign", "town/scenario.toml", "--from", "study", "--project", PROJECT, "--gap", 0, "--iterations", 9],
    "compare": ["compare", "study", "--project", PROJECT, *BRIEFLY],
    "compare in a region": ["compare", "study", "--project", PROJECT, "--region", 1, *BRIEFLY],
    "rank": ["rank", "study", PROJECT, "lane.toml", *BRIEFLY],
    "calibrate": ["calibrate", "study", "--counts", "town/counts.csv"],
}


def runs(folder, key="digest"):
    record = folder / "chain-record.json"
    return {run["name"]: run[key] for run in json.loads(record.read_text())["runs"]} if record.exists() else {}


@pytest.fixture(params=COMMANDS)
def work(request, site):
    """A cluster, and a command that is under way on it. In the end its folder must be the sequential one."""
    site.run("example", "town")
    (site.folder / "lane.toml").write_text('[[widen]]\nlinks = ["D2-E2"]\n')
    site.run("assign", "town/scenario.toml", "--sequential", "--no-report", "--out", "study")
    site.run(*COMMANDS[request.param], "--sequential", "--out", "right")
    cluster = site.cluster([0, 1, 2]).start()
    command = site.spawn("command", *COMMANDS[request.param], "--cluster", cluster.url(), "--patience", "8s", "--out", "out")
    until("some runs", lambda: len(runs(site.folder / "out")) >= 3)
    return cluster, command


def exit_code(command, seconds):
    until("a command to end", lambda: command.poll() is not None, seconds)
    return command.returncode


def assert_right(site):
    assert runs(site.folder / "out") == runs(site.folder / "right")
    own, right = (json.loads(site.run("status", folder, "--json").stdout) for folder in ("out", "right"))
    assert (own["state"], own["digest"]) == ("finished", right["digest"])
    site.run("verify", "out")


@pytest.mark.parametrize("disks", [2, 3])
def test_work_whose_inputs_are_lost_goes_on_and_is_right(site, work, disks):
    cluster, command = work
    cluster.kill()
    assert command.poll() is None
    for machine in random.sample(cluster.hosts, disks):
        shutil.rmtree(site.folder / f"d{machine}")
    cluster.start()
    assert exit_code(command, 180) == 0, (site.folder / "command.log").read_text()[-1000:]
    assert_right(site)


def test_work_outlives_a_shutdown_of_every_agent_and_then_deadlines(site, work):
    cluster, command = work
    command.send_signal(signal.SIGINT)
    for agent in cluster.agents.values():
        agent.terminate()
    for agent in cluster.agents.values():
        agent.wait(30)
    assert command.wait(30) == 3
    # Workers and etcd end just after their agent.
    time.sleep(0.5)
    cluster.start()
    # Eighteen deadlines, of 189 s in all, are enough unless other programs take the cores. Each further one must add a run.
    limit = Limit(sum(range(2, 20)))
    for seconds in itertools.count(2):
        finished = runs(site.folder / "out", "id")
        before = len(finished)
        ended = site.run("resume", "out", "--deadline", f"{min(seconds, 19)}s", code=None)
        assert ended.returncode in (0, 3)
        # A run that is made twice gets another id, or else the command says that its tables are made again.
        assert finished.items() <= runs(site.folder / "out", "id").items() and "made again" not in ended.stderr, ended.stderr
        if json.loads(site.run("status", "out", "--json").stdout)["state"] == "finished":
            break
        has_time, has_added = not limit.has_run_out(), len(runs(site.folder / "out")) > before
        assert seconds < 19 or (has_time and has_added), f"unfinished after {seconds - 1} resumptions"
    # A study that its deadline has ended is taken further.
    if (study := site.folder / "right/study.json").exists():
        site.run("resume", "out", "--iterations", json.loads(study.read_text())["iterations"])
    assert_right(site)


@pytest.mark.parametrize("maker", ["this build", "9ef12375"])
@pytest.mark.parametrize("command", ["assign", "compare", "rank", "calibrate"])
def test_resume_passes_no_finished_work_that_lacks_a_copy_of_a_runs_tables(site, command, maker):
    program = PROGRAM if maker == "this build" else release(maker)
    site.run("example", "town", program=program)
    (site.folder / "lane.toml").write_text('[[widen]]\nlinks = ["D2-E2"]\n')
    study = ["assign", "town/scenario.toml", "--iterations", 2]
    for words, out in (study, "study"), (study if command == "assign" else COMMANDS[command], "out"):
        site.run(*words, "--sequential", "--no-report", "--out", out, program=program)
    copies = list((site.folder / "out/runs").iterdir())
    assert copies
    for copy in copies:
        aside = copy.rename(site.folder / "aside")
        assert copy.name in site.run("resume", "out", "--no-report", code=3).stderr
        aside.rename(copy)
    site.run("resume", "out", "--no-report")
    assert site.run("verify", "out", code=None).returncode != 4


def test_a_study_waits_out_its_patience_for_the_holders_of_its_input(site):
    site.run(*COMMANDS["assign"], "--sequential", "--out", "right")
    cluster, out = site.cluster(range(6)).start(), site.folder / "out"
    command = site.spawn("command", *COMMANDS["assign"], "--cluster", cluster.url(), "--patience", "5m", "--out", out)
    until("some runs", lambda: len(runs(out)) >= 4)
    last = json.loads((out / "chain-record.json").read_text())["runs"][-1]["id"]
    part = max(site.folder.glob(f"d?/saved/{last}*.parquet"), key=lambda path: path.stat().st_size)
    holders = [machine for machine in cluster.hosts if (site.folder / f"d{machine}/saved" / part.name).exists()]
    cluster.kill(*holders)
    time.sleep(150)
    cluster.start(*holders)
    assert exit_code(command, 180) == 0, (site.folder / "command.log").read_text()[-1000:]
    assert_right(site)


def test_keep_spares_an_earlier_releases_study_until_it_has_finished_and_no_other_run(site, earlier):
    site.run("example", "town", program=earlier)
    cluster, out = site.cluster([0, 1, 2], program=earlier).start(), site.folder / "out"
    words = ["assign", "town/scenario.toml", "--gap", 0, "--iterations", 999, "--cluster", cluster.url(), "--out", out]
    command = site.spawn("command", *words, program=earlier)
    until("some runs", lambda: len(runs(out)) >= 4)
    command.terminate()
    assert exit_code(command, 120) == 3
    cluster.run("assign", "town/scenario.toml", "--iterations", 1, "--no-report", "--out", "done")
    site.run("delete", "done/final", program=earlier)
    of_studies = set(cluster.states())
    cluster.run("run", "town/scenario.toml", "--set", "output.delays=true", "--no-report", "--out", "plain")
    cluster.kill()
    cluster = site.cluster([0, 1, 2], "--keep", "2s").start()
    until("the plain run's deletion", lambda: set(cluster.states()) <= of_studies)
    assert set(cluster.states()) == of_studies
    # The last is made again if it is gone, as a calibration's count may be.
    cluster.run("delete", json.loads((out / "chain-record.json").read_text())["runs"][-1]["id"])
    limit = json.loads((out / "study.json").read_text())["iterations"] + 2
    site.run("resume", out, "--iterations", limit, "--no-report")
    site.run(*words[:5], limit, "--sequential", "--no-report", "--out", "right", program=earlier)
    assert runs(out) == runs(site.folder / "right")
    site.run("resume", "done", "--no-report")
    until("the deletion of the finished studies' runs", lambda: not cluster.states())


def test_an_earlier_releases_client_is_refused_early_and_its_salvaged_runs_are_not_called_wrong(site):
    earlier = release("211d5a8e")
    site.run("example", "town", program=earlier)
    cluster = site.cluster([0, 1], program=earlier).start()
    words = ["assign", "town/scenario.toml", "--gap", 0, "--iterations", 2, "--no-report", "--cluster", cluster.url()]
    site.run(*words, "--keep-iterations", "--out", "old", program=earlier)
    cluster.kill()
    codes = {}
    for run in json.loads((site.folder / "old/chain-record.json").read_text())["runs"]:
        site.run("salvage", "d0", "d1", "--run", run["id"], "--out", run["name"])
        codes[run["name"]] = site.run("verify", run["name"], code=None).returncode
    assert set(codes.values()) == {0, 1} and codes["final"] == 0, codes
    next((site.folder / "002-admission/plans").iterdir()).write_text("decayed")
    site.run("verify", "002-admission", code=4)

    site.cluster([0, 1]).start()
    assert "upgrade the program" in site.run(*words, "--out", "out", program=earlier, code=2).stderr
    assert list(runs(site.folder / "out")) == ["first-plans", "001-loading"]
    site.run("resume", "out", "--no-report")
    site.run("verify", "out")


def test_a_copy_of_an_earlier_releases_study_leaves_the_originals_runs(site, earlier):
    site.run("example", "town", program=earlier)
    cluster, out = site.cluster([0, 1, 2], program=earlier).start(), site.folder / "out"
    words = ["assign", "town/scenario.toml", "--gap", 0, "--iterations", 999, "--cluster", cluster.url(), "--out", out]
    command = site.spawn("command", *words, program=earlier)
    until("some runs", lambda: len(runs(out)) >= 4)
    command.terminate()
    assert exit_code(command, 120) == 3
    cluster.kill()
    site.cluster([0, 1, 2]).start()
    shutil.copytree(out, site.folder / "copy")
    limit = json.loads((out / "study.json").read_text())["iterations"] + 3
    for folder in ("copy", "out"):
        site.run("resume", folder, "--iterations", limit, "--no-report")
    assert runs(out) == runs(site.folder / "copy")


def test_an_earlier_releases_study_with_untimed_counts_gets_its_report_and_a_new_one_is_refused(site, earlier):
    site.run("example", "town", program=earlier)
    (site.folder / "counts.csv").write_text("link_id,count\nA6-B6,770\nC6-C7,820\n")
    words = ["assign", "town/scenario.toml", "--sequential", "--iterations", 2]
    site.run(*words, "--counts", "counts.csv", "--out", "old", program=earlier)

    def flows():
        return [row["modelled"] for row in json.loads((site.folder / "old/validation.json").read_text())["counts"]]

    assert "against the whole run" in site.run("report", "old").stderr
    assumed, page, statement = flows(), site.folder / "old/report.html", site.folder / "old/counts.toml"
    statement.write_text('[[table]]\nfile = "counts.csv"\nperiod = "run"\n')
    assert "against the whole run" not in site.run("report", "old").stderr
    assert flows() == assumed and all(assumed)
    statement.unlink()
    site.run("resume", "old", "--iterations", 3)
    site.run("report", "old")
    # No statement mends these.
    before = flows()
    (site.folder / "old/counts.csv").write_text("link_id,count\nnowhere,1\n")
    page.unlink()
    assert "nowhere" in site.run("report", "old").stderr
    assert page.exists() and flows() == before

    site.run(*words, "--out", "new")
    shutil.copy(site.folder / "counts.csv", site.folder / "new")
    assert "which hours" in site.run("report", "new", code=2).stderr
