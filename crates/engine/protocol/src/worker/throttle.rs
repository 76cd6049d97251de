//! The limit that keeps wrong work from multiplying when the user has fixed the pace.
//!
//! A wrong event sends more wrong events, which travel as fast as the anti-messages that chase them. If workers may
//! run many delays apart, the chase never ends. The coordinator cures that by shortening the step, but it may not
//! change a step or a lead that was given. So each worker then also finds how far past GVT its work mostly survives.

use tidewarp_checkpoint::Settings;
use tidewarp_model::{ModelSpec, Time};

/// The reach is halved if more than the first share of events is undone, and grows if less than the second is.
const TOO_MUCH_WASTE_PERCENT: u64 = 50;
const LITTLE_WASTE_PERCENT: u64 = 25;
/// Fewer undone events than this in a round are no sign of anything.
const LEAST_EVIDENCE: u64 = 32;

/// Up to this lead, the coordinator's choice of step is enough to bound the waste.
const USUAL_LEAD: u32 = 3;

#[derive(Clone, Copy)]
enum State {
    /// The coordinator chooses the pace.
    Off,
    /// The reach doubles in every round, until that first goes wrong.
    Starting(Time),
    Steady(Time),
}

pub struct Throttle(State);

impl Throttle {
    pub fn new(settings: &Settings, spec: &ModelSpec) -> Self {
        let is_fixed = settings.step.is_some() || settings.lead.is_some_and(|lead| lead > USUAL_LEAD);
        Self(if is_fixed { State::Starting(spec.typical_delay.max(1)) } else { State::Off })
    }

    /// The horizon that is allowed. It is always past GVT.
    pub fn limit(&self, gvt: Time) -> Time {
        match self.0 {
            State::Off => Time::MAX,
            State::Starting(reach) | State::Steady(reach) => gvt.saturating_add(reach),
        }
    }

    /// Takes the counts of a round, and how far past GVT the worker has run.
    pub fn observe(&mut self, executed: u64, undone: u64, ahead: Time) {
        let exceeds = |percent: u64| undone >= LEAST_EVIDENCE && 100 * undone > percent * executed;
        self.0 = match self.0 {
            State::Off => State::Off,
            State::Starting(reach) | State::Steady(reach) if exceeds(TOO_MUCH_WASTE_PERCENT) => {
                State::Steady((reach.min(ahead) / 2).max(1))
            }
            state if exceeds(LITTLE_WASTE_PERCENT) => state,
            State::Starting(reach) => State::Starting(reach.saturating_mul(2)),
            State::Steady(reach) => State::Steady(reach.saturating_add(reach / 8 + 1)),
        };
    }
}
