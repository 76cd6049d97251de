"""Projects whose trips differ from the base's, against the fluid of `demand_oracle`. DEMAND_DRAWS=10-50 tries other draws."""

import os
import random
from pathlib import Path

import demand_oracle as oracle
import pytest
import tidewarp

pytestmark = pytest.mark.filterwarnings("ignore::tidewarp.ResultWarning")

DRAWS = range(*map(int, os.environ.get("DEMAND_DRAWS", "0-2").split("-")))
QUICK = {"seeds": 2, "sequential": True, "progress": False}
# The roads before the fork and after the join take this long between them, in hours.
ENDS = 3 / 60


def write(name, text):
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_text(text)
    return name


def study_of(roads, demand, **options):
    """Each road is its whole free-flow time and its capacity."""
    write("files/node.csv", "node_id,x_coord,y_coord\nhome,0,0\nfork,2000,0\njoin,7000,0\nwork,8000,0\nfarm,0,900\n")
    rows = ["in,home,fork,true,2,60,2000,8", "out,join,work,true,1,60,2000,8", "lane,farm,fork,true,2,60,2000,4"]
    rows += [f"road{n},fork,join,true,{60 * (free - ENDS)},60,{capacity / 3},3" for n, (free, capacity) in enumerate(roads)]
    write("files/link.csv", "\n".join(["link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes", *rows]))
    write("files/demand.csv", demand if isinstance(demand, str) else table(demand))
    stated = {"period": "07:00-08:00", "length_unit": "km", "speed_unit": "kph", "capacity_per": "lane", "accept": ["lengths", "demand"]}
    network = tidewarp.import_network("gmns", "files", "roads", progress=False, **stated | options)
    return tidewarp.assign(network, "study", set={"end": "14:00"}, skim_minutes=0, sequential=True, progress=False)


def table(trips):
    return f"o_zone_id,d_zone_id,volume\nhome,work,{trips}\n"


def scaled(factor, name="project"):
    return write(f"{name}.toml", f"[[change]]\nlinks = ['road0']\ncapacity_factor = {factor}\n")


def drawn(draw):
    dice = random.Random(draw)
    roads = [(dice.uniform(6, 25) / 60, dice.randrange(900, 2400, 3))]
    if draw % 2:
        roads.append((roads[0][0] + dice.uniform(2, 10) / 60, dice.randrange(600, 1200, 3)))
    trips = round(sum(capacity for _, capacity in roads) * dice.uniform(1.2, 1.7))
    factor = dice.choice([dice.uniform(0.6, 0.8), dice.uniform(1.25, 1.8), dice.uniform(1.25, 1.8)])
    return trips, roads, factor, [(roads[0][0], roads[0][1] * factor), *roads[1:]], dice


def check_elastic(trips, roads, factor, after, elasticity):
    found = tidewarp.compare(study_of(roads, trips), scaled(factor), "out", elasticity=elasticity, **QUICK)
    [expected], summary = oracle.elastic([(trips, 0)], roads, after, elasticity), found.summary
    assert summary["trips_base"] == pytest.approx(trips, rel=0.005)
    assert summary["trips_project"] == pytest.approx(expected["trips"], rel=0.01)
    assert found.surplus_hours.mean == pytest.approx(expected["surplus"], rel=0.03)
    assert summary["surplus"]["new_hours"] == pytest.approx(expected["new"], abs=0.02 * abs(expected["surplus"]))
    assert summary["surplus"]["rule_of_half_hours"] == pytest.approx(expected["surplus"], rel=0.1)
    assert found.effect == ("saves" if factor > 1 else "costs")
    return found


def check_appraisal(folder, values, money, project="toll"):
    """Of one period, undiscounted. No trip's way changes, so running costs add nothing to the surplus."""
    write("runs.csv", f"folder,year,period,times_a_year\n{folder},2030,AM,1\n")
    write("values.csv", "class,year,value_per_person_hour,occupancy,cost_per_km\n" + "".join(f"{name},2030,{vot},1,0.5\n" for name, vot in values.items()))
    write("costs.csv", f"project,year,capital,maintenance,life_years\n{project},2030,1000,,\n")
    terms = write("appraisal.toml", "currency = 'USD'\nprice_year = 2030\ndiscount_rate = '5%'\nopening_year = 2030\nyears = 1\nrules = 'usdot'\n")
    [row] = tidewarp.appraise(terms, "appraised").projects().itertuples()
    assert row.npv + 1000 == pytest.approx(money, rel=0.03) and abs(row.pv_running) < 0.01 * abs(money)


