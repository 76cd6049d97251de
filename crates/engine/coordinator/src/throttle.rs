//! The limit that keeps wrong work from multiplying when the user has fixed the pace.
//!
//! A wrong event sends more wrong events, which travel as fast as the anti-messages that chase them. If workers may
//! run many delays apart, the chase never ends. A step that adapts cures that. Where the step or the lead was given,
//! the coordinator instead finds how far past GVT most work survives, and keeps the step and the window within that reach.

use tidewarp_checkpoint::{Pacing, Settings};
use tidewarp_messages::Pace;
use tidewarp_model::{ModelSpec, Time};

/// The reach is halved if more than the first share of events is undone, and grows if less than the second is.
const TOO_MUCH_WASTE_PERCENT: u64 = 50;
const LITTLE_WASTE_PERCENT: u64 = 25;
/// Fewer undone events than this are no sign of anything.
const LEAST_EVIDENCE: u64 = 32;

#[derive(Clone, Copy)]
enum State {
    Off,
    /// The reach doubles in every round, until that first goes wrong.
    Starting(Time),
    Steady(Time),
}

pub struct Throttle {
    state: State,
    /// The events that have been executed and undone since the last verdict.
    evidence: [u64; 2],
}

impl Throttle {
    pub fn new(settings: &Settings, spec: &ModelSpec) -> Self {
        let is_fixed = settings.step.is_some() || settings.lead.is_some();
        let state = if is_fixed && settings.pacing != Pacing::Off {
            State::Starting(spec.typical_delay.max(1))
        } else {
            State::Off
        };
        Self { state, evidence: [0; 2] }
    }

    pub fn limit(&self, pace: Pace) -> Pace {
        let (State::Starting(reach) | State::Steady(reach)) = self.state else { return pace };
        let step = pace.step.min(reach);
        Pace { step, window: (reach / step).min(pace.window.into()) as u32, ..pace }
    }

    /// Takes the counts of a round that this pace answers for, how far GVT advanced in it, and how far past GVT any worker has run.
    /// Only work that commits shows that the reach is safe, however many rounds go by with little undone.
    pub fn observe(&mut self, executed: u64, undone: u64, span: Time, ahead: Time) {
        let [executed, undone] =
            [self.evidence[0].saturating_add(executed), self.evidence[1].saturating_add(undone)];
        self.evidence = [0; 2];
        let exceeds = |percent: u64| undone >= LEAST_EVIDENCE && 100 * undone > percent * executed;
        self.state = match self.state {
            State::Off => State::Off,
            State::Starting(reach) | State::Steady(reach) if exceeds(TOO_MUCH_WASTE_PERCENT) => {
                State::Steady((reach.min(ahead) / 2).max(1))
            }
            state if span == 0 => {
                self.evidence = [executed, undone];
                state
            }
            state if exceeds(LITTLE_WASTE_PERCENT) => state,
            State::Starting(reach) => State::Starting(reach.saturating_mul(2)),
            State::Steady(reach) => State::Steady(reach.saturating_add(reach / 8 + 1)),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pace_is_cut_while_most_work_is_undone_and_then_comes_back() {
        let (given, mut throttle) = (
            Pace { step: 1000, window: 8, slack: 0 },
            Throttle { state: State::Starting(100), evidence: [0; 2] },
        );
        assert_eq!(throttle.limit(given), Pace { step: 100, window: 1, slack: 0 });
        (0..100).for_each(|_| throttle.observe(1000, 100, 1, 8000));
        assert_eq!(throttle.limit(given), given);
        throttle.observe(1000, 600, 1, 8000);
        assert_eq!(throttle.limit(given), Pace { step: 1000, window: 4, slack: 0 });
        (0..100).for_each(|_| throttle.observe(1000, 600, 1, 8000));
        assert_eq!(throttle.limit(given), Pace { step: 1, window: 1, slack: 0 });
        (0..100).for_each(|_| throttle.observe(1000, 100, 1, 1));
        assert_eq!(throttle.limit(given), given);
    }
}
