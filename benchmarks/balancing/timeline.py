"""Figures from a run's timeline.parquet."""

import numpy
import pyarrow.parquet


class Timeline:
    """Each column as a table, with a row for each measurement and a column for each worker."""

    def __init__(self, folder):
        table = pyarrow.parquet.read_table(folder / "timeline.parquet")
        table = table.sort_by([("wall_ms", "ascending"), ("worker", "ascending")])
        workers = len(table["worker"].unique())
        self.columns = {name: table[name].to_numpy().astype(float).reshape(-1, workers) for name in table.column_names}
        self.seconds = self.columns["wall_ms"][:, 0] / 1000

    def undone_shares(self):
        """For each worker, the part of its executed events that was rolled back."""
        undone, committed = (self.columns[name].sum(axis=0) for name in ("events_undone", "events_committed"))
        return undone / numpy.maximum(undone + committed, 1)

    def imbalance(self):
        """The busiest worker's committed work over the mean, summed over the measurements."""
        work = self.columns["committed_ns"]
        return work.max(axis=1).sum() / work.mean(axis=1).sum()

    def moves(self):
        """For each move: the committed rate in the second before, in the second around it, and the time between
        the measurements on either side. No measurement is taken while a tile is in transit."""
        committed = self.columns["events_committed"].sum(axis=1).cumsum()

        def rate(start):
            return numpy.diff(numpy.interp([start, start + 1], self.seconds, committed))[0]

        for row in numpy.flatnonzero(numpy.diff(self.columns["lps"], axis=0).any(axis=1)):
            before, after = self.seconds[row : row + 2]
            middle = (before + after) / 2
            if self.seconds[0] <= middle - 1.5 and middle + 0.5 <= self.seconds[-1]:
                yield rate(middle - 1.5), rate(middle - 0.5), after - before
