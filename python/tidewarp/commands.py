"""A function for each of the program's commands."""

import warnings
from collections.abc import Mapping
from pathlib import Path
from typing import Literal, TypeVar, Unpack

from . import program
from .errors import ResultWarning
from .folders import Comparison, Example, Network, Results, Run, Study, open
from .options import AssignOptions, CompareOptions, EngineOptions, ImportOptions, ResumeOptions, StrPath
from .progress import Progress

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
    **options: Unpack[EngineOptions],
) -> Run:
    """Simulates a scenario once. `set` overrides its keys, as in `{"seed": 2, "output.bin": "5m"}`."""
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


def compare(
    study: StrPath,
    project: StrPath,
    out: StrPath,
    *,
    progress: Progress = True,
    **options: Unpack[CompareOptions],
) -> Comparison:
    """Finds what the changes in a project's file do, against a finished study."""
    program.call("compare", [study], {"project": project, "out": out, **options}, progress)
    return with_warnings(Comparison(out))


def resume(
    folder: StrPath, *, progress: Progress = True, **options: Unpack[ResumeOptions]
) -> Run | Study | Comparison:
    """Finishes a run, study or comparison that was stopped or killed."""
    program.call("resume", [folder], options, progress)
    results = open(folder)
    with_warnings(results)
    return results


def with_warnings(results: Kind) -> Kind:
    for warning in results.warnings:
        warnings.warn(warning, ResultWarning, stacklevel=3)
    return results
