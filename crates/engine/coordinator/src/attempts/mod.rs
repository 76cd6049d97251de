//! Finds a run that ends every coordinator which takes it up, as a model that exhausts the memory would.
//!
//! A lost coordinator counts against every run that it had taken up, though a rolling restart or another run may have ended it.
//! So the loss that stops a run must come in its *last try*, which begins after a calm spell, and beside no other suspect.
//!
//! An attempt at a run with no entry is also the only sign that its submission may have reached a disk.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::{RunId, StopReason};
use tidewarp_messages::timing::{LEAST_CALM, LONGEST_CALM};

use super::roster::Roster;
use crate::{Attempt, Coordinator, Record};

const MOST_LOSSES: usize = 4;
/// Attempts at a submission that is never repeated are not cleared, so the oldest make way.
const MOST_KEPT: usize = 256;

pub fn note(record: &mut Record, run: RunId) {
    let attempt = Attempt { run, coordinator: record.coordinator.clone(), incarnation: record.incarnation };
    if !record.attempts.contains(&attempt) {
        let attempts = &mut record.change().attempts;
        attempts.drain(..attempts.len().saturating_sub(MOST_KEPT - 1));
        attempts.push(attempt);
    }
}

pub fn forget(record: &mut Record, run: RunId) {
    if record.attempts.iter().any(|attempt| attempt.run == run) {
        record.change().attempts.retain(|attempt| attempt.run != run);
    }
}

/// A run that is waiting does this coordinator no harm meanwhile.
pub fn withdraw(record: &mut Record, run: RunId) {
    let incarnation = record.incarnation;
    let is_own = |it: &Attempt| it.run == run && it.incarnation == incarnation;
    let has_losses = record.attempts.iter().any(|it| it.run == run && !is_own(it));
    if has_losses && record.attempts.iter().any(is_own) {
        record.change().attempts.retain(|it| !is_own(it));
    }
}

/// The runs whose submissions were never confirmed, and may be on some disk.
pub fn unconfirmed(record: &Record) -> BTreeSet<RunId> {
    record.attempts.iter().map(|attempt| attempt.run).filter(|&run| record.entry(run).is_none()).collect()
}

/// A process that is draining will end because it was told to.
pub fn excuse_drains(record: &mut Record, roster: &Roster) {
    let is_excused = |it: &Attempt| {
        roster.is_draining(&it.coordinator)
            && roster.is_alive_as(&it.coordinator, it.incarnation)
            && record.entry(it.run).is_some()
    };
    if record.attempts.iter().any(is_excused) {
        let rest = record.attempts.iter().filter(|it| !is_excused(it)).cloned().collect();
        record.change().attempts = rest;
    }
}

pub fn check(record: &Record, run: RunId, roster: &Roster) -> Result<(), StopReason> {
    let losses = losses(record, run, roster);
    if losses < MOST_LOSSES { Ok(()) } else { Err(StopReason::CoordinatorsLost(losses as u32)) }
}

/// Tells when machines seem to have stopped going. One that keeps going counts once, or no last try might ever begin.
pub struct Calm {
    machines_lost: usize,
    since: Duration,
    needed: Duration,
}

impl Calm {
    pub fn new(now: Duration) -> Self {
        Self { machines_lost: 0, since: now, needed: LEAST_CALM }
    }

    /// A rolling restart keeps its pace, so the spell must outlast the latest gap.
    pub fn note(&mut self, now: Duration, machines_lost: usize) {
        if machines_lost > self.machines_lost {
            let needed = ((now - self.since) * 3 / 2).clamp(LEAST_CALM, LONGEST_CALM);
            *self = Self { machines_lost, since: now, needed };
        }
    }

    fn has_lasted(&self, now: Duration) -> bool {
        now >= self.since + self.needed
    }
}

impl Coordinator {
    /// Whether the run's next epoch would spoil a last try: its own, or another's. One lasts until it saves or its epoch ends.
    pub(super) fn must_hold_back(&self, run: RunId) -> bool {
        // One that has only lost its office may yet die of what it began.
        let earlier = || self.record.attempts.iter().filter(|it| it.incarnation != self.record.incarnation);
        let at_risk = |run| earlier().filter(|it| it.run == run).count();
        let at_work = self.jobs.values().filter(|job| job.is_being_tried());
        let mut others = at_work.map(|job| at_risk(job.run()));
        match at_risk(run) {
            0 => false,
            _ if check(&self.record, run, &self.roster).is_err() => false,
            own if own + 1 < MOST_LOSSES => others.any(|it| it + 1 >= MOST_LOSSES),
            _ => !self.calm.has_lasted(self.now) || others.any(|it| it > 0),
        }
    }
}

/// A coordinator whose process is still heard from only lost its office, and does not count.
fn losses(record: &Record, run: RunId, roster: &Roster) -> usize {
    let is_lost = |attempt: &&Attempt| {
        attempt.incarnation != record.incarnation
            && !roster.is_alive_as(&attempt.coordinator, attempt.incarnation)
    };
    record.attempts.iter().filter(|attempt| attempt.run == run).filter(is_lost).count()
}

#[cfg(test)]
mod tests;