@pytest.mark.parametrize("draw", DRAWS)
def test_elastic_trips_and_their_surplus_are_the_fluids(draw):
    *case, dice = drawn(draw)
    check_elastic(*case, round(-dice.uniform(0.1, 1.0), 2))


def test_a_widening_that_adds_vehicle_hours_is_still_a_gain():
    found = check_elastic(5400, [(300 / 3600, 3600)], 1.5, [(300 / 3600, 5400)], -1.5)
    assert found.vehicle_hours_saved.high < 0 < found.surplus_hours.low


def test_a_toll_prices_each_class_off_by_its_own_value_of_time_and_is_a_transfer():
    write("files/cars.csv", table(2000))
    write("files/vans.csv", table(600))
    write("files/demand.toml", "".join(f"[[table]]\nfile = '{name}s.csv'\nclass = '{name}'\nvot = {vot}\n" for name, vot in [("car", 12), ("van", 40)]))
    road = [(0.2, 1800)]
    toll = write("toll.toml", "[[toll]]\nlinks = ['road0']\nprice = 6\n")
    found = tidewarp.compare(study_of(road, ""), toll, "out", elasticity=-0.5, **QUICK)
    expected = oracle.elastic([(2000, 6 / 12), (600, 6 / 40)], road, road, -0.5)
    surplus, tolls = (sum(it[key] for it in expected) for key in ("surplus", "tolls"))
    for own, fluid in zip(found.summary["surplus"]["classes"], expected, strict=True):
        assert own["trips_project"] == pytest.approx(fluid["trips"], rel=0.01)
        assert own["existing_hours"] + own["new_hours"] == pytest.approx(fluid["surplus"], abs=0.02 * abs(surplus))
    assert found.benefit_hours.mean == pytest.approx(surplus + tolls, rel=0.03)
    assert found.surplus_hours.high < 0 and found.effect == "saves"
    money = sum(vot * (it["surplus"] + it["tolls"]) for vot, it in zip([12, 40], expected, strict=True))
    assert found.net_benefit.mean == pytest.approx(money, rel=0.03)
    check_appraisal("out", {"car": 12, "van": 40}, money)


@pytest.mark.parametrize("draw", DRAWS)
def test_a_projects_own_trips_get_the_rule_of_a_half(draw):
    trips, roads, factor, after, dice = drawn(draw)
    own = round(trips * factor ** dice.uniform(0.1, 0.3))
    found = tidewarp.compare(study_of(roads, trips), scaled(factor), "out", project_demand=write("own.csv", table(own)), **QUICK)
    expected, summary = oracle.given([trips, own], roads, after), found.summary
    near = 0.03 * abs(expected["surplus"])
    assert (summary["trips_base"], summary["trips_project"]) == (trips, own)
    assert found.surplus_hours.mean == pytest.approx(expected["surplus"], abs=near)
    assert summary["surplus"]["new_hours"] == pytest.approx(expected["new"], abs=near / 3)
    assert found.vehicle_hours_saved.mean == pytest.approx(expected["vehicle_hours_saved"], abs=near)
    if len(roads) == 1:
        check_appraisal("out", {"car": 20}, 20 * expected["surplus"], "project")
    assert not [warning for warning in found.project.warnings if "unfinished" in warning]


def test_trips_that_both_cases_have_leave_at_the_same_moments_and_zones_add_up():
    demand = "o_zone_id,d_zone_id,volume\nhome,work,{}\nfarm,work,{}\nfarm,join,{}\n"
    study = study_of([(0.2, 1500)], demand.format(1500, 600, 0), profile=[1, 3])
    own = write("own.csv", demand.format(1800, 500, 40))
    found = tidewarp.compare(study, scaled(1.5), "out", project_demand=own, iterations=4, **QUICK)
    base, project = (case.frame("trips").set_index("trip") for case in (found.base, found.project))
    shared, new = base.index.intersection(project.index), project.drop(base.index, errors="ignore")
    assert (len(base), len(shared), len(new)) == (2100, 2000, 340)
    assert base.loc[shared, "depart"].equals(project.loc[shared, "depart"])
    assert (new["depart"] >= 7.5 * 3_600_000).mean() == pytest.approx(0.75, abs=0.02)
    zones = found.surplus().set_index("zone")
    assert zones["trips_project"].to_dict() == {"home": 1800, "farm": 540}
    assert (zones["existing_hours"] + zones["new_hours"]).sum() == pytest.approx(found.surplus_hours.mean, abs=0.01)


