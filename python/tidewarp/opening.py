"""Which kind of results a folder holds."""

import json
from pathlib import Path

from .errors import BadInput
from .folders import Calibration, Comparison, Run, Study
from .options import StrPath
from .ranking import Ranking


def open(folder: StrPath) -> Run | Study | Comparison | Calibration | Ranking:
    """Opens the folder that a command filled, here or on the command line, whether or not it finished."""
    path = Path(folder)
    if (path / "run.json").exists() or (path / Run.RECORD).exists():
        return Run(path)
    if (path / "chain-record.json").exists():
        purpose = json.loads((path / "chain-record.json").read_bytes())["purpose"]
        if "calibration" in purpose:
            return Calibration(path)
        if "ranking" in purpose:
            return Ranking(path)
        return Study(path) if "study" in purpose else Comparison(path)
    raise BadInput(f"{path} holds no run, study or comparison")
