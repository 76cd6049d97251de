//! A copy may be freed only if enough intact ones are elsewhere. That is judged by the disks themselves, and not by what any agent says of them.
//!
//! No proof can foresee a fault that strikes just after it was asked for. So this ledger notes who truly had a piece when a machine asked,
//! and for a second goes on counting those that a fault has robbed since. It never counts one that has freed its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{PieceId, PieceKind};
use tidewarp_messages::repair::{Gift, Repair, Want};

use super::World;
use super::machine::MachineId;
use crate::Mark;

/// These two are what the guarantees say, and are not taken from the code that they check.
const LONGEST_IGNORANCE: Duration = Duration::from_secs(1);
const SPARE_SCENARIOS: usize = 3;

/// For each machine, and each piece that it has asked about.
#[derive(Default)]
pub struct Surplus(BTreeMap<(MachineId, PieceId), Sightings>);

#[derive(Default)]
struct Sightings {
    errand: u64,
    /// When each machine was last seen to have the piece during that errand.
    holders: BTreeMap<MachineId, Duration>,
    /// A renewal reads nothing, so it cannot show that these copies have decayed since they were read.
    were_read: BTreeSet<MachineId>,
}

impl World<'_> {
    pub(super) fn observe_proof(&mut self, from: MachineId, to: MachineId, repair: &Repair) {
        self.mark_times(
            Mark::ProofRenewed,
            matches!(repair, Repair::Ask { want: Want::Renewal(_), .. }).into(),
        );
        let (asker, errand) = match repair {
            Repair::Ask { number, want: Want::Proof(pieces) | Want::Renewal(pieces), .. } => {
                for &piece in pieces {
                    let known = self.surplus.0.entry((from, piece)).or_default();
                    if known.errand != *number {
                        *known = Sightings { errand: *number, ..Sightings::default() };
                    }
                }
                (from, *number)
            }
            Repair::Give { number, gift: Gift::Proof { .. }, .. } => {
                self.mark(Mark::ProofGiven);
                (to, *number)
            }
            _ => return,
        };
        for ((_, piece), known) in
            self.surplus.0.iter_mut().filter(|(key, it)| (key.0, it.errand) == (asker, errand))
        {
            let name = piece.to_string();
            for (id, machine) in self.machines.iter().enumerate() {
                known.were_read.extend(machine.disk.holds(&name).then_some(id));
                if known.were_read.contains(&id)
                    && (machine.disk.holds(&name) || machine.disk.has_unnoticed_rot(&name))
                {
                    known.holders.insert(id, self.now);
                }
            }
        }
    }

    /// Whether the other copies are as many as the rule on copies asks, and lie in as many zones as it can have.
    pub(super) fn is_surplus(&self, machine: MachineId, piece: PieceId) -> bool {
        let seen_at = |other| self.surplus.0.get(&(machine, piece))?.holders.get(&other).copied();
        let has_it = |&other: &MachineId| {
            self.machines[other].disk.holds(&piece.to_string())
                || seen_at(other).is_some_and(|then| self.now <= then + LONGEST_IGNORANCE)
        };
        let others = Vec::from_iter((0..self.machines.len()).filter(|&it| it != machine).filter(has_it));
        let copies = *self.copies_of(piece.history.run).start();
        let spares = if piece.kind == PieceKind::Scenario { SPARE_SCENARIOS } else { 0 };
        let zones_wanted = self.zones_of(others.iter().copied().chain([machine])).min(copies);
        others.len() >= copies + spares && self.zones_of(others.into_iter()) >= zones_wanted
    }

    pub(super) fn note_freed(&mut self, machine: MachineId, removed: &[String]) {
        for piece in removed.iter().filter_map(|name| PieceId::parse(name)) {
            let proved = self.surplus.0.remove(&(machine, piece)).is_some();
            let left = self.machines.iter().filter(|it| it.disk.holds(&piece.to_string())).count();
            let is_short = proved && left < *self.copies_of(piece.history.run).start();
            self.mark_times(Mark::SurplusFreedAfterLoss, is_short.into());
            for (_, known) in self.surplus.0.iter_mut().filter(|(key, _)| key.1 == piece) {
                known.holders.remove(&machine);
            }
        }
    }
}
