//! Makes what copies it can of a run's pieces, while the run cannot open an epoch.
//!
//! No new manifest is written, so the record is untouched. The next inventory finds the new copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{Address, Manifest, Outcome, PieceId};
use tidewarp_messages::{ToAgent, timing};

use super::findings::{Findings, tree};
use crate::Entry;
use crate::awaited::awaited_for;
use crate::context::{EpochEnd, JobContext, JobEvent};
use crate::job::patience_of;
use crate::outbox::Outbox;
use crate::publication::Copies;
use crate::search::Search;

pub struct Rescue {
    /// The pieces that are still short of copies, and how many were at the last check.
    short: BTreeSet<PieceId>,
    were_short: usize,
    copies: Copies,
    /// What is not done by then is left for the next try.
    deadline: Duration,
    /// No headway puts that off further.
    last_moment: Duration,
    changes_of_machines: u64,
    shortage: EpochEnd,
    /// Clients do not know of its copies, so it frees a machine only if no epoch is to come that would name them.
    search: Option<Search>,
}

impl Rescue {
    /// `None` if no machine can keep copies.
    pub fn begin(findings: &Findings, shortage: EpochEnd, context: &mut JobContext) -> Option<Self> {
        let entry = context.record.entry(findings.history.run);
        let (copies, short) = copy_pieces(findings, context)?;
        entry.into_iter().for_each(|entry| copy_manifests(entry, findings, context.outbox));
        let is_last_word = entry.is_none_or(|it| matches!(it.outcome, Outcome::Stopped { .. }))
            && findings.keepers().count() >= copies_wanted(findings, entry);
        // Missing pieces may be on a machine that was left out. If not, the run may have to stop, and is then repaired at leisure.
        let longest = match &shortage {
            EpochEnd::Shortage(reason) if reason.is_loss() => {
                if findings.machines.len() < context.roster.alive().len() {
                    timing::RESCUE
                } else if awaited_for(findings.history.run, reason, context.record, context.roster).is_empty()
                {
                    patience_of(findings.history.run, context.record, context.roster).max(timing::RESCUE)
                } else {
                    Duration::MAX
                }
            }
            _ => Duration::MAX,
        };
        Some(Self {
            last_moment: context.now.saturating_add(longest),
            were_short: short.len(),
            short,
            copies,
            deadline: context.now + timing::RESCUE,
            changes_of_machines: context.roster.detector.changes,
            shortage,
            search: is_last_word.then(|| findings.search()),
        })
    }

    pub fn note_copy(&mut self, piece: PieceId, holder: &Address) {
        self.copies.add(piece, holder);
        if self.copies.are_enough(piece) {
            self.short.remove(&piece);
        }
    }

    pub fn note_headway(&mut self, now: Duration) {
        self.deadline = self.last_moment.min(now + timing::RESCUE);
    }

    /// Gives the shortage, once there is no more to be done about it for now.
    pub fn check(&mut self, context: &mut JobContext) -> Result<(), EpochEnd> {
        if std::mem::replace(&mut self.were_short, self.short.len()) > self.short.len() {
            self.note_headway(context.now);
        }
        if self.short.is_empty() {
            context
                .events
                .extend(self.search.take().map(|it| JobEvent::Searched(it.ending_with(&self.copies))));
        } else if context.now >= self.deadline || context.roster.detector.changes != self.changes_of_machines
        {
            context.events.push(JobEvent::FellShort);
        } else {
            return Ok(());
        }
        Err(self.shortage.clone())
    }
}

/// A resumption that asks for more copies than there are machines has not changed how many the run has.
fn copies_wanted(findings: &Findings, entry: Option<&Entry>) -> usize {
    findings.settings(entry).map_or(findings.needs.copies, |settings| settings.copies as usize)
}

