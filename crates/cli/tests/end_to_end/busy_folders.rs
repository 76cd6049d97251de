//! What other commands say of a folder while its own is starting, stopping or looking for its cluster.

use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::json;
use tidewarp_results::{Folder, Writer};

use crate::cluster::Machines;
use crate::rig::{PHOLD, Rig, SLOWLY};

#[test]
fn a_run_that_is_yet_to_be_submitted_is_at_work() {
    let rig = Rig::new();
    let (expected, machines) = (rig.sequential(PHOLD), Machines::start(&rig));
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} {} --out out", machines.through(0)));
    rig.wait_for_parts(&mut run, "out", 1);
    run.process().signal(Signal::KILL);
    run.wait();
    let id = rig.json("out/run.json")["engine"]["cluster"]["job"]["run"].clone();
    rig.edit("out/run.json", |it| {
        it["engine"]["cluster"]["job"]["run"] = json!(tidewarp_checkpoint::RunId(7))
    });
    let command = Writer::reopen(&rig.path("out")).unwrap();
    assert_eq!(rig.status("out")["state"], "running");
    let mut follower = rig.start("follow out");
    sleep(Duration::from_secs(1));
    let mut request = rig.json("out/run.json");
    request["engine"]["cluster"]["job"]["run"] = id;
    command.write("run.json", request.to_string().as_bytes()).unwrap();
    assert!(follower.exits_with(0).stdout == expected.tables[0]);
}

#[test]
fn cancel_returns_once_the_folder_can_be_resumed() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --out out"));
    rig.wait_for_parts(&mut run, "out", 1);
    rig.ok("cancel out");
    assert!(!Folder::at(rig.path("out")).is_in_use().unwrap());
    assert_eq!(rig.json("out/summary.json")["state"], "stopped");
}

#[test]
fn a_signal_that_comes_twice_at_once_stops_the_run_in_order() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --out out"));
    rig.wait_for_parts(&mut run, "out", 1);
    let began = Instant::now();
    // Signals that are pending together count as one, so the first must have been taken.
    while began.elapsed() < Duration::from_millis(30) {
        run.process().signal(Signal::TERM);
    }
    if began.elapsed() > Duration::from_millis(100) {
        // This test was itself held up between them.
        return a_signal_that_comes_twice_at_once_stops_the_run_in_order();
    }
    run.exits_with(3);
    assert_eq!(rig.json("out/summary.json")["state"], "stopped");
}

#[test]
fn a_host_that_has_gone_to_another_cluster_is_passed_over() {
    let rig = Rig::new();
    let (expected, mut machines) = (rig.sequential(PHOLD), Machines::start(&rig));
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} {} --out out", machines.through(0)));
    rig.wait_for_parts(&mut run, "out", 1);
    run.interrupt();
    machines.agents[0].process().signal_family(Signal::KILL);
    machines.agents[0].wait();
    let host = &machines.hosts[0];
    let _stranger =
        rig.start(&format!("agent --hosts {host} --credentials keys --address {host} --data other"));
    rig.ok(&format!("runs {}", machines.through(0)));
    rig.ok("resume out");
    rig.assert_results("out", &expected);
}

#[test]
fn one_agent_that_can_only_name_the_hosts_is_enough() {
    let rig = Rig::new();
    let (mut machines, _etcd) = Machines::with_operators_etcd(&rig);
    rig.ok(&format!("run {PHOLD} {} --out out", machines.through(0)));
    machines.agents[2].process().signal_family(Signal::KILL);
    machines.agents[2].wait();
    let (hosts, host) = (machines.hosts.join(","), &machines.hosts[2]);
    let _cut_off = rig.start(&format!(
        "agent --hosts {hosts} --credentials keys --address {host} --data {host} --etcd http://{host}:2379"
    ));
    for command in ["runs", "status"] {
        assert!(rig.ok(&format!("{command} {} --wait 30s", machines.through(2))).contains("finished"));
    }
}

#[test]
fn a_plain_resume_leaves_the_copies_that_the_run_has_been_given() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --copies 3 {} --out out", machines.through(0)));
    rig.wait_for_parts(&mut run, "out", 1);
    run.interrupt();
    rig.edit("out/run.json", |it| it["engine"]["cluster"]["job"]["settings"]["copies"] = json!(2));
    rig.ok("resume out");
    assert_eq!(rig.json("out/run.json")["engine"]["cluster"]["job"]["settings"]["copies"], 3);
}

#[test]
fn a_run_that_was_never_submitted_outlasts_a_resume_that_fails() {
    let rig = Rig::new();
    let hosts = Machines::new_hosts();
    rig.ok("credentials keys");
    let options = format!("--cluster https://{}:7400 --credentials keys --copies 3 --patience 2s", hosts[0]);
    let mut run = rig.start(&format!("run {PHOLD} --workers 3 {options} --out out"));
    run.wait_until("the request is saved", || rig.path("out/run.json").exists().then_some(()));
    drop(run);
    let start = |at: usize| rig.start(&crate::hosting::agent_line(&hosts, at, &hosts[at]));
    let mut agents = Vec::from([0, 1, 2].map(start));
    crate::rig::poll(|| rig.start("runs out").wait().stderr.is_empty().then_some(())).unwrap();
    agents.pop();
    rig.start("resume out").exits_with(3);
    agents.push(start(2));
    rig.ok("resume out --patience 60s");
}

#[test]
fn follow_says_so_if_it_cannot_read_a_killed_runs_checkpoints() {
    let rig = Rig::new();
    let mut run = rig.start(&format!("run {PHOLD} {SLOWLY} --out out"));
    rig.wait_for_parts(&mut run, "out", 1);
    run.process().signal_family(Signal::KILL);
    run.wait();
    // Permissions would not keep root out.
    for machine in std::fs::read_dir(rig.path("out/machines")).unwrap() {
        let saved = machine.unwrap().path().join("saved");
        if std::fs::rename(&saved, saved.with_extension("away")).is_ok() {
            std::os::unix::fs::symlink("saved", saved).unwrap();
        }
    }
    rig.start("follow out").exits_with(3).says("saved");
}

#[test]
fn cancel_stops_a_resume_that_is_only_starting() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    for (out, engine) in [("local", String::new()), ("remote", machines.through(0))] {
        let mut run =
            rig.start(&format!("run {PHOLD} {SLOWLY} --set phold.end=1000000000000 {engine} --out {out}"));
        rig.wait_for_parts(&mut run, out, 1);
        run.interrupt();
        let mut resume = rig.start(&format!("resume {out}"));
        while rig.path(out).join("summary.json").exists() && resume.process().is_alive() {}
        resume.process().signal(Signal::STOP);
        let mut cancel = rig.start(&format!("cancel {out}"));
        sleep(Duration::from_secs(1));
        resume.process().signal(Signal::CONT);
        cancel.exits_with(0);
        resume.exits_with(3);
    }
}

#[test]
fn a_copy_relies_on_none_of_the_originals_runs() {
    let rig = Rig::new();
    let machines = Machines::start(&rig);
    rig.ok(&crate::finished_studies::assign(2, &format!("--workers 2 {} --out study", machines.through(0))));
    rig.copy("study", "copy");
    let mut copy = rig.start("resume copy --iterations 4");
    while !rig.path("copy/runs/003-loading").exists() && copy.process().is_alive() {}
    copy.process().signal(Signal::STOP);
    rig.ok("resume study --iterations 4");
    copy.process().signal(Signal::CONT);
    copy.exits_with(0);
    assert_eq!(rig.json("copy/study.json")["digest"], rig.json("study/study.json")["digest"]);
}
