//! Holds the catalog against the manifests that earlier records saved, and notes which machines have yet to be heard.
//!
//! An old disk cannot be told from a current one, so no number of disks can prove how far a run had got. An unfinished
//! run therefore catches up in silence, unless enough disks show that it had reached its end.

use std::time::Duration;

use tidewarp_catalog::{Entry, Item, Standing};
use tidewarp_checkpoint::{Address, CheckpointId, ManifestSummary, Outcome, RunId};
use tidewarp_messages::{HeldManifest, RunHoldings};

use super::Coordinator;
use super::roster::Roster;
use crate::Census;

impl Coordinator {
    pub(super) fn take_census(&mut self, now: Duration) {
        for run in self.roster.take_changed_runs() {
            self.repairs.note_change(run);
            self.hold_against_manifests(run);
        }
        if self.record.census == Census::NotTaken {
            // The record may have outlived every copy of the catalog in reach.
            for machine in self.record.guests.clone() {
                if self.is_unknown(&machine) {
                    self.take_found(&Item::Guest(self.record.runs.guest(&machine).moved()));
                }
            }
        }
        let origin = self.first_hosts();
        if let Some(origin) = origin.as_ref().filter(|it| self.is_unknown(it))
            && self
                .roster
                .alive()
                .iter()
                .any(|(machine, it)| it.is_original && self.roster.has_holdings_of(machine))
        {
            // An earlier release's catalog names no hosts, and one that is down now may be left out of the next list.
            let hosts = self.roster.hosts().iter().filter(|it| self.is_unknown(it));
            let hosts = Vec::from_iter(hosts.map(|it| self.record.runs.guest(it).moved()));
            hosts.into_iter().for_each(|host| self.record.push(Item::Guest(host)));
            self.write_off(origin);
        }
        let (hosts, runs) = (self.roster.hosts(), &self.record.runs);
        // A disk's catalog comes in pages, and the last may name other machines.
        let is_merging =
            || self.roster.alive().iter().any(|(machine, _)| !self.roster.has_holdings_of(machine));
        let is_sought = |it: &Address| origin.as_ref() == Some(it) && (self.is_unknown(it) || is_merging());
        let is_named = |it: &Address| hosts.contains(it) || self.record.guests.contains(it);
        let belongs = |machine| is_named(machine) || runs.guest(machine).belongs() || is_sought(machine);
        let awaited = match &self.record.census {
            Census::Incomplete { unheard } if unheard.iter().all(belongs) => unheard,
            // If the hosts have been given other names, any of them may be the one that was unheard.
            Census::NotTaken | Census::Incomplete { .. } => {
                let others = runs.guests().filter(|it| !hosts.contains(it));
                &hosts
                    .iter()
                    .chain(others)
                    .chain(origin.iter().filter(|it| self.is_unknown(it)))
                    .cloned()
                    .collect()
            }
            Census::Complete => return,
        };
        let unheard = self.roster.unheard(awaited, &self.record);
        let is_complete = unheard.is_empty() && self.roster.has_settled(now);
        let census = if is_complete { Census::Complete } else { Census::Incomplete { unheard } };
        if census != self.record.census {
            self.record.change().census = census;
        }
    }

    fn hold_against_manifests(&mut self, run: RunId) {
        let (present, entry) = (self.record.lineage(), self.record.entry(run));
        let is_wanted = |it: &&ManifestSummary| {
            it.id.epoch.lineage != present && entry.is_none_or(|entry| entry.history == it.history)
        };
        let found = Vec::from_iter(self.roster.manifests(run).filter(is_wanted));
        let Some(furthest) =
            furthest(&found, Reach::of(&self.roster, run)).filter(|_| !self.record.runs.is_deleted(run))
        else {
            return;
        };
        let revised = match entry.filter(|entry| entry.changed > 0) {
            // An earlier release saved it, or every copy of the catalog in reach has lost it.
            None => return self.take_found(&furthest.into()),
            Some(old) if old.lineage != present && has_gone_on(old, &furthest) => taken_to(furthest, old),
            // Further checkpoints are left for the run's next epoch to take up.
            Some(old) if furthest.gvt > old.gvt && old.standing != Standing::CatchingUp => {
                Entry { standing: Standing::CatchingUp, ..old.clone() }
            }
            Some(_) => return,
        };
        self.note_found(run);
        self.record.amend(revised);
    }
}

