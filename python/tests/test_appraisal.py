"""`appraise` against the oracle on drawn inputs, and on the files that offices really have."""

import csv
import json
import math
import os
import random
import re
import shutil
import subprocess
import tarfile
from html.parser import HTMLParser
from pathlib import Path

import appraisal_oracle
import office as plain
import pandas as pd
import pytest
import tidewarp

pytestmark = pytest.mark.filterwarnings("ignore::tidewarp.ResultWarning")

ROOT = Path(__file__).resolve().parents[2]
BRIDGE = "A bridge at Garden Street"
ODD = '=1+1, <script>alert("é")</script>'
PROJECTS = {
    BRIDGE: "[[add]]\nid = 'new'\nfrom = 'D4'\nto = 'E4'\nlength_m = 930\nspeed_kph = 40\ncapacity = 900\ntwo_way = true",
    ODD: "[[widen]]\nlinks = ['D2-E2']",
    "007": "[[toll]]\nlinks = ['A1-B1', 'D2-E2']\nprice = 0.1",
}
EFFORT = {"seeds": 2, "iterations": 8, "sequential": True, "progress": False}
# `APPRAISAL_DRAWS=1000-1500` tries others.
DRAWS = range(*map(int, os.environ.get("APPRAISAL_DRAWS", "0-25").split("-")))


def write_csv(name, heading, rows):
    with open(name, "w", newline="", encoding="utf-8") as file:
        csv.writer(file).writerows([heading.split(","), *rows])


@pytest.fixture(scope="module")
def region(town, tmp_path_factory):
    """The town with types of road, cars and trucks: two rankings of unlike demand, and the second one's comparisons."""
    folder = tmp_path_factory.mktemp("region")
    network = shutil.copytree(town.path / "network", folder / "network")
    links = pd.read_csv(network / "link.csv")
    links["facility_type"] = ["Arterial" if it[0] != it[3] else "local" for it in links.link_id]
    links.to_csv(network / "link.csv", index=False)
    (network / "config.csv").write_text("long_length,speed,currency\nmeter,kph,USD\n")
    files = [folder / f"{number}.toml" for number in range(len(PROJECTS))]
    for file, (name, text) in zip(files, PROJECTS.items(), strict=True):
        file.write_text(f"name = {json.dumps(name)}\n{text}")
    for name, scale in [("light", 0.5), ("heavy", 0.7)]:
        table = "[[table]]\nfile = 'trips.csv'\nperiod = '07:00-09:00'\nclass = '{}'\nscale = {}\nvot = {}\n"
        (network / "demand.toml").write_text(table.format("car", scale, 20) + table.format("truck", 0.1, 40))
        roads = tidewarp.import_network("gmns", network, out=folder / f"{name}-roads", progress=False)
        study = tidewarp.assign(roads, out=folder / f"{name}-study", sequential=True, progress=False)
        tidewarp.rank(study, files, out=folder / name, **EFFORT)
    for number, file in enumerate(files):
        tidewarp.compare(study, file, out=folder / f"alone-{number}", **EFFORT)
    tidewarp.compare(study, files[0], out=folder / "narrower", capacities=0.9, **EFFORT | {"iterations": 1})
    return folder


