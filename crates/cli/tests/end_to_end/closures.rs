//! Studies of roads that an incident, the import or a project shuts or slows.

use crate::fork::{fork, hours};
use crate::rig::Rig;

fn incident(extent: &str, from: &str, to: &str, capacity: f64) -> String {
    format!("--set end=12:00 --set incident=[{{{extent},from='{from}',to='{to}',capacity={capacity}}}]")
}

#[test]
fn drivers_learn_to_go_round_an_incident_whose_queue_blocks_the_way_round() {
    for (main_m, from, capacity) in
        [(3000, "07:00", 0.0), (3000, "07:20", 0.0), (100, "07:10:20", 0.0), (100, "07:00", 0.02)]
    {
        let rig = fork(main_m, 1500);
        rig.import("");
        let study = rig.assign(&incident("links=['main']", from, "08:00", capacity), "study");
        assert!(study["gap"].as_f64() < Some(0.015), "{main_m} {from}: {}", study["gap"]);
        let all_go_round = 1500.0 * f64::from(main_m + 4200) / 60_000.0;
        assert!(
            study["settled"] == true && hours(&study) < 1.1 * all_go_round,
            "{main_m} {from}: {}",
            hours(&study)
        );
    }
}

/// The way round saves the driver at the head some 20 s, of a trip that takes over an hour.
#[test]
fn drivers_learn_to_go_round_a_narrowed_link_for_a_slight_gain_each() {
    for (main_m, capacity) in [(60, 0.15), (100, 0.2)] {
        let rig = fork(main_m, 1500);
        rig.import("");
        let study = rig.assign(&incident("links=['main']", "07:00", "12:00", capacity), "study");
        let all_go_round = 1500.0 * f64::from(main_m + 4200) / 60_000.0;
        assert!(hours(&study) < 1.25 * all_go_round, "{main_m}: {}", hours(&study));
    }
}

#[test]
fn so_they_do_if_it_was_built_narrow_or_a_project_narrows_it() {
    let (rig, all_go_round) = (fork(60, 1500), 1500.0 * 4260.0 / 60_000.0);
    rig.import("");
    let base = hours(&rig.assign("", "study"));
    let narrowed = base - rig.saving("[[change]]\nlinks = ['main']\ncapacity_factor = 0.1", 20);
    assert!(narrowed < 1.25 * all_go_round, "{narrowed}");

    let rig = fork(60, 1500);
    let links = std::fs::read_to_string(rig.path("files/link.csv")).unwrap();
    rig.write("files/link.csv", &links.replace("3,60,1,60,1800", "3,60,1,60,180"));
    rig.import("");
    let built = hours(&rig.assign("", "study"));
    assert!(built < 1.25 * all_go_round, "{built}");
}

/// The fork with other roads: the metres and the vehicles an hour of `main`, and of the whole detour.
fn narrow_fork([main_m, main]: [u32; 2], [detour_m, detour]: [u32; 2], trips: u32) -> Rig {
    let (rig, half) = (fork(main_m, trips), detour_m / 2);
    rig.write("files/node.csv", "node_id\n1\n2\n3\n4\n5\n6\n");
    let links = format!(
        "in,1,2,2000,1800\nmain,2,3,{main_m},{main}\nd1,2,5,{half},{detour}\nd2,5,3,{half},{detour}\n\
         out,3,4,1000,1800\nside,2,6,1000,1800\n"
    );
    let heading = "link_id,from_node_id,to_node_id,length,capacity,lanes,free_speed";
    rig.write("files/link.csv", &format!("{heading}\n{}", links.replace('\n', ",1,60\n")));
    rig
}

/// Once it is full, `main` takes from 0 to 6 s longer than the detour.
#[test]
fn drivers_learn_to_go_round_a_full_link_that_is_hardly_slower() {
    for (main, detour_m, trips) in [([100, 450], 1300, 1500), ([60, 450], 860, 1500), ([100, 700], 764, 1750)]
    {
        let rig = narrow_fork(main, [detour_m, 1800], trips);
        rig.import("--accept demand");
        let (study, all_go_round) =
            (rig.assign("", "study"), f64::from(trips * (3000 + detour_m)) / 60_000.0);
        assert!(hours(&study) < 1.25 * all_go_round, "{main:?}: {}", hours(&study));
    }
}

