"""What a report shows is checked against DuckDB's reading of the same tables."""

import json
import shutil
from collections import Counter

import duckdb
import pytest
from playwright.sync_api import expect
from rig import BRIDGE, PHOLD, SMALL, card, colours, figure, number, rows, run_town, tidewarp

UNFINISHED = 5
TINY = ["--set", "city.intersections=400", "--set", "demand.trips=500"]


def show(page, out):
    """Opens a copy that has nothing beside it."""
    alone = out / "alone"
    alone.mkdir(exist_ok=True)
    page.goto(shutil.copyfile(out / "report.html", alone / "report.html").as_uri())


def delays(out):
    """Vehicle-hours by the user's name for each link, greatest first."""
    parts = f"""SELECT link, volume * (mean_travel_ms - free_flow_ms) AS ms
        FROM '{out}/link_stats/*.parquet' JOIN '{out}/links.csv' USING (link)"""
    if (out / "aside_ledger").exists():
        parts += f" UNION ALL SELECT link, ms FROM '{out}/aside_ledger/*.parquet' WHERE kind = {UNFINISHED}"
    return dict(
        duckdb.sql(f"""
        SELECT [link_id, from_node_id, to_node_id], sum(ms) / 3.6e6 AS hours
        FROM ({parts}) JOIN '{out}/links.csv' USING (link)
        GROUP BY ALL ORDER BY hours DESC""")
        .select("array_to_string(#1, '|'), hours")
        .fetchall()
    )


def with_waits(out):
    """The same, and the time that trips waited for each link at their origins."""
    waits = duckdb.sql(f"""
        WITH exits AS (SELECT *, rank() OVER (PARTITION BY from_node_id ORDER BY link) - 1 AS exit FROM '{out}/links.csv')
        SELECT concat_ws('|', link_id, from_node_id, to_node_id), sum(wait_ms) / 3.6e6
        FROM '{out}/origin_waits/*.parquet' AS waits JOIN '{out}/intersections.csv' USING (lp)
        JOIN exits ON from_node_id = node_id AND exits.exit = waits.exit GROUP BY ALL""")
    return (Counter(delays(out)) + Counter(dict(waits.fetchall()))).most_common()


def name(cell):
    return "|".join([cell[-2], *cell[-1].split(" → ")])


def red_pixels(page):
    return sum(
        count for (red, green, _), count in colours(page.locator("#map")).items() if red > 220 and green < 120
    )


def test_figures_and_bottlenecks_are_those_of_the_tables(page, one_bridge):
    show(page, one_bridge)
    trips = f"'{one_bridge}/trips/*.parquet'"
    finished, unfinished, delay = duckdb.sql(
        f"SELECT count_if(finished), count_if(NOT finished), avg(delay_ms) FILTER (finished) / 6e4 FROM {trips}"
    ).fetchall()[0]
    forced = json.loads((one_bridge / "summary.json").read_text())["model"]["forced_releases"]
    assert unfinished > 0
    for label, value in {
        "Trips finished": finished,
        "Unfinished trips": unfinished,
        "Forced releases": forced,
    }.items():
        assert number(figure(page, label).inner_text()) == value
    expect(figure(page, "Mean delay")).to_have_text(f"{round(delay, 1):g} min")
    (least,) = duckdb.sql(f"SELECT avg(delay_ms) / 6e4 FROM {trips}").fetchall()[0]
    expect(figure(page, "Mean delay").locator("..")).to_contain_text(f"unfinished: over {round(least, 1):g} min")

    shown, expected = rows(page, "Worst bottlenecks"), with_waits(one_bridge)[:12]
    # The bridge causes the queues, but those streets have more delay than it has.
    assert BRIDGE in [name(row[0]).split("|")[0] for row in shown[12:]] and len(shown) <= 15
    shown = shown[:12]
    assert [name(row[0]) for row in shown] == [link for link, _ in expected]
    assert [number(row[1][0]) for row in shown] == pytest.approx([hours for _, hours in expected], abs=0.5)

    crowd = duckdb.sql(f"""SELECT node_id, count(*) FROM {trips} JOIN '{one_bridge}/intersections.csv' USING (lp)
        WHERE NOT finished GROUP BY lp, node_id ORDER BY 2 DESC, lp DESC""").fetchall()[0]
    assert rows(page, "Where they were")[0] == [[crowd[0]], [str(crowd[1])]]


def test_the_slider_shows_the_jam_grow(page, one_bridge):
    show(page, one_bridge)
    page.get_by_label("Time").fill("0")
    expect(page.locator("#period-label")).to_have_text("07:00–07:15")
    early = red_pixels(page)
    page.get_by_label("Time").fill("3")
    expect(page.locator("#period-label")).to_have_text("07:45–08:00")
    assert red_pixels(page) > 1.5 * early
    page.get_by_role("button", name="Play").click()
    expect(page.locator("#period-label")).not_to_have_text("07:45–08:00")


