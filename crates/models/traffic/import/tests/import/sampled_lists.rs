//! Tables whose rows are persons, or only a sample of the trips.

use crate::gmns::town;
use crate::rig::Files;

/// Ten who drive alone, and twenty who share a ride. Each row ends with `more`.
fn list(headings: &str, [alone, shared]: [&str; 2], more: &str) -> Files {
    let rows = format!("A,D,7,{alone}{more}\n").repeat(10) + &format!("A,D,7,{shared}{more}\n").repeat(20);
    town().with("demand.csv", format!("origin,destination,depart,{headings}\n{rows}"))
}

const ACTIVITY_SIM: [&str; 2] = ["DRIVEALONEFREE", "SHARED2FREE"];

/// The trips under the draft that a refusal gives.
fn drafted(files: Files, says: &str) -> usize {
    let said = files.refusal(&[]);
    assert!(said.contains(says), "{said}");
    files.with("demand.toml", said.split_once("\n\n").unwrap().1).import(&[]).summary.trips
}

#[test]
fn persons_share_their_cars_under_any_heading() {
    for (headings, modes, more, cars) in [
        ("mode", ACTIVITY_SIM, "", 20),
        ("Travel Mode", ["DRIVEALONE", "SHARED2"], "", 20),
        ("trip_mode", ["SOV", "HOV2"], "", 20),
        ("trip_mode", ["SOV", "HOV2 driver"], "", 30),
        ("trip_mode,vehicles", ACTIVITY_SIM, ",1", 30),
        ("mode", ["SOV", "HOV2"], "", 30),
    ] {
        assert_eq!(list(headings, modes, more).import(&[]).summary.trips, cars, "{headings} {modes:?}");
    }
    assert_eq!(drafted(list("how", ACTIVITY_SIM, ""), "different modes"), 20);
    assert_eq!(drafted(list("mode", ["Walk", "HOV2"], ""), "or the persons in them"), 10);
    assert_eq!(drafted(list("mode,person_id", ["SOV", "HOV2"], ",5"), "or the persons in them"), 20);
}

#[test]
fn a_row_of_a_joint_trip_may_be_the_whole_party() {
    let rows = "A,D,7,SHARED2FREE,1\n".repeat(20) + &"A,D,7,SHARED2FREE,2\nA,D,7,SHARED3FREE,4\n".repeat(6);
    let files = || town().with("demand.csv", format!("o,d,depart,trip_mode,number_of_participants\n{rows}"));
    assert_eq!(drafted(files(), "is a whole party"), 10 + 12);
    let of_persons = "[[table]]\nfile = 'demand.csv'\ncolumns = { number_of_participants = 'ignored' }\n";
    assert_eq!(files().with("demand.toml", of_persons).import(&[]).summary.trips, 10 + 3 + 2);
    assert_eq!(list("trip_mode,num_participants", ACTIVITY_SIM, ",1").import(&[]).summary.trips, 20);
}

#[test]
fn each_row_is_divided_by_its_sample_rate() {
    for heading in ["sample_rate", "sampleRate", "Sampling rate"] {
        let files = list(&format!("trip_mode,{heading}"), ACTIVITY_SIM, ",0.25");
        assert_eq!(files.import(&[]).summary.trips, 80, "{heading}");
        assert_eq!(files.import(&["--sample", "0.5"]).summary.trips, 40);
        assert!(files.refusal(&["--demand-scale", "4"]).contains("already make up for"));
        let saved = files.import(&[]).text("reading.toml");
        assert_eq!(files.with("demand.toml", saved).import(&[]).summary.trips, 80);
    }
    let copies = |demand: &str| {
        let text = town().with("demand.csv", demand).import(&[]).text("scenario.toml");
        text.lines().find_map(|line| line.strip_prefix("copies = ")?.split(' ').next()?.parse::<f64>().ok())
    };
    assert_eq!(copies("o,d,depart,sample_rate\nA,D,7,0.5\nA,D,7,0.125\n"), Some(6.8));
    assert_eq!(copies("o,d,depart,weight\nA,D,7,30\n"), Some(30.0));
    assert_eq!(copies("o,d,depart,trips\nA,D,7,30\n"), None);
    let uneven = "o,d,depart,sample_rate\nA,D,7,0.5\nA,D,7,0.1\nA,D,8,1\n";
    assert_eq!(town().with("demand.csv", uneven).import(&[]).summary.trips, 13);
    assert_eq!(list("trip_mode,weight,sample_rate", ACTIVITY_SIM, ",3,1").import(&[]).summary.trips, 60);
    for (rate, says) in [(",25", "such as 0.25"), (",0", "such as 0.25"), (",", "is empty")] {
        assert!(list("trip_mode,sample_rate", ACTIVITY_SIM, rate).refusal(&[]).contains(says), "{rate}");
    }
}

#[test]
fn a_column_that_may_expand_the_rows_is_asked_about() {
    for (headings, more, says, cars) in [
        ("weight,sample_rate", ",4,0.25", "already make up for", 80),
        ("trips,sample_rate", ",4,0.25", "already make up for", 80),
        ("hh_weight", ",4", "stands for", 80),
        ("hhexpfac", ",4", "stands for", 80),
        ("WTTRDFIN", ",4", "stands for", 80),
        ("ExpFac", ",2.5", "stands for", 50),
        ("sample", ",0.5", "stands for", 40),
    ] {
        assert_eq!(
            drafted(list(&format!("trip_mode,{headings}"), ACTIVITY_SIM, more), says),
            cars,
            "{headings}"
        );
    }
    let stated = "[[table]]\nfile = 'demand.csv'\ncolumns = { trips = 'vehicles', factor = 'weight' }\n";
    let files = town().with("demand.csv", "o,d,trips,factor\nA,D,4,3\n").with("demand.toml", stated);
    assert_eq!(files.import(&[]).summary.trips, 12);
}

#[test]
fn the_rule_on_trips_with_no_route_is_for_the_whole_table() {
    let with = |demand: &str| {
        town().edit("node.csv", "E,3000,0\n", "E,3000,0\nZ,3000,500\n").with("demand.csv", demand)
    };
    let hidden = with("o,d,trips\nA,D,975\nA,Z,24\n").refusal(&["--sample", "0.02"]);
    assert!(hidden.contains("24 of the 999 trips of the whole table have no route"), "{hidden}");
    let magnified = with("o,d,trips\nA,D,970\nA,Z,10\n").import(&["--sample", "0.02"]);
    assert_eq!(magnified.skipped(), ["no_route,A,Z,1,,"]);
}
