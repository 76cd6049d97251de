//! Enters in the record the runs that the disks hold from before it was made.
//!
//! An old disk cannot be told from a current one, so no number of disks can prove how far a run had got. A run that is
//! found here therefore catches up in silence, unless enough disks show that it had reached its end.

mod order;

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::{
    Cancels, CheckpointId, EpochId, Lineage, ManifestSummary, Outcome, RunId, StopReason,
};

use super::roster::Roster;
use crate::{Census, Entry, Record, Standing, Turn};

/// Takes in what the machines have lately said of these runs, and names those whose entries have changed.
pub fn take(now: Duration, record: &mut Record, roster: &mut Roster, runs: BTreeSet<RunId>) -> Vec<RunId> {
    let lineage = record.lineage();
    let revise = |run| {
        let found = Vec::from_iter(from_before(roster, run, lineage));
        let submitted_in = found.first()?.submitted_in;
        let entry = match record.entry(run) {
            None => first_entry(&found, lineage)?,
            Some(old) => revised_entry(old, &found, lineage)?,
        };
        Some((submitted_in, entry))
    };
    let entries = runs.into_iter().filter_map(revise).collect();
    let changed = enter_in_order(record, roster, entries);

    let awaited = match &record.census {
        Census::NotTaken => &roster.hosts().to_vec(),
        Census::Incomplete { unheard } => unheard,
        Census::Complete => return changed,
    };
    let unheard = roster.take_unheard(awaited, record);
    let is_complete = unheard.is_empty() && roster.has_settled(now);
    let census = if is_complete { Census::Complete } else { Census::Incomplete { unheard } };
    if census != record.census {
        record.change().census = census;
    }
    changed
}

/// A run's manifests that other records saved.
fn from_before(roster: &Roster, run: RunId, lineage: Lineage) -> impl Iterator<Item = &ManifestSummary> {
    roster.manifests(run).filter(move |found| found.id.epoch.lineage != lineage)
}

/// Each entry comes with the epoch of its submission.
fn enter_in_order(record: &mut Record, roster: &Roster, mut entries: Vec<(EpochId, Entry)>) -> Vec<RunId> {
    entries.sort_by_key(|&(submitted_in, _)| submitted_in);
    let entered = entries.iter().map(|(_, entry)| entry.run()).collect();
    let first_new = record.runs.len();
    entries.into_iter().for_each(|(_, entry)| record.enter(entry));
    order::put_in_place(record, roster, first_new);
    entered
}

/// For a record that has been found to have lost writes, and so is no better than a new one.
pub fn begin_again(record: &mut Record, lineage: Lineage) {
    let record = record.change();
    (record.epoch.lineage, record.census) = (lineage, Census::NotTaken);
    for entry in record.runs.iter_mut().filter(|entry| entry.outcome != Outcome::Finished) {
        entry.standing = Standing::CatchingUp;
    }
}

/// The entry that an unconfirmed submission would have, if some disk has it. Only a repair may put it in the record.
pub fn unsaved_entry(run: RunId, roster: &Roster, lineage: Lineage) -> Option<Entry> {
    let entry = first_entry(&Vec::from_iter(roster.manifests(run)), lineage)?;
    Some(Entry { settled: CheckpointId::default(), ..entry })
}

/// The stop that a cancel which is in force calls for, in the words of the last manifest that shows it.
pub fn cancellation<'a>(found: impl Iterator<Item = &'a ManifestSummary>) -> StopReason {
    let latest = found.filter(|it| it.cancels.is_in_force()).max_by_key(|it| (it.decided_in, it.id));
    match latest.map(|it| &it.decision) {
        Some(Outcome::Stopped { reason }) => reason.clone(),
        _ => StopReason::Cancelled("cancelled".into()),
    }
}

/// The last decision by its epoch, of those that are not known to have been overruled.
fn latest<'a>(
    found: impl Iterator<Item = &'a ManifestSummary>,
    all: &Cancels,
) -> Option<&'a ManifestSummary> {
    let stands = |found: &&ManifestSummary| all.is_in_force() || !found.cancels.is_in_force();
    found.filter(stands).max_by_key(|found| (found.decided_in, found.id))
}

fn obey_cancels<'a>(mut entry: Entry, found: impl Iterator<Item = &'a ManifestSummary>) -> Entry {
    if entry.outcome == Outcome::Running && entry.cancels.is_in_force() {
        (entry.outcome, entry.turn) = (Outcome::Stopped { reason: cancellation(found) }, Turn::Queued);
    }
    entry
}

fn first_entry(found: &[&ManifestSummary], lineage: Lineage) -> Option<Entry> {
    // Two scenarios under one id come from another cluster's disk, or from a client that used the id again while this run was
    // out of reach.
    let history = found.iter().max_by_key(|found| (!found.has_moved, found.submitted_in))?.history;
    let found = || found.iter().copied().filter(|found| found.history == history);
    let furthest = found().max_by_key(|found| (found.gvt, found.id))?;
    let mut cancels = Cancels::default();
    found().for_each(|found| cancels.merge(&found.cancels, lineage));
    // Each may show a cancel that only another has lifted.
    let latest = latest(found(), &cancels).unwrap_or(furthest);
    let copies = found().filter(|found| found.id == furthest.id).count();
    // The power may have failed as a finish was being written. An epoch will finish the run, if it finds every piece.
    let (outcome, standing) =
        if furthest.outcome == Outcome::Finished && copies >= furthest.demand.copies as usize {
            (Outcome::Finished, Standing::Current)
        } else {
            (latest.decision.clone(), Standing::CatchingUp)
        };
    let entry = Entry {
        history,
        outcome,
        decided_in: latest.decided_in,
        standing,
        manifest: furthest.id,
        gvt: furthest.gvt,
        settled: furthest.id,
        demand: latest.demand,
        turn: Turn::Queued,
        cancels,
    };
    Some(obey_cancels(entry, found()))
}

/// Further checkpoints are left for the run's next epoch to take up. Only two things cannot wait for that.
fn revised_entry(old: &Entry, found: &[&ManifestSummary], lineage: Lineage) -> Option<Entry> {
    let found = || found.iter().copied().filter(|found| found.history == old.history);
    let mut entry = old.clone();
    if found().any(|found| found.gvt > old.gvt) {
        entry.standing = Standing::CatchingUp;
    }
    // What was decided under this record is later than anything from before it.
    let may_be_stale = old.decided_in.lineage != lineage && old.outcome != Outcome::Finished;
    found().for_each(|found| entry.cancels.merge(&found.cancels, lineage));
    let is_lifted = old.cancels.is_in_force() && !entry.cancels.is_in_force();
    if let Some(latest) = latest(found(), &entry.cancels)
        && may_be_stale
        && (latest.decided_in > old.decided_in || is_lifted)
    {
        (entry.outcome, entry.decided_in) = (latest.decision.clone(), latest.decided_in);
    }
    Some(obey_cancels(entry, found())).filter(|entry| entry != old)
}

#[cfg(test)]
mod tests;
