//! Machines that are taken out on purpose.

use std::fs;
use std::process::Output;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use reqwest::Method;
use rustix::process::{Pid, Signal};
use tidewarp_checkpoint::Outcome;

use crate::job::{Job, settings};
use crate::late_answers::behind_a_gate;
use crate::rig::{Cluster, eventually, signal};

fn drain(cluster: &Cluster, machines: &[usize], flags: &[&str]) -> Output {
    let addresses = machines.iter().map(|&machine| &cluster.api.addresses[machine]);
    cluster.command("drain").args(addresses).args(flags).output().unwrap()
}

fn refusal(output: &Output) -> String {
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    String::from_utf8_lossy(&output.stderr).into()
}

fn assert_all_is_on(cluster: &Cluster, job: &Job, machines: [usize; 2]) {
    let manifest = job.manifest(cluster);
    assert_eq!(manifest.outcome, Outcome::Finished);
    for (piece, machine) in manifest.pieces().flat_map(|piece| machines.map(|machine| (piece.id, machine))) {
        let path = cluster.data(machine).join("saved").join(piece.to_string());
        assert!(fs::exists(path).unwrap(), "machine {machine} lacks {piece}");
    }
}

#[test]
fn both_holders_and_the_coordinator_are_drained_in_mid_run() {
    let mut cluster = Cluster::only_operators_etcd(4).debugged().booted();
    let mut finished = Job::submit(&cluster, &[], &settings());
    finished.finish(&cluster);
    let (mut job, hold) = Job::held(&cluster, &settings());
    let [a, b, c, d] = [0, 1, 2, 3].map(|step| (cluster.coordinator() + step) % 4);
    let output = std::thread::scope(|scope| {
        let command = scope.spawn(|| drain(&cluster, &[a, c], &[]));
        let is_draining = |&machine: &usize| cluster.log(machine).contains("is draining");
        eventually("the drains", || [a, c].iter().all(is_draining).then_some(()));
        hold.release();
        command.join().unwrap()
    });
    assert!(output.status.success(), "{output:?}");
    cluster.kill_together([a, c]);
    assert_all_is_on(&cluster, &finished, [b, d]);
    job.finish_recovered(&cluster, &hold);
    assert_all_is_on(&cluster, &job, [b, d]);
    assert!(refusal(&drain(&cluster, &[b], &[])).contains("1 would be left"));
}

#[test]
fn a_drain_is_refused_if_etcd_would_lose_its_majority_until_another_is_undone() {
    let mut cluster = Cluster::start(3);
    cluster.boot(3);
    cluster.wait_until_healthy(3);
    assert!(drain(&cluster, &[0], &[]).status.success());
    assert!(refusal(&drain(&cluster, &[1], &[])).contains("etcd needs most of its 3 members"));
    assert!(drain(&cluster, &[0], &["--undo"]).status.success());
    eventually("the other drain", || drain(&cluster, &[1], &[]).status.success().then_some(()));
    let manifest = Job::submit(&cluster, &[], &settings()).finish(&cluster);
    let mut holders = manifest.pieces().flat_map(|piece| &piece.holders);
    assert!(holders.all(|holder| cluster.api.machine_at(holder) != 1));
    assert!(refusal(&drain(&cluster, &[2], &["--cluster", &cluster.api.addresses[0]])).contains("--cluster"));
}

#[test]
fn sigterm_drains_a_machine_but_does_not_hold_up_the_end_of_all() {
    let mut cluster = Cluster::only_operators_etcd(4);
    // Longer than the test waits.
    cluster.flags = &["--drain-timeout", "1h"];
    let mut cluster = cluster.booted();
    let mut job = Job::submit(&cluster, &[], &settings());
    job.finish(&cluster);
    cluster.terminate(&[0, 2]);
    assert_all_is_on(&cluster, &job, [1, 3]);
    for machine in [0, 2] {
        cluster.boot(machine);
        cluster.wait_until_healthy(machine);
    }
    cluster.terminate(&[0, 1, 2, 3]);
}

#[test]
fn a_drain_counts_the_members_that_serve_and_not_their_agents() {
    let cluster = Cluster::start(3);
    // This shows that each member has started for good.
    for machine in [0, 2] {
        eventually("a drain", || drain(&cluster, &[machine], &[]).status.success().then_some(()));
        assert!(drain(&cluster, &[machine], &["--undo"]).status.success());
    }
    let member = eventually("a member", || cluster.agent(2)["etcd_pid"].as_i64());
    let member = Pid::from_raw(member as i32).unwrap();
    signal(member, Signal::STOP);
    eventually("its refusal", || {
        refusal(&drain(&cluster, &[1], &[])).contains("etcd needs most").then_some(())
    });
    signal(member, Signal::CONT);
    eventually("the drain", || drain(&cluster, &[1], &[]).status.success().then_some(()));
}

/// `timeout` signals its command, and then the command's group.
#[test]
fn the_echo_of_a_sigterm_does_not_end_a_drain() {
    let mut cluster = Cluster::only_operators_etcd(4);
    cluster.flags = &["--drain-timeout", "1h"];
    let mut cluster = cluster.booted();
    let mut job = Job::submit(&cluster, &[], &settings());
    job.finish(&cluster);
    let (leaving, began) = ([0, 2], Instant::now());
    leaving.iter().for_each(|&machine| signal(cluster.agent_pid(machine), Signal::TERM));
    std::thread::sleep(Duration::from_millis(10));
    // On crowded cores it may be too late for an echo.
    if began.elapsed() < Duration::from_millis(30) {
        leaving.iter().for_each(|&machine| signal(cluster.agent_pid(machine), Signal::TERM));
    }
    cluster.wait_for_ends(&leaving);
    assert_all_is_on(&cluster, &job, [1, 3]);
}

#[test]
fn a_drain_is_refused_only_once_etcd_confirms_the_coordinator() {
    let (mut cluster, gate) = (Cluster::only_operators_etcd(2), Arc::<Mutex<()>>::default());
    let url = behind_a_gate(cluster.operators_etcd(), gate.clone());
    (0..2).for_each(|machine| cluster.boot_with_etcd_at(machine, url.clone()));
    (0..2).for_each(|machine| cluster.wait_until_healthy(machine));
    let ask = || cluster.api.request(Method::POST, 0, "/drain").send().unwrap().status();
    eventually("a refusal", || (ask() == 409).then_some(()));
    let shut = gate.lock().unwrap();
    assert_eq!(ask(), 503);
    drop(shut);
    eventually("the refusal again", || (ask() == 409).then_some(()));
}
