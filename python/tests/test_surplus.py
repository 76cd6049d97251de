"""The surplus, its time and its money, and each zone's share, against sums over the trips. SURPLUS_DRAWS=10-50 tries others."""

import os
import random
from pathlib import Path

import office
import pandas as pd
import pytest
import tidewarp

pytestmark = pytest.mark.filterwarnings("ignore::tidewarp.ResultWarning")

DRAWS = range(*map(int, os.environ.get("SURPLUS_DRAWS", "0-5").split("-")))
QUICK = {"seeds": 2, "sequential": True, "progress": False}
VALUES_OF_TIME = {"car": 15, "van": 40}
# The project's road leaves the first zone. The other has a tolled road of its own, and a name that looks like a formula.
TOUCHED, APART = "1", "-3"


def two_roads(km, kph, toll, capacity, trips):
    nodes = [("a", 0, 0, TOUCHED), ("b", 1000 * km, 0, 2), ("p", 0, 50000, APART), ("q", 30000, 50000, 4)]
    office.write_network(nodes, [("road", "a", "b", 1000 * km, kph, *capacity, toll), ("far", "p", "q", 30000, 60, 1800, 6, 2)])
    return office.study(demand=os.path.abspath(tables("base", trips)), accept=["demand"])


def tables(folder, trips):
    lines = []
    for name, vot in VALUES_OF_TIME.items():
        office.write_trips(f"{folder}/{name}.csv", {(TOUCHED, 2): trips[name], (APART, 4): 300})
        lines += ["[[table]]", f"file = '{name}.csv'", f"class = '{name}'", f"vot = {vot}", "period = '07:00-08:00'"]
    return office.write(f"{folder}/demand.toml", *lines)


def mean_trips(trips, costs, elasticity):
    """As time and toll move together from the base's to the project's, each traveller gains for as long as it travels."""
    steps = [costs[0] + (costs[1] - costs[0]) * (step + 0.5) / 1000 for step in range(1000)]
    return sum(trips * (cost / costs[0]) ** elasticity for cost in steps) / 1000


@pytest.mark.parametrize("draw", DRAWS)
def test_time_and_money_are_those_that_each_traveller_gains(draw):
    dice = random.Random(draw)
    km, toll, factor = dice.randint(4, 12), dice.randint(4, 9), dice.choice([1.5, 2])
    # A toll is added, is removed, buys a faster road, gives way to a slower one, or comes with the project's own trips.
    tolls, faster = [((0, toll), 1), ((toll, 0), 1), ((0, toll), factor), ((toll, 1), 1 / factor), ((1, toll), factor)][draw % 5]
    hours, trips = (km / 60, km / 60 / faster), {"car": dice.randint(900, 1500), "van": dice.randint(500, 900)}
    study = two_roads(km, 60, tolls[0], (2000, 8), trips)
    office.write("project.toml", "[[change]]", "links = ['road']", f"speed_factor = {faster}", "[[toll]]", "links = ['road']", f"price = {tolls[1]}")
    elasticity, own = -dice.uniform(0.2, 0.7), {name: round(count * dice.uniform(0.6, 1.2)) for name, count in trips.items()}
    is_given = draw % 5 == 4
    demand = {"project_demand": tables("own", own), "iterations": 4} if is_given else {"elasticity": round(elasticity, 2)}
    found = tidewarp.compare(study, "project.toml", "out", **demand, **QUICK)
    prices = {name: dice.randint(20, 90) for name in trips}
    appraisal = office.appraise("out", ["project"], [f"{name},2030,{price},1,0" for name, price in prices.items()])
    saved, zones = appraisal.quantities().set_index("of").saved, found.surplus().set_index(["zone", "class"])

    worth = size = 0
    for name, vot in VALUES_OF_TIME.items():
        costs = [time + price / vot for time, price in zip(hours, tolls, strict=True)]
        made = own[name] if is_given else trips[name] * (costs[1] / costs[0]) ** round(elasticity, 2)
        mean = (trips[name] + made) / 2 if is_given else mean_trips(trips[name], costs, round(elasticity, 2))
        time, money = mean * (hours[0] - hours[1]), mean * (tolls[0] - tolls[1])
        assert saved[name] == pytest.approx(time, abs=0.01 * trips[name] * hours[0])
        surplus = zones.existing_hours + zones.new_hours
        assert surplus[TOUCHED, name] == pytest.approx(time + money / vot, abs=0.01 * (abs(time) + abs(money) / vot))
        assert surplus[APART, name] == 0
        worth += prices[name] * time + money + made * tolls[1] - trips[name] * tolls[0]
        size += prices[name] * abs(time) + abs(money)
    assert appraisal.projects().pv_time[0] == pytest.approx(worth, abs=0.015 * size)


