#!/usr/bin/env python3
"""What do clients that stream `trips` cost a run? Times a local run without and with them, alternately.

    benchmarks/readers/run.py --readers 50 -- scenarios/tidewater.toml --workers 24

Everything after `--` goes to `tidewarp run`. The readers are curl, which discards what it gets, since decoding is a
cost to the client and not to the run. Each must reach the table's clean end, and every run must give the same digest.
"""

import argparse
import json
import pathlib
import statistics
import subprocess
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parents[2]


def start_readers(run, out, options):
    while not (out / "cluster.json").exists():
        if run.poll() is not None:
            raise SystemExit("the run ended before it had a cluster")
        time.sleep(0.01)
    cluster = json.loads((out / "cluster.json").read_text())
    readers = []
    for number in range(options.readers):
        run_url = cluster["machines"][number % len(cluster["machines"])]["run_url"]
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--header", "@-", "--output", "/dev/null"]
        command += ["--write-out", "%{size_download}", f"{run_url}/tables/{options.table}?from=0"]
        reader = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        reader.stdin.write(f"Authorization: Bearer {cluster['token']}\n")
        reader.stdin.close()
        readers.append(reader)
    return readers


def measure(options, with_readers):
    with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        out = pathlib.Path(folder) / "out"
        command = [options.program, "run", *options.run, "--no-report", "--out", out]
        run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        readers = start_readers(run, out, options) if with_readers else []
        if run.wait() != 0:
            raise SystemExit(f"the run failed with exit code {run.returncode}")
        summary = json.loads((out / "summary.json").read_text())
    summary["agent_cpu_s"] = summary["statistics"]["counters"]["agent_cpu_ns"] / 1e9
    summary["bytes"] = sum(int(reader.stdout.read()) for reader in readers)
    summary["complete"] = sum(reader.wait() == 0 for reader in readers)
    print(
        f"{len(readers):4} readers, {summary['complete']:4} complete, {summary['bytes'] / 1e9:6.2f} GB:",
        f"saved {summary['saved_s']:7.2f} s, wall {summary['wall_s']:7.2f} s, CPU {summary['cpu_s']:7.1f} s,",
        f"of which agents {summary['agent_cpu_s']:6.1f} s,",
        f"digest {summary['digest']}",
        flush=True,
    )
    return summary


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", default=ROOT / "target/release/tidewarp")
    parser.add_argument("--readers", type=int, default=50)
    parser.add_argument("--table", default="trips")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scratch", help="where the runs' folders go")
    parser.add_argument("run", nargs="*", default=[ROOT / "scenarios/tidewater.toml"])
    options = parser.parse_args()

    alone, read = zip(*[(measure(options, False), measure(options, True)) for _ in range(options.repeats)])
    for key in ["saved_s", "wall_s", "cpu_s", "agent_cpu_s"]:
        without, with_readers = (statistics.median(run[key] for run in runs) for runs in (alone, read))
        print(f"{key}: median {without:.2f} alone, {with_readers:.2f} with readers ({with_readers / without - 1:+.1%})")
    if len({run["digest"] for run in alone + read}) > 1:
        raise SystemExit("the digests differ")
    if any(run["complete"] < options.readers for run in read):
        raise SystemExit("some readers did not reach the table's end")


main()
