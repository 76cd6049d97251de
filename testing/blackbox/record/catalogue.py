"""Clients that deal with all of a cluster's runs: they list them, look them up, and submit, cancel and delete small ones."""

import json
import random
import subprocess
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from .api import BROKEN
from .history import now
from .rows import fingerprint

SMALL_SCENARIO = """
model = "phold"
seed = {seed}

[phold]
lps = 64
start_events = 1
remote_ppm = 200_000
lookahead = 300_000
mean_delay = 1_000_000
end = 5_000_000
work_ns = 0

[output]
tables = ["events"]
"""
# It saves checkpoints until it is cancelled, and hardly any rows.
ENDLESS = ["phold.end=1_000_000_000_000_000", "phold.work_ns=1_000_000"]
# Longer than an agent takes to give up on a command.
COMMAND_S = 30


def new_id():
    return f"{random.getrandbits(64):016x}"


def list_runs(run):
    agent, began = random.choice(run.api.agents), now()
    status, incomplete, runs = None, None, []
    try:
        with run.api.open(f"{agent}/runs") as response:
            body = response.read()
            status, incomplete = response.status, response.getheader("Tidewarp-Incomplete")
    except BROKEN:
        pass
    if status == 200:
        runs = json.loads(body)
    return run.history.add("list", began, agent=agent, status=status, incomplete=incomplete, runs=runs)


def look_up(run, run_id):
    agent, began = random.choice(run.api.agents), now()
    status, answer = run.api.ask(f"{agent}/runs/{run_id}")
    return run.history.add("lookup", began, agent=agent, run=run_id, status=status, answer=answer)


def browse(run):
    list_runs(run)
    look_up(run, new_id())


def submit_small(run, run_id, seed, agent=None, overrides=(), **settings):
    """Each seed makes another scenario."""
    agent, began = agent or random.choice(run.api.agents), now()
    text = SMALL_SCENARIO.format(seed=seed)
    scenario = {"model": "phold", "file": "small.toml", "text": text, "overrides": list(overrides), "files": {}}
    body = json.dumps({"scenario": scenario, **({"settings": settings} if settings else {})})
    status, said = run.api.fetch(f"{agent}/runs/{run_id}", method="PUT", body=body, timeout_s=COMMAND_S)
    if status == 204:
        run.history.add("accepted", run=run_id, seed=seed)
    return run.history.add("submission", began, run=run_id, seed=seed, status=status, said=said.decode())


def cancel(run, run_id, agent=None, reason="no longer needed"):
    agent, began = agent or random.choice(run.api.agents), now()
    body = json.dumps({"reason": reason})
    status, said = run.api.fetch(f"{agent}/runs/{run_id}/cancel", method="POST", body=body, timeout_s=COMMAND_S)
    return run.history.add("cancellation", began, run=run_id, status=status, said=said.decode())


def delete(run, run_id, is_over, agent=None):
    agent, began = agent or random.choice(run.api.agents), now()
    status, said = run.api.fetch(f"{agent}/runs/{run_id}", method="DELETE", timeout_s=COMMAND_S)
    return run.history.add("deletion", began, run=run_id, is_over=is_over, status=status, said=said.decode())


def run_sequentially(run, seed):
    """Records the right rows of a small run."""
    with tempfile.TemporaryDirectory() as scratch:
        scenario, out = Path(scratch, "small.toml"), Path(scratch, "out")
        scenario.write_text(SMALL_SCENARIO.format(seed=seed))
        command = [run.binary, "run", scenario, "--sequential", "--no-report", "--out", out]
        subprocess.run(command, check=True, capture_output=True)
        rows = pa.concat_tables(map(pq.read_table, sorted(out.glob("events/*.parquet"))))
    run.history.add("small oracle", seed=seed, values=fingerprint(rows))


def read_small(run, run_id):
    """Reads all the rows of a small run. Returns whether it could."""
    try:
        with run.api.open(f"{random.choice(run.api.agents)}/runs/{run_id}/tables/events") as response:
            rows = pa.ipc.open_stream(response).read_all()
    except (*BROKEN, pa.ArrowException):
        return False
    return run.history.add("small run", run=run_id, rows=rows.num_rows, values=fingerprint(rows))
