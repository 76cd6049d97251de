#!/usr/bin/env python3
"""Checks a ranking's verdicts against the whole network, on which all its projects are built together.

    benchmarks/study/truth.py study board projects/*.toml --out truth -- --cluster https://alpha:7400

The projects are those of `draw_projects.py`, far apart, and the options after `--` are for `tidewarp compare`. That drives the base and
all the projects on the whole network. Each project is then given the hours that are saved on the links, and at the origins, that are
nearer to it than to any other and within `--km`. No region and no replayed delay has a part in those.

Given the same line again, it resumes the comparison, or only sums it anew. If a `--deadline` ends the comparison early, it sums the
iterations that both cases have had, and `--only-sum` does so at any time. Only the later half of `--iterations` count.
"""

import argparse
import itertools
import json
import math
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pyarrow.dataset as ds
from numpy.typing import NDArray

BAND_ROWS, BLOCK_KM = 8, 0.21
HOUR_MS = 3.6e6
RIGHT_SHARE = 0.1
# Student's 97.5% points, from one degree of freedom up.
STUDENT = [12.71, 4.30, 3.18, 2.78, 2.57, 2.45, 2.36, 2.31, 2.26, 2.23]


def together(texts: list[str]) -> str:
    """Each new link gets an id of its own."""
    bodies = (re.sub(r"(?m)^(name|cost) = .*$", "", text) for text in texts)
    return "\n".join(re.sub(r'(?m)^id = "', f'id = "{number}-', body) for number, body in enumerate(bodies))


def found(pattern: str, text: str) -> tuple[str, ...]:
    match = re.search(pattern, text)
    if not match:
        raise SystemExit("expected the projects of draw_projects.py")
    return match.groups()


def areas(intersections: int, texts: list[str], km: float) -> NDArray[np.int64]:
    """By intersection, the number of its project, or one past the last."""
    columns = int(math.sqrt(intersections) / BAND_ROWS + 0.5) * BAND_ROWS
    lps = np.arange(intersections)
    x, y = lps // BAND_ROWS % columns, lps // BAND_ROWS // columns * BAND_ROWS + lps % BAND_ROWS
    places = [found(r"column (\d+), row (\d+)", text) for text in texts]
    pairs = itertools.combinations([(int(column), int(row)) for column, row in places], 2)
    if (apart := min((BLOCK_KM * math.dist(*pair) for pair in pairs), default=math.inf)) < 2 * km:
        print(f"Two projects are only {apart:.0f} km apart, so some of one's effect may count for the other.")
    distances = [BLOCK_KM * np.hypot(x - int(column), y - int(row)) for column, row in places]
    return np.asarray(np.argmin([*distances, np.full(intersections, km)], axis=0), dtype=np.int64)


def hours(run: Path, area_of: NDArray[np.int64], count: int) -> NDArray[np.float64]:
    links, waits = (ds.dataset(run / table).to_table() for table in ["link_stats", "origin_waits"])
    on_links = links["volume"].to_numpy().astype(float) * links["mean_travel_ms"].to_numpy()
    parts = [(links, on_links), (waits, waits["wait_ms"].to_numpy())]
    sums = [np.bincount(area_of[table["lp"].to_numpy()], ms, count) for table, ms in parts]
    return np.asarray((sums[0] + sums[1]) / HOUR_MS, dtype=np.float64)


def savings(folder: Path, seed: int, area_of: NDArray[np.int64], count: int) -> list[NDArray[np.float64]]:
    """By iteration, and then by area."""
    record = json.loads((folder / "chain-record.json").read_text())
    # A copy counts once the record says that it is whole.
    kept = {run["name"] for run in record["runs"] if "folder" in str(run["place"]).lower()}
    bases = sorted(name for name in kept if re.fullmatch(rf"seed-{seed}-base-\d+-count", name))
    pairs = [(base, own) for base in bases if (own := base.replace("base", "project")) in kept]
    runs = folder / "runs"
    return [hours(runs / base, area_of, count) - hours(runs / own, area_of, count) for base, own in pairs]