def draw_terms(draw, region):
    opening, years = draw.randint(2025, 2035), draw.choice([draw.randint(1, 59)] * 3 + [60])

    def some_years():
        return [opening - draw.randint(0, 6), *draw.sample(range(opening + 1, opening + 70), draw.randint(0, 2))]

    def some_costs():
        # The first row builds it, and any after the opening cost less.
        when = [draw.randint(opening - 4, opening), *(draw.randint(opening - 4, opening + years - 1) for _ in range(3))]
        first = draw.randint(1, 99) * 10**5
        rows = [
            (
                year,
                round(first * (draw.uniform(0.01, 0.08 if year == opening + 1 else 0.33) if year > opening else draw.uniform(1, 3))),
                draw.choice([None, 0, draw.randint(-9, 99) * 1000]),
                draw.choice([None, draw.randint(5, 90), draw.randint(10, 40) / 2]),
            )
            for year in when[: draw.randint(1, 4)]
        ]
        # Capital of any size may follow from three years before the end of a life that began at the opening.
        if lives := [life for year, _, _, life in rows if life and year <= opening]:
            year = opening + max(2, math.ceil(min(lives)) - draw.randint(0, 3))
            renewal = (year, draw.randint(1, 999) * 10**5, None, draw.choice([None, draw.randint(5, 90)]))
            rows += [renewal] if year < opening + years else []
        # A 0 that ends the maintenance needs a row of its own, after the opening.
        ends = [(year, 0, 0, None) for year, _, upkeep, _ in rows if upkeep == 0 and year > opening]
        return [(year, capital, upkeep or None, life) for year, capital, upkeep, life in rows] + ends

    periods = draw.sample(["AM", "PM", "weekend"], draw.randint(1, 2))
    slots = [(year, period, draw.randint(50, 365)) for year in some_years() for period in periods]
    # A study stands for one period, in any of its years.
    studies = draw.sample([[["light"]], [["heavy"], ["alone-0", "alone-1", "alone-2"]]], 2)
    folders = dict(zip(periods, studies if len(periods) == 2 else [studies[0] + studies[1]], strict=False))
    links = pd.read_csv(region / "alone-0/base/links.csv")
    own = pd.read_csv(region / "network/link.csv")
    stated = dict.fromkeys(draw.sample([*own.link_id, "new", "new"], 9), "bridge")
    return {
        "price_year": draw.randint(2020, 2034),
        "opening_year": opening,
        "years": years,
        "rules": draw.choice(["usdot", "tag"]),
        "toll_collector": draw.choice(["public", "private"]),
        "carbon_discount_rate": draw.choice([None, 0.02]),
        "discount_rate": draw.randint(0, 100) / 1000,
        "later_rates": {opening + draw.randint(-3, 40): draw.randint(0, 50) / 1000 for _ in range(draw.randint(0, 2))},
        "runs": [(region / name, *slot) for slot in slots for name in draw.choice(folders[slot[1]])],
        "classes": ["car", "truck"],
        "values": {
            name: {year: (draw.uniform(5, 60), draw.uniform(1, 2), draw.uniform(0.1, 1)) for year in some_years()}
            for name in ["car", "truck"]
        },
        "costs": {name: some_costs() for name in PROJECTS},
        "crashes": {
            road: {severity: (draw.uniform(0, 2), draw.uniform(1e3, 1e6)) for severity in ["fatal", "injury"]}
            for road in ["all", *draw.sample(["arterial", "local", "bridge"], draw.randint(0, 3))]
        },
        "links": links,
        "stated_types": stated,
        "types": dict(zip(own.link_id, own.facility_type.str.lower(), strict=True)) | stated,
        "speeds": [5, 20, 45, 90],
        "rates": {name: [draw.uniform(1, 900) for _ in range(4)] for name in ["co2", "nox"]},
        "prices": {name: {year: draw.uniform(0, 900) for year in some_years()} for name in ["co2", "nox"]},
    }


def write_terms(terms, in_km):
    unit, size = ("km", 1000 / appraisal_oracle.MILE_M) if in_km else ("mile", 1)
    keys = ["price_year", "opening_year", "years", "rules", "toll_collector", "discount_rate", "carbon_discount_rate"]
    lines = ["currency = 'USD'", *(f"{key} = {terms[key]!r}" for key in keys if terms[key] is not None)]
    prices = {f"price_per_tonne.{name}": by_year for name, by_year in terms["prices"].items()}
    for heading, by_year in {"later_discount_rates": terms["later_rates"], **prices}.items():
        lines += [f"[{heading}]", *(f"{year} = {figure}" for year, figure in by_year.items())]
    Path("appraisal.toml").write_text("\n".join(lines))
    values = [(name, year, *it[:2], it[2] * size) for name, own in terms["values"].items() for year, it in own.items()]
    crashes = [(road, name, it[0] * size, it[1]) for road, own in terms["crashes"].items() for name, it in own.items()]
    costs = [(name, *row) for name, rows in terms["costs"].items() for row in rows]
    write_csv("runs.csv", "folder,year,period,times_a_year", terms["runs"])
    write_csv("values.csv", f"class,year,value_per_person_hour,occupancy,cost_per_{unit}", values)
    write_csv("costs.csv", "project,year,capital,maintenance,life_years", costs)
    write_csv("crashes.csv", f"facility_type,severity,per_million_vehicle_{'km' if in_km else 'miles'},cost_each", crashes)
    write_csv("link_types.csv", "link_id,facility_type", terms["stated_types"].items())
    write_csv("rates.csv", "speed_kph,co2_g_per_km,nox_g_per_km", zip(terms["speeds"], *terms["rates"].values(), strict=True))


