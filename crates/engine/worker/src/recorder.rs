//! Notes how a worker spends its time, from which the coordinator finds the critical path.

use std::collections::VecDeque;
use std::time::Duration;

use tidewarp_model::Time;
use tidewarp_telemetry::{Activity, Span, SpanLog};

use super::Stamp;

/// All the workers together report about this many spans at most. Where steps are so short that there are more, the path
/// is found for the latest ones, and taken to stand for the rest.
const MOST_SPANS_IN_ALL: usize = 100_000;
const FEWEST_SPANS: usize = 32;
/// How far two machines' clocks may drift apart between polls.
const DRIFT_US: i64 = 1;

pub struct Recorder {
    spans: VecDeque<Span>,
    most_spans: usize,
    /// What the worker has been doing since the last span ended.
    activity: Activity,
    since: Stamp,
    /// From the worker's clock to the coordinator's. The quickest poll so far shows it best.
    offset_us: Option<i64>,
    pub clock: Time,
    /// Spent working since it was last taken, by the clock and on a core.
    pub worked: Stamp,
}

impl Recorder {
    pub fn new(workers: usize) -> Self {
        Self {
            spans: VecDeque::new(),
            most_spans: (MOST_SPANS_IN_ALL / workers).max(FEWEST_SPANS),
            activity: Activity::AwaitingGvt,
            since: Stamp::default(),
            offset_us: None,
            clock: Time::MAX,
            worked: Stamp::default(),
        }
    }

    pub fn note_poll(&mut self, now: Stamp, sent_us: u64) {
        let offset = (sent_us as i64).saturating_sub(now.wall.as_micros() as i64);
        if self.offset_us.is_none() {
            self.since = now;
        }
        self.offset_us =
            Some(self.offset_us.map_or(offset, |known| offset.max(known.saturating_sub(DRIFT_US))));
    }

    /// A time of the worker's, by the coordinator's clock.
    pub fn common_time_us(&self, time: Duration) -> u64 {
        (time.as_micros() as u64).saturating_add_signed(self.offset_us.unwrap_or(0))
    }

    pub fn activity(&self) -> Activity {
        self.activity
    }

    pub fn is_working(&self) -> bool {
        matches!(self.activity, Activity::Working { .. })
    }

    pub fn begin_work(&mut self, now: Stamp) {
        self.begin(Activity::Working { cpu_us: 0, clock: 0 }, now);
    }

    /// Ends the span that was under way.
    pub fn begin(&mut self, next: Activity, now: Stamp) {
        let microseconds = |end: Duration, start: Duration| {
            u32::try_from(end.as_micros().saturating_sub(start.as_micros())).unwrap_or(u32::MAX)
        };
        let now = Stamp { wall: now.wall.max(self.since.wall), cpu: now.cpu.max(self.since.cpu) };
        let activity = match std::mem::replace(&mut self.activity, next) {
            Activity::Working { .. } => {
                self.worked.wall += now.wall - self.since.wall;
                self.worked.cpu += now.cpu - self.since.cpu;
                Activity::Working { cpu_us: microseconds(now.cpu, self.since.cpu), clock: self.clock }
            }
            other => other,
        };
        if self.spans.len() == self.most_spans {
            self.spans.pop_front();
        }
        self.spans.push_back(Span { length_us: microseconds(now.wall, self.since.wall), activity });
        self.since = now;
    }

    pub fn note_release(&mut self, frame_sent_us: u64) {
        if let Activity::AwaitingNeighbour { sent_us, .. } = &mut self.activity {
            *sent_us = Some(frame_sent_us);
        }
    }

    pub fn take_log(&mut self, now: Stamp) -> SpanLog {
        self.begin(self.activity, now);
        let length_us: u64 = self.spans.iter().map(|span| u64::from(span.length_us)).sum();
        let start_us = self.common_time_us(now.wall).saturating_sub(length_us);
        SpanLog { start_us, spans: self.spans.drain(..).collect() }
    }
}
