#!/usr/bin/env python3
"""Sets a region's verdict against the whole network's, on drawn networks with trouble far from the project.

It prints a row for each network, and then the scores. It exits with 1 if over 5% of the verdicts miss, if any has the wrong sign, or
if over 10% are withheld.
"""

import argparse
import concurrent.futures
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from far_trouble import Drawing

# An interval misses if it is further from the whole network's saving than this share of that, and than so many hours.
SLACK_SHARE, SLACK_HOURS = 0.1, 2
MOST_MISSED, MOST_WITHHELD = 0.05, 0.1
UNITS = "--length-unit km --speed-unit kph --capacity-per lane --capacity-scale 1"
TERMS = {"whole": "--region 0 --seeds 3", "region": "--region 16 --seeds 5"}
Verdict = dict[str, Any]


def run(program: str, words: str, folder: Path) -> None:
    ended = subprocess.run([program, *words.split()], cwd=folder, capture_output=True, text=True, check=False)
    if ended.returncode:
        raise SystemExit(f"{words}: {ended.stderr}")


def make_study(program: str, drawing: Drawing, folder: Path) -> None:
    (folder / "files").mkdir()
    drawing.write(folder / "files")
    run(program, f"import gmns files {UNITS} --accept demand --accept capacities --out roads", folder)
    with open(folder / "roads/scenario.toml", "a") as scenario:
        scenario.write(drawing.incident_lines())
    (folder / "project.toml").write_text(drawing.project + "\n")
    run(program, "assign roads/scenario.toml --skim-minutes 0 --sequential --no-report --out study", folder)


def judge(options: argparse.Namespace, number: int) -> dict[str, Verdict]:
    """By where it was judged."""
    kept = {place: options.work / f"{number}-{place}.json" for place in options.only or TERMS}
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        for place, path in kept.items():
            if path.exists():
                continue
            if not (folder / "study").exists():
                make_study(options.program, Drawing(number), folder)
            terms = f"{TERMS[place]} --iterations {options.iterations} --sequential --no-report"
            run(options.program, f"compare study --project project.toml {terms} --out {place}", folder)
            path.write_text((folder / place / "comparison.json").read_text())
    return {place: json.loads(path.read_text()) for place, path in kept.items()}


def score(verdict: Verdict, whole: Verdict) -> str:
    saved, truth = verdict["vehicle_hours_saved"], whole["vehicle_hours_saved"]["mean"]
    slack = max(SLACK_SHARE * abs(truth), SLACK_HOURS)
    if whole["effect"] == "unknown":
        return "no answer"
    if verdict["effect"] == "unknown":
        return "withheld"
    if {verdict["effect"], whole["effect"]} == {"saves", "costs"}:
        return "wrong sign"
    return "held" if saved["low"] - slack <= truth <= saved["high"] + slack else "missed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int, help="the number of the first network")
    parser.add_argument("last", type=int)
    parser.add_argument("--work", type=Path, required=True, help="keeps what is done, to carry on from")
    parser.add_argument("--program", type=os.path.abspath, default="target/release/tidewarp")
    parser.add_argument("--iterations", type=int, default=20)
    parser.add_argument("--only", nargs=1, choices=TERMS, help="makes just those comparisons, and stops")
    options = parser.parse_args()
    options.work.mkdir(parents=True, exist_ok=True)
    numbers = range(options.first, options.last + 1)
    with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        judged = list(pool.map(lambda number: judge(options, number), numbers))
    if options.only:
        return

    scores = [score(both["region"], both["whole"]) for both in judged]
    print("network,project,whole,whole_low,whole_high,mean,low,high,effect,minutes,work,score")
    for number, both, own in zip(numbers, judged, scores, strict=True):
        hours = [f"{it:.2f}" for place in TERMS for it in both[place]["vehicle_hours_saved"].values()]
        verdict = both["region"]
        effort = [verdict.get("region", {}).get("minutes", ""), round(verdict["work"])]
        print(number, Drawing(number).kind, *hours, verdict["effect"], *effort, own, sep=",")
    counts = {it: scores.count(it) for it in ["held", "missed", "wrong sign", "withheld", "no answer"]}
    print(", ".join(f"{count} {name}" for name, count in counts.items()), file=sys.stderr)
    answered = len(scores) - counts["no answer"]
    is_right = counts["missed"] <= MOST_MISSED * answered and not counts["wrong sign"]
    sys.exit(not (answered and is_right and counts["withheld"] <= MOST_WITHHELD * answered))


main()
