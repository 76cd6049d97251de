//! A command gives the whole, right answer, or says what is missing.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use tidewarp_results::State;

use crate::cluster::Machines;
use crate::resuming::{every_stop, interrupted_run};
use crate::rig::{PHOLD, Rig, SLOWLY};
use crate::samples::files;
use crate::unproved_files::strip;
use crate::users_files::{COMPARISON, STUDY, assert_kept, plant, town_with_study};

const SAMPLED: &str = "town/scenario.toml --set network.sample=0.5";
const CITY: &str = "small.toml --set city.intersections=900 --set demand.trips=6000";

#[test]
fn a_finished_folder_that_lacks_a_part_is_not_reported_on_and_is_mended() {
    let rig = town_with_study();
    rig.ok(&format!("{COMPARISON} --iterations 1 --out bridge"));
    for (chain, run) in [("study", "study/final"), ("bridge", "bridge/base")] {
        let (whole, parts) = (files(&rig.path(run).join("link_stats")), rig.parts(run, "link_stats"));
        for part in [&parts[1], &parts[parts.len() - 1]] {
            fs::remove_file(part).unwrap();
            for folder in [chain, run] {
                rig.start(&format!("report {folder}"))
                    .exits_with(1)
                    .says(part.file_name().unwrap().to_str().unwrap());
            }
            rig.ok(&format!("resume {chain}"));
            assert!(files(&rig.path(run).join("link_stats")) == whole);
        }
        fs::copy(&parts[1], &parts[0]).unwrap();
        rig.start(&format!("report {run}")).exits_with(1).says("not those that its summary describes");
    }
}

#[test]
fn follow_says_that_a_stopped_folder_lacks_a_part() {
    for (rig, _) in every_stop() {
        fs::remove_file(&rig.parts("out", "events")[1]).unwrap();
        rig.start("follow out").exits_with(3).says("part-000001.parquet is missing");
    }
}

#[test]
fn a_damaged_footer_is_found_by_verify_and_mended_by_resume() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --out out"));
    let part = &rig.parts("out", "events")[0];
    let first: u64 = rig.ok("follow out").lines().nth(1).unwrap().split(',').next().unwrap().parse().unwrap();
    let (right, mut wrong) = (fs::read(part).unwrap(), fs::read(part).unwrap());
    // The part's least time, by which readers skip it.
    wrong[right.windows(8).rposition(|bytes| bytes == first.to_le_bytes()).unwrap() + 3] ^= 0x40;
    fs::write(part, wrong).unwrap();
    rig.start("verify out").exits_with(4).says("part-000000.parquet");
    rig.ok("resume out");
    assert!(fs::read(part).unwrap() == right);
}

#[test]
fn a_folder_is_finished_again_once_its_part_is_back() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --workers 2 --out out"));
    ["out/machines", "out/local"].iter().for_each(|name| fs::remove_dir_all(rig.path(name)).unwrap());
    let part = &rig.parts("out", "events")[3];
    fs::rename(part, rig.path("away")).unwrap();
    rig.start("resume out").exits_with(3);
    assert_eq!(rig.summary("out").missing, ["events/part-000003.parquet"]);
    fs::rename(rig.path("away"), part).unwrap();
    rig.ok("resume out");
    assert_eq!(rig.summary("out").state, State::Finished);
}

#[test]
fn what_was_made_from_part_of_the_rows_does_not_outlast_resume() {
    let rig = Rig::new();
    rig.ok(&format!("run {CITY} --sequential --out out"));
    // As if it had been killed half way.
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    rig.parts("out", "link_stats")[2..].iter().for_each(|part| fs::remove_file(part).unwrap());
    rig.ok("report out --geometry");
    rig.ok("resume out --no-report");
    assert!(!rig.path("out/links.fgb").exists() && !rig.path("out/report.html").exists());
}

#[test]
fn resume_makes_the_report_of_a_finished_run_again() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("run town/scenario.toml --sequential --out out");
    let before = files(&rig.path("out"));
    ["out/report.html", "out/links.fgb"].iter().for_each(|name| rig.write(name, ""));
    rig.ok("resume out");
    assert!(files(&rig.path("out")) == before);
}

