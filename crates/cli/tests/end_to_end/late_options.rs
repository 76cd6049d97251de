//! An option is carried out or refused, and never dropped.

use std::fs;

use crate::cluster::Machines;
use crate::rig::{PHOLD, Rig};
use crate::users_files::{STUDY, town_with_study};

/// How many of the machines' disks have this file.
fn holders(rig: &Rig, machines: &Machines, file: &str) -> usize {
    let has_it = |host: &&String| {
        let mut files = fs::read_dir(rig.path(host).join("saved")).unwrap();
        files.any(|it| it.unwrap().file_name() == file)
    };
    machines.hosts.iter().filter(has_it).count()
}

fn parts_on_disks(rig: &Rig, machines: &Machines) -> Vec<String> {
    let files = machines.hosts.iter().flat_map(|host| fs::read_dir(rig.path(host).join("saved")).unwrap());
    let names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.ends_with(".parquet")).collect()
}

#[test]
fn a_finished_run_on_a_cluster_is_given_more_copies() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&format!("run {PHOLD} --workers 2 {} --out out", machines.through(0)));
    for _ in 0..2 {
        rig.start("resume out --copies 4 --patience 1s").exits_with(3).says("4 copies are needed");
    }
    rig.ok("resume out --copies 3");
    let parts = parts_on_disks(&rig, &machines);
    assert!(!parts.is_empty() && parts.iter().all(|part| holders(&rig, &machines, part) == 3));
    drop(machines);
    rig.ok("resume out --copies 3 --workers 5");
}

#[test]
fn so_are_the_runs_that_a_cluster_keeps_of_a_study() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok("example town");
    rig.ok(&format!("{STUDY} --workers 2 {} --out study", machines.through(0)));
    rig.ok("resume study --copies 3");
    let (record, parts) = (rig.json("study/chain-record.json"), parts_on_disks(&rig, &machines));
    let kept = record["runs"].as_array().unwrap().iter().filter(|run| run["place"] != "discarded");
    let ids = Vec::from_iter(kept.map(|run| run["id"].as_str().unwrap()));
    let parts = Vec::from_iter(parts.iter().filter(|part| ids.iter().any(|id| part.starts_with(id))));
    assert!(!parts.is_empty() && parts.iter().all(|part| holders(&rig, &machines, part) == 3));
}

#[test]
fn what_comes_too_late_for_finished_work_is_refused() {
    let rig = town_with_study();
    rig.ok(&format!("run {PHOLD} --sequential --out alone"));
    rig.ok(&format!("run {PHOLD} --workers 2 --out local"));
    rig.ok(&format!("{STUDY} --workers 2 --out local-study"));
    rig.ok("salvage local/machines/0 local/machines/1 --out salvaged");
    rig.refuses("resume alone --workers 2", "--workers");
    rig.refuses("resume salvaged --copies 3", "salvaged");
    for folder in ["local", "local-study"] {
        rig.refuses(&format!("resume {folder} --trace"), "--trace");
        rig.refuses(&format!("resume {folder} --copies 3"), "--copies");
        rig.refuses(&format!("resume {folder} --memory 1MiB"), "memory");
        rig.ok(&format!("resume {folder} --copies 2 --workers 3"));
    }
}

#[test]
fn options_that_would_do_nothing_are_refused() {
    let rig = Rig::new();
    rig.ok("credentials keys");
    rig.ok(&format!("run {PHOLD} --sequential --out alone"));
    for command in ["status", "follow", "cancel"] {
        rig.refuses(&format!("{command} alone --cluster https://127.0.0.1:1"), "--cluster");
        let url = "https://127.0.0.1:1/runs/00000000000000aa --credentials keys --wait 1s";
        rig.refuses(&format!("{command} {url} --run 00000000000000bb"), "00000000000000aa");
    }
    for pacing in ["off", "lock-step"] {
        rig.refuses(&format!("run {PHOLD} --pacing {pacing} --lead 4 --out out"), "--lead");
    }
}
