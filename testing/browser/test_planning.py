"""The pages of a ranking, and of work that has not finished."""

import csv
import json
import subprocess
import time

import pytest
from playwright.sync_api import expect
from rig import BRIDGE, PROGRAM, card, figure, number, rows, tidewarp


@pytest.fixture(scope="module")
def town(tmp_path_factory):
    folder = tmp_path_factory.mktemp("town")
    tidewarp("example", folder)
    tidewarp("assign", folder / "scenario.toml", "--gap", "0", "--out", folder / "study")
    return folder


def test_a_ranking_shows_its_table_and_the_project_that_is_chosen(page, town):
    (town / "slow.toml").write_text(f"name = '{BRIDGE}'\ncost = 4\n[[change]]\nlinks = ['D2-E2']\nspeed_factor = 0.5\n")
    tidewarp("rank", town / "study", town / "slow.toml", town / "project.toml", "--seeds", "3", "--out", town / "board")
    page.goto((town / "board/report.html").as_uri())
    table = list(csv.DictReader((town / "board/ranking.csv").read_text().splitlines()))
    for shown, row in zip(rows(page, "The projects, best first"), table, strict=True):
        assert shown[0] == [row["rank"], row["project"]]
        assert number(shown[2][0]) == pytest.approx(float(row["vehicle_hours_saved"]), rel=0.01)
    saving, cost = (bar.bounding_box() for bar in page.locator(".interval .mean").all())
    assert cost["x"] + cost["width"] == pytest.approx(saving["x"], abs=1)
    page.get_by_text(BRIDGE).click()
    expect(page.locator("#chosen")).to_have_text(BRIDGE)
    assert "D2-E2" in rows(page, "What the project changes")[0][0][0]
    km = number(rows(page, "What the project changes")[0][1][0])
    page.get_by_text("Show in miles").click()
    expect(page.get_by_text("Show in km")).to_be_visible()
    page.get_by_text(BRIDGE).click()
    assert rows(page, "What the project changes")[0][1] == [f"{km / 1.609344:.2f} miles"]


def test_only_zones_whose_change_is_beyond_chance_win_or_lose(page, town):
    tidewarp("compare", town / "study", "--project", town / "project.toml", "--iterations", "4", "--out", town / "bridge")
    tidewarp("measure", town / "bridge", "--out", town / "measured")
    page.goto((town / "measured/report.html").as_uri())
    zones = list(csv.DictReader((town / "measured/zones.csv").read_text().splitlines()))
    changes = [(float(zone["minutes_a_trip_change"]), float(zone["minutes_a_trip_margin"])) for zone in zones]
    assert any(0 < abs(change) <= margin for change, margin in changes)
    for title, sign in [("Zones that gain most", -1), ("Zones that lose most", 1)]:
        clear = sum(sign * change > max(margin, 1 / 60) for change, margin in changes)
        expect(card(page, title).locator(".note")).to_have_text(f"{clear} of {len(zones)} do by over a second a trip, with 99% confidence")


def test_a_zone_whose_trips_go_elsewhere_is_no_loser(page, tmp_path):
    """The far road gets faster, and draws trips from the near one."""
    files = {
        "node.csv": "node_id,x_coord,y_coord\n1,0,0\n2,0,3000\n3,15000,0\n",
        "link.csv": "link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes\nnear,1,2,false,3000,45,1800,2\nfar,1,3,false,15000,45,1800,2\n",
        "config.csv": "long_length,speed\nmeter,kph\n",
        "demand.csv": "o_zone_id,d_zone_id,volume\n1,2,900\n1,3,100\n3,1,200\n",
        "own.txt": "o_zone_id,d_zone_id,volume\n1,2,820\n1,3,180\n3,1,200\n",
        "project.toml": "[[change]]\nlinks = ['far']\nspeed_kph = 60\n",
    }
    (tmp_path / "net").mkdir()
    for name, text in files.items():
        (tmp_path / "net" / name).write_text(text)
    tidewarp("import", "gmns", tmp_path / "net", "--period", "07:00-08:00", "--out", tmp_path / "roads")
    tidewarp("assign", tmp_path / "roads/scenario.toml", "--out", tmp_path / "study")
    own = ["--project-demand", tmp_path / "net/own.txt", "--seeds", "2", "--iterations", "2"]
    tidewarp("compare", tmp_path / "study", "--project", tmp_path / "net/project.toml", *own, "--out", tmp_path / "out")
    tidewarp("measure", tmp_path / "out", "--out", tmp_path / "measured")
    page.goto((tmp_path / "measured/report.html").as_uri())
    for title, note in [("Zones that gain most", "1 of 1 do"), ("Zones that lose most", "0 of 1 do"), ("Zones with other trips", "1 of 2 make")]:
        expect(card(page, title).locator(".note")).to_contain_text(note)


@pytest.mark.parametrize(
    ("kind", "command", "label"),
    [
        ("study", "assign scenario.toml --gap 0 --iterations 999", "Gap"),
        ("comparison", "compare study --project project.toml --iterations 999", "With the project"),
        ("ranking", "rank study project.toml --iterations 999", "No verdict"),
        ("calibration", "calibrate study --counts counts.csv", "Mean length"),
    ],
)
def test_work_that_was_killed_has_a_page_with_its_figures(page, town, tmp_path, kind, command, label):
    record = tmp_path / f"{kind}.json"
    with subprocess.Popen([PROGRAM, *command.split(), "--out", tmp_path], cwd=town) as process:
        while not record.exists() or json.loads(record.read_text()).get("iterations") == 0:
            assert process.poll() is None
            time.sleep(0.01)
        process.kill()
    tidewarp("report", tmp_path)
    page.goto((tmp_path / "report.html").as_uri())
    expect(page.locator("#warnings")).to_contain_text("not finished")
    assert any(character.isdigit() for character in figure(page, label).inner_text())


def test_pages_show_the_traffic_that_a_project_induces(page, town):
    options = [town / "study", "--elasticity", "-0.5", "--seeds", "2", "--iterations", "10", "--sequential"]
    tidewarp("compare", *options, "--project", town / "project.toml", "--out", town / "elastic")
    record = json.loads((town / "elastic/comparison.json").read_text())
    induced = record["trips_project"] - record["trips_base"]
    page.goto((town / "elastic/report.html").as_uri())
    assert induced > 20 and number(figure(page, "Induced trips").inner_text()) == pytest.approx(induced, abs=1)
    assert number(rows(page, "Surplus by zone of origin")[0][2][0]) == pytest.approx(record["surplus"]["zones"][0]["existing_hours"], abs=0.6)
    tidewarp("rank", *options, town / "project.toml", "--out", town / "elastic-board")
    page.goto((town / "elastic-board/report.html").as_uri())
    [shown] = rows(page, "The projects, best first")
    assert [number(cell[0]) for cell in shown[2:4]] == pytest.approx([record["surplus_hours"]["mean"], induced], rel=0.01)
