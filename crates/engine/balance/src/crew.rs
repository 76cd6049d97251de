//! Which workers share a machine.

use std::ops::Range;

/// The workers of a run, by machine. Machines without workers are left out.
pub struct Crew {
    pub machines: Vec<Range<usize>>,
    pub machine_of: Vec<usize>,
}

impl Crew {
    pub fn new(workers_per_machine: &[u32]) -> Self {
        let mut crew = Self { machines: Vec::new(), machine_of: Vec::new() };
        for &count in workers_per_machine.iter().filter(|&&count| count > 0) {
            let workers = crew.workers()..crew.workers() + count as usize;
            crew.machine_of.resize(workers.end, crew.machines.len());
            crew.machines.push(workers);
        }
        assert!(crew.workers() > 0, "tiles need at least one worker");
        crew
    }

    pub fn workers(&self) -> usize {
        self.machine_of.len()
    }

    pub fn share_a_machine(&self, one: usize, other: usize) -> bool {
        self.machine_of[one] == self.machine_of[other]
    }
}
