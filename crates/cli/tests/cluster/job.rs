//! A run on a test cluster, with a reader that follows it throughout, checked against the oracle.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use arrow_ipc::reader::StreamReader;
use reqwest::{Method, StatusCode};
use rustix::process::{Pid, Signal};
use tidewarp_api::Submission;
use tidewarp_checkpoint::{Manifest, Outcome, RunId, Settings};
use tidewarp_format::{MANIFEST, SUBMISSION};
use tidewarp_model::{Model, Scenario, Table};
use tidewarp_phold::Phold;

use crate::rig::{Api, Cluster, eventually, signal};

pub const SCENARIO: &str = "model = 'phold'\nseed = 5\n[phold]\nlps = 1000\nend = 50_000_000\n\
                            [output]\ntables = ['events']";
/// Makes the run last for many checkpoints on any machine, without changing its output.
pub const SLOW: &str = "phold.work_ns=10000";

pub fn settings() -> Settings {
    let (checkpoint_interval, minute) = (Some(Duration::from_millis(50)), Duration::from_secs(60));
    Settings { checkpoint_interval, worker_timeout: minute, patience: minute, ..Settings::default() }
}

/// For three machines. The run needs them all, so none is left out if the tests beside it starve it of a core.
pub fn on_every_machine() -> Settings {
    Settings { copies: 3, ..settings() }
}

/// Makes it last for longer than any test.
pub const ENDLESS: &str = "phold.work_ns=10_000_000";

fn model(overrides: &[&str]) -> Phold {
    let overrides: Vec<_> = overrides.iter().filter(|setting| ![SLOW, ENDLESS].contains(setting)).collect();
    Phold::from_scenario(&Scenario::new("test.toml", SCENARIO, &overrides).unwrap()).unwrap()
}

pub fn submission(overrides: &[&str], settings: &Settings) -> Vec<u8> {
    let scenario = Scenario::new("test.toml", SCENARIO, overrides).unwrap();
    SUBMISSION.encode(&Submission { scenario, settings: settings.clone() })
}

pub struct Job {
    pub path: String,
    pub oracle_rows: Vec<u64>,
    oracle_event_digest: u64,
    reader: Option<JoinHandle<Vec<u64>>>,
    abandoned: Arc<AtomicBool>,
}

impl Job {
    pub fn submit(cluster: &Cluster, overrides: &[&str], settings: &Settings) -> Self {
        let model = model(overrides);
        let (outcome, mut rows) = tidewarp_sequential::run(&model).unwrap();
        let path = format!("/runs/{}", RunId(RandomState::new().hash_one(())));
        command(cluster, Method::PUT, &path, submission(overrides, settings));

        let abandoned = Arc::<AtomicBool>::default();
        let (api, table, run, stop) =
            (cluster.api.clone(), model.spec().tables.remove(0), path.clone(), abandoned.clone());
        let reader = Some(std::thread::spawn(move || follow(&api, &run, &table, &stop)));
        Self {
            path,
            oracle_rows: rows.remove(0),
            oracle_event_digest: outcome.event_digest,
            reader,
            abandoned,
        }
    }

    /// Submits a slow run and holds it.
    pub fn held(cluster: &Cluster, settings: &Settings) -> (Self, Hold) {
        let job = Self::submit(cluster, &[SLOW], settings);
        let hold = job.hold_after(cluster, 0);
        (job, hold)
    }

    /// Freezes the workers once more than `gvt` is saved. Whatever the test does next surely lands in mid-run.
    pub fn hold_after(&self, cluster: &Cluster, gvt: u64) -> Hold {
        assert!(cluster.is_debugged, "its agents would replace frozen workers: see `Cluster::debugged`");
        let workers = eventually("a checkpoint with rows", || {
            let manifest = self.manifest(cluster);
            assert_eq!(manifest.outcome, Outcome::Running, "the run ended before the fault");
            let workers: Vec<Pid> =
                cluster.running().into_iter().flat_map(|machine| cluster.workers(machine)).collect();
            (manifest.gvt > gvt && !manifest.parts[0].is_empty() && !workers.is_empty()).then_some(workers)
        });
        workers.iter().for_each(|&worker| signal(worker, Signal::STOP));
        let manifest = self.manifest(cluster);
        assert!(manifest.gvt < manifest.spec.end, "the run ended before the fault");
        Hold { workers, manifest }
    }

