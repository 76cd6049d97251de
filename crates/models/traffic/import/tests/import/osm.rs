//! Hand-made extracts. `python/tests` imports a real one.

use crate::pbf::{Node, Way, extract};
use crate::rig::{Files, Import};

const MAIN_ROAD: &str = "highway=primary";

pub fn map(nodes: &[Node], ways: &[Way], trip: &str) -> Files {
    Files::new("osm")
        .with("map.osm.pbf", extract(nodes, ways))
        .with("demand.csv", format!("origin,destination,trips\n{trip},1\n"))
}

/// Way 10 is one side of a block, and has these tags.
pub fn block(tags: &str) -> Files {
    let nodes =
        [(1, [0.0, 0.0], ""), (2, [1000.0, 0.0], ""), (3, [1000.0, 2000.0], ""), (4, [0.0, 2000.0], "")];
    map(&nodes, &[(10, vec![1, 2], &format!("{MAIN_ROAD},{tags}")), (11, vec![2, 3, 4, 1], MAIN_ROAD)], "1,2")
}

/// The lanes along way 10 and against it.
pub fn lanes(import: &Import) -> [f64; 2] {
    let links = import.text("links.csv");
    [",10-1,", ",10-1r,"].map(|id| {
        let row = links.lines().find(|row| row.contains(id));
        row.map_or(0.0, |row| row.split(',').nth(7).unwrap().parse().unwrap())
    })
}

#[test]
fn cars_keep_off_the_ways_and_directions_that_are_barred_to_them() {
    for (tags, expected) in [
        ("motor_vehicle=agricultural;forestry", [0.0, 0.0]),
        ("access=private; delivery", [0.0, 0.0]),
        ("access=no,motor_vehicle=delivery", [0.0, 0.0]),
        ("vehicle=private,motorcar=sometimes", [0.0, 0.0]),
        ("motor_vehicle=delivery", [1.0, 1.0]),
        ("highway=road", [1.0, 1.0]),
        ("lanes=2,oneway:motorcar=yes", [1.0, 0.0]),
        ("access=military", [0.0, 0.0]),
        ("access=agricultural;destination", [1.0, 1.0]),
        ("oneway:motor_vehicle=yes", [1.0, 0.0]),
        ("oneway=yes,oneway:motorcar=no", [1.0, 1.0]),
        ("lanes=4,vehicle:backward=no", [2.0, 0.0]),
        ("access=no,motorcar:backward=yes", [0.0, 1.0]),
    ] {
        let import = block(tags).import(&[]);
        assert_eq!(lanes(&import), expected, "{tags}");
        assert_eq!(import.has_note("cars may not use them: 1"), expected == [0.0; 2], "{tags}");
    }
    assert!(block("access=sometimes").import(&[]).has_note("not used: in the map: rules of access"));
    let at_times = block("oneway=reversible,access=no,access:conditional=yes @ (Jun-Aug)");
    assert!(at_times.import(&[]).has_note("rules for certain dates"));
    assert!(block("motor_vehicle:lanes=no|yes").import(&[]).has_note("rules of access for single lanes"));
}

#[test]
fn a_reversible_road_is_kept_and_its_hours_are_listed_as_not_used() {
    let import = block("oneway=reversible").import(&[]);
    assert!(
        import.routes() == ["10-1"] && import.has_note("not used: in the map: the hours of reversible roads")
    );
}

#[test]
fn a_lane_that_runs_against_a_one_way_street_is_not_for_cars() {
    for (tags, expected) in [
        ("lanes:backward=1", 2.0),
        ("oneway:bus=no", 2.0),
        ("oneway:bus=-1", 2.0),
        ("lanes:psv:backward=2", 1.0),
        ("bus:backward=designated", 2.0),
        ("psv:lanes:backward=designated|designated", 1.0),
        ("oneway:bicycle=no", 3.0),
    ] {
        assert_eq!(
            lanes(&block(&format!("oneway=yes,lanes=3,{tags}")).import(&[])),
            [expected, 0.0],
            "{tags}"
        );
    }
}

