"""Looking after the runs that a cluster keeps. A `target` is an agent's URL, or the folder of one of its runs."""

import json
from typing import Any, Unpack

from . import program
from .commands import with_warnings
from .folders import Run
from .options import AccessOptions, StrPath
from .progress import Progress


def runs(target: StrPath, **options: Unpack[AccessOptions]) -> list[dict[str, Any]]:
    """The queued, running, finished and stopped runs, each with its id as `run`, and its `state`."""
    return list(json.loads(program.call("runs", [target], {"json": True, **options}, progress=False)))


def cluster_status(target: StrPath, **options: Unpack[AccessOptions]) -> dict[str, Any]:
    """The cluster's `machines`, its queue of `runs`, what is short of `copies`, and who is `awaited`."""
    return dict(json.loads(program.call("cluster", [target], {"json": True, **options}, progress=False)))


def delete(*runs: StrPath, **options: Unpack[AccessOptions]) -> None:
    """Frees the disk space of runs, by their ids, URLs or folders. It cannot be undone."""
    program.call("delete", runs, options, progress=False)


def adopt(
    target: StrPath, *, from_: str | None = None, dry_run: bool = False, **options: Unpack[AccessOptions]
) -> list[dict[str, Any]]:
    """Takes in the runs on another cluster's disks, and lists them. Without `from_` it only lists the choices."""
    asked = {"from": from_, "dry_run": dry_run, "json": True, **options}
    return list(json.loads(program.call("adopt", [target], asked, progress=False)))


def drain(*machines: str, undo: bool = False, **options: Unpack[AccessOptions]) -> None:
    """Moves the work and the copies off machines, each `HOST:PORT`, and returns once they can be switched off."""
    program.call("drain", machines, {"undo": undo, **options}, progress=False)


def retire(*machines: str, all_down: bool = False, **options: Unpack[AccessOptions]) -> None:
    """Declares that machines, or all that are down, are gone for good, so that the `cluster` stops waiting for them."""
    program.call("retire", machines, {"all_down": all_down, **options}, progress=False)


def salvage(*data: StrPath, out: StrPath, run: str | None = None, progress: Progress = True) -> Run:
    """Reads a run's results straight from agents' data folders, with no cluster."""
    program.call("salvage", data, {"out": out, "run": run}, progress)
    return with_warnings(Run(out))
