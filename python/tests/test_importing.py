"""Files that other programs wrote."""

from pathlib import Path

import numpy as np
import openmatrix
import osmium
import pandas as pd
import pytest
from osmium.osm.mutable import Node, Way

import tidewarp

pytestmark = pytest.mark.filterwarnings("ignore::tidewarp.ResultWarning")


def trips_by_node(network):
    run = tidewarp.run(network, out="morning", sequential=True)
    ids = [line.split(",")[1] for line in (run.path / "intersections.csv").read_text().splitlines()[1:]]
    trips = run.frame("trips")
    return trips.assign(
        origin=[ids[lp] for lp in trips.origin], destination=[ids[lp] for lp in trips.destination]
    )


@pytest.mark.parametrize("kind", [np.float64, np.float32, np.int32, np.uint16])
def test_a_matrix_from_openmatrix(town, kind):
    with openmatrix.open_file("day.omx", "w") as file:
        file["cars"] = np.array([[0, 30], [5, 0]], dtype=kind)
        file["minutes"] = np.ones((2, 2))
        file.create_mapping("taz", [7, 1])
    network = tidewarp.import_network(
        "gmns", town.path / "network", out="town", demand="day.omx", matrix="cars"
    )
    assert trips_by_node(network).origin.value_counts().to_dict() == {"F4": 30, "A2": 5}


def test_a_refused_table_comes_with_a_draft_that_works(town):
    Path("wide.csv").write_text("o,d,Car,Gelenkbus\n1,7,30,5\n")
    with pytest.raises(tidewarp.BadInput, match="`Gelenkbus` counts trips") as refusal:
        tidewarp.import_network("gmns", town.path / "network", out="refused", demand="wide.csv")
    Path("wide.toml").write_text(str(refusal.value).split("\n\n")[1])
    network = tidewarp.import_network("gmns", town.path / "network", out="town", demand="wide.toml")
    assert network.reading[0]["columns"]["Gelenkbus"] == {"class": "gelenkbus"}
    assert len(trips_by_node(network)) == 35


def test_trips_that_pandas_saved_as_parquet(town):
    trips = pd.DataFrame({"origin": 1, "destination": 7, "trip_mode": ["SHARED2", "SHARED2", "TAXI", "WALK"]})
    trips["depart"] = pd.Timestamp("2030-05-01 07:30")
    trips["recorded"] = pd.Timestamp("2030-05-01 09:00", tz="America/Chicago")
    trips["stops"] = [[1], [], [2, 3], []]
    trips.astype({"trip_mode": "category"}).to_parquet("trips.parquet")
    network = tidewarp.import_network("gmns", town.path / "network", out="town", demand="trips.parquet")
    assert len(trips_by_node(network)) == 2
    assert 'start = "07:00:00"' in network.scenario.read_text()


def write_crossroads(signal_at):
    """Two streets that cross at node 5. Node 6 is 11 m before it from the west, and node 7 is 56 m."""
    places = {1: (-4, 0), 2: (4, 0), 3: (0, -2), 4: (0, 2), 5: (0, 0), 6: (-0.2, 0), 7: (-1, 0), 8: (9, 0)}
    ways = {
        10: (
            [1, 7, 6, 5, 2],
            {"highway": "primary", "name": "High Street", "lanes": "4", "maxspeed": "30 mph"},
        ),
        11: ([4, 5, 3], {"highway": "residential", "oneway": "-1"}),
        12: ([4, 2, 3], {"highway": "residential", "oneway": "yes"}),
        13: ([2, 8, 99], {"highway": "motorway"}),
        14: ([1, 4], {"highway": "footway"}),
    }
    with osmium.SimpleWriter("crossroads.osm.pbf") as file:
        for id, (east, north) in places.items():
            tags = {"highway": "traffic_signals"} if id == signal_at else {}
            file.add_node(Node(id=id, location=(10 + east / 1000, 60 + north / 1000), tags=tags))
        for id, (nodes, tags) in ways.items():
            file.add_way(Way(id=id, nodes=nodes, tags=tags))


