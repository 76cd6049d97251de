"""What the storm's history must show. As in `promises/`, each function yields whether it held, and the evidence."""

import math
from collections import defaultdict

from .knowledge import highest_before


def by_run(entries):
    runs = defaultdict(list)
    for entry in entries:
        runs[entry.run].append(entry)
    return runs


def sightings(history):
    """Each run's answers, from lookups and from lists, with the entry that holds them."""
    runs = defaultdict(list)
    for entry in history("lookup", "calm lookup", "last lookup", "list"):
        for answer in entry.runs if entry.kind == "list" else [entry.answer] * (entry.status == 200):
            runs[answer["run"]].append((entry, answer))
    return runs


def first(entries, verb, after=0):
    return min((entry.began for entry in entries if entry.verb == verb and entry.began >= after), default=math.inf)


def may_be_unheard(history, order, entry):
    """The record has been lost since the order, and the storm has not yet let every machine be heard."""
    calm = max((it.ended for it in history("calm") if it.ended < entry.began), default=0)
    return any(max(order.began, calm) < loss.ended and loss.began < entry.ended for loss in history("record lost"))


def the_gvt_never_goes_backwards(history, oracles):
    for seen in sightings(history).values():
        gvts = {id(entry): answer["published_gvt"] for entry, answer in seen}
        known = highest_before([entry for entry, _ in seen], lambda entry: gvts[id(entry)] or 0)
        for entry, answer in seen:
            if answer["published_gvt"] is not None:
                yield answer["published_gvt"] >= known(entry.began), (known(entry.began), answer, entry.began)


def rows_equal_the_sequential_runs(history, oracles):
    for entry in history("rows"):
        yield entry.values == oracles[entry.seed].values("events", entry.first_row, entry.rows), entry
    for entry in history("stream"):
        if entry.ending == "complete":
            yield entry.next_row >= oracles[entry.seed].rows("events"), entry


def a_status_tells_of_the_rows_before_its_gvt(history, oracles):
    seeds = {entry.run: entry.seed for entry in history("seed")}
    for run, seen in sightings(history).items():
        oracle = oracles[seeds[run]]
        for _, answer in seen:
            if "tables" in answer and answer["published_gvt"] is not None:
                yield answer["tables"][0]["rows"] == oracle.rows_before("events", answer["published_gvt"]), answer
            if "digest" in answer and answer["state"] == "finished":
                yield all(answer[key] == oracle.summary[key] for key in ("digest", "event_digest")), answer


def no_run_is_forgotten(history, oracles):
    tries, lookups = by_run(history("ordering")), by_run(history("lookup", "calm lookup", "last lookup"))
    for run, orders in by_run(history("order")).items():
        if orders[0].status == 204:
            is_owed = lambda entry: orders[0].ended < entry.began and entry.ended < first(tries[run], "delete")
            for entry in filter(is_owed, lookups[run]):
                yield entry.status != 404, entry
            for entry in filter(is_owed, history("list")):
                yield entry.incomplete or any(it["run"] == run for it in entry.runs), (run, entry.began)
            for order in filter(is_owed, orders):
                # A repeated submission may be told that its run has stopped.
                yield order.status == 204 or (order.verb == "submit" and order.status == 410), order


def a_deleted_run_stays_deleted(history, oracles):
    seen = sightings(history)
    for order in history("order"):
        if order.verb == "delete" and order.status == 204:
            for entry, answer in seen[order.run]:
                if entry.began > order.ended:
                    is_listed_as_sure = entry.kind == "list" and not entry.incomplete
                    yield may_be_unheard(history, order, entry) and not is_listed_as_sure, (order, answer, entry.began)
            for entry in history("last lookup"):
                if entry.run == order.run:
                    yield entry.status == 404, entry


def a_cancel_holds_until_a_resumption(history, oracles):
    tries, seen, streams = by_run(history("ordering")), sightings(history), by_run(history("stream"))
    for order in history("order"):
        if order.verb == "cancel" and order.status == 204:
            end = first(tries[order.run], "resume", order.ended)
            is_bound = lambda it: order.ended < it.began and it.ended < end and not may_be_unheard(history, order, it)
            answers = [(entry, answer) for entry, answer in seen[order.run] if is_bound(entry)]
            for entry, answer in answers:
                yield answer["state"] in ("stopped", "finished"), (order, answer, entry.began)
            # A new record may find a later checkpoint than the last had published.
            if not any(order.began < loss.ended and loss.began < end for loss in history("record lost")):
                rows = {answer["tables"][0]["rows"] for _, answer in answers if "tables" in answer}
                yield len(rows) <= 1, ("a stopped run gained rows", order, rows)
                for entry in filter(is_bound, streams[order.run]):
                    if entry.ending == "stopped":
                        yield entry.next_row >= max(rows, default=0), entry


def a_run_stops_only_when_it_is_cancelled(history, oracles):
    """No fault lasts as long as the runs' patience or harms a disk, but a run may lose four coordinators in a row."""
    for run, seen in sightings(history).items():
        for reason in {answer["reason"] for _, answer in seen if answer["state"] == "stopped"}:
            is_upgraded = history("upgrade") and ("different build" in reason or "earlier release" in reason)
            yield "the owner says so" in reason or "coordinator" in reason or is_upgraded, (run, reason)


def a_resumption_holds_until_a_cancel(history, oracles):
    tries, lookups = by_run(history("ordering")), by_run(history("calm lookup"))
    for order in history("order"):
        if order.verb == "resume" and order.status == 204:
            end = first(tries[order.run], "cancel", order.ended)
            # A new record may prefer an earlier cancel, if the disks do not show which came last.
            end = min([end, *(loss.began for loss in history("record lost") if loss.ended > order.began)])
            for entry in lookups[order.run]:
                if order.ended < entry.began and entry.ended < end and entry.status == 200:
                    yield "the owner says so" not in (entry.answer["reason"] or ""), (order, entry)


def nothing_hangs_or_panics(history, oracles):
    for entry in history("log"):
        yield not entry.alarms, entry
    yield not history("trouble"), history("trouble")


PROMISES = [
    the_gvt_never_goes_backwards,
    rows_equal_the_sequential_runs,
    a_status_tells_of_the_rows_before_its_gvt,
    no_run_is_forgotten,
    a_deleted_run_stays_deleted,
    a_cancel_holds_until_a_resumption,
    a_resumption_holds_until_a_cancel,
    a_run_stops_only_when_it_is_cancelled,
    nothing_hangs_or_panics,
]
