//! Tells what holds things up most of the time from what does so now and then.

use std::time::Duration;

use crate::timing::{GREATEST_DEBT, LEAST_HOLD_UP};

/// A machine that holds things up for less than this share of the time runs up no debt.
const FORGIVEN: f32 = 0.4;

#[derive(Default)]
pub struct Debt {
    owed: Duration,
    at: Duration,
}

impl Debt {
    /// Notes a hold-up that has just ended. If that is one too many, it says so and starts afresh.
    pub fn add(&mut self, now: Duration, hold_up: Duration) -> bool {
        if hold_up < LEAST_HOLD_UP {
            return false;
        }
        let passed = now - std::mem::replace(&mut self.at, now);
        let before = self.owed.saturating_sub(passed.saturating_sub(hold_up).mul_f32(FORGIVEN));
        self.owed = before + hold_up.mul_f32(1.0 - FORGIVEN);
        let is_too_much = self.owed >= GREATEST_DEBT;
        if is_too_much {
            self.owed = Duration::ZERO;
        }
        is_too_much
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When hold-ups of this many milliseconds, one in each period, first become too much.
    fn too_much_at(hold_up: u64, period: u64) -> Option<u64> {
        let (mut debt, ms) = (Debt::default(), Duration::from_millis);
        (1..1000).map(|count| count * period).find(|&now| debt.add(ms(now), ms(hold_up)))
    }

    #[test]
    fn a_busy_neighbour_is_forgiven_and_starvation_is_not() {
        assert_eq!(too_much_at(60, 200), None);
        assert_eq!(too_much_at(9, 10), None);
        assert_eq!(too_much_at(98, 100), Some(700));
    }
}
