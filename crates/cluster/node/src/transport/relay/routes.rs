//! Which link a frame takes towards another machine.
//!
//! A model with any locality sends to a few machines, and each gets a link of its own. A model with none would have every
//! machine send a packet to every other at each step. So past a few, the machines are taken as a square grid, and a
//! frame goes along its row and then along a column. A route never changes, which keeps frames in order.

use std::ops::Range;

use tidewarp_model::WorkerId;

const MOST_DIRECT_LINKS: usize = 8;
/// On fewer machines the second hop would cost more than it saves.
const LEAST_MACHINES_FOR_GRID: usize = 16;

pub(super) struct Routes {
    me: u32,
    machine_of_worker: Vec<u32>,
    own_workers: Range<WorkerId>,
    /// By machine, once it has been sent to.
    first_hops: Vec<Option<u32>>,
    direct_links: usize,
    /// The machines that have a relay, which one without workers does not.
    grid: Vec<u32>,
}

pub(super) enum Hop {
    Slot(usize),
    Machine(u32),
}

impl Routes {
    pub(super) fn new(workers_per_machine: &[u32], own_workers: Range<WorkerId>) -> Self {
        let machines = || (0..).zip(workers_per_machine);
        let machine_of_worker: Vec<u32> =
            machines().flat_map(|(rank, &count)| vec![rank; count as usize]).collect();
        Self {
            me: machine_of_worker[own_workers.start as usize],
            machine_of_worker,
            own_workers,
            first_hops: vec![None; workers_per_machine.len()],
            direct_links: 0,
            grid: machines().filter(|(_, count)| **count > 0).map(|(rank, _)| rank).collect(),
        }
    }

    pub(super) fn me(&self) -> u32 {
        self.me
    }

    pub(super) fn first_worker_of(&self, machine: u32) -> usize {
        self.machine_of_worker.partition_point(|&other| other < machine)
    }

    /// For a frame from another relay. `None` if there is no such worker.
    pub(super) fn last_hop(&self, to: WorkerId) -> Option<Hop> {
        if self.own_workers.contains(&to) {
            return Some(Hop::Slot((to - self.own_workers.start) as usize));
        }
        self.machine_of(to).map(Hop::Machine)
    }

    pub(super) fn machine_of(&self, worker: WorkerId) -> Option<u32> {
        self.machine_of_worker.get(worker as usize).copied()
    }

    /// Chooses routes to any of these machines that have none. They get links of their own only if all of them can.
    pub(super) fn choose(&mut self, machines: &[u32]) {
        let new: Vec<u32> =
            machines.iter().copied().filter(|&it| self.first_hops[it as usize].is_none()).collect();
        let are_few = self.direct_links + new.len() <= MOST_DIRECT_LINKS;
        self.direct_links += if are_few { new.len() } else { 0 };
        for machine in new {
            self.first_hops[machine as usize] = self.corner(machine).filter(|_| !are_few).or(Some(machine));
        }
    }

    /// For a frame from one of this machine's workers.
    pub(super) fn first_hop(&self, machine: u32) -> u32 {
        self.first_hops[machine as usize].unwrap_or(machine)
    }

    /// The machine in this one's row and the other's column, unless that is this one or the last row is too short.
    fn corner(&self, machine: u32) -> Option<u32> {
        let width = Some(self.grid.len()).filter(|&count| count >= LEAST_MACHINES_FOR_GRID)?.isqrt();
        let [here, there] = [self.me, machine].map(|rank| self.grid.partition_point(|&other| other < rank));
        self.grid.get(here - here % width + there % width).copied().filter(|&corner| corner != self.me)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_machine_is_two_hops_away_over_few_links() {
        let mut workers_per_machine = vec![2; 100];
        workers_per_machine[7] = 0;
        for first in (0..198).step_by(2) {
            let mut routes = Routes::new(&workers_per_machine, first..first + 2);
            let others: Vec<u32> = (0..100).filter(|&other| other != routes.me() && other != 7).collect();
            routes.choose(&others[..4]);
            routes.choose(&others);
            let hops: Vec<_> = others.iter().map(|&to| routes.first_hop(to)).collect();
            assert_eq!(hops[..4], others[..4], "a route has changed");
            assert!(hops.iter().all(|hop| others.contains(hop)));
            assert!(hops.iter().collect::<BTreeSet<_>>().len() <= 30);
        }
    }
}
