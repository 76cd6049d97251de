//! `delete FOLDER` destroys nothing that the folder lacks.

use std::fs;

use rustix::process::Signal;

use crate::cluster::Machines;
use crate::rig::{PHOLD, Rig, SLOWLY, poll};

pub fn id_of(rig: &Rig, out: &str) -> String {
    format!(
        "{:016x}",
        rig.json(&format!("{out}/run.json"))["engine"]["cluster"]["job"]["run"].as_u64().unwrap()
    )
}

#[test]
fn a_run_that_finished_without_its_command_is_kept_until_its_folder_has_it() {
    let rig = Rig::new();
    let (expected, machines) = (rig.sequential(PHOLD), Machines::start(&rig));
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} {} --out out", machines.through(0)));
    rig.wait_for_parts(&mut run, "out", 1);
    drop(run);
    poll(|| (rig.status("out")["state"] == "finished").then_some(())).unwrap();
    rig.start("delete out").exits_with(2).says("tidewarp resume out").says(&id_of(&rig, "out"));
    rig.start("status out").exits_with(0).says("warning").says("tidewarp resume out");
    assert!(rig.status("out")["missing"].as_array().is_some_and(|missing| !missing.is_empty()));

    rig.ok("resume out");
    rig.ok("delete out");
    rig.assert_results("out", &expected);
    rig.ok("delete out");
}

#[test]
fn a_finished_folder_that_has_since_been_harmed_keeps_every_named_run() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    for out in ["whole", "out"] {
        rig.ok(&format!("run {PHOLD} --workers 2 {} --out {out}", machines.through(0)));
    }
    let parts = rig.parts("out", "events");
    let harms: [&dyn Fn(); 3] =
        [&|| fs::remove_file(&parts[2]).unwrap(), &|| _ = fs::copy(&parts[0], &parts[1]).unwrap(), &|| {
            fs::remove_file(rig.path("out/summary.json")).unwrap()
        }];
    let edit = |key: &str, value: serde_json::Value| rig.edit("out/summary.json", |it| it[key] = value);
    let edits: [&dyn Fn(); 2] =
        [&|| edit("digest", "0123456789abcdef".into()), &|| edit("rows", serde_json::json!({"events": 7}))];
    for harm in harms.into_iter().chain(edits) {
        harm();
        rig.start("delete whole out").exits_with(2).says("tidewarp resume out");
        rig.ok("resume out");
    }
    assert_eq!(rig.ok("runs out").matches("finished").count(), 2);
}

#[test]
fn the_last_rows_of_a_cancelled_run_are_given_up_only_by_its_id() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    let endless = "--set phold.end=1000000000000";
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} {endless} {} --out out", machines.through(0)));
    rig.wait_for_parts(&mut run, "out", 1);
    rig.start("delete out").exits_with(2).says("cancel it first");
    run.process().signal(Signal::INT);
    run.exits_with(3);
    let last = tidewarp_results::Folder::at(rig.path("out")).files("events").unwrap().pop().unwrap();
    fs::remove_file(&last).unwrap();
    rig.start("delete out").exits_with(2).says(last.file_name().unwrap().to_str().unwrap());
    rig.ok(&format!("delete {} {}", id_of(&rig, "out"), machines.through(0)));
}

#[test]
fn a_studys_last_run_is_kept_while_the_study_needs_it() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    let town = "small.toml --set city.intersections=400 --set demand.trips=1000 --iterations 2";
    rig.ok(&format!("assign {town} --workers 2 {} --out study", machines.through(0)));
    rig.start("delete study").exits_with(2);
    assert!(rig.ok("runs study").contains(&id_of(&rig, "study/final")));
    let watch = rig.start("watch study");
    poll(|| watch.complaints().contains("live page: ").then_some(())).unwrap();
    fs::remove_file(&rig.parts("study/final", "trips")[0]).unwrap();
    rig.start("delete study/final").exits_with(2).says("trips/part-000000.parquet");
    rig.ok("resume study");

    rig.edit("study/chain-record.json", |record| record["has_finished"] = false.into());
    rig.start("delete study/final").exits_with(2).says("tidewarp resume study");
    rig.ok("resume study");
    rig.ok("delete study/final");
}

#[test]
fn tombstones_that_cannot_be_read_are_filled_anew_but_only_while_others_have_them() {
    let rig = Rig::new();
    let mut machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 2 --copies 3 {} --out out", machines.through(0)));
    rig.ok("delete out");
    let saved = rig.path(&machines.hosts[2]).join("saved");
    let line = crate::hosting::agent_line(&machines.hosts, 2, &machines.hosts[2]);
    let segments = || {
        let names = fs::read_dir(&saved).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        Vec::from_iter(names.filter(|it| tidewarp_checkpoint::is_segment_name(it)).map(|it| saved.join(it)))
    };
    let spoil = || {
        segments().iter().for_each(|file| fs::remove_file(file).and_then(|()| fs::create_dir(file)).unwrap());
    };
    let deletions = || {
        let stored = tidewarp_catalog::files::read(&tidewarp_node::RealDisk::inside(saved.parent().unwrap()));
        Some(stored.ok()?.catalog.tombstones().iter().count()).filter(|&count| count > 0)
    };
    machines.agents.truncate(2);
    spoil();
    assert_eq!((deletions(), rig.start(&line).wait_until("they are back", deletions)), (None, 1));

    drop(machines);
    spoil();
    rig.start(&line).exits_with(1).says("cannot read the file `catalog-");
    assert!(segments().iter().all(|file| file.is_dir()));
}

#[test]
fn a_stopped_run_is_not_given_up_while_a_host_that_may_have_more_is_unheard() {
    let rig = Rig::new();
    let mut machines = Machines::start(&rig);
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --copies 3 {} --out out", machines.through(0)));
    rig.wait_for_parts(&mut run, "out", 1);
    run.interrupt();
    machines.agents.iter().for_each(|agent| agent.process().signal_family(Signal::KILL));
    machines.agents.clear();
    let start = |at: usize| rig.start(&crate::hosting::agent_line(&machines.hosts, at, &machines.hosts[at]));
    let _two = [0, 1].map(start);
    rig.start("delete out").exits_with(2).says("has not been heard from");
    let _third = start(2);
    poll(|| (!rig.start("runs out").wait().stderr.contains("has not been heard from")).then_some(()))
        .unwrap();
    rig.ok("delete out");
}
