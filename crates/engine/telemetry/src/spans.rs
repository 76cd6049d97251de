//! How each worker spent its time. All times are microseconds since submission, by the coordinator's clock.

use serde::{Deserialize, Serialize};
use tidewarp_model::{Time, WorkerId};

/// A worker's latest spans, each beginning where the last one ends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpanLog {
    pub start_us: u64,
    pub spans: Vec<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub length_us: u32,
    pub activity: Activity,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Activity {
    /// It had a core for `cpu_us`, and waited for one for the rest. `clock` is the virtual time that it had then reached.
    Working {
        cpu_us: u32,
        clock: Time,
    },
    Saving,
    Moving,
    /// `sent_us` is when the neighbour sent the frame that ended the wait, if one did.
    AwaitingNeighbour {
        worker: WorkerId,
        sent_us: Option<u64>,
    },
    AwaitingGvt,
}

impl SpanLog {
    /// Each span's start, its end and its activity.
    pub fn timed(&self) -> impl Iterator<Item = (u64, u64, Activity)> {
        self.spans.iter().scan(self.start_us, |time, span| {
            let start = std::mem::replace(time, time.saturating_add(span.length_us.into()));
            Some((start, *time, span.activity))
        })
    }
}
