//! Lanes and segments, on the town's bridge.

use crate::gmns::town;
use crate::rig::{Files, Trip};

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

const PEAK: &str = "11111111_0730_0900";

fn crowded(files: Files) -> Vec<Trip> {
    files.edit("demand.csv", "A,D,1", "B,D,3000").import(&["--accept", "demand"]).run("")
}

fn link_at_peak(files: Files, column: &str, value: &str) -> Files {
    files.with("link_tod.csv", format!("link_id,time_day,{column}\nbridge,{PEAK},{value}\n"))
}

/// The first lane is for all, and the second changes its uses.
fn kerb(lanes: &str, usual: &str, at_peak: &str) -> Files {
    bridge(lanes, "")
        .with(
            "lane.csv",
            format!("lane_id,link_id,lane_num,allowed_uses\na,bridge,1,all\nb,bridge,2,{usual}\n"),
        )
        .with("lane_tod.csv", format!("lane_id,time_day,lane_num,allowed_uses\nb,{PEAK},2,{at_peak}\n"))
}

fn segment(column: &str, value: &str) -> Files {
    let rows = format!("segment_id,link_id,ref_node_id,start_lr,end_lr,{column}\ns,bridge,B,0,500,{value}\n");
    bridge("2", "").with("segment.csv", rows)
}

#[test]
fn a_lane_opens_or_closes_at_the_peak() {
    for (lanes, usual, at_peak, for_motors, left) in
        [("2", "all", "bus", "2", "1"), ("1", "parking", "all", "2", "2"), ("2", "all", "parking", "1", "1")]
    {
        let expected = crowded(link_at_peak(bridge(lanes, ""), "lanes", left));
        assert!(expected != crowded(bridge(lanes, "")));
        assert!(crowded(kerb(lanes, usual, at_peak)) == expected, "{usual} to {at_peak}");
        let said_twice = link_at_peak(kerb(lanes, usual, at_peak), "lanes", for_motors);
        assert!(crowded(said_twice) == expected, "{usual} to {at_peak}, in both tables");
    }
    assert!(crowded(kerb("2", "bus", "all")) == crowded(kerb("1", "parking", "all")));
}

#[test]
fn a_link_is_open_only_while_one_of_its_lanes_is() {
    for (usual, at_peak, expected) in
        [("all", "bus", ["west bridge", "ring1 ring2"]), ("bus", "all", ["ring1 ring2", "west bridge"])]
    {
        let files = kerb("2", usual, at_peak).edit("lane.csv", "1,all", "1,bus");
        let trips = files.with("demand.csv", "o,d,depart\nA,D,6:00\nA,D,8:00\n").import(&[]).run("");
        assert_eq!(Vec::from_iter(trips.into_iter().map(|trip| trip.route)), expected);
    }
}

#[test]
fn a_narrow_segment_is_its_links_bottleneck() {
    let last = |files| crowded(files).iter().map(|trip| trip.arrive).max().unwrap();
    let halved = last(bridge("2", "").edit("link.csv", "900", "450"));
    for (column, value) in [("lanes", "1"), ("r_lanes_added", "-1"), ("capacity", "450")] {
        assert!(last(segment(column, value)).abs_diff(halved) < 10_000, "{column}");
    }
    assert!(crowded(segment("lanes", "3")) == crowded(bridge("2", "")));
    let works =
        segment("lanes", "2").with("segment_tod.csv", format!("segment_id,time_day,lanes\ns,{PEAK},1\n"));
    assert!(crowded(works) == crowded(link_at_peak(bridge("2", ""), "capacity", "450")));
}

#[test]
fn changes_of_lanes_that_leave_a_doubt_are_refused() {
    for (files, says) in [
        (
            kerb("2", "all", "bus").edit("lane_tod.csv", "\nb,", "\nc,"),
            "lane_tod.csv:2: there is no lane `c`",
        ),
        (kerb("2", "all", "bus").edit("link.csv", "B,D,true", "B,D,false"), "runs both ways"),
        (segment("lanes", "1").edit("link.csv", "B,D,true", "B,D,false"), "runs both ways"),
        (segment("lanes", "1").edit("segment.csv", "bridge", "tunnel"), "segment.csv:2: there is no link"),
    ] {
        let said = files.refusal(&[]);
        assert!(said.contains(says), "{said}");
    }
}

/// This bug is open, and is among the known issues.
#[test]
#[should_panic(expected = "the segment is ignored")]
fn a_slow_segment_slows_its_link() {
    let trips = segment("free_speed", "24").import(&[]).run("");
    assert_eq!(trips[0].arrive - trips[0].depart, 225_000, "the segment is ignored");
}

/// This bug is open, and is among the known issues.
#[test]
#[should_panic(expected = "the lane is ignored")]
fn a_bus_lane_along_a_segment_narrows_its_link() {
    let files = segment("lanes", "2").with("segment_lane.csv", "segment_id,lane_num,allowed_uses\ns,2,bus\n");
    assert!(crowded(files) == crowded(segment("lanes", "1")), "the lane is ignored");
}

/// This bug is open, and is among the known issues. One lane takes two hours over 1,800 cars.
#[test]
#[should_panic(expected = "lone drivers took both lanes")]
fn a_lane_for_car_pools_is_theirs_alone() {
    let demand = format!("o,d,depart,class\n{}B,D,7:00,hov2\n", "B,D,7:00,sov\n".repeat(1800));
    let trips = bridge("2", "1,hov2 2,all").with("demand.csv", demand).import(&[]).run("");
    assert!(trips.iter().any(|trip| trip.arrive - trip.depart > 7_000_000), "lone drivers took both lanes");
}
