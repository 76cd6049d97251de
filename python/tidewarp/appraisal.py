"""Benefits and costs over the years, from finished rankings and comparisons."""

import json
import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pandas as pd

from . import program
from .errors import ResultWarning
from .folders import Page
from .options import StrPath
from .text import as_given


@dataclass(frozen=True)
class Appraisal:
    """The folder that `appraise` filled."""

    path: Path

    @property
    def summary(self) -> dict[str, Any]:
        return dict(json.loads((self.path / "appraisal.json").read_bytes()))

    @property
    def report(self) -> Path:
        return self.path / "report.html"

    def projects(self) -> pd.DataFrame:
        """A row for each project, best ratio first, as in `appraisal.csv`. What is not known is NaN."""
        return self._frame("appraisal.csv")

    def by_year(self) -> pd.DataFrame:
        """Every gain and loss. A project's present values add up to its `npv`."""
        return self._frame("by_year.csv")

    def quantities(self) -> pd.DataFrame:
        """The hours, distance, crashes and tonnes that are saved in each year, with their prices."""
        return self._frame("quantities.csv")

    def page(self, project: str) -> Path:
        """One project's printable page."""
        pages: dict[str, str] = {entry["project"]: entry["page"] for entry in self.summary["projects"]}
        return self.path / pages[project]

    def show(self, project: str | None = None, height: int = 800) -> Page:
        """The list of projects, or one's page, as the last expression of a notebook's cell."""
        return Page(self.report if project is None else self.page(project), height)

    def _frame(self, name: str) -> pd.DataFrame:
        return pd.read_csv(self.path / name, converters=as_given(["project", "of", "unit"]))


def appraise(file: StrPath, out: StrPath) -> Appraisal:
    """Appraises the projects of an `appraisal.toml`, with the tables that lie beside it."""
    program.call("appraise", [file], {"out": out}, progress=False)
    appraisal = Appraisal(Path(out).absolute())
    for warning in appraisal.summary["warnings"]:
        warnings.warn(warning, ResultWarning, stacklevel=2)
    return appraisal
