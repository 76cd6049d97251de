"""A table's Parquet files, held to what its folder's record says of them."""

import os
import re
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet

TAIL = "tail.parquet"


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
    if rows is not None and (found < rows or (is_finished and found > rows)):
        # A tail that does not follow the last part must not be joined to it.
        return [file for file in files if file.name != TAIL], f"{folder} has {found:,} rows, and not {rows:,}"
    return files, None


def part_name(index: int) -> str:
    return f"part-{index:06}.parquet"
