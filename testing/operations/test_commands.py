"""What the last release's agents noted of commands, and what its command line does with today's agents."""

import json
import time

import pytest
from conftest import release, until


@pytest.fixture
def released():
    return release("211d5a8e")


def test_cancels_resumptions_holds_and_deletions_outlive_an_upgrade_with_a_disk_that_missed_some(
    site, etcd, released
):
    cluster = site.cluster([0, 1, 2], *etcd, program=released).start()

    def resume(run, **settings):
        assert cluster.order(f"/runs/{run}/resume", "POST", {"settings": settings or None}) == 204

    held, freed, deleted = cluster.finished(1), cluster.finished(2, held=True), cluster.finished(3)
    cancelled, resumed = cluster.cancelled(4), cluster.cancelled(5)
    cluster.kill(2)
    resume(held, held=True)
    resume(freed, held=False)
    assert cluster.order(f"/runs/{deleted}", "DELETE") == 204
    resume(resumed, held=True)
    cluster.kill()

    cluster = site.cluster([0, 1, 2], *etcd, "--keep", "3s").start()
    expected = {held: "finished", cancelled: "stopped", resumed: "finished"}
    until("the runs to be as they were asked for", lambda: cluster.states() == expected)
    time.sleep(6)
    assert cluster.states() == expected and "lunch" in cluster.status(cancelled)["reason"]
    assert cluster.gives(held, 1) and cluster.gives(resumed, 5)

    resume(cancelled, held=True)
    resume(held, held=False)
    cluster.kill()
    cluster.start()
    until(
        "the new commands to hold", lambda: cluster.states() == {cancelled: "finished", resumed: "finished"}
    )
    assert cluster.gives(cancelled, 4)


def test_the_released_command_line_calls_off_cancels_and_resumes_a_run(site, released):
    cluster = site.cluster([0, 1, 2]).start()
    there = ["--cluster", cluster.url(), "--no-report", "--out", "out"]
    command = site.spawn("run", "run", site.scenario(1, 150_000), *there, "--copies", 4, program=released)
    until(
        "the submission",
        lambda: any("too few machines" in it.read_text() for it in site.folder.glob("agent?.log")),
    )
    site.run("cancel", "out", program=released)
    assert command.wait(120) == 3 and cluster.states() == {}

    command = site.spawn("resume", "resume", "out", "--copies", 2, program=released)
    (run,) = until("the run", cluster.states)
    site.run("cancel", "out", program=released)
    assert command.wait(120) == 3 and cluster.states() == {run: "stopped"}

    site.run("resume", "out", "--copies", 3, program=released)
    site.run("verify", "out", program=released)
    parts = json.loads(
        until(
            "the parts", lambda: (it := cluster.ask(f"/runs/{run}/tables/events/parts"))[0] == 200 and it[1]
        )
    )
    assert cluster.gives(run, 1) and all(len(part["urls"]) == 3 for part in parts["parts"])
