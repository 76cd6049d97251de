"""Each promise as a function of a run's history. It yields, for every chance to break it, whether it held and the evidence.

docs/reference/guarantees.md says where each promise is made.
"""

import math
from bisect import bisect_left
from itertools import accumulate, combinations

import pyarrow.compute as pc

PROMISES = []


def promise(check):
    PROMISES.append(check)
    return check


def answers(history, *kinds):
    return [entry for entry in history(*kinds or ("status", "parts")) if entry.status == 200]


def gvts_told(history):
    """Every GVT that a client was told of the watched run, or None where it was withheld."""
    watched = {entry.run for entry in history("watching")}
    told = [(entry, entry.answer["published_gvt"]) for entry in answers(history)]
    told += [(e, run["published_gvt"]) for e in history("list") for run in e.runs if run["run"] in watched]
    return sorted(told, key=lambda pair: pair[0].ended)


def highest_before(entries, value):
    """Returns a function from a moment to the highest value among the entries that had ended by then."""
    ends = [entry.ended for entry in entries]
    highest = list(accumulate(map(value, entries), max, initial=0))
    return lambda moment: highest[bisect_left(ends, moment)]


def gvt_known(history):
    """What clients knew of the published GVT: they had been told it, or had been given a row from below it."""
    gvts = {id(entry): gvt or 0 for entry, gvt in gvts_told(history)}
    told = highest_before([entry for entry, _ in gvts_told(history)], lambda entry: gvts[id(entry)])
    given = highest_before([e for e in history("rows", "part") if e.rows], lambda entry: entry.latest + 1)
    return lambda moment: max(told(moment), given(moment))


def runs_known(history):
    """For each run, the moment at which a client first heard that the cluster had it."""
    heard = [(entry.ended, entry.run) for entry in history("accepted")]
    heard += [(entry.ended, run["run"]) for entry in history("list") for run in entry.runs]
    return {run: moment for moment, run in sorted(heard, reverse=True)}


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
            yield all(rows == oracle.rows(table) for table, rows in entry.rows.items()), (entry.rows, entry)
            yield entry.files == {table: [part["name"] for part in parts] for table, parts in oracle.parts.items()}, entry


@promise
def a_finished_folder_holds_exactly_the_runs_rows(history, oracle):
    """Whatever befell it. A file that is none of the run's may be refused by name; any other harm must be mended."""
    for entry in history("folder"):
        if entry.exit_code == 0:
            yield entry.files == oracle.parts, entry
        else:
            yield entry.stray and entry.stray in entry.said, entry


@promise
def exactly_the_rows_below_the_gvt_are_saved(history, oracle):
    for entry in answers(history, "status"):
        if "tables" not in entry.answer:
            yield entry.answer["state"] == "stopped" and "manifest" in entry.answer["reason"], entry
        elif (gvt := entry.answer["published_gvt"]) is not None:
            yield all(table["rows"] == oracle.rows_before(table["name"], gvt) for table in entry.answer["tables"]), entry


@promise
def exactly_the_saved_whole_parts_are_listed(history, oracle):
    """A part that ends with the last saved row may still be growing, until the run has finished."""
    for entry in answers(history, "parts"):
        edges = list(accumulate((rows for _, _, rows, _ in entry.answer["parts"]), initial=0))
        yield [first_row for _, first_row, _, _ in entry.answer["parts"]] == edges[:-1], entry
        if (gvt := entry.answer["published_gvt"]) is not None:
            saved = oracle.rows_before(entry.table, gvt)
            whole = max((part["first_row"] for part in oracle.parts[entry.table] if part["first_row"] < saved), default=0)
            yield (saved if entry.answer["state"] == "finished" else whole) <= edges[-1] <= saved, entry


