//! `verify` accepts what a sequential run gives, and nothing else.

use std::fs;

use tidewarp::{ColumnKind, Table};
use tidewarp_rows::{encode_part, read_words};

use crate::rig::{PHOLD, Rig};

/// A finished run of 79,814 rows, after their words have been changed and put in one part.
fn verify_after(change: impl FnOnce(&mut Vec<u64>)) -> (Rig, crate::rig::Running) {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --out out"));
    let (table, parts) = (Table::new("events", &[("state", ColumnKind::U64)]), rig.parts("out", "events"));
    let mut words = Vec::new();
    for part in &parts {
        words.extend(read_words(&table, fs::read(part).unwrap().into()).unwrap());
        fs::remove_file(part).unwrap();
    }
    change(&mut words);
    fs::write(&parts[0], encode_part(&table, &words).unwrap().parquet).unwrap();
    let verify = rig.start("verify out");
    (rig, verify)
}

#[test]
fn the_first_wrong_row_is_named() {
    verify_after(|_| {}).1.exits_with(0);
    verify_after(|words| words[3 * 50_000 + 2] = 7)
        .1
        .exits_with(4)
        .says("events row 50000 differs")
        .says("state=7\n");
    verify_after(|words| drop(words.drain(30..33))).1.exits_with(4).says("events row 10 differs");
    verify_after(|words| words.truncate(3 * 79_813))
        .1
        .exits_with(4)
        .says("row 79813")
        .says("saved:      no more rows");
    verify_after(|words| words.extend_from_within(..3))
        .1
        .exits_with(4)
        .says("row 79814")
        .says("sequential: no more rows");
}

#[test]
fn a_damaged_part_and_a_wrong_summary_are_differences() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --out out"));
    let (summary, text) = (rig.summary("out"), fs::read_to_string(rig.path("out/summary.json")).unwrap());
    for (key, value) in
        [("`digest`", &*summary.digest), ("`event_digest`", &summary.event_digest), ("`model`", "fdf46eeb")]
    {
        rig.write("out/summary.json", &text.replace(value, "0"));
        rig.start("verify out").exits_with(4).says(key);
    }
    rig.write("out/summary.json", &text);
    rig.write("out/events/part-000000.parquet", "PAR1");
    rig.start("verify out").exits_with(4).says("part-000000.parquet: not readable");
}

#[test]
fn an_unfinished_run_must_reach_its_published_gvt_and_need_go_no_further() {
    let mut first_missing_time = 0;
    let (rig, mut verify) = verify_after(|words| first_missing_time = words.split_off(3 * 40_000)[0]);
    verify.exits_with(4);
    for (gvt, code) in [(first_missing_time, 0), (first_missing_time + 1, 4)] {
        for key in ["published_gvt", "salvaged_gvt"] {
            rig.write("out/summary.json", &format!(r#"{{"state": "stopped", "{key}": {gvt}}}"#));
            rig.start("verify out").exits_with(code);
        }
    }
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    assert!(rig.ok("verify out").contains("Its 40,000 rows"));
}