#[test]
fn an_unfinished_run_has_the_warnings_of_its_scenario() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok(&format!("run {SAMPLED} --workers 2 --no-report --out out"));
    ["out/machines", "out/local"].iter().for_each(|name| fs::remove_dir_all(rig.path(name)).unwrap());
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    let has_warning = |name| fs::read_to_string(rig.path(name)).unwrap().contains("50% sample");
    assert!(has_warning("out/run.json"));
    rig.ok("report out");
    assert!(has_warning("out/report.html"));
    rig.start("resume out").exits_with(3).says("50% sample");
    assert!(has_warning("out/summary.json"));
}

#[test]
fn a_refused_run_leaves_nothing_for_the_next_to_inherit() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok("example town");
    rig.ok("credentials wrong");
    fs::copy(rig.path("keys/ca.crt"), rig.path("wrong/ca.crt")).unwrap();
    rig.start(&format!("run {SAMPLED} --out out --cluster {} --credentials wrong", machines.hosts[0]))
        .exits_with(2);
    assert_eq!(fs::read_dir(rig.path("out")).unwrap().count(), 0);
}

#[test]
fn a_local_run_is_resumed_on_fewer_machines() {
    let rig = Rig::new();
    let expected = rig.sequential(PHOLD);
    let slowly = SLOWLY.replace("--workers 2", "--workers 6");
    let mut run =
        rig.start(&format!("run {PHOLD} {slowly} --set phold.work_ns=200000 --machines 6 --out out"));
    rig.wait_for_parts(&mut run, "out", 1);
    run.interrupt();
    rig.ok("resume out --machines 2 --patience 5s");
    rig.assert_results("out", &expected);
}

#[test]
fn options_and_names_are_taken_as_they_are_meant() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --sequential --out alone"));
    rig.start("resume alone --dead alpha").exits_with(2).says("--dead");
    rig.ok(&format!("run {PHOLD} --workers 2 {} --out 20270105", machines.through(0)));
    rig.start("cancel 20270105 --run 00000000000000aa").exits_with(2).says("00000000000000aa");
    rig.ok(&format!("delete 20270105 {}", machines.through(0)));
    assert!(rig.ok(&format!("runs {}", machines.through(0))).contains("no runs"));
}

#[test]
fn resume_of_a_finished_folder_declares_hosts_dead() {
    let rig = Rig::new();
    let mut machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 2 --copies 3 {} --out out", machines.through(0)));
    machines.agents.truncate(1);
    rig.start(&format!("resume out --dead {} --wait 240s", machines.hosts[1..].join(","))).wait();
    rig.ok(&format!("runs {} --wait 120s", machines.through(0)));
    assert_eq!(rig.summary("out").state, State::Finished);
}

#[test]
fn resume_keeps_tracing() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --trace --out out"));
    rig.wait_for_parts(&mut run, "out", 1);
    run.interrupt();
    fs::remove_file(rig.path("out/trace.json")).ok();
    rig.ok("resume out");
    assert!(rig.path("out/trace.json").exists());
}

#[test]
fn a_reader_that_has_seen_enough_is_no_failure() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --workers 2 --out out"));
    let of_runs = ["status out", "verify out", "report out", "salvage out/machines/0 --out salvaged"];
    let others =
        ["example town", "import gmns town/network --out again", "credentials keys", "completions bash"];
    for line in of_runs.into_iter().chain(others) {
        let (reader, closed) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewarp"));
        let ended = command.args(line.split(' ')).current_dir(rig.path("")).stdout(closed).output().unwrap();
        assert!(ended.status.success(), "`{line}`: {ended:?}");
    }
}

#[test]
fn a_sequential_run_refuses_what_it_cannot_give() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --workers 1 --out out"));
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    let options = "--trace, --workers 2, --machines 3, --copies 3, --memory 1GiB, --runs-at-once 2, --balancer committed, \
                   --placement auto, --checkpoint-interval 1s, --worker-timeout 9s, --patience 9s, --pacing off, \
                   --step 4, --lead 4, --churn 0.1, --churn-interval 1s, --cell 4";
    for option in options.split(", ") {
        let name = option.split(' ').next().unwrap();
        rig.refuses(&format!("run {PHOLD} --sequential {option} --out other"), name);
        rig.refuses(&format!("resume out {option}"), name);
    }
}

#[test]
fn verify_does_not_take_a_read_error_for_a_difference() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --out out"));
    let part = &rig.parts("out", "events")[1];
    fs::remove_file(part).unwrap();
    // Nothing is mapped at its start, so reading it gives an I/O error.
    std::os::unix::fs::symlink("/proc/self/mem", part).unwrap();
    rig.start("verify out").exits_with(1).says("part-000001.parquet");
}

