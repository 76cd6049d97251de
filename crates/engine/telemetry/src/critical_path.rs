//! What a run waited for: the chain of spans that leads to the worker which is furthest behind.
//!
//! What the average worker waits for says nothing of the cause. So the path is followed backwards: through a worker's own
//! spans while it was busy, and over to whoever released it wherever it had waited.

use std::cell::OnceCell;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::Cause;
use tidewarp_model::{Time, WorkerId};

use crate::{Activity, SpanLog};

/// Workers that all wait for each other's frames are waiting for the network. This many in a row are taken to show that.
const LONGEST_CHAIN_OF_WAITS: u32 = 32;

/// A stretch of the path. The network's is charged to the sender, and GVT's to whoever was furthest behind.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Leg {
    pub worker: WorkerId,
    pub cause: Cause,
    pub start_us: u64,
    pub end_us: u64,
}

type TimedSpan = (u64, u64, Activity);

struct Walk<'a> {
    /// By worker. The path meets few of them, so their spans are timed only when it does.
    logs: Vec<(&'a SpanLog, OnceCell<Vec<TimedSpan>>)>,
    since_us: u64,
    legs: Vec<Leg>,
}

/// Gives the legs from the end of `last`'s log back to `since_us`, or as far as the logs go. `logs` is by worker, and
/// `round_us` is how long GVT takes to show what a worker has done.
pub fn critical_path(logs: &[&SpanLog], last: WorkerId, since_us: u64, round_us: u64) -> Vec<Leg> {
    let logs = logs.iter().map(|&log| (log, OnceCell::new())).collect();
    let mut walk = Walk { logs, since_us, legs: Vec::new() };
    let (mut worker, mut waits_in_a_row) = (last, 0);
    let mut time = walk.spans(worker).last().map_or(0, |&(_, end, _)| end);
    while time > since_us
        && let Some((start, end, activity)) = walk.span_before(worker, time)
    {
        let (next, earlier, cause) = match activity {
            // Another worker's clock, or its report, may be a little ahead of this one's last span.
            _ if end < time => (worker, end, Cause::Network),
            Activity::Working { cpu_us, .. } => {
                let share = f64::from(cpu_us) / (end - start) as f64;
                time = walk.add(
                    worker,
                    Cause::Work,
                    time - ((time - start) as f64 * share.min(1.0)) as u64,
                    time,
                );
                (worker, start, Cause::Core)
            }
            Activity::Saving => (worker, start, Cause::Saving),
            Activity::Moving => (worker, start, Cause::Moving),
            Activity::AwaitingNeighbour { .. } if waits_in_a_row > LONGEST_CHAIN_OF_WAITS => {
                (worker, start, Cause::Network)
            }
            Activity::AwaitingNeighbour { worker: neighbour, sent_us } => {
                (neighbour, sent_us.unwrap_or(time).min(time), Cause::Network)
            }
            Activity::AwaitingGvt if time <= start + round_us => (worker, start, Cause::Gvt),
            Activity::AwaitingGvt => {
                let polled = time - round_us.max(1);
                (walk.furthest_behind(polled).unwrap_or(worker), polled, Cause::Gvt)
            }
        };
        let is_stuck = earlier == time && matches!(activity, Activity::AwaitingNeighbour { .. });
        waits_in_a_row = if is_stuck { waits_in_a_row + 1 } else { 0 };
        (worker, time) = (next, walk.add(next, cause, earlier, time));
    }
    walk.legs
}

impl Walk<'_> {
    fn spans(&self, worker: WorkerId) -> &[TimedSpan] {
        let Some((log, timed)) = self.logs.get(worker as usize) else { return &[] };
        timed.get_or_init(|| log.timed().collect())
    }

    /// The last to begin before that time.
    fn span_before(&self, worker: WorkerId, time: u64) -> Option<TimedSpan> {
        let spans = self.spans(worker);
        spans[..spans.partition_point(|&(start, ..)| start < time)].last().copied()
    }

    fn furthest_behind(&self, time: u64) -> Option<WorkerId> {
        let clock_at =
            |worker: WorkerId| -> Option<Time> {
                let spans = self.spans(worker);
                let mut over = spans[..spans.partition_point(|&(_, end, _)| end <= time)].iter().rev();
                over.find_map(|(.., activity)| {
                    if let Activity::Working { clock, .. } = *activity { Some(clock) } else { None }
                })
            };
        let clocks = (0..self.logs.len() as WorkerId).filter_map(|worker| Some((clock_at(worker)?, worker)));
        clocks.min().map(|(_, worker)| worker)
    }

    /// Gives the leg's start.
    fn add(&mut self, worker: WorkerId, cause: Cause, start_us: u64, end_us: u64) -> u64 {
        let leg = Leg { worker, cause, start_us: start_us.max(self.since_us), end_us };
        self.legs.extend((leg.start_us < end_us && (worker as usize) < self.logs.len()).then_some(leg));
        start_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Span;

    fn log(spans: &[(u32, Activity)]) -> SpanLog {
        SpanLog {
            start_us: 0,
            spans: spans.iter().map(|&(length_us, activity)| Span { length_us, activity }).collect(),
        }
    }

    fn path(logs: &[SpanLog]) -> Vec<(WorkerId, Cause, u64)> {
        let legs = critical_path(&logs.iter().collect::<Vec<_>>(), 0, 0, 10);
        legs.iter().rev().map(|leg| (leg.worker, leg.cause, leg.end_us - leg.start_us)).collect()
    }

    fn awaiting(worker: WorkerId, sent_us: Option<u64>) -> Activity {
        Activity::AwaitingNeighbour { worker, sent_us }
    }

    #[test]
    fn a_wait_is_charged_to_whoever_ended_it() {
        let working = |cpu_us| Activity::Working { cpu_us, clock: 0 };
        let logs = [
            log(&[(10, working(10)), (85, awaiting(1, Some(90))), (5, working(5))]),
            log(&[(30, Activity::Saving), (60, working(20)), (10, awaiting(0, None))]),
        ];
        use Cause::*;
        assert_eq!(
            path(&logs),
            [(1, Saving, 30), (1, Core, 40), (1, Work, 20), (1, Network, 5), (0, Work, 5)]
        );
    }

    #[test]
    fn a_wait_for_gvt_leads_to_the_worker_that_was_furthest_behind() {
        let working = |length, clock| (length, Activity::Working { cpu_us: length, clock });
        let logs = [
            log(&[working(10, 900), (90, Activity::AwaitingGvt)]),
            log(&[working(50, 800), working(50, 850)]),
            log(&[working(20, 100), (80, Activity::Moving)]),
        ];
        assert_eq!(path(&logs), [(2, Cause::Work, 20), (2, Cause::Moving, 70), (2, Cause::Gvt, 10)]);
    }

    #[test]
    fn workers_that_await_each_other_await_the_network() {
        let logs = [log(&[(100, awaiting(1, None))]), log(&[(100, awaiting(0, None))])];
        assert!(matches!(path(&logs)[..], [(_, Cause::Network, 100)]));
    }
}
