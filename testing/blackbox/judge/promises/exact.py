"""The output is exact."""

from itertools import product

from ..knowledge import answers, gvt_shown, rows_told


def rows_equal_the_sequential_runs(history, oracle):
    """The comparison is by position, so it also finds gaps, duplicates and disorder."""
    for entry in history("rows", "part"):
        yield entry.values == oracle.values(entry.table, entry.first_row, entry.rows), entry


def finished_results_are_whole(history, oracle):
    same = ("state", "published_gvt", "digest", "event_digest", "events_committed", "model")
    for entry in history("results"):
        if entry.exit_code == 0:
            yield entry.summary and all(entry.summary[key] == oracle.summary[key] for key in same), entry
            yield all(rows == oracle.rows(table) for table, rows in entry.rows.items()), (entry.rows, entry)
            yield entry.files == {table: [part["name"] for part in parts] for table, parts in oracle.parts.items()}, entry
    for entry in answers(history, "status"):
        if entry.answer["state"] == "finished" and "digest" in entry.answer:
            yield all(entry.answer[key] == oracle.summary[key] for key in same[:-1]), entry


def a_finished_folder_holds_exactly_the_runs_rows(history, oracle):
    """Whatever befell it. A file that is none of the run's is set aside, and the user is told."""
    for entry in history("folder"):
        yield entry.exit_code == 0 and entry.files == oracle.parts, entry
        yield not entry.stray or entry.stray in entry.said, entry


def exactly_the_rows_below_the_gvt_are_saved(history, oracle):
    """If the GVT is withheld, there must still be one time at which all the tables are cut."""
    for entry in answers(history, "status"):
        if "tables" in entry.answer:
            gvt = gvt_shown(entry, oracle)
            yield rows_told(entry) == {table: oracle.rows_before(table, gvt) for table in oracle.tables}, entry


def a_comparison_has_one_verdict(history, oracle):
    """It and its study leave the sequential ones' figures and tables."""
    right = {entry.name: entry for entry in history("sequential outputs")}
    for entry in history("outputs"):
        yield entry.exit_code == 0, entry.said
        for name in entry.outputs.keys() | right[entry.name].outputs.keys():
            own, expected = (it.outputs.get(name) for it in (entry, right[entry.name]))
            yield own == expected, (entry.name, name, own, expected)


def a_study_has_one_digest(history, oracle):
    """So has each of its runs, and one that had finished before a `resume` is not made again."""
    for right, study in product(history("sequential study"), history("study")):
        yield study.exit_code == 0 and study.summary == right.summary, (right.summary, study)
        digests = [[(run["name"], run["digest"]) for run in entry.runs] for entry in (right, study)]
        yield digests[0] == digests[1], digests
        for killed in history("killed study"):
            yield [run["id"] for run in killed.runs] == [run["id"] for run in study.runs[: len(killed.runs)]], killed
