#!/usr/bin/env python3
"""Measures a run's goodput while machines come, go and pause, and checks every digest. It wants six idle cores.

Six agents of one worker each run in network namespaces. Three are the listed hosts, and are never harmed. The cases:

    calm
    churn:P     every P seconds the oldest of the others loses its power, and a new one starts
    pause:L:P   every P seconds one of the others, in turn, is frozen for L seconds

Goodput is the events saved in a second, until the run ends or the faults do. It is given as a share of the calm runs'.
It needs the packages in testing/requirements.txt.
"""

import argparse
import itertools
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "testing/blackbox"))

import rig.machine
from record.run import wait_for
from rig.cluster import Cluster
from run import ISOLATED

HOSTS = 3
CASES = ["calm", "churn:10", "churn:5", "churn:2", "churn:1", "pause:0.6:3", "pause:1:3", "pause:2:3", "calm"]


def run_command(options: argparse.Namespace, folder: Path, work_ns: int) -> list[str | Path]:
    """Busy work changes no output. It makes a run take much the same time on any processor."""
    (folder / "phold.toml").write_text(
        f'model = "phold"\nseed = 1\n[phold]\nlps = {options.lps}\nstart_events = 2\nreach = 50\n'
        f"lookahead = 100000\nmean_delay = 1000000\nend = {options.events * 500_000 // options.lps}\n"
        f"work_ns = {work_ns}\n"
    )
    return [options.program, "run", folder / "phold.toml", "--no-report", "--out", folder / "results"]


def digest(folder: Path) -> str:
    return str(json.loads((folder / "results/summary.json").read_text())["event_digest"])


def harm(cluster: Cluster, case: str, over: threading.Event, cuts: ExitStack) -> None:
    kind, *numbers = case.split(":")
    began = time.monotonic()
    for turn in itertools.count() if numbers else []:
        if over.wait(began + (turn + 0.5) * float(numbers[-1]) - time.monotonic()):
            return
        others = cluster.living()[HOSTS:]
        if kind == "churn":
            cuts.enter_context(cluster.cut(others[:1], cluster.living()[:HOSTS] + others[1:]))
            cluster.switch_off(others[0])
            cluster.add_machine()
        else:
            with cluster.paused(others[turn % len(others)]):
                time.sleep(float(numbers[0]))


def play(options: argparse.Namespace) -> None:
    """Runs inside namespaces of its own. Prints the run's news, and last its goodput."""
    # The rig's own disks are small, and in memory.
    rig.machine.mount_disk = lambda folder: folder.mkdir()
    cluster = Cluster(options.program, options.inside, HOSTS, operators_etcd=False)
    for _ in range(3):
        cluster.add_machine()
    wait_for(
        "the cluster", lambda: all(cluster.api.ask(f"{it.url}/runs")[0] == 200 for it in cluster.machines)
    )
    time.sleep(1.5)
    where = ["--cluster", ",".join(cluster.api.agents), "--credentials", cluster.api.credentials]
    where += ["--memory", options.memory]
    client = subprocess.Popen(
        run_command(options, options.inside, options.work_ns) + where, stderr=sys.stdout
    )
    began, over, cuts = time.monotonic(), threading.Event(), ExitStack()
    threading.excepthook = lambda failure: (print(failure, file=sys.stderr), os._exit(1))
    threading.Thread(target=harm, args=(cluster, options.case, over, cuts)).start()
    while client.poll() is None and time.monotonic() < began + options.window:
        time.sleep(0.01)

    def ask(path: str) -> object:
        status, answer = cluster.api.ask(cluster.api.agents[0] + path)
        return status == 200 and answer

    run = wait_for("the list", lambda: ask("/runs"))[0]["run"]
    goodput = wait_for("the run", lambda: ask(f"/runs/{run}"))["events_committed"] / (
        time.monotonic() - began
    )
    over.set()
    code = client.wait()
    print(goodput, flush=True)
    os._exit(code)


def play_isolated(case: str, is_verbose: bool) -> tuple[float, str]:
    """A cluster remembers its failures, so each case has its own."""
    with tempfile.TemporaryDirectory() as folder:
        inside = [*ISOLATED, sys.executable, *sys.argv, "--inside", folder, "--case", case]
        told = subprocess.run(inside, check=False, stdout=subprocess.PIPE, text=True)
        if told.returncode:
            sys.exit(told.stdout or f"{case} failed")
        *news, goodput = told.stdout.splitlines()
        endings = [line for line in news if " ended: " in line]
        print(f"{case}: {float(goodput):.0f} events a second, and {len(endings)} epochs ended", flush=True)
        # In a calm run these are false alarms.
        sys.stdout.writelines(
            f"    {line}\n" for line in (news if is_verbose else endings * (case == "calm"))
        )
        return float(goodput), digest(Path(folder))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", default=CASES)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/tidewarp")
    parser.add_argument("--lps", type=int, default=4_000_000)
    parser.add_argument("--events", type=int, default=18_000_000)
    parser.add_argument("--work-ns", type=int, default=5000, help="for each event")
    parser.add_argument("--memory", default="512MiB", help="for each worker")
    parser.add_argument("--window", type=float, default=40, help="seconds for which the faults last")
    parser.add_argument("--no-sequential", action="store_true", help="compare the runs only with each other")
    parser.add_argument("--verbose", action="store_true")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    parser.add_argument("--case", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        play(options)

    os.environ.setdefault("TIDEWARP_ETCD", shutil.which("etcd") or str(ROOT / ".tools/etcd"))
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    results = [(case, *play_isolated(case, options.verbose)) for case in options.cases]
    digests = {it for _, _, it in results}
    if not options.no_sequential:
        with tempfile.TemporaryDirectory() as folder:
            command = [*run_command(options, Path(folder), 0), "--sequential"]
            subprocess.run(command, check=True, capture_output=True)
            digests.add(digest(Path(folder)))
    if calm := [goodput for case, goodput, _ in results if case == "calm"]:
        print(*(f"{case}={goodput / statistics.mean(calm):.2f}" for case, goodput, _ in results))
    sys.exit(None if len(digests) == 1 else f"the runs differ: {digests}")


if __name__ == "__main__":
    main()