def replace_in(name, old, new):
    text = Path(name).read_text()
    assert re.search(old, text, re.MULTILINE), text
    Path(name).write_text(re.sub(old, new, text, flags=re.MULTILINE))


def copy_the_towns_files(town, folder):
    for name in ["appraisal.toml", "runs.csv", "values.csv", "costs.csv", "crashes.csv", "rates.csv"]:
        shutil.copy(town.path / name, name)
    replace_in("runs.csv", "board", str(folder))
    replace_in("values.csv", "^car", "all")


@pytest.fixture
def office(town, region):
    copy_the_towns_files(town, region / "heavy")


def check_drawn_inputs(region, seed):
    draw = random.Random(seed)
    terms = draw_terms(draw, region)
    write_terms(terms, in_km=draw.random() < 0.5)
    appraisal = tidewarp.appraise("appraisal.toml", out=f"out-{seed}")
    table, by_year, quantities = appraisal.projects(), appraisal.by_year(), appraisal.quantities()
    assert table.bcr.dropna().is_monotonic_decreasing and set(table.project) == set(PROJECTS)
    for row in table.to_dict("records"):
        expected = appraisal_oracle.appraise(terms, name := row.pop("project"))
        assert row == pytest.approx(expected, rel=1e-5, abs=1e-5, nan_ok=True), (seed, name)
        own = by_year[by_year.project == name]
        assert (own.amount * own.discount_factor).sum() == pytest.approx(row["npv"])
    worth = (quantities.saved * quantities.price).groupby([quantities.project, quantities.year, quantities["item"]]).sum()
    amounts = by_year.set_index(["project", "year", "item"]).amount.reindex(worth.index, fill_value=0)
    assert list(amounts) == pytest.approx(list(worth), abs=1e-6)
    assert table.set_index("project").pv_revenue["007"] > 0


def test_drawn_inputs_give_the_oracles_figures(region):
    for seed in DRAWS:
        check_drawn_inputs(region, seed)


def test_a_ranking_keeps_the_distances_that_measure_finds_in_a_comparison(office, region):
    ranked = tidewarp.appraise("appraisal.toml", out="ranked")
    replace_in("runs.csv", "heavy", "alone-0")
    alone = tidewarp.appraise("appraisal.toml", out="alone")
    assert dict(alone.projects().iloc[0]) == pytest.approx(dict(ranked.projects().iloc[0]))
    totals = tidewarp.measure(region / "alone-0", out="measured", rates="rates.csv", units="us").totals
    saved = ranked.quantities().query("project == @BRIDGE and year == 2030").groupby("item").saved.sum() / 250
    assert -saved["running"] == pytest.approx(totals["vehicle_miles_change"], rel=1e-3)
    assert -1000 * saved["emissions"] == pytest.approx(totals["co2_kg_change"], rel=1e-3)


