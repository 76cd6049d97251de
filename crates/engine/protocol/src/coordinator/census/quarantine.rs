//! Holds back the runs that only [brought](crate::Brought) manifests show.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::{Address, ManifestSummary, RunId, Tombstone};

use super::{first_entry, from_before};
use crate::coordinator::Coordinator;
use crate::coordinator::roster::Roster;
use crate::outbox::Outbox;
use crate::{AgentOutput, Findings, HoldingsUpdate, Inquiry};

#[derive(Default)]
pub struct Quarantine {
    pub runs: BTreeSet<RunId>,
    /// The machines that disks name as having worked with them elsewhere. Unless they are hosts, they have no run from here.
    former_fellows: BTreeSet<Address>,
    /// Whether the census waits for no others, so that every run which was saved here is in the record.
    pub has_heard_all: bool,
    is_inquiring: bool,
}

impl Quarantine {
    pub fn hear(&mut self, update: &HoldingsUpdate) {
        let mut manifests = update.runs.iter().flat_map(|(_, held)| &held.manifests).peekable();
        if manifests.peek().is_some() && manifests.all(|held| held.summary.brought_from.is_some()) {
            self.former_fellows.extend(update.members.iter().cloned());
        }
    }
}

/// While runs are about to be entered the census must stand still, or a list would lack them.
pub fn holds_up_census(now: Duration, roster: &mut Roster, unheard: &[Address]) -> bool {
    let is_awaited = |it| roster.hosts().contains(it) || !roster.quarantine.former_fellows.contains(it);
    let is_anyone_awaited = unheard.iter().any(is_awaited);
    roster.quarantine.has_heard_all = !is_anyone_awaited && roster.has_settled(now);
    let holds_up = !is_anyone_awaited && !roster.quarantine.runs.is_empty();
    if holds_up {
        roster.mention(unheard);
    }
    holds_up
}

impl Coordinator {
    pub(in crate::coordinator) fn inquire_after_brought_runs(&mut self, outbox: &mut Outbox) {
        let Quarantine { runs, has_heard_all, is_inquiring, .. } = &mut self.roster.quarantine;
        if runs.is_empty() || !*has_heard_all || std::mem::replace(is_inquiring, true) {
            return;
        }
        let runs = runs.clone();
        let manifests = runs.iter().flat_map(|&run| self.roster.manifests(run));
        let clusters = manifests.flat_map(|it| it.brought_from.iter().flatten()).copied().collect();
        let machines = self.roster.alive().into_iter().map(|(machine, _)| machine.clone()).collect();
        outbox.push(AgentOutput::Inquire(Inquiry { runs, clusters, machines }));
    }

    /// A deletion that another cluster made is taken up only for a run which came from there and was never listed here.
    pub fn take_findings(&mut self, Findings { mut runs, deleted }: Findings) {
        let quarantine = &mut self.roster.quarantine;
        (quarantine.is_inquiring, self.is_review_due) = (false, true);
        runs.retain(|run| quarantine.has_heard_all && quarantine.runs.remove(run));
        runs.retain(|&run| self.record.entry(run).is_none() && self.tombstone(run).is_none());

        let (lineage, mut entries) = (self.record.lineage(), Vec::new());
        for run in runs {
            let was_deleted = |found: &&ManifestSummary| {
                found.brought_from.iter().flatten().any(|&cluster| deleted.contains(&(cluster, run)))
            };
            let (gone, kept): (Vec<_>, Vec<_>) =
                from_before(&self.roster, run, lineage).partition(was_deleted);
            if let Some(entry) = first_entry(&kept, lineage) {
                entries.push((kept[0].submitted_in, entry));
            } else if let Some(copies) = gone.first().map(|found| found.demand.copies) {
                self.enter_tombstone(Tombstone { run, copies });
            }
        }
        let entered = super::enter_in_order(&mut self.record, &self.roster, entries);
        entered.into_iter().for_each(|run| self.note_found(run));
    }
}
