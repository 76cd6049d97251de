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

#[test]
fn a_whole_links_capacity_at_the_peak_is_not_scaled_again_by_its_lanes() {
    let run = |files: Files| {
        files.edit("demand.csv", "A,D,1", "B,D,900").import(&["--capacity-per", "link"]).run("")
    };
    let both = |figures: &str| link_at_peak(bridge("2", ""), "lanes,capacity", figures);
    assert!(run(link_at_peak(kerb("2", "all", "parking"), "capacity", "400")) == run(both("1,400")));
    assert!(run(link_at_peak(kerb("2", "all", "bus"), "lanes,capacity", "1,400")) == run(both("1,400")));
    assert!(run(link_at_peak(kerb("2", "all", "bus"), "lanes,capacity", "2,800")) == run(both("1,400")));
    let in_two_rows = format!("link_id,time_day,lanes,capacity\nbridge,{PEAK},1,\nbridge,{PEAK},,400\n");
    assert!(run(bridge("2", "").with("link_tod.csv", in_two_rows)) == run(both("1,400")));
    let said = link_at_peak(kerb("2", "all", "bus"), "capacity", "400").refusal(&["--capacity-per", "link"]);
    assert!(said.contains("link_tod.csv:2: lane_tod.csv reserves a lane"), "{said}");
}

/// Each row has a start, an end and its `columns`.
fn segments(columns: &str, rows: &str) -> Files {
    let rows = rows.split_whitespace().zip(1..).map(|(row, id)| format!("{id},bridge,{row}\n"));
    let headings = format!("segment_id,link_id,ref_node_id,start_lr,end_lr,{columns}\n");
    bridge("2", "").with("segment.csv", headings + &String::from_iter(rows))
}

/// Those of cars that cross the bridge before the peak and during it.
fn seconds(files: Files) -> Vec<u64> {
    let trips = files.with("demand.csv", "o,d,depart\nB,D,6:00\nB,D,8:00\n").import(&[]).run("");
    trips.iter().map(|trip| (trip.arrive - trip.depart + 500) / 1000).collect()
}

#[test]
fn a_slow_segment_slows_its_link() {
    let trips = segment("free_speed", "24").import(&[]).run("");
    assert_eq!(trips[0].arrive - trips[0].depart, 225_000);
    // 200 m at 5 m/s, 300 m at 20 m/s and the rest at 10 m/s, measured from either end.
    for rows in ["B,100,300,18 B,0,500,72", "B,0,500,72 D,700,900,18", "B,0,200,18 B,700,1000,72"] {
        assert_eq!(seconds(segments("free_speed", rows)), [105; 2], "{rows}");
    }
    let in_feet = segment("free_speed", "18").edit("config.csv", ",meter,", ",foot,");
    assert_eq!(seconds(in_feet), [115; 2]);
    let school = format!("segment_id,time_day,free_speed\ns,{PEAK},18\n");
    assert_eq!(seconds(segment("lanes", "2").with("segment_tod.csv", school)), [100, 150]);
    assert_eq!(seconds(link_at_peak(segment("free_speed", "72"), "free_speed", "18")), [75, 125]);
    assert_eq!(seconds(link_at_peak(segment("free_speed", "36"), "free_speed", "18")), [100, 200]);
}

/// Whether a car before the peak, and a car and a truck during it, take the bridge, which saves them 100 s.
fn cross(files: Files) -> Vec<bool> {
    let demand = "o,d,depart,class\nA,D,6:00,car\nA,D,8:00,car\nA,D,8:10,truck\n";
    files.with("demand.csv", demand).import(&[]).run("").iter().map(|it| it.route == "west bridge").collect()
}

#[test]
fn a_segments_uses_and_toll_hold_for_its_link() {
    assert_eq!(cross(segment("allowed_uses", "auto")), [true, true, false]);
    assert_eq!(cross(segment("allowed_uses", "bike")), [false; 3]);
    let at_peak = |column, value| {
        segment("lanes", "2")
            .with("segment_tod.csv", format!("segment_id,time_day,{column}\ns,{PEAK},{value}\n"))
    };
    assert_eq!(cross(at_peak("allowed_uses", "truck")), [true, false, true]);
    assert_eq!(cross(at_peak("toll", "1")), [true, false, false]);
    // The time saved is worth 0.56.
    assert_eq!(cross(segments("toll", "B,0,100,0.4 B,20,50,0.4 B,30,40,0")), [true; 3]);
    assert_eq!(cross(segments("toll", "B,0,100,0.4 B,500,600,0.4")), [false; 3]);
    assert_eq!(cross(link_at_peak(segments("toll", "B,0,100,0"), "toll", "1")), [true, false, false]);
    assert_eq!(cross(link_at_peak(segments("toll", "B,0,1000,0.4"), "toll", "1")), [true; 3]);
    // An inner segment prevails, but only where it is.
    assert_eq!(cross(segments("allowed_uses", "B,0,500,auto B,100,200,auto;truck")), [true, true, false]);
}

