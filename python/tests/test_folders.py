"""What is read from a folder is the whole of a table, and nothing else."""

import json
import shutil
import warnings
from contextlib import nullcontext
from pathlib import Path

import pyarrow.parquet
import pytest

import tidewarp

SMALL = Path(__file__).resolve().parents[2] / "scenarios/small.toml"


@pytest.mark.parametrize("lost", [1, -1])
def test_a_table_that_lacks_a_part_is_refused(town, lost):
    run = tidewarp.run(town, out="out", sequential=True)
    sorted(Path("out/link_stats").iterdir())[lost].unlink()
    with pytest.raises(tidewarp.TidewarpError, match="link_stats"):
        run.table("link_stats")
    assert tidewarp.resume("out").table("link_stats").num_rows == run.summary["rows"]["link_stats"]


def test_the_users_files_are_not_taken_for_the_runs(town):
    Path("out").mkdir()
    Path("out/demand.json").write_text('{"expansion": 10}')
    shutil.copy(town.path / "links.csv", "out")
    run = tidewarp.run(SMALL, out="out", sequential=True, set={"city.intersections": 900, "demand.trips": 2000})
    pyarrow.parquet.write_table(run.table("trips"), "out/trips.parquet")
    assert run.table("trips").num_rows == run.summary["rows"]["trips"]
    assert run.expansion == 1 and run.links().total_volume.sum() == run.summary["model"]["traversals"]


def test_links_without_coordinates_have_rows_too(town):
    shutil.copytree(town.path / "network", "network")
    header, first, *rest = Path("network/node.csv").read_text().splitlines()
    cells = ["" if name.endswith("_coord") else cell for name, cell in zip(header.split(","), first.split(","))]
    Path("network/node.csv").write_text("\n".join([header, ",".join(cells), *rest]))
    network = tidewarp.import_network("gmns", "network", out="unplaced")
    run = tidewarp.run(network, out="out", sequential=True)
    links = run.links()
    assert list(links.link_id) == list(network.links().link_id) and links.geometry.isna().any()
    assert links.total_volume.sum() == run.summary["model"]["traversals"]


def test_a_report_cannot_reach_the_notebook_that_shows_it(town):
    frame = tidewarp.run(town, out="out", sequential=True).show()._repr_html_()
    assert frame.startswith('<iframe sandbox="allow-scripts" ')


def test_a_part_with_other_rows_is_refused(town):
    run = tidewarp.run(town, out="out", sequential=True)
    whole = run.table("link_stats")
    part = Path("out/link_stats/part-000001.parquet")
    rows = pyarrow.parquet.read_table(part)
    pyarrow.parquet.write_table(rows.take([0] * rows.num_rows), part)
    with pytest.raises(tidewarp.TidewarpError, match=part.name):
        run.table("link_stats")
    assert tidewarp.resume("out").table("link_stats") == whole


def test_a_run_with_no_checksums_is_held_to_its_digest(town):
    run = tidewarp.run(town, out="out", sequential=True)
    Path("out/index.json").unlink()
    assert run.table("link_stats").num_rows == run.summary["rows"]["link_stats"]
    shutil.copy("out/link_stats/part-000001.parquet", "out/link_stats/part-000000.parquet")
    with pytest.raises(tidewarp.TidewarpError, match="not those that its summary describes"):
        run.table("link_stats")


def test_a_foreign_tail_is_not_joined_to_a_killed_runs_rows(town):
    run = tidewarp.run(town, out="out", sequential=True)
    Path("out/summary.json").unlink()
    shutil.copy("out/link_stats/part-000000.parquet", "out/link_stats/tail.parquet")
    with pytest.raises(tidewarp.TidewarpError, match="tail.parquet"):
        run.table("link_stats")


def test_a_killed_run_has_the_warnings_of_its_scenario(town):
    with pytest.warns(tidewarp.ResultWarning):
        run = tidewarp.run(town, out="out", sequential=True, set={"network.sample": 0.5})
    Path("out/summary.json").unlink()
    assert any("50% sample" in warning for warning in run.warnings)


@pytest.fixture
def stopped(town):
    """A folder as a stop leaves it, with the run's last part for its tail."""
    run = tidewarp.run(town, out="out", sequential=True)
    *parts, last = sorted(Path("out/link_stats").iterdir())
    index = json.loads(Path("out/index.json").read_text())
    [version] = index["files"].pop(f"link_stats/{last.name}")
    index["files"]["link_stats/tail.parquet"] = [version | {"after": len(parts)}]
    Path("out/index.json").write_text(json.dumps(index))
    last.rename(last.with_name("tail.parquet"))
    Path("out/summary.json").unlink()
    assert run.table("link_stats").num_rows > 0
    return run, parts, last


