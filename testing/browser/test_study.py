"""What a planner takes away from a study and a comparison, read by other programs than the one that wrote it."""

import json
import math
import os
import random
import re
import shutil
import subprocess
import sys
from pathlib import Path

import duckdb
import openmatrix
import pytest
from playwright.sync_api import expect
from rig import BRIDGE, PROGRAM, ROOT, SMALL, card, colours, figure, number, rows, tidewarp

GREY = (0x55, 0x60, 0x6E)
PINK = (0xFF, 0x5F, 0xD2)
# Published networks, laid out as FORMAT/NAME, if the variable names a folder of them.
NETWORKS = sorted(Path(folder).glob("*/*/")) if (folder := os.environ.get("TIDEWARP_NETWORKS")) else []
SECOND_BRIDGE = """
[[add]]
id = "-new"
from = "n4-2"
to = "n5-2"
length_m = 305
speed_kph = 50
two_way = true
"""


@pytest.fixture(scope="module")
def study(two_bridges, tmp_path_factory):
    out = tmp_path_factory.mktemp("study") / "study"
    tidewarp("assign", two_bridges.parent / "town/scenario.toml", "--set", "end=12:00", "--sequential", "--out", out)
    return out


@pytest.fixture(scope="module")
def comparison(one_bridge, tmp_path_factory):
    folder = tmp_path_factory.mktemp("comparison")
    (folder / "bridge.toml").write_text(SECOND_BRIDGE)
    scenario = one_bridge.parent / "town/scenario.toml"
    tidewarp("assign", scenario, "--set", "end=12:00", "--sequential", "--out", folder / "study")
    tidewarp("compare", folder / "study", "--project", folder / "bridge.toml", "--seeds", "5", "--sequential", "--out", folder / "out")
    return folder / "out"


def query(folder, text):
    with duckdb.connect(config={"file_search_path": str(folder)}) as database:
        return database.sql(text).fetchall()


def check_gap(study, *trips):
    return subprocess.run([sys.executable, ROOT / "benchmarks/check-gap.py", study, *trips]).returncode


def test_an_independent_script_finds_the_same_gap(study, tmp_path):
    assert check_gap(study) == 0
    smaller = ["--set", "city.intersections=900", "--set", "demand.trips=6000", "--set", "incident.0.capacity=0"]
    tidewarp("assign", SMALL, *smaller, "--iterations", "4", "--sequential", "--out", tmp_path / "city")
    assert check_gap(tmp_path / "city") == 0

    forged = shutil.copytree(study, tmp_path / "forged")
    slower = f"SELECT * REPLACE (travel_ms + 1000 AS travel_ms) FROM '{study}/link_times.parquet'"
    duckdb.sql(f"COPY ({slower}) TO '{forged}/link_times.parquet'")
    assert check_gap(forged) == 1


@pytest.mark.parametrize("network", NETWORKS, ids=lambda network: network.name)
def test_the_router_is_dijkstra_on_every_published_network(network, tmp_path):
    tidewarp("import", network.parent.name, network, "--out", tmp_path / "roads")
    options = ["--iterations", "2", "--sequential", "--no-report", "--out", tmp_path / "study"]
    tidewarp("assign", tmp_path / "roads/scenario.toml", *options)
    assert check_gap(tmp_path / "study", "10000") == 0


def test_routes_are_what_was_driven_and_the_guides_select_link_query_works(study):
    volumes = "SELECT link, sum(volume) FROM 'final/link_stats/*.parquet' GROUP BY ALL ORDER BY ALL"
    uses = "SELECT link, count(*) FROM (SELECT unnest(links) AS link FROM 'routes/*.parquet') GROUP BY ALL ORDER BY ALL"
    assert query(study, uses) == query(study, volumes)

    guide = re.search(r"```sql\n(.*?)```", (ROOT / "docs/guide/studies.md").read_text(), re.S)[1]
    selected = query(study, guide.replace("YOUR LINK", "new bridge"))
    crossing = "SELECT sum(volume) FROM 'final/link_stats/*.parquet' JOIN 'links.parquet' USING (link) WHERE link_id = 'new bridge'"
    assert selected[0] == ("new bridge", "n4-2", "n5-2", query(study, crossing)[0][0])
    # Nobody crosses twice, and all who cross go on from the east bank, unless they have arrived.
    assert BRIDGE not in [link_id for link_id, *_ in selected] and len(selected) > 20
    assert 0 < sum(vehicles for _, tail, _, vehicles in selected if tail == "n5-2") <= selected[0][3]


