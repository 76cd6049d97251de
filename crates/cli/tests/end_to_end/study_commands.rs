//! `status`, `cancel` and `verify` take a study or a comparison.

use std::fs;

use crate::fork::fork;
use crate::rig::{Rig, TOWN};

#[test]
fn a_study_is_watched_cancelled_verified_and_resumed() {
    for engine in ["--sequential", "--workers 2"] {
        let rig = Rig::new();
        let mut study = rig.start(&format!("assign {TOWN} --gap 0 --iterations 999 {engine} --out study"));
        let has_had = |count| (rig.status("study")["iterations"].as_u64() >= Some(count)).then_some(());
        study.wait_until("it has iterated", || has_had(2));
        assert_eq!(rig.status("study")["state"], "running");
        assert!(rig.ok("cancel study --reason enough").contains("has stopped"));
        study.exits_with(3);
        let status = rig.status("study");
        assert_eq!([&status["state"], &status["reason"]], ["stopped", "enough"]);
        assert!(rig.ok("cancel study").contains("had already stopped"));
        assert!(rig.ok("verify study").contains("runs so far have the digests"));

        let mut study = rig.start("resume study");
        study.wait_until("it has gone on", || has_had(status["iterations"].as_u64().unwrap() + 3));
        drop(study);
        let status = crate::rig::poll(|| Some(rig.status("study")).filter(|it| it["state"] == "stopped"));
        assert!(status.unwrap()["reason"].as_str().unwrap().contains("resume"));
    }
}

#[test]
fn verify_names_what_is_wrong_with_a_study_or_a_comparison() {
    let rig = fork(3000, 2500);
    rig.import("");
    rig.assign("--gap 0 --iterations 3", "study");
    rig.saving("[[widen]]\nlinks = ['in']\nlanes = 1\n", 2);
    for (folder, results) in [("study", "final"), ("project", "base")] {
        assert_eq!(rig.status(folder)["state"], "finished");
        assert!(rig.ok(&format!("cancel {folder}")).contains("had already finished"));
        assert!(rig.ok(&format!("verify {folder}")).contains("runs have the digests"));
        let finds = |spoil: &dyn Fn(), text: &str| {
            rig.copy(folder, "spoilt");
            spoil();
            rig.start("verify spoilt").exits_with(4).says(text);
            fs::remove_dir_all(rig.path("spoilt")).unwrap();
        };
        let name = rig.json(&format!("{folder}/chain-record.json"))["runs"][4]["name"].clone();
        let wrong = "0123456789abcdef";
        finds(
            &|| rig.edit("spoilt/chain-record.json", |it| it["runs"][4]["digest"] = wrong.into()),
            name.as_str().unwrap(),
        );
        finds(&|| rig.write("spoilt/iterations.parquet", "PAR1"), "iterations.parquet");
        finds(&|| fs::remove_file(rig.path("spoilt/iterations.parquet")).unwrap(), "iterations.parquet");
        finds(&|| fs::remove_file(&rig.parts(&format!("spoilt/{results}"), "trips")[0]).unwrap(), "trips");
        // A comparison does not need its study.
        fs::remove_dir_all(rig.path(folder)).unwrap();
    }
}

#[test]
fn verify_fails_on_a_study_that_it_cannot_prove() {
    let rig = fork(3000, 2500);
    rig.import("");
    rig.assign("--gap 0 --iterations 2", "study");
    rig.edit("study/chain-record.json", |record| {
        record["runs"][1]["digest"] = "0123456789abcdef".into();
        record["runs"].as_array_mut().unwrap().iter_mut().for_each(|it| it["maker"] = "another".into());
    });
    rig.start("verify study").exits_with(1).says("NOT verified").says("another build");
    fs::remove_dir_all(rig.path("study/final")).unwrap();
    rig.edit("study/chain-record.json", |record| {
        record["runs"].as_array_mut().unwrap().clear();
        record["has_finished"] = false.into();
    });
    rig.start("verify study").exits_with(1).says("NOT verified");
}
