//! Restores the copies of what is left of a checkpoint, while its run waits for pieces that are out of reach.
//!
//! No new manifest is written, so the record is untouched. The next inventory finds the new copies.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{Address, Manifest, PieceId};
use tidewarp_messages::{ToAgent, timing};

use super::findings::{Findings, tree};
use crate::Entry;
use crate::context::{EpochEnd, JobContext};
use crate::outbox::Outbox;
use crate::publication::Copies;

pub struct Rescue {
    manifest: Arc<Manifest>,
    copies: Copies,
    /// What is not done by then is left for the next try, so that the missing pieces are looked for again.
    deadline: Duration,
    changes_of_machines: u64,
    shortage: EpochEnd,
}

impl Rescue {
    /// `None` if there are too few members to keep the copies.
    pub fn begin(findings: &Findings, shortage: EpochEnd, context: &mut JobContext) -> Option<Self> {
        let entry = context.record.entry(findings.history.run);
        let known = entry.map(|entry| entry.manifest);
        let manifest = findings.manifests.iter().max_by_key(|it| (Some(it.id) == known, it.gvt, it.id))?;
        let wanted = manifest.settings.copies;
        if findings.keepers().count() < wanted as usize {
            return None;
        }
        let tree = tree(&Vec::from_iter(findings.keepers()), wanted, context.roster);
        let copies = Copies::new(&tree, manifest, &findings.holders, false, context.roster);
        copies.repair(findings.epoch, &tree, manifest, &findings.holders, context.outbox);
        entry.into_iter().for_each(|entry| copy_manifests(entry, findings, context.outbox));
        Some(Self {
            manifest: manifest.clone(),
            copies,
            deadline: context.now + timing::RESCUE,
            changes_of_machines: context.roster.detector.changes,
            shortage,
        })
    }

    pub fn note_copy(&mut self, piece: PieceId, holder: &Address) {
        self.copies.add(piece, holder);
    }

    /// Gives the shortage, once there is no more to be done about it for now.
    pub fn check(&self, context: &JobContext) -> Result<(), EpochEnd> {
        let is_over = context.now >= self.deadline
            || context.roster.detector.changes != self.changes_of_machines
            || self.manifest.pieces().all(|piece| self.copies.are_enough(piece.id));
        if is_over { Err(self.shortage.clone()) } else { Ok(()) }
    }
}

/// Gives every member those that the record names. Copies of a last manifest prove a finish, so an unproved one gets none.
fn copy_manifests(entry: &Entry, findings: &Findings, outbox: &mut Outbox) {
    let named = findings.manifests.iter().filter(|it| [entry.manifest, entry.saved].contains(&it.id));
    for manifest in named.filter(|it| !it.is_final() || entry.published_gvt().is_some()) {
        for member in
            findings.keepers().filter(|it| it.inventory.manifests.iter().all(|it| it.id != manifest.id))
        {
            outbox.tell(&member.address, findings.epoch, ToAgent::KeepManifest(manifest.clone()));
        }
    }
}
