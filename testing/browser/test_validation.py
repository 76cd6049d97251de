"""The page of a validation shows what its tables say, and a user's text as text."""

import csv

from playwright.sync_api import expect
from rig import BRIDGE, card, colours, figure, number, rows, tidewarp

RED, ORANGE = (0xC9, 0x3A, 0x3A), (0xE8, 0x83, 0x3A)


def table(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def test_a_validation_has_its_criteria_sums_map_and_journeys(page, one_bridge, tmp_path):
    study, out = tmp_path / "study", tmp_path / "out"
    options = ["--set", "end=12:00", "--iterations", "1", "--sequential", "--out", study]
    tidewarp("assign", one_bridge.parent / "town/scenario.toml", *options)
    (tmp_path / "counts.csv").write_text(
        f"link_id,count,group,screenline\n{BRIDGE},900,{BRIDGE},{BRIDGE}\neast0-0,40,streets,\neast1-0,70,streets,\n"
    )
    (tmp_path / "journeys.csv").write_text(f"route,link_id,link_seconds\n{BRIDGE},east0-0,\n{BRIDGE},east1-0,900\n")
    tidewarp("validate", study, "--counts", tmp_path / "counts.csv", "--journeys", tmp_path / "journeys.csv", "--out", out)
    page.goto((out / "report.html").as_uri())

    outcomes = [{"true": "met", "false": "not met", "": "no data"}[row["met"]] for row in table(out / "criteria.csv")]
    assert [row[3][0] for row in rows(page, "The usual criteria")] == outcomes
    expect(figure(page, "Criteria met")).to_have_text(f"{outcomes.count('met')} of {len(outcomes) - outcomes.count('no data')}")
    groups = [(row["name"], float(row["modelled"])) for row in table(out / "summary.csv") if row["by"] == "group"]
    assert [(row[0][0], number(row[3][0])) for row in rows(page, "By group")] == groups and groups[0] == (BRIDGE, 2000)
    assert rows(page, "Screenlines")[0][0] == rows(page, "Journey times")[0][0] == [BRIDGE]
    assert rows(page, "Journey times")[0][3] == ["15:00"] and page.locator("img").count() == 0
    assert {RED, ORANGE} <= set(colours(card(page, "Where the model is wrong").locator("canvas")))
    assert len(colours(card(page, BRIDGE).locator("canvas"))) > 2
