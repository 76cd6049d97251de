"""Rows are too many to write down, so the history holds their position and a fingerprint of their values."""

import hashlib

import pyarrow as pa
import pyarrow.parquet as pq


def fingerprint(rows):
    """A hash of the names, types and values of a table or batch, however it is chunked."""
    digest = hashlib.sha1()
    for field, column in zip(rows.schema, rows.columns):
        digest.update(f"{field.name}:{field.type}".encode())
        if field.type == pa.bool_():
            column = column.cast(pa.uint8())
        width = column.type.bit_width // 8
        for chunk in getattr(column, "chunks", [column]):
            if len(chunk):
                digest.update(chunk.buffers()[1].slice(chunk.offset * width, len(chunk) * width))
    return digest.hexdigest()


def describe(rows, first_row):
    latest = rows["time"][-1].as_py() if rows.num_rows else None
    return {"first_row": first_row, "rows": rows.num_rows, "values": fingerprint(rows), "latest": latest}


def describe_part(content, first_row):
    try:
        rows = pq.ParquetFile(pa.BufferReader(content)).read(use_threads=False)
        facts = describe(rows, first_row)
    except (OSError, pa.ArrowException) as error:
        facts = {"first_row": first_row, "rows": 0, "values": f"unreadable: {error}", "latest": None}
    return {**facts, "bytes": len(content), "content": hashlib.sha1(content).hexdigest()}


def describe_folder(folder):
    """Every Parquet file in a table's folder, with the position that it has when they are read in name order."""
    row = 0
    for path in sorted(folder.glob("*.parquet")):
        facts = describe_part(path.read_bytes(), row)
        row += facts["rows"]
        yield {"name": path.name, **facts}
