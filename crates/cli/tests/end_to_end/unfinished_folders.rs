//! The readers of a folder whose run has not finished give the start of its rows, and say what they lack.

use std::fs;
use std::path::PathBuf;

use serde_json::Value;
use tidewarp_results::{Folder, part_name};

use crate::cluster::Machines;
use crate::holding::after_parts;
use crate::rig::{PHOLD, Rig, SLOWLY};
use crate::unproved_files::strip;

const ENDLESS: &str = "--set phold.end=1000000000000";

/// Leaves `out` stopped, with so many parts and with a tail.
pub fn stop(rig: &Rig, line: &str, whole_parts: usize) {
    rig.interrupt_at(line, after_parts(whole_parts));
    assert!(parts(rig, "out") == whole_parts && tail(rig, "out").exists());
}

/// The same with at least so many parts, for a run without an end. A checkpoint may be on its way.
fn stop_at_full_speed(rig: &Rig, line: &str, least_parts: usize) {
    let mut run = rig.start(line);
    rig.wait_for_parts(&mut run, "out", least_parts);
    run.interrupt();
    if !tail(rig, "out").exists() {
        stop_at_full_speed(rig, "resume out", parts(rig, "out") + 2);
    }
}

const STOPS: [fn(&Rig, &str, usize); 2] = [stop, stop_at_full_speed];

fn tail(rig: &Rig, out: &str) -> PathBuf {
    rig.path(out).join("events").join(Folder::TAIL)
}

fn part(rig: &Rig, out: &str, index: usize) -> PathBuf {
    rig.path(out).join("events").join(part_name(index))
}

fn parts(rig: &Rig, out: &str) -> usize {
    (0..).take_while(|&index| part(rig, out, index).exists()).count()
}

#[test]
fn no_file_is_joined_to_rows_that_it_does_not_follow() {
    for stop in STOPS {
        let rig = Rig::new();
        stop(&rig, &format!("run {PHOLD} {SLOWLY} {ENDLESS} --out out"), 2);
        fs::copy(tail(&rig, "out"), rig.path("earlier-tail")).unwrap();
        stop(&rig, "resume out", parts(&rig, "out") + 2);
        let (rows, last) = (rig.start("follow out").exits_with(3).stdout, parts(&rig, "out") - 1);
        // Each file is removed, or is given the contents of another.
        let harms = [
            (part_name(last), None),
            (part_name(last + 1), Some(part(&rig, "out", last))),
            (Folder::TAIL.into(), Some(rig.path("earlier-tail"))),
        ];
        // With no summary, a checkpoint that was saved just as the run was stopped counts too.
        rig.copy("out", "bare");
        fs::remove_file(rig.path("bare").join(Folder::SUMMARY)).unwrap();
        let saved = rig.start("follow bare").exits_with(3).stdout;
        assert!(saved.starts_with(&rows));
        for (has_summary, rows) in [(true, &rows), (false, &saved)] {
            for (file, source) in &harms {
                let out = &format!("{has_summary}-{file}");
                rig.copy("out", out);
                let path = rig.path(out).join("events").join(file);
                source
                    .as_ref()
                    .map_or_else(|| fs::remove_file(&path), |it| fs::copy(it, &path).map(drop))
                    .unwrap();
                if !has_summary {
                    fs::remove_file(rig.path(out).join(Folder::SUMMARY)).unwrap();
                }
                assert!(
                    rows.starts_with(&rig.start(&format!("follow {out}")).exits_with(3).says(file).stdout)
                );
                rig.start(&format!("report {out}")).exits_with(1).says(file);
                rig.start(&format!("verify {out}")).exits_with(4);
            }
        }
    }
}

/// As `salvage` leaves it, if a later checkpoint lacks the part that the tail grew into.
#[test]
fn a_tail_that_follows_the_last_part_is_read_though_the_summary_counts_further_parts() {
    for stop in STOPS {
        let rig = Rig::new();
        stop(&rig, &format!("run {PHOLD} {SLOWLY} {ENDLESS} --out out"), 2);
        let rows = rig.start("follow out").exits_with(3).stdout;
        let path = rig.path("out").join(Folder::SUMMARY);
        let mut summary: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        summary["rows"]["events"] = (10 * summary["rows"]["events"].as_u64().unwrap()).into();
        fs::write(path, summary.to_string()).unwrap();
        assert!(rig.start("follow out").exits_with(3).says("missing").stdout == rows);
    }
}