#[test]
fn follow_and_status_hold_a_finished_folder_to_its_summary() {
    for has_checksums in [true, false] {
        let rig = Rig::new();
        rig.ok(&format!("run {PHOLD} --sequential --out out"));
        if !has_checksums {
            strip(&rig, "out");
        }
        rig.ok("follow out");
        let parts = rig.parts("out", "events");
        fs::copy(&parts[1], &parts[0]).unwrap();
        assert_eq!(rig.start("follow out").exits_with(3).says("mends it").stdout.lines().count(), 1);
        fs::remove_file(&parts[0]).unwrap();
        rig.start("status out").exits_with(0).says("part-000000.parquet is missing");
    }
}

#[test]
fn the_readers_of_a_stopped_folder_refuse_a_file_with_other_rows() {
    let (rig, _) = interrupted_run(3);
    for name in ["tail.parquet", "part-000001.parquet"] {
        fs::copy(&rig.parts("out", "events")[0], rig.path("out/events").join(name)).unwrap();
        rig.start("follow out").exits_with(3).says(name);
        rig.start("report out").exits_with(1).says("mends it");
    }
}

#[test]
fn so_do_the_readers_of_a_run_that_was_killed() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("run {PHOLD} --set phold.work_ns=200000 --sequential --out out"));
    rig.wait_for_parts(&mut run, "out", 2);
    run.process().signal(Signal::KILL);
    run.wait();
    let parts = rig.parts("out", "events");
    fs::copy(&parts[0], &parts[1]).unwrap();
    rig.start("follow out").exits_with(3).says("part-000001.parquet is not as it was written");
    rig.start("report out").exits_with(1).says("mends it");
}

#[test]
fn a_study_is_not_reported_on_from_files_with_other_rows() {
    let rig = town_with_study();
    rig.ok(&format!("{STUDY} --set seed=2 --set network.sample=0.5 --sequential --out other"));
    let part = "study/final/link_stats/part-00000";
    let swaps = [(format!("{part}1.parquet"), format!("{part}0.parquet"))];
    let sample = ["other", "study"].map(|study| format!("{study}/gap_sample.parquet"));
    for (from, to) in swaps.into_iter().chain([sample.into()]) {
        fs::copy(rig.path(from), rig.path(to)).unwrap();
        rig.start("report study").exits_with(1).says("mends it");
        rig.ok("resume study");
        rig.ok("report study");
    }
    rig.ok("resume study --recompute --no-report");
    assert!(!rig.path("study/report.html").exists());
}

#[test]
fn verify_checks_the_count_of_rows_and_refuses_a_later_part() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --out out"));
    rig.edit("out/summary.json", |summary| summary["rows"]["events"] = 5.into());
    rig.start("verify out").exits_with(4).says("`rows`");
    let (part, key) = (&rig.parts("out", "events")[0], b"tidewarp.format\x18\x01");
    let mut bytes = fs::read(part).unwrap();
    let version = bytes.windows(key.len()).rposition(|it| it == key).unwrap() + key.len();
    bytes[version] = b'7';
    fs::write(part, bytes).unwrap();
    rig.refuses("verify out", "is format 7");
}

#[test]
fn a_command_that_the_cluster_refuses_leaves_its_folder_as_it_was() {
    let rig = town_with_study();
    let machines = Machines::start(&rig);
    rig.ok("credentials wrong");
    fs::copy(rig.path("keys/ca.crt"), rig.path("wrong/ca.crt")).unwrap();
    plant(&rig, "out/local");
    for work in [&format!("run {PHOLD}"), &format!("{STUDY} --counts town/counts.csv"), COMPARISON] {
        rig.start(&format!("{work} --out out --cluster {} --credentials wrong", machines.hosts[0]))
            .exits_with(2);
        assert_eq!(fs::read_dir(rig.path("out")).unwrap().count(), 1, "after `{work}`");
        assert_kept(&rig, "out/local");
    }
}

#[test]
fn a_run_that_is_killed_after_its_last_part_still_gets_a_timeline() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --out out"));
    rig.edit("out/index.json", |index| index["progress"] = rig.json("out/summary.json"));
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    fs::remove_file(rig.path("out/timeline.parquet")).unwrap();
    rig.ok("resume out");
    assert!(rig.path("out/timeline.parquet").exists());
}

