//! Rows and both digests are those of the sequential engine, however the work is shared out.

use crate::rig::{PHOLD, Rig, TOWN};

/// Runs a scenario in each of these ways, into the folders `0`, `1` and so on.
fn assert_equal_to_sequential(scenario: &str, ways: &[&str]) -> Rig {
    let rig = Rig::new();
    let expected = rig.sequential(scenario);
    assert!(
        expected.tables.iter().all(|table| table.lines().count() > 100),
        "there is too little to compare"
    );
    for (out, way) in ways.iter().enumerate() {
        rig.ok(&format!("run {scenario} {way} --out {out}"));
        rig.assert_results(&out.to_string(), &expected);
    }
    rig
}

fn assert_speculated(rig: &Rig, out: &str) {
    for counter in ["remote_messages", "rollbacks", "anti_messages", "events_undone"] {
        assert!(rig.counter(out, counter) > 0, "run {out} had no {counter}");
    }
    let summary = rig.summary(out);
    assert!(summary.events_executed > summary.events_committed);
}

const WORKER_COUNTS: [&str; 4] = ["--workers 1", "--workers 2", "--workers 7", "--workers 64"];

#[test]
fn phold_at_1_2_7_and_64_workers() {
    let rig = assert_equal_to_sequential(PHOLD, &WORKER_COUNTS);
    ["1", "2", "3"].iter().for_each(|out| assert_speculated(&rig, out));
    let summary = rig.summary("3");
    assert_eq!((summary.workers, summary.events_committed), (64, 79_814));
    assert_eq!(summary.model["state_sum"], "fdf46eeb9af3b42b");
}

#[test]
fn traffic_at_1_2_7_and_64_workers() {
    let rig = assert_equal_to_sequential(TOWN, &WORKER_COUNTS);
    ["2", "3"].iter().for_each(|out| assert_speculated(&rig, out));
}

#[test]
fn phold_with_more_workers_than_lps() {
    let scenario =
        format!("{PHOLD} --set phold.lps=3 --set phold.start_events=40 --set phold.remote_ppm=500000");
    assert_equal_to_sequential(&scenario, &["--workers 7"]);
}

#[test]
fn traffic_with_more_workers_than_lps() {
    let scenario = "small.toml --set city.intersections=6 --set city.rivers=0 --set demand.trips=900 --set output.bin=1m";
    assert_equal_to_sequential(scenario, &["--workers 8"]);
}

#[test]
fn a_lookahead_of_one_tick() {
    let scenario = format!("{PHOLD} --set phold.lookahead=1 --set phold.remote_ppm=900000");
    assert_speculated(&assert_equal_to_sequential(&scenario, &["--workers 5"]), "0");
}

#[test]
fn massed_ties() {
    // Every delay is one tick, so each LP has about 30 events at every tick.
    let ticks = "--set phold.lookahead=1 --set phold.mean_delay=1 --set phold.end=30";
    let scenario = format!(
        "{PHOLD} {ticks} --set phold.lps=64 --set phold.start_events=30 --set phold.remote_ppm=1000000"
    );
    assert_equal_to_sequential(&scenario, &["--workers 5", "--workers 3 --step 4"]);
}

#[test]
fn phold_times_past_32_bits() {
    let ticks = "--set phold.mean_delay=1000000000000 --set phold.end=20000000000000";
    assert_speculated(&assert_equal_to_sequential(&format!("{PHOLD} {ticks}"), &["--workers 5"]), "0");
}

#[test]
fn traffic_times_across_32_bits() {
    // 2^32 milliseconds end at 1193:02:47.
    let morning = "--set start=1192:30 --set end=1194:00 --set demand.profile=[['1192:30',1],['1193:30',1]]";
    assert_equal_to_sequential(&format!("{TOWN} {morning}"), &["--workers 5"]);
}

#[test]
fn every_balancer_placement_and_pace() {
    let ways = [
        "--workers 4 --balancer none --placement compact --pacing lock-step",
        "--workers 5 --balancer cpu-time --placement scatter --machines 3 --copies 3",
        "--workers 3 --churn 0.3 --churn-interval 10ms --checkpoint-interval 10ms",
    ];
    assert_equal_to_sequential(PHOLD, &ways);
}

#[test]
fn a_run_with_no_events_finishes_with_readable_tables() {
    let rig = Rig::new();
    let scenario = format!("{TOWN} --set demand.trips=0");
    let expected = rig.sequential(&scenario);
    rig.ok(&format!("run {scenario} --workers 2 --out empty"));
    rig.assert_results("empty", &expected);
    assert_eq!(rig.parts("empty", "trips").len(), 1);
}

#[test]
fn a_hierarchy_of_several_stages_is_the_same_on_any_workers() {
    let (rig, hierarchy) =
        (Rig::new(), "small.toml --set city.intersections=2500 --set hierarchy.district=20");
    let expected = rig.sequential(hierarchy);
    assert!(expected.tables.iter().any(|table| table.lines().count() > 2500));
    for workers in [2, 3] {
        rig.ok(&format!("run {hierarchy} --workers {workers} --out {workers}"));
        rig.assert_results(&workers.to_string(), &expected);
    }
}
