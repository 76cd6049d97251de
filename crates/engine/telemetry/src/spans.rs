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

/// The part of these workers' working time that is left if, at each moment, no more of them count than there are cores.
pub fn share_within_cores<'a>(logs: impl Iterator<Item = &'a SpanLog>, cores: u32) -> f64 {
    let working =
        logs.flat_map(SpanLog::timed).filter(|(.., activity)| matches!(activity, Activity::Working { .. }));
    let mut changes: Vec<(u64, i64)> = working.flat_map(|(start, end, _)| [(start, 1), (end, -1)]).collect();
    changes.sort_unstable();
    let (mut workers, mut all, mut within) = (0, 0.0, 0.0);
    for pair in changes.windows(2) {
        workers += pair[0].1;
        let time = (pair[1].0 - pair[0].0) as f64;
        (all, within) = (all + time * workers as f64, within + time * workers.min(cores.into()) as f64);
    }
    if all > 0.0 { within / all } else { 1.0 }
}