@pytest.mark.parametrize("signal_at, signalled", [(5, True), (6, True), (7, False)])
def test_streets_and_their_signals(signal_at, signalled):
    write_crossroads(signal_at)
    Path("demand.csv").write_text("origin,destination,trips\n1,2,200\n3,4,200\n")
    network = tidewarp.import_network("osm", "crossroads.osm.pbf", out="town")
    links = network.links().set_index("link_id").sort_index()
    assert list(links.index) == ["10-1", "10-1r", "10-2", "10-2r", "11-1r", "11-2r", "12-1", "12-2"]
    assert list(links.index[links.signal]) == (["10-1", "10-2r", "11-2r"] if signalled else [])
    west = links.loc["10-1"]
    assert (west.from_node_id, west.to_node_id, west.street, west.lanes) == ("1", "5", "High Street", 2)
    assert (west.length_m, west.free_flow_ms) == pytest.approx((222.4, 16_583), rel=0.001)

    run = tidewarp.run(network, out="morning", sequential=True, set={"output.tables": ["events"]})
    exits = run.frame("events").merge(links.reset_index())
    high, side = (set(exits.time[exits.link_id == approach] // 1000 % 60) for approach in ["10-1", "11-2r"])
    assert high and side and high.isdisjoint(side) == signalled


def test_zones_are_placed_by_longitude_and_latitude(helsinki):
    Path("city.pbf").symlink_to(helsinki)
    Path("demand.csv").write_text("origin,destination,trips\nstation,harbour,80\n")
    with pytest.raises(tidewarp.BadInput, match="zone.csv"):
        tidewarp.import_network("osm", ".", out="city")
    Path("zone.csv").write_text("zone_id,longitude,latitude\nstation,24.941,60.171\nharbour,24.952,60.167\n")
    trips = trips_by_node(tidewarp.import_network("osm", ".", out="city"))
    assert (len(trips), trips.origin.nunique()) == (80, 8) and trips.finished.all()


def test_helsinki_agrees_with_another_reader_and_runs(helsinki):
    with pytest.raises(tidewarp.BadInput, match="--gravity"):
        tidewarp.import_network("osm", helsinki, out="city")
    network = tidewarp.import_network("osm", helsinki, out="city", gravity=2000)
    with pytest.warns(tidewarp.ResultWarning, match="made up"):
        run = tidewarp.run(network, out="morning", workers=2)
    assert run.frame("trips").finished.sum() == 2000
    assert run.summary["digest"] == tidewarp.run(network, out="again", sequential=True).summary["digest"]

    links = run.links()
    assert len(links) > 1000 and links.crs == "EPSG:4326" and links.signal.sum() > 80
    assert list(links.length_m) == pytest.approx(list(links.to_crs(3067).length), rel=0.01)
    ways = {way.id: dict(way.tags) for way in osmium.FileProcessor(helsinki, osmium.osm.WAY)}
    for link in links.itertuples():
        tags = ways[int(link.link_id.split("-")[0])]
        assert link.street == tags.get("name", tags.get("ref", ""))
        limit = tags.get(
            "maxspeed:backward" if link.link_id.endswith("r") else "maxspeed:forward", tags.get("maxspeed")
        )
        if limit and link.length_m > 5:
            assert 3600 * link.length_m / link.free_flow_ms == pytest.approx(int(limit), rel=0.01)
        if tags.get("oneway") == "yes":
            assert not link.link_id.endswith("r")
            lanes = int(tags.get("lanes:forward", tags.get("lanes", 1))) - int(tags.get("lanes:psv", 0))
            assert link.lanes == max(lanes, 1)
    report = run.report.read_text()
    assert "Mannerheimintie" in report and "made up" in report


def test_no_trip_in_helsinki_makes_a_banned_turn(helsinki):
    network = tidewarp.import_network("osm", helsinki, out="city", gravity=2000)
    run = tidewarp.run(network, out="morning", sequential=True, set={"output.tables": ["events"]})
    driven = run.frame("events").merge(network.links(), how="left")
    driven["way"] = driven.link_id.str.split("-").str[0]
    turns = set(zip(driven.way, driven.to_node_id, driven.groupby("trip").way.shift(-1).fillna("")))
    met = 0
    for relation in osmium.FileProcessor(helsinki, osmium.osm.RELATION):
        ids = {member.role: str(member.ref) for member in relation.members}
        if (kind := relation.tags.get("restriction")) and ids["to"] in set(driven.way):
            taken = {to for way, node, to in turns if (way, node) == (ids["from"], ids["via"]) and to}
            assert taken <= {ids["to"]} if kind.startswith("only") else ids["to"] not in taken, relation.id
            met += bool(taken)
    assert met >= 20


def test_guesses_and_what_is_not_used_are_listed_and_warned_of(helsinki):
    network = tidewarp.import_network("osm", helsinki, out="city", gravity=200)
    assert any("made-up plan" in guess for guess in network.guesses)
    assert any("turning lanes" in unused and "give-way signs" in unused for unused in network.unused)
    with pytest.warns(tidewarp.ResultWarning, match="turning lanes"):
        tidewarp.run(network, out="morning", sequential=True)


def test_a_zone_that_is_placed_twice_is_refused():
    write_crossroads(None)
    Path("demand.csv").write_text("origin,destination,trips\na,b,1\n")
    Path("zone.csv").write_text("zone_id,longitude,latitude\na,10,60\nb,10.004,60\na,9.996,60\n")
    with pytest.raises(tidewarp.BadInput, match="zone `a` appears twice"):
        tidewarp.import_network("osm", ".", out="town")