#[test]
fn a_study_is_not_reported_on_from_another_studys_folder() {
    let rig = town_with_study();
    rig.ok(&format!("{STUDY} --set seed=2 --sequential --out other"));
    fs::remove_dir_all(rig.path("study/final")).unwrap();
    rig.copy("other/final", "study/final");
    rig.start("report study").exits_with(1).says("another run's results");
    fs::remove_file(rig.path("study/final/summary.json")).unwrap();
    rig.start("report study").exits_with(1).says("though its run had finished");
    fs::remove_dir_all(rig.path("study/final")).unwrap();
    rig.ok("resume study");
    rig.ok("report study");
}

#[test]
fn a_run_in_a_local_study_is_not_resumed_alone() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok(&format!("{STUDY} --workers 2 --out study"));
    fs::remove_file(&rig.parts("study/final", "link_stats")[1]).unwrap();
    rig.refuses("resume study/final", "part of a chain");
    rig.ok("resume study");
}

#[test]
fn a_study_that_is_resumed_replaces_a_foreign_layer() {
    let rig = town_with_study();
    let own = fs::read(rig.path("study/final/links.fgb")).unwrap();
    plant(&rig, "study/final/links.fgb");
    rig.ok("resume study");
    assert!(fs::read(rig.path("study/final/links.fgb")).unwrap() == own);
    assert_kept(&rig, "study/final/set-aside/links.fgb");
}

#[test]
fn resume_leaves_no_layer_missing_or_foreign() {
    let rig = town_with_study();
    rig.ok("run town/scenario.toml --sequential --out run");
    for (resumed, folder) in [("study", "study/final"), ("run", "run")] {
        let layer = format!("{folder}/links.fgb");
        let own = fs::read(rig.path(&layer)).unwrap();
        let is_mended = || {
            rig.ok(&format!("resume {resumed}"));
            assert!(fs::read(rig.path(&layer)).unwrap() == own);
        };
        fs::remove_file(rig.path(&layer)).unwrap();
        is_mended();
        plant(&rig, &layer);
        rig.ok(&format!("resume {resumed} --no-report"));
        assert!(!rig.path(&layer).exists());
        rig.ok(&format!("report {folder}"));
        strip(&rig, folder);
        plant(&rig, &layer);
        is_mended();
    }
}

#[test]
fn a_study_or_a_comparison_is_not_reported_on_from_anothers_record() {
    let rig = town_with_study();
    rig.ok(&format!("{STUDY} --set seed=2 --sequential --out other"));
    let compare = |study, out| {
        format!(
            "compare {study} --project town/project.toml --seeds 2 --iterations 4 --sequential --out {out}"
        )
    };
    rig.ok(&compare("study", "comparison"));
    rig.ok(&compare("other", "another"));
    for (out, other, name) in [("study", "other", "study.json"), ("comparison", "another", "comparison.json")]
    {
        let digest = rig.json(&format!("{out}/{name}"))["digest"].clone();
        for has_checksums in [true, false] {
            if !has_checksums {
                strip(&rig, out);
            }
            rig.ok(&format!("report {out}"));
            fs::copy(rig.path(other).join(name), rig.path(out).join(name)).unwrap();
            rig.start(&format!("report {out}")).exits_with(1).says(name);
            if out == "study" {
                rig.refuses(&compare("study", "never"), name);
            }
            rig.ok(&format!("resume {out}"));
            assert_eq!(rig.json(&format!("{out}/{name}"))["digest"], digest);
        }
    }
}

/// Puts another folder's files in the place of a folder's own, while the commands are tried.
fn refuse_anothers(rig: &Rig, [out, other]: [&str; 2], names: &[&str], commands: &[&str]) {
    let own = Vec::from_iter(names.iter().map(|name| fs::read(rig.path(out).join(name)).unwrap()));
    for name in names {
        fs::copy(rig.path(other).join(name), rig.path(out).join(name)).unwrap();
    }
    for command in commands {
        rig.start(command).exits_with(2).says("put back the folder's own");
    }
    names.iter().zip(own).for_each(|(name, own)| fs::write(rig.path(out).join(name), own).unwrap());
}

