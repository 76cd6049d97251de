//! Signal plans from the timing tables, as a lone car meets them.

use crate::gmns::town;
use crate::rig::{Files, at};

/// A cycle of 60 s at B. The turn onto the bridge is green in phase 2, for the first 20 s, and phase 4 is another's.
pub fn signalled() -> Files {
    town()
        .edit("link.csv", "ring2,C,D", "ring2,D,C")
        .with("movement.csv", "mvmt_id,node_id,ib_link_id,ob_link_id\n1,B,west,bridge\n")
        .with("signal_timing_plan.csv", "timing_plan_id,controller_id,time_day,cycle_length\nday,B,,60\n")
        .with(
            "signal_timing_phase.csv",
            "timing_phase_id,timing_plan_id,signal_phase_num,min_green,max_green,clearance,barrier,ring,position\n\
             p2,day,2,20,,5,1,1,1\np4,day,4,30,,5,2,1,1\n",
        )
        .with("signal_phase_mvmt.csv", "timing_phase_id,mvmt_id\np2,1\n")
}

/// The seconds that cars wait which reach B 5, 22, 35 and 57 s after a full minute of this hour.
fn waits(files: Files, hour: u32) -> Vec<u64> {
    let times = ["00:25", "10:42", "20:55", "31:17"].map(|time| format!("A,D,{hour}:{time}\n"));
    let trips = files.with("demand.csv", format!("o,d,depart\n{}", times.concat())).import(&[]).run("");
    trips.iter().map(|trip| (trip.arrive - trip.depart - 200_000) / 1000).collect()
}

#[test]
fn a_car_waits_for_the_green_of_its_movement() {
    assert_eq!(waits(signalled(), 7), [0, 38, 25, 3]);
    assert_eq!(waits(signalled().edit("signal_phase_mvmt.csv", "p2", "p4"), 7), [20, 3, 0, 28]);
    assert_eq!(waits(signalled().edit("signal_phase_mvmt.csv", "p2,1", "p2,1\np4,1"), 7), [0; 4]);
}

#[test]
fn phases_run_side_by_side_in_their_rings() {
    // Phase 6 follows phase 5, beside phase 2, and is green from 10 s to 20 s.
    for rows in ["p5,day,5,5,,5,1,2,1\np6,day,6,10,,5,1,2,2\np4,", "p5,day,5,5,,5,,,\np6,day,6,10,,5,,,\np4,"]
    {
        let files = signalled().edit("signal_timing_phase.csv", "p4,", rows).edit(
            "signal_phase_mvmt.csv",
            "p2",
            "p6",
        );
        assert_eq!(waits(files, 7), [5, 48, 35, 13]);
    }
}

#[test]
fn actuated_greens_share_the_cycle_by_their_longest() {
    let files = signalled().edit("signal_timing_phase.csv", "20,,", "5,40,").edit(
        "signal_timing_phase.csv",
        "30,,",
        "5,60,",
    );
    assert!(files.import(&[]).has_note("guess: actuated"));
    assert_eq!(waits(files, 7), [0, 38, 25, 3]);
}

#[test]
fn an_offset_moves_the_greens() {
    for row in ["2,begin_of_green,20", "2,begin_of_yellow,40", "4,begin_of_green,45"] {
        let offsets = format!("timing_plan_id,controller_id,coord_phase,coord_ref_to,offset\nday,B,{row}\n");
        assert_eq!(waits(signalled().with("signal_coordination.csv", offsets), 7), [15, 0, 0, 23], "{row}");
    }
}

#[test]
fn an_offset_counts_from_its_masters() {
    let files = |rows: &str| {
        signalled().edit("signal_timing_plan.csv", "60\n", "60\nm,M,,60\nn,N,,60\n").with(
            "signal_coordination.csv",
            format!("timing_plan_id,controller_id,coord_contr_id,offset\n{rows}\n"),
        )
    };
    for rows in ["day,B,B,20", "day,B,M,20", "day,B,M,5\nm,M,M,15", "day,B,M,5\nm,M,N,5\nn,N,,10"] {
        assert_eq!(waits(files(rows), 7), [15, 0, 0, 23], "{rows}");
    }
    assert!(files("day,B,M,5\nm,M,B,15").refusal(&[]).contains("follows those that follow it"));
}

#[test]
fn each_plan_holds_in_its_own_hours() {
    let files = || {
        signalled()
            .edit(
                "signal_timing_plan.csv",
                "60\n",
                "60\npeak,B,01111100_0700_0900,60\nsunday,B,10000000_0700_0900,90\n",
            )
            .edit("signal_timing_phase.csv", "p4,", "q2,peak,2,40,,5,1,1,1\nq4,peak,4,10,,5,2,1,1\np4,")
            .edit("signal_phase_mvmt.csv", "p2,1", "p2,1\nq2,1")
    };
    assert_eq!([waits(files(), 7), waits(files(), 9)], [[0, 0, 0, 3], [0, 38, 25, 3]]);
}

