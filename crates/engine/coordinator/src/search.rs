//! Which disks an epoch has looked through for a run's pieces.
//!
//! Where pieces are missing, no count of copies can show that a machine is needless, for it may be the one that has them.
//! The proof is then an epoch that took its inventory, and copied all that it found.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_checkpoint::{Address, RunId};

use super::publication::Copies;
use super::roster::Roster;

#[derive(Clone, Default)]
pub struct Search {
    looks: BTreeMap<Address, Look>,
    /// The machines that were left with each file, and how many of those it needs.
    copysets: BTreeSet<Vec<Address>>,
    copies: usize,
}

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
        Self { looks: looks.into_iter().collect(), ..Self::default() }
    }
}

impl Search {
    pub fn ending_with(self, copies: &Copies) -> Self {
        let (copysets, copies) = copies.copysets();
        Self { copysets, copies, ..self }
    }

    /// Whether what it copied is still on enough machines that stay, whatever has befallen the others.
    pub fn stands(&self, run: RunId, roster: &Roster) -> bool {
        let counts = |it: &&Address| {
            self.has_seen(it, run, roster) && !roster.is_draining(it) && !roster.has_disk_fault(it)
        };
        self.copysets.iter().all(|holders| holders.iter().filter(counts).count() >= self.copies)
    }

    /// Whether another look at the disk would show nothing new.
    pub fn has_seen(&self, machine: &Address, run: RunId, roster: &Roster) -> bool {
        let losses = roster.held_by(machine, run).map_or(0, |held| held.losses);
        self.looks
            .get(machine)
            .is_some_and(|it| roster.is_alive_as(machine, it.incarnation) && losses <= it.losses)
    }

    /// Whether the disk has nothing that was not found.
    pub fn has_cleared(&self, machine: &Address, run: RunId, roster: &Roster) -> bool {
        self.has_seen(machine, run, roster) && self.looks[machine].is_exhaustive
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewarp_fixtures::{HISTORY, HOSTS, config, heartbeat};
    use tidewarp_messages::AgentHeartbeat;

    use super::*;

    #[test]
    fn a_search_outlasts_the_restart_of_any_machine_but_one_that_its_copies_need() {
        let stands_after = |restarted: &str| {
            let mut roster = Roster::new(Duration::ZERO, &config(), None);
            let incarnation = heartbeat().incarnation;
            HOSTS.into_iter().for_each(|host| roster.hear(Duration::ZERO, &host.into(), heartbeat(), None));
            let looks =
                HOSTS.map(|host| (host.into(), Look { incarnation, losses: 0, is_exhaustive: true })).into();
            let search = Search { looks, copysets: [vec!["a".into(), "b".into()]].into(), copies: 2 };
            let anew = AgentHeartbeat { incarnation: incarnation + 1, ..heartbeat() };
            roster.hear(Duration::ZERO, &restarted.into(), anew, None);
            search.stands(HISTORY.run, &roster)
        };
        assert_eq!(["c", "b"].map(stands_after), [true, false]);
    }
}
