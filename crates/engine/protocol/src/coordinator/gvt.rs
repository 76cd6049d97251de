//! Global virtual time, from reports that were not taken at the same moment.
//!
//! This is Mattern's counting with a new colour for every round, so nobody waits for a colour to drain. Until all
//! the frames of a colour are known to have arrived, the earliest of their send times stays in the minimum.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_model::Time;

use crate::Report;

pub struct Gvt {
    pub time: Time,
    undrained: BTreeMap<u64, Colour>,
}

#[derive(Default)]
struct Colour {
    received: u64,
    /// Known one round after the colour's own.
    sent: Option<Sent>,
}

struct Sent {
    frames: u64,
    earliest: Time,
    reported_at: Duration,
}

impl Gvt {
    pub fn new(time: Time) -> Self {
        Self { time, undrained: BTreeMap::new() }
    }

    /// Takes the sum of every worker's report for the next round.
    pub fn advance(&mut self, now: Duration, report: &Report) {
        let sent = Sent { frames: report.sent, earliest: report.earliest_sent, reported_at: now };
        self.undrained.entry(report.round - 1).or_default().sent = Some(sent);
        for &(colour, frames) in &report.received {
            self.undrained.entry(colour).or_default().received += frames;
        }
        self.undrained
            .retain(|_, colour| colour.sent.as_ref().is_none_or(|sent| sent.frames != colour.received));
        // Frames of the present colour were sent after their senders' reports, by work that those cover.
        let in_flight = self.sent().map(|sent| sent.earliest);
        self.time = self.time.max(in_flight.fold(report.earliest, Time::min));
    }

    /// Since when some frame has been known to be on its way.
    pub fn in_flight_since(&self) -> Option<Duration> {
        self.sent().map(|sent| sent.reported_at).min()
    }

    fn sent(&self) -> impl Iterator<Item = &Sent> {
        self.undrained.values().flat_map(|colour| &colour.sent)
    }
}
