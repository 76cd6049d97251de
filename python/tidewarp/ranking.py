"""The folder that `rank` fills."""

from typing import Any

import pandas as pd

from .folders import Chain
from .text import as_given


class Ranking(Chain):
    """Many projects against one study."""

    RECORD = "ranking.json"

    def projects(self) -> pd.DataFrame:
        """A row for each project, best first, as in `ranking.csv`."""
        return pd.read_csv(self._as_written("ranking.csv"), converters=as_given(["project"]))

    def project(self, name: str) -> dict[str, Any]:
        """All that is known of one, with its `doubts`, `margins`, `seeds` and `changes`."""
        return dict({entry["project"]: entry for entry in self.summary["projects"]}[name])

    def _outcome(self) -> str:
        projects = self.summary["projects"]
        return f"{projects[0]['project']!r} is the best of {len(projects)}{'' if self.settled else ', but not all have settled'}"
