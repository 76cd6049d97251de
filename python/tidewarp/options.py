"""Keyword arguments, which are the program's options: `checkpoint_interval="1s"` is `--checkpoint-interval 1s`.

`tidewarp COMMAND --help` explains them. Those that are not listed here are passed on too. `--from` is `from_`.
"""

import json
import os
from collections.abc import Iterator, Mapping, Sequence
from datetime import datetime, time, timedelta
from pathlib import Path
from typing import Literal, TypedDict

StrPath = str | os.PathLike[str]


class AccessOptions(TypedDict, total=False):
    """How to reach a cluster."""

    cluster: str | Sequence[str]
    credentials: StrPath
    wait: str


class EngineOptions(AccessOptions, total=False):
    """Where and how to compute. None of these changes a result."""

    workers: int
    machines: int
    sequential: bool
    memory: str
    copies: int
    priority: Literal["low", "normal", "urgent"]
    checkpoint_interval: str
    no_report: bool


class RunOptions(EngineOptions, total=False):
    project: StrPath
    informed: float | str


class UnattendedOptions(EngineOptions, total=False):
    """A `deadline` is a moment, a time of day such as "06:00", or a duration such as "8h"."""

    deadline: str | datetime | time | timedelta
    require_settled: bool


class AssignOptions(UnattendedOptions, total=False):
    gap: float | str
    iterations: int
    from_: StrPath
    project: StrPath
    counts: StrPath
    journeys: StrPath
    skim_minutes: int
    keep_iterations: bool


class CalibrateOptions(UnattendedOptions, total=False):
    max_change: float | str
    holdout: float | str
    rounds: int


class VerdictOptions(UnattendedOptions, total=False):
    seeds: int
    first_seed: int
    region: int
    budget: int
    sample_only: bool
    iterations: int
    keep_iterations: bool
    base_demand: StrPath
    elasticity: float
    elastic_minutes: int
    count_iterations: bool


class CompareOptions(VerdictOptions, total=False):
    project_demand: StrPath
    capacities: float | str
    maps: bool
    skim_minutes: int


class RankOptions(VerdictOptions, total=False):
    per_cost: bool
    project_demand: Mapping[str, StrPath] | Mapping[Path, StrPath]


class ResumeOptions(UnattendedOptions, total=False):
    recompute: bool
    iterations: int
    gap: float | str


class ImportOptions(TypedDict, total=False):
    network: StrPath
    demand: StrPath
    matrix: str
    lookup: str
    gravity: float
    period: str
    profile: Sequence[float]
    modes: Sequence[str]
    depart_unit: Literal["hours", "minutes", "seconds", "clock"]
    depart_periods: str
    occupancies: Mapping[str, float]
    free_modes: Literal["avoid-tolls", "pay-tolls"]
    day: str
    vot: float
    demand_scale: float
    sample: float
    rounds: int
    without_link: Sequence[str]
    length_unit: str
    speed_unit: str
    time_unit: str | float
    capacity_per: Literal["lane", "link"]
    undirected: Literal["both-ways", "one-way"]
    decimal_mark: Literal["point", "comma"]
    capacity_scale: float
    centroids: Literal["zones", "none"]
    zones: Literal["node-id", "zone-id"]
    crs: str
    accept: Sequence[Literal["lengths", "speeds", "capacities", "demand", "routes"]]


def as_arguments(options: Mapping[str, object]) -> Iterator[str]:
    for name, value in options.items():
        flag = "--" + name.removesuffix("_").replace("_", "-")
        if value is True:
            yield flag
        elif isinstance(value, timedelta):
            yield f"{flag}={value // timedelta(milliseconds=1)}ms"
        elif isinstance(value, Mapping):
            yield from (f"{flag}={key}={as_setting(item)}" for key, item in value.items())
        elif isinstance(value, list | tuple):
            yield from (f"{flag}={item}" for item in value)
        elif value is not None and value is not False:
            yield f"{flag}={os.fspath(value) if isinstance(value, os.PathLike) else value}"


def as_setting(value: object) -> str:
    """In TOML, but for a string on its own, which `--set` takes bare."""
    return os.fspath(value) if isinstance(value, str | os.PathLike) else as_toml(value)


def as_toml(value: object) -> str:
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{key} = {as_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list | tuple):
        return "[" + ", ".join(map(as_toml, value)) + "]"
    return json.dumps(value, ensure_ascii=False) if isinstance(value, str | bool) else str(value)