#[test]
fn they_stay_in_the_queue_if_the_full_link_is_still_the_faster() {
    let rig = narrow_fork([100, 450], [2000, 1800], 1500);
    rig.import("--accept demand");
    let study = rig.assign("", "study");
    assert!(study["converged"] == true && study["iterations"] == 2, "{study}");
    assert_eq!(study["history"][0]["travel_ms"], study["history"][1]["travel_ms"]);
}

#[test]
fn they_share_themselves_out_between_a_halved_link_and_a_detour_as_narrow() {
    let rig = narrow_fork([300, 1800], [360, 900], 1750);
    rig.import("--accept demand");
    let study = rig.assign(&incident("links=['main']", "07:10", "07:50", 0.5), "study");
    let all_go_round = 1750.0 * 3360.0 / 60_000.0;
    assert!(study["converged"] == true && hours(&study) < 1.25 * all_go_round, "{}", hours(&study));
}

#[track_caller]
fn assert_converged_at(study: &serde_json::Value, each_takes_the_faster: f64) {
    let error = hours(study) / each_takes_the_faster - 1.0;
    assert!(
        study["converged"] == true && error.abs() < 0.02,
        "{} hours, at a gap of {}",
        hours(study),
        study["gap"]
    );
}

fn add_links(rig: &Rig, links: &[&str]) {
    let known = std::fs::read_to_string(rig.path("files/link.csv")).unwrap();
    rig.write("files/link.csv", &links.iter().fold(known, |known, link| format!("{known}{link},1,60\n")));
}

/// The bounds are a quarter over what results if each driver in turn takes the way that is really faster.
#[test]
fn no_queue_is_left_from_the_minutes_in_which_an_incident_begins_and_ends() {
    for (main_m, detour, trips, capacity, bound) in
        [(60, [1332, 600], [850, 850], 1.0 / 6.0, 127.0), (150, [1496, 335], [875, 875], 1.0 / 3.0, 131.0)]
    {
        let rig = narrow_fork([main_m, 1800], detour, 0);
        rig.write(
            "files/demand.csv",
            &format!("o_node_id,d_node_id,volume\n1,4,{}\n1,6,{}\n", trips[0], trips[1]),
        );
        rig.import("--accept demand");
        let study = rig.assign(&incident("links=['main']", "07:10", "07:50", capacity), "study");
        assert!(hours(&study) < bound, "{main_m}: {}", hours(&study));
    }
}

/// The two ways have 2% more capacity than the trips need. Drivers who knew the faster way would take 136 hours.
#[test]
fn no_needless_queue_stands_before_two_ways_that_starve_each_other() {
    let rig = narrow_fork([150, 600], [1506, 543], 0);
    rig.write("files/demand.csv", "o_node_id,d_node_id,volume\n1,4,1120\n1,6,480\n");
    rig.import("--accept demand");
    let study = rig.assign("", "study");
    assert_converged_at(&study, 136.0);
}

/// Either takes 84 s once it is full, and the detour 78 s.
#[test]
fn drivers_learn_to_go_round_two_full_links_side_by_side() {
    let (rig, all_go_round) = (narrow_fork([100, 450], [1300, 1800], 1700), 1700.0 * 4300.0 / 60_000.0);
    add_links(&rig, &["twin,2,3,100,450"]);
    rig.import("--accept demand");
    let study = rig.assign("", "study");
    assert!(hours(&study) < 1.25 * all_go_round, "{}", hours(&study));
}

/// Only its first half fills, so it never takes over 49 s. Drivers who knew the faster way would take 843 hours.
#[test]
fn they_stay_if_one_of_the_two_is_faster_than_the_detour_even_then() {
    let rig = narrow_fork([100, 450], [1300, 1800], 1700);
    add_links(&rig, &["p1,2,6,50,450", "p2,6,3,50,450"]);
    rig.import("--accept demand");
    let study = rig.assign("", "study");
    assert!((hours(&study) / 843.0 - 1.0).abs() < 0.1, "{}", hours(&study));
}

