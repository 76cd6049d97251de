"""A table's Parquet files, held to what its folder's record says of them."""

import fcntl
import os
import re
import zlib
from contextlib import suppress
from functools import lru_cache
from itertools import accumulate
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet

from . import program
from .errors import BadInput, TidewarpError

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
    # The parts of a finished run can be held to its digest instead.
    if changed := first_changed(folder.parent, files, lists_all=not is_finished):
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
    written = checksums(files[0].parent.parent)
    if written.keys() >= set(files):
        return False
    ends = accumulate(pyarrow.parquet.read_metadata(file).num_rows for file in files)
    return any(end > rows and file not in written for file, end in zip(files, ends, strict=True))


def first_changed(results: Path, files: list[Path], lists_all: bool = False) -> Path | None:
    """The first file whose checksum is none of those that were listed for it. Earlier builds listed none."""
    has_marks = (results / ".made").exists()
    if not has_marks and not (results / CHECKSUMS).is_file():
        return None
    # The files are read first, since a command adds to the list before it replaces one.
    found = {file: checksum(file) for file in files}
    written = checksums(results)
    for file, sums in found.items():
        # Each is listed before it is named.
        needs_line = has_marks and (file.name == TAIL or (lists_all and bool(written)))
        if sums and (file in written or needs_line) and sums not in written.get(file, ()):
            return file
    return None


def parts_before(tail: Path) -> int | None:
    """How many parts a tail was written to follow. Earlier builds did not say."""
    sums = checksum(tail)
    for file, known in checksums(tail.parent.parent).items():
        if sums in known and (found := re.fullmatch(rf"{re.escape(str(tail))} after (\d+)", str(file))):
            return int(found[1])
    return None


def lacking(folder: Path, files: list[Path]) -> Path | None:
    """The file that was saved after these, if the folder's command has been killed and the file is not there."""
    written, parts = checksums(folder.parent), sum(file.name != TAIL for file in files)
    part, tail = folder / part_name(parts), folder / TAIL
    saved = part if part in written else tail if folder / f"{TAIL} after {parts}" in written else None
    return saved if saved and not is_in_use(folder.parent) and not saved.exists() else None


def is_in_use(results: Path) -> bool:
    handle = os.open(results, os.O_RDONLY)
    try:
        fcntl.flock(handle, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    finally:
        os.close(handle)
    return False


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


def vet(run: Path, table: str, files: list[Path]) -> None:
    """Refuses an unfinished run's files that have no checksums, unless the program can prove them in another way."""
    if not checksums(run).keys() >= set(files):
        vet_when(run, table, tuple(map(stamp, files)))


@lru_cache
def vet_when(run: Path, table: str, _stamps: tuple[Stamp, ...]) -> None:
    program.call("vet", [run, table], {}, progress=False)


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
