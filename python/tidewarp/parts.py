"""A table's Parquet files, held to what its folder's record says of them."""

import os
import re
import zlib
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet

from . import program
from .errors import BadInput

Stamp = tuple[int, int, int]

TAIL = "tail.parquet"
CHECKSUMS = ".tidewarp-checksums"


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
    if changed := first_changed(folder.parent, files):
        return files[: files.index(changed)], f"{changed} is not as it was written"
    if rows is not None and (found < rows or (is_finished and found > rows)):
        # A tail that does not follow the last part must not be joined to it.
        return [file for file in files if file.name != TAIL], f"{folder} has {found:,} rows, and not {rows:,}"
    return files, None


def first_changed(results: Path, files: list[Path]) -> Path | None:
    """The first file whose checksum is none of those that were listed for it. Earlier builds listed none."""
    has_marks = (results / ".made").exists()
    if not has_marks and not (results / CHECKSUMS).is_file():
        return None
    # The files are read first, since a command adds to the list before it replaces one.
    found = {file: checksum(file) for file in files}
    written = checksums(results)
    for file, sums in found.items():
        # A tail is never there without its line.
        if sums and (file in written or (file.name == TAIL and has_marks)) and sums not in written.get(file, ()):
            return file
    return None


def checksums(results: Path) -> dict[Path, set[str]]:
    """Those of every version of each file that was written."""
    text = (results / CHECKSUMS).read_text("utf-8", "replace") if (results / CHECKSUMS).is_file() else ""
    written: dict[Path, set[str]] = {}
    for sums, name in re.findall(r"(?m)^(\w{8} \d+) (.+)$", text):
        written.setdefault(results / name, set()).add(sums)
    return written


def check_digest(run: Path, table: str, rows: int, files: list[Path]) -> None:
    """Has the program check a finished run for which no checksums were listed."""
    if not checksums(run).keys() >= set(files):
        check_digest_when(run, table, rows, tuple(map(stamp, files)))


@lru_cache
def check_digest_when(run: Path, table: str, rows: int, _stamps: tuple[Stamp, ...]) -> None:
    # It refuses the folder of a model that only another program has.
    with suppress(BadInput):
        program.call("follow", [run], {"table": table, "from": rows}, progress=False)


def stamp(file: Path) -> Stamp:
    """It differs once the file has been touched."""
    status = file.stat()
    return status.st_ino, status.st_size, status.st_ctime_ns


def checksum(file: Path) -> str | None:
    try:
        return checksum_when(file, stamp(file))
    except FileNotFoundError:
        return None


@lru_cache(maxsize=1 << 16)
def checksum_when(file: Path, _stamp: Stamp) -> str:
    crc, length = 0, 0
    with file.open("rb") as stream:
        while block := stream.read(1 << 20):
            crc, length = zlib.crc32(block, crc), length + len(block)
    return f"{crc:08x} {length}"


def part_name(index: int) -> str:
    return f"part-{index:06}.parquet"
