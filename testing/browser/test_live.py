"""The live page, on real agents."""

import json
import os
import re
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, contextmanager

import pytest
from playwright.sync_api import expect
from rig import PHOLD, PROGRAM, ROOT, SMALL, card, colours, figure, tidewarp

# Weeks of rush hour, so that the run outlasts the test on any machine.
ENDLESS = [SMALL, "--checkpoint-interval", "200ms"] + [
    f"--set={setting}"
    for setting in [
        "city.intersections=4096",
        "end=500:00",
        "demand.trips=25000000",
        "demand.profile=[['07:00', 1], ['500:00', 1]]",
    ]
]


@contextmanager
def started(*arguments, **options):
    process = subprocess.Popen([PROGRAM, *arguments], text=True, **options)
    try:
        yield process
    finally:
        process.terminate()
        process.communicate()


def printed_address(run):
    return next(found[1] for line in run.stderr if (found := re.match(r"live page: (\S+)", line)))


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Watch").click()


def test_a_local_run_is_watched_through_a_failure(page, tmp_path):
    options = ["--workers", "3", "--machines", "3", "--out", tmp_path]
    with started("run", *ENDLESS, *options, stderr=subprocess.PIPE) as run:
        address = printed_address(run)
        while not (tmp_path / "cluster.json").exists() and run.poll() is None:
            time.sleep(0.05)
        cluster = lambda: json.loads((tmp_path / "cluster.json").read_text())
        assert "token" not in address, "a log must not hold the token"
        while not cluster()["machines"][0]["worker_pids"] and run.poll() is None:
            time.sleep(0.05)
        page.goto(address)
        sign_in(page, "0" * 64)
        expect(page.get_by_role("status")).to_have_text("The token is wrong.")
        expect(page.locator("main")).to_be_hidden()

        sign_in(page, cluster()["token"])
        expect(page.locator("#state")).to_have_text("Running")
        expect(figure(page, "Published GVT")).not_to_have_text("07:00:00")
        expect(figure(page, "Time left")).to_have_text(re.compile(r"\d"))
        expect(figure(page, "Held back by")).to_have_text(re.compile(r"127\.0\.0\.1:\d+"))
        assert len(colours(page.locator("#owner"))) == 3
        assert len(colours(page.locator("#load"))) > 5
        assert (
            colours(card(page, "Committed against undone work").locator("canvas"))[(0x1F, 0x6F, 0xB2)] > 1000
        )

        expect(figure(page, "Recoveries")).to_have_text("0")
        os.kill(cluster()["machines"][2]["worker_pids"][0], signal.SIGKILL)
        expect(figure(page, "Recoveries")).not_to_have_text("0")
        ending = re.compile(r"epoch 1 ended: .*exited")
        expect(card(page, "Failures and recoveries")).to_contain_text(ending)

    expect(page.locator("#state")).to_have_text("No answer")
    expect(page.get_by_role("status")).to_contain_text("the last that was heard")


def test_a_cluster_is_watched_over_tls_from_one_run_to_the_next(page, tmp_path):
    credentials = tmp_path / "credentials"
    tidewarp("credentials", credentials)
    hosts = [f"127.0.0.1:{port}" for port in free_port_blocks(2)]
    environment = os.environ | {
        "TIDEWARP_ETCD": str(ROOT / ".tools/etcd"),
        "TIDEWARP_CREDENTIALS": str(credentials),
    }
    with ExitStack() as stack:
        for index, host in enumerate(hosts):
            options = [
                "--hosts",
                ",".join(hosts),
                "--address",
                host,
                "--cores",
                "1",
                "--data",
                tmp_path / str(index),
            ]
            stack.enter_context(started("agent", *options, env=environment))
        cluster = ["--cluster", f"https://{hosts[0]}", "--credentials", credentials]
        tidewarp("run", PHOLD, *cluster, "--out", tmp_path / "first")

        watch = stack.enter_context(started("watch", *cluster, stderr=subprocess.PIPE))
        address, token_file = re.match(r"live page: (\S+) \(its token is in (.*)\)", next(watch.stderr)).groups()
        with open(token_file) as token:
            page.goto(f"{address}token={token.read().strip()}")
        expect(page.locator("#state")).to_have_text("Finished")
        expect(figure(page, "Progress")).to_have_text("100%")
        assert "token" not in page.url

        with started("run", *ENDLESS, *cluster, "--out", tmp_path / "second", stderr=subprocess.PIPE) as run:
            assert re.match(r"http://127\.0\.0\.1:\d+/live#run=", printed_address(run))
            expect(page.locator("#state")).to_have_text("Running")
            expect(figure(page, "Workers")).to_have_text("2")
            tidewarp("cancel", *cluster, "--reason", "wrong seed")
            expect(page.locator("#state")).to_have_text("Stopped")
            expect(page.get_by_role("status")).to_contain_text("wrong seed")


def free_port_blocks(count, size=8):
    """An agent takes several ports in a row. These lie below those that the system hands out."""
    first_ports = []
    for first in range(12_000 + os.getpid() % 200 * size, 16_000, size):
        with ExitStack() as stack:
            try:
                for port in range(first, first + size):
                    stack.enter_context(socket.create_server(("127.0.0.1", port)))
            except OSError:
                continue
        first_ports.append(first)
        if len(first_ports) == count:
            return first_ports
    pytest.fail("there are no free ports")