#[test]
fn a_stopped_folder_without_checksums_is_held_to_its_summary() {
    for stop in STOPS {
        let rig = Rig::new();
        stop(&rig, &format!("run {PHOLD} {ENDLESS} --set phold.work_ns=40000 --sequential --out out"), 12);
        let rows = rig.start("follow out").exits_with(3).stdout;
        strip(&rig, "out");
        assert!(rig.start("follow out").exits_with(3).stdout == rows);

        let next = parts(&rig, "out");
        fs::copy(part(&rig, "out", 0), part(&rig, "out", next)).unwrap();
        let printed = rig.start("follow out").exits_with(3);
        assert!(rows.starts_with(&printed.stdout));
        printed.says(&part_name(next));
        rig.start("report out").exits_with(1).says(&part_name(next));

        // The count of rows does not show this one.
        fs::rename(part(&rig, "out", next), part(&rig, "out", 1)).unwrap();
        assert!(rows.starts_with(&rig.start("follow out").exits_with(3).says(&part_name(1)).stdout));
        rig.start("report out").exits_with(1).says(&part_name(1));
    }
}

/// Leaves `out` as an earlier build would that had saved so many parts of a table, and then was killed or could fetch no more.
fn cut_short(rig: &Rig, out: &str, table: &str, parts: usize, has_summary: bool) {
    strip(rig, out);
    let lost = rig.parts(out, table).split_off(parts);
    lost.iter().for_each(|part| fs::remove_file(part).unwrap());
    rig.edit(&format!("{out}/summary.json"), |summary| {
        let missing = (parts..parts + lost.len()).map(|index| format!("{table}/{}", part_name(index)));
        (summary["state"], summary["reason"]) = ("stopped".into(), "no copy is left".into());
        summary["missing"] = missing.collect();
    });
    if !has_summary {
        fs::remove_file(rig.path(out).join(Folder::SUMMARY)).unwrap();
    }
}

#[test]
fn a_folder_without_checksums_or_a_digest_takes_no_stray() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --out whole"));
    rig.ok(&format!("run {PHOLD} --set seed=2 --sequential --out other"));
    // A copy, a part of the same run from further on, and another run's part with the right name and size.
    let strays = [part(&rig, "whole", 1), part(&rig, "whole", 3), part(&rig, "other", 2)];
    for has_summary in [true, false] {
        let out = &has_summary.to_string();
        rig.copy("whole", out);
        cut_short(&rig, out, "events", 2, has_summary);
        let rows = rig.start(&format!("follow {out}")).exits_with(3).stdout;
        assert!(rows.lines().count() > 1);
        rig.ok(&format!("report {out}"));
        rig.ok(&format!("verify {out}"));
        for stray in &strays {
            fs::copy(stray, part(&rig, out, 2)).unwrap();
            assert!(rig.start(&format!("follow {out}")).exits_with(3).says(&part_name(2)).stdout == rows);
            rig.start(&format!("report {out}")).exits_with(1).says(&part_name(2));
            rig.start(&format!("verify {out}")).exits_with(4);
        }
        fs::rename(part(&rig, out, 2), tail(&rig, out)).unwrap();
        assert!(rig.start(&format!("follow {out}")).exits_with(3).stdout == rows);
    }
}

/// Another seed stands for an earlier build.
#[test]
fn a_samples_folder_takes_no_stray_and_no_rows_that_no_build_gives() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("run town/scenario.toml --set network.sample=0.5 --sequential --out out");
    fs::copy(&rig.parts("out", "link_stats")[4], rig.path("later")).unwrap();
    cut_short(&rig, "out", "link_stats", 3, false);
    let follow = || rig.start("follow out --table link_stats").exits_with(3);
    let (rows, next) = (follow().stdout, rig.path("out/link_stats").join(part_name(3)));
    fs::copy(rig.path("later"), &next).unwrap();
    assert!(follow().says(&part_name(3)).stdout == rows);
    fs::remove_file(&next).unwrap();

    rig.edit_overrides("out/run.json", |it| it.push("seed=9".into()));
    assert!(follow().says(&part_name(0)).stdout.lines().count() <= 1);
    rig.start("report out").exits_with(1).says(&part_name(0));
}

#[test]
fn a_resumed_run_that_stops_again_does_not_report_on_a_stray() {
    let rig = Rig::new();
    stop(&rig, &format!("run {PHOLD} {SLOWLY} {ENDLESS} --out out"), 2);
    // With no checkpoints left, it stops at once.
    fs::remove_dir_all(rig.path("out/machines")).unwrap();
    fs::copy(part(&rig, "out", 0), part(&rig, "out", parts(&rig, "out"))).unwrap();
    rig.start("resume out").exits_with(3).says("there is no report");
    assert!(!rig.path("out").join(Folder::REPORT).exists());
}