def test_shifts_of_one_trip_are_kept_and_fractions_cancel():
    def pairs(name, volumes):
        ends = ["farm,join", "farm,work", "home,join", "home,work", "work,home"]
        return write(name, "o_zone_id,d_zone_id,volume\n" + "".join(f"{pair},{volume}\n" for pair, volume in zip(ends, volumes, strict=False)))

    study = study_of([(0.2, 1500)], Path(pairs("base.csv", [20.4, 10.4, 20.4, 1000])).read_text())
    for name, volumes, base, changes, doubts in [
        ("shifted", [19.4, 11.4, 19.4, 1001], None, (2, 2), []),
        ("alone", [23.1, 10.4, 20.4, 1000], None, (3, 0), []),
        ("pivoted", [23.1, 10.4, 20.4, 1000], "base.csv", (3, 0), []),
        ("calibrated", [20.4, 10.4, 20.4, 945], pairs("model.csv", [20.4, 10.4, 20.4, 1050]), (0, 100), []),
        ("wayless", [20.4, 10.4, 20.4, 1000, 30], "base.csv", (0, 0), ["30 trips of own.csv have no way"]),
    ]:
        found = tidewarp.compare(study, scaled(1.5), name, project_demand=pairs("own.csv", volumes), base_demand=base, iterations=1, **QUICK)
        assert (found.summary["demand"]["added"], found.summary["demand"]["dropped"]) == changes
        assert [doubt for doubt in ["--base-demand", "30 trips of own.csv have no way"] if doubt in str(found.warnings)] == doubts


def test_a_table_is_read_and_scaled_as_the_imports_was():
    rows = "origin,destination,depart,trip_mode,trips\nhome,work,9,SHARED3,3330\nhome,work,10,DRIVEALONE,{}\n"
    options = {"demand_scale": 1.08, "occupancies": {"SHARED3": 3.33}, "depart_periods": "03:00-03:30", "period": None}
    study, own = study_of([(0.2, 1500)], rows.format(1000), **options), write("own.csv", rows.format(1100))

    def changes(study, name, **more):
        demand = tidewarp.compare(study, scaled(1.5), name, project_demand=own, iterations=1, **more, **QUICK).summary["demand"]
        return demand["added"], demand["dropped"]

    assert changes(study, "out") == (108, 0)

    # An earlier release noted no scale, and kept no table.
    Path("roads/demand.bin").unlink()
    lines = Path("roads/scenario.toml").read_text().splitlines(keepends=True)
    write("roads/earlier.toml", "".join(line for line in lines if not line.startswith(("#   read:", "demand_scale"))))
    earlier = tidewarp.assign("roads/earlier.toml", "earlier", iterations=1, skim_minutes=0, sequential=True, progress=False)
    with pytest.raises(tidewarp.BadInput, match="--base-demand"):
        changes(earlier, "refused")
    assert changes(earlier, "pivoted", base_demand="files/demand.csv") == (108, 0)


@pytest.mark.parametrize("sample", [None, 0.5])
def test_a_scale_that_a_list_stated_is_the_projects_too(sample):
    write("files/demand.toml", "[[table]]\nfile = 'demand.csv'\nscale = 1.08\n")
    study = study_of([(0.2, 1500)], 2000, sample=sample)
    for name, trips, added in [("same", 2000, 0), ("more", 2100, 108)]:
        found = tidewarp.compare(study, scaled(1.5), name, project_demand=write("own.csv", table(trips)), iterations=1, **QUICK)
        assert (found.summary["trips_base"], found.summary["trips_project"]) == (2160, 2160 + added)