def test_choosing_a_bottleneck_takes_the_map_to_it(page, one_bridge):
    show(page, one_bridge)
    assert BRIDGE in card(page, "Worst bottlenecks").inner_text()
    card(page, "Worst bottlenecks").locator("tbody tr", has_text=BRIDGE).first.click()
    volume, travel_ms, free_flow_ms = duckdb.sql(f"""
        SELECT volume, mean_travel_ms, free_flow_ms FROM '{one_bridge}/link_stats/*.parquet'
        JOIN '{one_bridge}/links.csv' USING (link) WHERE link_id = '{BRIDGE}' ORDER BY 2 DESC, time""").fetchall()[0]
    colours(page.locator("#map"))
    size = page.locator("#map").bounding_box()
    # Just south of the middle is the eastbound side.
    page.locator("#map").hover(position={"x": size["width"] / 2, "y": size["height"] / 2 + 3})
    speed = round(100 * free_flow_ms / travel_ms)
    expect(page.locator("#map-tip")).to_have_text(
        f"Link {BRIDGE}\n{volume} left, at {speed}% of free-flow speed"
    )


def test_a_new_bridge_is_compared_by_the_users_ids(page, one_bridge, two_bridges):
    tidewarp("report", two_bridges, "--against", one_bridge)
    show(page, two_bridges)
    before, after = delays(one_bridge), delays(two_bridges)
    changes = {link: after.get(link, 0) - before.get(link, 0) for link in before | after}
    for title, pick in {"Where delay grew most": max, "Where delay fell most": min}.items():
        link, change, *_ = rows(page, title)[0]
        assert name(link) == pick(changes, key=changes.get)
        assert number(change[0]) == pytest.approx(changes[name(link)], abs=0.5)
    assert "new bridge" in card(page, "Where delay grew most").inner_text()
    expect(figure(page, "Mean delay").locator("+ small .good")).to_contain_text("−")
    expect(page.locator("#map-title")).to_have_text("Speed against the baseline")
    # The new bridge has a queue only while trips still depart, and the map may open in the period after that.
    page.get_by_label("Time").fill("3")
    expect(page.locator("#period-label")).to_have_text("07:45–08:00")
    drawn = colours(page.locator("#map"))
    assert any(blue > 230 and red < 100 for red, _, blue in drawn), "somewhere is faster"
    assert any(red > 230 and blue < 100 for red, _, blue in drawn), "somewhere is slower"


def test_a_sample_is_scaled_up_and_streets_are_named(page, tmp_path):
    tidewarp("example", tmp_path / "town")
    tidewarp("import", "gmns", tmp_path / "town/network", "--sample", "0.25", "--out", tmp_path / "quarter")
    tidewarp("run", tmp_path / "quarter/scenario.toml", "--sequential", "--out", out := tmp_path / "morning")
    show(page, out)
    finished = json.loads((out / "summary.json").read_text())["model"]["trips_finished"]
    assert number(figure(page, "Trips finished").inner_text()) == 4 * finished
    low, high = map(number, figure(page, "Delay on links").inner_text().split(" to "))
    assert (low + high) / 2 == pytest.approx(4 * sum(delays(out).values()), abs=0.5)
    expect(figure(page, "Scaled up")).to_have_text("× 4")
    expect(page.locator(".warning").first).to_contain_text("25% sample")
    link, hours, *_ = rows(page, "Worst bottlenecks")[0]
    assert link[-2] == "D2-E2, Ferry Bridge" and number(hours[0]) == pytest.approx(
        4 * max(delays(out).values()), abs=0.5
    )


def test_a_sample_that_cannot_tell_its_delay_gives_a_range_in_its_place(page, tmp_path):
    (files := tmp_path / "files").mkdir()
    (files / "config.csv").write_text("long_length,speed\nmeter,kph\n")
    (files / "node.csv").write_text("node_id,x_coord,y_coord\nO,0,0\nF,2000,0\nA,2600,0\nD,3600,0\nE,2000,1000\n")
    links = "1,O,F,2000,3600,1,60\n2,F,E,1000,3600,1,60\n3,F,A,600,1200,1,60\n4,A,D,1000,3600,1,60\n"
    (files / "link.csv").write_text("link_id,from_node_id,to_node_id,length,capacity,lanes,free_speed\n" + links)
    (files / "demand.csv").write_text("o_node_id,d_node_id,volume\nO,D,1500\nO,E,1000\n")
    options = ["--period", "07:00-08:00", "--accept", "demand", "--sample", "0.02"]
    tidewarp("import", "gmns", files, *options, "--out", tmp_path / "roads")
    tidewarp("run", tmp_path / "roads/scenario.toml", "--sequential", "--out", tmp_path / "run")
    tidewarp("assign", tmp_path / "roads/scenario.toml", "--sequential", "--out", tmp_path / "study")
    tidewarp("measure", tmp_path / "run", "--out", tmp_path / "measured")
    # All the trips have 290 hours of delay, and 140 of driving.
    for out, label, hours in [
        ("run", "Delay on links", 290),
        ("study", "Vehicle-hours", 430),
        ("measured", "Hours of delay", 290),
    ]:
        show(page, tmp_path / out)
        low, high = map(number, figure(page, label).inner_text().split(" to "))
        assert low < hours < high < 1.5 * hours, out


