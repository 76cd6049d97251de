"""A cluster remembers its runs, their order and their deletion."""

import math
from itertools import combinations, product

from ..knowledge import answers, between, deletions_asked, highest_before, runs_known


def no_run_is_left_out_in_silence(history, oracle):
    since, until = runs_known(history), deletions_asked(history)

    def must_know(entry, run):
        return since.get(run, math.inf) < entry.began and entry.ended < until.get(run, math.inf)

    for entry in answers(history, "list"):
        omitted = {run for run in since if must_know(entry, run)} - {run["run"] for run in entry.runs}
        yield entry.incomplete or not omitted, (omitted, entry)
    for entry in history("lookup"):
        if entry.status and must_know(entry, entry.run):
            yield entry.status in (200, 503), entry


def no_run_is_made_up(history, oracle):
    """A cluster may have had runs before the history began, which its first complete list shows."""
    lists = answers(history, "list")
    real = {entry.run for entry in history("accepted", "submission")}
    real |= {run["id"] for study in history("study", "outputs") for run in study.runs}
    real |= next(({run["run"] for run in entry.runs} for entry in lists if not entry.incomplete), set())
    for entry in lists:
        listed = [run["run"] for run in entry.runs]
        yield real >= set(listed) and len(listed) == len(set(listed)), entry
    for entry in answers(history, "lookup"):
        yield entry.run in real, entry


def an_unheard_host_is_admitted(history, oracle):
    for span in history("unheard"):
        for entry in history("list", "lookup"):
            if entry.status and span.began < entry.began and entry.ended < span.ended:
                if entry.kind == "list" and entry.status == 200:
                    yield all(host in (entry.incomplete or "") for host in span.hosts), (span.hosts, entry)
                else:
                    yield entry.status in (200, 503), (span.hosts, entry)


def a_list_is_doubted_only_after_the_record_is_lost(history, oracle):
    """Otherwise a cluster could excuse every omission."""
    for lists in between(history("record lost"), answers(history, "list")):
        was_complete = highest_before(lists, lambda entry: not entry.incomplete)
        for entry in lists:
            yield not (entry.incomplete and was_complete(entry.began)), entry


def one_disk_acknowledges_nothing(history, oracle):
    """A client that gave up waiting would not have shown that."""
    for entry in history("lone request"):
        yield entry.status in (410, 503), entry


def an_id_belongs_to_one_scenario(history, oracle):
    owners, until = {entry.run: entry for entry in reversed(history("accepted"))}, deletions_asked(history)
    for entry in history("submission"):
        owner = owners.get(entry.run)
        if entry.status not in (None, 503) and owner and owner.ended < entry.began:
            if entry.ended < until.get(entry.run, math.inf):
                yield entry.status == (204 if entry.seed == owner.seed else 409), entry


def runs_are_listed_oldest_first(history, oracle):
    """Of two runs, the older is the one that was acknowledged before the other was asked for.

    A run that only an unheard host knows of cannot be ordered against one that is submitted meanwhile.
    """
    asked = {entry.run: entry.began for entry in reversed(history("submission"))}
    acknowledged = {entry.run: entry.ended for entry in reversed(history("submission")) if entry.status == 204}
    submitted = acknowledged.keys() - {e.run for e in history("accepted") if e.ended < asked.get(e.run, math.inf)}
    unordered = {
        (run, span.hidden)
        for span, run in product(history("hidden run"), submitted)
        if span.began < asked[run] < span.ended
    }
    for entry in answers(history, "list"):
        pairs = set(combinations([run["run"] for run in entry.runs if run["run"] in submitted], 2)) - unordered
        yield not any(acknowledged[second] < asked[first] for first, second in pairs), entry


def queued_runs_take_their_turns(history, oracle):
    """Of runs of one size that each ask to run alone, none starts until all before it are over."""
    for queue in history("queue"):
        cancelled = {entry.run for entry in history("cancellation")}
        for entry in answers(history, "list"):
            states = {run["run"]: run["state"] for run in entry.runs}
            for first, second in combinations([run for run in queue.runs if run in states], 2):
                waits = states[second] == "queued" or second in cancelled and states[second] == "stopped"
                yield waits or states[first] in ("finished", "stopped"), (first, second, entry)


def only_a_run_that_is_over_can_be_deleted(history, oracle):
    """That a refusal costs the run nothing follows from the other promises, which go on holding for it."""
    for entry in history("deletion"):
        if entry.status not in (None, 503):
            yield entry.status == (204 if entry.is_over else 409), entry


def a_deleted_run_stays_deleted(history, oracle):
    """An old disk may show it only while the rig keeps away every machine that was told, and the list must say so."""
    since = {entry.run: entry.ended for entry in reversed(history("deletion")) if entry.status == 204}

    def is_deleted(entry, run):
        spans = (span for span in history("deletion hidden") if span.run == run)
        hidden = any(span.began < entry.ended and entry.began < span.ended for span in spans)
        return since.get(run, math.inf) < entry.began and not (hidden and getattr(entry, "incomplete", True))

    for entry in answers(history, "list"):
        if since:
            yield not any(is_deleted(entry, run["run"]) for run in entry.runs), entry
    for entry in history("lookup", "submission"):
        if entry.status and is_deleted(entry, entry.run):
            yield entry.status in (404 if entry.kind == "lookup" else 409, 503), entry


def a_deletion_frees_every_disk(history, oracle):
    for entry in history("leftovers"):
        yield not entry.files, entry


def a_study_leaves_only_its_last_four_runs(history, oracle):
    for study in history("study"):
        own = [run["id"] for run in study.runs]
        for entry in answers(history, "list"):
            if entry.began > study.ended and not entry.incomplete:
                yield {run["run"] for run in entry.runs} & set(own) == set(own[-4:]), (own, entry)
