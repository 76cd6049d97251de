//! Demand as it comes: lists of trips, matrices in text, and rows with their own periods and modes.

use crate::gmns::town;
use crate::gmns_dialects::path4gmns;
use crate::rig::{Files, at};

fn with(demand: &str) -> Files {
    town().with("demand.csv", demand)
}

fn hours(files: &Files, arguments: &[&str]) -> Vec<u64> {
    files.import(arguments).run("").iter().map(|trip| trip.depart / at("01:00")).collect()
}

#[test]
fn the_usual_headings_and_matrices_give_the_same_trips() {
    let expected = with("origin,destination,trips\nA,D,3\nB,D,2\nA,B,1\n").import(&[]).run("");
    for demand in [
        "I,J,TRIPS\nA,D,3\nB,D,2\nA,B,1\n",
        ",otaz,dtaz,value,time\n0,A,D,3,4.5\n1,B,D,2,9\n2,A,B,1,2\n",
        "From;To;Flow\nA;D;3\nB;D;2\nA;B;1\n",
        ",A,B,C,D\nA,0,1,0,3\nB,0,0,0,2\nC,,,,\nD,-,-,-,-\n",
        "Trips in 2030\nO\\D;A;B;C;D;Total\nA;0;1,0;0;3;4\nB;0;0;0;2;2\nTotal;0;1;0;5;6\n",
    ] {
        assert_eq!(with(demand).import(&[]).run(""), expected, "{demand}");
    }
}

#[test]
fn a_table_that_is_not_understood_is_refused() {
    for (demand, says) in [
        ("origin,destination,trips\n", "no trips"),
        ("origin,destination,amount\nA,D,3\n", "no column volume"),
        ("o,d,zeit,trips\nA,D,07:00,3\nA,D,16:00,3\n", "different times"),
        ("o,d,type,trips\nA,D,car,3\nA,D,transit,3\n", "different modes"),
        ("o,d,year,trips\nA,D,2020,3\nA,D,2045,4\n", "different cases"),
        ("o,d,agent_type,trips\nA,D,a,3\nA,D,t,4\n", "the mode `t`"),
        ("0,5,7\n4,0,2\n1,3,0\n", "no heading"),
        ("origin,destination,period,trips\nA,D,AM,3\nA,D,PM,3\n", "demand.csv:3: period is `pm`"),
        ("origin,destination,depart\nA,D,450\n", "--depart-unit"),
        ("origin,destination,depart,mode\nA,D,07:00,car\nA,D,07:00,3\n", "demand.csv:3: cannot tell"),
    ] {
        let said = with(demand).refusal(&[]);
        assert!(said.contains(says), "{said}");
    }
}

#[test]
fn each_row_leaves_in_its_own_period() {
    let rows = |headings, [early, late]: [&str; 2]| {
        with(&format!("o_zone_id,d_zone_id,{headings},volume\nA,D,{early},2\nA,D,{late},1\n"))
    };
    let list = "periods = {AM = '07:00-08:00', PM = '4pm-5pm'}\n[[table]]\nfile = 'demand.csv'\n";
    for files in [
        rows("time_period", ["0700_0800", "1600_1700"]),
        rows("start,end", ["7:00 AM,8:00 AM", "4:00 PM,5:00 PM"]),
        with("o,d,07:00-08:00,16:00-17:00\nA,D,2,1\n"),
        with("o,d,AM_trips,PM_trips,EV_trips,total\nA,D,2,1,,3\n").with("demand.toml", list),
        rows("start_time,end_time", ["0700,0800", "1600,1700"]),
        rows("start_hour,end_hour", ["7,8", "16,17"]),
        rows("hour", ["7", "16"]),
        rows("demand_period", ["AM", "pm"]).with("settings.yml", path4gmns("")),
        rows("period", ["AM", "PM"]).with("demand.toml", list),
    ] {
        assert_eq!(hours(&files, &[]), [7, 7, 16]);
        assert!(files.import(&[]).run("")[1].depart >= at("07:30"));
    }
}

#[test]
fn each_trip_of_a_list_leaves_at_its_own_time() {
    for (heading, time, arguments) in [
        ("depart", "07:30", &[][..]),
        ("departure_time", "2030-05-01T07:30:00", &[]),
        ("depart", "0730", &[]),
        ("depart", "7.5", &[]),
        ("depart", "27000", &[]),
        ("departure_time_in_min", "450", &[]),
        ("depart", "730", &["--depart-unit", "clock"]),
    ] {
        let trips = with(&format!("origin,destination,{heading}\nA,D,{time}\n")).import(arguments).run("");
        assert_eq!(trips[0].depart, at("07:30"), "{time}");
    }
}

#[test]
fn only_the_modes_that_are_driven_make_traffic() {
    let rows = [
        "7,DRIVEALONEFREE",
        "8,SHARED2FREE",
        "8,SHARED2FREE",
        "9,WALK_LOC",
        "9,DRIVE_LOC",
        "9,BIKE",
        "10,TAXI",
    ];
    let list = with(&format!("origin,destination,depart,trip_mode\nA,D,{}\n", rows.join("\nA,D,")));
    assert_eq!(hours(&list, &[]), [7, 8, 10]);
    assert_eq!(list.import(&[]).skipped(), ["other_mode,A,D,3,,"]);
    assert_eq!(hours(&list, &["--modes", "shared2free"]), [8, 8]);
    for demand in [
        "o,d,mode,trips\nA,D,car,3\nA,D,truck,2\nA,D,bus,40\nA,D,car passenger,9\nA,D,walk,50\n",
        &format!("trip_id,trip_count,origin,destination,depart,trip_mode\n{}", "1,4,A,D,7,TAXI\n".repeat(5)),
        "o,d,car_trips,truck_trips,transit,total\nA,D,3,2,40,45\n",
    ] {
        assert_eq!(with(demand).import(&[]).summary.trips, 5, "{demand}");
    }
}