    pub fn manifest(&self, cluster: &Cluster) -> Manifest {
        let ask = |machine| cluster.api.get(machine, &format!("{}/manifest", self.path));
        MANIFEST.decode(&eventually("a manifest", || cluster.running().into_iter().find_map(ask))).unwrap()
    }

    pub fn wait_for_end(&self, cluster: &Cluster) -> Manifest {
        eventually("the run's end", || {
            Some(self.manifest(cluster)).filter(|manifest| manifest.outcome != Outcome::Running)
        })
    }

    pub fn order(&self, cluster: &Cluster, verb: &str, body: serde_json::Value) {
        command(cluster, Method::POST, &format!("{}/{verb}", self.path), body.to_string().into());
    }

    /// Waits for the end, and checks that the reader got the oracle's rows, each once and in order.
    pub fn finish(&mut self, cluster: &Cluster) -> Manifest {
        let manifest = self.wait_for_end(cluster);
        assert_eq!(manifest.outcome, Outcome::Finished);
        // The run recovers from a failed audit, which would otherwise pass for the test's own fault.
        assert!(
            !(0..cluster.api.addresses.len()).any(|machine| cluster.log(machine).contains("AUDIT FAILED"))
        );
        assert_eq!(manifest.event_digest, self.oracle_event_digest);
        assert_eq!(manifest.digests(), [tidewarp_rows::RowDigest::of_rows(3, &self.oracle_rows)]);
        let reader = self.reader.take().unwrap();
        eventually("the reader's end", || reader.is_finished().then_some(()));
        assert!(reader.join().unwrap() == self.oracle_rows, "the stream's rows are not the oracle's");
        manifest
    }

    /// [`Self::finish`], for a run that must have gone back to a checkpoint since it was held.
    pub fn finish_recovered(&mut self, cluster: &Cluster, hold: &Hold) -> Manifest {
        let manifest = self.finish(cluster);
        assert!(manifest.id.epoch > hold.manifest.id.epoch, "the fault started no new epoch");
        manifest
    }

    /// [`Self::finish`], for a run that must not have gone back since it was held. Such a test runs alone: see `.config/nextest.toml`.
    pub fn finish_undisturbed(&mut self, cluster: &Cluster, hold: &Hold) {
        assert_eq!(self.finish(cluster).id.epoch, hold.manifest.id.epoch);
        cluster.assert_none_ailed();
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        self.abandoned.store(true, Ordering::Relaxed);
    }
}

/// Frozen workers, and what had been published when they were frozen.
pub struct Hold {
    pub workers: Vec<Pid>,
    pub manifest: Manifest,
}

impl Hold {
    pub fn release(&self) {
        self.workers.iter().for_each(|&worker| signal(worker, Signal::CONT));
    }
}

pub fn command(cluster: &Cluster, method: Method, path: &str, body: Vec<u8>) {
    let mut machines = cluster.running().into_iter().cycle();
    let response = eventually("a command to be taken", || {
        let response = cluster.api.request(method.clone(), machines.next()?, path).body(body.clone()).send();
        response.ok().filter(|response| response.status() != StatusCode::SERVICE_UNAVAILABLE)
    });
    assert_eq!(response.status(), StatusCode::NO_CONTENT, "{}", response.text().unwrap());
}

/// Reads the table to its end, going on to the next agent from the same row whenever a stream fails.
fn follow(api: &Api, run: &str, table: &Table, abandoned: &AtomicBool) -> Vec<u64> {
    let mut words = Vec::new();
    for machine in (0..api.addresses.len()).cycle().take_while(|_| !abandoned.load(Ordering::Relaxed)) {
        let path = format!("{run}/tables/events?heartbeat=true&from={}", words.len() / table.width());
        let mut read = || -> anyhow::Result<()> {
            let response = api.request(Method::GET, machine, &path).send()?.error_for_status()?;
            for batch in StreamReader::try_new(response, None)? {
                words.extend(tidewarp_rows::batch_words(table, &batch?)?);
            }
            Ok(())
        };
        if read().is_ok() {
            break;
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    words
}
