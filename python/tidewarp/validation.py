"""A study against counts and observed journey times."""

import json
import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pandas as pd

from . import program
from .errors import ResultWarning, TidewarpError
from .options import StrPath


@dataclass(frozen=True)
class Validation:
    """The tables that `validate` wrote, or that `assign` wrote into its study."""

    path: Path

    @property
    def report(self) -> Path:
        return self.path / "report.html"

    @property
    def warnings(self) -> list[str]:
        return list(self._record()["warnings"])

    def counts(self) -> pd.DataFrame:
        """A row for each count, with what was `modelled` and whether it `passes`."""
        return self._frame("counts", "validation.csv")

    def sums(self) -> pd.DataFrame:
        """The counts summed `by` group, band of volume and screenline."""
        return self._frame("summary", "summary.csv")

    def journey_times(self) -> pd.DataFrame:
        """A row for each route and period, in seconds."""
        return self._frame("journey_times", "journey_times.csv")

    def criteria(self) -> pd.DataFrame:
        """A row for each of the usual criteria. `met` is None where nothing was observed to judge it by."""
        return self._frame("criteria", "criteria.csv")

    def _record(self) -> dict[str, Any]:
        try:
            return dict(json.loads((self.path / "validation.json").read_bytes()))
        except FileNotFoundError:
            raise TidewarpError(f"{self.path} has no validation; give counts or journeys to `validate`") from None

    def _frame(self, key: str, table: str) -> pd.DataFrame:
        """The record has the user's text as it was given. The table has the order of the columns."""
        rows = self._record()[key]
        return pd.DataFrame(rows, columns=pd.read_csv(self.path / table, nrows=0).columns)


def validate(
    study: StrPath, out: StrPath, *, counts: StrPath | None = None, journeys: StrPath | None = None
) -> Validation:
    """Sets a finished study against counts, journey times or both, and judges it by the usual criteria."""
    program.call("validate", [study], {"out": out, "counts": counts, "journeys": journeys}, progress=False)
    validation = Validation(Path(out).absolute())
    for warning in validation.warnings:
        warnings.warn(warning, ResultWarning, stacklevel=2)
    return validation
