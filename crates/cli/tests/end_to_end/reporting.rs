//! When a report is written, and what it holds. `scripts/test.sh pages` checks how a browser shows it.

use std::fs;

use serde_json::Value;

use crate::rig::{PHOLD, Rig, SLOWLY, TOWN};

/// What the page's scripts are given.
fn data(rig: &Rig, out: &str) -> Value {
    let html = fs::read_to_string(rig.path(out).join("report.html")).unwrap();
    let (_, rest) = html.split_once(r#"type="application/json">"#).unwrap();
    serde_json::from_str(rest.split_once("</script>").unwrap().0).unwrap()
}

fn total(list: &Value, key: &str) -> u64 {
    list.as_array().unwrap().iter().filter_map(|item| item[key].as_u64()).sum()
}

#[test]
fn sums_made_during_a_run_equal_those_made_afterwards_from_other_parts() {
    let rig = Rig::new();
    rig.ok(&format!("run {TOWN} --workers 2 --checkpoint-interval 20ms --out followed"));
    rig.ok(&format!("run {TOWN} --sequential --no-report --out later"));
    assert!(!rig.path("later/report.html").exists());
    rig.ok("report later");

    let traffic = &data(&rig, "followed")["traffic"];
    assert!(*traffic == data(&rig, "later")["traffic"]);
    let (morning, summary) = (&traffic["mornings"][0], rig.summary("followed"));
    assert_eq!(total(&morning["flows"], "vehicles"), summary.model["traversals"]);
    assert_eq!(total(&morning["trips"]["sums"], "arrivals"), summary.model["trips_finished"]);
    assert_eq!(total(&morning["trips"]["sums"], "departures"), summary.rows["trips"]);
}

#[test]
fn a_stopped_run_has_a_report_which_its_resumption_replaces() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --out out"));
    rig.wait_for_parts(&mut run, "out", 1);
    run.interrupt();
    assert_eq!(data(&rig, "out")["runs"][0]["summary"]["state"], "stopped");
    rig.ok("resume out");
    assert_eq!(data(&rig, "out")["runs"][0]["summary"]["state"], "finished");
}

#[test]
fn runs_that_cannot_be_compared_are_refused() {
    let rig = Rig::new();
    rig.ok(&format!("run {TOWN} --sequential --out town"));
    for (out, scenario, reason) in [
        ("phold", PHOLD.into(), "the same model"),
        ("wider", format!("{TOWN} --set city.aspect=2"), "one size and shape"),
        ("finer", format!("{TOWN} --set output.bin=5m"), "`output.bin`"),
    ] {
        rig.ok(&format!("run {scenario} --sequential --out {out}"));
        rig.start(&format!("report town --against {out}")).exits_with(2).says(reason);
    }
    rig.start("report nowhere").exits_with(2).says("holds no run");
}

#[test]
fn a_damaged_part_is_named_and_the_old_report_stays() {
    let rig = Rig::new();
    rig.ok(&format!("run {TOWN} --sequential --out out"));
    let before = data(&rig, "out");
    rig.write("out/link_stats/part-000000.parquet", "PAR1");
    rig.start("report out").exits_with(1).says("link_stats/part-000000.parquet");
    assert!(data(&rig, "out") == before);
}

#[test]
fn gridlock_and_unfinished_trips_are_warned_of_everywhere() {
    let rig = Rig::new();
    // A one-way ring whose trips each go most of the way round, so that its queues close on themselves.
    let each = |row: fn(u32) -> String| (0..6).map(row).collect::<String>();
    let links = each(|n| format!("{n},{},0.1,600,50,1\n", (n + 1) % 6));
    fs::create_dir(rig.path("files")).unwrap();
    rig.write("files/node.csv", &format!("node_id\n{}", each(|n| format!("{n}\n"))));
    rig.write(
        "files/link.csv",
        &format!("from_node_id,to_node_id,length,capacity,free_speed,lanes\n{links}"),
    );
    rig.write(
        "files/od.csv",
        &format!("origin,destination,trips\n{}", each(|n| format!("{n},{},250\n", (n + 5) % 6))),
    );
    // With nothing left to guess, the import adds no warnings of its own.
    let import = "import gmns files --length-unit km --speed-unit kph --period 07:00-08:00";
    rig.ok(&format!("{import} --out ring"));
    rig.ok(&format!("{import} --demand-scale 0.1 --out quiet"));

    for (out, options, expected) in [
        ("locked", "ring/scenario.toml --workers 2", &["gridlock"][..]),
        ("cut", "ring/scenario.toml --sequential --set end=09:00", &["unfinished", "gridlock"]),
        ("free", "quiet/scenario.toml --sequential", &[]),
    ] {
        let ended = rig.start(&format!("run {options} --out {out}")).exits_with(0);
        let warnings = rig.summary(out).warnings;
        assert_eq!(warnings.len(), expected.len(), "{warnings:?}");
        for (warning, word) in warnings.iter().zip(expected) {
            assert!(warning.contains(word), "{warning}");
            ended.says(&format!("warning: {warning}"));
        }
        assert_eq!(data(&rig, out)["warnings"], Value::from(warnings));
    }
}