#[test]
fn a_killed_run_is_known_to_lack_its_last_file() {
    for stop in STOPS {
        let rig = Rig::new();
        stop(&rig, &format!("run {PHOLD} {SLOWLY} {ENDLESS} --out out"), 2);
        fs::remove_file(rig.path("out/summary.json")).unwrap();
        // Only the index is left to know. The agents may have had a later checkpoint than the one that was published.
        fs::remove_dir_all(rig.path("out/machines")).unwrap();
        for file in [tail(&rig, "out"), part(&rig, "out", parts(&rig, "out") - 1)] {
            fs::remove_file(&file).unwrap();
            let name = file.file_name().unwrap().to_str().unwrap();
            rig.start("follow out").exits_with(3).says(&format!("{name} is missing"));
            rig.start("report out").exits_with(0).says(name);
        }
    }
}

#[test]
fn follow_prints_no_row_past_the_end_of_a_finished_table() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --out out"));
    let rows = rig.ok("follow out");
    fs::copy(part(&rig, "out", 0), part(&rig, "out", parts(&rig, "out"))).unwrap();
    assert!(rig.start("follow out").exits_with(3).says("not the run's").stdout == rows);
}

#[test]
fn a_stopped_folder_is_read_though_its_cluster_has_less() {
    for stop in STOPS {
        let rig = Rig::new();
        let machines = Machines::start(&rig);
        stop(&rig, &format!("run {PHOLD} {SLOWLY} {ENDLESS} {} --out out", machines.through(0)), 2);
        let rows = rig.start("follow out").exits_with(3).stdout;

        // As if the cluster had come back with older disks.
        rig.copy("out", "further");
        fs::copy(part(&rig, "out", 0), part(&rig, "further", parts(&rig, "out"))).unwrap();
        rig.start("status further").exits_with(0).says("the cluster now offers fewer rows");
        rig.start("follow further").exits_with(3).says("the cluster now offers fewer rows");

        rig.ok("delete out");
        assert!(rig.start("follow out").exits_with(3).stdout == rows);
        assert_eq!(rig.status("out")["state"], "stopped");
        drop(machines);
        assert!(rig.start("follow out --wait 1s").exits_with(3).stdout == rows);
    }
}

#[test]
fn a_stopped_folder_is_read_without_its_cluster_or_its_credentials() {
    for stop in STOPS {
        let rig = Rig::new();
        let machines = Machines::start(&rig);
        stop(&rig, &format!("run {PHOLD} {SLOWLY} {ENDLESS} {} --out out", machines.through(0)), 2);
        let (rows, summary) = (rig.start("follow out").exits_with(3).stdout, rig.json("out/summary.json"));
        drop(machines);
        let is_read = |why| {
            let status = rig.start("status out --json --wait 1s").exits_with(0);
            let status: Value =
                serde_json::from_str(&status.says("may have gone on").says(why).stdout).unwrap();
            assert!(status["state"] == "stopped" && status["rows"] == summary["rows"]);
            assert!(rig.start("follow out --wait 1s").exits_with(3).says(why).stdout == rows);
        };
        is_read("no agent could answer");
        let credentials = rig.json("out/run.json")["engine"]["cluster"]["credentials"].clone();
        fs::remove_dir_all(credentials.as_str().unwrap()).unwrap();
        is_read("without its credentials");

        // The run of a command that was killed may be in any state.
        fs::remove_file(rig.path("out/summary.json")).unwrap();
        rig.start("status out").exits_with(2).says("without its credentials");
        assert!(rig.start("follow out").exits_with(3).stdout == rows);
    }
}

#[test]
fn a_followed_run_that_stops_behind_its_folder_gives_all_the_folders_rows() {
    let rig = Rig::new();
    stop(&rig, &format!("run {PHOLD} {ENDLESS} --set phold.work_ns=10000 --sequential --out out"), 24);
    let rows = rig.start("follow out").exits_with(3).stdout;

    // As if the cluster had come back with older disks, and were working its way up to the folder.
    let machines = Machines::start(&rig);
    let slowly = "--set phold.work_ns=2000000 --workers 2 --checkpoint-interval 100ms";
    rig.hold_at(after_parts(20));
    let mut run = rig.start(&format!("run {PHOLD} {ENDLESS} {slowly} {} --out behind", machines.through(0)));
    rig.wait_for_parts(&mut run, "behind", 1);
    fs::copy(rig.path("behind").join(Folder::REQUEST), rig.path("out").join(Folder::REQUEST)).unwrap();
    rig.edit_overrides("out/run.json", |_| ());
    let mut follow = rig.start("follow out");
    run.wait_until("a row is printed", || follow.printed().lines().nth(1).map(drop));
    run.interrupt();
    assert!(follow.exits_with(3).stdout.starts_with(&rows));
}