def test_names_stay_text_in_pages_and_tables(office):
    class Page(HTMLParser):
        tags, words = frozenset(), ""

        def handle_starttag(self, tag, attrs):
            self.tags |= {tag}

        def handle_data(self, data):
            self.words += data

    with open("costs.csv", "a", newline="") as costs:
        csv.writer(costs).writerow([ODD, 2029, 5e6, 0, 30])
    appraisal = tidewarp.appraise("appraisal.toml", out="out")
    for file in [appraisal.report, appraisal.page(ODD)]:
        page = Page()
        page.feed(file.read_text())
        assert ODD in page.words and "script" not in page.tags and "`" not in page.words
    for name in ["appraisal", "by_year", "quantities"]:
        assert set(pd.read_csv(f"out/{name}.csv", dtype=str).project) == {BRIDGE, f"'{ODD}", "007"}


def test_a_projects_name_may_be_copied_from_its_ranking(office):
    write_csv("costs.csv", "project,year,capital,maintenance,life_years", [(f"'{ODD}", 2029, 7_000_000, "", 50)])
    years = tidewarp.appraise("appraisal.toml", out="copied").by_year()
    assert 7_000_000 in set(years.amount[years.project == ODD].abs())


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_files_from_excel_and_notepad_give_the_same(office, encoding):
    clean = tidewarp.appraise("appraisal.toml", out="clean")
    for file in [*Path().glob("*.csv"), Path("appraisal.toml")]:
        text = file.read_text()
        if file.name in ["values.csv", "costs.csv", "crashes.csv"]:
            heading, rows = text.replace(",", ";").replace(".", ",").split("\n", 1)
            text = f"{heading.replace('_', ' ').title()}\n{rows}{';' * heading.count(';')}\n"
        file.write_text(text, encoding=encoding, newline="\r\n")
    pd.testing.assert_frame_equal(tidewarp.appraise("appraisal.toml", out="saved").by_year(), clean.by_year())


