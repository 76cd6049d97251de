//! Gathers what an operator is shown of the cluster.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_catalog::Entry;
use tidewarp_checkpoint::Address;
use tidewarp_telemetry::{Awaited, ClusterStatus, Health, MachineReport, MachineStatus, RunInQueue};

use crate::awaited::awaited;
use crate::epoch::Epoch;
use crate::{Census, Coordinator};

const UNHEARD: &str = "it has not said what it holds since the cluster's record was made anew, as after a power cut, so the list of \
    runs may be incomplete and --keep deletes nothing";
const UNBOOTED: &str = "it has not been heard since every agent was started again, as after a power cut, so no finished run is \
    stopped for what it may hold";

impl Coordinator {
    /// `None` until the machines have had time to speak, since those that have not would pass for down.
    pub fn status(&self, asked: Duration) -> Option<ClusterStatus> {
        let has_heard_all = self.roster.is_complete(self.now, tidewarp_messages::timing::LONG_GRACE);
        (self.knows_all(self.now) && has_heard_all).then_some(())?;
        let mut runs = Vec::from_iter(self.record.unfinished().map(|entry| self.describe_run(entry)));
        runs.sort_by_key(|it| Reverse(it.priority));
        let reason = if self.record.census == Census::Complete { UNBOOTED } else { UNHEARD };
        let awaited = awaited(&self.record, &self.roster).into_iter();
        Some(ClusterStatus {
            coordinator: self.record.coordinator.clone(),
            machines: self.describe_machines(),
            kept_runs: self.record.runs.entries().count() - runs.len(),
            runs,
            copies: self.describe_copies(asked),
            awaited: awaited.map(|machine| Awaited { machine, reason: reason.into() }).collect(),
        })
    }

    fn describe_machines(&self) -> Vec<MachineStatus> {
        let Self { roster, record, .. } = self;
        let mut at_work = BTreeMap::<_, Vec<_>>::new();
        for run in record.at_work().map(Entry::run) {
            self.queue
                .machines_of(run)
                .iter()
                .for_each(|it| at_work.entry(it).or_default().push(run.to_string()));
        }
        let up = roster.alive().into_iter().map(|(machine, _)| machine);
        let mut guests = BTreeSet::from_iter(record.runs.guests().chain(up));
        roster.hosts().iter().for_each(|host| _ = guests.remove(host));
        let slow_disks = roster.slow_disks();
        let describe = |address: &Address| {
            let (health, reason) = match roster.health_of(address, &slow_disks) {
                (Health::Down, _) if !self.is_unknown(address) && !record.runs.guest(address).belongs() => {
                    (Health::Retired, None)
                }
                (Health::Draining, _) => {
                    (Health::Draining, self.drain_wait(self.now, address).map(|it| it.to_string()))
                }
                health => health,
            };
            let report = roster.heartbeat(address).map(|heartbeat| MachineReport {
                zone: heartbeat.zone.as_deref().map(String::from),
                cores: heartbeat.cores,
                memory_bytes: heartbeat.memory_bytes,
                disk: heartbeat.fitness.room,
                kept_runs: roster.runs_on(address).filter(|(_, held)| !held.manifests.is_empty()).count(),
                kept_bytes: roster.runs_on(address).map(|(_, held)| held.bytes).fold(0, u64::saturating_add),
                runs: at_work.remove(address).unwrap_or_default(),
            });
            MachineStatus { address: address.clone(), health, reason, report }
        };
        roster.hosts().iter().chain(guests).map(describe).collect()
    }

    fn describe_run(&self, entry: &Entry) -> RunInQueue {
        let (run, job) = (entry.run(), self.jobs.get(&entry.run()));
        let is_short = job.is_some_and(|job| job.short_since().is_some());
        let lack = self.telemetry(run).filter(|_| is_short).and_then(|it| it.last_endings.last().cloned());
        let giving_way = self.queue.must_give_way(run).map(|why| {
            let is_paused = job.and_then(|job| job.stage.active()).is_some_and(Epoch::is_loading);
            format!("it {} run {}", if is_paused { "is paused for" } else { "is giving way to" }, why.to)
        });
        RunInQueue {
            run: run.to_string(),
            state: if entry.is_queued() { "queued" } else { "running" }.into(),
            priority: self.queue.priority_of(entry),
            machines: self.queue.machines_of(run).len(),
            reason: lack.or(giving_way).or_else(|| entry.is_queued().then(|| self.queue.why_queued(entry))),
        }
    }
}