/// The entry that an unconfirmed submission would have, if some disk has it. Only a repair may put it in the catalog.
pub fn unsaved_entry(run: RunId, roster: &Roster) -> Option<Entry> {
    let entry = furthest(&Vec::from_iter(roster.manifests(run)), Reach::of(roster, run))?;
    Some(Entry { saved: CheckpointId::default(), ..entry })
}

/// What becomes of another cluster's entry, if it has one, given the run's manifests on each disk. The queue may start the run
/// before any machine has told of those, so this cannot be left to the census.
pub fn entry_on(disks: &[Vec<ManifestSummary>], old: Option<&Entry>) -> Option<Entry> {
    let tidied = disks.iter().filter(|it| matches!(&it[..], [only] if only.outcome == Outcome::Finished));
    let reach = Reach { disks: disks.len().max(2), tidied: tidied.count() };
    let furthest = furthest(&Vec::from_iter(disks.iter().flatten()), reach)?;
    Some(match old {
        Some(old) if old.history == furthest.history && has_gone_on(old, &furthest) => {
            taken_to(furthest, old)
        }
        _ => furthest,
    })
}

/// The catalog has no note of a run's checkpoints while that is at work.
fn has_gone_on(old: &Entry, furthest: &Entry) -> bool {
    old.outcome == Outcome::Running && furthest.manifest != old.manifest && furthest.gvt >= old.gvt
}

fn taken_to(furthest: Entry, old: &Entry) -> Entry {
    let Entry { outcome, standing, manifest, gvt, saved, settled, .. } = furthest;
    let outcome = if outcome == Outcome::Finished { outcome } else { Outcome::Running };
    Entry { outcome, standing, manifest, gvt, saved, settled, ..old.clone() }
}

#[derive(Clone, Copy, Default)]
struct Reach {
    /// How many can show a finish. A lone disk can only if it has every piece.
    disks: usize,
    /// Those that have a run's final manifest, and have tidied its others away. They do so once that is published.
    tidied: usize,
}

impl Reach {
    fn of(roster: &Roster, run: RunId) -> Self {
        let is_tidied = |held: &&RunHoldings| matches!(&held.manifests[..], [only] if only.summary.outcome == Outcome::Finished);
        let tidied = roster.holdings(run).filter_map(|(.., held)| held).filter(is_tidied).count();
        let is_whole_finish = |it: &HeldManifest| {
            it.summary.outcome == Outcome::Finished && it.own_copysets.len() == it.copysets.max(1)
        };
        let held = || roster.holdings(run).filter_map(|(.., held)| held).flat_map(|it| &it.manifests);
        // A machine that has gone must not stand in for one that is up and lacks the manifest.
        let is_last = |it: &&ManifestSummary| it.outcome == Outcome::Finished;
        let gone = roster.manifests(run).filter(is_last).count()
            - held().map(|it| &it.summary).filter(is_last).count();
        Self {
            disks: (roster.alive().len() + gone).max(if held().any(is_whole_finish) { 1 } else { 2 }),
            tidied,
        }
    }
}

/// What the manifests alone make of a run. There is one for each disk that has it.
fn furthest(found: &[&ManifestSummary], reach: Reach) -> Option<Entry> {
    // Two scenarios under one id come from another cluster's disk, or from a client that used the id again while this run was
    // out of reach.
    let history = found.iter().max_by_key(|found| (!found.has_moved, found.submitted))?.history;
    let furthest = found.iter().filter(|it| it.history == history).max_by_key(|it| (it.gvt, it.id))?;
    let (entry, copies) = (Entry::found(furthest), found.iter().filter(|it| it.id == furthest.id).count());
    // The power may have failed as a finish was being written. An epoch will finish the run, if it finds every piece.
    // But too few machines can hold no epoch, and the pieces had all their copies before the manifest had any.
    let wanted = furthest.demand.copies as usize;
    let enough = reach.disks.min(wanted);
    let is_finished = furthest.outcome == Outcome::Finished && copies >= enough;
    let standing =
        if copies >= wanted || reach.tidied >= 2 { Standing::Current } else { Standing::CatchingUp };
    Some(if is_finished { Entry { outcome: Outcome::Finished, standing, ..entry } } else { entry })
}

#[cfg(test)]
mod tests;