MISTAKES = [
    ("appraisal.toml", "discount_rate", "discont_rate", "unknown field `discont_rate`"),
    ("appraisal.toml", '"5%"', "5", 'such as 0.07 or "7%"'),
    ("appraisal.toml", "^price_year.*", "", "missing field `price_year`"),
    ("appraisal.toml", "^years = 25", "years = 2055", "how many years"),
    ("appraisal.toml", "opening_year = 2030", "opening_year = 2029", "begin in 2030, and the opening year is 2029"),
    ("appraisal.toml", "^co2", "carbon", "no rates for `carbon`"),
    ("appraisal.toml", "USD", "EUR", "tolls are in `USD`, and the appraisal is in `EUR`"),
    ("runs.csv", "heavy", "heavvy", "runs.csv:2: there is no folder"),
    ("runs.csv", "heavy", "heavy-study", "holds no finished ranking or comparison"),
    ("runs.csv", "2030", "2035", "the modelled years begin in 2035"),
    ("runs.csv", ",250", ",", "times_a_year is empty"),
    ("runs.csv", "^(.*),2030,AM,250", r"\g<0>\n\1,2030,am,250", "counted twice"),
    ("runs.csv", "^(.*),2030,AM,250", r"\g<0>\n\1,2030,PM,250", "stands for both the periods `AM` and `PM`"),
    ("runs.csv", "^(.*)heavy,2030,AM,250", r"\g<0>\n\1alone-0,2040,PM,250", "have the same trips, and stand for both"),
    ("runs.csv", "^(.*)heavy,2030,AM,250", r"\g<0>\n\1light,2030,PM,250\n\1heavy,2040,AM,250", "period `PM` of 2040"),
    ("runs.csv", "^(.*)heavy,2030,AM,250", r"\g<0>\n\1light,2030,All day,365", "`All day` may include `AM`"),
    ("runs.csv", "heavy", "narrower", "narrower is a test of sensitivity"),
    ("runs.csv", "^(.*)heavy,2030,AM,250", r"\g<0>\n\1alone-0,2040,AM,250", "`007`.* for the period `AM` of 2040"),
    ("values.csv", "^all", "car", "no row is for the class `truck`"),
    ("values.csv", "^all,2050", "truk,2030", "no run has the class `truk`"),
    ("values.csv", "^all,2030", "all,2040", "the values of `all` begin in 2040"),
    ("values.csv", "cost_per_mile", "cost", "cost_per_mile"),
    ("costs.csv", "Garden Street,2029", "Gardn Street,2029", "costs.csv:3: no run has a project"),
    ("costs.csv", "maintenance", "maintenence", "no column maintenance"),
    ("costs.csv", "2029", "29", "such as 2030"),
    ("costs.csv", "6000000", "6m", "capital is `6m`"),
    ("costs.csv", r"(000000,,)50$|(40000,)$", lambda it: it[1] or f"{it[2]}50", "life_years but no capital"),
    ("costs.csv", r"\Z", f"{BRIDGE},2045,1000,0,\n", "costs.csv:5: cannot tell whether this 0"),
    ("costs.csv", r"(?s)2028,.*", f"2028,300,40,50\n{BRIDGE},2029,,0,\n", "costs.csv:3: cannot tell whether this 0"),
    ("costs.csv", "maintenance", "maintenance ($000)", "cannot be read in"),
    ("costs.csv", "maintenance", "maintenance (per month)", "cannot be read in"),
    ("costs.csv", r"\Z", "Total,,19000000,40000,\n", "its rows add up to 9000000"),
    ("costs.csv", r"\A", "Costs in thousands\n", "the title above the heading says"),
    ("costs.csv", r"\A", "Scheme costs (£m)\n", "the title above the heading says"),
    ("crashes.csv", r"\A", "Crash rates per 100 million VMT\n", "the title above the heading says"),
    ("costs.csv", r"(?s)\A.*", "project,item,year,capital,maintenance,life_years\n007,Deck,2029,6,,50\n007,Total,2029,6,,50\n", "delete this total"),
    ("costs.csv", r"(?s)\A.*", "project,level,year,capital,maintenance,life_years\n007,Low,2029,6,,50\n007,High,2029,9,,50\n", "one estimate"),
    ("costs.csv", r"\Z", "007,2029,60,,\n007,2032,40,,\n007,2033,40,,\n", "spends 80 from 2032 to 2033"),
    ("values.csv", r"\A", "Running costs in cents\n", "the title above the heading says `cents`"),
    ("costs.csv", r"(?s)\A.*", "project,item,year,capital,maintenance,life_years\n007,High Street,2029,6,,\n007,Low bridge,2029,2,,\n007,Provisional sum,2029,1,,\n007,Total project capital cost,2029,9,,\n", "costs.csv:5: this row is called a total"),
    ("costs.csv", "6000000", "NA", "capital is `NA`, which may mean that it is not known"),
    ("costs.csv", r"\Z", "007,2029,,,\n", "costs.csv:5: this row has neither capital nor maintenance"),
    ("costs.csv", r"\Z", "007,2029,,4000,\n", "no row gives the capital of `007`"),
    ("costs.csv", r"\Z", "007,2039,500000,,\n", "`007` would have benefits from 2030, before it is built"),
    ("costs.csv", r"\Z", "007,2039,0,4000,\n", "before it is built"),
    ("costs.csv", r"\Z", "007,2028,50000,,\n007,2036,500000,,\n", "spent 50000 by then, and spends 500000 in 2036"),
    ("costs.csv", r"\Z", "007,2030,500000,,40\n007,2031,400000,,40\n", "spends 400000 in 2031"),
    ("values.csv", "1.25", "0", "occupancy is `0`"),
    ("crashes.csv", r"\Z", "all,Total,2.01,99000\n", "`total` may add up the others"),
    ("crashes.csv", r"\Z", "all,All crashes,2.01,99000\n", "`all crashes` may add up the others"),
    ("crashes.csv", r"\Z", "arteriel,injury,0.9,150000\n", "the rows for `arteriel` fit no link"),
    ("crashes.csv", r"\Z", "all,Fatal and injury,0.5,300000\n", "`fatal and injury` may add up the others"),
    ("rates.csv", r"^(speed.*)|^\d.*", lambda it: f"{it[0]},{'CO2 (g/km)' if it[1] else 200}", "`co2` has two columns"),
    ("crashes.csv", "^all", "arterial", "no row is for `local`"),
]


