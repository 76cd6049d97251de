"""Where a promise has a limit, the judge must pass a history that is just within it, and fail one that is just outside."""

import pytest

within_and_outside = pytest.mark.parametrize("within", [True, False], ids=["within", "outside"])


def lose_the_record_at(history, rows):
    history.status(rows)
    history.add("record lost")


def harm_up_to(history, rows):
    history.add("harm", rows={"events": rows})


def cancel_with_a_stream_at(history, row):
    history.add("doom", names=["why"], pieces="kept")
    history.add("stream", table="events", ending="stopped", detail="why", next_row=row)


OFFERS_OF_30_ROWS = {
    "rows": lambda history: history.add("rows", client="follow", rows=5, latest=29),
    "a part": lambda history: history.add("part", client="https://alpha/pieces/it", rows=10, latest=29),
    "a list of parts": lambda history: history.parts(30, catching_up=True),
}


@within_and_outside
@pytest.mark.parametrize("offer", OFFERS_OF_30_ROWS)
def test_a_stop_owes_all_that_was_offered_since_a_fresh_start(history, offer, within):
    lose_the_record_at(history, 80)
    history.status(80, catching_up=True, state="stopped")
    history.add("resumed", recomputes=True)
    history.status(10, catching_up=True)
    history.add("part", client="salvage", rows=10, latest=79)
    OFFERS_OF_30_ROWS[offer](history)
    cancel_with_a_stream_at(history, 30 if within else 29)
    assert history.keeps("a_stop_withholds_no_saved_row") == within


@within_and_outside
def test_a_recomputation_that_keeps_its_gvt_is_no_fresh_start(history, within):
    history.status(80, state="stopped")
    history.add("resumed", recomputes=True)
    history.add("record lost")
    history.status(10, catching_up=True)
    cancel_with_a_stream_at(history, 80 if within else 10)
    assert history.keeps("a_stop_withholds_no_saved_row") == within


@pytest.mark.parametrize(
    ("harmed_rows", "offers", "within"),
    [(80, [80, 20, 30], True), (None, [80, 20], False), (70, [80, 20], False), (80, [50, 60, 20], False)],
    ids=["within", "nothing was harmed", "an earlier checkpoint was harmed", "the second offer is withdrawn"],
)
def test_only_a_first_offer_that_was_harmed_may_be_withdrawn(history, harmed_rows, offers, within):
    if harmed_rows:
        harm_up_to(history, harmed_rows)
    lose_the_record_at(history, 80)
    for rows in offers:
        history.status(rows, catching_up=True)
    assert history.keeps("no_row_is_withdrawn_under_one_record") == within


@within_and_outside
def test_a_first_offer_that_lasts_until_a_fresh_start_is_not_withdrawn(history, within):
    harm_up_to(history, 80)
    lose_the_record_at(history, 80)
    history.status(80, catching_up=True, state="stopped")
    history.parts(70 if within else 20, catching_up=True)
    history.add("resumed", recomputes=True)
    history.status(0, catching_up=True)
    assert history.keeps("no_row_is_withdrawn_under_one_record") == within


@within_and_outside
def test_a_listed_part_is_never_denied(history, within):
    harm_up_to(history, 80)
    lose_the_record_at(history, 80)
    history.status(80, catching_up=True)
    history.parts(80, catching_up=True)
    history.add("failed download", status=503 if within else 404)
    history.status(20, catching_up=True)
    assert history.keeps("an_unsure_agent_says_503") == within


@within_and_outside
@pytest.mark.parametrize("catching_up", [True, False])
def test_a_manifest_that_salvage_finds_is_not_lost(history, catching_up, within):
    if catching_up:
        lose_the_record_at(history, 80)
    history.status(30, catching_up)
    history.add("doom", names=["manifest"], pieces="away")
    history.add("parts", status=410, answer="no copy is left of the last manifest")
    history.add("manifest search", furthest=history.summary_of_salvage(29 if within else 30))
    assert history.keeps("a_manifest_is_called_lost_only_if_it_is") == within


@within_and_outside
def test_only_a_harmed_checkpoint_may_lack_holders(history, within):
    history.add("doom", names=["why"], pieces="lost")
    harm_up_to(history, 30)
    history.parts(30 if within else 40, fewest_holders=1)
    assert history.keeps("saved_parts_are_on_two_machines") == within


@within_and_outside
def test_a_run_names_a_gvt_if_it_came_after_the_doubt(history, within):
    history.add("record lost")
    history.runs(incomplete="gamma")
    history.runs(incomplete="gamma" if within else None)
    history.add("submission", run="small", status=204)
    history.runs(history.run(catching_up=True, run="small"))
    assert history.keeps("no_other_runs_gvt_goes_backwards") == within


@within_and_outside
def test_a_lookup_counts_in_the_order_of_gvts(history, within):
    history.runs(history.run(30, run="small"))
    history.add("lookup", run="small", status=200, answer=history.run(30 if within else 20, run="small"))
    assert history.keeps("no_other_runs_gvt_goes_backwards") == within


@within_and_outside
def test_only_the_deletion_that_was_hidden_may_be_forgotten(history, within):
    history.add("deletion", run="known to all", is_over=True, status=204)
    deletion = history.add("deletion", run="hidden", is_over=True, status=204)
    history.runs(history.run(run="hidden" if within else "known to all"), incomplete="gamma")
    history.add("deletion hidden", deletion.ended, run="hidden")
    assert history.keeps("a_deleted_run_stays_deleted") == within


@within_and_outside
def test_an_unanswered_deletion_can_remove_only_a_run_that_is_over(history, within):
    history.add("accepted", run="small", seed=0)
    history.add("deletion", run="small", is_over=within, status=503)
    history.runs()
    assert history.keeps("no_run_is_left_out_in_silence") == within


@within_and_outside
def test_a_cancel_explains_only_a_stop_that_follows_it(history, within):
    if within:
        history.add("cancellation", run="small", status=204)
    history.add("lookup", run="small", status=200, answer=history.run(state="stopped", run="small"))
    history.add("cancellation", run="small", status=204)
    assert history.keeps("other_runs_keep_their_results") == within


@within_and_outside
def test_a_cancelled_run_is_not_queued_again(history, within):
    history.add("command", verb="cancel", exit_code=0)
    history.status(30, state="stopped" if within else "queued")
    assert history.keeps("a_cancel_is_not_forgotten") == within


@within_and_outside
def test_a_slow_answer_shows_a_stop_only_from_when_it_was_asked_for(history, within):
    history.status(30, state="stopped")
    resume = history.add("attending", verb="resume")
    history.status(30)
    history.add("resumed", resume.began)
    late = history.status(30, state="stopped")
    if within:
        late.began = resume.ended
    history.status(30)
    assert history.keeps("a_stop_lasts_until_resume") == within
