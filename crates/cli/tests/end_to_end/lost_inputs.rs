//! A study or a ranking whose runs' tables are lost makes them again, and ends as if nothing had happened.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::Machines;
use crate::finished_studies::assign;
use crate::regions;
use crate::rig::Rig;

/// The name and the digest of each run, in order.
fn runs(rig: &Rig, out: &str) -> Vec<[Value; 2]> {
    let record = rig.json(&format!("{out}/chain-record.json"));
    record["runs"]
        .as_array()
        .unwrap()
        .iter()
        .map(|run| ["name", "digest"].map(|key| run[key].clone()))
        .collect()
}

fn assert_undisturbed(rig: &Rig, line: &str) {
    rig.ok(&format!("{line} --no-report --sequential --out calm"));
    assert_eq!(runs(rig, "out"), runs(rig, "calm"));
    let [own, calm] = ["out", "calm"].map(|folder| rig.status(folder));
    assert_eq!((&own["state"], &own["digest"]), (&"finished".into(), &calm["digest"]));
    rig.ok("verify out");
}

/// Kills every agent, deletes every part on their disks, and starts them again.
fn lose_all_parts(rig: &Rig, Machines { hosts, mut agents }: Machines) -> Machines {
    agents.iter().for_each(|agent| agent.process().signal_family(Signal::KILL));
    agents.iter_mut().for_each(|agent| drop(agent.wait()));
    let files = hosts.iter().flat_map(|host| fs::read_dir(rig.path(host).join("saved")).unwrap());
    let parts = files
        .map(|file| file.unwrap().path())
        .filter(|path| path.extension().is_some_and(|it| it == "parquet"));
    assert!(parts.map(|part| fs::remove_file(part).unwrap()).count() > 0);
    let etcd = format!("--etcd http://{}:2379", hosts[0]);
    Machines::start_on(rig, hosts, &etcd)
}

fn lose_all_parts_before(line: &str, rig: &Rig, run: &str) {
    let (machines, _etcd) = Machines::with_operators_etcd(rig);
    let options = format!("--no-report {} --patience 3s --wait 20s --out out", machines.through(0));
    let mut work = rig.start_held(&format!("{line} {options}"), run);
    let machines = lose_all_parts(rig, machines);
    rig.release();
    work.exits_with(0).says("made again");
    assert_undisturbed(rig, line);
    let left = rig.ok(&format!("runs {}", machines.through(0)));
    assert!(!left.contains("stopped"), "{left}");
}

#[test]
fn a_study_goes_on_when_every_part_is_lost() {
    lose_all_parts_before(&assign(3, ""), &Rig::new(), "003-replanning");
}

#[test]
fn a_ranking_goes_on_when_every_part_is_lost() {
    let rig = Rig::new();
    rig.ok("example town");
    rig.write("lane.toml", "[[widen]]\nlinks = ['D2-E2']\n");
    rig.ok("assign town/scenario.toml --iterations 1 --sequential --no-report --out study");
    let line = "rank study lane.toml --seeds 2 --iterations 1 --region 0";
    lose_all_parts_before(line, &rig, "seed-2-project-1-diversions");
}

#[test]
fn a_regions_stretches_are_the_same_on_a_cluster_that_loses_every_part() {
    let rig = regions::study(
        &[("in", [1, 2, 9, 5400]), ("neck", [2, 3, 1, 900]), ("out", [3, 4, 9, 5400])],
        "1,4,1500",
    );
    rig.write("project.toml", regions::WIDEN);
    let done = rig.json("study/study.json")["iterations"].as_u64().unwrap();
    // Runs that are side by side wait for one that is held.
    let second = format!("seed-1-project-1-region-1-base-{0:03}-to-{0:03}", done + 3);
    lose_all_parts_before("rank study project.toml --seeds 2 --iterations 3 --region 1", &rig, &second);
}

#[test]
fn a_stopped_study_goes_on_when_its_runs_have_been_deleted_and_again_when_their_successors_have() {
    let (rig, line) = (Rig::new(), assign(3, ""));
    let machines = Machines::start(&rig);
    let first = format!("{line} --no-report {} --out out", machines.through(0));
    for (command, run) in [(&*first, "002-admission"), ("resume out --no-report", "003-replanning")] {
        rig.interrupt_at(command, run);
        let list = rig.ok(&format!("runs {}", machines.through(0)));
        let finished = list.lines().filter(|line| line.contains(" finished"));
        let ids = Vec::from_iter(finished.filter_map(|line| line.split_whitespace().next()));
        rig.ok(&format!("delete {} {}", ids.join(" "), machines.through(0)));
    }
    rig.start("resume out --no-report").exits_with(0).says("made again");
    assert_undisturbed(&rig, &line);
}

#[test]
fn a_study_without_workers_goes_on_when_its_folder_has_lost_its_tables() {
    let (rig, line) = (Rig::new(), assign(3, ""));
    rig.interrupt_at(&format!("{line} --no-report --sequential --out out"), "003-loading");
    fs::remove_dir_all(rig.path("out/runs/002-loading")).unwrap();
    fs::write(rig.path("out/runs/002-admission/plans/part-000000.parquet"), "damaged").unwrap();
    rig.start("resume out --no-report").exits_with(0).says("made again");
    assert_undisturbed(&rig, &line);
}
