"""A project's own table against studies of several kinds, and `measure` where the two cases have other trips."""

import itertools
import random

import office
import pandas as pd
import pytest
import tidewarp

pytestmark = pytest.mark.filterwarnings("ignore::tidewarp.ResultWarning")

QUIET = {"sequential": True, "progress": False}
QUICK = {"seeds": 2, "iterations": 1, **QUIET}
ZONES = range(1, 6)


def star():
    """Each zone lies on a spoke of one hub. Gives a project."""
    links = [(f"{a}-{b}", a, b, 5000, 60, 1800, 1, 0) for it in ZONES for a, b in [(f"n{it}", "hub"), ("hub", f"n{it}")]]
    office.write_network([("hub", 0, 0, ""), *((f"n{it}", 5000, 100 * it, it) for it in ZONES)], links)
    return office.write("faster.toml", "[[change]]", "links = ['n1-hub']", "speed_kph = 120")


def drawn_volumes():
    dice = random.Random(0)
    return {pair: dice.randint(20, 90) for pair in itertools.permutations(ZONES, 2)}


def changes(study, out, own, base=None):
    demand = tidewarp.compare(study, "faster.toml", out, project_demand=own, base_demand=base, **QUICK).summary["demand"]
    return demand["added"], demand["dropped"]


def test_a_table_that_differs_by_one_factor_needs_its_base():
    star()
    volumes = drawn_volumes()
    office.write_trips("net/demand.csv", volumes)
    study = office.study(period="07:00-08:00")
    for figure in [lambda it: round(0.92 * it), lambda it: 1.02 * it]:
        office.write_trips("own.csv", {pair: figure(it) for pair, it in volumes.items()})
        with pytest.raises(tidewarp.BadInput, match="at another scale"):
            changes(study, "refused", "own.csv")
    assert changes(study, "meant", "own.csv", "net/demand.csv") == (round(0.02 * sum(volumes.values())), 0)
    office.write_trips("own.csv", {pair: it + 9 * (1 in pair) for pair, it in volumes.items()})
    assert changes(study, "local", "own.csv") == (72, 0)


def test_a_calibrated_study_takes_the_models_tables_and_its_own():
    star()
    daily = {pair: 5 * it for pair, it in drawn_volumes().items()}
    office.write_trips("net/demand.csv", daily)
    first = office.study(period="07:00-08:00", demand_scale=0.2)
    rows = [f"n{zone}-hub,{round(0.21 * sum(it for pair, it in daily.items() if pair[0] == zone))}" for zone in ZONES]
    tidewarp.calibrate(first, office.write("counts.csv", "link_id,count", *rows), "fitted", **QUIET)
    study = tidewarp.assign("fitted/scenario.toml", "second", skim_minutes=0, **QUIET)
    office.write_trips("own.csv", daily | {(1, 2): daily[1, 2] + 200})
    assert changes(study, "models", "own.csv", "net/demand.csv") == (pytest.approx(42, abs=2), 0)
    edited = pd.read_csv("fitted/demand.csv")
    edited.loc[0, "volume"] += 40
    edited.to_csv("edited.csv", index=False)
    assert changes(study, "edited", "edited.csv", "fitted/demand.csv") == (pytest.approx(40, abs=1), 0)


def test_doubtful_studies_refuse_a_projects_table():
    star()
    office.write_trips("net/demand.csv", {(1, 2): 100})
    roads = tidewarp.import_network("gmns", "net", "roads", period="07:00-08:00", progress=False)
    study = tidewarp.assign(roads, "study", set={"network.clones": 2}, skim_minutes=0, **QUIET)
    with pytest.raises(tidewarp.BadInput, match="have clones"):
        changes(study, "out", office.write_trips("own.csv", {(1, 2): 120}))


def test_new_trips_at_a_shared_node_have_their_zone_or_leave_it_unknown():
    project = star()
    office.write("net/node.csv", "node_id,x_coord,y_coord", "hub,0,0", *(f"n{it},5000,{100 * it}" for it in ZONES))
    office.write("net/zone.csv", "zone_id,activity_nodes", "A,n1", "B,n1", "C,n2", "D,n3")
    volumes = {("A", "C"): 600, ("B", "C"): 200, ("D", "C"): 100}
    office.write_trips("net/demand.csv", volumes)
    study = office.study(period="07:00-08:00")

    def trips_change(out, **demand):
        found = tidewarp.compare(study, project, out, **QUICK | {"iterations": 6}, **demand)
        tidewarp.measure(found, out=f"{out}-measured")
        zones, classes = (pd.read_csv(f"{out}-measured/{it}.csv") for it in ["zones", "classes"])
        return zones.set_index("zone_id").trips_change, classes.trips_change[0]

    zones, total = trips_change("elastic", elasticity=-0.5)
    assert zones.sum() == total > 50 and zones["A"] == pytest.approx(3 * zones["B"], rel=0.15)
    zones, _ = trips_change("given", project_demand=office.write_trips("own.csv", volumes | {("A", "C"): 700}))
    assert zones[["A", "B"]].isna().all() and zones["D"] == 0


def test_jobs_in_reach_are_compared_in_one_period():
    """The project's table makes the later hour the busier. A queue in that hour puts the jobs out of reach in both cases."""
    project = star()
    rows = ["o_zone_id,d_zone_id,period,volume", "3,4,07:00-08:00,1400", "4,3,07:00-08:00,1400", "2,5,08:00-09:00,2700"]
    office.write("net/demand.csv", *rows)
    study = office.study(accept=["demand"])
    own = office.write("own.csv", *rows, "1,3,08:00-09:00,200")
    found = tidewarp.compare(study, project, "out", project_demand=own, skim_minutes=60, **QUICK)
    tidewarp.measure(found, out="measured", zone_data=office.write("jobs.csv", "zone_id,jobs", "5,1000"), within=15)
    zone = pd.read_csv("measured/zones.csv").set_index("zone_id").loc[2]
    assert (zone.jobs_within_15, zone.jobs_within_15_change) == (1000, 0)