def test_skims_are_the_same_in_parquet_and_omx_and_right_on_paper(study):
    numbers = dict(query(study, "SELECT zone_id, omx_zone FROM 'zones.parquet'"))
    skims = query(study, "FROM 'skims.parquet'")
    assert len(skims) == 2 * 100 * 100
    with openmatrix.open_file(study / "skims.omx") as omx:
        assert omx.shape() == (100, 100) and omx.version() == b"0.2"
        index, matrices = omx.mapping("zone"), {name: omx[name][:] for name in omx.list_matrices()}
    for start, origin, destination, seconds, metres in skims:
        period, cell = {25_200_000: "0700", 27_000_000: "0730"}[start], (index[numbers[origin]], index[numbers[destination]])
        assert (matrices[f"time_s_{period}"][cell], matrices[f"distance_m_{period}"][cell]) == (seconds, metres)
    early = {(origin, destination): rest for start, origin, destination, *rest in skims if start == 25_200_000}
    # Westwards the roads are empty: 9 blocks of 305 m at 50 km/h. Eastwards there is a queue at the bridge.
    assert early["n9-2", "n0-2"] == pytest.approx([9 * 305 / 50 * 3.6, 9 * 305], rel=0.01)
    assert early["n0-2", "n9-2"][0] > early["n9-2", "n0-2"][0] + 10 and early["n3-3", "n3-3"] == [0, 0]


