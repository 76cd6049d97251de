"""Distance, hours, emissions and access, by class, zone, district and link."""

import json
import warnings
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import pandas as pd

from . import program
from .errors import ResultWarning
from .folders import TEXT_COLUMNS, Page
from .options import StrPath
from .text import as_given


@dataclass(frozen=True)
class Measures:
    """The folder that `measure` filled."""

    path: Path

    @property
    def summary(self) -> dict[str, Any]:
        return dict(json.loads((self.path / "measures.json").read_bytes()))

    @property
    def totals(self) -> dict[str, Any]:
        return dict(self.summary["totals"])

    @property
    def report(self) -> Path:
        return self.path / "report.html"

    def frame(self, name: Literal["classes", "zones", "districts", "links"]) -> pd.DataFrame:
        text = as_given([*TEXT_COLUMNS, "class", "zone_id", "district"], blank=None)
        return pd.read_csv(self.path / f"{name}.csv", converters=text, keep_default_na=False, na_values=[""])

    def show(self, height: int = 800) -> Page:
        """The report, as the last expression of a notebook's cell."""
        return Page(self.report, height)


def measure(
    results: StrPath,
    out: StrPath,
    *,
    against: StrPath | None = None,
    zone_data: StrPath | None = None,
    districts: StrPath | None = None,
    rates: StrPath | None = None,
    within: int = 30,
    units: Literal["metric", "us"] = "metric",
) -> Measures:
    """Sums a finished run, study or comparison. With a base, each figure is followed by its `_change`."""
    files = {"out": out, "against": against, "zone_data": zone_data, "districts": districts, "rates": rates}
    program.call("measure", [results], {**files, "within": within, "units": units}, progress=False)
    measures = Measures(Path(out).absolute())
    for warning in measures.summary["warnings"]:
        warnings.warn(warning, ResultWarning, stacklevel=2)
    return measures
