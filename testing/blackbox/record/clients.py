"""Clients of the HTTP API. They judge nothing: each `step` makes a request and writes down what came of it."""

import random

import pyarrow as pa

from .api import BROKEN
from .history import now
from .rows import describe, describe_part


def poll(run, agent, timeout_s=4):
    began = now()
    status, answer = run.api.ask(run.url(agent), timeout_s=timeout_s)
    return run.history.add("status", began, agent=agent, status=status, answer=answer)


def batches(run, source, table, row, client):
    """Records an Arrow stream that starts at `row`. Yields the next row, and why the run stopped if it says so."""
    stream = pa.ipc.open_stream(source, options=pa.ipc.IpcReadOptions(use_threads=False))
    for batch, metadata in stream.iter_batches_with_custom_metadata():
        if batch.num_rows:
            run.history.add("rows", client=client, table=table, **describe(batch, row))
        row += batch.num_rows
        stopped = metadata.get(b"stopped") if metadata else None
        yield row, stopped and stopped.decode()


class StreamReader:
    """Reads a table, and carries on elsewhere at the same row: when cut off, and now and then on a whim."""

    def __init__(self, run, table, steps_back):
        self.run, self.table, self.steps_back = run, table, steps_back
        self.row = 0
        self.complete = False

    def step(self):
        agent = random.choice(self.run.api.agents)
        if self.steps_back:
            # Otherwise every connection would start on a batch's edge.
            self.row = max(0, self.row - random.randrange(1000))
        began, first_row = now(), self.row
        url = f"{self.run.url(agent)}/tables/{self.table}?from={self.row}&heartbeat=true"
        try:
            with self.run.api.open(url) as response:
                ending, detail = self.read(response, agent)
        except (*BROKEN, pa.ArrowException) as error:
            ending, detail = "cut", repr(error)
        self.complete = ending == "complete"
        facts = {"agent": agent, "table": self.table, "first_row": first_row, "next_row": self.row}
        self.run.history.add("stream", began, **facts, ending=ending, detail=detail)

    def read(self, response, agent):
        if response.status != 200:
            return "stopped" if response.status == 410 else response.status, response.read().decode()
        leave_at = now() + random.uniform(0, 3)
        for self.row, stopped in batches(self.run, response, self.table, self.row, f"a stream from {agent}"):
            if stopped:
                return "stopped", stopped
            if now() > leave_at:
                return "left", None
        return "complete", None


class PartReader:
    """Lists a table's parts, downloads the new ones, and an old one again."""

    def __init__(self, run, table):
        self.run, self.table = run, table
        self.fetched = set()
        self.complete = False

    def step(self):
        agent = random.choice(self.run.api.agents)
        began = now()
        status, answer = self.run.api.ask(f"{self.run.url(agent)}/tables/{self.table}/parts")
        facts = {"agent": agent, "table": self.table, "status": status}
        if status != 200:
            self.run.history.add("parts", began, **facts, answer=answer)
            return
        parts = answer["parts"]
        brief = [[part["name"], part["first_row"], part["rows"], part["bytes"]] for part in parts]
        facts["fewest_holders"] = min((len(set(part["urls"])) for part in parts), default=None)
        self.run.history.add("parts", began, **facts, answer={**answer, "parts": brief})

        new = [part for part in parts if part["name"] not in self.fetched]
        for part in new + random.sample(parts, min(1, len(parts))):
            if not self.download(part):
                return
        self.complete = answer["state"] == "finished"

    def download(self, part):
        url = random.choice([part["url"], *part["urls"]])
        began = now()
        status, content = self.run.api.fetch(url)
        if status != 200:
            self.run.history.add("failed download", began, url=url, status=status)
            return False
        facts = describe_part(content, part["first_row"])
        self.run.history.add("part", began, client=url, table=self.table, name=part["name"], **facts)
        self.fetched.add(part["name"])
        return True


def intrude(run):
    """Tries something that needs the token, without it."""
    agent, token = random.choice(run.api.agents), run.api.token
    table = f"{run.url(agent)}/tables/{random.choice(run.tables)}"
    reads = [f"{agent}/{path}" for path in ("runs", "lineage", "agent", "metrics", "pieces/0")] + [table, f"{table}/parts"]
    reads += [run.url(agent) + path for path in ("", "/manifest", "/overview", "/tiles", "/timeline", "/parts-kept")]
    commands = [("PUT", f"{agent}/runs/{'0' * 16}"), ("DELETE", run.url(agent))]
    commands += [("POST", f"{run.url(agent)}/{to}") for to in ("cancel", "resume")]
    method, url = random.choice([("GET", url) for url in reads] + commands)
    offers = {
        "none": None,
        "empty": "",
        "short": token[:-1],
        "long": token + "0",
        "reversed": token[::-1],
        "no TLS": token,
    }
    offer = random.choice(list(offers))
    if offer == "no TLS":
        url = url.replace("https:", "http:")
    headers = {} if offers[offer] is None else {"Authorization": f"Bearer {offers[offer]}"}
    began = now()
    status, _ = run.api.fetch(url, method=method, headers=headers)
    run.history.add("intrusion", began, method=method, url=url, offer=offer, status=status)