@promise
def parts_follow_from_the_scenario_alone(history, oracle):
    """So each is the sequential run's, whatever the history, the checkpoints and the workers."""
    right = {(table, part["name"]): part for table, parts in oracle.parts.items() for part in parts}
    for entry in history("part"):
        if entry.name.startswith("part-"):
            yield entry.content == right.get((entry.table, entry.name), {}).get("content"), entry
        else:
            yield entry.name == "tail.parquet" and entry.client in ("salvage", "the results folder"), entry
    for entry in answers(history, "parts"):
        brief = [[part[key] for key in ("name", "first_row", "rows", "bytes")] for part in oracle.parts[entry.table]]
        yield entry.answer["parts"] == brief[: len(entry.answer["parts"])], entry


@promise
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


@promise
def saved_parts_are_on_two_machines(history, oracle):
    """By the cluster's own account, except from a fault that takes every copy of something until it has been mended."""
    losses = [
        (doom.ended, min((entry.ended for entry in history("copies") if entry.began > doom.ended), default=math.inf))
        for doom in history("doom")
        if not doom.keeps_pieces
    ]
    for entry in answers(history, "parts"):
        if entry.answer["parts"] and not any(lost <= entry.ended and entry.began <= mended for lost, mended in losses):
            yield entry.fewest_holders >= 2, entry


@promise
def saved_rows_outlive_any_one_disk(history, oracle):
    known = gvt_known(history)
    for entry in history("salvage"):
        gvt = known(entry.began)
        yield all(rows >= oracle.rows_before(table, gvt) for table, rows in entry.rows.items()), (gvt, entry)


@promise
def no_saved_row_leaves_an_intact_disk(history, oracle):
    """Unless it has moved: then the loss of no single disk may take it."""
    for before, after in combinations(history("survey"), 2):
        for disk, tables in before.alone.items():
            for table, rows in tables.items():
                safe = min(others[table] for others in after.without.values())
                yield max(after.alone[disk][table], safe) >= rows, (disk, before, after)


@promise
def lost_copies_are_made_again(history, oracle):
    for entry in history("copies"):
        yield not entry.short, entry


@promise
def the_gvt_never_goes_backwards(history, oracle):
    known = gvt_known(history)
    for entry, gvt in gvts_told(history):
        if gvt is not None:
            yield gvt >= known(entry.began), (known(entry.began), entry)
    for doom, told in dooms(history):
        for entry, _ in told:
            if entry.kind == "results" and entry.summary and entry.summary["published_gvt"] is not None:
                yield entry.summary["published_gvt"] >= known(doom.began), (known(doom.began), entry)


@promise
def the_gvt_is_withheld_only_while_catching_up(history, oracle):
    """That takes a lost record, and lasts until the run has finished."""
    risks = history("etcd wiped") if history("operator's etcd") else history("fault", "doom")
    told = gvts_told(history)
    withheld = min((entry.ended for entry, gvt in told if gvt is None), default=math.inf)
    for entry, gvt in told:
        if gvt is None:
            yield risks and risks[0].ended < entry.ended, entry
        elif entry.began > withheld:
            yield gvt == oracle.summary["published_gvt"], entry
    for entry in answers(history, "status"):
        silent = entry.answer["published_gvt"] is None
        yield silent == entry.answer.get("catching_up", False), entry
        yield not (silent and entry.answer["state"] == "finished"), entry


@promise
def an_unsure_agent_says_503(history, oracle):
    """In particular, none denies the run, or calls it unfinished once another has called it finished."""
    finished = highest_before(answers(history), lambda entry: entry.answer["state"] == "finished")
    for entry in history("status", "parts"):
        if entry.status == 200:
            yield entry.answer["state"] == "finished" or not finished(entry.began), entry
        elif entry.kind == "parts" and entry.status == 410:
            # This tells of a stop, and must be justified like any other. Only the lack of a manifest may prevent a list.
            yield "manifest" in entry.answer and not finished(entry.began), entry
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
def a_stop_lasts_until_resume(history, oracle):
    resumes = [(e.began, e.ended) for e in history("command") if e.verb == "resume"]
    # A command is written down when it ends, which a failed story does not wait for.
    resumes += [(e.began, math.inf) for e in history("attending")[-1:] if e.verb == "resume"]
    since = [e.ended for e in answers(history) if e.answer["state"] == "stopped"] + [e.began for e in history("cancelled")]
    since.sort()
    for entry in answers(history):
        if earlier := bisect_left(since, entry.began):
            if not any(began < entry.ended and ended > since[earlier - 1] for began, ended in resumes):
                yield entry.answer["state"] == "stopped", entry