#[test]
fn a_phase_may_be_served_twice_in_a_cycle() {
    let rows = "p4,day,4,5,,5,2,1,1\np5,day,2,10,,5,3,1,1\np6,day,4,5,,5,4,1,1";
    let files = signalled().edit("signal_timing_phase.csv", "p4,day,4,30,,5,2,1,1", rows);
    assert_eq!(waits(files.edit("signal_phase_mvmt.csv", "p2,1", "p2,1\np5,1"), 7), [0, 13, 0, 3]);
}

#[test]
fn a_phase_for_buses_is_not_for_cars() {
    let rows =
        "mvmt_id,node_id,ib_link_id,ob_link_id,allowed_uses\n1,B,west,bridge,all\n2,B,west,bridge,bus\n";
    let files = signalled().with("movement.csv", rows).edit("signal_phase_mvmt.csv", "p2,1", "p2,1\np4,2");
    let trips =
        files.with("demand.csv", "o,d,depart,class\nA,D,7:00:55,car\nA,D,7:20:55,bus\n").import(&[]).run("");
    assert_eq!(Vec::from_iter(trips.iter().map(|trip| trip.arrive - trip.depart)), [225_000, 200_000]);
}

#[test]
fn a_lane_group_has_all_the_lanes_that_its_movements_use() {
    let run = |lanes: [&str; 3]| {
        let rows = (1..).zip(["bridge", "right", "left"]).zip(lanes);
        let rows = String::from_iter(rows.map(|((id, to), lane)| format!("{id},B,west,{to},{lane}\n")));
        let files = signalled()
            .edit(
                "link.csv",
                "west,A,B,true,1,36,1800,1",
                "right,B,E,true,2,36,1800,1,,\nleft,B,C,true,1,36,1800,1,,\nwest,A,B,true,1,36,1800,2",
            )
            .with("movement.csv", format!("mvmt_id,node_id,ib_link_id,ob_link_id,start_ib_lane\n{rows}"))
            .edit("signal_phase_mvmt.csv", "p2,1", "p4,1\np4,2\np2,3")
            .edit("demand.csv", "A,D,1", "A,D,700\nA,E,700");
        Vec::from_iter(files.import(&["--period", "07:00-08:00"]).run("").iter().map(|trip| trip.arrive))
    };
    assert!(run(["1", "2", "-1"]) == run([""; 3]));
}

#[test]
fn a_ban_for_trucks_is_not_for_cars() {
    for rows in ["1,B,west,bridge,truck,9999\n", "1,B,west,bridge,truck,9999\n2,B,west,bridge,,\n"] {
        let files = town()
            .with(
                "movement.csv",
                format!("mvmt_id,node_id,ib_link_id,ob_link_id,allowed_uses,penalty\n{rows}"),
            )
            .with("demand.csv", "o,d,depart,class\nA,D,7:00,car\nA,D,7:20,truck\n");
        let routes = files.import(&[]).run("").into_iter().map(|trip| trip.route);
        assert_eq!(Vec::from_iter(routes), ["west bridge", "ring1 ring2"]);
    }
}

#[test]
fn a_link_that_ends_at_a_plan_is_listed_as_ending_at_a_signal() {
    let labels = signalled().import(&[]).labels();
    let rows = (0..labels.links.len() as u32).map(|link| labels.link_row(link));
    assert_eq!(Vec::from_iter(rows.filter(|row| row.signal).map(|row| row.link_id)), ["west"]);
}

/// Two lanes that are green half the time pass 1,800 an hour, and one passes 900.
#[test]
fn a_narrow_segment_narrows_the_stop_line_only_if_it_reaches_it() {
    for (span, an_hour) in [("100,300", 1800), ("800,1000", 900)] {
        let files = signalled()
            .edit("link.csv", "west,A,B,true,1,36,1800,1", "west,A,B,true,1,36,1800,2")
            .edit("link.csv", "bridge,B,D,true,1,36,1800,1", "bridge,B,D,true,1,36,1800,2")
            .with(
                "segment.csv",
                format!("segment_id,link_id,ref_node_id,start_lr,end_lr,lanes\n1,west,A,{span},1\n"),
            )
            .edit("signal_phase_mvmt.csv", "p2,1", "p4,1")
            .edit("demand.csv", "A,D,1", "A,D,2500");
        let trips = files.import(&["--period", "07:00-08:00"]).run("");
        let arrived = trips.iter().filter(|trip| (at("07:20")..at("07:50")).contains(&trip.arrive));
        assert_eq!(2 * arrived.count(), an_hour);
    }
}

#[test]
fn an_offset_of_an_unknown_moment_is_refused() {
    let offsets = "timing_plan_id,coord_phase,coord_ref_to,offset\nday,2,force_off,20\n";
    assert!(signalled().with("signal_coordination.csv", offsets).refusal(&[]).contains("force_off"));
}
