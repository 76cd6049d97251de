"""The right answer: the results folder of `tidewarp run --sequential`."""

import json
from bisect import bisect_left
from functools import cache
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from record.rows import describe_folder, fingerprint


class Oracle:
    def __init__(self, folder):
        folder = Path(folder)
        self.summary = json.loads((folder / "summary.json").read_text())
        self.tables = {
            table.name: pa.concat_tables(map(pq.read_table, sorted(table.glob("part-*.parquet")))).combine_chunks()
            for table in {part.parent for part in folder.glob("*/part-000000.parquet")}
        }
        self.parts = {table: list(describe_folder(folder / table)) for table in self.tables}

    def rows(self, table):
        return self.tables[table].num_rows

    @cache
    def rows_before(self, table, time):
        return bisect_left(self.tables[table]["time"], time, key=lambda scalar: scalar.as_py())

    @cache
    def time_after(self, table, rows):
        """The least GVT at which this many rows are saved."""
        return self.tables[table]["time"][min(rows, self.rows(table)) - 1].as_py() + 1 if rows else 0

    def in_whole_parts(self, table, rows):
        """How many of these first rows are in parts that a later row has closed."""
        return max((part["first_row"] for part in self.parts[table] if part["first_row"] < rows), default=0)

    @cache
    def values(self, table, first_row, rows):
        return fingerprint(self.tables[table].slice(first_row, rows))
