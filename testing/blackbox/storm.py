#!/usr/bin/env python3
"""Checks the promises about commands, while several owners order many runs about and faults overlap. See README.md."""

import argparse
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from functools import cache
from pathlib import Path

from check import ISOLATED, PROJECT
from judge.oracle import Oracle
from judge.storm import PROMISES
from record.history import History
from record.owner import SEEDS, Client, Onlooker, Owner, scenario
from record.run import wait_for
from rig.cluster import Cluster
from rig.disk_storm import DiskStorm
from rig.drain_storm import DrainStorm
from rig.store import StoreStorm
from rig.storm import Storm
from rig.trial import ALARMS


def keep_stepping(client, is_over):
    def steps():
        try:
            while not is_over.is_set():
                client.step()
        except Exception:
            client.history.add("trouble", what=traceback.format_exc())

    thread = threading.Thread(target=steps, daemon=True)
    thread.start()
    return thread


def look_in_the_calm(client):
    """Every agent must answer for every run."""
    wait_for("a complete list", lambda: (listing := client.list_runs()) and not listing.incomplete)
    time.sleep(5)
    client.history.add("calm")
    for run in list(client.seeds):
        for agent in client.api.agents:
            wait_for(f"{agent} to know of {run}", lambda: client.api.fetch(f"{agent}/runs/{run}")[0] in (200, 404, 410))
            client.look_up(run, "calm lookup", agent)


def await_repairs(cluster):
    """A loss may go unseen for ten seconds, and its repair begins within two."""

    def are_done():
        _, metrics = cluster.api.fetch(f"{cluster.coordinator().url}/metrics")
        return b"\ntidewarp_runs_to_repair 0\n" in metrics

    time.sleep(12)
    wait_for("the repairs", are_done)


def finish_every_run(client):
    def has_finished(run):
        state = client.look_up(run).get("state")
        if state == "stopped":
            client.order(run, "resume", {"recompute": False})
        return state == "finished"

    for run in [it["run"] for it in wait_for("the list", client.list_runs).runs]:
        wait_for(f"run {run} to finish", lambda: has_finished(run))
        wait_for(f"all the rows of {run}", lambda: client.stream(run, 0, 60))
    for run in client.seeds:
        client.look_up(run, "last lookup")


def play(options, seed, folder):
    draws, history, seeds = random.Random(seed), History(folder), {}
    cluster = Cluster(options.earlier or options.binary, folder, draws.choice([3, 3, 5]), draws.random() < 0.25, has_store=options.store)
    cluster.on_record_lost = lambda began: history.add("record lost", began)
    cluster.api.agents += [cluster.add_machine().url for _ in range(draws.choice([2, 3] if options.drains else [0, 2, 3]))]
    storm = DiskStorm if options.disks else StoreStorm if options.store else DrainStorm if options.drains else Storm
    clients = [kind(cluster.api, history, seeds) for kind in [Owner] * 4 + [Onlooker] * 3]
    inspector = Client(cluster.api, history, seeds)
    try:
        for number in range(options.rounds):
            is_over = threading.Event()
            threads = [keep_stepping(client, is_over) for client in clients]
            wait_for("the cluster", inspector.list_runs)
            storm(cluster, history, draws).blow(50)
            if options.earlier and number == 0:
                # The owners go on, and the last of their commands are cut short.
                with cluster.down(*cluster.machines):
                    history.add("upgrade")
                    for machine in cluster.machines:
                        machine.command[0] = options.binary
            is_over.set()
            ended = {it.name: it.agent.returncode for it in cluster.others(*cluster.living())}
            assert not ended, f"agents ended by themselves, with these codes: {ended}"
            wait_for("every command to be answered", lambda: not any(thread.is_alive() for thread in threads))
            look_in_the_calm(inspector)
            if options.disks:
                await_repairs(cluster)
        finish_every_run(inspector)
    except Exception:
        history.add("trouble", what=traceback.format_exc(limit=-6))
    for run, run_seed in list(seeds.items()):
        history.add("seed", run=run, seed=run_seed)
    for machine in cluster.machines:
        alarms = [line for line in machine.log.read_text().splitlines() if any(word in line for word in ALARMS)]
        history.add("log", machine=machine.name, alarms=alarms)
    os._exit(0)


def oracle(options, seed):
    path, out = options.out / "storm.toml", options.out / f"oracle-{seed}"
    path.write_text(scenario(seed))
    if not out.exists():
        command = [options.binary, "run", path, "--sequential", "--no-report", "--out", out]
        subprocess.run(command, check=True, capture_output=True)
    return Oracle(out)


def check(options):
    oracles, checked, broken, totals = {seed: oracle(options, seed) for seed in SEEDS}, Counter(), Counter(), Counter()
    for seed in options.seeds:
        folder = options.out / f"storm-{seed}"
        if not folder.exists():
            folder.mkdir()
            subprocess.run([*ISOLATED, sys.executable, *sys.argv, "--out", options.out, "--inside", str(seed)], check=True)
        history = cache(History(folder).read)
        for promise in PROMISES:
            name, outcomes = promise.__name__.replace("_", " "), list(promise(history, oracles))
            breaches = [evidence for held, evidence in outcomes if not held]
            checked[name] += len(outcomes)
            broken[name] += len(breaches)
            for evidence in breaches[:2]:
                print(f"BROKEN: {name}: {folder}: {str(evidence)[:1500]}", flush=True)
        totals.update(entry.kind for entry in history("seed", "order", "fault"))
    print(*(f"{count:9,} {broken[name]:6,}  {name}" for name, count in checked.items()), sep="\n")
    print(f"{totals['seed']} runs, {totals['order']} commands, {totals['fault']} faults")
    return not broken.total()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=PROJECT / "target/release/tidewarp")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="each decides a cluster and its faults")
    parser.add_argument("--rounds", type=int, default=3, help="storms for each cluster, with a calm after each")
    storage = parser.add_mutually_exclusive_group()
    storage.add_argument("--store", action="store_true", help="runs are kept in an imitation of S3, which fails too")
    storage.add_argument("--disks", action="store_true", help="in each storm one disk comes back old or empty")
    storage.add_argument("--drains", action="store_true", help="pairs of machines are drained and erased meanwhile")
    parser.add_argument("--earlier", type=Path, help="this build has the first storm, and the cluster is then upgraded")
    parser.add_argument("--out", type=Path, help="keep histories and logs here; those that are there are judged again")
    parser.add_argument("--inside", type=int, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside is not None:
        play(options, options.inside, options.out / f"storm-{options.inside}")
    os.environ.setdefault("TIDEWARP_ETCD", shutil.which("etcd") or str(PROJECT / ".tools/etcd"))
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    options.out = (options.out or Path(tempfile.mkdtemp(prefix="tidewarp-storm-"))).resolve()
    options.out.mkdir(parents=True, exist_ok=True)
    sys.exit(0 if check(options) else 1)


if __name__ == "__main__":
    main()
