"""What the commands leave behind. These classes hold only a path, and read their folder when they are asked."""

import contextlib
import html
import io
import json
import math
import os
import tomllib
import warnings
from dataclasses import dataclass
from importlib.util import find_spec
from itertools import takewhile
from pathlib import Path
from typing import Any, ClassVar, Literal, NamedTuple

import pandas as pd
import pyarrow as pa
import pyarrow.dataset
import pyarrow.fs

from . import parts, program
from .errors import ResultWarning, TidewarpError
from .options import StrPath
from .validation import Validation
from .text import as_given

# Ids are text, however much they look like numbers.
TEXT_COLUMNS = ["link_id", "node_id", "from_node_id", "to_node_id", "street"]
LABELS = {"demand.json", "intersections.csv", "links.csv"}
CLASS_TOTALS = {
    "trips_finished": ("trips_finished", 1),
    "vehicle_hours": ("travel_ms", 3_600_000),
    "vehicle_km": ("distance_m", 1000),
    "tolls": ("toll_cents", 100),
}


@dataclass(frozen=True, repr=False)
class Network:
    """An imported network with its demand. Pass it wherever a scenario is wanted."""

    path: Path

    @property
    def scenario(self) -> Path:
        return self.path / "scenario.toml"

    @property
    def notes(self) -> list[str]:
        """What the import made, and what it guessed, repaired or left out."""
        lines = self.scenario.read_text(encoding="utf-8").splitlines()
        return [line.lstrip("# ") for line in takewhile(lambda line: line.startswith("#"), lines)]

    @property
    def guesses(self) -> list[str]:
        """What the files left open and the results depend on. Each names the option that settles it, if one does."""
        return [guess["text"] for guess in self._caveats("guesses")]

    @property
    def unused(self) -> list[str]:
        """What the files give that bears on traffic, and that the model does without."""
        return self._caveats("unused")

    @property
    def reading(self) -> list[dict[str, Any]]:
        """For each table of demand, its `file` and the roles of its `columns` and `labels`, as in `demand.toml`."""
        path = self.path / "reading.toml"
        return list(tomllib.loads(path.read_text(encoding="utf-8"))["table"]) if path.exists() else []

    def _caveats(self, key: str) -> list[Any]:
        return list(tomllib.loads(self.scenario.read_text(encoding="utf-8")).get("import", {}).get(key, []))

    def links(self) -> pd.DataFrame:
        """The links as they were read."""
        return read_links(self.path / "links.csv")

    def __fspath__(self) -> str:
        return str(self.scenario)

    def __repr__(self) -> str:
        return "\n  ".join(self.notes)


class Example(Network):
    """A small made-up town."""

    @property
    def counts(self) -> Path:
        return self.path / "counts.csv"

    @property
    def journeys(self) -> Path:
        return self.path / "journeys.csv"

    @property
    def project(self) -> Path:
        return self.path / "project.toml"

    @property
    def appraisal(self) -> Path:
        """It needs a ranking of the project in the town's folder `board`."""
        return self.path / "appraisal.toml"


