"""Clients see rows in order of time, and the published GVT never goes back."""

import math
from collections import defaultdict
from itertools import product
from types import SimpleNamespace

import pyarrow.compute as pc

from ..knowledge import (
    answers,
    between,
    dooms,
    first_submissions,
    gvt_known,
    gvts_told,
    highest_before,
    rows_listed,
    rows_told,
    setbacks,
    was_record_lost,
    withdrawn_offers,
)


def rows_are_in_timestamp_order(history, oracle):
    for name, table in oracle.tables.items():
        yield pc.all(pc.less_equal(table["time"][:-1], table["time"][1:])).as_py(), name


def the_gvt_never_goes_backwards(history, oracle):
    known = gvt_known(history, oracle)
    for entry, gvt in gvts_told(history):
        if gvt is not None:
            yield gvt >= known(entry.began), (known(entry.began), entry)
    for doom, told in dooms(history):
        for entry, _ in told:
            if entry.kind == "results" and entry.summary and entry.summary["published_gvt"] is not None:
                yield entry.summary["published_gvt"] >= known(doom.began), (known(doom.began), entry)


def salvage_calls_no_gvt_published(history, oracle):
    """It cannot know, and agents may name an earlier one afterwards."""
    for entry in history("salvage", "manifest search"):
        if entry.furthest:
            yield entry.furthest["published_gvt"] is None, entry


def no_other_runs_gvt_goes_backwards(history, oracle):
    """A run may name none if the record was lost in its lifetime, or it was submitted while the list was incomplete."""
    lists, asked = answers(history, "list"), first_submissions(history)
    doubted = min((entry.began for entry in lists if entry.incomplete), default=math.inf)
    last_complete = highest_before(lists, lambda entry: 0 if entry.incomplete else entry.began)

    def may_withhold(run, moment):
        if sure_at := last_complete(asked.get(run, 0)):
            return any(sure_at < loss.ended and loss.began < moment for loss in history("record lost"))
        return was_record_lost(history, moment) or doubted < moment

    told = defaultdict(list)
    for entry in answers(history, "list", "lookup"):
        for run in entry.runs if entry.kind == "list" else [entry.answer]:
            if run["published_gvt"] is None:
                yield may_withhold(run["run"], entry.ended), (run, entry)
            else:
                told[run["run"]].append(SimpleNamespace(began=entry.began, ended=entry.ended, **run))
    for entries in told.values():
        known = highest_before(entries, lambda entry: entry.published_gvt)
        for entry in entries:
            yield entry.published_gvt >= known(entry.began), entry


def the_gvt_is_withheld_only_while_catching_up(history, oracle):
    """That takes the loss of the record while the run is known, and lasts until the run has finished."""
    told = gvts_told(history)
    withheld = min((entry.ended for entry, gvt in told if gvt is None), default=math.inf)
    for entry, gvt in told:
        if gvt is None:
            yield was_record_lost(history, entry.ended), entry
        elif entry.began > withheld:
            yield gvt == oracle.summary["published_gvt"], entry
    for entry in history("results"):
        if entry.summary and entry.summary["published_gvt"] is None:
            yield was_record_lost(history, entry.ended), entry
    statuses = [(entry, entry.answer) for entry in answers(history, "status", "parts", "lookup")]
    for entry, status in statuses + [(entry, run) for entry in history("list") for run in entry.runs]:
        silent = status["published_gvt"] is None
        yield silent == status["catching_up"] and not (silent and status["state"] == "finished"), entry


def no_row_is_withdrawn_under_one_record(history, oracle):
    """This is what is left of the order of GVTs while they are withheld. Only `resume --recompute` may then go back, or a
    new record whose first offer was a checkpoint that the rig had harmed.
    """
    is_withdrawn = withdrawn_offers(history, oracle)
    for entries, table in product(between(setbacks(history), answers(history)), oracle.tables):
        statuses = [entry for entry in entries if table in rows_told(entry)]
        lists = [entry for entry in entries if entry.kind == "parts" and entry.table == table]
        counted = highest_before(statuses, lambda entry: 0 if is_withdrawn(entry) else rows_told(entry)[table])
        listed = highest_before(lists, lambda entry: 0 if is_withdrawn(entry) else rows_listed(entry))
        for entry in statuses:
            yield rows_told(entry)[table] >= max(counted(entry.began), listed(entry.began)), entry
        for entry in lists:
            yield rows_listed(entry) >= max(oracle.in_whole_parts(table, counted(entry.began)), listed(entry.began)), entry


def an_unsure_agent_says_503(history, oracle):
    """In particular, none denies the run, or calls it unfinished once another has called it finished."""
    finished = highest_before(answers(history), lambda entry: entry.answer["state"] == "finished")
    for entry in history("status", "parts"):
        if entry.status == 200:
            yield entry.answer["state"] == "finished" or not finished(entry.began), entry
        elif entry.kind == "parts" and entry.status == 410:
            # This claims that the manifest is lost, which another promise holds it to.
            yield not finished(entry.began), entry
        elif entry.status:
            yield entry.status == 503, entry
    for entry in history("list"):
        yield entry.status in (None, 200, 503), entry
    for entry in history("failed download"):
        yield entry.status in (None, 503), entry
    for entry in history("lookup"):
        yield entry.status in (None, 200, 404, 503), entry
    for entry in history("stream"):
        if isinstance(entry.ending, int):
            yield entry.ending == 503, entry


def a_clean_end_means_the_whole_table(history, oracle):
    ends = [e for e in history("stream") if e.ending == "complete"] + [e for e in history("follow") if e.exit_code == 0]
    for entry in ends:
        yield entry.next_row == oracle.rows(entry.table), entry
