"""Clients of the storm: owners, who each order one run about at a time, and onlookers, who ask about any."""

import json
import random
import time

import pyarrow as pa

from .api import BROKEN
from .catalogue import COMMAND_S, new_id
from .history import now
from .rows import describe

SEEDS = (1, 2, 3)


def scenario(seed, work_ns=0):
    keys = f"lps = 256, start_events = 2, end = 60_000_000, work_ns = {work_ns}"
    return f'model = "phold"\nseed = {seed}\nphold = {{ {keys} }}\noutput.tables = ["events"]\n'


class Client:
    def __init__(self, api, history, seeds):
        """All clients share `seeds`, which has that of every run so far."""
        self.api, self.history, self.seeds = api, history, seeds

    def order(self, run, verb, body=None, query=""):
        """Repeats a command at one agent after another until its answer is final. Some tries give up early."""
        method, path = {"submit": ("PUT", ""), "delete": ("DELETE", "")}.get(verb, ("POST", f"/{verb}"))
        began, status = self.history.add("ordering", run=run, verb=verb).began, None
        while status in (None, 503):
            url = f"{random.choice(self.api.agents)}/runs/{run}{path}{query}"
            options = {"body": body and json.dumps(body), "timeout_s": random.choice([1, 4, COMMAND_S])}
            status, answer = self.api.ask(url, method=method, **options)
            time.sleep(0.05)
        self.history.add("order", began, run=run, verb=verb, status=status, answer=answer)
        return status

    def look_up(self, run, kind="lookup", agent=None):
        agent, began = agent or random.choice(self.api.agents), now()
        status, answer = self.api.ask(f"{agent}/runs/{run}")
        self.history.add(kind, began, agent=agent, run=run, status=status, answer=answer)
        return answer if status == 200 else {}

    def list_runs(self):
        agent, began = random.choice(self.api.agents), now()
        try:
            with self.api.open(f"{agent}/runs") as response:
                if response.status == 200:
                    facts = {"runs": json.load(response), "incomplete": response.getheader("Tidewarp-Incomplete")}
                    return self.history.add("list", began, agent=agent, **facts)
        except BROKEN:
            pass

    def stream(self, run, first_row, seconds):
        agent, began, row, ending = random.choice(self.api.agents), now(), first_row, "complete"
        try:
            with self.api.open(f"{agent}/runs/{run}/tables/events?from={row}&heartbeat=true") as response:
                if response.status != 200:
                    return False
                for batch, metadata in pa.ipc.open_stream(response).iter_batches_with_custom_metadata():
                    if batch.num_rows:
                        self.history.add("rows", began, run=run, seed=self.seeds[run], **describe(batch, row))
                    row += batch.num_rows
                    has_stopped = metadata and b"stopped" in metadata
                    if has_stopped or now() > began + seconds:
                        ending = "stopped" if has_stopped else "left"
                        break
        except (*BROKEN, pa.ArrowException):
            ending = "cut"
        self.history.add("stream", began, agent=agent, run=run, seed=self.seeds[run], next_row=row, ending=ending)
        return ending == "complete"


class Onlooker(Client):
    def step(self):
        runs = list(self.seeds)
        if not runs or random.random() < 0.25:
            self.list_runs()
        elif random.random() < 0.15:
            self.stream(random.choice(runs[-8:]), random.randrange(40_000), 1)
        else:
            self.look_up(random.choice(random.choice([runs, runs[-6:]])))
        time.sleep(0.03)


class Owner(Client):
    run = None

    def step(self):
        time.sleep(random.uniform(0, 1.5))
        if not self.run:
            return self.submit()
        state = self.look_up(self.run).get("state")
        verb = random.choice(["cancel", "resume", "resume", "submit", "delete", "wait", "wait", "wait"])
        if state == "finished" and verb == "wait":
            self.run = None
        elif verb == "submit":
            self.order(self.run, verb, *self.submission)
        elif verb == "delete":
            # One that is refused might take effect after a later cancel, as any command with no answer might.
            if state in ("finished", "stopped") and self.order(self.run, verb) == 204:
                self.run = None
        elif verb != "wait":
            self.order(self.run, verb, {"reason": "the owner says so"} if verb == "cancel" else {"recompute": False})

    def submit(self):
        status, lineage = self.api.fetch(f"{random.choice(self.api.agents)}/lineage")
        if status != 200:
            return
        run, seed = new_id(), random.choice(SEEDS)
        text = scenario(seed, work_ns=random.choice([0, 100_000, 400_000]))
        settings = {"checkpoint_interval": {"secs": 0, "nanos": 200_000_000}, "patience": {"secs": 120, "nanos": 0}}
        settings |= random.choice([{}, {}, {"churn": 0.05}, {"copies": 3}, {"machines": 2}, {"runs_at_once": 3}])
        files = {"model": "phold", "file": "storm.toml", "text": text, "overrides": [], "files": {}}
        self.submission = {"scenario": files, "settings": settings}, f"?lineage={lineage.decode()}"
        self.seeds[run] = seed
        if self.order(run, "submit", *self.submission) == 204:
            self.run = run
