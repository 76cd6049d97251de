//! Every piece that a client has ever been offered, kept apart from the product's own account.
//!
//! Each release of a machine is judged by it and by the disks themselves, whatever faults came before.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{CheckpointId, Disk, PieceId, RunId};
use tidewarp_coordinator::{Census, Record};

use super::World;
use super::machine::MachineId;

/// For the cluster to learn that a disk has lost a file.
const NOTICE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Ledger {
    /// For each run, the checkpoint that was last offered and all that must be kept.
    runs: BTreeMap<RunId, (CheckpointId, BTreeSet<PieceId>)>,
    /// Their erasure was no fault, and excuses nothing.
    pub released: BTreeSet<MachineId>,
}

impl World<'_> {
    /// A part is owed for good, and a tail or a piece of state until another checkpoint is offered.
    pub(super) fn note_offers(&mut self, record: &Record) {
        for entry in record.runs.entries().filter(|_| record.census != Census::NotTaken) {
            let (last, pieces) = self.ledger.runs.entry(entry.run()).or_default();
            if std::mem::replace(last, entry.manifest) != entry.manifest {
                let offered = self.checker.manifests_of(entry.run()).filter(|it| it.id == entry.manifest);
                pieces.retain(|piece| piece.kind.cut().is_none());
                pieces.extend(offered.flat_map(|it| it.pieces()).map(|piece| piece.id));
            }
        }
    }

    pub(super) fn check_release(&mut self, id: MachineId) {
        self.ledger.released.insert(id);
        for (&run, (_, pieces)) in self.ledger.runs.iter().filter(|it| !self.deletions.asked.contains(it.0)) {
            for name in pieces.iter().map(PieceId::to_string).filter(|it| self.machines[id].disk.holds(it)) {
                let others = (0..self.machines.len()).filter(|it| !self.ledger.released.contains(it));
                let copies = others.filter(|&other| self.may_be_counted_on(other, &name)).count();
                assert!(
                    copies >= *self.copies_of(run).start(),
                    "m{id} was released, but {name}, which was offered, has {copies} copies elsewhere"
                );
            }
        }
    }

    /// Whether a machine has the file, or has lost it in a way that the cluster cannot yet know of.
    fn may_be_counted_on(&self, id: MachineId, name: &str) -> bool {
        let (disk, is_recent) =
            (&self.machines[id].disk, self.now < self.machines[id].disturbed_until + NOTICE);
        let is_unread = disk.has_file(name) && disk.last_check(name) != Some(false);
        disk.holds(name) || (disk.has_lost(name, 0) && (is_recent || is_unread))
    }
}