/// Drivers who knew the faster way would take 202 hours with the incident, and 179 without. The gap falls under 1% far above those.
#[test]
fn a_study_finds_the_hours_before_ways_that_are_all_full() {
    let with_incident = narrow_fork([40, 1800], [1630, 1000], 1500);
    add_links(&with_incident, &["p1,2,7,41,900", "p2,7,3,20,1800"]);
    let without = narrow_fork([92, 620], [800, 600], 1500);
    add_links(&without, &["p1,2,7,64,702", "p2,7,3,10,1800"]);
    let narrowed = incident("links=['main']", "07:10", "07:50", 5.0 / 36.0);
    for (rig, options, each_takes_the_faster) in [(with_incident, &narrowed[..], 202.0), (without, "", 179.0)]
    {
        rig.write("files/node.csv", "node_id\n1\n2\n3\n4\n5\n6\n7\n");
        rig.import("--accept demand");
        let study = rig.assign(&format!("{options} --set seed=95"), "study");
        assert_converged_at(&study, each_takes_the_faster);
    }
}

/// `main` and `p1` block the fork by turns, so neither has half of a full link's delay. The detour is faster than either when full.
#[test]
fn drivers_learn_to_go_round_an_incident_and_a_third_way_that_fill_by_turns() {
    let (rig, all_go_round) =
        (narrow_fork([40, 1800], [348, 1800], 0), (1032.0 * 3348.0 + 688.0 * 3000.0) / 60_000.0);
    rig.write("files/node.csv", "node_id\n1\n2\n3\n4\n5\n6\n7\n");
    rig.write("files/demand.csv", "o_node_id,d_node_id,volume\n1,4,1032\n1,6,688\n");
    add_links(&rig, &["p1,2,7,40,500", "p2,7,3,20,1800"]);
    rig.import("--accept demand");
    for seed in ["1", "2"] {
        let incident = incident("links=['main']", "07:10", "07:50", 2.0 / 9.0);
        let study = rig.assign(&format!("{incident} --set seed={seed}"), seed);
        assert!(hours(&study) < 1.1 * all_go_round, "{seed}: {}", hours(&study));
    }
}

/// Once full, both are slower than the empty detour. Whichever is starved by the other's queue looks free.
#[test]
fn they_do_not_swing_between_two_short_bottlenecks() {
    let (rig, all_go_round) = (narrow_fork([80, 300], [1510, 1800], 1750), 1750.0 * 4510.0 / 60_000.0);
    rig.write("files/node.csv", "node_id\n1\n2\n3\n4\n5\n6\n7\n");
    add_links(&rig, &["p1,2,7,50,200", "p2,7,3,5,1800"]);
    rig.import("--accept demand");
    for seed in ["1", "2", "3"] {
        let study = rig.assign(&format!("--set seed={seed}"), seed);
        assert!(study["converged"] == true && hours(&study) < 1.02 * all_go_round, "{seed}: {study}");
    }
}

/// Only the roads in, out and aside, and these ways between them.
fn fork_with(ways: &[&str], [through, aside]: [u32; 2]) -> Rig {
    let rig = fork(0, 0);
    rig.write("files/node.csv", "node_id\n1\n2\n3\n4\n5\n6\n7\n8\n");
    rig.write("files/link.csv", "link_id,from_node_id,to_node_id,length,capacity,lanes,free_speed\n");
    add_links(&rig, &[&["in,1,2,2000,1800", "out,3,4,1000,1800", "side,2,6,1000,1800"], ways].concat());
    rig.write("files/demand.csv", &format!("o_node_id,d_node_id,volume\n1,4,{through}\n1,6,{aside}\n"));
    rig.import("--accept demand");
    rig
}

/// They have a little less capacity between them than the trips need. The hours are those of `benchmarks/verdicts/forks.py`.
#[test]
fn drivers_take_two_narrow_ways_in_the_order_that_keeps_both_busy() {
    let rig =
        fork_with(&["p1,2,7,68,627", "p2,7,3,100,1800", "q1,2,8,56,483", "q2,8,3,10,1800"], [1190, 510]);
    assert_converged_at(&rig.assign("--set end=18:00 --set seed=2", "study"), 146.0);
    let saved = rig.saving("[[change]]\nlinks = ['p1']\ncapacity_factor = 3.5", 6);
    assert!((saved - 57.0).abs() < 3.0, "{saved}");
}

