//! A finished study's outputs change only when its user asks, and the old ones are then set aside.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::json;

use crate::rig::{Rig, TOWN};
use crate::users_files::town_with_study;

const OUTPUTS: [&str; 5] =
    ["study.json", "iterations.parquet", "skims.parquet", "routes/part-000000.parquet", "final/summary.json"];

pub fn assign(iterations: u64, options: &str) -> String {
    format!("assign {TOWN} --set demand.trips=2000 --gap 0 --iterations {iterations} {options}")
}

fn outputs(rig: &Rig, folder: &str) -> [Vec<u8>; 5] {
    OUTPUTS.map(|name| fs::read(rig.path(folder).join(name)).unwrap())
}

/// As the program would, so that the folder's index vouches for it.
fn write_as_own(rig: &Rig, folder: &str, name: &str, bytes: &[u8]) {
    tidewarp_results::Writer::reopen(&rig.path(folder)).unwrap().write(name, bytes).unwrap();
}

fn first_in(folder: PathBuf) -> PathBuf {
    fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).min().unwrap()
}

#[test]
fn resume_makes_again_only_what_is_missing() {
    let rig = Rig::new();
    rig.ok(&assign(2, "--sequential --out study"));
    write_as_own(&rig, "study", "skims.parquet", b"by another build's rules");
    let before = outputs(&rig, "study");
    fs::remove_dir_all(rig.path("study/routes")).unwrap();
    rig.ok("resume study");
    assert!(outputs(&rig, "study") == before);
}

#[test]
fn a_resume_that_fails_leaves_it_finished() {
    let rig = Rig::new();
    rig.ok(&assign(2, "--sequential --out study"));
    let before = outputs(&rig, "study");
    fs::write(first_in(first_in(rig.path("study/runs/002-loading"))), "decayed").unwrap();
    rig.start("resume study").exits_with(3);
    assert!(outputs(&rig, "study") == before);
    rig.start("verify study").exits_with(4).says("002-loading");
}

#[test]
fn recomputing_sets_every_output_aside_and_goes_to_the_new_limit() {
    let rig = Rig::new();
    rig.ok(&assign(2, "--sequential --out short"));
    for (out, engine) in [("alone", "--sequential"), ("workers", "--workers 2")] {
        rig.ok(&assign(3, &format!("{engine} --out {out}")));
        let before = outputs(&rig, out);
        rig.ok(&format!("resume {out} --recompute --iterations 2"));
        assert!(outputs(&rig, &format!("{out}/set-aside")) == before);
        assert!(outputs(&rig, out)[1..4] == outputs(&rig, "short")[1..4]);
        rig.ok(&format!("verify {out}"));
    }
}

#[test]
fn a_deadlines_limit_binds_no_later_work() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --sequential --out calm");
    rig.copy("calm", "late");
    rig.edit("late/chain-record.json", |record| {
        let study = &mut record["purpose"]["study"];
        study["asked_iterations"] = std::mem::replace(&mut study["most_iterations"], json!(1));
        study["deadline_limit"] = json!(1);
    });
    let [calm, late] = ["calm", "late"].map(|study| {
        rig.ok(&format!(
            "calibrate {study} --counts town/counts.csv --rounds 1 --sequential --out {study}-fit"
        ));
        rig.json(&format!("{study}-fit/calibration.json"))["digest"].clone()
    });
    assert_eq!(calm, late);
    rig.ok("resume late --recompute");
    assert_eq!(rig.json("late/study.json")["digest"], rig.json("calm/study.json")["digest"]);
}

#[test]
fn a_project_that_this_build_refuses_does_not_cost_an_earlier_commands_folder() {
    let rig = crate::fork::fork(3000, 500);
    rig.import("");
    rig.write("closed.toml", "[[close]]\nlinks = ['main']\n");
    rig.assign("--project closed.toml", "study");
    rig.edit("study/chain-record.json", |record| {
        let totals = record["runs"].as_array_mut().unwrap().iter_mut().map(|run| &mut run["totals"]);
        totals.filter_map(|it| it.get_mut("cut_off")).for_each(|trips| *trips = 1.into());
    });
    let before = rig.json("study/study.json");
    rig.start("resume study").exits_with(2).says("no way");
    assert_eq!((rig.json("study/study.json"), &rig.status("study")["state"]), (before, &json!("finished")));
}

#[test]
fn a_comparison_that_is_stopped_while_it_is_recomputed_has_no_old_outputs() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --sequential --out study");
    rig.ok("compare study --project town/project.toml --seeds 2 --iterations 1 --workers 2 --out effect");
    let before = rig.json("effect/comparison.json");
    let mut again = rig.start("resume effect --recompute");
    again.wait_until("the old outputs have gone", || {
        rig.path("effect/set-aside/report.html").exists().then_some(())
    });
    again.interrupt();
    assert!(["base", "project"].iter().all(|it| !rig.path("effect").join(it).exists()));
    assert_eq!(rig.status("effect")["settled"], false);
    rig.ok("resume effect");
    assert_eq!(rig.json("effect/comparison.json")["digest"], before["digest"]);
    assert_eq!(rig.json("effect/set-aside/comparison.json"), before);
}

#[test]
fn verify_goes_by_the_index() {
    let rig = Rig::new();
    rig.ok(&assign(2, "--sequential --out study"));
    fs::write(&rig.parts("study/final", "trips")[0], "decayed").unwrap();
    rig.ok("resume study");
    assert!(rig.path("study/final/set-aside").exists());
    fs::remove_file(rig.path("study/final/run.json")).unwrap();
    rig.ok("resume study");
    rig.ok("verify study");
    fs::remove_file(rig.path("study/routes/part-000000.parquet")).unwrap();
    rig.start("verify study").exits_with(4).says("routes/part-000000.parquet is missing");
}

#[test]
fn a_last_loading_that_was_killed_as_it_began_is_not_in_the_way() {
    let rig = Rig::new();
    rig.ok(&assign(2, "--sequential --out study"));
    let digest = rig.summary("study/final").digest;
    fs::remove_dir_all(rig.path("study/final")).unwrap();
    fs::create_dir(rig.path("study/final")).unwrap();
    rig.write(&format!("study/final/{}abc", tidewarp_results::Folder::DRAFT_PREFIX), "{}");
    rig.ok("resume study");
    assert_eq!(rig.summary("study/final").digest, digest);
}

#[test]
fn a_kill_as_it_is_taken_further_leaves_its_record_agreeing_with_status() {
    let rig = town_with_study();
    for renaming in 3..=9 {
        let out = format!("study-{renaming}");
        rig.copy("study", &out);
        let (mut strace, kill) =
            (Command::new("strace"), format!("inject=/^rename:signal=KILL:when={renaming}"));
        strace.args(["-o", "calls", "-e", &kill, env!("CARGO_BIN_EXE_tidewarp")]);
        assert_ne!(
            rig.start_as(strace, &format!("resume {out} --gap 0 --iterations 3")).wait().code,
            Some(0)
        );
        let have_finished =
            || [rig.status(&out), rig.json(&format!("{out}/study.json"))].map(|it| it["state"] == "finished");
        let [by_status, by_record] = have_finished();
        assert_eq!(by_status, by_record, "{out}");
        rig.ok(&format!("resume {out} --no-report"));
        assert_eq!(have_finished(), [true; 2], "{out}");
    }
}

#[test]
fn no_report_outlasts_its_goal() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.ok("assign town/scenario.toml --gap 10% --sequential --out study");
    rig.start("resume study --gap 9% --no-report").exits_with(0).says("has converged");
    assert!(!rig.path("study/report.html").exists());
}
