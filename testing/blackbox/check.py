#!/usr/bin/env python3
"""Checks Tidewarp's promises from outside, on clusters of real processes within this machine. See README.md."""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import traceback
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import stories
from judge.oracle import Oracle
from judge.verdict import Verdict
from record.history import History, now
from rig.cluster import Cluster
from rig.trial import Trial

PROJECT = Path(__file__).resolve().parents[2]
CORES = len(os.sched_getaffinity(0))

# No privilege is needed, no packet can leave, and every process and mount ends with the story.
ISOLATED = "unshare --user --map-root-user --net --mount --pid --fork --kill-child --mount-proc".split()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=PROJECT / "target/release/tidewarp")
    parser.add_argument("--seeds", type=int, nargs="+", help="the long form: one random story for each seed")
    parser.add_argument("--only", nargs="+", help="the names of the stories to play")
    parser.add_argument("--shard", type=int, nargs=2, default=[1, 1], metavar=("K", "N"), help="every Nth story, from the Kth")
    parser.add_argument("--jobs", type=int, default=max(min(2, CORES), round(CORES / 3)), help="stories at a time")
    parser.add_argument("--out", type=Path, help="keep histories and logs here, even if all goes well")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    # A wait may take some 80 s of one core, so with less a busy story would be taken for one that hangs.
    if options.jobs > CORES:
        parser.error(f"each story needs a core, and there are only {CORES}")
    return options


def oracle_folder(options, story):
    return options.out / f"oracle-{story.workload.name}"


def play(options, story):
    """Runs inside the story's own namespaces. Whatever goes wrong is written to the history."""
    rows = json.loads((oracle_folder(options, story) / "summary.json").read_text())["rows"]
    folder = options.out / story.name
    shape = story.machines, story.operators_etcd, story.zones, story.agent_options, story.has_store
    cluster = Cluster(options.binary, folder, *shape)
    arguments = [*story.workload.arguments(options.binary, options.out), "--checkpoint-interval", "200ms", *story.options]
    trial = Trial(cluster, options.binary, arguments, rows, random.Random(story.name))
    try:
        trial.start_run()
        for episode in story.episodes:
            trial.play(episode)
        trial.finish_run(story.afterwards)
    except Exception:
        trial.run.history.add("trouble", what=traceback.format_exc(limit=-6))
    trial.close()
    # After a failure some clients still wait, and would hold up an orderly exit.
    os._exit(0)


def play_isolated(options, story):
    began = now()
    (options.out / story.name).mkdir()
    inside = [sys.executable, *sys.argv, "--inside", "--out", options.out, "--only", story.name]
    subprocess.run(ISOLATED + inside, check=True)
    print(f"played {story.name} in {now() - began:.0f} s", flush=True)


def check(options, chosen):
    oracles = {}
    for story in chosen:
        if story.workload not in oracles:
            arguments = [
                *story.workload.arguments(options.binary, options.out),
                *story.workload.oracle_options,
                "--out",
                oracle_folder(options, story),
            ]
            subprocess.run(
                [options.binary, "run", "--sequential", "--no-report", *arguments], check=True, capture_output=True
            )
            oracles[story.workload] = Oracle(oracle_folder(options, story))
    with ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(partial(play_isolated, options), [story for story in chosen if not story.is_crowded]))
    for story in chosen:
        if story.is_crowded:
            play_isolated(options, story)
    verdict = Verdict()
    for story in chosen:
        for run in sorted((options.out / story.name).glob("run*")):
            verdict.add(History(run), oracles[story.workload])
    return verdict


def main():
    options = parse_options()
    chosen = stories.long(options.seeds) if options.seeds else stories.SHORT
    chosen = chosen[options.shard[0] - 1 :: options.shard[1]]
    chosen = [story for story in chosen if not options.only or story.name in options.only] or sys.exit("no such story")
    if options.inside:
        play(options, *chosen)

    os.environ.setdefault("TIDEWARP_ETCD", shutil.which("etcd") or str(PROJECT / ".tools/etcd"))
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    keep = options.out
    options.out = (options.out or Path(tempfile.mkdtemp(prefix="tidewarp-check-"))).resolve()
    options.out.mkdir(parents=True, exist_ok=True)
    verdict = check(options, chosen)
    print(verdict)
    if verdict.kept and not keep:
        shutil.rmtree(options.out)
    sys.exit(0 if verdict.kept else 1)


if __name__ == "__main__":
    main()
