"""Each promise as a function of a run's history. It yields, for every chance to break it, whether it held and the evidence.

Every function in these modules is one. docs/evidence/promises.md says where each promise is made.
"""

from inspect import isfunction

from . import catalogue, exact, order, recovery, saved, smaller

PROMISES = [
    check
    for module in (exact, saved, order, recovery, catalogue, smaller)
    for check in vars(module).values()
    if isfunction(check) and check.__module__ == module.__name__
]