def test_the_studys_own_table_changes_nothing(town):
    study = tidewarp.assign(town, "study", skim_minutes=0, sequential=True, progress=False)
    options = {"iterations": 2, **QUICK}
    fixed = tidewarp.compare(study, town.project, "fixed", **options)
    same = tidewarp.compare(study, town.project, "same", project_demand=town.path / "network/demand.toml", **options)
    assert fixed.summary["demand"]["kind"] == "fixed" and same.summary["demand"]["kind"] == "given"
    assert same.surplus_hours == fixed.surplus_hours == fixed.vehicle_hours_saved


def test_a_project_that_changes_nothing_induces_nothing():
    study = study_of([(0.2, 1500), (0.3, 900), (2.0, 900)], 3000)
    idle = write("idle.toml", "[[close]]\nlinks = ['road2']\n")
    found = tidewarp.compare(study, idle, "out", elasticity=-0.5, iterations=4, **QUICK)
    assert found.surplus_hours == (0, 0, 0) and found.summary["trips_base"] == found.summary["trips_project"]


def test_a_ranking_goes_by_surplus_and_agrees_with_comparisons():
    study, options = study_of([(300 / 3600, 1800)], 2700), {"iterations": 10, **QUICK}
    projects = [scaled(1.1, "little"), scaled(1.5, "much")]
    for name, demand, of_one in [
        ("elastic", {"elasticity": -1.5}, {"elasticity": -1.5}),
        ("given", {"project_demand": {"much": write("own.csv", table(3600))}}, {"project_demand": "own.csv"}),
    ]:
        best, other = tidewarp.rank(study, projects, name, **demand, **options).projects().itertuples()
        alone = tidewarp.compare(study, projects[1], f"{name}-alone", **of_one, **options)
        assert best.project == "much" and best.vehicle_hours_saved < other.vehicle_hours_saved
        assert (best.surplus_hours, best.trips_project) == pytest.approx((alone.surplus_hours.mean, alone.summary["trips_project"]))


@pytest.mark.parametrize("demand", [{"elasticity": -0.4}, {"project_demand": "own.csv"}])
def test_it_is_the_same_on_workers_and_after_a_stop(demand):
    study, options = study_of([(0.2, 600), (0.3, 300)], 1200), {"seeds": 2, "iterations": 3, **demand}
    write("own.csv", table(1400))
    expected = tidewarp.compare(study, scaled(1.5), "alone", sequential=True, progress=False, **options)

    def press_ctrl_c(line):
        if line.startswith("project, seed"):
            raise KeyboardInterrupt

    with pytest.raises(tidewarp.Interrupted):
        tidewarp.compare(study, "project.toml", "out", workers=2, progress=press_ctrl_c, **options)
    Path("own.csv").unlink()
    found = tidewarp.resume("out", progress=False)
    assert [found.summary[key] for key in ("digest", "surplus")] == [expected.summary[key] for key in ("digest", "surplus")]
    Path("out/surplus.csv").unlink()
    assert tidewarp.resume("out", progress=False).surplus().equals(expected.surplus())


def test_doubtful_demand_is_refused():
    study = study_of([(0.2, 1500)], 2000)
    for options, complaint in [
        ({"elasticity": 0.3}, "such as -0.3"),
        ({"elasticity": -0.3, "project_demand": write("own.csv", table(2100))}, "cannot be used with"),
        ({"elasticity": -0.3, "region": 5, "budget": 10}, "whole network"),
        ({"project_demand": "missing.csv"}, "missing.csv"),
        ({"project_demand": write("stray.csv", table(2100) + "home,moon,5\n")}, "stray.csv:3.*moon"),
        ({"project_demand": write("few.csv", table(100))}, "all the project's trips"),
        ({"project_demand": write("early.csv", "o,d,time_period,volume\nhome,work,0630_0700,300\nhome,work,0700_0800,1700\n")}, "300 of its trips leave"),
        ({"project_demand": write("trucks.csv", "o_zone_id,d_zone_id,car,truck\nhome,work,2000,100\n")}, "truck"),
    ]:
        with pytest.raises(tidewarp.BadInput, match=complaint):
            tidewarp.compare(study, scaled(1.5), "out", **options, **QUICK)
        assert not Path("out/chain.json").exists()
