//! A table's files follow from the scenario alone, and a finished folder holds those and nothing else.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use tidewarp_results::{Folder, State, part_name};
use tidewarp_rows::count_rows;

use crate::holding::after_parts;
use crate::resuming::every_stop;
use crate::rig::{PHOLD, Results, Rig, SLOWLY, TOWN};

fn files(rig: &Rig, folder: &str) -> BTreeMap<String, Vec<u8>> {
    let paths = fs::read_dir(rig.path(folder)).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.file_name().unwrap().display().to_string(), fs::read(path).unwrap())).collect()
}

#[track_caller]
fn assert_sequential_files(rig: &Rig, out: &str, table: &str) {
    let [found, expected] = [out, "sequential"].map(|out| files(rig, &format!("{out}/{table}")));
    assert_eq!(Vec::from_iter(found.keys()), Vec::from_iter(expected.keys()));
    assert!(found == expected, "the bytes of {out}/{table} are not the sequential run's");
}

#[test]
fn parts_are_the_same_whatever_the_workers_and_the_checkpoints() {
    let rig = Rig::new();
    rig.sequential(TOWN);
    let ways = [
        "--workers 1 --checkpoint-interval 1h",
        "--workers 7 --machines 3 --placement scatter --checkpoint-interval 10ms",
    ];
    for (out, way) in ["seldom", "often"].into_iter().zip(ways) {
        rig.ok(&format!("run {TOWN} {way} --out {out}"));
        for table in ["trips", "link_stats", "events"] {
            assert!(rig.parts(out, table).len() > 2, "{table} has too few parts to compare");
            assert_sequential_files(&rig, out, table);
        }
    }
}

#[test]
fn a_stopped_folder_holds_every_saved_row_and_its_tail_gives_way_to_a_part() {
    every_stop().for_each(check_stopped_folder);
}

fn check_stopped_folder((rig, expected): (Rig, Results)) {
    let stopped = rig.summary("out");
    let rows = files(&rig, "out/events").into_values().map(|file| count_rows(file.into()).unwrap());
    assert_eq!(rows.sum::<u64>(), stopped.rows["events"]);
    let followed = rig.start("follow out").exits_with(3).stdout;
    assert!(followed.lines().eq(expected.tables[0].lines().take(1 + stopped.rows["events"] as usize)));
    rig.ok("salvage out/machines/1 --out salvaged");
    // The stop may have overtaken a checkpoint that was on the disks, and not yet published.
    let salvaged = rig.summary("salvaged");
    if salvaged.salvaged_gvt > stopped.published_gvt {
        assert!(salvaged.rows["events"] >= stopped.rows["events"]);
        let ahead = files(&rig, "salvaged/events");
        for (name, bytes) in files(&rig, "out/events").iter().filter(|(name, _)| *name != Folder::TAIL) {
            assert!(ahead.get(name) == Some(bytes), "{name} was salvaged otherwise");
        }
        assert!(rig.start("follow salvaged").wait().stdout.starts_with(&followed));
    } else {
        assert!(files(&rig, "salvaged/events") == files(&rig, "out/events"));
    }
    rig.ok("verify salvaged");

    rig.ok("resume out --checkpoint-interval 1h");
    assert_sequential_files(&rig, "out", "events");
    assert!(!rig.path("out/set-aside").exists());
}

/// The folder is ahead of the disks, and the rest of the run is then cut at other times.
#[test]
fn a_run_resumed_from_old_disks_has_no_row_twice() {
    for (rig, expected) in every_stop() {
        rig.copy("out", "old");
        rig.interrupt_at("resume out", after_parts(rig.parts("out", "events").len() + 3));
        for state in ["machines", "local"] {
            fs::remove_dir_all(rig.path("out").join(state)).unwrap();
            rig.copy(&format!("old/{state}"), "out");
        }
        rig.ok("resume out --checkpoint-interval 1h");
        rig.assert_results("out", &expected);
        assert_sequential_files(&rig, "out", "events");
        assert!(!rig.path("out/set-aside").exists());
    }
}

#[test]
fn resume_mends_a_finished_folder_and_keeps_what_it_takes_out() {
    let rig = Rig::new();
    rig.sequential(PHOLD);
    rig.ok(&format!("run {PHOLD} {SLOWLY} --out local"));
    rig.ok(&format!("run {PHOLD} --sequential --out alone"));
    type Harm = fn(&Path);
    let harms: [(usize, Harm); 5] = [
        (1, |table| _ = fs::copy(table.join(part_name(0)), table.join(part_name(900))).unwrap()),
        (1, |table| fs::write(table.join("notes.txt"), "mine").unwrap()),
        (1, |table| fs::write(table.join(part_name(0)), "PAR1").unwrap()),
        (2, |table| {
            for (from, to) in [(0, 900), (1, 0), (900, 1)] {
                fs::rename(table.join(part_name(from)), table.join(part_name(to))).unwrap();
            }
        }),
        // The same rows under other names, as if they had been divided differently.
        (1, |table| fs::rename(table.join(part_name(1)), table.join("part-000000b.parquet")).unwrap()),
    ];
    for out in ["local", "alone"] {
        let mut kept = 0;
        for (taken_out, harm) in harms {
            harm(&rig.path(out).join("events"));
            let mut resume = rig.start(&format!("resume {out}"));
            let ended = resume.exits_with(0);
            assert_sequential_files(&rig, out, "events");
            ended.says("set-aside");
            kept += taken_out;
            assert_eq!(files(&rig, &format!("{out}/set-aside/events")).len(), kept);
            assert_eq!(rig.summary(out).state, State::Finished);
        }
    }
}

#[test]
fn a_part_that_is_changed_during_the_run_keeps_the_folder_from_being_called_finished() {
    let rig = Rig::new();
    rig.sequential(PHOLD);
    let mut run = rig.start_held_after_parts(&format!("run {PHOLD} {SLOWLY} --out out"), "out", 2);
    rig.write("out/events/part-000000.parquet", "torn");
    rig.release();
    run.exits_with(3).says("part-000000.parquet");
    assert_eq!(rig.summary("out").state, State::Stopped);
    rig.ok("resume out");
    assert_sequential_files(&rig, "out", "events");
}
