//! The saved runs whose pieces may have lost copies, and when each is to be looked over.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::{HistoryId, Outcome, RunId};

use super::context::EpochEnd;
use super::repair_job::RepairJob;
use crate::{Record, timing};

/// A repair that keeps failing waits at most this many times as long as after its first failure.
const GREATEST_BACKOFF: u32 = 30;

#[derive(Default)]
pub struct RepairQueue {
    due: BTreeMap<RunId, Duration>,
    setbacks: BTreeMap<RunId, Setbacks>,
    /// Looking over a saved run takes an epoch on every machine, which a run at work must not suffer too often.
    quiet_until: Duration,
}

/// Since a run's last repair that succeeded.
#[derive(Default)]
struct Setbacks {
    failures: u32,
    lost_since: Option<Duration>,
}

impl RepairQueue {
    pub fn add(&mut self, now: Duration, run: RunId) {
        self.due.insert(run, now);
    }

    /// The newest run that is due. One that should be running is left to its own job.
    pub fn next(
        &mut self,
        now: Duration,
        record: &Record,
        has_job: impl Fn(RunId) -> bool,
    ) -> Option<RepairJob> {
        let is_quiet = now < self.quiet_until && record.unfinished().next().is_some();
        let is_due = |run| self.due.get(&run).is_some_and(|&due| now >= due) && !has_job(run);
        let mut resting = record.runs.iter().filter(|entry| entry.outcome != Outcome::Running);
        let entry = resting.rfind(|entry| !is_quiet && is_due(entry.run()))?;
        self.keep_quiet(now);
        Some(RepairJob::new(now, entry.history, self.lost_since(entry.run())))
    }

    /// A queued run that is due.
    pub fn next_queued(&self, now: Duration, record: &Record) -> Option<HistoryId> {
        let is_due = |run| self.due.get(&run).is_some_and(|&due| now >= due);
        Some(record.runs.iter().find(|entry| entry.is_queued() && is_due(entry.run()))?.history)
    }

    pub fn keep_quiet(&mut self, now: Duration) {
        self.quiet_until = now + timing::REPAIR_GAP;
    }

    /// For a client that is waiting. Its tries, however frequent, do not start one epoch after another.
    pub fn urgent(&self, now: Duration, history: HistoryId) -> RepairJob {
        let rest =
            if self.setbacks.contains_key(&history.run) { timing::REST_WHILE_SHORT } else { Duration::ZERO };
        RepairJob::new(now + rest, history, self.lost_since(history.run))
    }

    fn lost_since(&self, run: RunId) -> Option<Duration> {
        self.setbacks.get(&run)?.lost_since
    }

    pub fn note_begun(&mut self, run: RunId) {
        self.due.remove(&run);
    }

    pub fn forget(&mut self, run: RunId) {
        self.due.remove(&run);
        self.setbacks.remove(&run);
    }

    pub fn note_success(&mut self, run: RunId) {
        self.setbacks.remove(&run);
    }

    pub fn note_failure(&mut self, now: Duration, run: RunId, end: &EpochEnd) {
        let setbacks = self.setbacks.entry(run).or_default();
        setbacks.failures += 1;
        match end {
            EpochEnd::Shortage(reason) if reason.is_loss() => _ = setbacks.lost_since.get_or_insert(now),
            // Only a machine that comes can help, and then every run is due.
            EpochEnd::Shortage(_) | EpochEnd::Fatal(_) => return,
            EpochEnd::Failure(_) | EpochEnd::Join(_) => {}
        }
        self.due
            .entry(run)
            .or_insert(now + timing::REST_WHILE_SHORT * setbacks.failures.min(GREATEST_BACKOFF));
    }
}
