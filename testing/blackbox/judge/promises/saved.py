"""Saved results stay saved."""

import math
from itertools import accumulate, combinations

from ..knowledge import READERS_OF_DISKS, answers, gvt_known, gvt_of_rows, may_be_harmed, rows_made_again


def exactly_the_saved_whole_parts_are_listed(history, oracle):
    """A part that ends with the last saved row may still be growing, until the run has finished."""
    for entry in answers(history, "parts"):
        edges = list(accumulate((rows for _, _, rows, _ in entry.answer["parts"]), initial=0))
        yield [first_row for _, first_row, _, _ in entry.answer["parts"]] == edges[:-1], entry
        if (gvt := entry.answer["published_gvt"]) is not None:
            saved = oracle.rows_before(entry.table, gvt)
            whole = saved if entry.answer["state"] == "finished" else oracle.in_whole_parts(entry.table, saved)
            yield whole <= edges[-1] <= saved, entry


def parts_follow_from_the_scenario_alone(history, oracle):
    """So each is the sequential run's, whatever the history, the checkpoints and the workers."""
    right = {(table, part["name"]): part for table, parts in oracle.parts.items() for part in parts}
    for entry in history("part"):
        if entry.name.startswith("part-"):
            yield entry.content == right.get((entry.table, entry.name), {}).get("content"), entry
        else:
            yield entry.name == "tail.parquet" and entry.client in READERS_OF_DISKS, entry
    for entry in answers(history, "parts"):
        brief = [[part[key] for key in ("name", "first_row", "rows", "bytes")] for part in oracle.parts[entry.table]]
        yield entry.answer["parts"] == brief[: len(entry.answer["parts"])], entry


def parts_never_change(history, oracle):
    first = {}
    for entry in history("part"):
        if entry.name.startswith("part-"):
            original = first.setdefault((entry.table, entry.name), entry)
            yield entry.content == original.content, (original, entry)
    for entry in answers(history, "parts"):
        yield (
            all(first.setdefault((entry.table, n), part) == part for n, part in enumerate(entry.answer["parts"])),
            entry,
        )


def saved_parts_are_on_two_machines(history, oracle):
    """By the cluster's own account, except in a checkpoint that the rig has harmed, until that has been mended."""
    losses = [
        (doom.ended, min((entry.ended for entry in history("copies") if entry.began > doom.ended), default=math.inf))
        for doom in history("doom")
        if doom.pieces == "lost"
    ]
    for entry in answers(history, "parts"):
        is_unmended = any(lost <= entry.ended and entry.began <= mended for lost, mended in losses)
        if entry.answer["parts"] and not (is_unmended and may_be_harmed(history, entry)):
            yield entry.fewest_holders >= 2, entry


def salvage_names_the_gvt_of_its_rows(history, oracle):
    """Other promises ask less of a salvage that names a low GVT, so its word is held to the oracle and to what it gave."""
    for entry in history("salvage", "manifest search"):
        if entry.kind == "salvage" and not entry.furthest:
            yield entry.exit_code == 3 and not any(entry.rows.values()), entry
        if entry.furthest:
            right = {table: oracle.rows_before(table, entry.furthest["salvaged_gvt"]) for table in oracle.tables}
            yield entry.furthest["rows"] == right, entry
            if entry.kind == "salvage":
                yield all(rows <= right[table] for table, rows in entry.rows.items()), entry
                yield entry.exit_code == (0 if entry.rows == right else 3), entry


def saved_rows_outlive_any_one_disk(history, oracle):
    """So do rows that were only salvaged before, if their manifest is found: it is written after the copies of its pieces."""
    known = gvt_known(history, oracle)
    salvaged = gvt_of_rows(entry for entry in history("part") if entry.client == "salvage")
    for entry in history("salvage"):
        found = entry.furthest["salvaged_gvt"] if entry.furthest else 0
        gvt = max(known(entry.began), min(salvaged(entry.began), found))
        owed = rows_made_again(history, oracle, entry) or {table: oracle.rows_before(table, gvt) for table in entry.rows}
        yield all(rows >= owed[table] for table, rows in entry.rows.items()), (owed, entry)
        # What the rig spared of a checkpoint that it harmed is still owed, until it damages another disk.
        for spared in history("spared"):
            if entry.disks_damaged_at < spared.began and spared.ended < entry.began:
                yield all(entry.found[table] >= rows for table, rows in spared.found.items()), (spared, entry)


def no_saved_row_leaves_an_intact_disk(history, oracle):
    """Unless it has moved: then the loss of no single disk may take it."""
    for before, after in combinations(history("survey"), 2):
        for disk, tables in before.alone.items():
            for table, rows in tables.items():
                safe = min(others[table] for others in after.without.values())
                yield max(after.alone[disk][table], safe) >= rows, (disk, before, after)


def lost_copies_are_made_again(history, oracle):
    for entry in history("copies"):
        yield not entry.short, entry


def other_runs_keep_their_results(history, oracle):
    seeds = {entry.run: entry.seed for entry in reversed(history("accepted"))}
    right = {entry.seed: entry.values for entry in history("small oracle")}
    for entry in history("small run"):
        yield entry.values == right.get(seeds[entry.run]), entry
    cancelled, finished = {entry.run: entry.began for entry in reversed(history("cancellation"))}, {}
    for entry in answers(history, "lookup"):
        may_have_stopped = cancelled.get(entry.run, math.inf) < entry.ended and entry.answer["state"] == "stopped"
        if entry.run in finished or entry.answer["state"] not in ("queued", "running") and not may_have_stopped:
            yield entry.answer["state"] == "finished" and finished.setdefault(entry.run, entry.answer) == entry.answer, entry