def test_a_mistake_is_named_and_nothing_is_written(town, region):
    for file, old, new, message in MISTAKES:
        copy_the_towns_files(town, region / "heavy")
        replace_in(file, old, new)
        with pytest.raises(tidewarp.BadInput, match=f"(?s){message}"):
            tidewarp.appraise("appraisal.toml", out="out")
        assert not Path("out").exists()


def test_periods_that_may_be_counted_twice_and_costs_in_millions_get_warnings(office):
    replace_in("runs.csv", "^(.*)heavy,2030,AM,250", r"\g<0>\n\1light,2030,PM,250")
    replace_in("costs.csv", "000000", "")
    warnings = "\n".join(tidewarp.appraise("appraisal.toml", out="out").summary["warnings"])
    assert "`AM` and `PM` of 2030 start at the same time" in warnings and "not thousands or millions" in warnings


def test_a_gas_is_not_priced_beside_the_total_that_includes_it(office):
    write_csv("rates.csv", "speed_kph,co2_g_per_km,co2e_g_per_km", [(30, 200, 210)])
    replace_in("appraisal.toml", "^co2", "co2e = 100\nco2")
    with pytest.raises(tidewarp.BadInput, match="`co2e` includes `co2`"):
        tidewarp.appraise("appraisal.toml", out="out")


def test_benefits_end_with_a_projects_life_unless_it_is_renewed(office):
    built = [(BRIDGE, 2028, 1e5, "", ""), (BRIDGE, 2029, 3e6, 9000, 10), (BRIDGE, 2031, 1e5, "", "")]
    for name, renewal, last in [("once", [], 2039), ("repaired", [(BRIDGE, 2039, 1e5, "", 30)], 2039), ("twice", [(BRIDGE, 2040, 4e6, "", 10)], 2049), ("lasting", [(BRIDGE, 2039, 4e6, "", "")], 2054)]:
        write_csv("costs.csv", "project,year,capital,maintenance,life_years", built + renewal)
        years = tidewarp.appraise("appraisal.toml", out=name).by_year().query("project == @BRIDGE").groupby("item").year
        assert [list(years.get_group(it)) for it in ["time", "maintenance"]] == [list(range(2030, last + 1))] * 2


def test_maintenance_that_replaces_another_items_is_remarked_on(office):
    for name, upkeep in [("parts", 1e4), ("repeated", 3e4)]:
        write_csv("costs.csv", "project,year,capital,maintenance,life_years", [(BRIDGE, 2028, 6e6, 3e4, 50), (BRIDGE, 2029, 3e6, upkeep, 50)])
        said = str(tidewarp.appraise("appraisal.toml", out=name).summary)
        assert ("takes the place of that for 2028" in said) == (name == "parts")


def test_a_split_road_keeps_its_crash_rate():
    plain.write_network([("a", 0, 0, 1), ("b", 4000, 0, 2)], [("road", "a", "b", 4000, 60, 1800, 2, 0)])
    plain.write_trips("net/demand.csv", {(1, 2): 100})
    halves = [f"[[add]]\nid = '{a}{b}'\nfrom = '{a}'\nto = '{b}'\nlength_m = 2000\nspeed_kph = 60" for a, b in ["am", "mb"]]
    split = plain.write("split.toml", "[[close]]", "links = ['road']", "[[node]]", "id = 'm'", "x = 2000", "y = 0", *halves)
    tidewarp.compare(plain.study(period="07:00-08:00"), split, "out", seeds=2, sequential=True, progress=False)
    plain.appraise("out", ["split"])
    plain.write("office/link_types.csv", "link_id,facility_type", "road,freeway")
    replace_in("office/crashes.csv", r"\Z", "freeway,injury,0.1,150000\n")
    assert tidewarp.appraise("office/appraisal.toml", "typed").projects().pv_crashes[0] == pytest.approx(0, abs=0.01)