/// All three are faster than the detour even when they are full.
#[test]
fn they_do_not_swing_among_three_bottlenecks() {
    let narrow = ["main,2,3,80,1800", "p1,2,7,76,500", "p2,7,3,20,1800", "q1,2,8,80,300", "q2,8,3,20,1800"];
    let rig = fork_with(&[&narrow[..], &["d1,2,5,1165,1800", "d2,5,3,1165,1800"]].concat(), [1500, 0]);
    let options = incident("links=['main']", "07:10", "07:50", 5.0 / 36.0) + " --set seed=78";
    let study = rig.assign(&options, "study");
    assert_converged_at(&study, 247.7);
    rig.ok(&format!("assign roads/scenario.toml {options} --workers 3 --churn 0.2 --out workers"));
    assert_eq!(rig.json("workers/study.json")["digest"], study["digest"]);
    let saved = rig.saving("[[change]]\nlinks = ['p1']\ncapacity_factor = 3.5", 6);
    assert!((saved - 168.0).abs() < 8.0, "{saved}");
}

/// A link that holds 200 takes 500 s when it is full, and the detour 480 s. That is too little of the trip for the gap to see.
#[test]
fn they_go_round_a_long_full_link_too() {
    let rig = fork_with(&["main,2,3,1500,900", "round,2,3,8000,1800"], [1750, 0]);
    // The delay grows by 850 / 900 s in each second until it is 390 s, and stays there.
    let delay_s = 390.0 * (1.0 - 390.0 / (3600.0 * 850.0 / 900.0) / 2.0);
    assert_converged_at(&rig.assign("", "study"), 1750.0 * (270.0 + delay_s) / 3600.0);
}

/// The way round crosses another road, and so is not wholly in sight.
fn assert_shared_out(main_m: f64, capacity: f64, round_m: f64) {
    let main = format!("main,2,3,{main_m},{capacity}");
    let [first, second] = ["r1,2,5", "r2,5,3"].map(|link| format!("{link},{},1800", round_m / 2.0));
    let rig = fork_with(&[&main, &first, &second, "x,7,5,500,1800", "y,5,8,500,1800"], [1750, 0]);
    let most_s = 0.06 * (round_m - main_m);
    let delay_s = most_s * (1.0 - most_s / (3600.0 * (1750.0 / capacity - 1.0)) / 2.0);
    let (found, right) =
        (hours(&rig.assign("", "study")), 1750.0 * (180.0 + 0.06 * main_m + delay_s) / 3600.0);
    assert!((found / right - 1.0).abs() < 0.02, "the hours are off: {found} for {right}");
}

#[test]
fn and_by_a_way_that_they_cannot_see_to_its_end() {
    assert_shared_out(1500.0, 900.0, 8000.0);
    assert_shared_out(600.0, 600.0, 4500.0);
}

/// `main` holds 400, and takes 1,000 s when full. The way round takes 978.
#[test]
fn so_they_do_round_a_very_long_link_that_is_hardly_slower() {
    assert_shared_out(3000.0, 900.0, 16_300.0);
}

/// `main` takes 500 s and 100 s when it is full, and the ways round 495 s and 99 s.
#[test]
fn and_round_a_shorter_one_that_is_slower_by_seconds() {
    assert_shared_out(1500.0, 900.0, 8250.0);
    assert_shared_out(300.0, 900.0, 1650.0);
}

/// The way round saves 22 s, and half of the trips take it. A project then makes it 80 s longer, so that nobody should.
#[test]
fn they_come_back_to_a_full_link_that_is_hardly_faster() {
    let round = ["r1,2,5,8150,1800", "r2,5,3,8150,1800", "x,7,5,500,1800", "y,5,8,500,1800"];
    let rig = fork_with(&[&["main,2,3,3000,900"], &round[..]].concat(), [1750, 0]);
    let base = hours(&rig.assign("", "study"));
    let slowed = base - rig.saving("[[change]]\nlinks = ['r2']\nspeed_factor = 0.86", 10);
    let all_queue = 1750.0 * (360.0 + 3600.0 * (1750.0 / 900.0 - 1.0) / 2.0) / 3600.0;
    assert!((slowed / all_queue - 1.0).abs() < 0.02, "{slowed} for {all_queue}");
}

