"""What a history shows that clients knew, and when."""

import math
from bisect import bisect_left
from itertools import accumulate


def answers(history, *kinds):
    return [entry for entry in history(*kinds or ("status", "parts")) if entry.status == 200]


def rows_told(entry):
    """The saved rows of each table, by a status. Nothing if it had no manifest to go by."""
    return {table["name"]: table["rows"] for table in entry.answer.get("tables", [])}


def rows_listed(entry):
    return sum(rows for _, _, rows, _ in entry.answer["parts"])


def gvts_told(history):
    """Every GVT that a client was told of the watched run, or None where it was withheld."""
    watched = {entry.run for entry in history("watching")}
    told = [(entry, entry.answer["published_gvt"]) for entry in answers(history)]
    told += [(e, run["published_gvt"]) for e in history("list") for run in e.runs if run["run"] in watched]
    return sorted(told, key=lambda pair: pair[0].ended)


def gvt_shown(entry, oracle):
    """The GVT that a status names, or else the least that its rows imply."""
    if entry.answer["published_gvt"] is not None:
        return entry.answer["published_gvt"]
    return max((oracle.time_after(table, rows) for table, rows in rows_told(entry).items()), default=0)


def highest_before(entries, value):
    """Returns a function from a moment to the highest value among the entries that had ended by then."""
    ends = [entry.ended for entry in entries]
    highest = list(accumulate(map(value, entries), max, initial=0))
    return lambda moment: highest[bisect_left(ends, moment)]


def gvt_known(history, oracle):
    """What clients knew of the published GVT: they had been told it, or been given or told of a row from below it."""
    gvts = {id(entry): gvt or 0 for entry, gvt in gvts_told(history)}
    told = highest_before([entry for entry, _ in gvts_told(history)], lambda entry: gvts[id(entry)])
    shown = highest_before(answers(history, "status"), lambda entry: gvt_shown(entry, oracle))
    given = highest_before([e for e in history("rows", "part") if e.rows], lambda entry: entry.latest + 1)
    return lambda moment: max(told(moment), shown(moment), given(moment))


def was_record_lost(history, moment):
    return any(loss.began < moment for loss in history("record lost"))


def between(events, entries):
    """Groups the requests that no event can have come between."""
    for since, until in zip([0, *(event.ended for event in events)], [*(event.began for event in events), math.inf]):
        yield [entry for entry in entries if since < entry.began and entry.ended < until]


def runs_known(history):
    """For each run, the moment at which a client first heard that the cluster had it."""
    heard = [(entry.ended, entry.run) for entry in history("accepted")]
    heard += [(entry.ended, run["run"]) for entry in history("list") for run in entry.runs]
    return {run: moment for moment, run in sorted(heard, reverse=True)}


def first_offers(history):
    """The spans in which a new record offered the furthest checkpoint found, which may yet have proved incomplete."""
    spans = []
    for loss, statuses in zip(history("record lost"), list(between(history("record lost"), answers(history, "status")))[1:]):
        if statuses and statuses[0].answer["published_gvt"] is None:
            changed = (entry.ended for entry in statuses if rows_told(entry) != rows_told(statuses[0]))
            spans.append((loss.ended, next(changed, statuses[-1].ended)))
    return lambda entry: any(since < entry.began <= until for since, until in spans)


def deletions_asked(history):
    """For each run, when someone first asked for a deletion that was not refused. A study deletes its own runs."""
    asked = [(entry.began, entry.run) for entry in history("deletion") if entry.status in (None, 204, 503)]
    asked += [(study.began, run["id"]) for study in history("study") for run in study.runs if run["place"] == "discarded"]
    return {run: moment for moment, run in sorted(asked, reverse=True)}


def stops(history):
    """Every way in which a client was told that the run had stopped, with the reason that it was given."""
    told = [(e, e.answer["reason"]) for e in answers(history) if e.answer["state"] == "stopped"]
    told += [(e, e.answer) for e in history("parts") if e.status == 410]
    told += [(e, e.detail) for e in history("stream") if e.ending == "stopped"]
    told += [(e, e.said) for e in history("follow") if e.exit_code != 0]
    return told + [(e, e.said) for e in history("results") if e.exit_code != 0 and not e.killed]


def dooms(history):
    """Each fault that justified a stop, with the stops that were heard of until the run was seen to run again."""
    for doom in history("doom"):
        end = min((entry.ended for entry in history("resumed") if entry.ended > doom.ended), default=math.inf)
        if told := [
            (entry, reason) for entry, reason in stops(history) if doom.ended <= entry.ended and entry.began <= end
        ]:
            yield doom, told