/// The approaches with a signal, where arms leave node 1 at these angles. Each has a stop line 20 m out, and is split
/// into another way at each of these distances.
fn signals(degrees: &[f64], splits_m: &[f64]) -> usize {
    let (mut nodes, mut ways) = (vec![(1, [0.0; 2], "")], Vec::new());
    for (angle, arm) in degrees.iter().map(|degrees| degrees.to_radians()).zip((10..).step_by(10)) {
        let place = |metres: f64| [metres * angle.cos(), metres * angle.sin()];
        nodes.push((arm, place(800.0), ""));
        let mut stops = Vec::from_iter(splits_m.iter().map(|&metres| (metres, "")));
        stops.insert(splits_m.partition_point(|&metres| metres > 20.0), (20.0, "highway=traffic_signals"));
        let mut way = vec![arm];
        for ((metres, tags), id) in stops.into_iter().zip(arm + 1..) {
            nodes.push((id, place(metres), tags));
            way.push(id);
            if tags.is_empty() {
                ways.push((id as u64, std::mem::replace(&mut way, vec![id]), MAIN_ROAD));
            }
        }
        ways.push((arm as u64, [way, vec![1]].concat(), MAIN_ROAD));
    }
    map(&nodes, &ways, "10,20").import(&[]).text("links.csv").matches(",true\n").count()
}

#[test]
fn signals_are_kept_at_slanted_crossings_and_on_split_ways() {
    for splits_m in [&[][..], &[10.0], &[15.0, 5.0], &[25.0], &[35.0]] {
        for degrees in [90.0, 40.0, 15.0] {
            assert_eq!(
                signals(&[0.0, degrees, 180.0, 180.0 + degrees], splits_m),
                4,
                "{degrees} {splits_m:?}"
            );
        }
        assert_eq!(signals(&[0.0, 30.0, 180.0], splits_m), 3);
        assert_eq!(signals(&[0.0, 150.0], splits_m), 0, "a bend is no crossing");
    }
}

#[test]
fn lanes_that_are_kept_for_others_are_not_for_cars() {
    for (tags, expected) in [
        ("lanes=4,lanes:psv:forward=1,lanes:psv:backward=1", [1.0, 1.0]),
        ("lanes=6,lanes:bus=2", [2.0, 2.0]),
        ("lanes=3,lanes:forward=2,lanes:backward=1,lanes:bus:backward=1", [2.0, 0.0]),
        ("lanes=3,lanes:forward=2,lanes:psv:backward=1", [2.0, 0.0]),
        ("lanes=2,lanes:bus:backward=1", [1.0, 0.0]),
        ("oneway=yes,lanes=1,lanes:bus=1", [0.0, 0.0]),
        ("oneway=yes,lanes=1,busway=lane", [1.0, 0.0]),
        ("lanes=4,lanes:psv=1,lanes:psv:forward=1", [1.0, 2.0]),
        ("lanes=4,busway=lane", [1.0, 1.0]),
        ("lanes=4,bus:lanes:backward=|designated", [2.0, 1.0]),
        ("oneway=yes,lanes=3,lanes:psv=1,psv:lanes=||designated", [2.0, 0.0]),
        ("oneway=yes,lanes=3,lanes:psv=1,oneway:psv=no", [2.0, 0.0]),
        ("oneway=yes,lanes=3,hov:lanes=designated|yes|yes", [2.0, 0.0]),
        ("oneway=yes,lanes=2,vehicle:lanes=yes|no|yes,bicycle:lanes=|designated|", [2.0, 0.0]),
        ("oneway=yes,lanes=2,access:lanes=no|no,bus:lanes=designated|designated", [0.0, 0.0]),
    ] {
        assert_eq!(lanes(&block(tags).import(&[])), expected, "{tags}");
    }
}

fn kph(files: &Files) -> u64 {
    let trip = &files.import(&[]).run("")[0];
    (3600.0 * trip.distance_m as f64 / (trip.arrive - trip.depart) as f64).round() as u64
}

