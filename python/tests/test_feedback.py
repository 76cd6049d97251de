"""ActivitySim's tables in, and skims and trips out, against calculations that share nothing with the program."""

import random
import re
from pathlib import Path

import numpy as np
import openmatrix
import pandas as pd
import pytest
import tidewarp

pytestmark = pytest.mark.filterwarnings("ignore::tidewarp.ResultWarning")

ZONES = [11, 12, 13, 14]
# The zones lie along one road, on which a mile takes two minutes. The middle link has a toll of 150 cents.
MILES = {11: 0, 12: 2, 13: 3, 14: 7}
OCCUPANCIES = {"DRIVEALONE": 1, "SHARED2": 2, "SHARED3": 3.33, "WALK": None, "WALK_LOC": None}
OPTIONS = {"depart_periods": "03:00-03:30", "occupancies": {"SHARED3": 3.33}}


def write_road(capacity=9000, toll=1.5):
    Path("files").mkdir()
    Path("files/config.csv").write_text("long_length,speed\nmile,mph\n")
    Path("files/node.csv").write_text("node_id,x_coord,y_coord\n" + "".join(f"{it},{5280 * MILES[it]},0\n" for it in ZONES))
    heading = "link_id,from_node_id,to_node_id,directed,length,free_speed,capacity,lanes,toll\n"
    rows = f"a,11,12,false,2,30,2000,5,0\nb,12,13,false,1,30,{capacity / 5},5,{toll}\nc,13,14,false,4,30,2000,5,0\n"
    Path("files/link.csv").write_text(heading + rows)
    Path("periods.csv").write_text("period,from,to\nAM,06:00,09:00\nEV,19:00,24:00\nEV,00:00,03:00\n")


