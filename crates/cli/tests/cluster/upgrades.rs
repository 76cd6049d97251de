//! Clusters whose agents are of two builds, or whose record another build wrote.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use reqwest::Method;
use serde_json::Value;
use tidewarp_checkpoint::Outcome;
use tidewarp_format::RECORD;
use tidewarp_register::{EtcdTls, History, Register, Swap};

use crate::job::{Job, command, settings};
use crate::rig::{Cluster, PROGRAM, eventually};
use crate::samples::{copy, sample, sample_named};

/// The same program with one more byte. A shell writes it, since a file that this process has open for writing would be
/// inherited by other tests' children, and could not be run.
fn other_build(cluster: &Cluster) -> PathBuf {
    let path = cluster.path("other-build");
    let mut shell = Command::new("sh");
    assert!(
        shell.args(["-c", r#"cp "$0" "$1" && echo >> "$1""#, PROGRAM]).arg(&path).status().unwrap().success()
    );
    path
}

fn wait_for_coordinator_among(cluster: &Cluster, machines: &[usize]) {
    let is_led = |&machine: &usize| {
        let coordinator = cluster.agent(machine)["coordinator"].as_str().map(|it| cluster.api.machine_at(it));
        coordinator.is_some_and(|coordinator| machines.contains(&coordinator))
    };
    eventually("the larger side to coordinate", || machines.iter().all(is_led).then_some(()));
}

/// Swaps until the record holds `new`, if that is given, and returns what it then holds.
fn record(cluster: &Cluster, new: Option<&[u8]>) -> Vec<u8> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let register =
        Register::etcd(&[cluster.operators_etcd()], &EtcdTls::default(), "default", History::Keep).unwrap();
    let attempt = async || {
        let held = register.read().await.ok()?;
        let Some(new) = new else { return held.map(Vec::from) };
        (register.swap(held, new.to_vec().into()).await.ok()? == Swap::Done).then(|| new.to_vec())
    };
    eventually("etcd", || runtime.block_on(attempt()))
}

#[test]
fn one_agent_of_another_build_gives_way_though_it_was_elected_first() {
    // Two hosts stay down, so neither build has a majority of those listed.
    let mut cluster = Cluster::only_operators_etcd(5);
    cluster.boot_program(0, &other_build(&cluster));
    wait_for_coordinator_among(&cluster, &[0]);
    (1..3).for_each(|machine| cluster.boot(machine));
    wait_for_coordinator_among(&cluster, &[1, 2]);
    eventually("a warning", || cluster.log(0).contains("runs another build").then_some(()));
    assert_eq!(Job::submit(&cluster, &[], &settings()).finish(&cluster).statistics.machines, 2);
}

#[test]
fn a_cluster_works_at_each_step_of_an_upgrade_and_after_a_restart_on_another_build() {
    let mut cluster = Cluster::start(3);
    let (other, first) = (other_build(&cluster), cluster.coordinator());
    let [a, b, c] = [0, 1, 2].map(|step| (first + step) % 3);
    let mut jobs = Vec::new();
    for (machine, larger_side) in [(a, &[b, c][..]), (b, &[a, b]), (c, &[a, b, c])] {
        cluster.kill(machine);
        cluster.boot_program(machine, &other);
        wait_for_coordinator_among(&cluster, larger_side);
        let mut job = Job::submit(&cluster, &[], &settings());
        job.finish(&cluster);
        jobs.push(job);
    }

    (0..3).for_each(|machine| cluster.kill(machine));
    let cluster = cluster.booted();
    Job::submit(&cluster, &[], &settings()).finish(&cluster);
    jobs.iter().for_each(|job| assert_eq!(job.wait_for_end(&cluster).outcome, Outcome::Finished));
}

#[test]
fn an_upgrade_that_keeps_the_version_of_the_state_carries_a_run_on_from_its_checkpoint() {
    let mut cluster = Cluster::only_operators_etcd(3).debugged().booted();
    let (other, (mut job, hold)) = (other_build(&cluster), Job::held(&cluster, &settings()));
    for machine in 0..3 {
        cluster.kill(machine);
        fs::write(cluster.path(&format!("{machine}.log")), "").unwrap();
        cluster.boot_program(machine, &other);
    }
    assert_ne!(job.finish_recovered(&cluster, &hold).build, hold.manifest.build);
    let logs = [0, 1, 2].map(|machine| cluster.log(machine)).concat();
    let saved = logs.split_whitespace().filter_map(|word| word.strip_prefix("gvt=")?.parse::<u64>().ok());
    assert!(saved.min().unwrap() >= hold.manifest.gvt, "the run went back");
}

#[test]
fn a_record_that_cannot_be_read_is_left_untouched_and_named() {
    let mut cluster = Cluster::with_operators_etcd(2);
    let mut job = Job::submit(&cluster, &[], &settings());
    job.finish(&cluster);
    let readable = record(&cluster, None);
    let records: [(&[u8], _); 2] = [
        (b"tidewarp record 77\nanything at all", "record is format 77, and this build reads up to "),
        (b"not a record", "record cannot be decoded"),
    ];
    for (bytes, refusal) in records {
        record(&cluster, Some(bytes));
        for (machine, (method, path)) in [0, 1].into_iter().flat_map(|machine| {
            [(Method::GET, "/runs"), (Method::GET, "/health"), (Method::POST, "/runs/7/cancel")]
                .map(|it| (machine, it))
        }) {
            eventually("a refusal", || {
                let request = cluster.api.request(method.clone(), machine, path);
                let answer = request.timeout(std::time::Duration::from_secs(20)).send().ok()?;
                (answer.status() == 503 && answer.text().ok()?.contains(refusal)).then_some(())
            });
        }
        (0..2).for_each(|machine| assert_eq!(cluster.log(machine).matches(refusal).count(), 1));
        assert_eq!(record(&cluster, None), bytes);
    }
    record(&cluster, Some(&readable));
    cluster.wait_until_healthy(0);
    assert_eq!(job.wait_for_end(&cluster).outcome, Outcome::Finished);
}

#[test]
fn a_cluster_goes_on_from_the_record_of_every_version() {
    for version in 0..=RECORD.version {
        let cluster = Cluster::only_operators_etcd(2);
        record(&cluster, Some(&fs::read(sample(version).join("record")).unwrap()));
        let cluster = cluster.booted();
        Job::submit(&cluster, &[], &settings()).finish(&cluster);
    }
}

#[test]
fn agents_recompute_a_run_that_had_earlier_rules_of_the_road() {
    const RUN: &str = "/runs/788b9b234d1a2ed1";
    let cluster = Cluster::new(2);
    (0..2).for_each(|it| copy(&sample_named(&format!("first-edition/machines/{it}")), &cluster.data(it)));
    let cluster = cluster.booted();
    crate::moved_disks::adopt(&cluster, "unlabelled");
    eventually("the run", || cluster.api.json(0, RUN).filter(|it| it["state"] == "stopped"));
    command(&cluster, Method::POST, &format!("{RUN}/resume"), b"{}".into());
    let has_ended = |it: &Value| it["state"] == "finished" || it["reason"].to_string().contains("again");
    let status = eventually("its end", || cluster.api.json(0, RUN).filter(has_ended));
    assert_eq!(status["state"], "finished", "{}", status["reason"]);
}
