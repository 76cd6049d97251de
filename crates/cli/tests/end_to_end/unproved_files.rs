//! A name may be the program's and yet hold a file of the user's. Only what is proved to be its own is destroyed.

use std::fs;
use std::os::unix::fs::symlink;

use crate::rig::{PHOLD, Rig};
use crate::samples::files;
use crate::users_files::{STUDY, assert_kept, plant, town_with_study};

/// Makes a folder look as if an earlier build had made it, or it had lost its index.
pub fn strip(rig: &Rig, folder: &str) {
    fs::remove_file(rig.path(folder).join("index.json")).unwrap();
}

#[test]
fn a_file_that_the_user_has_put_under_a_studys_name_is_set_aside() {
    for has_marks in [true, false] {
        let rig = Rig::new();
        rig.ok("example town");
        rig.ok(&format!("{STUDY} --workers 2 --out study"));
        if !has_marks {
            ["study", "study/final"].iter().for_each(|folder| strip(&rig, folder));
        }
        let names = ["skims.omx", "report.html", "routes/part-000000.parquet", "runs/002-loading/notes.txt"];
        let (in_final, beside) = (["links.fgb", "timeline.parquet"], "study/machines/0/list.txt");
        names.iter().for_each(|name| plant(&rig, &format!("study/{name}")));
        in_final.iter().for_each(|name| plant(&rig, &format!("study/final/{name}")));
        if has_marks {
            rig.claim("study", "machines");
        }
        plant(&rig, beside);
        rig.start("resume study --recompute").exits_with(0).says("set-aside/report.html");
        names.iter().for_each(|name| assert_kept(&rig, &format!("study/set-aside/{name}")));
        in_final.iter().for_each(|name| assert_kept(&rig, &format!("study/set-aside/final/{name}")));
        assert_kept(&rig, beside);

        // What it has written since is known again.
        fs::remove_dir_all(rig.path("study/set-aside")).unwrap();
        rig.ok("resume study");
        assert!(!rig.path("study/set-aside").exists());
        assert!(!rig.start("resume study --recompute").exits_with(0).stderr.contains("not known"));
        assert!(!rig.path("study/set-aside/runs").exists());
    }
}

#[test]
fn report_keeps_a_page_that_it_did_not_write() {
    let rig = town_with_study();
    for folder in ["study", "study/final"] {
        rig.ok(&format!("report {folder}"));
        assert!(!rig.path(folder).join("set-aside").exists());
        plant(&rig, &format!("{folder}/report.html"));
        rig.start(&format!("report {folder}")).exits_with(0).says("set-aside/report.html");
        assert_kept(&rig, &format!("{folder}/set-aside/report.html"));
    }
    fs::remove_dir_all(rig.path("study/set-aside")).unwrap();
    symlink("../town", rig.path("study/set-aside")).unwrap();
    plant(&rig, "study/report.html");
    rig.refuses("report study", "set-aside is a symbolic link");
}

#[test]
fn a_summary_of_the_users_own_is_set_aside() {
    let (rig, mine) = (Rig::new(), r#"{"mean": 3}"#);
    rig.ok(&format!("run {PHOLD} --sequential --out out"));
    rig.write("out/summary.json", mine);
    rig.ok("resume out");
    assert_eq!(fs::read_to_string(rig.path("out/set-aside/summary.json")).unwrap(), mine);
}

#[test]
fn a_run_that_is_put_in_place_of_a_studys_copy_is_set_aside_whole() {
    let rig = town_with_study();
    fs::remove_dir_all(rig.path("study/runs/002-loading")).unwrap();
    rig.ok(&format!("run {PHOLD} --sequential --out study/runs/002-loading"));
    rig.ok("resume study --recompute");
    assert!(rig.ok("verify study/set-aside/runs/002-loading").contains("All 79,814 rows"));
}

#[test]
fn a_study_frees_its_working_folders_of_its_own_files_alone() {
    for engine in ["--sequential", "--workers 2"] {
        let rig = Rig::new();
        rig.ok("example town");
        rig.ok(&format!("{STUDY} {engine} --out study"));
        let copies = ["link_delays/part-000000.parquet", "mine/part-000000.parquet", "timeline.parquet"];
        copies.iter().for_each(|name| plant(&rig, &format!("study/runs/002-loading/{name}")));
        let saved = ["study/machines/0/saved/notes.txt", "study/machines/0/saved/old/1.epoch"];
        saved.iter().for_each(|name| plant(&rig, name));
        rig.claim("study", "machines");
        rig.ok("resume study --recompute");
        copies.iter().for_each(|name| assert_kept(&rig, &format!("study/set-aside/runs/002-loading/{name}")));
        saved.iter().for_each(|name| assert_kept(&rig, name));
        let entries = |name| fs::read_dir(rig.path(name)).unwrap().count();
        assert_eq!(
            ["study/machines", "study/machines/0/saved", "study/set-aside/runs"].map(entries),
            [1, 2, 1]
        );
    }
}

/// Another seed stands for another build.
#[test]
fn parts_that_are_as_they_were_written_are_believed_without_their_summary() {
    let rig = Rig::new();
    rig.ok(&format!("run {PHOLD} --sequential --out out"));
    fs::remove_file(rig.path("out/summary.json")).unwrap();
    let saved = files(&rig.path("out/events"));
    rig.edit_overrides("out/run.json", |it| it.push("seed=9".into()));
    rig.start("resume out").exits_with(3).says("differ from those that were saved");
    assert!(files(&rig.path("out/events")) == saved);
}
