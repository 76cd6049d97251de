"""Road traffic simulation, route choice and project appraisal.

    town = tidewarp.example("town")
    study = tidewarp.assign(town, out="study", counts=town.counts)
    bridge = tidewarp.compare(study, project=town.project, out="bridge")

Each function runs the `tidewarp` program that is installed with this package, and opens the folder that it fills.
"""

from importlib.metadata import version

from .clusters import adopt, delete, drain, runs, salvage
from .commands import assign, calibrate, cancel, compare, example, import_network, report, resume, run, status, verify
from .errors import BadInput, Different, Interrupted, ResultWarning, Stopped, TidewarpError
from .folders import Calibration, Comparison, Example, Network, Run, Study, open
from .measures import Measures, measure

__version__ = version("tidewarp")
__all__ = [
    "BadInput",
    "Calibration",
    "Comparison",
    "Different",
    "Example",
    "Interrupted",
    "Measures",
    "Network",
    "ResultWarning",
    "Run",
    "Stopped",
    "Study",
    "TidewarpError",
    "adopt",
    "assign",
    "calibrate",
    "cancel",
    "compare",
    "delete",
    "drain",
    "example",
    "import_network",
    "measure",
    "open",
    "report",
    "resume",
    "run",
    "runs",
    "salvage",
    "status",
    "verify",
]
