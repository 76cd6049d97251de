//! Which link a frame takes towards another machine.
//!
//! A model with any locality sends to a few machines, and each gets a link of its own. A model with none would have every
//! machine send a packet to every other at each step. So past those few, the machines are taken as a square grid, and a
//! frame goes along its row and then along a column. A route never changes, which keeps frames in order.

use std::ops::Range;

use tidewarp_model::WorkerId;

const MOST_DIRECT_LINKS: usize = 8;
/// On fewer machines the second hop would cost more than it saves.
const LEAST_MACHINES_FOR_GRID: usize = 40;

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
        self.machine_of_worker.get(to as usize).copied().map(Hop::Machine)
    }

    /// For a frame from one of this machine's workers.
    pub(super) fn first_hop(&mut self, to: WorkerId) -> Option<u32> {
        let machine = *self.machine_of_worker.get(to as usize)?;
        if self.first_hops[machine as usize].is_none() {
            let corner = self.corner(machine).filter(|&corner| corner != machine);
            self.direct_links += usize::from(corner.is_some());
            let corner = corner.filter(|_| self.direct_links > MOST_DIRECT_LINKS);
            self.first_hops[machine as usize] = Some(corner.unwrap_or(machine));
        }
        self.first_hops[machine as usize]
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
            let others = (0..198).filter(|to| to / 2 != first / 2);
            let hops: Vec<_> = others.clone().map(|to| routes.first_hop(to).unwrap()).collect();
            assert!(hops.iter().all(|&hop| hop != routes.me() && hop != 7));
            assert!(hops.iter().collect::<BTreeSet<_>>().len() <= 20 + MOST_DIRECT_LINKS);
            assert!(others.map(|to| routes.first_hop(to).unwrap()).eq(hops), "a route has changed");
        }
    }
}
