//! When the next checkpoint is due.
//!
//! Rows cost the same however often they are saved, so only the state's cost and the rate of failures decide. The
//! run's [`Outlook`] weighs those.
//!
//! The user waits for whatever is left to save when the last event has run. So where checkpoints are cheap, one is aimed
//! to be over just before then: it leaves few rows for the closing cut, and does not keep that waiting.

use std::time::Duration;

use tidewarp_messages::timing::FIRST_CUT_AFTER_FAILURE;
use tidewarp_model::Time;

use super::outlook::Outlook;

/// Past this, one more cut costs about as much time as it could save at the end.
const LONGEST_CHEAP_INTERVAL: Duration = Duration::from_secs(5);
/// The end is foreseen from how far GVT has come in this time.
const FORECAST_INTERVAL: Duration = Duration::from_millis(80);

pub struct CutSchedule {
    fixed: Option<Duration>,
    has_cut: bool,
    interval: Duration,
    last_cut: Duration,
    /// From the last cut to its publication.
    saving_took: Duration,
    forecast: Forecast,
}

impl CutSchedule {
    /// `first` is the time to the first cut, unless the interval is `fixed`.
    pub fn new(now: Duration, fixed: Option<Duration>, follows_failure: bool, first: Duration) -> Self {
        let longest = if follows_failure { FIRST_CUT_AFTER_FAILURE } else { Duration::MAX };
        Self {
            fixed,
            has_cut: false,
            interval: fixed.map_or(first, |fixed| fixed.min(longest)),
            last_cut: now,
            saving_took: Duration::ZERO,
            forecast: Forecast { made_at: now, ..Forecast::default() },
        }
    }

    /// `left` is the virtual time between GVT and the end.
    pub fn is_due(&mut self, now: Duration, left: Time) -> bool {
        let (to_the_end, since, saving) =
            (self.forecast.time_left(now, left, FORECAST_INTERVAL), now - self.last_cut, self.saving_took);
        let is_cheap = self.fixed.is_none() && self.interval <= LONGEST_CHEAP_INTERVAL;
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
    pub fn note_cost(&mut self, now: Duration, cost: Duration, outlook: &mut Outlook) {
        outlook.note_cut_cost(cost);
        (self.interval, self.has_cut) = (self.fixed.unwrap_or(outlook.cut_interval(now)), true);
    }

    pub fn note_published(&mut self, now: Duration, outlook: &mut Outlook) {
        self.saving_took = now - self.last_cut;
        if self.has_cut {
            outlook.note_checkpoint(now, self.last_cut);
        }
    }
}

pub struct Forecast {
    made_at: Duration,
    /// The virtual time that was then left.
    left: Time,
    end: Duration,
}

impl Default for Forecast {
    fn default() -> Self {
        Self { made_at: Duration::ZERO, left: 0, end: Duration::MAX }
    }
}

impl Forecast {
    /// From how far GVT has come in the last `interval`.
    pub fn time_left(&mut self, now: Duration, left: Time, interval: Duration) -> Duration {
        let elapsed = now - self.made_at;
        if elapsed >= interval {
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
        let (outlook, mut cuts) = (&mut Outlook::default(), Vec::new());
        let mut schedule =
            CutSchedule::new(ms(0), fixed.map(ms), false, outlook.note_epoch(ms(0), false, &[]));
        for now in 0..length {
            let published_at = cuts.last().map_or(0, |cut| cut + saving);
            if schedule.is_due(ms(now), length - now) && now >= published_at {
                schedule.note_cut(ms(now));
                schedule.note_cost(ms(now), ms(costs[cuts.len() % costs.len()]), outlook);
                schedule.note_published(ms(now + saving), outlook);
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
