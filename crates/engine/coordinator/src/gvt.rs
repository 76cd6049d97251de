//! Global virtual time, from reports that were not taken at the same moment.
//!
//! This is Mattern's counting with a new colour for every round, so nobody waits for a colour to drain. Until all
//! the frames of a colour are known to have arrived, the earliest of their send times stays in the minimum.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_messages::Report;
use tidewarp_model::Time;

pub struct Gvt {
    pub time: Time,
    undrained: BTreeMap<u64, Colour>,
    awaited_since: Option<Duration>,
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
}

impl Gvt {
    pub fn new(time: Time) -> Self {
        Self { time, undrained: BTreeMap::new(), awaited_since: None }
    }

    /// Takes the sum of every worker's report for the next round.
    pub fn advance(&mut self, now: Duration, report: &Report) {
        let oldest = self.oldest();
        let sent = Sent { frames: report.sent, earliest: report.earliest_sent };
        self.undrained.entry(report.round - 1).or_default().sent = Some(sent);
        for &(colour, frames) in &report.received {
            self.undrained.entry(colour).or_default().received += frames;
        }
        self.undrained
            .retain(|_, colour| colour.sent.as_ref().is_none_or(|sent| sent.frames != colour.received));
        if self.oldest() != oldest {
            self.awaited_since = self.oldest().map(|_| now);
        }
        // Frames of the present colour were sent after their senders' reports, by work that those cover.
        let in_flight = self.undrained.values().flat_map(|colour| &colour.sent).map(|sent| sent.earliest);
        self.time = self.time.max(in_flight.fold(report.earliest, Time::min));
    }

    /// Since when none of the oldest frames in flight has arrived. Behind a backlog, a frame may take much longer.
    pub fn awaited_since(&self) -> Option<Duration> {
        self.awaited_since
    }

    /// The oldest colour that is known to be in flight, and how many of its frames have arrived.
    fn oldest(&self) -> Option<(u64, u64)> {
        let (&round, colour) = self.undrained.first_key_value()?;
        colour.sent.as_ref().map(|_| (round, colour.received))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_that_drains_is_no_stall_but_a_lost_frame_is() {
        let mut gvt = Gvt::new(0);
        // A round each second: the frames sent in the colour before, those received by colour, and when the wait began.
        let rounds = [
            (0, vec![], None),
            (2, vec![], Some(2)),
            (2, vec![], Some(2)),
            (2, vec![(1, 1)], Some(4)),
            (0, vec![(1, 1)], Some(5)),
            (0, vec![(2, 1)], Some(6)),
            (0, vec![(3, 1)], Some(6)),
            (1, vec![(3, 1), (7, 1)], Some(6)),
            (0, vec![(2, 1)], None),
        ];
        for (round, (sent, received, since)) in (1..).zip(rounds) {
            gvt.advance(Duration::from_secs(round), &Report { sent, received, ..Report::empty(round) });
            assert_eq!(gvt.awaited_since(), since.map(Duration::from_secs), "in round {round}");
        }
    }
}
