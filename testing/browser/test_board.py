"""What a page needs before it can be handed to a board."""

import csv

import pytest
from playwright.sync_api import expect
from rig import card, colours, rows, tidewarp

PINK = (0xFF, 0x5F, 0xD2)
# It would run in a page that took it for markup, and in a spreadsheet that took it for a formula.
STREET = "=HYPERLINK(1)<img src=x onerror=alert(1)>"
NOTE_TEXTS = """
window.written = new Set();
const { fillText } = CanvasRenderingContext2D.prototype;
CanvasRenderingContext2D.prototype.fillText = function (text, ...rest) { written.add(text); fillText.call(this, text, ...rest); };
"""


@pytest.fixture(scope="module")
def region(tmp_path_factory):
    """Four miles of one street, in 80 links, with a narrow one in the middle and a long side road."""
    folder = tmp_path_factory.mktemp("region")
    nodes = [f"{at},{264 * at},0" for at in range(81)]
    links = [f"m{at},{STREET},{at},{at + 1},false,0.05,30,{500 if at == 40 else 1800},1" for at in range(80)]
    files = {
        "node.csv": ["node_id,x_coord,y_coord", *nodes, "99,0,10560"],
        "link.csv": ["link_id,name,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes", *links, "side,Hill Road,0,99,false,2,30,1800,1"],
        "demand.csv": ["origin,destination,trips", "99,80,600", "10,30,50", "2,20,50"],
        "counts.txt": ["link_id,from_node_id,to_node_id,count", "m5,5,6,640", "m25,25,26,700", "side,99,0,580"],
        "zones.txt": ["zone_id,district", "99,10", "10,2", "2,=1+1"],
        "project.toml": ["name = '@wide'", "[[widen]]", f"street = '{STREET}'", "ends = ['20', '60']"],
    }
    for name, lines in files.items():
        (folder / name).write_text("\n".join(lines) + "\n")
    units = ["--length-unit", "miles", "--speed-unit", "mph", "--period", "07:00-08:00"]
    tidewarp("import", "gmns", folder, *units, "--out", folder / "roads")
    tidewarp("assign", folder / "roads/scenario.toml", "--counts", folder / "counts.txt", "--sequential", "--out", folder / "study")
    return folder


def cells(file):
    return list(csv.DictReader(file.read_text().splitlines()))


def opened(page, folder):
    """Gives the texts that its canvases have."""
    page.add_init_script(NOTE_TEXTS)
    page.goto((folder / "report.html").as_uri())
    page.wait_for_function("() => written.has('Hill Road')")
    return page.evaluate("[...written]")


def test_a_study_has_street_names_ids_and_miles(page, region):
    assert STREET in opened(page, region / "study")
    expect(page.get_by_text("Show in km")).to_be_visible()
    assert any(row[0][1].endswith(f", {STREET}") and row[0][1][1:3].isdigit() for row in rows(page, "Worst bottlenecks"))
    assert {row["street"] for row in cells(region / "roads/links.csv")} == {f"'{STREET}", "Hill Road"}


def test_a_calibrations_worst_counts_have_their_streets_and_a_map(page, region):
    tidewarp("calibrate", region / "study", "--counts", region / "counts.txt", "--rounds", "1", "--sequential", "--out", region / "fitted")
    opened(page, region / "fitted")
    assert {row[0][0] for row in rows(page, "Worst matches")} == {f"m5 from 5 to 6, {STREET}", f"m25 from 25 to 26, {STREET}", "side from 99 to 0, Hill Road"}
    expect(card(page, "Where the model is wrong").locator("canvas")).to_be_visible()


def test_a_corridor_is_outlined_and_not_covered(page, region):
    asked = ["--project", region / "project.toml", "--seeds", "2", "--iterations", "1", "--sequential"]
    tidewarp("compare", region / "study", *asked, "--out", region / "wide")
    opened(page, region / "wide")
    assert len(rows(page, "What the project changes")) == 80
    # Its two edges are each half the map long, and under two pixels wide.
    assert 100 < colours(page.locator("#map")).get(PINK, 0) < 2 * page.locator("#map").bounding_box()["width"]


def test_a_rankings_warnings_and_names_are_plain_text(page, region):
    tidewarp("rank", region / "study", region / "project.toml", "--seeds", "2", "--iterations", "1", "--sequential", "--out", region / "board")
    page.goto((region / "board/report.html").as_uri())
    expect(page.locator("#warnings")).to_contain_text("their places are unsure: @wide.")
    assert cells(region / "board/ranking.csv")[0]["project"] == "'@wide"


def test_districts_are_in_the_order_of_their_numbers(page, region):
    tidewarp("measure", region / "study", "--zone-data", region / "zones.txt", "--out", region / "measured")
    opened(page, region / "measured")
    assert [row[0][0] for row in rows(page, "By district")] == ["2", "10", "=1+1"]
    assert [row["district"] for row in cells(region / "measured/districts.csv")][:3] == ["2", "10", "'=1+1"]
