"""Drains and losses, judged by what lies on the disks, and never by the cluster's account."""

import json
import os
import random
import shutil
import signal
import time

import pytest
from conftest import PROJECT, until

HOSTS = [0, 1, 2]


class Ledger:
    """Every part that a client has been offered."""

    def __init__(self, cluster):
        self.cluster, self.pieces = cluster, set()

    def note(self, *runs):
        for run in runs:
            for table in until("a run's tables", lambda run=run: self.cluster.status(run).get("tables")):
                path = f"/runs/{run}/tables/{table['name']}/parts"
                listing = until(path, lambda path=path: (it := self.cluster.ask(path))[0] == 200 and it[1])
                self.pieces |= {part["url"].rsplit("/", 1)[1] for part in json.loads(listing)["parts"]}

    def holders(self):
        disks = {machine: self.cluster.site.folder / f"d{machine}/saved" for machine in self.cluster.agents}
        return [{it for it, disk in disks.items() if (disk / piece).exists()} for piece in sorted(self.pieces)]

    def await_copies(self):
        until("two copies of every offered part", lambda: all(len(it) >= 2 for it in self.holders()))

    def erase(self, *machines):
        self.cluster.kill(*machines)
        for machine in machines:
            shutil.rmtree(self.cluster.site.folder / f"d{machine}")
        lost = self.holders().count(set())
        assert self.pieces and not lost, f"{lost} of {len(self.pieces)} offered parts are on no disk"


def drain(cluster, *machines):
    cluster.site.run("drain", *map(cluster.site.address, machines))


def drain_both(cluster, one, other):
    drain(cluster, one, other)


def drain_as_the_other_fails(cluster, one, other):
    command = cluster.site.spawn("drain", "drain", cluster.site.address(one))
    cluster.agents[other].send_signal(signal.SIGSTOP)
    assert command.wait(300) == 0


def drain_one_that_returns_alone(cluster, one, other):
    cluster.agents[other].send_signal(signal.SIGSTOP)
    cluster.kill(one)
    time.sleep(8)
    cluster.boot(one)
    drain(cluster, one)


@pytest.mark.parametrize("seed", range(3))
def test_a_released_machine_never_has_the_last_copy(site, seed):
    draws, cluster = random.Random(seed), site.cluster(HOSTS).start(*range(9))
    ledger, stories = Ledger(cluster), [drain_both, drain_as_the_other_fails, drain_one_that_returns_alone]
    runs = {}
    for number, story in enumerate(draws.sample(stories, len(stories))):

        def pairs_of_guests():
            rows = len(runs) + 1
            runs[cluster.cancelled(rows) if rows % 2 else cluster.finished(rows)] = rows
            ledger.note(*runs)
            return [sorted(it) for it in ledger.holders() if len(it) == 2 and it.isdisjoint(HOSTS)]

        pair = draws.sample(draws.choice(until("a part that only guests hold", pairs_of_guests)), 2)
        ledger.await_copies()
        story(cluster, *pair)
        ledger.erase(*pair)
        cluster.start(9 + 2 * number, 10 + 2 * number)
        ledger.await_copies()
    for run, rows in runs.items():
        assert cluster.order(f"/runs/{run}/resume", "POST", {}) == 204
        until("a run's end", lambda run=run: cluster.status(run).get("state") == "finished")
        assert cluster.gives(run, rows)


@pytest.mark.skipif("TIDEWARP_MAIN_JOB" not in os.environ, reason="TIDEWARP_MAIN_JOB is not set")
def test_the_main_job_outlives_a_drain_a_loss_kills_a_pause_and_a_cancel(site):
    cluster = site.cluster(HOSTS).start(*range(8))
    ledger, finished, stopped = Ledger(cluster), cluster.finished(1), cluster.cancelled(2)
    words = ["run", PROJECT / "scenarios/tidewater.toml", "--workers", 16, "--memory", "2GiB", "--no-report"]
    command = site.spawn("run", *words, "--checkpoint-interval", "2s", "--out", "night", "--cluster", cluster.url())
    (run,) = until("the main job", lambda: set(cluster.states()) - {finished, stopped})

    def advance():
        before = until("a GVT", lambda: cluster.status(run).get("published_gvt"))
        until("a checkpoint", lambda: (cluster.status(run).get("published_gvt") or 0) > before)
        assert until("a state", lambda: cluster.status(run).get("state")) == "running"
        ledger.note(run, finished, stopped)
        ledger.await_copies()

    until("a part", lambda: any(table["parts"] for table in cluster.status(run).get("tables", [])))
    advance()
    drain(cluster, 7)
    ledger.erase(7)
    advance()
    ledger.erase(6)
    advance()
    for machine in (0, 4):
        cluster.kill(machine)
        cluster.start(machine)
        advance()
    cluster.agents[5].send_signal(signal.SIGSTOP)
    time.sleep(5)
    cluster.agents[5].send_signal(signal.SIGCONT)
    advance()
    site.run("cancel", "night")
    assert command.wait(300) == 3
    site.run("resume", "night", "--no-report")
    summary = json.loads((site.folder / "night/summary.json").read_text())
    assert (summary["digest"], summary["event_digest"]) == ("38ff4c2c0e93688d", "c309b3557841ad94")
    ledger.await_copies()
    assert cluster.gives(finished, 1) and cluster.states()[stopped] == "stopped"
