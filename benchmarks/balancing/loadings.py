#!/usr/bin/env python3
"""Times the second loading of a synthetic city's study on a cluster, with no balancer and with the default in turn.

    benchmarks/balancing/loadings.py scenarios/tidewater.toml --cluster https://alpha:7400 --credentials DIR --out study

The study is stopped after its first iteration, and the loading that would come next is submitted again and again.
"""

import argparse
import json
import secrets
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]


def ask(options: argparse.Namespace, path: str, body: object = None) -> Any:
    """A request with a body is a PUT."""
    context = ssl.create_default_context(cafile=options.credentials / "ca.crt")
    # A cluster's certificate names no machine.
    context.check_hostname = False
    token = (options.credentials / "token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    data, method = (json.dumps(body).encode(), "PUT") if body else (None, "GET")
    request = urllib.request.Request(options.cluster + path, data, headers, method=method)
    with urllib.request.urlopen(request, context=context) as answer:
        return json.loads(answer.read() or "null")


def finished_runs(study: Path) -> dict[str, str]:
    record = study / "chain-record.json"
    return {run["name"]: run["id"] for run in json.loads(record.read_text())["runs"]} if record.exists() else {}


def second_loading(options: argparse.Namespace) -> dict[str, object]:
    if not options.out.exists():
        command = [options.program, "assign", options.scenario, "--out", options.out, "--gap", "0"]
        with subprocess.Popen([*command, "--cluster", options.cluster, "--credentials", options.credentials]) as study:
            while study.poll() is None and "001-admission" not in finished_runs(options.out):
                time.sleep(0.1)
            study.terminate()
    runs = finished_runs(options.out)
    overrides = [f"loading.plans='{runs['001-admission']}'", f"choice.yesterday='{runs['001-loading']}'"]
    overrides += ["output.tables=[]", "output.delays=true", "output.bin=5m"]
    return {"model": "traffic", "file": "loading", "text": options.scenario.read_text(), "overrides": overrides, "files": {}}


def describe(statistics: dict[str, Any]) -> str:
    counters, causes = statistics["counters"], statistics["critical_path"]["causes_us"]
    return (
        f"{statistics['elapsed_ns'] / 1e9:.1f} s, events from {statistics['startup_ns'] / 1e9:.1f} "
        f"to {statistics['last_event_ns'] / 1e9:.1f}, {counters['events_undone'] / counters['events_executed']:.1%} undone, "
        f"{counters['lps_migrated']} LPs moved, {statistics['recoveries']} recoveries, "
        f"{counters['worker_cpu_ns'] / 1e9:.0f} core-s; held by "
    ) + ", ".join(f"{cause} {us / 1e6:.1f}" for cause, us in causes.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--credentials", type=Path, required=True)
    parser.add_argument("--out", type=Path, required=True, help="the study's folder, which is used again if it exists")
    parser.add_argument("--program", default=ROOT / "target/release/tidewarp")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    scenario, digests = second_loading(options), set()
    for balancer in ["None", "Committed"] * options.repeats:
        run = f"/runs/{secrets.token_hex(8)}"
        ask(options, run, {"scenario": scenario, "settings": {"balancer": balancer}})
        while (status := ask(options, run))["state"] in ("queued", "running"):
            time.sleep(0.2)
        digests.add((status["digest"], status["event_digest"]))
        if status["state"] != "finished" or len(digests) > 1:
            raise SystemExit(f"WRONG: {status}")
        print(f"{balancer} {status['digest']}: {describe(ask(options, run + '/overview')['statistics'])}", flush=True)


if __name__ == "__main__":
    main()
