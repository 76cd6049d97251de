//! When the next checkpoint is due.
//!
//! Rows cost the same however often they are saved, so only the state's cost decides. It is known by how long the
//! workers take to copy it out. Sending and writing it take their machines about as long again.

use std::time::Duration;

use crate::timing::{FIRST_CUT_AFTER_FAILURE, LONGEST_CUT_INTERVAL, SHORTEST_CUT_INTERVAL};

/// Workers spend at most one part in this many on copying out their state.
const INTERVAL_PER_COST: u32 = 30;

pub struct CutSchedule {
    interval: Interval,
    last_cut: Duration,
    next_cut: Duration,
}

enum Interval {
    Fixed(Duration),
    /// With the cost of the last cut. A worker may have been paused in one, so the lesser of two counts.
    Adaptive {
        last_cost: Duration,
    },
}

impl CutSchedule {
    pub fn new(now: Duration, fixed: Option<Duration>, follows_failure: bool) -> Self {
        let first = fixed.unwrap_or(SHORTEST_CUT_INTERVAL);
        Self {
            interval: fixed.map_or(Interval::Adaptive { last_cost: Duration::MAX }, Interval::Fixed),
            last_cut: now,
            next_cut: now + if follows_failure { first.min(FIRST_CUT_AFTER_FAILURE) } else { first },
        }
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_cut
    }

    pub fn note_cut(&mut self, now: Duration) {
        self.last_cut = now;
    }

    /// `cost` is how long the mean worker took over the last cut.
    pub fn note_cost(&mut self, cost: Duration) {
        let interval = match &mut self.interval {
            Interval::Fixed(interval) => *interval,
            Interval::Adaptive { last_cost } => {
                let cost = cost.min(std::mem::replace(last_cost, cost));
                cost.saturating_mul(INTERVAL_PER_COST).clamp(SHORTEST_CUT_INTERVAL, LONGEST_CUT_INTERVAL)
            }
        };
        self.next_cut = self.last_cut + interval;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wait for each cut, when they cost this many milliseconds in turn.
    fn intervals(fixed: Option<Duration>, costs: &[u64]) -> Vec<Duration> {
        let mut schedule = CutSchedule::new(Duration::ZERO, fixed, false);
        let interval_after = |&cost| {
            let now = schedule.next_cut;
            schedule.note_cut(now);
            schedule.note_cost(Duration::from_millis(cost));
            schedule.next_cut - now
        };
        costs.iter().map(interval_after).collect()
    }

    #[test]
    fn the_interval_follows_the_cost_but_not_one_pause() {
        let (short, long) = (SHORTEST_CUT_INTERVAL, Duration::from_secs(15));
        assert_eq!(intervals(None, &[3, 9000, 3, 500, 500]), [short, short, short, short, long]);
        assert_eq!(intervals(None, &[9000]), [LONGEST_CUT_INTERVAL]);
        assert_eq!(intervals(Some(long), &[3, 9000]), [long, long]);
    }
}