def test_a_tail_is_not_joined_to_parts_that_it_does_not_follow(stopped):
    run, parts, _ = stopped
    listing = Path("out/index.json")
    listing.write_text(listing.read_text().replace(f'"after": {len(parts)}', f'"after": {len(parts) - 1}'))
    with pytest.raises(tidewarp.TidewarpError, match="that of an earlier stop"):
        run.table("link_stats")
    for part in parts[-2:]:
        part.unlink()
    with pytest.raises(tidewarp.TidewarpError, match=f"{parts[-2].name} is missing"):
        run.table("link_stats")


def test_a_part_that_was_never_written_is_refused(stopped):
    run, parts, following = stopped
    Path("out/link_stats/tail.parquet").unlink()
    shutil.copy(parts[0], following)
    with pytest.raises(tidewarp.TidewarpError, match=following.name):
        run.table("link_stats")


def test_a_killed_run_warns_of_a_last_file_that_is_gone(stopped):
    run, parts, _ = stopped
    for file in [Path("out/link_stats/tail.parquet"), parts[-1]]:
        file.unlink()
        with pytest.warns(tidewarp.ResultWarning, match=f"{file.name} is missing"):
            run.table("link_stats")


def test_another_runs_folder_is_not_taken_for_a_studys_own(town):
    study = tidewarp.assign(town, out="study", gap=0.9, sequential=True)
    shutil.rmtree("study/final")
    tidewarp.run(town, out="study/final", sequential=True, set={"seed": 2})
    with pytest.raises(tidewarp.TidewarpError, match="another run's results"):
        study.links()
    Path("study/final/summary.json").unlink()
    with pytest.raises(tidewarp.TidewarpError, match="though its run had finished"):
        study.links()


def test_a_stopped_folder_without_checksums_is_held_to_its_summary(stopped):
    run, parts, following = stopped
    rows = run.table("link_stats").num_rows
    Path("out/index.json").unlink()
    Path("out/summary.json").write_text(json.dumps({"state": "stopped", "rows": {"link_stats": rows}}))
    assert run.table("link_stats").num_rows == rows
    shutil.copy(parts[0], following)
    with pytest.raises(tidewarp.TidewarpError, match="more rows than"):
        run.table("link_stats")


@pytest.mark.parametrize("has_summary", [True, False])
def test_a_folder_without_checksums_or_a_digest_takes_no_stray(town, has_summary):
    run = tidewarp.run(town, out="out", sequential=True)
    tidewarp.run(town, out="other", sequential=True, set={"seed": 2})
    Path("out/index.json").unlink()
    first, second, *lost = sorted(Path("out/link_stats").iterdir())
    lost[1].rename("later")
    for part in lost:
        part.unlink(missing_ok=True)
    if has_summary:
        missing = [f"link_stats/{part.name}" for part in lost]
        Path("out/summary.json").write_text(json.dumps(run.summary | {"state": "stopped", "missing": missing}))
    else:
        Path("out/summary.json").unlink()
    with pytest.warns(tidewarp.ResultWarning) if has_summary else nullcontext():
        assert run.table("link_stats") == pyarrow.parquet.read_table([first, second])
    for stray in [second, "later", f"other/link_stats/{lost[0].name}"]:
        shutil.copy(stray, lost[0])
        with warnings.catch_warnings(action="ignore"), pytest.raises(tidewarp.TidewarpError, match=lost[0].name):
            run.table("link_stats")


def kill_and_give_to_another_program():
    """Leaves `out` as that program would have, if it had been built before there were checksums."""
    Path("out/index.json").unlink()
    Path("out/summary.json").unlink()
    request = json.loads(Path("out/run.json").read_text())
    request["scenario"]["model"] = "epidemic"
    Path("out/run.json").write_text(json.dumps(request))


def test_the_rows_of_another_programs_model_are_held_to_the_checkpoints_beside_them(town):
    saved = tidewarp.run(town, out="out", workers=2).table("link_stats")
    kill_and_give_to_another_program()
    with warnings.catch_warnings(action="error"):
        assert tidewarp.open("out").table("link_stats") == saved
    _, _, third, fourth, *later = sorted(Path("out/link_stats").iterdir())
    fourth.rename(third)
    for part in later:
        part.unlink()
    with pytest.raises(tidewarp.TidewarpError, match=third.name):
        tidewarp.open("out").table("link_stats")


