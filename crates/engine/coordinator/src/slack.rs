//! Lengthens the lead while machines keep pausing.
//!
//! With a short lead every pause stops the whole run. With one that outlasts a pause, the run goes at the pace of the
//! machine that pauses most. That suits only a model in which little is undone, so the waste limits it.

use std::time::Duration;

use tidewarp_checkpoint::Counters;
use tidewarp_messages::timing::{LONGEST_HARMLESS_LATENESS, SILENCE_MEMORY};

/// A round that takes this long was held up by a pause.
const LEAST_PAUSE: Duration = Duration::from_millis(250);
/// The lead covers this many pauses, since a machine may be behind already when its next begins.
const PAUSES_COVERED: f64 = 1.5;
/// Of the executed events. It is less than the step is allowed, so the slack gives way before the step does.
const GREATEST_WASTE: f64 = 0.015;
/// So many undone events are added to those that were seen, so that a few lucky steps prove nothing.
const DOUBT: f64 = 100.0;
const MOST_STEPS: f64 = 128.0;

#[derive(Clone, Copy, Default)]
pub struct Slack {
    /// The longest of late, and when the last was.
    pause: Duration,
    paused_at: Duration,
    steps: f64,
    /// The longest pause that the workers could afford to work through.
    pub reach: Duration,
}

impl Slack {
    pub fn steps(&self) -> u32 {
        self.steps as u32
    }

    /// Takes the length of a round that neither cut nor moved anything.
    pub fn note_round(&mut self, now: Duration, took: Duration) {
        if took >= LEAST_PAUSE {
            (self.pause, self.paused_at) = (self.pause.max(took).min(LONGEST_HARMLESS_LATENESS), now);
        } else if now > self.paused_at + SILENCE_MEMORY {
            self.pause = Duration::ZERO;
        }
    }

    /// Takes how long a worker's step has lately taken, and the work of that time. Waste is taken to grow as the whole lead does.
    pub fn adapt(&mut self, step_ns: f64, lead: f64, work: &Counters) {
        let waste = (work.events_undone as f64 + DOUBT) / work.events_executed as f64;
        let wanted = PAUSES_COVERED * self.pause.as_nanos() as f64 / step_ns.max(1.0);
        let affordable = (lead + self.steps) * (GREATEST_WASTE / waste).clamp(0.5, 8.0);
        self.reach = Duration::from_nanos((affordable.min(MOST_STEPS) * step_ns / PAUSES_COVERED) as u64);
        self.steps = (wanted.min(affordable) - lead).clamp(0.0, MOST_STEPS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With steps of 0.1 s and a lead of 2, so many seconds after a pause of 2 s.
    fn steps(waste_of_a_step: f64, seconds: u64) -> u32 {
        let mut slack = Slack::default();
        slack.note_round(Duration::ZERO, Duration::from_secs(2));
        for second in 0..seconds {
            slack.note_round(Duration::from_secs(second), Duration::from_millis(5));
            let events_undone = (1e6 * waste_of_a_step * (2.0 + slack.steps)) as u64;
            slack.adapt(
                1e8,
                2.0,
                &Counters { events_executed: 1_000_000, events_undone, ..Counters::default() },
            );
        }
        slack.steps()
    }

    #[test]
    fn the_lead_outlasts_a_recent_pause_unless_that_wastes_work() {
        assert_eq!([0.0, 0.002, 0.02].map(|waste| steps(waste, 10)), [28, 5, 0]);
        assert_eq!(steps(0.0, 30), 0);
    }
}