def write_outputs(seed, rate, ending="csv"):
    """The three tables as ActivitySim lays them out. Gives the trips, with the vehicles that it makes of each."""
    draw, rows = random.Random(seed), []
    for tour in range(500):
        mode = draw.choice(list(OCCUPANCIES))
        party = draw.choice([1, 1, 2, 4]) if mode != "DRIVEALONE" else 1
        home, there = draw.choices(ZONES, k=2)
        for number, (ends, depart) in enumerate([((home, there), draw.randint(7, 12)), ((there, home), draw.randint(30, 48))]):
            rows.append((10**10 + 8 * tour + number, tour // 2, tour // 4, 1, number == 0, 1, *ends, tour, "work", depart, mode, party))
    headings = "trip_id person_id household_id trip_num outbound trip_count origin destination tour_id purpose depart trip_mode party"
    trips = pd.DataFrame(rows, columns=headings.split())
    households = pd.DataFrame({"household_id": range(125), "income": 50_000, "sample_rate": [draw.choice(rate) for _ in range(125)]})
    tours = trips.groupby("tour_id").party.first().rename("number_of_participants").reset_index()
    Path("output").mkdir()
    for name, table in {"trips": trips.drop(columns="party"), "households": households, "tours": tours}.items():
        getattr(table, f"to_{ending}")(f"output/final_{name}.{ending}", index=False)
    trips["vehicles"] = trips.party / trips.trip_mode.map(OCCUPANCIES) / trips.household_id.map(households.sample_rate)
    return trips


def imported(ending="csv", **more):
    demand = Path(f"output/final_trips.{ending}").absolute()
    return tidewarp.import_network("gmns", "files", out="roads", demand=demand, vot=20, **(OPTIONS | more))


def seconds(clocks):
    return pd.to_timedelta(clocks).dt.total_seconds()


@pytest.mark.parametrize(("seed", "rate", "ending"), [(1, [1], "csv"), (2, [0.25, 0.1], "csv"), (3, [0.2], "parquet")])
def test_each_trip_comes_back_under_its_own_id(seed, rate, ending):
    write_road()
    trips = write_outputs(seed, rate, ending)
    roads = imported(ending)
    assert roads.unused == []
    study = tidewarp.assign(roads, out="study", sequential=True, skim_minutes=0)

    driven, nodes = study.final.table("trips").to_pandas(), pd.read_csv("roads/intersections.csv").node_id
    keys = [driven.origin.map(nodes), driven.destination.map(nodes), driven["class"].map(pd.read_csv("roads/classes.csv").class_name)]
    simulated = driven.groupby([*keys, (driven.depart - 3 * 3_600_000) // 1_800_000 + 1]).size()
    between = trips[(trips.origin != trips.destination) & trips.vehicles.notna()]
    expected = between.groupby(["origin", "destination", between.trip_mode.str.lower(), "depart"]).vehicles.sum()
    assert simulated.rename_axis(expected.index.names).sub(expected, fill_value=0).abs().max() < 1
    assert abs(len(driven) - between.vehicles.sum()) < 12
    assert pd.read_csv("roads/classes.csv").occupancy.tolist() == [1, 2, 3.33]

    results = tidewarp.feedback(study, out="back", trips=roads).trips()
    for key in ["trip_id", "person_id", "household_id"]:
        assert results[key].tolist() == trips[key].astype(str).tolist()
    assert (results.source == "not_driven").equals(trips.vehicles.isna())
    results, trips = results[trips.vehicles.notna()], trips[trips.vehicles.notna()]
    within = trips.origin == trips.destination
    assert (results.source == "within_zone").equals(within)
    assert set(results.source[~within & (trips.vehicles >= 1)]) == {"simulated"}
    assert ("skimmed" in set(results.source)) == (rate == [1])
    miles = (trips.origin.map(MILES) - trips.destination.map(MILES)).abs()
    miles = miles.where(~within, trips.origin.map({11: 1, 12: 0.5, 13: 0.5, 14: 2}))
    assert results.distance.tolist() == pytest.approx(miles.tolist(), abs=0.01)
    assert results.time.tolist() == pytest.approx((2 * miles).tolist(), abs=0.05)
    assert results.toll.tolist() == pytest.approx((150 * ((trips.origin > 12) != (trips.destination > 12))).tolist(), abs=0.01)
    assert (seconds(results.depart) - (3 * 3600 + 1800 * (trips.depart - 1))).between(0, 1800).all()
    assert (seconds(results.arrive) - seconds(results.depart) - 60 * results.time).abs().max() < 1.5


def test_lone_drivers_get_the_very_vehicles_that_were_simulated():
    write_road(capacity=600)
    rows = "".join(f"=t{number},11,14,7,DRIVEALONE\n" for number in range(900))
    Path("files/demand.csv").write_text("trip_id,origin,destination,depart,trip_mode\n" + rows)
    roads = tidewarp.import_network("gmns", "files", out="roads", vot=20, accept=["capacities"])
    study = tidewarp.assign(roads, out="study", sequential=True, skim_minutes=0)
    results, driven = tidewarp.feedback(study, out="back", trips=roads).trips(), study.final.table("trips").to_pandas()
    assert results.trip_id.tolist() == [f"=t{number}" for number in range(900)]
    assert Path("back/trips.csv").read_text().splitlines()[1].startswith("'=t0,")
    assert sorted(results.time) == pytest.approx(sorted((driven.time - driven.depart) / 60_000), abs=0.001)
    assert results.time.max() > 40


def test_skims_are_means_over_a_periods_departures():
    """900 leave in the first hour, and 100 in the third. The middle link takes 600 an hour, so the first wait 15 minutes on average."""
    write_road(capacity=600)
    rows = "11,14,900,07:00-08:00,car\n11,14,100,08:45-09:00,car\n12,13,1,23:00-24:00,truck\n"
    Path("files/demand.csv").write_text("origin,destination,trips,period,class\n" + rows)
    Path("periods.csv").write_text(Path("periods.csv").read_text() + "MD,12:00,14:00\n")
    roads = tidewarp.import_network("gmns", "files", out="roads", vot=20, accept=["capacities"])
    study = tidewarp.assign(roads, out="study", sequential=True, skim_minutes=0)
    back = tidewarp.feedback(study, out="back", periods="periods.csv", classes={"SOV": "car", "HOV2": "car"}, toll_name="BTOLL")
    assert any("leave in MD" in warning for warning in back.summary["warnings"])

    along = np.array(list(MILES.values()))
    miles = abs(along[:, None] - along) + np.diag([1, 0.5, 0.5, 2])
    with openmatrix.open_file(str(back.skims)) as skims:
        names = {f"{name}_{what}__{period}" for name in ["SOV", "HOV2"] for what in ["TIME", "DIST", "BTOLL"] for period in ["AM", "EV"]}
        assert set(skims.list_matrices()) == names == set(back.summary["matrices"])
        assert list(skims.map_entries("zone")) == ZONES
        assert skims["SOV_DIST__AM"][:] == pytest.approx(miles, abs=0.01)
        assert skims["HOV2_TIME__EV"][:] == pytest.approx(2 * miles, abs=0.05)
        assert skims["SOV_BTOLL__AM"][:] == pytest.approx(150 * ((along[:, None] > 2) != (along > 2)), abs=0.01)
        assert skims["SOV_TIME__AM"][0, 3] == pytest.approx(14 + 0.9 * 15, rel=0.03)
        assert skims["SOV_TIME__AM"][3, 0] == pytest.approx(14, abs=0.05)

    with openmatrix.open_file(str(tidewarp.feedback(study, out="km", periods="periods.csv", km=True).skims)) as skims:
        assert skims["TRUCK_DIST__EV"][:] == pytest.approx(1.609344 * miles, abs=0.01)


def test_mistakes_are_named_and_nothing_is_written():
    write_road()
    write_outputs(4, [0.5])
    for options, message in [
        ({"depart_periods": None}, "--depart-periods 03:00-03:30"),
        ({"depart_periods": "03:00-04:00"}, "number the periods of one day from 1"),
        ({"occupancies": {"SHARED4": 4}}, "`SHARED4` in --occupancies would have no effect"),
        ({"occupancies": {"SHARED3": 0}}, "such as SHARED3=3.33"),
        ({"demand_scale": 2}, "its sample_rate multiplies the trips"),
    ]:
        with pytest.raises(tidewarp.BadInput, match=message):
            imported(**options)
    tours = Path("output/final_tours.csv").read_text()
    Path("output/final_tours.csv").write_text(tours[: tours.index("499,")])
    with pytest.raises(tidewarp.BadInput, match="has no tour_id `499`"):
        imported()
    Path("output/final_tours.csv").write_text(tours + "499,7\n")
    with pytest.raises(tidewarp.BadInput, match="another row gives this tour_id"):
        imported()
    Path("output/final_tours.csv").unlink()
    Path("output/final_households.csv").unlink()
    roads = imported()
    assert all(f"no table of {kind}" in "".join(roads.guesses) for kind in ["households", "tours"])

    study = tidewarp.assign(roads, out="study", sequential=True, skim_minutes=0)
    Path("other.csv").write_text(Path("roads/listed_trips.csv").read_text().replace(",14,", ",13,"))
    Path("hours.csv").write_text("period,from,to\nAM,6,9\n")
    Path("slash.csv").write_text("period,from,to\nA/M,06:00,09:00\n")
    for options, message in [
        ({}, "nothing to write"),
        ({"periods": "hours.csv"}, "such as 06:00"),
        ({"periods": "slash.csv"}, "letters and digits"),
        ({"periods": "periods.csv", "classes": {"SOV": "car"}}, "the study's classes are drivealone, shared2, shared3"),
        ({"trips": "files"}, "has no listed_trips.csv"),
        ({"trips": "output/final_trips.csv"}, "not the list of the import that the study is of"),
        ({"trips": "other.csv"}, "not the list of the import that the study is of"),
    ]:
        with pytest.raises(tidewarp.BadInput, match=message):
            tidewarp.feedback(study, out="back", **options)
        assert not Path("back").exists()


def test_the_guides_commands_bring_each_kind_of_toll_to_the_models_own_skims():
    """Everyone pays 2 at the bridge from 10 to 2. From there to 1, only those who chose to pay take the toll road, for 1 more."""
    Path("network").mkdir()
    Path("data").mkdir()
    Path("network/config.csv").write_text("long_length,speed,currency\nmile,mph,USD\n")
    Path("network/node.csv").write_text("node_id,zone_id\n101,1\n110,10\n102,2\n")
    links = "bridge,110,102,false,1,30,2,\npike,102,101,true,2,60,1,drivealonepay\nold,102,101,false,6,30,0,\n"
    Path("network/link.csv").write_text("link_id,from_node_id,to_node_id,directed,length,free_speed,toll,allowed_uses\n" + links)
    modes = ["DRIVEALONEFREE", "DRIVEALONEPAY", "SHARED2FREE", "SHARED3FREE"] * 10
    rows = "".join(f"{at},{at},10,1,9,{mode}\n" for at, mode in enumerate(modes))
    Path("network/final_trips.csv").write_text("trip_id,tour_id,origin,destination,depart,trip_mode\n" + rows)
    Path("periods.csv").write_text("period,from,to\nAM,06:00,10:00\nPM,15:00,19:00\n")
    roads = tidewarp.import_network("gmns", "network", out="roads", demand="final_trips.csv", depart_periods="03:00-03:30", centroids="none")
    study = tidewarp.assign(roads, out="study", sequential=True, skim_minutes=0)
    back = tidewarp.feedback(study, out="back", periods="periods.csv", classes={"SOV": "drivealone", "HOV2": "shared2"}, trips=roads)
    assert back.trips().toll[:2].tolist() == pytest.approx([200, 300], abs=0.01)

    expected = {"SOV_TIME": 14, "SOV_BTOLL": 200, "SOVTOLL_TIME": 4, "SOVTOLL_BTOLL": 200, "SOVTOLL_VTOLL": 100, "HOV2TOLL_VTOLL": 100}
    with openmatrix.open_file("data/skims.omx", "w") as own:
        for name in [f"{name}__{period}" for name in expected for period in ["AM", "PM"]]:
            own[name] = np.full((3, 3), -1.0)
    guide = (Path(__file__).parents[2] / "docs/guide/activitysim.md").read_text()
    exec(re.search(r"```python\n(import numpy.*?)```", guide, re.DOTALL)[1], {})  # noqa: S102
    with openmatrix.open_file("data/skims.omx") as own:
        assert {name: own[f"{name}__AM"][2, 0] for name in expected} == pytest.approx(expected, abs=0.05)
        assert all((own[f"{name}__PM"][:] == -1).all() for name in expected)
    Path("night.csv").write_text("period,from,to\nEV,19:00,03:00\n")
    with pytest.raises(tidewarp.BadInput, match="none of the study's trips leave in EV"):
        tidewarp.feedback(study, out="night", periods="night.csv")


def test_an_unfinished_trip_has_paid_only_the_tolls_behind_it():
    write_road()
    rows = "".join(f"{number},11,14,7,DRIVEALONE\n" for number in range(120))
    Path("files/demand.csv").write_text("trip_id,origin,destination,depart,trip_mode\n" + rows)
    roads = tidewarp.import_network("gmns", "files", out="roads", vot=20)
    study = tidewarp.assign(roads, out="study", sequential=True, skim_minutes=0, set={"end": "08:00"})
    results = tidewarp.feedback(study, out="back", trips=roads).trips()
    assert set(results.distance[results.source == "unfinished"].round()) == {0, 2, 3}
    assert results.toll.tolist() == pytest.approx((150 * (results.distance > 2.5)).tolist(), abs=0.01)
