#!/usr/bin/env python3
"""How often does the interval from a region hold the answer of a long comparison of the whole network, under other seeds?

It prints a row for each project, and then the scores. `--region 0` tests the verdicts of the whole network in the same way.
"""

import argparse
import json
import re
import shutil
import statistics
from pathlib import Path
from typing import Any

from bench import Bench

OTHER_SEEDS = 101
Verdict = dict[str, Any]


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--region", type=int, default=1, help="the first reach, in minutes")
    parser.add_argument(
        "--budget", type=int, default=300, help="with 300, a region seldom gives way to the whole"
    )
    parser.add_argument("--long", type=int, default=80, help="the iterations of the long comparison")
    parser.add_argument("--long-seeds", type=int, default=4)
    parser.add_argument("--only-long", action="store_true", help="makes the long comparisons, and stops")


def long_answers(network: str) -> dict[str, Verdict]:
    """By project. They are made as one ranking, which shares a base. A project that cuts trips off is left out."""
    study, projects = bench.study(network), list(bench.projects(network))
    out, record = study.parent / "long", study.parent / "long.json"
    terms = ["--region", 0, "--seeds", bench.options.long_seeds, "--iterations", bench.options.long]
    while not record.exists():
        shutil.rmtree(out, ignore_errors=True)
        ended = bench.run("rank", study, *projects, *terms, "--sequential", "--no-report", "--out", out)
        if cut_off := re.search("`(.*)`: the project leaves", ended.stderr):
            projects = [path for path in projects if path.stem != cut_off[1]]
        elif ended.returncode:
            raise SystemExit(f"{out}: {ended.stderr}")
        else:
            shutil.copy(out / "ranking.json", record)
            shutil.rmtree(out)
    return {verdict["project"]: verdict for verdict in json.loads(record.read_text())["projects"]}


def judge(network: str, project: Path) -> Verdict:
    region, budget = bench.options.region, bench.options.budget
    terms = ["--region", region, "--budget", budget, "--first-seed", OTHER_SEEDS, "--skim-minutes", 0]
    verdict: Verdict = bench.compare(bench.study(network), project, f"region-{region}-{budget}", *terms)
    return verdict


def print_scores(title: str, pairs: list[tuple[Verdict, Verdict]]) -> None:
    figures = [(verdict["vehicle_hours_saved"], long["vehicle_hours_saved"]) for verdict, long in pairs]
    held = sum(found["low"] <= answer["mean"] <= found["high"] for found, answer in figures)
    # An answer is clearly not zero if it is three times its own margin for the seeds.
    clear = [it for it, (_, long) in zip(figures, pairs) if abs(it[1]["mean"]) > 3 * long["margins"]["seeds"]]
    errors = [abs(found["mean"] / answer["mean"] - 1) for found, answer in clear] or [0]
    widths = [(found["high"] - found["low"]) / 2 / abs(answer["mean"]) for found, answer in clear] or [0]
    withheld = sum(verdict["effect"] == "unknown" for verdict, _ in pairs)
    shares = (f"{share:.3f}" for share in (statistics.median(errors), max(errors), statistics.median(widths)))
    print(title, len(pairs), held, withheld, len(clear), *shares, sep=",")


def main() -> None:
    networks = list(bench.networks)
    answers = dict(zip(networks, bench.each(long_answers, [[network] for network in networks])))
    if bench.options.only_long:
        return
    cases = [
        (network, path)
        for network in networks
        for path in bench.projects(network)
        if path.stem in answers[network]
    ]
    pairs = [
        (verdict, answers[network][path.stem])
        for (network, path), verdict in zip(cases, bench.each(judge, cases))
    ]

    print("network,project,long,long_margin,mean,low,high,effect,minutes,trips,seeds,iterations,work")
    for (network, path), (verdict, long) in zip(cases, pairs):
        hours = [
            long["vehicle_hours_saved"]["mean"],
            long["margins"]["seeds"],
            *verdict["vehicle_hours_saved"].values(),
        ]
        region = [verdict.get("region", {}).get(key, "") for key in ("minutes", "trips")]
        effort = [len(verdict["seeds"]), verdict["iterations"], round(verdict["work"])]
        print(
            network, path.stem, *(f"{it:.2f}" for it in hours), verdict["effect"], *region, *effort, sep=","
        )
    print("\nverdicts,projects,held,unknown,clear,median_error,largest_error,median_half_width")
    print_scores("all", pairs)
    print_scores("ended in a region", [pair for pair in pairs if "region" in pair[0]])


bench = Bench(__doc__, add_options)
main()
