//! The waits at origins of runs with no `output.delays`, which are recorded aside or found by driving the run again.

use std::fs;

use serde_json::Value;

use crate::rig::Rig;
use crate::unproved_files::strip;

const TABLE: &str = "aside_origin_waits";
const CROWDED: &str = "city.toml --set city.intersections=400 --set demand.trips=30000";
const ASIDE: &str = "--set output.aside_waits=true";
const DAYS: &str =
    "--set demand.trips=9000000 --set end=500:00 --set demand.profile=[['07:00',1],['500:00',1]]";

fn rig() -> Rig {
    let rig = Rig::new();
    rig.write("city.toml", include_str!("../../../../scenarios/small.toml"));
    rig
}

/// `None` if they leave out the waits.
fn bottlenecks(rig: &Rig, out: &str) -> Option<Value> {
    let morning = &rig.page(out)["traffic"]["mornings"][0];
    assert!(morning["has_origin_waits"] == true || morning["bottlenecks"] == serde_json::json!([]));
    (morning["has_origin_waits"] == true).then(|| morning["bottlenecks"].clone())
}

/// Leaves a stopped run as it would be had it not recorded them.
fn unrecord(rig: &Rig, out: &str) {
    fs::remove_dir_all(rig.path(out).join(TABLE)).unwrap();
    rig.edit_overrides(&format!("{out}/run.json"), |all| all.retain(|it| it != "output.aside_waits=true"));
    rig.edit(&format!("{out}/summary.json"), |summary| {
        summary["whole_digest"] = Value::Null;
        summary["rows"].as_object_mut().unwrap().remove(TABLE);
    });
}

#[test]
fn waits_that_are_recorded_aside_change_no_digest() {
    let rig = rig();
    rig.ok(&format!("run {CROWDED} --sequential --out plain"));
    rig.ok(&format!("run {CROWDED} --set output.delays=true --sequential --out delays"));
    let plain = rig.summary("plain");
    assert_eq!(rig.json("plain/summary.json")["format"], 1);
    for (out, engine) in [("sequential", "--sequential"), ("workers", "--workers 2")] {
        rig.ok(&format!("run {CROWDED} {ASIDE} {engine} --out {out}"));
        let summary = rig.summary(out);
        assert_eq!((&summary.digest, &summary.event_digest), (&plain.digest, &plain.event_digest));
        assert_eq!(summary.rows[TABLE], rig.summary("delays").rows["origin_waits"]);
        assert_eq!(rig.json(&format!("{out}/summary.json"))["format"], 2);
        assert!(bottlenecks(&rig, out).is_some_and(|it| Some(it) == bottlenecks(&rig, "delays")));
        rig.ok(&format!("verify {out}"));
    }
}

/// No checksum is left to tell.
#[test]
fn another_runs_part_does_not_pass_among_them() {
    let rig = rig();
    for (out, seed) in [("out", 7), ("other", 8)] {
        rig.ok(&format!("run {CROWDED} {ASIDE} --set seed={seed} --sequential --no-report --out {out}"));
    }
    let whole = rig.results("out");
    strip(&rig, "out");
    fs::copy(&rig.parts("other", TABLE)[0], &rig.parts("out", TABLE)[0]).unwrap();
    rig.start("report out").exits_with(1).says("not those that its summary describes");
    rig.start(&format!("follow out --table {TABLE}")).exits_with(3).says("not those");
    rig.start("verify out").exits_with(4).says(TABLE);
    rig.ok("resume out");
    rig.assert_results("out", &whole);
}

#[test]
fn a_vast_city_records_them_and_is_loaded_again_only_on_request() {
    let rig = rig();
    let run = "run city.toml --set city.intersections=1100000 --set demand.trips=10 --sequential";
    rig.ok(&format!("{run} --out new"));
    assert!(rig.summary("new").rows.contains_key(TABLE) && bottlenecks(&rig, "new").is_some());
    rig.ok(&format!("{run} --set output.aside_waits=false --out earlier"));
    assert_eq!(bottlenecks(&rig, "earlier"), None);
    rig.start("report earlier").exits_with(0).says("driven again");
    assert_eq!(bottlenecks(&rig, "earlier"), bottlenecks(&rig, "new"));
}

/// It has too many events to be driven again for its report.
#[test]
fn a_large_city_has_by_default_the_bottlenecks_that_its_delays_give() {
    let rig = rig();
    let run = "run city.toml --set city.intersections=65536 --set demand.trips=1600000 --sequential";
    let runs = [("plain", ""), ("delays", "--set output.delays=true")]
        .map(|(out, options)| rig.start(&format!("{run} {options} --out {out}")));
    runs.into_iter().for_each(|mut run| _ = run.exits_with(0));
    assert!(bottlenecks(&rig, "plain").is_some_and(|it| it != serde_json::json!([])));
    assert_eq!(bottlenecks(&rig, "plain"), bottlenecks(&rig, "delays"));
}

/// Its summary counts the folder's rows, but only the events that the disks have caught up with, and names no GVT.
#[test]
fn a_run_that_stopped_while_catching_up_has_them_as_far_as_its_rows_go() {
    let rig = rig();
    let interrupt_at = |line: &str, parts| {
        let mut run = rig.start(line);
        run.wait_until("there are rows", || (rig.parts("out", "link_stats").len() > parts).then_some(()));
        run.interrupt();
    };
    let options = "--set output.aside_waits=false --workers 2 --checkpoint-interval 100ms";
    interrupt_at(&format!("run {CROWDED} {DAYS} {options} --out out"), 0);
    let behind = (rig.json("out/summary.json"), bottlenecks(&rig, "out"));
    interrupt_at("resume out", rig.parts("out", "link_stats").len() + 1);

    rig.edit("out/summary.json", |summary| {
        summary["published_gvt"] = Value::Null;
        ["events_committed", "event_digest"].into_iter().for_each(|key| summary[key] = behind.0[key].clone());
    });
    rig.ok("report out");
    let catching_up = bottlenecks(&rig, "out");
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    rig.ok("report out");
    assert!(catching_up.is_some() && catching_up != behind.1);
    assert_eq!(catching_up, bottlenecks(&rig, "out"));
}

#[test]
fn an_unfinished_run_has_them_as_far_as_it_is_saved() {
    let rig = rig();
    for (out, engine) in
        [("sequential", "--sequential"), ("workers", "--workers 2 --checkpoint-interval 200ms")]
    {
        let mut run = rig.start(&format!("run {CROWDED} {DAYS} {engine} --out {out}"));
        run.wait_until("there are waits", || (rig.parts(out, TABLE).len() > 2).then_some(()));
        run.interrupt();
        let recorded = bottlenecks(&rig, out);
        unrecord(&rig, out);
        rig.ok(&format!("report {out}"));
        assert!(recorded.is_some() && bottlenecks(&rig, out) == recorded, "{out}");
    }

    // This one is killed just before it writes its summary.
    rig.ok(&format!("run {CROWDED} --sequential --out killed"));
    let finished = bottlenecks(&rig, "killed");
    fs::remove_file(rig.path("killed/summary.json")).unwrap();
    rig.ok("report killed");
    assert!(finished.is_some() && bottlenecks(&rig, "killed") == finished);
    rig.parts("killed", "link_stats").iter().rev().take(2).for_each(|part| fs::remove_file(part).unwrap());
    rig.ok("report killed");
    assert!(bottlenecks(&rig, "killed").is_some());
}