class Results:
    """A folder of Parquet tables, with a record of how the work went."""

    RECORD: ClassVar[str]

    def __init__(self, path: StrPath) -> None:
        self.path = Path(path).absolute()

    @property
    def summary(self) -> dict[str, Any]:
        """The folder's JSON record. Work that goes on, or was killed, may have none yet."""
        try:
            return dict(json.loads((self.path / self.RECORD).read_bytes()))
        except FileNotFoundError:
            return {"state": "running"}

    @property
    def finished(self) -> bool:
        return bool(self.summary["state"] == "finished")

    @property
    def warnings(self) -> list[str]:
        return list(self.summary.get("warnings", []))

    @property
    def report(self) -> Path:
        """The page of maps and charts, to open in a browser."""
        return self.path / "report.html"

    @property
    def tables(self) -> list[str]:
        # Only its owner may look into a local run's own folder.
        names = {entry.stem for entry in self.path.iterdir() if os.access(entry, os.R_OK)}
        return sorted(name for name in names if self._files(name))

    def dataset(self, name: str) -> pyarrow.dataset.Dataset:
        """A table that is not read yet, for one that is too large for memory. It keeps the rows that it has now."""
        # A resumed run replaces its tail, so the dataset holds the one that was checked.
        while True:
            tail, files = parts.tail_of(self.path / name), self._checked_files(name)
            if parts.tail_of(self.path / name) == tail:
                break
        if not files:
            raise KeyError(f"{self.path} has no table {name!r}, but has {self.tables}")
        is_chained = any((folder / "chain.json").exists() for folder in (self.path, self.path.parent))

        def source(file: Path) -> str | pa.Buffer:
            if file == self.path / name / parts.TAIL:
                return pa.py_buffer(tail)
            if not is_chained:
                return str(file)
            # A study that is taken further gives these names to another run's parts.
            with pa.memory_map(str(file)) as mapped:
                return mapped.read_buffer()

        parquet, disk = pyarrow.dataset.ParquetFileFormat(), pyarrow.fs.LocalFileSystem()
        fragments = [parquet.make_fragment(source(file), disk) for file in files]
        return pyarrow.dataset.FileSystemDataset(fragments, fragments[0].physical_schema, parquet, disk)

    def table(self, name: str, columns: list[str] | None = None) -> pa.Table:
        """A table's saved rows, in order. Times are milliseconds from midnight."""
        return self.dataset(name).to_table(columns=columns)

    def frame(self, name: str, columns: list[str] | None = None) -> pd.DataFrame:
        """The same as `table`, for pandas. Whole numbers are signed, so that they can be subtracted."""
        return signed(self.table(name, columns)).to_pandas()

    def _files(self, name: str) -> list[Path]:
        single = self.path / f"{name}.parquet"
        return parts.listed(self.path / name) or ([single] if single.is_file() else [])

    def _checked_files(self, name: str) -> list[Path]:
        if not parts.listed(self.path / name) and self._rows(name) is None:
            files = self._files(name)
            changed = parts.first_changed(self.path, files)
            flaw = f"{changed} is not as it was written" if changed else None
        else:
            files, flaw = parts.checked(self.path / name, self._rows(name), self.finished)
            gap = f"{name}/{parts.part_name(len(files) - 1)}"
            if not flaw and files and files[-1].name == parts.TAIL and gap in self.summary.get("missing", []):
                files, flaw = files[:-1], f"{self.path / gap} is missing"
            if not flaw and not self.summary.get("missing") and parts.has_uncounted(files, self._rows(name)):
                flaw = f"{self.path / name} has more rows than the summary counts"
        if flaw and any(missing.startswith(f"{name}/") for missing in self.summary.get("missing", [])):
            warnings.warn(f"{flaw}, so only the rows before it are given", ResultWarning, stacklevel=3)
        elif flaw:
            raise TidewarpError(f"{flaw}; {_remedy(self.path)}")
        elif not (self.path / self.RECORD).exists():
            for file in parts.uncopied(self.path, name)[:1]:
                warnings.warn(f"{file} is missing, so only the rows before it are given", ResultWarning, stacklevel=3)
        self._check_unproved(name, files)
        return files

    def _check_unproved(self, name: str, files: list[Path]) -> None:
        """Only a run's tables can be checked without checksums."""

    def _rows(self, name: str) -> int | None:
        """How many rows of a table the record says are saved."""
        return None

    def _outcome(self) -> str:
        raise NotImplementedError

    def __fspath__(self) -> str:
        return str(self.path)

    def __repr__(self) -> str:
        outcome = self._outcome() if self.finished else "not finished"
        return f"<{type(self).__name__} in {self.path.name}: {outcome}>"

    def show(self, height: int = 800) -> "Page":
        """The report, as the last expression of a notebook's cell."""
        return Page(self.report, height)


class Page(NamedTuple):
    path: Path
    height: int

    def _repr_html_(self) -> str:
        page = html.escape(self.path.read_text(encoding="utf-8"))
        # The folder may come from anyone, so its scripts must not reach the notebook around them.
        looks = f'width="100%" height="{self.height}" style="border: 0"'
        return f'<iframe sandbox="allow-scripts" srcdoc="{page}" {looks}></iframe>'


