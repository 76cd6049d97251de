"""Each promise as a function of a run's history. It yields, for every chance to break it, whether it held and the evidence.

docs/reference/guarantees.md says where each promise is made.
"""

import math
from bisect import bisect_left
from itertools import accumulate

import pyarrow.compute as pc

PROMISES = []


def promise(check):
    PROMISES.append(check)
    return check


def answers(history, *kinds):
    return [entry for entry in history(*kinds or ("status", "parts")) if entry.status == 200]


def highest_before(entries, value):
    """Returns a function from a moment to the highest value among the entries that had ended by then."""
    ends = [entry.ended for entry in entries]
    highest = list(accumulate(map(value, entries), max, initial=0))
    return lambda moment: highest[bisect_left(ends, moment)]


def gvt_known(history):
    """What clients knew of the published GVT: they had been told it, or had been given a row from below it."""
    told = highest_before(answers(history), lambda entry: entry.answer["published_gvt"])
    given = highest_before([e for e in history("rows", "part") if e.rows], lambda entry: entry.latest + 1)
    return lambda moment: max(told(moment), given(moment))


def stops(history):
    """Every way in which a client was told that the run had stopped, with the reason that it was given."""
    told = [(e, e.answer["reason"]) for e in answers(history) if e.answer["state"] == "stopped"]
    told += [(e, e.detail) for e in history("stream") if e.ending == "stopped"]
    return told + [(e, e.said) for e in history("follow", "results") if e.exit_code != 0]


def dooms(history):
    """Each fault that justified a stop, with the stops that were heard of until the run was seen to run again."""
    for doom in history("doom"):
        end = min((entry.ended for entry in history("resumed") if entry.ended > doom.ended), default=math.inf)
        if told := [
            (entry, reason) for entry, reason in stops(history) if doom.ended <= entry.ended and entry.began <= end
        ]:
            yield doom, told


@promise
def rows_equal_the_sequential_runs(history, oracle):
    """The comparison is by position, so it also finds gaps, duplicates and disorder."""
    for entry in history("rows", "part"):
        yield entry.values == oracle.values(entry.table, entry.first_row, entry.rows), entry


@promise
def rows_are_in_timestamp_order(history, oracle):
    for name, table in oracle.tables.items():
        yield pc.all(pc.less_equal(table["time"][:-1], table["time"][1:])).as_py(), name


@promise
def finished_results_are_whole(history, oracle):
    same = ("state", "published_gvt", "digest", "event_digest", "events_committed", "model")
    for entry in history("results"):
        if entry.exit_code == 0:
            yield entry.summary and all(entry.summary[key] == oracle.summary[key] for key in same), entry
            yield all(rows == oracle.rows(table) for table, rows in entry.rows.items()), entry


@promise
def exactly_the_rows_below_the_gvt_are_saved(history, oracle):
    for entry in answers(history, "status"):
        gvt = entry.answer["published_gvt"]
        yield all(table["rows"] == oracle.rows_before(table["name"], gvt) for table in entry.answer["tables"]), entry
    for entry in answers(history, "parts"):
        edges = list(accumulate((rows for _, _, rows, _ in entry.answer["parts"]), initial=0))
        in_turn = [first_row for _, first_row, _, _ in entry.answer["parts"]] == edges[:-1]
        yield in_turn and edges[-1] == oracle.rows_before(entry.table, entry.answer["published_gvt"]), entry


@promise
def parts_never_change(history, oracle):
    first = {}
    for entry in history("part"):
        original = first.setdefault((entry.table, entry.name), entry)
        yield entry.content == original.content, (original, entry)
    for entry in answers(history, "parts"):
        yield (
            all(first.setdefault((entry.table, n), part) == part for n, part in enumerate(entry.answer["parts"])),
            entry,
        )


@promise
def saved_parts_are_on_two_machines(history, oracle):
    """By the cluster's own account, and until a fault takes every copy of something."""
    loss = min((doom.ended for doom in history("doom") if not doom.keeps_pieces), default=math.inf)
    for entry in answers(history, "parts"):
        if entry.answer["parts"] and entry.ended < loss:
            yield entry.fewest_holders >= 2, entry


@promise
def saved_rows_outlive_any_one_disk(history, oracle):
    known = gvt_known(history)
    for entry in history("salvage"):
        gvt = known(entry.began)
        yield all(rows >= oracle.rows_before(table, gvt) for table, rows in entry.rows.items()), (gvt, entry)


@promise
def lost_copies_are_made_again(history, oracle):
    for entry in history("copies"):
        yield not entry.short, entry


@promise
def the_gvt_never_goes_backwards(history, oracle):
    known = gvt_known(history)
    for entry in answers(history):
        yield entry.answer["published_gvt"] >= known(entry.began), (known(entry.began), entry)


@promise
def an_unsure_agent_says_503(history, oracle):
    """In particular, none denies the run, or calls it unfinished once another has called it finished."""
    finished = highest_before(answers(history), lambda entry: entry.answer["state"] == "finished")
    for entry in history("status", "parts"):
        if entry.status == 200:
            yield entry.answer["state"] == "finished" or not finished(entry.began), entry
        elif entry.status:
            yield entry.status == 503, entry
    for entry in history("stream"):
        if isinstance(entry.ending, int):
            yield entry.ending == 503, entry


@promise
def a_clean_end_means_the_whole_table(history, oracle):
    ends = [e for e in history("stream") if e.ending == "complete"] + [e for e in history("follow") if e.exit_code == 0]
    for entry in ends:
        yield entry.next_row == oracle.rows(entry.table), entry


@promise
def runs_recover_unless_they_cannot(history, oracle):
    justified = {id(entry) for _, told in dooms(history) for entry, _ in told}
    for entry, _ in stops(history):
        yield id(entry) in justified, entry
    results = history("results")
    yield results and results[-1].exit_code == 0, ("the run did not finish", results[-1:])
    for entry in history("trouble"):
        yield False, entry.what


@promise
def a_stop_is_loud_and_says_why(history, oracle):
    for doom, told in dooms(history):
        kinds = {entry.kind for entry, _ in told}
        yield kinds >= {"status", "stream", "follow", "results"}, (f"only {kinds} were told", doom)
        for entry, reason in told:
            yield reason and getattr(entry, "exit_code", 3) == 3, entry
        results = [entry for entry, _ in told if entry.kind == "results"]
        for entry in results[:1]:
            summary = entry.summary or {}
            named = all(name in (summary.get("reason") or "") for name in doom.names)
            yield summary.get("state") == "stopped" and named, (doom.names, entry)


@promise
def a_stop_withholds_no_saved_row(history, oracle):
    known = gvt_known(history)
    for doom, told in dooms(history):
        for entry, _ in told:
            if doom.keeps_pieces and entry.kind in ("stream", "follow"):
                yield entry.next_row >= oracle.rows_before(entry.table, known(doom.began)), entry


@promise
def commands_exit_as_documented(history, oracle):
    for entry in history("command"):
        if hasattr(entry, "expected"):
            yield entry.exit_code == entry.expected, entry


@promise
def strangers_get_nothing(history, oracle):
    for entry in history("intrusion"):
        if entry.offer == "no TLS":
            yield entry.status is None or entry.status >= 400, entry
        elif entry.status:
            yield entry.status == 401, entry
