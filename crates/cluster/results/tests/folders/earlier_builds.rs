//! A folder with no index keeps every proof that it had, and gets an index only when it is written to.

use std::fs;

use tidewarp_results::{Folder, Writer};

use crate::rig::{MINE, Rig, TAIL, append, assert_says, part, rows, summary, tables};

/// Two parts and a tail, as the last release left them when it was killed.
fn with_hidden_files() -> Rig {
    let rig = Rig::stopped(2);
    rig.remove(Folder::INDEX);
    let line =
        |name: &str, bytes: &[u8]| format!("\n{:08x} {} {name}\n", crc32fast::hash(bytes), bytes.len());
    let of_file = |name: &str| line(name, &fs::read(rig.path(name)).unwrap());
    let tail = format!("{} after 2\n{}", of_file(TAIL).trim_end(), of_file(TAIL));
    let lines = [
        line("run.json#scenario", b"its own"),
        of_file(&part(0)),
        "\n0bad 1".into(),
        of_file(&part(1)),
        tail,
    ];
    rig.put(".tidewarp-checksums", lines.concat());
    rig.put(".earlier-summary.json", serde_json::to_string(&summary(2)).unwrap());
    [".made/events", ".made/run.json"].iter().for_each(|mark| rig.put(mark, ""));
    rig
}

#[test]
fn hidden_files_become_an_index_that_proves_as_much() {
    let rig = with_hidden_files();
    for is_migrated in [false, true] {
        let before = rig.names();
        assert_eq!(rig.read().unwrap(), [true; 3]);
        let folder = rig.folder();
        assert_eq!(
            ["its own", "another"].map(|it| folder.is_of_scenario(it).unwrap()),
            [Some(true), Some(false)]
        );
        assert_eq!(folder.parts_before_tail("events", &rows(2, 5).parquet).unwrap(), Some(2));
        assert!(!folder.owns(Folder::TIMELINE).unwrap());
        assert_eq!(rig.resume().unwrap().last_summary().unwrap(), Some(summary(2)));
        rig.put(&part(2), rows(2, 16).parquet);
        assert_says(rig.read(), &part(2));
        rig.remove(&part(2));
        assert!(rig.names() == before && rig.path(Folder::INDEX).exists() == is_migrated);
        rig.report("page").unwrap();
    }
    assert_eq!(rig.names(), ["events", "index.json", "report.html", "run.json"]);
}

#[test]
fn parts_with_no_proof_gain_none_by_being_listed() {
    let rig = Rig::stopped(2);
    rig.remove(Folder::INDEX);
    rig.put(&part(1), MINE);
    rig.put(Folder::TIMELINE, MINE);
    rig.report("page").unwrap();
    assert_eq!(rig.read().unwrap(), [false; 3]);
    let writer = rig.resume().unwrap();
    append(&writer, 3);
    writer.write_timeline(&[]).unwrap();
    assert_eq!(rig.read().unwrap(), [true; 3]);
    [&part(1), Folder::TIMELINE].iter().for_each(|name| rig.assert_kept(&format!("set-aside/{name}")));
}

#[test]
fn a_report_takes_no_hidden_file_from_under_an_earlier_build() {
    let rig = with_hidden_files();
    let (_its_command, before) = (rig.resume().unwrap(), rig.names());
    assert_says(rig.report("page"), "in use");
    assert_eq!(rig.names(), before);
}

#[test]
fn a_command_that_checks_the_parts_and_is_then_refused_leaves_no_index() {
    let rig = with_hidden_files();
    let (before, writer) = (rig.names(), Writer::reopen(&rig.path("")).unwrap());
    assert!(writer.append_finished_parts(&tables(), &summary(2)).unwrap());
    drop(writer);
    assert_eq!(rig.names(), before);
}