def test_a_zones_surplus_is_that_of_its_trips_as_they_were_driven():
    """A short closure is smoothed over in the router's times."""
    trips = {"car": 1700, "van": 500}
    study = two_roads(5, 60, 1, (1800, 1), trips)
    lines = ["[[close]]", "links = ['road']", "from = '07:22'", "to = '07:33'", "[[toll]]", "links = ['road']", "price = 3"]
    found = tidewarp.compare(study, office.write("works.toml", *lines), "out", project_demand=tables("own", trips), iterations=2, **QUICK)
    sums, zones = pd.read_parquet("out/trip_sums.parquet"), found.surplus().set_index(["zone", "class"])
    touched = sums[sums.distance_m / sums.trips < 10_000]
    for number, (name, vot) in enumerate(VALUES_OF_TIME.items()):
        hours = touched[touched["class"] == number].groupby("case").travel_ms.mean() / 3.6e6
        assert hours["project"] > hours["base"] + 10
        expected = hours["base"] - hours["project"] - trips[name] * 2 / vot
        assert zones.existing_hours[TOUCHED, name] == pytest.approx(expected, abs=0.01)
        assert zones.existing_hours[APART, name] == 0
    assert zones.existing_hours.sum() == pytest.approx(found.surplus_hours.mean, abs=0.01)


@pytest.mark.parametrize("terms", [{}, {"elasticity": -0.3}, {"region": 2}])
def test_a_project_that_connects_trips_has_no_ratio(terms):
    nodes = [("a", 0, 0, 1), ("b", 5000, 0, 2), ("isle", 5000, 4000, 3), ("quay", 5000, 3000, "")]
    office.write_network(nodes, [(f"{a}-{b}", a, b, 5000, 60, 1800, 2, 0) for a, b in [("a", "b"), ("quay", "isle")]])
    office.write_trips("net/demand.csv", {(1, 2): 1500, (1, 3): 30})
    study = office.study(period="07:00-08:00", accept=["demand"])
    office.write("causeway.toml", "[[add]]", "id = 'new'", "from = 'b'", "to = 'quay'", "length_m = 3000", "speed_kph = 60")
    tidewarp.compare(study, "causeway.toml", "out", iterations=2, **terms, **QUICK)
    verdict = tidewarp.open("out").summary
    assert verdict["trips_connected"] == 30 and abs(verdict["trips_project"] - 30 - verdict["trips_base"]) < 3
    appraisal = office.appraise("out", ["causeway"])
    assert appraisal.projects().npv.isna().all() and "trips that had none" in appraisal.report.read_text()


def test_a_currency_stays_text():
    office.write_network([("a", 0, 0, 1), ("b", 5000, 0, 2)], [("road", "a", "b", 5000, 60, 1800, 4, 0)])
    office.write("net/config.csv", "short_length,long_length,speed", "meter,meter,kph")
    office.write_trips("net/demand.csv", {(1, 2): 500})
    toll = office.write("toll.toml", "[[toll]]", "links = ['road']", "price = 1")
    tidewarp.compare(office.study(period="07:00-08:00", vot=20), toll, "out", elasticity=-0.3, **QUICK)
    office.appraise("out", ["toll"])
    office.write("office/odd.toml", Path("office/appraisal.toml").read_text().replace("USD", "=1+1"))
    assert "=1+1" in set(tidewarp.appraise("office/odd.toml", "odd").quantities().unit)
    assert "'=1+1" in set(pd.read_csv("odd/quantities.csv").unit)


def test_the_interval_in_money_is_as_wide_as_that_in_hours():
    """The trips are ten copies of each of a sample's."""
    dice = random.Random(1)
    links = [("in", "a", "b", 3000, 60, 1800, 4, 0), ("neck", "b", "c", 1000, 60, 1800, 1, 0)]
    office.write_network([("a", 0, 0, 1), ("b", 3000, 0, ""), ("c", 4000, 0, 2)], links)
    rows = [f"1,2,07:{dice.randrange(60):02}:{dice.randrange(60):02},{dice.choice(['car', 'van'])},0.1" for _ in range(280)]
    office.write("net/demand.csv", "o_zone_id,d_zone_id,depart,class,sample_rate", *rows)
    lane = office.write("lane.toml", "[[widen]]", "links = ['neck']")
    found = tidewarp.compare(office.study(vot=20), lane, "out", iterations=2, **QUICK)
    assert found.summary["margins"]["sample"] > 0.1 * found.benefit_hours.mean
    assert list(found.net_benefit) == pytest.approx([20 * it for it in found.benefit_hours])
