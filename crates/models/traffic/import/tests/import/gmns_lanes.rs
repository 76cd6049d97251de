//! `lane.csv`, on the town's bridge.

use crate::gmns::town;
use crate::rig::Files;

/// `lanes` is what `link.csv` says, and each of `rows` is a lane's number and uses.
fn bridge(lanes: &str, rows: &str) -> Files {
    let rows = String::from_iter(rows.split_whitespace().map(|row| format!("bridge,{row}\n")));
    town()
        .edit("link.csv", "1800,1,auto", &format!("900,{lanes},all"))
        .edit("link.csv", "bike, auto", "all")
        .with("lane.csv", format!("link_id,lane_num,allowed_uses\n{rows}"))
}

#[test]
fn cars_get_only_the_lanes_that_are_open_to_them() {
    for (lanes, rows, left) in [
        ("3", "1,all 2,all 3,bus", "2"),
        ("3", "1,hov2 2, 3,bus;bike 4,parking", "1"),
        ("3", "3,bus", "2"),
        ("3", "1,bus", "2"),
        ("2", "0,bus 1,auto", "1"),
        ("2", "-1,bus 1,auto", "1"),
        // Against the specification, these count every lane.
        ("3", "1,all 2,bike 3,parking", "1"),
        ("3", "3,parking", "2"),
        // These have left the other lanes out already.
        ("2", "1,all 2,all 3,bike 4,parking", "2"),
        ("2", "1,parking 2,all 3,all", "2"),
        ("2", "1,all 2,all 3,bus", "2"),
        ("2", "-1,bus 1,all 2,all", "2"),
        ("1", "2,bike", "1"),
        ("", "-1,all 1,all 2,all 3,bus 4,bike", "2"),
    ] {
        let [links, expected] =
            [bridge(lanes, rows), bridge(left, "")].map(|files| files.import(&[]).text("links.csv"));
        assert_eq!(links, expected, "{lanes}: {rows}");
    }
}

#[test]
fn a_bus_lane_takes_its_share_of_a_whole_links_capacity_at_all_hours() {
    let changed = |files: Files, figures: &str| {
        let changes = format!("link_id,time_day,lanes,capacity\nbridge,11111111_0730_0900,{figures}\n");
        let files = files.with("link_tod.csv", changes).edit("demand.csv", "A,D,1", "B,D,900");
        files.import(&["--capacity-per", "link"]).run("")
    };
    let narrow = bridge("2", "").edit("link.csv", "900", "600");
    assert!(changed(bridge("3", "3,bus"), "4,1000") == changed(narrow, "3,750"));
}

#[test]
fn a_link_admits_only_the_classes_that_some_lane_does() {
    let demand = "o,d,depart,class\nA,D,7:00,sov\nA,D,7:10,hov2\nA,D,7:20,truck\nA,D,7:30,bus\n";
    for (rows, expected) in [
        ("1,bus 2,bus", [false, false, false, true]),
        ("1,hov 2,bus", [false, true, false, true]),
        ("1,sov 2,truck", [true, false, true, false]),
        ("2,bus", [true; 4]),
    ] {
        let trips = bridge("2", rows).with("demand.csv", demand).import(&[]).run("");
        assert_eq!(Vec::from_iter(trips.iter().map(|it| it.route == "west bridge")), expected, "{rows}");
    }
    let with_buses = bridge("2", "1,all 2,bus").with("demand.csv", demand).import(&[]);
    assert!(with_buses.text("links.csv").contains(",900.0,1.0,"));
    for rows in ["1,bus", "1,bike"] {
        assert_eq!(bridge("1", rows).import(&[]).routes(), ["ring1 ring2"]);
    }
    let all_auto = "link_id,lane_num,allowed_uses\nwest,1,auto\nbridge,1,auto\nring1,1,auto\nring2,1,auto\n";
    let files = bridge("1", "").with("lane.csv", all_auto).with("demand.csv", demand);
    assert_eq!(files.import(&[]).summary.trips, 4);
}

#[test]
fn lanes_that_leave_a_doubt_are_refused() {
    for (files, says) in [
        (bridge("2", "1,all 2,miv"), "lane.csv:3: allowed_uses has `miv`"),
        (bridge("2", "1,all 1,bus"), "lane.csv:3: another row"),
        (bridge("", "1,bus"), "link.csv:3: lanes is empty"),
        (bridge("2", "2,bus").edit("lane.csv", "bridge", "tunnel"), "lane.csv:2: there is no link `tunnel`"),
        (bridge("2", "2,bus").edit("link.csv", "B,D,true", "B,D,false"), "link.csv:3: this link runs both"),
    ] {
        let said = files.refusal(&[]);
        assert!(said.contains(says), "{said}");
    }
}