def judge(project: dict[str, object], saved: dict[str, float], truth: float, margin: float) -> str:
    if project.get("effect") == "unknown":
        return "no verdict"
    if saved["high"] < truth - margin or saved["low"] > truth + margin:
        return "MISSED"
    if margin > RIGHT_SHARE * abs(truth):
        return "agrees, but the truth is too noisy to tell more"
    is_close = abs(saved["mean"] - truth) <= RIGHT_SHARE * abs(truth)
    return "right" if is_close and saved["low"] <= truth <= saved["high"] else "agrees, but is not right"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("study", type=Path)
    parser.add_argument("ranking", type=Path, help="it need not have finished, or begun")
    parser.add_argument("projects", type=Path, nargs="+")
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--program", default="target/release/tidewarp")
    parser.add_argument("--intersections", type=int, default=2_000_000, help="the city's")
    parser.add_argument("--seeds", type=int, default=3, help="two at least")
    parser.add_argument("--iterations", type=int, default=24)
    parser.add_argument("--km", type=float, default=25, help="about 24 minutes' drive")
    parser.add_argument("--only-sum", action="store_true", help="leaves the comparison as it is")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options, passed_on = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]
    texts, folder = [path.read_text() for path in options.projects], options.out / "comparison"

    options.out.mkdir(parents=True, exist_ok=True)
    if (folder / "chain.json").exists():
        words = ["resume", folder]
    else:
        (options.out / "together.toml").write_text(together(texts))
        terms = f"--region 0 --seeds {options.seeds} --iterations {options.iterations} --count-iterations --skim-minutes 0"
        words = ["compare", options.study, "--project", options.out / "together.toml", "--out", folder]
        words += terms.split()
    if not options.only_sum:
        command = [options.program, *map(str, words), "--no-report", *passed_on]
        subprocess.run(command, check=True, stdout=sys.stderr)

    area_of, count = areas(options.intersections, texts, options.km), len(texts) + 1
    by_seed = [savings(folder, seed, area_of, count) for seed in range(1, options.seeds + 1)]
    counted = min(map(len, by_seed))
    if not counted:
        raise SystemExit("a seed has had none of the iterations that count")
    # An area's offset by chance lasts through all of a seed's iterations, so only the seeds are independent.
    means = np.array([np.mean(of_seed[:counted], axis=0) for of_seed in by_seed])
    student = STUDENT[min(len(means) - 1, len(STUDENT)) - 1]
    truths, margins = means.mean(axis=0), student * means.std(axis=0, ddof=1) / math.sqrt(len(means))

    record = options.ranking / "ranking.json"
    ranked = (
        {it["project"]: it for it in json.loads(record.read_text())["projects"]} if record.exists() else {}
    )
    print(f"{'project':24}{'truth':>10}{'margin':>9}{'verdict':>10}{'low':>10}{'high':>10}")
    for text, truth, margin in zip(texts, truths, margins, strict=False):
        (name,) = found(r'name = "(.*)"', text)
        line, project = f"{name:24}{truth:10.1f}{margin:9.1f}", ranked.get(name, {})
        if saved := project.get("vehicle_hours_saved"):
            line += "".join(f"{saved[end]:10.1f}" for end in ["mean", "low", "high"])
            line += f"  {judge(project, saved, truth, margin)}"
        print(line)
    print(f"{'beyond them all':24}{truths[-1]:10.1f}{margins[-1]:9.1f}")
    whole = json.loads((folder / "comparison.json").read_text())
    print(f"Together {truths.sum():.1f} hours, in {counted} iterations under each of {options.seeds} seeds.")
    if whole["state"] == "finished":
        print(f"The trips' own times give {whole['vehicle_hours_saved']['mean']:.1f}.")
    print(f"It took {whole['cpu_s'] / 3600:.2f} core-hours.")


main()
