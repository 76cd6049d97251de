//! Leaving much slower machines out of the layout altogether.
//!
//! Where workers share cores, a run waits less for work than for messages, and a machine that is starved of its
//! processors delays every message that passes through it, however few tiles it has. Dealing the torus afresh
//! without it adds no neighbours, whereas shifting its tiles away one by one would add many.

use crate::measure::capacity::Capacity;

/// A machine is slow if it has less than this part of the median capacity, in so many periods running.
const SLOW: f64 = 0.62;
const SLOW_PERIODS: u32 = 4;
/// At most one machine in this many sits out, so that the rest gain little work.
const ONE_IN: usize = 6;
/// Every change moves nearly all the tiles, and stalls the run for most of a second. So the second change
/// comes at least this many periods after the first, and each wait is twice the last, up to a probation.
const QUIET_PERIODS: u32 = 30;
/// An idle machine cannot show that it is still slow, so after this many periods it is tried again.
const PROBATION_PERIODS: u32 = 200;

pub struct SlowMachineFilter {
    /// For each machine, the periods for which it has been slow, and those for which it has still to sit out.
    slow_for: Vec<u32>,
    out_for: Vec<u32>,
    /// The periods until a change is allowed, and those that the next change will be followed by.
    quiet_for: u32,
    next_quiet: u32,
}

impl SlowMachineFilter {
    pub fn new(machines: usize) -> Self {
        Self {
            slow_for: vec![0; machines],
            out_for: vec![0; machines],
            quiet_for: 0,
            next_quiet: QUIET_PERIODS,
        }
    }

    pub fn is_out(&self, machine: usize) -> bool {
        self.out_for[machine] > 0
    }

    /// Ends a period, and says whether the machines in play have changed.
    pub fn review(&mut self, capacity: &Capacity) -> bool {
        let capacities = &capacity.machines;
        let mut ranking: Vec<usize> = (0..capacities.len()).collect();
        ranking.sort_by(|&one, &other| capacities[one].total_cmp(&capacities[other]));
        let threshold = SLOW * capacities[ranking[ranking.len() / 2]];
        for (slow_for, &capacity) in self.slow_for.iter_mut().zip(capacities) {
            *slow_for = if capacity < threshold { *slow_for + 1 } else { 0 };
        }
        // The last period of a probation lasts until a change is allowed.
        self.out_for.iter_mut().filter(|periods| **periods > 1).for_each(|periods| *periods -= 1);
        self.quiet_for = self.quiet_for.saturating_sub(1);

        let places =
            (capacities.len() / ONE_IN).saturating_sub(self.out_for.iter().filter(|&&n| n > 1).count());
        ranking.retain(|&machine| !self.is_out(machine) && self.slow_for[machine] > 0);
        ranking.truncate(places);
        let is_due = self.out_for.contains(&1) || ranking.iter().any(|&it| self.slow_for[it] >= SLOW_PERIODS);
        if !is_due || self.quiet_for > 0 {
            return false;
        }
        // Those that have only begun to look slow go too, or each would cause a repartition of its own.
        self.out_for.iter_mut().filter(|periods| **periods == 1).for_each(|periods| *periods = 0);
        ranking.into_iter().for_each(|machine| self.out_for[machine] = PROBATION_PERIODS);
        (self.quiet_for, self.next_quiet) = (self.next_quiet, PROBATION_PERIODS.min(2 * self.next_quiet));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn capacity(slow: &[usize]) -> Capacity {
        let machines = (0..12).map(|machine| if slow.contains(&machine) { 1.0 } else { 2.0 }).collect();
        Capacity { workers: Vec::new(), machines, crowded: 12 }
    }

    fn changes(slow_machines: &mut SlowMachineFilter, slow: &[usize], periods: u32) -> usize {
        (0..periods).filter(|_| slow_machines.review(&capacity(slow))).count()
    }

    #[test]
    fn a_passing_slowness_changes_nothing() {
        let mut slow_machines = SlowMachineFilter::new(12);
        assert_eq!(
            changes(&mut slow_machines, &[3], SLOW_PERIODS - 1) + changes(&mut slow_machines, &[], 50),
            0
        );
    }

    #[test]
    fn few_sit_out_and_they_come_back() {
        let mut slow_machines = SlowMachineFilter::new(12);
        assert_eq!(changes(&mut slow_machines, &[3, 5, 7], 50), 1);
        assert_eq!((0..12).filter(|&machine| slow_machines.is_out(machine)).count(), 2);
        assert_eq!(changes(&mut slow_machines, &[], PROBATION_PERIODS), 1);
        assert!(!(0..12).any(|machine| slow_machines.is_out(machine)));
    }
}