class Run(Results):
    """One simulation. Traffic has the tables `trips` and `link_stats`, among others."""

    RECORD = "summary.json"

    @property
    def warnings(self) -> list[str]:
        """With no summary, those that follow from the scenario alone."""
        request = self.path / "run.json"
        if (self.path / self.RECORD).exists() or not request.exists():
            return super().warnings
        # It refuses another run's request.
        program.call("vet", [self.path], {}, progress=False)
        return list(json.loads(request.read_bytes()).get("warnings", []))

    @property
    def expansion(self) -> float:
        """The real vehicles that each simulated one stands for. This run's tables count simulated ones."""
        file = self.path / "demand.json"
        if self._is_label(file):
            return float(json.load(self._label(file))["expansion"])
        if not (self.path / "run.json").exists():
            raise TidewarpError(
                f"{self.path} has no scenario, so its trips may be a sample; `table` gives the simulated vehicles"
            )
        return 1.0

    @property
    def unfinished(self) -> int:
        """The simulated trips that were still under way at the end. Their rows of `trips` count only until then."""
        return int(self.dataset("trips").count_rows(filter=~pyarrow.dataset.field("finished")))

    def links(self) -> pd.DataFrame:
        """A row for each link, with its `total_volume`, which is multiplied by `expansion`.

        With geopandas installed, it is a GeoDataFrame with the further columns of `links.fgb`.
        """
        file = self.path / "links.csv"
        labels = read_links(self._label(file)) if self._is_label(file) else pd.DataFrame({"link": []}, dtype="int64")
        if find_spec("geopandas"):
            layer = self._layer()
            # A network without coordinates has no lines.
            if len(layer):
                links = layer.merge(labels[["link", *labels.columns.difference(layer.columns)]], how="left")
                unplaced = labels[~labels["link"].isin(layer["link"])]
                if len(unplaced):
                    links = pd.concat([links, self._with_volumes(unplaced, "left")])
                return links.sort_values("link", ignore_index=True)
        return self._with_volumes(labels, "outer")

    def classes(self) -> pd.DataFrame:
        """A row for each class of vehicles, if there are several, with its totals multiplied by `expansion`.

        It joins `trips` by `class`. Hours and distance count unfinished trips as far as they had come.
        """
        file = self.path / "classes.csv"
        totals = self.summary["model"] if self.finished else {}
        listed = parts.proved(self.path)
        # Earlier builds listed none of the labels that they found in place.
        may_be_unlisted = file.exists() and self.path / "links.csv" not in listed
        has_classes = any("." in name for name in totals) if self.finished else may_be_unlisted
        if not ((file in listed or has_classes) and self._is_label(file)):
            return pd.DataFrame(columns=["class", "class_name"])
        classes = pd.read_csv(self._label(file), converters=as_given(["class_name"]), keep_default_na=False)
        for column, (total, unit) in CLASS_TOTALS.items():
            amounts = [totals.get(f"{name}.{total}", float("nan")) for name in classes["class_name"]]
            classes[column] = [self.expansion * amount / unit for amount in amounts]
        return classes

    def _with_volumes(self, labels: pd.DataFrame, how: Literal["left", "outer"]) -> pd.DataFrame:
        sums = self.table("link_stats", ["link", "volume"]).group_by("link").aggregate([("volume", "sum")])
        links = labels.merge(signed(sums).to_pandas(), on="link", how=how)
        volumes = (links.pop("volume_sum").fillna(0) * self.expansion).round().astype("int64")
        return links.assign(total_volume=volumes, expansion=self.expansion)

    def _layer(self) -> pd.DataFrame:
        import geopandas

        file, index = self.path / "links.fgb", parts.index_of(self.path)
        is_own = file.exists() and file.stat().st_size > 0 and (file.name in index["names"] or index["inherited"])
        # Until the run has ended, each part that arrives puts the file out of date.
        if not is_own or parts.first_changed(self.path, [file]) or not (self.path / self.RECORD).exists():
            program.call("report", [self.path], {"geometry": True}, progress=False)
        # GDAL takes a path with a `!` for one within an archive.
        return geopandas.read_file(io.BytesIO(file.read_bytes())).sort_values("link", ignore_index=True)

    def _label(self, file: Path) -> io.BytesIO:
        """One that has no checksum may have been changed, so it is made again from the scenario."""
        if file in parts.proved(self.path):
            return io.BytesIO(file.read_bytes())
        return io.BytesIO(program.call("vet", [self.path], {"label": file.name}, progress=False).encode())

    def _is_label(self, file: Path) -> bool:
        """A generated city has no labels, whatever else its folder holds. An imported network comes in a file."""
        if file not in parts.proved(self.path):
            # Earlier builds listed no checksums, but wrote all the labels or none.
            has_others = all((self.path / name).exists() for name in LABELS - {file.name})
            if not ((file.exists() or has_others) and (self.path / "scenario-files.bin").exists()):
                return False
            # Format 0 had no demand.json.
            request = self.path / "run.json"
            if file.name == "demand.json" and not file.exists() and request.exists():
                if "format" not in json.loads(request.read_bytes()):
                    return False
        if not file.exists() or parts.first_changed(self.path, [file]):
            flaw = "is not as it was written" if file.exists() else "is missing"
            raise TidewarpError(f"{file} {flaw}; {_remedy(self.path)}")
        return True

    def _check_unproved(self, name: str, files: list[Path]) -> None:
        if not self.finished and (self.path / name).is_dir():
            parts.vet(self.path, name, files)
        elif (rows := self._rows(name)) is not None:
            parts.check_digest(self.path, name, rows, files)

    def _rows(self, name: str) -> int | None:
        rows: dict[str, int] = self.summary.get("rows", {})
        return rows.get(name)

    def _outcome(self) -> str:
        return ", ".join(f"{rows:,} rows of {table}" for table, rows in self.summary["rows"].items())