#[test]
fn a_speed_limit_may_be_that_of_the_country() {
    for (tags, expected) in [
        ("maxspeed=RO:urban", 50),
        ("maxspeed=RO:rural", 90),
        ("maxspeed=DE:zone30", 30),
        ("maxspeed:type=GB:nsl_single", 97),
        ("zone:maxspeed=FR:30", 30),
        ("maxspeed=70,source:maxspeed=DE:urban", 70),
        ("maxspeed=40 kph", 40),
        ("maxspeed=GE:urban", 60),
        ("maxspeed=NO:motorway", 110),
        ("maxspeed=BE-BRU:urban", 30),
        ("maxspeed=BE-VLG:motorway", 120),
    ] {
        assert_eq!(kph(&block(tags)), expected, "{tags}");
    }
    // So slow a road would be driven round.
    for (country, expected) in [("SI", 10), ("SE", 7), ("FR", 20)] {
        let tags = format!("{MAIN_ROAD},maxspeed={country}:living_street");
        let nodes =
            [(1, [0.0, 0.0], ""), (2, [1000.0, 0.0], ""), (3, [3000.0, 0.0], ""), (4, [5000.0, 0.0], "")];
        let ways = [(10, vec![1, 2], &*tags), (11, vec![2, 3], MAIN_ROAD), (12, vec![3, 4], MAIN_ROAD)];
        assert_eq!(kph(&map(&nodes, &ways, "1,2")), expected, "{country}");
    }
    for unknown in ["XX:rural", "US:urban", "TH:urban", "IL:living_street"] {
        let import = block(&format!("maxspeed={unknown}")).import(&[]);
        assert!(import.has_note("speed limits that vary or are not understood"), "{unknown}");
    }
}

#[test]
fn only_the_newest_version_of_a_way_or_a_node_counts() {
    let nodes = [(1, [0.0, 0.0], ""), (2, [1000.0, 0.0], "version=2"), (2, [500.0, 0.0], "version=1")];
    let with = |tags: [&str; 2]| {
        let [one, other] = tags.map(|tags| (10, vec![1, 2], tags));
        map(&nodes, &[one, other, (11, vec![1, 2], "highway=living_street")], "1,2")
    };
    let old = "version=4,highway=primary,maxspeed=70";
    for (new, expected) in [
        ("version=5,highway=primary,maxspeed=30", 30),
        ("version=5,highway=primary,deleted=yes", 15),
        ("version=5,highway=pedestrian", 15),
        (old, 70),
    ] {
        assert_eq!([kph(&with([old, new])), kph(&with([new, old]))], [expected; 2], "{new}");
    }
    assert_eq!(with([old, old]).import(&[]).run("")[0].distance_m, 1000);
    assert!(
        with([MAIN_ROAD, "highway=trunk"]).try_import(&[]).err().unwrap().problem.contains("no version says")
    );
}

#[test]
fn a_signal_on_a_side_road_stops_the_main_road_only_if_it_is_the_junctions() {
    for (main, kind, expected) in [
        ("highway=trunk,oneway=yes", "", 2),
        ("highway=trunk,oneway=yes", "traffic_signals=ramp_meter", 0),
        ("highway=trunk,oneway=yes", "traffic_signals=emergency", 0),
        ("highway=trunk,oneway=yes", "traffic_signals=blinker", 0),
        ("highway=trunk,oneway=yes", "traffic_signals:direction=backward", 0),
        ("highway=motorway", "", 0),
    ] {
        let signal = format!("highway=traffic_signals,{kind}");
        let nodes = [
            (1, [0.0, 0.0], ""),
            (2, [900.0, 0.0], ""),
            (3, [1800.0, 0.0], ""),
            (4, [880.0, -10.0], &signal),
            (5, [0.0, -900.0], ""),
        ];
        let one_way = "highway=primary,oneway=yes";
        let ways = [(10, vec![1, 2, 3], main), (11, vec![5, 4, 2], one_way), (12, vec![3, 5, 1], one_way)];
        let links = map(&nodes, &ways, "1,3").import(&[]).text("links.csv");
        assert_eq!(links.matches(",true\n").count(), expected, "{main} {kind}");
    }
}
