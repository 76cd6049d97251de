"""What a demand model, such as ActivitySim, takes back from a study."""

import json
import warnings
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pandas as pd

from . import program
from .errors import ResultWarning, TidewarpError
from .folders import Network
from .options import StrPath
from .text import as_given


@dataclass(frozen=True)
class Feedback:
    """The folder that `feedback` filled."""

    path: Path

    @property
    def summary(self) -> dict[str, Any]:
        return dict(json.loads((self.path / "feedback.json").read_bytes()))

    @property
    def skims(self) -> Path:
        """An OMX file, with matrices such as `SOV_TIME__AM`."""
        return self._file("skims.omx", "periods")

    def trips(self) -> pd.DataFrame:
        """A row for each of the list's, in its order. The ids are text."""
        ids = as_given(["trip_id", "person_id", "household_id"])
        return pd.read_csv(self._file("trips.csv", "trips"), converters=ids)

    def _file(self, name: str, option: str) -> Path:
        if not (self.path / name).exists():
            raise TidewarpError(f"{self.path} has no {name}; give `{option}` to `feedback`")
        return self.path / name


def feedback(
    study: StrPath,
    out: StrPath,
    *,
    periods: StrPath | None = None,
    classes: Mapping[str, str] | None = None,
    toll_name: str | None = None,
    trips: Network | StrPath | None = None,
    km: bool = False,
) -> Feedback:
    """Writes a study's skims for the `periods` of a CSV file, and the result of each trip that the import `trips` lists.

    `classes` names the skims' classes, as in `{"SOV": "drivealone"}`. Figures are in minutes, miles and cents.
    """
    listed = trips.path if isinstance(trips, Network) else trips
    options = {"out": out, "periods": periods, "classes": classes, "toll_name": toll_name, "trips": listed, "km": km}
    program.call("feedback", [study], options, progress=False)
    result = Feedback(Path(out).absolute())
    for warning in result.summary["warnings"]:
        warnings.warn(warning, ResultWarning, stacklevel=2)
    return result
