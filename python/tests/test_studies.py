import re
import shutil
from pathlib import Path

import nbclient
import nbformat
import pytest

import tidewarp

ROOT = Path(__file__).resolve().parents[2]

# The example must give a newcomer nothing to worry about.
pytestmark = pytest.mark.filterwarnings("error::tidewarp.ResultWarning")


@pytest.fixture(scope="module")
def study(town, tmp_path_factory):
    return tidewarp.assign(town, out=tmp_path_factory.mktemp("study"), counts=town.counts, workers=2)


def test_the_example_converges_alike_on_workers_and_in_one_process(town, study):
    assert study.converged and study.gap < 0.01 and study.final.finished
    assert 0 < study.vehicle_hours_margin < 0.02 * study.vehicle_hours and " ± " in repr(study)
    assert len(study.table("iterations")) == study.summary["iterations"] and "skims" in study.tables
    lines = []
    alone = tidewarp.assign(town, out="alone", sequential=True, progress=lines.append)
    assert alone.summary["digest"] == study.summary["digest"]
    assert sum(line.startswith("iteration") for line in lines) == study.summary["iterations"]


def test_ctrl_c_leaves_a_study_to_resume(town, study):
    def press_ctrl_c(line):
        if line.startswith("iteration"):
            raise KeyboardInterrupt

    with pytest.raises(tidewarp.Interrupted):
        tidewarp.assign(town, out="study", workers=2, progress=press_ctrl_c)
    assert isinstance(tidewarp.open("study"), tidewarp.Study) and not tidewarp.open("study").finished
    assert tidewarp.resume("study").summary["digest"] == study.summary["digest"]


def test_a_study_is_taken_further_and_lends_its_routes_to_a_project(town, study):
    with pytest.warns(tidewarp.ResultWarning, match="did not converge"):
        tidewarp.assign(town, out="short", iterations=1)
    assert tidewarp.resume("short", iterations=60).summary["digest"] == study.summary["digest"]
    bridged = tidewarp.assign(town, out="bridged", project=town.project, from_=study)
    assert bridged.summary["vehicle_hours"] < study.summary["vehicle_hours"] - 40


def test_a_project_is_judged_alike_from_a_sample_once_it_is_scaled_up(town, study):
    quick = {"project": town.project, "seeds": 2, "sequential": True}
    whole = tidewarp.compare(study, out="whole", **quick)
    assert whole.effect == "saves" and "saves" in repr(tidewarp.open("whole"))
    assert list(whole.changes.link_id) == ["Garden Bridge"] * 2
    with pytest.warns(tidewarp.ResultWarning) as warnings:
        half = tidewarp.import_network("gmns", town.path / "network", out="half", sample=0.5)
        half_study = tidewarp.assign(half, out="half/study", sequential=True)
        sampled = tidewarp.compare(half_study, out="half/bridge", sample_only=True, **quick)
    assert sum("50% sample" in str(warning.message) for warning in warnings) == 2
    assert half_study.summary["vehicle_hours"] == pytest.approx(study.summary["vehicle_hours"], rel=0.1)
    assert sampled.summary["project_vehicle_hours"] == pytest.approx(
        whole.summary["project_vehicle_hours"], rel=0.1
    )
    bridged = [
        each.frame("link_changes").query("link_id == 'Garden Bridge'").change.sum()
        for each in [sampled, whole]
    ]
    assert bridged[0] == pytest.approx(bridged[1], rel=0.1)
    scaled = sampled.frame("link_volumes").query("seed == 1 and project > 0").set_index("link").project
    simulated = sampled.project.frame("link_stats").groupby("link").volume.sum()
    assert scaled.to_dict() == (2 * simulated[simulated > 0]).to_dict()


def test_columns_can_be_subtracted(town, study):
    bridge = tidewarp.compare(study, project=town.project, out="bridge", seeds=2, sequential=True)
    base, project = (run.frame("trips").set_index("trip").delay_ms for run in (bridge.base, bridge.project))
    assert (base - project).mean() == pytest.approx(base.mean() - project.mean())
    for results in [study, study.final, bridge, bridge.project]:
        assert all(kind.kind != "u" for name in results.tables for kind in results.frame(name).dtypes)
    assert "Garden Bridge" in set(bridge.project.links().link_id)


def test_a_study_is_looked_at_cancelled_and_verified(study):
    assert tidewarp.status(study)["gap"] == study.gap
    tidewarp.cancel(study)
    assert tidewarp.status(study)["state"] == "finished" and "sequential runs" in tidewarp.verify(study)
    shutil.copytree(study, "spoilt")
    Path("spoilt/skims.omx").write_bytes(b"")
    with pytest.raises(tidewarp.Different, match="skims.omx"):
        tidewarp.verify("spoilt")


def test_the_readme_works_as_it_is_written(capsys):
    code = re.search("```python\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)[1]
    exec(code, {})
    assert capsys.readouterr().out == "saves\n"


def test_the_notebook_shows_progress_and_judges_the_project(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    notebook, shown = nbformat.read(ROOT / "examples/first-study.ipynb", as_version=4), []

    class Watcher(nbclient.NotebookClient):
        def process_message(self, message, *rest):
            if message["msg_type"] == "update_display_data":
                shown.append(message["content"]["data"]["text/html"])
            return super().process_message(message, *rest)

    Watcher(notebook).execute()
    outputs = [output for cell in notebook.cells for output in cell.get("outputs", [])]
    assert re.match(r"The bridge saves [1-9]\d* vehicle-hours", outputs[-1].text)
    assert any(re.match("<progress.*iteration +2 ", html) for html in shown)
    assert sum("image/png" in output.get("data", {}) for output in outputs) == 4
    assert not any("ResultWarning" in output.get("text", "") for output in outputs)


def test_a_dataset_keeps_its_rows_when_the_study_is_taken_further(town):
    with pytest.warns(tidewarp.ResultWarning):
        study = tidewarp.assign(town, out="study", iterations=2, gap=0, sequential=True)
    iterations = study.dataset("iterations")
    with pytest.warns(tidewarp.ResultWarning):
        tidewarp.resume("study", iterations=4)
    assert iterations.to_table().num_rows == 2
