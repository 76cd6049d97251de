"""`salvage` may run ahead of the published GVT, and that is all that it is spared."""

import pytest

within_and_outside = pytest.mark.parametrize("within", [True, False], ids=["within", "outside"])


@pytest.mark.parametrize("client", ["salvage", "the results folder", "follow", "https://alpha/pieces/it"])
def test_only_salvage_may_give_a_row_past_the_published_gvt(history, client):
    history.status(30)
    history.part(client, 30, 10)
    history.status(30)
    assert history.keeps("the_gvt_never_goes_backwards") == (client == "salvage")


@within_and_outside
def test_a_salvage_excuses_no_fall_of_the_published_gvt(history, within):
    history.status(30)
    history.salvage(40)
    history.status(30 if within else 29)
    assert history.keeps("the_gvt_never_goes_backwards") == within


@within_and_outside
def test_a_stop_after_a_salvage_owes_all_that_was_published(history, within):
    history.status(30)
    history.salvage(40)
    history.add("doom", names=["why"], pieces="kept")
    history.add("stream", table="events", ending="stopped", detail="why", next_row=30 if within else 29)
    assert history.keeps("a_stop_withholds_no_saved_row") == within


@within_and_outside
def test_salvage_may_not_call_its_gvt_published(history, within):
    history.salvage(40, published_gvt=None if within else 40)
    assert history.keeps("salvage_calls_no_gvt_published") == within


@within_and_outside
def test_salvaged_rows_past_the_published_gvt_are_exact_and_in_order(history, within):
    history.status(30)
    history.part("salvage", 30, 10, holding=30 if within else 31)
    assert history.keeps("rows_equal_the_sequential_runs") == within


@within_and_outside
@pytest.mark.parametrize("gvt_found", [None, 40], ids=["an earlier manifest", "a later manifest with a gap"])
def test_salvage_gives_no_fewer_rows_than_were_published(history, gvt_found, within):
    history.status(30)
    rows = 30 if within else 29
    history.salvage(gvt_found or rows, rows)
    assert history.keeps("saved_rows_outlive_any_one_disk") == within


@pytest.mark.parametrize(
    "harmed, recomputes, found, rows, is_kept",
    [
        (75, True, 75, 30, True),
        (75, True, 75, 29, False),
        (75, True, 76, 74, False),
        (75, False, 75, 74, False),
        (None, True, 75, 74, False),
    ],
)
def test_of_a_destroyed_checkpoint_salvage_owes_the_parts_made_again(history, harmed, recomputes, found, rows, is_kept):
    history.status(75)
    if harmed:
        history.add("harm", rows={"events": harmed})
    history.status(75, catching_up=True, state="stopped")
    history.add("resumed", recomputes=recomputes)
    history.status(35, catching_up=True)
    history.status(75, catching_up=True)
    history.salvage(found, rows)
    assert history.keeps("saved_rows_outlive_any_one_disk") == is_kept


@pytest.mark.parametrize("found, is_damaged_since, is_kept", [(60, False, True), (59, False, False), (30, True, True)])
def test_of_a_destroyed_checkpoint_salvage_owes_what_was_spared(history, found, is_damaged_since, is_kept):
    history.status(75)
    harm = history.add("harm", rows={"events": 75})
    history.status(75, catching_up=True, state="stopped")
    history.add("spared", found={"events": 60})
    resumed = history.add("resumed", recomputes=True)
    history.status(35, catching_up=True)
    salvage = history.salvage(75, 30)
    salvage.found, salvage.disks_damaged_at = {"events": found}, (resumed if is_damaged_since else harm).began
    assert history.keeps("saved_rows_outlive_any_one_disk") == is_kept


@within_and_outside
def test_a_second_salvage_may_give_less_only_if_it_lacks_the_manifest(history, within):
    history.status(30)
    history.salvage(40)
    history.salvage(30 if within else 40, rows=30)
    assert history.keeps("saved_rows_outlive_any_one_disk") == within


@within_and_outside
def test_salvage_may_not_name_a_gvt_below_its_rows(history, within):
    history.salvage(40 if within else 39, rows=40)
    assert history.keeps("salvage_names_the_gvt_of_its_rows") == within


@within_and_outside
def test_a_salvage_with_a_gap_may_not_exit_with_0(history, within):
    history.salvage(40, rows=30).exit_code = 3 if within else 0
    assert history.keeps("salvage_names_the_gvt_of_its_rows") == within


@pytest.mark.parametrize("exit_code", [0, 1, 2, 3, 101, -9])
@pytest.mark.parametrize("finds_a_manifest", [True, False])
def test_a_salvage_that_lacks_something_exits_with_3(history, finds_a_manifest, exit_code):
    salvage = history.salvage(40, rows=0)
    salvage.exit_code, salvage.furthest = exit_code, salvage.furthest if finds_a_manifest else None
    assert history.keeps("salvage_names_the_gvt_of_its_rows") == (exit_code == 3)


@within_and_outside
def test_a_search_may_not_name_a_gvt_below_its_manifests(history, within):
    history.add("manifest search", furthest={**history.summary_of_salvage(40), "salvaged_gvt": 40 if within else 29})
    assert history.keeps("salvage_names_the_gvt_of_its_rows") == within
