#!/usr/bin/env python3
"""Records and judges a run on a cluster of your own, while you inject the faults. See README.md."""

import argparse
import sys
from pathlib import Path

from judge.oracle import Oracle
from judge.verdict import Verdict
from record.api import Api
from record.history import History
from record.run import Run

STEPS = {
    "note": Run.note,
    "endure": Run.endure,
    "await-gvt": lambda run, time: run.status("that GVT", lambda status: (status["published_gvt"] or 0) >= int(time)),
    "await-copies": Run.await_copies,
    "expect-stop": lambda run, *names: run.expect_stop(names, pieces="lost"),
    "lose-record": Run.note_lost_record,
    "harm": lambda run, *rows: run.note_harm(dict(zip(run.tables, map(int, rows), strict=True))),
    "await-stop": Run.await_stop,
    "resume": Run.resume,
    "record": Run.record,
}


def judge(options):
    oracle, verdict = Oracle(options.oracle), Verdict()
    for folder in options.folders:
        verdict.add(History(folder), oracle)
    print(verdict)
    sys.exit(0 if verdict.kept else 1)


def step(options):
    api = Api(options.cluster.split(","), options.credentials)
    run = Run(api, options.binary, options.folder, options.tables.split(","))
    with run.noting_trouble():
        STEPS[options.step](run, *options.arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    stepping = commands.add_parser("step", help="do one thing to a run, and add it to the run's history")
    stepping.set_defaults(action=step)
    stepping.add_argument("--cluster", required=True, help="the URL of every agent that is to be watched")
    stepping.add_argument("--credentials", required=True)
    stepping.add_argument("--folder", type=Path, required=True, help="for this run's history and results")
    stepping.add_argument("--binary", default="tidewarp")
    stepping.add_argument("--tables", default="trips,link_stats")
    stepping.add_argument("step", choices=STEPS)
    stepping.add_argument("arguments", nargs=argparse.REMAINDER)

    judging = commands.add_parser("judge", help="hold histories against the promises")
    judging.set_defaults(action=judge)
    judging.add_argument("--oracle", required=True, help="the results of `tidewarp run --sequential`")
    judging.add_argument("folders", nargs="+")

    options = parser.parse_args()
    options.action(options)


if __name__ == "__main__":
    main()
