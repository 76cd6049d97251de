"""Road traffic simulation, route choice and project appraisal.

    town = tidewarp.example("town")
    study = tidewarp.assign(town, out="study", counts=town.counts)
    bridge = tidewarp.compare(study, project=town.project, out="bridge")

Each function runs the `tidewarp` program that is installed with this package, and opens the folder that it fills.
"""

from importlib.metadata import version

from .appraisal import Appraisal, appraise
from .clusters import adopt, cluster_status, delete, drain, retire, runs, salvage
from .commands import assign, calibrate, cancel, compare, example, import_network, rank, report, resume, run, status, verify
from .demand_models import Feedback, feedback
from .errors import BadInput, Different, Interrupted, ResultWarning, Stopped, TidewarpError, Unsettled
from .folders import Calibration, Comparison, Example, Network, Run, Study
from .measures import Measures, measure
from .opening import open
from .ranking import Ranking
from .validation import Validation, validate

__version__ = version("tidewarp")
__all__ = [
    "Appraisal",
    "BadInput",
    "Calibration",
    "Comparison",
    "Different",
    "Example",
    "Feedback",
    "Interrupted",
    "Measures",
    "Network",
    "Ranking",
    "ResultWarning",
    "Run",
    "Stopped",
    "Study",
    "TidewarpError",
    "Unsettled",
    "Validation",
    "adopt",
    "appraise",
    "assign",
    "calibrate",
    "cancel",
    "cluster_status",
    "compare",
    "delete",
    "drain",
    "example",
    "feedback",
    "import_network",
    "measure",
    "open",
    "rank",
    "report",
    "resume",
    "retire",
    "run",
    "runs",
    "salvage",
    "status",
    "validate",
    "verify",
]
