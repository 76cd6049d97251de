//! When the next checkpoint is due.
//!
//! Rows cost the same however often they are saved, so only the state's cost decides. It is known by how long the
//! workers take to copy it out. Sending and writing it take their machines about as long again.
//!
//! The user waits for whatever is left to save when the last event has run. So where checkpoints are cheap, one is aimed
//! to be over just before then: it leaves few rows for the closing cut, and does not keep that waiting.

use std::time::Duration;

use tidewarp_messages::timing::{FIRST_CUT_AFTER_FAILURE, LONGEST_CUT_INTERVAL, SHORTEST_CUT_INTERVAL};
use tidewarp_model::Time;

/// Workers spend at most one part in this many on copying out their state.
const INTERVAL_PER_COST: u32 = 30;
/// Past this, one more cut costs about as much time as it could save at the end.
const LONGEST_CHEAP_INTERVAL: Duration = Duration::from_secs(5);
/// The end is foreseen from how far GVT has come in this time.
const FORECAST_INTERVAL: Duration = Duration::from_millis(80);

pub struct CutSchedule {
    policy: Policy,
    interval: Duration,
    last_cut: Duration,
    /// From the last cut to its publication.
    saving_took: Duration,
    forecast: Forecast,
}

enum Policy {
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
            policy: fixed.map_or(Policy::Adaptive { last_cost: Duration::MAX }, Policy::Fixed),
            interval: if follows_failure { first.min(FIRST_CUT_AFTER_FAILURE) } else { first },
            last_cut: now,
            saving_took: Duration::ZERO,
            forecast: Forecast { made_at: now, left: 0, end: Duration::MAX },
        }
    }

    /// `left` is the virtual time between GVT and the end.
    pub fn is_due(&mut self, now: Duration, left: Time) -> bool {
        let (to_the_end, since, saving) =
            (self.forecast.time_left(now, left), now - self.last_cut, self.saving_took);
        let is_cheap =
            matches!(self.policy, Policy::Adaptive { .. }) && self.interval <= LONGEST_CHEAP_INTERVAL;
        if is_cheap && to_the_end < saving {
            since >= self.interval + saving
        } else if is_cheap && to_the_end < 2 * saving {
            since >= self.interval.min(2 * saving)
        } else {
            since >= self.interval
        }
    }

    pub fn note_cut(&mut self, now: Duration) {
        self.last_cut = now;
    }

    /// `cost` is how long a worker took over the last cut.
    pub fn note_cost(&mut self, cost: Duration) {
        self.interval = match &mut self.policy {
            Policy::Fixed(interval) => *interval,
            Policy::Adaptive { last_cost } => {
                let cost = cost.min(std::mem::replace(last_cost, cost));
                cost.saturating_mul(INTERVAL_PER_COST).clamp(SHORTEST_CUT_INTERVAL, LONGEST_CUT_INTERVAL)
            }
        };
    }

    pub fn note_published(&mut self, now: Duration) {
        self.saving_took = now - self.last_cut;
    }
}

struct Forecast {
    made_at: Duration,
    /// The virtual time that was then left.
    left: Time,
    end: Duration,
}

impl Forecast {
    fn time_left(&mut self, now: Duration, left: Time) -> Duration {
        let elapsed = now - self.made_at;
        if elapsed >= FORECAST_INTERVAL {
            let seconds = elapsed.as_secs_f64() * left as f64 / self.left.saturating_sub(left) as f64;
            let end = now.saturating_add(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX));
            *self = Self { made_at: now, left, end };
        }
        self.end.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the cuts fall in a run that goes at an even pace, if they cost this much in turn. All are milliseconds.
    fn cuts(fixed: Option<u64>, length: u64, saving: u64, costs: &[u64]) -> Vec<u64> {
        let ms = Duration::from_millis;
        let (mut schedule, mut cuts) = (CutSchedule::new(ms(0), fixed.map(ms), false), Vec::new());
        for now in 0..length {
            let published_at = cuts.last().map_or(0, |cut| cut + saving);
            if schedule.is_due(ms(now), length - now) && now >= published_at {
                schedule.note_cut(ms(now));
                schedule.note_cost(ms(costs[cuts.len() % costs.len()]));
                schedule.note_published(ms(now + saving));
                cuts.push(now);
            }
        }
        cuts
    }

    #[test]
    fn the_interval_follows_the_cost_but_not_one_pause() {
        assert_eq!(
            cuts(None, 30_000, 1, &[3, 9000, 3, 500, 500]),
            [1000, 2000, 3000, 4000, 5000, 20_000, 21_000, 22_000, 23_000, 24_000]
        );
        assert_eq!(cuts(None, 100_000, 1, &[9000]), [1000, 61_000]);
        assert_eq!(cuts(Some(2000), 7000, 1, &[3, 9000]), [2000, 4000, 6000]);
    }

    #[test]
    fn the_last_cheap_checkpoint_is_over_just_before_the_end() {
        for length in (3000..4000).step_by(37) {
            let before_the_end = length - cuts(None, length, 200, &[3]).last().unwrap();
            assert!((199..=601).contains(&before_the_end), "{before_the_end} ms of {length}");
        }
    }
}