class Chain(Results):
    """The results of several runs."""

    @property
    def summary(self) -> dict[str, Any]:
        summary, file = super().summary, self._as_written(self.RECORD)
        # Earlier builds listed no checksums.
        if summary["state"] == "finished" and file not in parts.proved(self.path) and not is_account_of(self.path, summary):
            raise TidewarpError(f"{file} describes other runs; tidewarp.resume({str(self.path)!r}) mends it")
        return summary

    @property
    def settled(self) -> bool:
        """Whether the work has finished, with an answer that more iterations would hardly move."""
        return self.finished and bool(self.summary.get("settled", self.summary.get("converged")))

    def _as_written(self, name: str) -> Path:
        file = self.path / name
        if parts.first_changed(self.path, [file]):
            raise TidewarpError(f"{file} is not as it was written; tidewarp.resume({str(self.path)!r}) mends it")
        return file


class Study(Chain):
    """Route choice, iterated to equilibrium. Among its tables are `iterations` and `skims`."""

    RECORD = "study.json"

    @property
    def converged(self) -> bool:
        """Whether the hours are level and the gap is under its goal. Level hours with a gap that stalls are only `settled`."""
        return bool(self.summary["converged"])

    @property
    def vehicle_hours(self) -> float:
        """Those of the last loading. Use `sample_range` in their place, if there is one."""
        return float(self.summary["vehicle_hours"])

    @property
    def sample_range(self) -> tuple[float, float] | None:
        """The fewest and the most vehicle-hours of all the trips, if those are copies of a sample, or one too small to tell them."""
        ends = self.summary.get("sample_range")
        return (ends[0], ends[1]) if ends else None

    @property
    def vehicle_hours_margin(self) -> float | None:
        """How far four times as many iterations may move them. One iteration cannot tell, and earlier releases did not."""
        return self.summary.get("vehicle_hours_margin")

    @property
    def gap(self) -> float | None:
        """The share of their time that drivers could still save by other routes."""
        return self.summary.get("gap")

    @property
    def final(self) -> Run:
        """The last loading."""
        return chained_run(self.path, "final")

    @property
    def validation(self) -> Validation:
        """The last loading against the `counts` and `journeys` that `assign` was given."""
        return Validation(self.path)

    def links(self) -> pd.DataFrame:
        return self.final.links()

    def classes(self) -> pd.DataFrame:
        return self.final.classes()

    def _rows(self, name: str) -> int | None:
        return int(self.summary["history"][-1]["trips"]) if name == "routes" and self.finished else None

    def _outcome(self) -> str:
        outcome = "converged" if self.converged else "levelled off" if self.settled else "did not converge"
        margin = "" if self.vehicle_hours_margin is None else f" ± {math.ceil(self.vehicle_hours_margin):,}"
        hours = f"{self.vehicle_hours:,.0f}{margin} vehicle-hours"
        if self.sample_range:
            hours = f"anything from {self.sample_range[0]:,.0f} to {self.sample_range[1]:,.0f} vehicle-hours"
        return f"{outcome} in {self.summary['iterations']} iterations, with a gap of {self.gap:.2%} and {hours}"


