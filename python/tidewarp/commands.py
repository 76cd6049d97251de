"""A function for each of the program's commands."""

import json
import os
import warnings
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, Literal, TypeVar, Unpack

from . import program
from .errors import ResultWarning
from .folders import Calibration, Comparison, Example, Network, Results, Run, Study
from .opening import open
from .options import (
    AccessOptions,
    AssignOptions,
    CalibrateOptions,
    CompareOptions,
    ImportOptions,
    RankOptions,
    ResumeOptions,
    RunOptions,
    StrPath,
)
from .progress import Progress
from .ranking import Ranking

Kind = TypeVar("Kind", bound=Results)


def example(out: StrPath) -> Example:
    """Writes a small made-up town into a folder, with counts and a project."""
    program.call("example", [out], {}, progress=False)
    return Example(Path(out).absolute())


def import_network(
    format: Literal["gmns", "matsim", "osm", "tntp"],
    path: StrPath,
    out: StrPath,
    *,
    progress: Progress = True,
    **options: Unpack[ImportOptions],
) -> Network:
    """Turns a network and its demand into a scenario. Read the result's `guesses`, and what is `unused`."""
    program.call("import", [format, path], {"out": out, **options}, progress)
    return Network(Path(out).absolute())


def run(
    scenario: StrPath,
    out: StrPath,
    *,
    set: Mapping[str, object] | None = None,
    progress: Progress = True,
    **options: Unpack[RunOptions],
) -> Run:
    """Simulates a scenario once. `set` overrides its keys, as in `{"seed": 2, "output.bin": "5m"}`.

    Given a study, it drives one day on its routes. A `project` then comes as a surprise, and the share of drivers who
    are `informed` may divert.
    """
    program.call("run", [scenario], {"out": out, "set": set, **options}, progress)
    return with_warnings(Run(out))


def assign(
    scenario: StrPath,
    out: StrPath,
    *,
    set: Mapping[str, object] | None = None,
    progress: Progress = True,
    **options: Unpack[AssignOptions],
) -> Study:
    """Lets drivers choose their routes, until hardly any could arrive sooner by another."""
    program.call("assign", [scenario], {"out": out, "set": set, **options}, progress)
    return with_warnings(Study(out))


def calibrate(
    study: StrPath,
    counts: StrPath,
    out: StrPath,
    *,
    progress: Progress = True,
    **options: Unpack[CalibrateOptions],
) -> Calibration:
    """Adjusts a finished study's demand to a file of counts."""
    program.call("calibrate", [study], {"counts": counts, "out": out, **options}, progress)
    return with_warnings(Calibration(out))


def compare(
    study: StrPath,
    project: StrPath,
    out: StrPath,
    *,
    progress: Progress = True,
    **options: Unpack[CompareOptions],
) -> Comparison:
    """Finds what the changes in a project's file do, against a finished study. A ranking in its place gives its own iterations."""
    program.call("compare", [study], {"project": project, "out": out, **options}, progress)
    return with_warnings(Comparison(out))


def rank(
    study: StrPath,
    projects: Iterable[StrPath] | StrPath,
    out: StrPath,
    *,
    progress: Progress = True,
    **options: Unpack[RankOptions],
) -> Ranking:
    """Judges the projects in these files against one finished study, and puts them in order. With a ranking in its place they join its projects."""
    files = [projects] if isinstance(projects, str | os.PathLike) else projects
    program.call("rank", [study, *files], {"out": out, **options}, progress)
    return with_warnings(Ranking(out))


def resume(
    folder: StrPath, *, progress: Progress = True, **options: Unpack[ResumeOptions]
) -> Run | Study | Comparison | Calibration | Ranking:
    """Finishes work that was stopped or killed. `iterations` and `gap` take a study further."""
    program.call("resume", [folder], options, progress)
    results = open(folder)
    with_warnings(results)
    return results


def status(folder: StrPath, **options: Unpack[AccessOptions]) -> dict[str, Any]:
    """How far a run, study or comparison has come. Its `state` is `running` only while it is really at work."""
    return dict(json.loads(program.call("status", [folder], {"json": True, **options}, progress=False)))


def cancel(folder: StrPath, *, reason: str | None = None, **options: Unpack[AccessOptions]) -> None:
    """Stops work that another process began. `resume` can carry it on."""
    program.call("cancel", [folder], {"reason": reason, **options}, progress=False)


def verify(folder: StrPath, *, progress: Progress = True) -> str:
    """Checks results against the sequential engine, and says what was checked.

    It raises `Different` if they differ, and `TidewarpError` if they cannot be checked.
    """
    return program.call("verify", [folder], {}, progress).strip()


def report(folder: StrPath, *, against: StrPath | None = None, geometry: bool = False) -> Path:
    """Writes a folder's report again, perhaps with its differences from another run, and gives the page's path."""
    program.call("report", [folder], {"against": against, "geometry": geometry}, progress=False)
    return Results(folder).report


def with_warnings(results: Kind) -> Kind:
    for warning in results.warnings:
        warnings.warn(warning, ResultWarning, stacklevel=3)
    return results