@pytest.mark.parametrize("end", ["09:00", "45:00", "100:00", "400:00"])
def test_the_charts_of_a_long_run_keep_their_time_axis(page, tmp_path, end):
    tidewarp("run", SMALL, "--sequential", "--out", tmp_path, *TINY, "--set", f"end={end}")
    page.add_init_script("""const pen = CanvasRenderingContext2D.prototype;
        const { clearRect, fillText } = pen;
        pen.clearRect = function (...area) {
            this.canvas.texts = [];
            clearRect.apply(this, area);
        };
        pen.fillText = function (text, ...place) {
            this.canvas.texts?.push(String(text));
            fillText.call(this, text, ...place);
        };""")
    show(page, tmp_path)
    for title in ["Trips", "Under way", "Delay"]:
        colours(canvas := card(page, title).locator("canvas"))
        assert sum(":" in text for text in canvas.evaluate("(canvas) => canvas.texts")) >= 2, title


def test_a_large_city_is_drawn_in_cells_with_its_jam_in_place(page, tmp_path):
    settings = [
        "city.intersections=40000",
        "demand.trips=60000",
        "end=08:00",
        "incident=[]",
        "demand.mean_links=10",
    ]
    settings += [
        "demand.hotspot=[{role='destination', radius=0.005, path=[{at='07:00', x=0.8, y=0.25, share=0.5}, {at='09:00', x=0.8, y=0.25, share=0.5}]}]"
    ]
    tidewarp("run", SMALL, "--sequential", "--out", tmp_path, *(f"--set={setting}" for setting in settings))
    show(page, tmp_path)
    expect(page.locator("#map-note")).to_contain_text("cell")
    east, north = page.locator("#map").evaluate("""(canvas) => {
        const { data, width, height } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
        const red = [...Array(width * height).keys()].filter((at) => data[4 * at] > 220 && data[4 * at + 1] < 90);
        const side = Math.min(width, height);
        const mean = (along) => 0.5 + sum(red, along) / red.length / side;
        return [mean((at) => (at % width) - width / 2), mean((at) => height / 2 - at / width)];
    }""")
    assert (east, north) == pytest.approx((0.8, 0.25), abs=0.05)


def test_another_model_gets_the_story_of_its_run(page, tmp_path):
    for workers in "23":
        tidewarp("run", PHOLD, "--workers", workers, "--out", tmp_path / workers)
    tidewarp("report", tmp_path / "3", "--against", tmp_path / "2")
    show(page, tmp_path / "3")
    expect(page.locator("#traffic")).to_be_hidden()
    expect(figure(page, "Workers").locator("..")).to_have_text("Workers3baseline 2")
    expect(card(page, "What held the run back")).to_contain_text("127.0.0.1")
    expect(card(page, "Results")).to_contain_text(
        json.loads((tmp_path / "3/summary.json").read_text())["event_digest"]
    )
    assert colours(card(page, "Committed against undone work").locator("canvas"))[(0x1F, 0x6F, 0xB2)] > 1000


@pytest.mark.parametrize("table, says", [("trips", "There is no map"), ("link_stats", "`trips` has no rows")])
def test_a_missing_table_is_explained(page, tmp_path, table, says):
    tidewarp("run", SMALL, "--sequential", "--out", tmp_path, *TINY, "--set", f"output.tables=[{table}]")
    show(page, tmp_path)
    expect(page.locator("body")).to_contain_text(says, use_inner_text=True)
    assert "NaN" not in page.locator("body").inner_text()


def test_a_killed_run_is_not_passed_off_as_whole(page, tmp_path):
    tidewarp("run", SMALL, "--sequential", "--out", tmp_path, *TINY)
    (tmp_path / "summary.json").unlink()
    tidewarp("report", tmp_path)
    show(page, tmp_path)
    expect(page.locator(".warning")).to_contain_text("was killed")
    expect(figure(page, "Unfinished trips")).to_have_count(0)


def test_each_class_has_its_own_figures(page, tmp_path):
    (tmp_path / "node.csv").write_text("node_id\n1\n2\n")
    (tmp_path / "link.csv").write_text("from_node_id,to_node_id,length,free_speed,toll\n1,2,6,60,1.5\n")
    (tmp_path / "demand.csv").write_text("origin,destination,trips,mode\n1,2,100,car\n1,2,20,truck\n")
    tidewarp("import", "gmns", tmp_path, "--length-unit", "km", "--speed-unit", "kph", "--out", tmp_path / "road")
    tidewarp("run", tmp_path / "road/scenario.toml", "--sequential", "--out", tmp_path / "run")
    show(page, tmp_path / "run")
    trucks = next(row for row in rows(page, "Classes of vehicles") if row[0] == ["truck"])
    assert [number(trucks[column][0]) for column in (1, 2, 3, 4, 7)] == [20, 0, 2, 120, 30]
    expect(figure(page, "Toll revenue")).to_have_text("180")
