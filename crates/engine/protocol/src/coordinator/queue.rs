//! Which runs may have workers, and on which machines.
//!
//! The queue itself is the record's list of runs. Runs are put in classes by size, and each class is served in order and
//! apart from the others. So a small run does not wait for a large one, and no stream of small ones can hold up a large one.

use std::collections::{BTreeMap, BTreeSet};

use tidewarp_checkpoint::{Address, Demand, RunId};

use crate::{Record, Turn};

/// The classes end at 4,096, 65,536 and 1,048,576 LPs.
fn size_class(demand: Demand) -> u32 {
    demand.lps.max(1).ilog(16).clamp(2, 5)
}

#[derive(Default)]
pub struct Queue {
    started: BTreeMap<RunId, Started>,
    /// Runs whose last checkpoint has been found on too few disks. They need a repair and no workers, so nobody waits
    /// behind them.
    pub at_end: BTreeSet<RunId>,
}

struct Started {
    size_class: u32,
    /// Those that have its workers, once it has had an epoch.
    machines: Vec<Address>,
}

impl Queue {
    pub fn turn(&self, run: RunId) -> Turn {
        if self.started.contains_key(&run) { Turn::Started } else { Turn::Queued }
    }

    pub fn may_start(&self, run: RunId, demand: Demand, record: &Record) -> bool {
        let class = size_class(demand);
        let running = self.started.values().filter(|other| other.size_class == class).count();
        let earlier = record.runs.iter().take_while(|entry| entry.run() != run);
        let mut earlier = earlier.filter(|entry| !self.at_end.contains(&entry.run()));
        self.turn(run) == Turn::Started
            || running < demand.runs_at_once as usize
                && !earlier.any(|entry| entry.is_queued() && size_class(entry.demand) == class)
    }

    pub fn start(&mut self, run: RunId, demand: Demand, machines: Vec<Address>) {
        self.started.insert(run, Started { size_class: size_class(demand), machines });
    }

    pub fn end(&mut self, run: RunId) {
        self.started.remove(&run);
    }

    /// Says of each machine whether it is among the `wanted` that the fewest other runs use. Of equals, the run keeps
    /// those that it has had, since they hold its state.
    pub fn choose_machines(&self, run: RunId, machines: &[&Address], wanted: usize) -> Vec<bool> {
        let mut costs = BTreeMap::<&Address, i32>::new();
        for (&other, started) in &self.started {
            for machine in &started.machines {
                *costs.entry(machine).or_default() += if other == run { -1 } else { 2 };
            }
        }
        let mut ranks: Vec<usize> = (0..machines.len()).collect();
        ranks.sort_by_key(|&rank| costs.get(machines[rank]).copied().unwrap_or(0));
        let mut is_chosen = vec![false; machines.len()];
        ranks.into_iter().take(wanted).for_each(|rank| is_chosen[rank] = true);
        is_chosen
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_checkpoint::HistoryId;

    use super::*;
    use crate::fixtures::{entry, manifest};
    use crate::{Entry, Standing};

    const LARGE: Demand = Demand { lps: 2_000_000, runs_at_once: 1, copies: 2 };
    const SMALL: Demand = Demand { lps: 2000, ..LARGE };

    #[test]
    fn a_run_waits_only_for_earlier_ones_of_its_size() {
        let queued = |run| Entry {
            history: HistoryId { run: RunId(run), scenario: 0 },
            demand: LARGE,
            ..entry(&manifest(1, 0), Standing::Current)
        };
        let (record, mut queue) =
            (Record { runs: vec![queued(2), queued(3)], ..Record::default() }, Queue::default());
        queue.start(RunId(1), LARGE, Vec::new());
        let may_start = |queue: &Queue, run, demand| queue.may_start(RunId(run), demand, &record);
        assert!(!may_start(&queue, 2, LARGE) && may_start(&queue, 4, SMALL));
        assert!(may_start(&queue, 2, Demand { runs_at_once: 2, ..LARGE }));
        queue.end(RunId(1));
        assert!(may_start(&queue, 2, LARGE) && !may_start(&queue, 3, LARGE) && !may_start(&queue, 4, LARGE));
        queue.at_end.insert(RunId(2));
        assert!(may_start(&queue, 3, LARGE));
    }

    #[test]
    fn runs_on_fewer_machines_avoid_each_other_and_stay_put() {
        let [a, b, c, d]: [Address; 4] = ["a", "b", "c", "d"].map(Into::into);
        let mut queue = Queue::default();
        queue.start(RunId(1), LARGE, vec![a.clone()]);
        queue.start(RunId(2), LARGE, vec![d.clone()]);
        assert_eq!(queue.choose_machines(RunId(2), &[&a, &b, &c, &d], 2), [false, true, false, true]);
    }
}