class Interval(NamedTuple):
    """A mean over seeds, and its 95% confidence interval."""

    mean: float
    low: float
    high: float


class Comparison(Chain):
    """A project against a study. The table `link_changes` says where traffic moved."""

    RECORD = "comparison.json"

    @property
    def effect(self) -> str:
        """`saves`, `costs`, `none` if the interval includes zero, or `unknown` if there is no verdict."""
        return str(self.summary["effect"])

    @property
    def doubts(self) -> list[dict[str, Any]]:
        """Why there is no verdict: each has a `cause`, the `case` that it concerns, and a `text`."""
        return list(self.summary.get("doubts", []))

    @property
    def vehicle_hours_saved(self) -> Interval:
        return Interval(**self.summary["vehicle_hours_saved"])

    @property
    def surplus_hours(self) -> Interval | None:
        """What travellers gain, with tolls as a loss. An earlier release's comparison does not say."""
        return Interval(**self.summary["surplus_hours"]) if "surplus_hours" in self.summary else None

    @property
    def benefit_hours(self) -> Interval:
        """That and the tolls, which the `effect` goes by. With fixed demand it is the vehicle-hours saved."""
        return Interval(**self.summary.get("benefit_hours", self.summary["vehicle_hours_saved"]))

    def surplus(self) -> pd.DataFrame:
        """Where demand responds: a row for each zone and class, with its trips, and the hours of existing and of new ones."""
        if not self._responds():
            raise TidewarpError(f"{self.path} has fixed demand; tidewarp.measure gives its changes by zone")
        return pd.read_csv(self._as_written("surplus.csv"), converters=as_given(["zone", "class"]), keep_default_na=False)

    def _responds(self) -> bool:
        return bool(self.summary.get("demand", {}).get("kind", "fixed") != "fixed")

    @property
    def changes(self) -> pd.DataFrame:
        """A row for each link that the project changes, with the `change` in words."""
        return pd.DataFrame(self.summary.get("changes", []))

    @property
    def net_benefit(self) -> Interval | None:
        """What the time saved is worth, in the tolls' unit, if there are several classes or anyone pays.

        It is for the simulated period, before the project's cost, and is `None` unless every class has a value of time.
        """
        worth = self.summary.get("appraisal", {}).get("net_benefit")
        return Interval(**worth) if worth else None

    def classes(self) -> pd.DataFrame:
        """In the same cases, a row for each class, with its trips, hours and tolls in the base and the project."""
        return pd.json_normalize(self.summary.get("appraisal", {}).get("classes", []), sep="_")

    @property
    def base(self) -> Run:
        """The last loading without the project, under the first seed."""
        return chained_run(self.path, "base")

    @property
    def project(self) -> Run:
        """The last loading with it."""
        return chained_run(self.path, "project")

    def _outcome(self) -> str:
        (mean, low, high), unit = self.benefit_hours, "hours of surplus and tolls" if self._responds() else "vehicle-hours"
        if self.effect == "unknown":
            return f"gets no verdict ({self.doubts[0]['cause']})"
        if self.effect == "costs":
            return f"costs {-mean:,.0f} {unit} ({-high:,.0f} to {-low:,.0f})"
        if self.effect == "saves":
            return f"saves {mean:,.0f} {unit} ({low:,.0f} to {high:,.0f})"
        return f"has no clear effect, between a cost of {abs(low):,.0f} and a saving of {high:,.0f} {unit}"


