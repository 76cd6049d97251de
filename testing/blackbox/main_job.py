#!/usr/bin/env python3
"""Runs the main job on five machines within this one, through forced moves, kills, a pause, a cut and a lost disk. See README.md."""

import argparse
import os
import random
import shutil
import subprocess
import sys
import traceback
from functools import partial
from pathlib import Path

from check import CORES, ISOLATED, PROJECT
from judge.knowledge import answers, highest_before
from judge.verdict import landed
from record import clients, commands
from record.run import Run, wait_for
from rig import episodes
from rig.cluster import Cluster
from rig.machine import shell
from rig.study import Study
from rig.trial import Trial

PINNED = {"state": "finished", "digest": "38ff4c2c0e93688d", "event_digest": "c309b3557841ad94"}
FAULTS = [episodes.kill_worker, episodes.kill_coordinator, episodes.pause_machine, episodes.cut_off_machine]
FAULTS += [episodes.return_with_empty_disk, episodes.kill_agent, episodes.kill_all]
MOVES = ["--churn", "0.2", "--churn-interval", "1s"]


def play(options):
    cluster = Cluster(options.binary, options.out, 5, operators_etcd=False)
    for machine in cluster.machines:
        shell(f"mount -o remount,size=4g '{machine.disk}'")
    trial = Trial(cluster, options.binary, [], {}, random.Random(options.seed))
    run = Run(cluster.api, options.binary, options.out / "run", [])
    trial.runs.append(run)
    job, size = Study(run, "results"), ["--workers", max(CORES, 10), "--memory", "1GiB"]
    job.start("run", PROJECT / "scenarios/tidewater.toml", *size, *MOVES, "--no-report", "--out", job.folder, *run.cluster)
    wait_for("the run to be requested", (job.folder / "run.json").exists)
    (run.folder / "id").write_text(commands.read_run_id(job.folder))
    for agent in cluster.api.agents:
        run.repeat(partial(clients.poll, run, agent), 0.2)
    for fault in trial.draws.sample(FAULTS, len(FAULTS)):
        run.advance()
        fault(trial)
    while run.advance()["state"] == "running":
        pass
    wait_for("the command to end", lambda: not job.thread.is_alive())
    trial.close()
    print(job.command.said)
    return run, job.command.exit_code


def judge(run, exit_code):
    summary, told = commands.read_summary(run.results) or {}, answers(run.history.read)
    # Once every machine has been killed, the run names no GVT until it ends.
    silent_from = min((it.began for it in run.history.read("record lost")), default=float("inf"))
    told = [it for it in told if it.answer["published_gvt"] is not None or it.ended < silent_from]
    known = highest_before(told, lambda entry: entry.answer["published_gvt"])
    promises = {
        "both digests are the pinned ones": exit_code == 0 and PINNED.items() <= summary.items(),
        f"the GVT never fell in {len(told)} answers": all(it.answer["published_gvt"] >= known(it.began) for it in told),
        "every fault landed before the end": len(landed(run.history.read)) == len(FAULTS),
        "more LPs were moved than the city has": summary.get("lps_migrated", 0) > 2_000_000,
        "nothing panicked or failed an audit": not any(log.alarms for log in run.history.read("log")),
        "no client failed": not run.history.read("trouble"),
    }
    for promise, held in promises.items():
        print("kept:  " if held else "BROKEN:", promise, flush=True)
    return all(promises.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=PROJECT / "target/release/tidewarp")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the results, the history and logs")
    parser.add_argument("--seed", type=int, default=1, help="decides the order of the faults, and their victims")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.environ.setdefault("TIDEWARP_ETCD", shutil.which("etcd") or str(PROJECT / ".tools/etcd"))
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        options.out.mkdir(parents=True)
        sys.exit(subprocess.call([*ISOLATED, sys.executable, *sys.argv, "--inside"]))
    try:
        os._exit(0 if judge(*play(options)) else 1)
    finally:
        # The command's thread would hold up an orderly exit.
        traceback.print_exc()
        os._exit(1)


if __name__ == "__main__":
    main()