def test_and_are_refused_if_nothing_proves_them(town):
    tidewarp.run(town, out="out", sequential=True)
    kill_and_give_to_another_program()
    with pytest.raises(tidewarp.TidewarpError, match="only the program that made it"):
        tidewarp.open("out").table("link_stats")


@pytest.mark.parametrize("has_checksums", [True, False])
def test_another_studys_record_is_not_taken_for_a_studys_own(town, has_checksums):
    study = tidewarp.assign(town, out="study", gap=0.9, sequential=True)
    tidewarp.assign(town, out="other", gap=0.9, sequential=True, set={"seed": 2})
    if not has_checksums:
        Path("study/index.json").unlink()
    gap = study.gap
    shutil.copy("other/study.json", "study")
    with pytest.raises(tidewarp.TidewarpError, match="study.json"):
        study.gap
    assert tidewarp.resume("study").gap == gap


@pytest.mark.parametrize("label", ["links.csv", "demand.json"])
def test_a_run_is_not_read_without_its_labels(town, label):
    with pytest.warns(tidewarp.ResultWarning):
        run = tidewarp.run(town, out="out", sequential=True, set={"network.sample": 0.5})
    Path("out", label).unlink()
    with pytest.raises(tidewarp.TidewarpError, match=label):
        run.links(), run.expansion
    with pytest.warns(tidewarp.ResultWarning):
        tidewarp.resume("out")
    assert run.expansion == 2 and "link_id" in run.links()


def test_a_sample_salvaged_without_its_scenario_is_not_taken_for_the_whole(town):
    with pytest.warns(tidewarp.ResultWarning):
        run = tidewarp.run(town, out="out", workers=2, set={"network.sample": 0.25})
    for piece in Path("out/machines").glob("*/saved/*.scenario"):
        piece.unlink()
    saved = tidewarp.salvage(*Path("out/machines").glob("[0-9]*"), out="saved")
    assert saved.table("trips").num_rows == run.summary["rows"]["trips"]
    with pytest.raises(tidewarp.TidewarpError, match="may be a sample"):
        _ = saved.expansion


def test_a_killed_run_takes_no_other_ones_warnings(town):
    run = tidewarp.run(town, out="out", sequential=True)
    with pytest.warns(tidewarp.ResultWarning):
        tidewarp.run(town, out="other", sequential=True, set={"network.sample": 0.5})
    Path("out/summary.json").unlink()
    assert run.warnings == []
    shutil.copy("other/run.json", "out")
    with pytest.raises(tidewarp.BadInput, match="run.json"):
        run.warnings


@pytest.mark.filterwarnings("ignore::tidewarp.ResultWarning")
@pytest.mark.parametrize("label", ["links.csv", "demand.json"])
def test_nor_with_changed_labels_or_an_earlier_builds_missing_ones(town, label):
    run = tidewarp.run(town, out="out", sequential=True, set={"network.sample": 0.5})
    links, file = run.links(), Path("out", label)

    def assert_refused_until_mended():
        with pytest.raises(tidewarp.TidewarpError, match=label):
            run.links(), run.expansion
        tidewarp.resume("out")
        assert run.links().equals(links) and run.expansion == 2

    file.write_text("".join(file.read_text().replace("2.0", "10.0").splitlines(keepends=True)[:20]))
    assert_refused_until_mended()
    Path("out/index.json").unlink()
    file.unlink()
    assert_refused_until_mended()


@pytest.mark.parametrize("label", ["demand.json", "links.csv"])
def test_a_changed_label_with_no_checksum_changes_no_answer(town, label):
    run = tidewarp.run(town, out="out", sequential=True, set={"network.sample": 0.5})
    links, file = run.links(), Path("out", label)
    Path("out/index.json").unlink()
    file.write_text("".join(file.read_text().replace("2.0", "10.0").splitlines(keepends=True)[:20]))
    assert run.links().equals(links) and run.expansion == 2


def test_links_are_read_whatever_the_folder_is_called(town):
    assert len(tidewarp.run(town, out="at last!", sequential=True).links())


def test_links_have_no_volumes_if_none_were_recorded(town):
    links = tidewarp.run(town, out="out", sequential=True, set={"output.tables": ["trips"]}).links()
    assert len(links) and links[["total_volume", "total_delay_ms", "longest_queue"]].isna().all(axis=None)
