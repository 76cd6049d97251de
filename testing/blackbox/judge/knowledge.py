"""What a history shows that clients knew, and when."""

import math
from bisect import bisect_left
from itertools import accumulate

READERS_OF_DISKS = ("salvage", "the results folder")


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


def rows_offered(entry):
    """By a status, or by a list of one table's parts."""
    return {entry.table: rows_listed(entry)} if entry.kind == "parts" else rows_told(entry)


def gvt_shown(entry, oracle):
    """The GVT that an answer names, or else the least that its rows imply."""
    if entry.answer["published_gvt"] is not None:
        return entry.answer["published_gvt"]
    return max((oracle.time_after(table, rows) for table, rows in rows_offered(entry).items()), default=0)


def highest_before(entries, value):
    """Returns a function from a moment to the highest value among the entries that had ended by then."""
    ends = [entry.ended for entry in entries]
    highest = list(accumulate(map(value, entries), max, initial=0))
    return lambda moment: highest[bisect_left(ends, moment)]


def gvt_of_rows(entries):
    """Returns a function from a moment to the least GVT that lies past all the rows that had been read by then."""
    return highest_before([entry for entry in entries if entry.rows], lambda entry: entry.latest + 1)


def gvt_known(history, oracle):
    """What clients knew of the published GVT: they had been told it, or been given or told of a row from below it.

    A salvaged row proves nothing, since a manifest is on the disks before it is published.
    """
    gvts = {id(entry): gvt or 0 for entry, gvt in gvts_told(history)}
    told = highest_before([entry for entry, _ in gvts_told(history)], lambda entry: gvts[id(entry)])
    shown = highest_before(answers(history), lambda entry: gvt_shown(entry, oracle))
    given = gvt_of_rows(entry for entry in history("rows", "part") if entry.client != "salvage")
    return lambda moment: max(told(moment), shown(moment), given(moment))


def gvt_offered(history, oracle, since, until):
    """The furthest that agents went between two moments, in statuses, in lists of parts and in the rows that they gave."""

    def meanwhile(entries):
        return [entry for entry in entries if since < entry.began and entry.ended < until]

    given = [e for e in meanwhile(history("rows", "part")) if e.rows and e.client not in READERS_OF_DISKS]
    return max([0, *(gvt_shown(e, oracle) for e in meanwhile(answers(history))), *(e.latest + 1 for e in given)])


def was_record_lost(history, moment):
    return any(loss.began < moment for loss in history("record lost"))


def fresh_starts(history):
    """Each `resume --recompute` of a run that was catching up. With a GVT to keep to, even that withdraws nothing."""
    withheld = min((entry.ended for entry, gvt in gvts_told(history) if gvt is None), default=math.inf)
    return [entry for entry in history("resumed") if entry.recomputes and entry.ended > withheld]


def setbacks(history):
    """The events after which fewer rows may be on offer."""
    return sorted(history("record lost") + fresh_starts(history), key=lambda entry: entry.ended)


def between(events, entries):
    """Groups the requests that no event can have come between."""
    for since, until in zip([0, *(event.ended for event in events)], [*(event.began for event in events), math.inf]):
        yield [entry for entry in entries if since < entry.began and entry.ended < until]


def runs_known(history):
    """For each run, the moment at which a client first heard that the cluster had it."""
    heard = [(entry.ended, entry.run) for entry in history("accepted")]
    heard += [(entry.ended, run["run"]) for entry in history("list") for run in entry.runs]
    return {run: moment for moment, run in sorted(heard, reverse=True)}


def may_be_harmed(history, entry):
    """Whether an answer goes no further than a checkpoint from which the rig had by then taken every copy of a piece."""
    harms = (harm for harm in history("harm") if harm.began < entry.ended)
    return any(all(rows <= harm.rows[table] for table, rows in rows_offered(entry).items()) for harm in harms)


def withdrawn_offers(history, oracle):
    """Returns a test for answers from the time in which a new record offered a harmed checkpoint, before it went back."""
    events, spans = setbacks(history), []
    for event, statuses in zip(events, list(between(events, answers(history, "status")))[1:]):
        change = next((entry for entry in statuses if rows_told(entry) != rows_told(statuses[0])), None)
        is_fall = change and gvt_shown(change, oracle) < gvt_shown(statuses[0], oracle)
        if event.kind == "record lost" and is_fall and may_be_harmed(history, statuses[0]):
            spans.append((event.ended, change))

    def is_withdrawn(entry):
        return may_be_harmed(history, entry) and any(
            since < entry.began <= change.ended and gvt_shown(entry, oracle) > gvt_shown(change, oracle)
            for since, change in spans
        )

    return is_withdrawn


def rows_made_again(history, oracle, salvage):
    """If the furthest manifest is still one whose pieces the rig destroyed, the whole parts that `--recompute` has offered since."""
    furthest = salvage.furthest["rows"] if salvage.furthest else None
    harmed = min((harm.began for harm in history("harm") if harm.rows == furthest), default=math.inf)
    if starts := [start.ended for start in fresh_starts(history) if harmed < start.began and start.ended < salvage.began]:
        offers = [rows_told(e) for e in answers(history, "status") if starts[0] < e.began and e.ended < salvage.began]
        # A new record offers the harmed checkpoint, until it finds that incomplete.
        remade = [offer for offer in offers if offer and offer != furthest]
        return {table: oracle.in_whole_parts(table, max((it[table] for it in remade), default=0)) for table in furthest}


def first_submissions(history):
    """For each run that was new when it was submitted through the API, the moment of the first try."""
    asked = {entry.run: entry.began for entry in sorted(history("submission"), key=lambda entry: -entry.began)}
    known = runs_known(history)
    return {run: moment for run, moment in asked.items() if moment < known.get(run, math.inf)}


def deletions_asked(history):
    """For each run, when someone first asked for a deletion that may have been made. A study deletes its own runs."""
    asked = [(e.began, e.run) for e in history("deletion") if e.is_over and e.status in (None, 204, 503)]
    asked += [(study.began, run["id"]) for study in history("study", "outputs") for run in study.runs if run["place"] == "discarded"]
    # A comparison also moves some to its folder. Those that it has adopted are its study's.
    for entry in history("outputs"):
        asked += [(entry.began, run["id"]) for run in entry.runs if "folder" in run["place"] and "adopted" not in run["name"]]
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