/// A study can write its last run's request again, so `resume` sets another's aside, as it would a damaged one.
fn replace_anothers(rig: &Rig, names: &[&str]) {
    let read = |folder: &str, name| fs::read(rig.path(folder).join(name)).unwrap();
    let scenario =
        || (rig.json("study/final/run.json")["scenario"].clone(), read("study/final", "scenario-files.bin"));
    let (own, digest) = (scenario(), rig.summary("study/final").digest);
    assert!(!own.0.is_null());
    names
        .iter()
        .for_each(|name| fs::write(rig.path("study/final").join(name), read("other/final", name)).unwrap());
    rig.ok("resume study");
    assert!(names.iter().all(|name| read("study/final/set-aside", name) == read("other/final", name)));
    assert!(scenario() == own && rig.summary("study/final").digest == digest);
    rig.ok("verify study");
}

#[test]
fn a_study_or_a_comparison_takes_no_other_ones_scenario() {
    let rig = town_with_study();
    rig.ok(&format!("{STUDY} --set seed=2 --sequential --out other"));
    let compare = |study, out| {
        format!(
            "compare {study} --project town/project.toml --seeds 2 --iterations 1 --sequential --out {out}"
        )
    };
    rig.ok(&compare("study", "comparison"));
    rig.ok(&compare("other", "another"));
    refuse_anothers(
        &rig,
        ["study", "other"],
        &["chain-record.json"],
        &["resume study", &compare("study", "never")],
    );
    let request = ["final/run.json", "final/scenario-files.bin"];
    refuse_anothers(&rig, ["study", "other"], &request, &["report study"]);
    replace_anothers(&rig, &["run.json", "scenario-files.bin"]);
    for is_of_an_earlier_build in [false, true] {
        // One scenario's overrides begin with all of the other's, so it is tried both ways.
        for pair @ [out, _] in
            [["study", "other"], ["other", "study"], ["comparison", "another"], ["another", "comparison"]]
        {
            if is_of_an_earlier_build {
                rig.edit_overrides(&format!("{out}/chain.json"), |_| ());
            }
            let commands = [format!("resume {out}"), format!("report {out}"), compare(out, "never")];
            let commands = commands.each_ref().map(String::as_str);
            let count = if rig.path(out).join("study.json").exists() { 3 } else { 2 };
            refuse_anothers(&rig, pair, &["chain.json"], &commands[..count]);
            commands[..2].iter().for_each(|command| drop(rig.ok(command)));
        }
    }
}

#[test]
fn a_run_takes_no_other_ones_scenario() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("run town/scenario.toml --sequential --out out");
    rig.ok("run town/scenario.toml --set network.flow_factor=0.5 --sequential --out other");
    refuse_anothers(&rig, ["out", "other"], &["run.json"], &["report out", "resume out"]);
    rig.ok("report out");
}

#[test]
fn a_run_with_no_list_of_checksums_takes_no_other_ones_scenario() {
    let rig = Rig::new();
    rig.ok("example town");
    let others = ["network.sample=0.5", "incident=[{links=['D2-E2'],from='08:00',to='08:30',capacity=0}]"];
    for (other, setting) in ["sample", "late"].iter().zip(others) {
        rig.ok(&format!("run town/scenario.toml --set {setting} --sequential --no-report --out {other}"));
    }
    let refuse = |out, commands: &[&str]| {
        ["sample", "late"]
            .iter()
            .for_each(|other| refuse_anothers(&rig, [out, other], &["run.json"], commands))
    };
    for (out, engine) in [("one", "--sequential"), ("two", "--workers 2")] {
        rig.ok(&format!("run town/scenario.toml {engine} --out {out}"));
        strip(&rig, out);
        let commands =
            [format!("report {out}"), format!("resume {out}"), format!("report late --against {out}")];
        let commands = commands.each_ref().map(String::as_str);
        for is_of_an_earlier_build in [false, true] {
            if is_of_an_earlier_build {
                rig.edit_overrides(&format!("{out}/run.json"), |_| ());
            }
            refuse(out, &commands);
            let said = rig.start(commands[0]).exits_with(0).stderr;
            assert_eq!(said.contains("computed again"), is_of_an_earlier_build, "{said}");
        }
    }

    // A killed run, whose checksums are from before there were fingerprints.
    rig.ok("run town/scenario.toml --sequential --no-report --out killed");
    fs::remove_file(rig.path("killed/summary.json")).unwrap();
    rig.edit_overrides("killed/run.json", |_| ());
    refuse("killed", &["report killed"]);
    refuse_anothers(&rig, ["killed", "sample"], &["run.json"], &["resume killed"]);
    rig.copy("late/run.json", "killed/run.json");
    rig.start("resume killed").exits_with(3).says("differ");
    assert!(!rig.path("killed/report.html").exists());
    rig.start("report killed").exits_with(2).says("put back the folder's own");
}