def test_a_road_that_others_have_built_may_be_resurfaced(office):
    write_csv("costs.csv", "project,year,capital,maintenance,life_years", [(BRIDGE, 2029, 0, 2e4, 15), (BRIDGE, 2045, 3e5, "", 15)])
    assert tidewarp.appraise("appraisal.toml", out="out").projects().bcr[0] > 0


def test_the_list_has_what_the_runs_warned_of(town):
    network = shutil.copytree(town.path / "network", "network", ignore=shutil.ignore_patterns("demand.toml"))
    roads = tidewarp.import_network("gmns", network, out="roads", gravity=1000, period="07:00-09:00", progress=False)
    study = tidewarp.assign(roads, out="study", skim_minutes=0, sequential=True, progress=False)
    tidewarp.rank(study, town.project, out="board", **EFFORT | {"iterations": 2})
    copy_the_towns_files(town, "board")
    appraisal = tidewarp.appraise("appraisal.toml", out="out")
    assert all("made up" in page.read_text().replace("-", " ") for page in [appraisal.report, appraisal.page(BRIDGE)])


def test_a_table_is_found_in_any_case_of_letters(office):
    Path("crashes.csv").rename("Crashes.CSV")
    assert tidewarp.appraise("appraisal.toml", out="out").projects().pv_crashes.notna().all()


def test_a_gain_that_costs_nothing_comes_before_any_ratio(office):
    replace_in("appraisal.toml", "usdot", "tag")
    write_csv("costs.csv", "project,year,capital,maintenance,life_years", [(BRIDGE, 2029, 1e5, 0, ""), ("007", 2029, 1, -1e7, "")])
    table = tidewarp.appraise("appraisal.toml", out="out").projects()
    assert list(table.project[:2]) == ["007", BRIDGE] and list(table.bcr[:2].isna()) == [True, False]


def test_a_folder_with_files_is_left_alone(office):
    before = {file: file.read_bytes() for file in Path().iterdir()}
    with pytest.raises(tidewarp.BadInput, match="not empty"):
        tidewarp.appraise("appraisal.toml", out=".")
    assert {file: file.read_bytes() for file in Path().iterdir()} == before


def test_a_withheld_verdict_in_one_year_leaves_no_ratio(town, region):
    roads = tidewarp.import_network("gmns", town.path / "network", out="roads", sample=0.5, progress=False)
    study = tidewarp.assign(roads, out="study", sequential=True, progress=False)
    tidewarp.rank(study, town.project, out="sampled", sample_only=True, **EFFORT)
    copy_the_towns_files(town, region / "alone-0")
    replace_in("runs.csv", r"\Z", "sampled,2040,AM,250\n")
    with pytest.warns(tidewarp.ResultWarning, match="no ratio, because of `sampled`"):
        row = tidewarp.appraise("appraisal.toml", out="out").projects().iloc[0]
    assert row[["pv_time", "npv", "bcr", "bcr_low", "bcr_high"]].isna().all() and row.pv_cost > 0


def appraise_stored(town, release, name):
    with tarfile.open(ROOT / f"crates/cli/tests/samples/{release}.tar.xz") as archive:
        archive.extractall(filter="tar", members=[it for it in archive if Path(it.name).parts[:1] == (name,)])
    copy_the_towns_files(town, name)
    replace_in("costs.csv", BRIDGE, "project")
    replace_in("values.csv", ",22,", ",18,")
    return tidewarp.appraise("appraisal.toml", out="out")


@pytest.mark.parametrize(("release", "name"), [("9ef12375", "comparison"), ("211d5a8e", "ranking")])
def test_a_verdict_that_a_release_withheld_gives_no_ratio(town, release, name):
    appraisal = appraise_stored(town, release, name)
    assert appraisal.projects()[["pv_time", "npv", "bcr"]].isna().all(axis=None)
    assert "routes have not settled" in appraisal.page("project").read_text()


