//! Which workers share a machine.

use std::ops::{AddAssign, Range};

use tidewarp_model::WorkerId;

use crate::Host;

/// With fewer, leaving one worker of a machine without tiles could waste much of the machine.
const FEWEST_WORKERS_TO_SPARE_ONE: usize = 4;
const FEWEST_MACHINES_TO_SPARE_ONE: usize = 9;

/// The workers of a run, by machine. Machines without workers are left out.
#[derive(Clone)]
pub struct Topology {
    pub machines: Vec<Range<usize>>,
    pub machine_of: Vec<usize>,
    /// By machine.
    pub zones: Vec<usize>,
}

impl Topology {
    pub fn new(workers_per_machine: &[u32]) -> Self {
        Self::of(&Vec::from_iter(workers_per_machine.iter().copied().map(Host::with)))
    }

    pub fn of(hosts: &[Host]) -> Self {
        let mut topology = Self { machines: Vec::new(), machine_of: Vec::new(), zones: Vec::new() };
        for host in hosts.iter().filter(|host| host.workers > 0) {
            let workers = topology.workers()..topology.workers() + host.workers as usize;
            topology.machine_of.resize(workers.end, topology.machines.len());
            topology.machines.push(workers);
            topology.zones.push(host.zone);
        }
        assert!(topology.workers() > 0, "tiles need at least one worker");
        topology
    }

    pub fn workers(&self) -> usize {
        self.machine_of.len()
    }

    /// How many workers every machine is to use, if they have about equally many. Workers have as few neighbours as their
    /// machines only if all use the same number, so those that are left over from an uneven division stay empty.
    pub fn workers_each(&self) -> Option<usize> {
        let counts = || self.machines.iter().map(Range::len);
        let (fewest, most) = (counts().min()?, counts().max()?);
        let may_spare =
            fewest >= FEWEST_WORKERS_TO_SPARE_ONE && self.machines.len() >= FEWEST_MACHINES_TO_SPARE_ONE;
        (most <= fewest + usize::from(may_spare)).then_some(fewest)
    }

    /// The topology of the workers that are used, and the number that each has in this one.
    pub fn without_spares(&self) -> (Self, Vec<WorkerId>) {
        let workers_each = self.workers_each();
        let count = |workers: &Range<usize>| workers_each.unwrap_or(workers.len());
        let counts: Vec<u32> = self.machines.iter().map(|workers| count(workers) as u32).collect();
        let used = self
            .machines
            .iter()
            .zip(&counts)
            .flat_map(|(workers, &count)| (workers.start as WorkerId..).take(count as usize));
        (Self::new(&counts), used.collect())
    }

    /// Adds up an amount for each tile, by worker.
    pub fn by_worker<T: Copy + Default + AddAssign>(&self, owners: &[WorkerId], amounts: &[T]) -> Vec<T> {
        let mut totals = vec![T::default(); self.workers()];
        owners.iter().zip(amounts).for_each(|(&owner, &amount)| totals[owner as usize] += amount);
        totals
    }

    /// Adds up an amount for each worker, by machine.
    pub fn by_machine(&self, amounts: &[f64]) -> Vec<f64> {
        self.machines.iter().map(|workers| amounts[workers.clone()].iter().sum()).collect()
    }
}
