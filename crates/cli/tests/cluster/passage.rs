//! State, rows and scenarios that are larger than the budget of the agents that they pass through.

use std::fs;
use std::time::Duration;

use reqwest::{Method, StatusCode};
use tidewarp_checkpoint::{Manifest, Outcome, Settings};
use tidewarp_format::MANIFEST;

use crate::intruders::peak_memory_mib;
use crate::job::{Job, command, settings};
use crate::rig::{Cluster, eventually};
use crate::scenarios::{put, submission};

fn cluster_with(flags: &'static [&'static str]) -> Cluster {
    let mut cluster = Cluster::only_operators_etcd(3);
    cluster.flags = flags;
    cluster.booted()
}

fn peak_mib(cluster: &Cluster) -> u64 {
    let peak = |machine| peak_memory_mib(cluster.agent_pid(machine).as_raw_nonzero().get() as u64);
    cluster.running().into_iter().map(peak).max().unwrap()
}

fn await_manifest(cluster: &Cluster, run: u32, is_wanted: impl Fn(&Manifest) -> bool) -> Manifest {
    let ask = |machine| cluster.api.get(machine, &format!("/runs/{run}/manifest"));
    eventually("a checkpoint", || {
        MANIFEST.decode(&cluster.running().into_iter().find_map(ask)?).ok().filter(&is_wanted)
    })
}

fn lose_with_its_disk(cluster: &mut Cluster, machine: usize) {
    cluster.kill(machine);
    fs::remove_dir_all(cluster.data(machine)).unwrap();
}

#[test]
fn the_rows_of_one_checkpoint_stay_within_the_budget() {
    let cluster = cluster_with(&["--memory", "64MiB"]);
    let before = peak_mib(&cluster);
    let text =
        "model = 'phold'\nseed = 1\n[phold]\nlps = 40_000\nend = 60_000_000\n[output]\ntables = ['events']";
    let checkpoint_interval = Some(Duration::from_secs(600));
    let settings = Settings { checkpoint_interval, memory: 2 << 30, workers: Some(3), ..settings() };
    command(&cluster, Method::PUT, "/runs/1", submission(text, &settings));
    let manifest = await_manifest(&cluster, 1, |manifest| manifest.outcome != Outcome::Running);
    assert_eq!(
        (&manifest.outcome, manifest.digests()[0].rows),
        (&Outcome::Finished, manifest.events_committed)
    );
    let growth = peak_mib(&cluster) - before;
    assert!(growth < 64, "{growth} MiB");
}

/// It is saved, served by an agent that has it and by one that does not, loaded after a loss, and copied again.
fn state_stays_within_the_budget(mut cluster: Cluster) {
    let before = peak_mib(&cluster);
    let text = "model = 'phold'\nseed = 1\n[phold]\nlps = 1_200_000\nend = 99_000_000_000";
    let settings = Settings { memory: 2 << 30, workers: Some(1), ..settings() };
    command(&cluster, Method::PUT, "/runs/1", submission(text, &settings));
    await_manifest(&cluster, 1, |manifest| !manifest.state.is_empty());
    command(&cluster, Method::POST, "/runs/1/cancel", "{}".into());
    let stopped = await_manifest(&cluster, 1, |manifest| manifest.outcome != Outcome::Running);
    let piece = &stopped.state[0].piece;
    for machine in 0..3 {
        // Only a refusal is tried again. A download that outlasts the rig's 3 s fails the test.
        let bytes = eventually("the state", || {
            let answer = cluster.api.request(Method::GET, machine, &format!("/pieces/{}", piece.id)).send();
            Some(answer.unwrap().error_for_status().ok()?.bytes().unwrap())
        });
        assert!(piece.id.matches(&bytes) && bytes.len() as u64 > 32 << 20, "{} bytes", bytes.len());
    }
    let (holder, peak) = (cluster.api.machine_at(&piece.holders[0]), peak_mib(&cluster));
    lose_with_its_disk(&mut cluster, holder);
    command(&cluster, Method::POST, "/runs/1/resume", "{}".into());
    await_manifest(&cluster, 1, |manifest| manifest.gvt > stopped.gvt);
    let growth = peak.max(peak_mib(&cluster)) - before;
    assert!(growth < 32, "{growth} MiB");
}

#[test]
fn state_that_is_larger_than_the_budget_stays_within_it() {
    state_stays_within_the_budget(cluster_with(&["--memory", "32MiB"]));
}

#[test]
fn so_it_does_on_its_way_to_an_object_store() {
    let mut cluster = Cluster::only_operators_etcd(3);
    let on_this_machine = format!("file://{}", cluster.path("store").display());
    cluster.store = Some(std::env::var("TIDEWARP_TEST_STORE").map_or(on_this_machine, |url| url + "-large"));
    cluster.flags = &["--memory", "32MiB"];
    state_stays_within_the_budget(cluster.booted());
}

#[test]
fn a_run_whose_agents_have_room_for_next_to_nothing_recovers_and_gives_the_right_rows() {
    let mut cluster = Cluster::only_operators_etcd(3).debugged();
    cluster.flags = &["--memory", "128KiB"];
    let mut cluster = cluster.booted();
    let (mut job, hold) = Job::held(&cluster, &settings());
    let holder = cluster.api.machine_at(&hold.manifest.state[0].machine);
    lose_with_its_disk(&mut cluster, holder);
    job.finish_recovered(&cluster, &hold);
}

#[test]
fn the_scenarios_that_a_new_coordinator_takes_up_stay_within_the_budget() {
    const RUNS: u32 = 10;
    let mut cluster = cluster_with(&["--memory", "64MiB"]);
    let text = "model = 'phold'\nseed = 1\n[phold]\nlps = 64\nend = 99_000_000_000\nwork_ns = 10_000_000\n#";
    let settings = Settings { runs_at_once: Some(RUNS), workers: Some(1), ..settings() };
    let body = submission(&format!("{text}{}", "x".repeat(15 << 20)), &settings);
    (1..=RUNS).for_each(|run| {
        assert_eq!(put(&cluster, &format!("/runs/{run}"), body.clone()).0, StatusCode::NO_CONTENT)
    });
    // Agents that start afresh have nothing of the submissions in their peaks.
    let last_epoch = |cluster: &Cluster| {
        (1..=RUNS).map(|run| await_manifest(cluster, run, |_| true).id.epoch).max().unwrap()
    };
    let go_on_after = |cluster: &Cluster, epoch| {
        for run in 1..=RUNS {
            await_manifest(cluster, run, |manifest| manifest.id.epoch > epoch && manifest.id.sequence > 0);
        }
    };
    let epoch = last_epoch(&cluster);
    cluster.kill_together(0..3);
    let mut cluster = cluster.booted();
    go_on_after(&cluster, epoch);
    let idle = peak_mib(&cluster_with(&["--memory", "64MiB"]));
    let growth = peak_mib(&cluster) - idle;
    assert!(growth < 64, "{growth} MiB");

    // Its successor has workers of its own already.
    let epoch = last_epoch(&cluster);
    cluster.kill(cluster.coordinator());
    let before = peak_mib(&cluster);
    go_on_after(&cluster, epoch);
    let growth = peak_mib(&cluster) - before;
    assert!(growth < 64, "{growth} MiB in a survivor");
}