/// The two halves of the way round are of one length, and have a crossing between them.
fn crossed_fork(main: &str, [half_m, capacity]: [u32; 2], trips: [u32; 2]) -> Rig {
    let (first, second) = (format!("r1,2,5,{half_m},1800"), format!("r2,5,3,{half_m},{capacity}"));
    fork_with(&[&format!("main,2,3,{main}"), &first, &second, "x,7,5,500,1800", "y,5,8,500,1800"], trips)
}

/// Only drivers who see the queue on `r2`, beyond the crossing, can keep both ways busy.
#[test]
fn they_see_a_bottleneck_beyond_a_junction() {
    assert_converged_at(&crossed_fork("198,938", [480, 673], [1664, 86]).assign("", "study"), 144.0);
}

/// Between them the two ways have just enough room for all, so the trips should take no longer than those above.
#[test]
fn and_allow_for_the_traffic_that_joins_there() {
    let rig = crossed_fork("198,938", [480, 873], [1564, 86]);
    std::fs::remove_dir_all(rig.path("roads")).unwrap();
    rig.write("files/demand.csv", "o_node_id,d_node_id,volume\n1,4,1500\n1,6,86\n7,4,300\n7,8,400\n");
    rig.import("--accept demand");
    let study = rig.assign("", "study");
    assert!(hours(&study) < 144.0, "{}", hours(&study));
    rig.ok("assign roads/scenario.toml --iterations 3 --workers 3 --churn 0.2 --out workers");
    assert_eq!(rig.json("workers/study.json")["digest"], rig.assign("--iterations 3", "short")["digest"]);
}

/// `main` takes 464.5 s with the wait for a place, and the way round 466 s. If nobody takes that, the trips need 832 hours.
#[test]
fn a_study_within_two_seconds_of_a_tie_gives_a_range_and_no_figure() {
    let rig = crossed_fork("1536,954", [3883, 1800], [1729, 0]);
    let said = rig.ok("assign roads/scenario.toml --out study");
    let study = rig.json("study/study.json");
    let [low, high] = [0, 1].map(|end| study["knife_edge"][end].as_f64().expect("it has no range"));
    let faster = hours(&crossed_fork("1536,954", [3783, 1800], [1729, 0]).assign("", "study"));
    assert!(study["converged"] == false && low < 1.1 * faster && high > 0.94 * 832.0, "{low} to {high}");
    assert!(
        said.contains("anything from") && study["warnings"].to_string().contains("knife's edge"),
        "{said}"
    );
    rig.ok("resume study");
    assert_eq!(rig.json("study/study.json")["knife_edge"], study["knife_edge"]);

    assert_converged_at(&crossed_fork("1536,954", [4300, 1800], [1729, 0]).assign("", "study"), 832.0);
}

/// They would wait on `gate` for a place on `neck`. The bound is what the trips take if all go round.
#[test]
fn nobody_is_caught_on_a_link_that_shuts_while_its_queue_stands() {
    let rig = fork_with(&["gate,2,7,77,1800", "neck,7,3,80,500", "round,2,3,2000,1800"], [1200, 0]);
    let study = rig.assign(&incident("links=['gate']", "07:18", "07:33", 0.0), "study");
    assert!(study["gap"].as_f64() < Some(0.015), "{}", study["gap"]);
    assert!(
        study["settled"] == true && hours(&study) < 1.01 * 1200.0 * 5000.0 / 60_000.0,
        "{}",
        hours(&study)
    );
}