#[test]
fn a_bus_lane_along_a_segment_narrows_its_link() {
    let narrow = crowded(segment("lanes", "1"));
    let with_rows = |files: Files, rows: &str| {
        files.with(
            "segment_lane.csv",
            format!("segment_lane_id,segment_id,lane_num,parent_lane_id,allowed_uses\n{rows}\n"),
        )
    };
    let listed =
        || segment("grade", "").with("lane.csv", "lane_id,link_id,lane_num\na,bridge,1\nb,bridge,2\n");
    for (files, rows) in [
        (segment("lanes", "2"), "x,s,2,,bus"),
        (segment("lanes", "1"), "x,s,2,,bus"),
        (segment("lanes", "3"), "x,s,2,,bus\ny,s,-1,,all"),
        (segment("grade", ""), "x,s,2,,parking"),
        (listed(), "x,s,2,b,bus"),
        (listed(), "x,s,0,a,"),
    ] {
        assert!(crowded(with_rows(files, rows)) == narrow, "{rows}");
    }
    for rows in ["x,s,3,,bus", "x,s,1,,bus", "x,s,-1,,"] {
        assert!(crowded(with_rows(segment("lanes", "3"), rows)) == crowded(bridge("2", "")), "{rows}");
    }
    let changes = format!("segment_lane_id,time_day,lane_num,allowed_uses\nx,{PEAK},2,bus\n");
    let at_peak = with_rows(listed(), "x,s,2,b,").with("segment_lane_tod.csv", changes);
    assert!(crowded(at_peak) == crowded(link_at_peak(bridge("2", ""), "capacity", "450")));
}

#[test]
fn a_segment_drops_the_lane_on_the_side_that_it_names() {
    let beside_buses = |column| {
        let rows = "link_id,lane_num,allowed_uses\nbridge,3,bus\n";
        segment(column, "-1").edit("link.csv", "900,2,", "900,3,").with("lane.csv", rows)
    };
    assert!(crowded(beside_buses("r_lanes_added")) == crowded(bridge("2", "")));
    assert!(crowded(beside_buses("l_lanes_added")) == crowded(segment("lanes", "1")));
    let said = beside_buses("lanes").edit("segment.csv", "-1", "2").refusal(&[]);
    assert!(said.contains("segment.csv:2: the segment drops a lane"), "{said}");
}

#[test]
fn segments_that_leave_a_doubt_are_refused() {
    let merging = segments("lanes", "B,0,500,1")
        .with("lane.csv", "link_id,lane_num,allowed_uses\nbridge,1,auto\nbridge,2,truck\n")
        .with("segment_lane.csv", "segment_id,lane_num,allowed_uses\n1,1,all\n1,2,bike\n")
        .with("demand.csv", "o,d,depart,class\nA,D,6:00,car\nA,D,8:10,truck\n");
    for (files, says) in [
        (
            segments("free_speed", "B,0,500,20 B,400,800,30"),
            "segment.csv:3: the segment overlaps that of line 2",
        ),
        (segments("free_speed", "B,0,3000,20"), "segment.csv:2: the segment runs from 0.0 m to 3000.0 m"),
        (segments("free_speed", "B,0.2,0.7,20"), "segment.csv:2: the segment runs from 0.2 m"),
        (segments("free_speed", "B,,,20"), "segment.csv:2: the segment has a speed, but no start_lr"),
        (segments("toll", "B,0,500,2 B,100,200,3"), "segment.csv:3: the segment has a toll"),
        (merging, "link.csv:3: lanes for different classes merge"),
    ] {
        let said = files.refusal(&[]);
        assert!(said.contains(says), "{said}");
    }
}

/// The minutes that the slowest of 900 lone drivers takes, and those of a car pool that leaves just after them.
fn minutes_of_a_rush(files: Files, hour: u32) -> [u64; 2] {
    let demand =
        format!("o,d,depart,class\n{}B,D,{hour}:01,hov2\n", format!("B,D,{hour}:00,sov\n").repeat(900));
    let trips = files.with("demand.csv", demand).import(&["--accept", "demand"]).run("");
    assert!(trips.iter().all(|trip| trip.route == "bridge"));
    let minutes = Vec::from_iter(trips.iter().map(|trip| (trip.arrive - trip.depart) / 60_000));
    [*minutes[..900].iter().max().unwrap(), minutes[900]]
}

#[test]
fn a_lane_for_car_pools_is_theirs_alone() {
    let along_a_segment =
        segment("lanes", "2").with("segment_lane.csv", "segment_id,lane_num,allowed_uses\ns,1,hov2\n");
    for files in
        [bridge("2", "1,hov2 2,all"), bridge("2", "1,hov2"), bridge("2", "1,hov 2,sov"), along_a_segment]
    {
        let [alone, pooled] = minutes_of_a_rush(files, 7);
        assert!((60..63).contains(&alone) && pooled == 1, "{alone} {pooled}");
    }
    let [alone, pooled] = minutes_of_a_rush(kerb("2", "all", "hov"), 8);
    assert!((60..63).contains(&alone) && pooled == 1, "{alone} {pooled}");
    assert_eq!(minutes_of_a_rush(kerb("2", "all", "hov"), 5), minutes_of_a_rush(bridge("2", ""), 5));
}

#[test]
fn reserved_lanes_keep_their_links_id_and_can_be_named() {
    let files = bridge("3", "3,truck").with("demand.csv", "o,d,depart,class\nB,D,7:00,car\nB,D,7:10,truck\n");
    let import = files.import(&[]);
    let links = import.text("links.csv");
    assert!(links.contains(",bridge,B,D,1000.0,100000,1800.0,2.0,,false\n"), "{links}");
    assert!(links.contains(",bridge,B,D,1000.0,100000,900.0,1.0,(reserved for truck),false\n"), "{links}");
    for (name, held) in
        [("bridge", [true; 2]), ("bridge general", [true, false]), ("bridge reserved", [false, true])]
    {
        let trips = import.run(&format!(
            "[[incident]]\nlinks = [{name:?}]\nfrom = \"6:00\"\nto = \"7:30\"\ncapacity = 0\n"
        ));
        assert_eq!(
            Vec::from_iter(trips.iter().map(|trip| trip.arrive - trip.depart > 200_000)),
            held,
            "{name}"
        );
    }
    let without = files
        .edit("demand.csv", "B,D,7:00,car\nB,D", "A,D,7:00,car\nA,D")
        .import(&["--without-link", "bridge"]);
    assert_eq!(without.labels().links.len(), import.labels().links.len());
}
