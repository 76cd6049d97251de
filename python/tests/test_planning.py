from datetime import timedelta
from pathlib import Path

import pytest
import tidewarp

pytestmark = pytest.mark.filterwarnings("ignore::tidewarp.ResultWarning")


@pytest.fixture(scope="module")
def study(town, tmp_path_factory):
    return tidewarp.assign(town, out=tmp_path_factory.mktemp("study"), sequential=True)


def test_informed_drivers_divert_on_a_day_with_road_works(study):
    Path("works.toml").write_text("[[close]]\nlinks = ['D2-E2']\nfrom = '07:30'\nto = '08:00'\n")
    none, some = (
        tidewarp.run(study, out=f"day-{share}", project="works.toml", informed=share, sequential=True)
        for share in (0, 0.5)
    )
    assert len(none.frame("diversions")) == 0
    assert set(some.frame("diversions").trip) < set(some.frame("trips").trip)
    assert some.summary["model"]["travel_ms"] < none.summary["model"]["travel_ms"]


def test_a_calibrated_demand_can_be_studied(town, study):
    fitted = tidewarp.calibrate(study, town.counts, out="fitted", max_change=0.2, sequential=True)
    errors = fitted.fit().rms_geh
    assert errors["fitted", "after"] < errors["fitted", "before"]
    assert 0 < fitted.validation().held_out.mean() < 0.25
    assert fitted.demand().factor.between(0.8, 1.2).all()
    assert isinstance(tidewarp.open("fitted"), tidewarp.Calibration)
    again = tidewarp.assign(fitted.scenario, out="again", sequential=True)
    assert again.summary["trips"] == pytest.approx(fitted.demand().volume.sum(), abs=10)


def test_a_study_is_measured_by_zone_and_district(study):
    Path("zones.csv").write_text("zone_id,district,jobs\n1,01,500\n2,01,100\n3,NA,50\n")
    measures = tidewarp.measure(study, out="measures", zone_data="zones.csv", units="us")
    assert measures.totals["vehicle_hours"] == pytest.approx(study.summary["vehicle_hours"])
    assert measures.frame("zones").vehicle_miles.sum() == pytest.approx(measures.totals["vehicle_miles"])
    assert set(measures.frame("zones").jobs_within_30) == {650}
    assert "01" in set(measures.frame("districts").district)
    links = measures.frame("links")
    assert links.delay_hours_caused.sum() == pytest.approx(links.delay_hours.sum(), abs=0.1)


def test_projects_are_ranked(town, study):
    Path("007.toml").write_text("cost = 2\n[[change]]\nlinks = ['D2-E2']\nspeed_factor = 0.5\n")
    board = tidewarp.rank(study, ["007.toml", town.project], out="board", seeds=2, iterations=4)
    table = board.projects()
    assert list(table.project) == ["A bridge at Garden Street", "007"]
    assert table.hours_per_cost[1] == pytest.approx(table.vehicle_hours_saved[1] / 2)
    assert len(board.project("007")["seeds"]) == 2
    assert isinstance(tidewarp.open("board"), tidewarp.Ranking)


def test_a_deadline_leaves_an_unsettled_ranking(town, study):
    with pytest.raises(tidewarp.Unsettled):
        tidewarp.rank(study, town.project, out="board", iterations=999, deadline=timedelta(seconds=15), require_settled=True)
    board = tidewarp.open("board")
    assert not board.settled and not board.finished
    assert list(board.projects().effect) == ["unknown"]
