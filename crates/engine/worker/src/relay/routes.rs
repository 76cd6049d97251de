//! Which link a frame takes towards another machine.
//!
//! A model with any locality sends to a few machines, and each gets a link of its own. A model with none would have every
//! machine send a packet to every other at each step. So while a machine is sending to many, the machines are taken as a
//! square, and a frame goes along its row and then along a column. A frame may so overtake one that took the other route,
//! and the receiving worker puts them in order again.

use super::Rank;

/// The balancer gives a machine up to eleven neighbours, and it sends to a few more while tiles move.
const MOST_DIRECT_LINKS: usize = 14;
/// A machine counts as being sent to for this many batches after the last frame for it.
const RECENT_BATCHES: u64 = 16;
/// On fewer machines the second hop would cost more than it saves.
const LEAST_MACHINES_FOR_TWO_HOPS: usize = 16;

pub(super) struct Routes {
    me: Rank,
    /// The machines that have a relay, which one without workers does not.
    relays: Vec<Rank>,
    /// The length of a row. `None` if all links are direct.
    width: Option<usize>,
    batches: u64,
    /// By machine, the batch until which it counts as being sent to.
    recent_until: Vec<u64>,
    are_few: bool,
}

impl Routes {
    pub(super) fn new(me: Rank, workers_per_machine: &[u32]) -> Self {
        let relays: Vec<Rank> =
            (0..).zip(workers_per_machine).filter(|(_, count)| **count > 0).map(|(rank, _)| rank).collect();
        Self {
            me,
            width: (relays.len() >= LEAST_MACHINES_FOR_TWO_HOPS).then(|| relays.len().isqrt()),
            relays,
            batches: 0,
            recent_until: vec![0; workers_per_machine.len()],
            are_few: true,
        }
    }

    /// Takes the machines that the next batch of this one's workers is for.
    pub(super) fn note_batch(&mut self, machines: impl Iterator<Item = Rank>) {
        self.batches += 1;
        machines.for_each(|machine| self.recent_until[machine as usize] = self.batches + RECENT_BATCHES);
        self.are_few =
            self.recent_until.iter().filter(|&&until| until > self.batches).count() <= MOST_DIRECT_LINKS;
    }

    /// For a frame from one of this machine's workers: the machine in this one's row and the other's column, unless that
    /// is this one or the last row is too short.
    pub(super) fn first_hop(&self, machine: Rank) -> Rank {
        let Some(width) = self.width.filter(|_| !self.are_few) else { return machine };
        let [here, there] = [self.me, machine].map(|rank| self.position(rank));
        let corner = self.relays.get(here - here % width + there % width);
        corner.copied().filter(|&corner| corner != self.me).unwrap_or(machine)
    }

    /// Only such a machine asks this one to pass frames on, and none is passed on to it.
    pub(super) fn shares_row(&self, machine: Rank) -> bool {
        self.width.is_some_and(|width| self.position(machine) / width == self.position(self.me) / width)
    }

    fn position(&self, machine: Rank) -> usize {
        self.relays.partition_point(|&other| other < machine)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_machine_is_two_hops_away_over_few_links_until_only_a_few_are_sent_to() {
        let mut workers_per_machine = vec![2; 100];
        workers_per_machine[7] = 0;
        for me in (0..100).filter(|&me| me != 7) {
            let mut routes = Routes::new(me, &workers_per_machine);
            let others: Vec<Rank> = (0..100).filter(|&other| other != me && other != 7).collect();
            routes.note_batch(others.iter().copied());
            let hops: BTreeSet<_> = others.iter().map(|&to| routes.first_hop(to)).collect();
            assert!(hops.iter().all(|hop| others.contains(hop)) && hops.len() <= 30);
            assert!(
                others
                    .iter()
                    .all(|&to| routes.first_hop(to) == to || routes.shares_row(routes.first_hop(to)))
            );

            let neighbours = &others[40..44];
            (0..RECENT_BATCHES).for_each(|_| routes.note_batch(neighbours.iter().copied()));
            assert!(neighbours.iter().all(|&to| routes.first_hop(to) == to));
        }
    }
}