/// Gives the pieces that it has ordered copies of.
pub fn copy_pieces(findings: &Findings, context: &mut JobContext) -> Option<(Copies, BTreeSet<PieceId>)> {
    let (entry, found) = (context.record.entry(findings.history.run), &findings.holders);
    let keepers = Some(Vec::from_iter(findings.keepers())).filter(|it| !it.is_empty())?;
    let mut pieces = match findings.offered(entry) {
        Some(offered) => {
            let further = findings.owed_by(offered, entry);
            let saved =
                findings.manifests.iter().filter(|it| entry.is_some_and(|entry| entry.saved == it.id));
            let manifests = saved.chain([offered]).chain(&further);
            BTreeSet::from_iter(manifests.flat_map(|it| it.kept_pieces()).map(|piece| piece.id))
        }
        // It may list any of them.
        None => found.keys().copied().collect(),
    };
    let tree = tree(&keepers, copies_wanted(findings, entry) as u32, context.roster);
    let copies = Copies::new(&tree, found, BTreeSet::new(), context.roster);
    pieces.retain(|&piece| found.contains_key(&piece) && !copies.are_enough(piece));
    copies.repair(findings.epoch, &tree, pieces.iter().copied(), found, context.outbox);
    Some((copies, pieces))
}

/// Gives every member those that the record names. Copies of a last manifest prove a finish, so an unproved one gets none.
fn copy_manifests(entry: &Entry, findings: &Findings, outbox: &mut Outbox) {
    let named = findings.manifests.iter().filter(|it| [entry.manifest, entry.saved].contains(&it.id));
    let is_proved = |last: &Manifest| {
        let is_whole = || last.pieces().all(|piece| findings.holders.contains_key(&piece.id));
        entry.published_gvt().is_some() || (entry.outcome == Outcome::Finished && is_whole())
    };
    let named = named.filter(|it| !it.is_final() || is_proved(it));
    let files =
        named.filter_map(|it| findings.file_with(it.id).filter(|file| it.is_final() || !file.is_final()));
    for manifest in BTreeMap::from_iter(files.map(|it| (it.id, it))).into_values() {
        for member in
            findings.keepers().filter(|it| it.inventory.manifests.iter().all(|it| it.id != manifest.id))
        {
            outbox.tell(&member.address, findings.epoch, ToAgent::KeepManifest(manifest.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_checkpoint::StopReason;
    use tidewarp_fixtures::{HISTORY, epoch, manifest};
    use tidewarp_messages::ToCoordinator;

    use super::super::findings::Machine;
    use super::super::{Needs, Recovery, Step};
    use super::*;
    use crate::fixtures::with_context;
    use crate::placement::Role;

    #[test]
    fn copying_goes_on_for_as_long_as_a_piece_is_arriving() {
        let needs = Needs { least_members: 3, copies: 3, most_working: usize::MAX, their_pieces: true };
        let machine = |name: &str| Machine {
            address: name.into(),
            incarnation: 1,
            cores: 1,
            memory_bytes: 0,
            inventory: Default::default(),
            role: Role::Works,
        };
        let findings = Box::new(Findings {
            holders: [(manifest(1, 0).scenario.id, vec!["a".into()])].into(),
            ..Findings::new(epoch(1), HISTORY, needs, ["a", "b"].map(machine).into())
        });
        let step = Step::Fetching { findings, awaited: BTreeSet::new(), deadline: Duration::ZERO };
        let mut recovery = Recovery {
            epoch: epoch(1),
            history: HISTORY,
            needs,
            invitation: None,
            step,
            rescue: None,
            proof: None,
            copies_due: None,
        };
        with_context(|context| {
            let shortage = EpochEnd::Shortage(StopReason::NoHost { absent: context.roster.absent() });
            assert!(recovery.end(shortage, context).is_ok());
            context.now += 9 * timing::RESCUE;
            recovery.receive(context.now, &"b".into(), ToCoordinator::Headway);
            assert!(recovery.advance(context).is_ok());
            context.now += timing::RESCUE;
            assert!(recovery.advance(context).is_err());
        });
    }
}
