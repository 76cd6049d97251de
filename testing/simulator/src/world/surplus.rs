//! A copy may be freed only if enough intact ones are elsewhere. That is judged by the disks themselves, and not by what any agent says of them.
//!
//! No proof can foresee a fault that strikes after it was asked for. So this ledger notes who truly had a piece when a machine began to ask,
//! and goes on counting those that a fault has robbed since. It never counts one that has freed its own.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_checkpoint::PieceId;
use tidewarp_messages::repair::{Gift, Repair, Want};

use super::World;
use super::machine::MachineId;

/// For each machine and each piece that it has asked about: its errand, and the others that have had the piece during that.
#[derive(Default)]
pub struct Surplus(BTreeMap<(MachineId, PieceId), (u64, BTreeSet<MachineId>)>);

impl World<'_> {
    pub(super) fn observe_proof(&mut self, from: MachineId, to: MachineId, repair: &Repair) {
        let (asker, errand) = match repair {
            Repair::Ask { number, want: Want::Proof(pieces), .. } => {
                for &piece in pieces {
                    let known = self.surplus.0.entry((from, piece)).or_default();
                    *known = (
                        *number,
                        if known.0 == *number { std::mem::take(&mut known.1) } else { BTreeSet::new() },
                    );
                }
                (from, *number)
            }
            Repair::Give { number, gift: Gift::Proof, .. } => (to, *number),
            _ => return,
        };
        for ((_, piece), (_, holders)) in
            self.surplus.0.iter_mut().filter(|(key, it)| (key.0, it.0) == (asker, errand))
        {
            holders.extend(
                (0..self.machines.len()).filter(|&it| self.machines[it].disk.holds(&piece.to_string())),
            );
        }
    }

    pub(super) fn copies_beside(&self, machine: MachineId, piece: PieceId) -> usize {
        let had_it = |other| self.surplus.0.get(&(machine, piece)).is_some_and(|it| it.1.contains(&other));
        let others = (0..self.machines.len()).filter(|&other| other != machine);
        others.filter(|&other| self.machines[other].disk.holds(&piece.to_string()) || had_it(other)).count()
    }

    pub(super) fn note_freed(&mut self, machine: MachineId, removed: &[String]) {
        for piece in removed.iter().filter_map(|name| PieceId::parse(name)) {
            self.surplus.0.remove(&(machine, piece));
            self.surplus
                .0
                .iter_mut()
                .filter(|(key, _)| key.1 == piece)
                .for_each(|(_, it)| _ = it.1.remove(&machine));
        }
    }
}