@promise
def a_stop_withholds_no_saved_row(history, oracle):
    known = gvt_known(history)
    for doom, told in dooms(history):
        for entry, _ in told:
            if doom.keeps_pieces and entry.kind in ("stream", "follow"):
                yield entry.next_row >= oracle.rows_before(entry.table, known(doom.began)), entry


@promise
def no_run_is_left_out_in_silence(history, oracle):
    since = runs_known(history)
    for entry in answers(history, "list"):
        omitted = {run for run, moment in since.items() if moment < entry.began} - {run["run"] for run in entry.runs}
        yield entry.incomplete or not omitted, (omitted, entry)
    for entry in history("lookup"):
        if entry.status and since.get(entry.run, math.inf) < entry.began:
            yield entry.status in (200, 503), entry


@promise
def no_run_is_made_up(history, oracle):
    """A cluster may have had runs before the history began, which its first complete list shows."""
    lists = answers(history, "list")
    real = {entry.run for entry in history("accepted", "submission")}
    real |= next(({run["run"] for run in entry.runs} for entry in lists if not entry.incomplete), set())
    for entry in lists:
        listed = [run["run"] for run in entry.runs]
        yield real >= set(listed) and len(listed) == len(set(listed)), entry
    for entry in answers(history, "lookup"):
        yield entry.run in real, entry


@promise
def an_unheard_host_is_admitted(history, oracle):
    for span in history("unheard"):
        for entry in history("list", "lookup"):
            if entry.status and span.began < entry.began and entry.ended < span.ended:
                if entry.kind == "list" and entry.status == 200:
                    yield all(host in (entry.incomplete or "") for host in span.hosts), (span.hosts, entry)
                else:
                    yield entry.status in (200, 503), (span.hosts, entry)


@promise
def one_disk_acknowledges_nothing(history, oracle):
    for entry in history("lone request"):
        yield entry.status != 204, entry


@promise
def an_id_belongs_to_one_scenario(history, oracle):
    owners = {entry.run: entry for entry in reversed(history("accepted"))}
    for entry in history("submission"):
        owner = owners.get(entry.run)
        if entry.status not in (None, 503) and owner and owner.ended < entry.began:
            yield entry.status == (204 if entry.seed == owner.seed else 409), entry


@promise
def other_runs_keep_their_results(history, oracle):
    """Small runs with the same seed have the same rows, and no others do."""
    seeds = {entry.run: entry.seed for entry in reversed(history("accepted"))}
    rows_of, seed_of, finished = {}, {}, {}
    for entry in history("small run"):
        seed = seeds[entry.run]
        yield rows_of.setdefault(seed, entry.values) == entry.values, entry
        yield seed_of.setdefault(entry.values, seed) == seed, entry
    for entry in answers(history, "lookup"):
        if entry.run in finished or entry.answer["state"] not in ("queued", "running"):
            yield entry.answer["state"] == "finished" and finished.setdefault(entry.run, entry.answer) == entry.answer, entry


@promise
def commands_exit_as_documented(history, oracle):
    for entry in history("command"):
        if hasattr(entry, "expected"):
            yield entry.exit_code == entry.expected, entry


@promise
def the_operators_etcd_keeps_its_history(history, oracle):
    for entry in history("another user"):
        yield "kvs" in entry.answer, entry


@promise
def strangers_get_nothing(history, oracle):
    for entry in history("intrusion"):
        if entry.offer == "no TLS":
            yield entry.status is None or entry.status >= 400, entry
        elif entry.status:
            yield entry.status == 401, entry