class Calibration(Chain):
    """A demand adjusted to counts. Pass its `scenario` to `assign`."""

    RECORD = "calibration.json"

    @property
    def scenario(self) -> Path:
        return self.path / "scenario.toml"

    def fit(self) -> pd.DataFrame:
        """A row for the counts that were fitted and one for those held out, each before and after."""
        summary = self.summary
        fits = {(counts, when): summary[when][counts] for counts in ("fitted", "held_out") for when in ("before", "after")}
        return pd.DataFrame.from_dict({key: fit for key, fit in fits.items() if fit}, orient="index")

    def validation(self) -> pd.DataFrame:
        """A row for each count, with the model's vehicles before and after."""
        return pd.DataFrame(self.summary["counts"])

    def demand(self) -> pd.DataFrame:
        """A row for each pair of zones and class, with its new `volume` and the `factor` that gave it."""
        file = self._as_written("demand.csv")
        return pd.read_csv(file, converters=as_given(["o_zone_id", "d_zone_id", "class"]), keep_default_na=False)

    def _outcome(self) -> str:
        before, after = (self.summary[when]["fitted"]["share_of_good_geh"] for when in ("before", "after"))
        if after is None:
            return "the fitted counts are too long for a GEH to judge"
        return f"{after:.0%} of the fitted counts have a GEH under 5, against {before:.0%} before"


def chained_run(chain: Path, name: str) -> Run:
    """A results folder in that of a study or a comparison, held to its record."""
    run, digest = Run(chain / name), dict(runs_of(chain)).get(name)
    if not digest or (run.finished and run.summary["digest"] == digest):
        return run
    held = "another run's results" if run.finished else "unfinished results, though its run had finished"
    raise TidewarpError(f"{run.path} holds {held}; move them away, and tidewarp.resume mends it")


def runs_of(chain: Path) -> list[tuple[str, str]]:
    """The name and the digest of each that has finished."""
    record = chain / "chain-record.json"
    entries = json.loads(record.read_bytes())["runs"] if record.exists() else []
    return [(entry["name"], entry["digest"]) for entry in entries]


def is_account_of(chain: Path, summary: dict[str, Any]) -> bool:
    """Whether the record of a chain's runs vouches for a summary."""
    file = chain / "chain-record.json"
    record = json.loads(file.read_bytes()) if file.exists() else {}
    if summary["digest"] in [*record.get("told", []), digest_of_runs(chain)]:
        return True
    # Release 0.7 noted no digest, and in a region its digest is not that of the runs.
    if "told" in record or not any(name.endswith("-cordon") for name, _ in runs_of(chain)):
        return False
    (asked,) = record["purpose"].values()
    return bool(summary.get("study") == asked.get("terms", asked).get("study", {}).get("digest", ""))


def digest_of_runs(chain: Path) -> str:
    """As the program makes it, by SplitMix64."""
    value = 0
    for byte in "".join(digest for name, digest in runs_of(chain) if not name.startswith("adopted-")).encode():
        value = ((value ^ byte) + 0x9E3779B97F4A7C15) % 2**64
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
        value ^= value >> 31
    return f"{value:016x}"


def signed(table: pa.Table) -> pa.Table:
    """With int64 for each unsigned column, but for one of hashes, which need all their 64 bits."""
    for index, field in enumerate(table.schema):
        if pa.types.is_unsigned_integer(field.type):
            with contextlib.suppress(pa.ArrowInvalid):
                table = table.set_column(index, field.name, table[index].cast(pa.int64()))
    return table


def read_links(file: Path | io.BytesIO) -> pd.DataFrame:
    return pd.read_csv(file, converters=as_given(TEXT_COLUMNS), keep_default_na=False)


def _remedy(path: Path) -> str:
    with contextlib.suppress(OSError, ValueError, AttributeError):
        if json.loads((path / "run.json").read_bytes()).get("engine") == "salvaged":
            return "tidewarp.salvage into a new folder gets all that the disks still have"
    return f"tidewarp.resume({str(path)!r}) mends it"
