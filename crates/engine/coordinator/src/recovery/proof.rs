//! Proves a finish that a new record has found, where the machines are too few for an epoch to publish it.
//!
//! A finish is never taken back, so it must not rest on one disk while others are in reach. The order is that of any
//! publication: the pieces on as many machines as can be, then the last manifest on all of them, and then the record.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{Address, CheckpointId, Manifest, PieceId};
use tidewarp_messages::{Inventory, ToAgent, timing};

use super::findings::Findings;
use super::rescue::copy_pieces;
use crate::context::{EpochEnd, JobContext};
use crate::publication::Copies;

pub struct Proof {
    last: CheckpointId,
    /// `None` if no machine can keep copies.
    copies: Option<Copies>,
    short: BTreeSet<PieceId>,
    /// The file that has the last manifest, until it is sent.
    unsent: Option<Arc<Manifest>>,
    /// The machines that have yet to show that file.
    lacking: BTreeSet<Address>,
    deadline: Duration,
}

impl Proof {
    /// For a last manifest whose pieces have all been found.
    pub fn begin(last: CheckpointId, findings: &Findings, context: &mut JobContext) -> Self {
        let (copies, short) = copy_pieces(findings, context).unzip();
        let file = findings.file_with(last).expect("it was found in one").clone();
        let lacking = findings.keepers().filter(|it| !shows(&it.inventory, file.id));
        Self {
            last: file.id,
            copies,
            short: short.unwrap_or_default(),
            lacking: lacking.map(|it| it.address.clone()).collect(),
            unsent: Some(file),
            deadline: context.now + timing::FETCH,
        }
    }

    pub fn note_copy(&mut self, now: Duration, piece: PieceId, holder: &Address) {
        let Some(copies) = &mut self.copies else { return };
        copies.add(piece, holder);
        if copies.are_enough(piece) {
            self.short.remove(&piece);
        }
        self.note_headway(now);
    }

    /// A machine takes a new one once it has synced a manifest of an earlier epoch.
    pub fn take_inventory(&mut self, from: &Address, inventory: &Inventory) {
        if shows(inventory, self.last) {
            self.lacking.remove(from);
        }
    }

    pub fn note_headway(&mut self, now: Duration) {
        self.deadline = now + timing::FETCH;
    }

    /// Says whether the finish may now be recorded.
    pub fn advance(&mut self, findings: &Findings, context: &mut JobContext) -> Result<bool, EpochEnd> {
        if let Some(file) = self.unsent.take_if(|_| self.short.is_empty()) {
            let order = ToAgent::KeepManifest(file);
            self.lacking.iter().for_each(|it| context.outbox.tell(it, findings.epoch, order.clone()));
        }
        match self.short.is_empty() && self.lacking.is_empty() {
            false if context.now > self.deadline => {
                Err(EpochEnd::Failure("the last checkpoint could not be copied".into()))
            }
            is_proved => Ok(is_proved),
        }
    }
}

fn shows(inventory: &Inventory, manifest: CheckpointId) -> bool {
    inventory.manifests.iter().any(|it| it.id == manifest)
}
