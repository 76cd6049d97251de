"""Road traffic simulation, route choice and project appraisal.

    town = tidewarp.example("town")
    study = tidewarp.assign(town, out="study", counts=town.counts)
    bridge = tidewarp.compare(study, project=town.project, out="bridge")

Each function runs the `tidewarp` program that is installed with this package, and opens the folder that it fills.
"""

from importlib.metadata import version

from .commands import assign, compare, example, import_network, resume, run
from .errors import BadInput, Interrupted, ResultWarning, Stopped, TidewarpError
from .folders import Comparison, Example, Network, Run, Study, open

__version__ = version("tidewarp")
__all__ = [
    "BadInput",
    "Comparison",
    "Example",
    "Interrupted",
    "Network",
    "ResultWarning",
    "Run",
    "Stopped",
    "Study",
    "TidewarpError",
    "assign",
    "compare",
    "example",
    "import_network",
    "open",
    "resume",
    "run",
]
