"""A table's Parquet files, held to what its folder's record says of them."""

import json
import os
import re
import zlib
from contextlib import suppress
from functools import lru_cache
from itertools import accumulate
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet

from . import program
from .errors import BadInput

Stamp = tuple[int, int, int]

TAIL = "tail.parquet"
INDEX = "index.json"


def listed(folder: Path) -> list[Path]:
    """A table's parts, and then any tail."""
    files = sorted(folder.iterdir()) if folder.is_dir() else []
    return [file for file in files if re.fullmatch(r"part-\d{6}\.parquet", file.name) or file.name == TAIL]


def checked(folder: Path, rows: int | None, is_finished: bool) -> tuple[list[Path], str | None]:
    """The files before the first flaw, and what that is. An unfinished run may have saved more than `rows` since."""
    files, found = listed(folder), 0
    for index, file in enumerate(files):
        # A run that goes on may have added a part, or taken its tail away, during the listing.
        if (file.name != part_name(index) and (folder / part_name(index)).exists()) or not os.path.lexists(file):
            return checked(folder, rows, is_finished)
        if file.name not in (TAIL, part_name(index)):
            return files[:index], f"{folder / part_name(index)} is missing"
        try:
            found += pyarrow.parquet.read_metadata(file).num_rows
        except (OSError, pa.ArrowException) as error:
            return files[:index], f"{file} cannot be read ({error})"
    if changed := first_changed(folder.parent, files, must_be_listed=True):
        return files[: files.index(changed)], f"{changed} is not as it was written"
    before = parts_before(files[-1]) if files and files[-1].name == TAIL else None
    if before is not None and before != len(files) - 1:
        if listed(folder) != files:
            return checked(folder, rows, is_finished)
        if before < len(files) - 1:
            return files[:-1], f"{files[-1]} is that of an earlier stop"
        return files[:-1], f"{folder / part_name(len(files) - 1)} is missing"
    if rows is not None and (found < rows or (is_finished and found > rows)):
        # A tail that does not follow the last part must not be joined to it.
        follows = before is not None and not is_finished
        return [file for file in files if follows or file.name != TAIL], f"{folder} has {found:,} rows, and not {rows:,}"
    return files, None


def has_uncounted(files: list[Path], rows: int | None) -> bool:
    """Whether one of a table's files goes past so many rows, with no checksum to show that it was saved since."""
    if rows is None or not files:
        return False
    written = proved(files[0].parent.parent)
    if written >= set(files):
        return False
    ends = accumulate(pyarrow.parquet.read_metadata(file).num_rows for file in files)
    return any(end > rows and file not in written for file, end in zip(files, ends, strict=True))


def first_changed(results: Path, files: list[Path], must_be_listed: bool = False) -> Path | None:
    """The first file whose checksum is none of those that are listed for it. Earlier builds listed none."""
    # The files are read first, since a command adds to the index before it replaces one.
    found = {file: checksum(file) for file in files}
    written = versions(results)
    for file, sums in found.items():
        known = [(version["crc32"], version["bytes"]) for version in written.get(file, [])]
        # A resumed run may have taken its tail away.
        if sums and (sums not in known if known else must_be_listed and file not in written and file.exists()):
            return file
    return None


def parts_before(tail: Path) -> int | None:
    """How many parts a tail was written to follow. Earlier builds did not say."""
    known = {(it["crc32"], it["bytes"]): it.get("after") for it in versions(tail.parent.parent).get(tail, [])}
    return known.get(checksum(tail) or (0, 0))


def uncopied(results: Path, table: str) -> list[Path]:
    """The saved files that a killed command had yet to put at the end of a table."""
    names = json.loads(program.call("vet", [results, table], {"uncopied": True}, progress=False))
    return [results / name for name in names]


def tail_of(folder: Path) -> bytes | None:
    with suppress(OSError):
        return (folder / TAIL).read_bytes() if (folder / TAIL).is_file() else None
    return None


def index_of(results: Path) -> dict[str, Any]:
    """The program makes one in memory for a folder that has none, and refuses one of a later version."""
    with suppress(OSError, ValueError, TypeError):
        saved = dict(json.loads((results / INDEX).read_bytes())) if (results / INDEX).is_file() else {}
        if saved.get("format") == 1 and saved.keys() >= {"inherited", "names", "files"}:
            return saved
    return dict(json.loads(program.call("vet", [results], {"index": True}, progress=False)))


def versions(results: Path) -> dict[Path, list[dict[str, int]]]:
    """Of each file that the index lists. A part of an earlier build has none."""
    return {results / name: known for name, known in index_of(results)["files"].items()}


def proved(results: Path) -> set[Path]:
    """The files that have checksums."""
    return {file for file, known in versions(results).items() if known}


def check_digest(run: Path, table: str, rows: int, files: list[Path]) -> None:
    """Has the program check a finished run for which no checksums were listed."""
    if not proved(run) >= set(files):
        check_digest_when(run, table, rows, tuple(map(stamp, files)))


@lru_cache
def check_digest_when(run: Path, table: str, rows: int, _stamps: tuple[Stamp, ...]) -> None:
    # It refuses the folder of a model that only another program has.
    with suppress(BadInput):
        program.call("follow", [run], {"table": table, "from": rows}, progress=False)


def vet(run: Path, table: str, files: list[Path]) -> None:
    """Refuses an unfinished run's files that have no checksums, unless the program can prove them in another way."""
    if not proved(run) >= set(files):
        vet_when(run, table, tuple(map(stamp, files)))


@lru_cache
def vet_when(run: Path, table: str, _stamps: tuple[Stamp, ...]) -> None:
    program.call("vet", [run, table], {}, progress=False)


def stamp(file: Path) -> Stamp:
    """It differs once the file has been touched."""
    status = file.stat()
    return status.st_ino, status.st_size, status.st_ctime_ns


def checksum(file: Path) -> tuple[int, int] | None:
    try:
        return checksum_when(file, stamp(file))
    except FileNotFoundError:
        return None


@lru_cache(maxsize=1 << 16)
def checksum_when(file: Path, _stamp: Stamp) -> tuple[int, int]:
    crc, length = 0, 0
    with file.open("rb") as stream:
        while block := stream.read(1 << 20):
            crc, length = zlib.crc32(block, crc), length + len(block)
    return crc, length


def part_name(index: int) -> str:
    return f"part-{index:06}.parquet"
