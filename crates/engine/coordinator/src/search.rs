//! Which disks an epoch has looked through for a run's pieces.
//!
//! Where pieces are missing, no count of copies can show that a machine is needless, for it may be the one that has them.
//! The proof is then an epoch that took its inventory, and copied all that it found.

use std::collections::BTreeMap;

use tidewarp_checkpoint::{Address, RunId};

use super::roster::Roster;

#[derive(Clone, Default)]
pub struct Search(BTreeMap<Address, Look>);

#[derive(Clone, Copy)]
pub struct Look {
    pub incarnation: u64,
    /// See [`tidewarp_messages::RunHoldings::losses`].
    pub losses: u32,
    /// See [`tidewarp_messages::Inventory::is_exhaustive`].
    pub is_exhaustive: bool,
}

impl FromIterator<(Address, Look)> for Search {
    fn from_iter<I: IntoIterator<Item = (Address, Look)>>(looks: I) -> Self {
        Self(looks.into_iter().collect())
    }
}

impl Search {
    /// Whether another look at the disk would show nothing new.
    pub fn has_seen(&self, machine: &Address, run: RunId, roster: &Roster) -> bool {
        let losses = roster.held_by(machine, run).map_or(0, |held| held.losses);
        self.0
            .get(machine)
            .is_some_and(|it| roster.is_alive_as(machine, it.incarnation) && losses <= it.losses)
    }

    /// Whether the disk has nothing that was not found.
    pub fn has_cleared(&self, machine: &Address, run: RunId, roster: &Roster) -> bool {
        self.has_seen(machine, run, roster) && self.0[machine].is_exhaustive
    }
}