def test_an_overloaded_grid_with_arrows_levels_off_and_shows_its_gap(page, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(ROOT / "benchmarks/verdicts")
    import grids

    case, dice, near = grids.Case(0, PROGRAM, tmp_path), random.Random(1), grids.neighbours(8)
    grids.write_signals(case, near)
    links = [(f"l{a}_{b}", a, b, dice.randint(340, 460), 3200) for a in near for b in near[a]]
    case.make_roads(links, [(*dice.sample(list(near), 2), 20) for _ in range(200)], until="07:10")
    record = case.assign("--require-settled")
    of_gap = record["gap"] / (1 + record["gap"])
    assert record["gap"] > 0.02 and of_gap < 0.06 and record["vehicle_hours_margin"] < (0.02 + of_gap) * record["vehicle_hours"]
    tidewarp("report", tmp_path / "study")
    page.goto((tmp_path / "study/report.html").as_uri())
    expect(figure(page, "Outcome")).to_have_text("Levelled off")
    expect(figure(page, "Gap")).to_have_text(f"{record['gap']:.2%}")


def test_a_study_shows_its_convergence_and_its_fit_to_counts(page, study):
    in_period = "time > 25200000 AND time <= 27000000"
    volumes = f"SELECT link_id, sum(volume) FROM 'final/link_stats/*.parquet' JOIN 'links.parquet' USING (link) WHERE {in_period}"
    modelled = query(study, f"{volumes} AND link_id LIKE 'east%' GROUP BY ALL ORDER BY ALL")
    counted = [volume * (1 + index % 4 / 3) for index, (_, volume) in enumerate(modelled)]
    lines = [f"{link_id},{count},07:00,07:30\n" for (link_id, _), count in zip(modelled, counted)]
    (study / "counts.csv").write_text("link_id,count,from,to\n" + "".join(lines))
    tidewarp("report", study)
    page.goto((study / "report.html").as_uri())

    record = json.loads((study / "study.json").read_text())
    outcomes = {"converged": "Converged", "level": "Levelled off", None: "Not converged"}
    expect(figure(page, "Outcome")).to_have_text(outcomes[record["ending"]])
    expect(figure(page, "Vehicle-hours")).to_have_text(re.compile(r"^[\d,.]+ ± [\d,.]+$"))
    expect(figure(page, "Gap")).to_have_text(f"{record['gap']:.2%}")
    assert (0x1F, 0x6F, 0xB2) in colours(card(page, "Convergence").locator("canvas"))
    pairs = [(2 * volume, 2 * count) for (_, volume), count in zip(modelled, counted)]
    gehs = [(2 * (ours - theirs) ** 2 / (ours + theirs)) ** 0.5 for ours, theirs in pairs]
    rmse = (sum((ours - theirs) ** 2 for ours, theirs in pairs) / len(pairs)) ** 0.5 / (2 * sum(counted) / len(pairs))
    good = sum(geh < 5 for geh in gehs) / len(gehs)
    assert 0.3 < good < 0.95
    assert number(figure(page, "GEH under 5").inner_text()) == pytest.approx(100 * good, abs=0.5)
    assert number(figure(page, "%RMSE").inner_text()) == pytest.approx(100 * rmse, abs=0.5)
    assert number(rows(page, "Worst matches")[0][4][0]) == pytest.approx(max(gehs), abs=0.05)
    assert len(colours(card(page, "Modelled against counted").locator("canvas"))) > 5


def test_the_scale_bar_measures_the_map(page, study):
    page.goto((study / "report.html").as_uri())
    for blocks_in_view in (9, 4.5):
        colours(page.locator("#map"))
        bar, canvas = page.locator("#map-scale"), page.locator("#map").bounding_box()
        metres = number(bar.inner_text()) * (1000 if "km" in bar.inner_text() else 1)
        # The coordinates are feet, with 1,000 to a block.
        metres_in_view = metres * (min(canvas["width"], canvas["height"]) - 16) / bar.bounding_box()["width"]
        assert metres_in_view == pytest.approx(blocks_in_view * 304.8, rel=0.02)
        page.get_by_label("Zoom in").click()


def test_a_network_without_coordinates_is_called_a_diagram(page, one_bridge, tmp_path):
    files = shutil.copytree(one_bridge.parent / "files", tmp_path / "files")
    (files / "node.csv").write_text(re.sub(r",\d+,\d+", ",,", (files / "node.csv").read_text()))
    tidewarp("import", "gmns", files, "--out", tmp_path / "town")
    tidewarp("run", tmp_path / "town/scenario.toml", "--sequential", "--out", tmp_path / "run")
    page.goto((tmp_path / "run/report.html").as_uri())
    expect(page.locator("#map-scale")).to_contain_text("A diagram, not a map")


def test_a_comparison_colours_only_what_stands_out_from_the_noise(page, comparison):
    page.goto((comparison / "report.html").as_uri())
    saved = json.loads((comparison / "comparison.json").read_text())["vehicle_hours_saved"]
    expect(figure(page, "The project")).to_have_text("Saves time")
    expect(figure(page, "Vehicle-hours")).to_have_text(re.compile(r"^saves [\d,.]+$"))
    assert number(figure(page, "Vehicle-hours").inner_text()) == pytest.approx(saved["mean"], abs=0.5)

    # Student's t is 4.604 for 99% and five seeds.
    own = """SELECT link, abs(avg(change)) > 4.6041 * greatest(stddev(change), sqrt(1 / 12)) / sqrt(5)
             FROM (SELECT link, project::INT - base::INT AS change FROM 'link_volumes.parquet') GROUP BY ALL ORDER BY ALL"""
    clear = query(comparison, "SELECT link, is_clear FROM 'link_changes.parquet' ORDER BY ALL")
    assert clear == query(comparison, own) and {is_clear for _, is_clear in clear} == {True, False}
    changes = dict(query(comparison, "SELECT link_id, change FROM 'link_changes.parquet' WHERE is_clear"))
    assert changes["-new"] > 500 and changes["-new"] == pytest.approx(-changes[BRIDGE])

    drawn = colours(page.locator("#map"))
    # Grey lines are thinner than a pixel, so their colour is blended.
    faint = colours(page.locator("#map"), least_alpha=80).items()
    assert sum(count for colour, count in faint if math.dist(colour, GREY) < 5) > 100
    assert any(red > 240 and blue < 100 for red, _, blue in drawn) and any(red < 100 and blue > 240 for red, _, blue in drawn)
    expect(page.locator("#map-note")).to_have_text("Grey is within the noise.")


def test_a_comparison_lists_and_marks_its_changes_and_calls_a_cost_a_cost(page, study, tmp_path):
    (tmp_path / "shut.toml").write_text('[[close]]\nlinks = ["new bridge"]\n')
    options = ["--project", tmp_path / "shut.toml", "--iterations", "6", "--sequential", "--out", tmp_path / "out"]
    tidewarp("compare", study, *options)
    page.goto((tmp_path / "out/report.html").as_uri())
    expect(figure(page, "Vehicle-hours")).to_have_text(re.compile(r"^costs [\d,.]+$"))
    assert not re.search("saved|[-−]\\d", page.locator("#study-figures").inner_text())
    assert sorted(rows(page, "What the project changes")) == [
        [["new bridge", ends], ["0.30 km"], ["closed"]] for ends in ("n4-2 → n5-2", "n5-2 → n4-2")
    ]
    assert colours(page.locator("#map")).get(PINK, 0) > 50

    page.goto((study / "report.html").as_uri())
    assert PINK not in colours(page.locator("#map"))
