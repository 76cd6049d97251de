"""A limit stretches for other programs' use of the cores, and not for the tested program's own."""

import subprocess
import sys
import time

import pytest
from record import spare_time


@pytest.mark.parametrize(("idle", "own", "lasts"), [(1, 0, 100), (0, 1, 100), (0, 8, 100), (0.25, 0.25, 200), (0, 0, 501)])
def test_a_limit_lasts_longer_only_if_others_take_the_cores(monkeypatch, idle, own, lasts):
    now = 0
    monkeypatch.setattr(spare_time, "monotonic", lambda: now)
    monkeypatch.setattr(spare_time, "idle_seconds", lambda: idle * now)
    monkeypatch.setattr(spare_time, "own_seconds", lambda: own * now)
    limit = spare_time.Limit(100)
    while not limit.has_run_out():
        now += 1
    assert now == lasts


def test_a_grandchilds_time_is_the_tests_own_while_it_lives_and_afterwards():
    spin = "import time\nwhile time.process_time() < 0.5: pass\nprint(flush=True)\ninput()"
    before = spare_time.own_seconds() - time.process_time()
    shell = ["sh", "-c", '"$@"; true', "sh", sys.executable, "-c", spin]
    with subprocess.Popen(shell, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        assert spare_time.own_seconds() - time.process_time() > before + 0.4
        process.communicate(b"\n")
    assert spare_time.own_seconds() - time.process_time() > before + 0.4
