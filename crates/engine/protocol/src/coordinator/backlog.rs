//! The saved runs that need the coordinator's attention, and when each gets it.
//!
//! Attending to one takes an epoch, which stops every worker. So a live run goes first, but not for ever.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::{CheckpointId, RunId};

use super::job::{Intent, Job};
use super::roster::Roster;
use crate::Record;

/// A live run steps aside once others have waited this long. Short runs are never interrupted.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Backlog {
    /// Runs whose pieces may have lost copies.
    pub unchecked: BTreeSet<RunId>,
    /// Runs that have had their turn to enter the record, so that one which cannot does not hold up the rest.
    tried: BTreeSet<RunId>,
    waiting_since: Option<Duration>,
    /// Those that the live run has stepped aside for.
    overdue: BTreeSet<RunId>,
}

impl Backlog {
    /// After any that are overdue comes the live run, then any of which the disks know more than the record, then
    /// repairs.
    pub fn next_job(&mut self, now: Duration, record: &Record, roster: &Roster) -> Option<Job> {
        if let Some(run) = self.overdue.pop_last() {
            return Some(Job::in_haste(now, run));
        }
        record.running().or_else(|| self.next_run(record, roster)).map(|run| Job::new(now, run, Intent::NONE))
    }

    /// Called whenever the live run has saved a checkpoint, since it then has least to lose.
    pub fn must_step_aside(&mut self, now: Duration, live: RunId, record: &Record, roster: &Roster) -> bool {
        let unrecorded = unrecorded(record, roster).map(|(run, _)| run);
        let unchecked = self.unchecked.iter().copied().filter(|&run| record.entry(run).is_some());
        let waiting: BTreeSet<RunId> = unrecorded.chain(unchecked).filter(|&run| run != live).collect();
        self.waiting_since = (!waiting.is_empty()).then(|| self.waiting_since.unwrap_or(now));
        let is_due = self.waiting_since.take_if(|since| now >= *since + LONGEST_WAIT).is_some();
        if is_due {
            self.overdue = waiting;
        }
        is_due
    }

    fn next_run(&mut self, record: &Record, roster: &Roster) -> Option<RunId> {
        let untried = unrecorded(record, roster).filter(|(run, _)| !self.tried.contains(run));
        if let Some((run, _)) = untried.max_by_key(|&(_, id)| id) {
            self.tried.insert(run);
            return Some(run);
        }
        if self.unchecked.is_empty() {
            self.tried.clear();
            self.waiting_since = None;
        }
        self.unchecked.pop_last().filter(|&run| record.entry(run).is_some())
    }
}

fn unrecorded(record: &Record, roster: &Roster) -> impl Iterator<Item = (RunId, CheckpointId)> {
    roster.manifests().filter(|&(run, id)| record.is_behind(run, id))
}
