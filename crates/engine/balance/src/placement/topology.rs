//! Which workers share a machine.

use std::ops::{AddAssign, Range};

use tidewarp_model::WorkerId;

/// The workers of a run, by machine. Machines without workers are left out.
#[derive(Clone)]
pub struct Topology {
    pub machines: Vec<Range<usize>>,
    pub machine_of: Vec<usize>,
}

impl Topology {
    pub fn new(workers_per_machine: &[u32]) -> Self {
        let mut topology = Self { machines: Vec::new(), machine_of: Vec::new() };
        for &count in workers_per_machine.iter().filter(|&&count| count > 0) {
            let workers = topology.workers()..topology.workers() + count as usize;
            topology.machine_of.resize(workers.end, topology.machines.len());
            topology.machines.push(workers);
        }
        assert!(topology.workers() > 0, "tiles need at least one worker");
        topology
    }

    pub fn workers(&self) -> usize {
        self.machine_of.len()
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