@pytest.mark.parametrize(
    ("release", "name"),
    [
        *((it, "comparison") for it in ["d2a2f1a", "bd93a2d", "ca1633c", "211d5a8e-verdicts"]),
        ("211d5a8e-verdicts", "ranking"),
    ],
)
def test_what_a_release_stored_is_appraised(town, release, name):
    appraisal = appraise_stored(town, release, name)
    record, row = appraisal_oracle.records_in(Path(name))[0], appraisal.projects().iloc[0]
    annuity = sum(1.05 ** -year for year in range(2, 27))
    assert row.pv_time == pytest.approx(record["vehicle_hours_saved"]["mean"] * 250 * 18 * 1.25 * annuity)
    lacking = ["running", "crashes", "emissions"] if name == "ranking" else ["emissions"]
    assert appraisal.summary["not_counted"] == lacking and row[[f"pv_{it}" for it in lacking]].isna().all()
    assert row.bcr_low < row.bcr < row.bcr_high
    assert any("counted for no project" in it for it in appraisal.summary["warnings"])


@pytest.mark.parametrize(("name", "reason"), [("ranking", "had had more iterations"), ("comparison", "or ends for time")])
def test_what_release_0_7_got_wrong_has_no_ratio(town, name, reason):
    appraisal = appraise_stored(town, "5bfc0b4b-verdicts", name)
    assert appraisal.projects().npv.isna().all() and reason in appraisal.page("project").read_text()
    if name == "ranking":
        with pytest.raises(tidewarp.BadInput, match="an earlier release made the ranking"):
            tidewarp.rank("ranking", town.project, out="more", progress=False)
        # Its hours are right.
        for table in ["crashes.csv", "rates.csv"]:
            Path(table).unlink()
        replace_in("appraisal.toml", "^co2.*", "")
        replace_in("values.csv", r",[\d.]+$", ",0")
        assert tidewarp.appraise("appraisal.toml", out="hours").projects().bcr[0] > 0


def test_the_regions_guide_works_as_it_is_typed():
    """Its published network may not be copied here, so a small one stands in, with the links that the guide names."""
    guide = (ROOT / "docs/guide/region.md").read_text()
    roads = ["540-583", "436-496", "496-436", "529-531", "531-532", "491-492"]
    ring = [540, 583, 436, 496, 529, 531, 532, 491, 492]
    pairs = [*zip(ring, ring[1:] + ring[:1], strict=True), *zip([1, 2, 3, 4], [540, 436, 529, 491], strict=True)]
    links = [it for pair in pairs for it in (pair, pair[::-1])]
    nodes = [1, 2, 3, 4, *ring]
    rows = [f"{a}\t{b}\t{400 if f'{a}-{b}' in roads else 3000}\t1\t2\t0.15\t4\t0\t0\t1\t;" for a, b in links]
    heading = f"<NUMBER OF ZONES> 4\n<NUMBER OF NODES> 583\n<FIRST THRU NODE> 5\n<NUMBER OF LINKS> {len(links)}\n"
    trips = [f"Origin {a}\n" + " ".join(f"{b} : 200;" for b in range(1, 5) if b != a) for a in range(1, 5)]
    files = {
        "net": [heading + "<END OF METADATA>", *rows],
        "node": ["node X Y ;", *(f"{it} {9000 * (at % 4)} {1890000 + 5000 * at} ;" for at, it in enumerate(nodes))],
        "trips": ["<NUMBER OF ZONES> 4\n<END OF METADATA>", *trips],
        "flow": ["From To Volume Cost", *(f"{a} {b} {600 if a < 5 or b < 5 else 400} 2" for a, b in links)],
    }
    Path("sketch").mkdir()
    for name, lines in files.items():
        Path(f"sketch/ChicagoSketch_{name}.tntp").write_text("\n".join(lines) + "\n")
    script = "".join(re.findall("```sh\n(.*?)```", guide, re.DOTALL))
    path = os.pathsep.join([str(Path(tidewarp.program.path()).parent), os.defpath])
    subprocess.run(["bash", "-e", "-c", script], env={**os.environ, "PATH": path}, check=True)
    table = pd.read_csv("appraised/appraisal.csv")
    assert len(table) == 3 and table.notna().all(axis=None)