/// `main` takes 90 s when it is full, with the wait for a place. With a detour of 90.3 s the queue grows for the whole hour, and
/// with one of 89.7 s it stays short.
#[test]
fn a_verdict_allows_for_an_equilibrium_on_a_knifes_edge() {
    let verdict = |detour: &str| {
        let rig = fork_with(&["main,2,3,100,450", detour], [1000, 0]);
        rig.assign("", "study");
        rig.saving("[[change]]\nlinks = ['main']\ncapacity = 1800", 6);
        rig.json("project/comparison.json")
    };
    let [edge, clear, other_side] =
        ["round,2,3,1505,1800", "round,2,3,1700,1800", "round,2,3,1495,1800"].map(verdict);
    let saved =
        |verdict: &serde_json::Value, key: &str| verdict["vehicle_hours_saved"][key].as_f64().unwrap();
    assert!(
        saved(&edge, "mean") > 5.0 * saved(&other_side, "mean")
            && saved(&edge, "low") < saved(&other_side, "mean"),
        "{edge}"
    );
    assert!(saved(&clear, "low") > 0.95 * saved(&clear, "mean"), "{clear}");
    let warns = |verdict: &serde_json::Value| verdict["warnings"].to_string().contains("knife's edge");
    assert!(warns(&edge) && warns(&other_side) && !warns(&clear));
}

/// They are gone in ten minutes, but the road is too busy for their queue to clear.
#[test]
fn a_few_drivers_go_round_whose_queue_holds_up_others_for_an_hour() {
    let rig = narrow_fork([60, 200], [1300, 1800], 290);
    rig.write("files/later.csv", "o_node_id,d_node_id,volume\n1,6,1750\n");
    let table = |file, period| format!("[[table]]\nfile = '{file}.csv'\nperiod = '{period}'\n");
    rig.write("files/both.toml", &(table("demand", "07:00-07:10") + &table("later", "07:10-08:10")));
    rig.import("--accept demand --demand both.toml");
    let (study, all_go_round) = (rig.assign("", "study"), (290.0 * 4300.0 + 1750.0 * 3000.0) / 60_000.0);
    assert!(hours(&study) < 1.25 * all_go_round, "{}", hours(&study));
}

#[test]
fn closing_a_road_for_good_does_not_beat_closing_it_for_a_while() {
    let rig = fork(3000, 1500);
    rig.import("");
    let closure = incident("links=['main']", "07:20", "08:00", 0.0);
    let study = rig.assign(&closure, "study");
    assert!(rig.saving("[[close]]\nlinks = ['main']", 4) < 0.0);
    rig.ok(&format!("assign roads/scenario.toml {closure} --workers 2 --out workers"));
    assert_eq!(rig.json("workers/study.json")["digest"], study["digest"]);

    let cut_short = rig.assign(&format!("{closure} --iterations 1 --gap 50%"), "first");
    assert!(cut_short["settled"] == false && cut_short["warnings"].to_string().contains("too soon to tell"));
}

#[test]
fn a_study_keeps_off_a_link_that_the_import_barred() {
    let rig = fork(3000, 600);
    rig.import("--without-link main");
    let study = rig.assign("", "study");
    assert!(study["gap"] == 0.0 && hours(&study) >= 72.0, "{study}");
    assert_eq!(rig.saving("[[change]]\nlinks = ['main']\nspeed_factor = 2", 2), 0.0);
}

#[test]
fn a_link_that_a_project_adds_is_shut_by_the_circle_that_it_passes_through() {
    let rig = fork(3000, 600);
    rig.import("");
    rig.assign(&incident("x=5500,y=0,radius=200", "07:00", "09:00", 0.0), "study");
    rig.saving("[[add]]\nid = 'twin'\nfrom = 3\nto = 4\nlength_m = 1000\nspeed_kph = 60", 10);
    let trips = rig.ok("follow project/project --table trips");
    let first_arrival: u64 = trips.lines().nth(1).unwrap().split(',').next().unwrap().parse().unwrap();
    assert!(first_arrival >= 9 * 3_600_000, "{first_arrival}");
}

#[test]
fn a_project_may_make_a_congested_link_take_longer_than_the_time_of_day() {
    let rig = fork(12_000, 600);
    rig.import("--period 00:00-00:10 --rounds 1");
    rig.assign(
        "--iterations 1 --set incident=[{links=['main'],from='00:00',to='01:00',capacity=0.5}]",
        "study",
    );
    assert!(rig.saving("[[change]]\nlinks = ['main']\nspeed_kph = 10", 2).is_finite());
}
