"""Made-up histories of a run with 100 rows, one at each time, in parts of ten. So a GVT is also a count of rows."""

import json
import sys
from pathlib import Path
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from judge.oracle import Oracle
from judge.promises import PROMISES


class MadeUpHistory:
    """Each entry follows the last, unless it is said to have begun earlier."""

    def __init__(self, oracle):
        self.oracle, self.entries = oracle, []

    def add(self, kind, began=None, **facts):
        moment = 2 * len(self.entries) + 1
        self.entries.append(SimpleNamespace(kind=kind, began=began or moment, ended=moment + 1, **facts))
        return self.entries[-1]

    def status(self, rows, catching_up=False, state="running"):
        tables = [{"name": "events", "rows": rows}]
        return self.add("status", status=200, answer={**self.run(rows, catching_up, state), "tables": tables})

    def parts(self, rows, catching_up=False, fewest_holders=2):
        parts = [[f"part-{row // 10:06}.parquet", row, 10, 0] for row in range(0, rows, 10)]
        answer = {**self.run(rows, catching_up), "parts": parts}
        return self.add("parts", status=200, table="events", answer=answer, fewest_holders=fewest_holders)

    def part(self, client, first_row, rows, holding=None):
        """It holds the rows that belong in its place, unless it is said to hold those from another."""
        values = self.oracle.values("events", first_row if holding is None else holding, rows)
        facts = {"first_row": first_row, "rows": rows, "latest": first_row + rows - 1, "values": values}
        return self.add("part", client=client, table="events", **facts)

    def salvage(self, gvt, rows=None, published_gvt=None):
        """It finds a manifest with this GVT, and all of its rows unless fewer are given."""
        rows = gvt if rows is None else rows
        began = self.part("salvage", 0, rows).began
        facts = {"rows": {"events": rows}, "exit_code": 3 if rows < gvt else 0}
        return self.add("salvage", began, **facts, furthest=self.summary_of_salvage(gvt, published_gvt))

    def summary_of_salvage(self, gvt, published_gvt=None):
        return {"published_gvt": published_gvt, "salvaged_gvt": gvt, "rows": {"events": gvt}}

    def runs(self, *runs, incomplete=None):
        return self.add("list", status=200, runs=list(runs), incomplete=incomplete)

    def run(self, gvt=0, catching_up=False, state="running", run="watched"):
        named = None if catching_up else gvt
        return {"run": run, "state": state, "reason": "why", "published_gvt": named, "catching_up": catching_up}

    def keeps(self, name):
        (promise,) = (promise for promise in PROMISES if promise.__name__ == name)
        return all(held for held, _ in promise(self.read, self.oracle))

    def read(self, *kinds):
        return [entry for entry in self.entries if entry.kind in kinds]


@pytest.fixture
def history(tmp_path):
    (tmp_path / "summary.json").write_text(json.dumps({"published_gvt": 100}))
    (tmp_path / "events").mkdir()
    for part in range(10):
        rows = pa.table({"time": range(10 * part, 10 * part + 10)})
        pq.write_table(rows, tmp_path / "events" / f"part-{part:06}.parquet")
    return MadeUpHistory(Oracle(tmp_path))
