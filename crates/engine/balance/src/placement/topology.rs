//! Which workers share a machine.

use std::ops::Range;

/// The workers of a run, by machine. Machines without workers are left out.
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

    pub fn share_a_machine(&self, one: usize, other: usize) -> bool {
        self.machine_of[one] == self.machine_of[other]
    }
}