#[test]
fn a_damaged_part_does_not_make_a_killed_runs_scenario_anothers() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("run town/scenario.toml --sequential --no-report --out out");
    rig.ok(&format!("run {SAMPLED} --sequential --no-report --out sample"));
    let digest = rig.summary("out").digest;
    strip(&rig, "out");
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    rig.write("out/link_stats/part-000001.parquet", "cut short");
    rig.write("out/links.csv", "link\n");
    refuse_anothers(&rig, ["out", "sample"], &["run.json"], &["resume out"]);
    rig.ok("resume out --no-report");
    assert_eq!(rig.summary("out").digest, digest);
}

#[test]
fn an_earlier_builds_unfinished_study_or_comparison_takes_no_other_ones_scenario() {
    let rig = town_with_study();
    rig.ok("compare study --project town/project.toml --seeds 2 --iterations 1 --keep-iterations --sequential --out pairs");
    for (out, folders) in [("pairs", &["base", "project"][..]), ("study", &["final"])] {
        let record = format!("{out}/chain-record.json");
        let digests = || Vec::from_iter(folders.iter().map(|it| rig.summary(&format!("{out}/{it}")).digest));
        let own = digests();
        folders.iter().for_each(|folder| fs::remove_dir_all(rig.path(out).join(folder)).unwrap());
        rig.edit(&record, |record| {
            let runs = record["runs"].as_array_mut().unwrap();
            runs.truncate(runs.iter().position(|run| folders.iter().any(|it| run["name"] == *it)).unwrap());
        });
        for setting in ["network.flow_factor=0.5", "seed=2"] {
            rig.edit_overrides(&format!("{out}/chain.json"), |it| it.push(setting.into()));
            rig.start(&format!("resume {out}")).exits_with(3).says("put back the folder's own");
            rig.edit_overrides(&format!("{out}/chain.json"), |it| drop(it.pop()));
        }
        rig.ok(&format!("resume {out}"));
        assert_eq!(digests(), own);
    }
}

#[test]
fn a_chains_run_whose_inputs_are_not_its_requests_is_refused() {
    let rig = Rig::new();
    for out in ["study", "other"] {
        rig.ok(&format!("assign {CITY} --iterations 1 --sequential --out {out}"));
    }
    fs::remove_file(&rig.parts("study/final", "trips")[0]).unwrap();
    let commands = ["resume study/final", "verify study/final"];
    refuse_anothers(&rig, ["study", "other"], &["final/run.json"], &commands);
    assert_eq!(rig.summary("study/final").state, State::Finished);
    replace_anothers(&rig, &["run.json"]);
    refuse_anothers(&rig, ["study", "other"], &["final/run.json"], &["report study", "report study/final"]);
    fs::remove_file(rig.path("study/final/scenario-files.bin")).unwrap();
    rig.start("report study/final").exits_with(2).says("put back the folder's own");
}

#[test]
fn a_chains_run_with_the_files_of_a_plain_one_is_refused() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --iterations 1 --sequential --no-report --out study");
    rig.ok("run town/scenario.toml --sequential --no-report --out plain");
    fs::copy(rig.path("plain/scenario-files.bin"), rig.path("study/final/scenario-files.bin")).unwrap();
    strip(&rig, "plain");
    rig.edit_overrides("plain/run.json", |_| ());
    rig.copy("study/final/run.json", "plain/run.json");
    for command in ["verify", "report", "resume"] {
        for out in ["study/final", "plain"] {
            rig.start(&format!("{command} {out}")).exits_with(2).says("put back the folder's own");
        }
    }
    rig.start("report study").exits_with(2);
    rig.ok("resume study");
    rig.ok("verify study");
    let [kept, plain] = ["study/final/set-aside", "plain"].map(|it| rig.path(it).join("scenario-files.bin"));
    assert!(fs::read(kept).unwrap() == fs::read(plain).unwrap());
}
