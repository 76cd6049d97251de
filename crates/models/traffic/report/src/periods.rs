//! A run's span, cut into equal periods.

use std::ops::Range;

use serde::Serialize;
use tidewarp_model::Time;

const MINUTE_MS: Time = 60_000;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Periods {
    pub start: Time,
    pub end: Time,
    pub length: Time,
    pub count: usize,
}

impl Periods {
    /// At most so many periods, each a whole number of bins.
    pub fn of_bins(span: Range<Time>, bin_ms: Time, most: usize) -> Self {
        let duration = span.end - span.start;
        let length = bin_ms * duration.div_ceil(bin_ms).div_ceil(most as Time);
        Self { start: span.start, end: span.end, length, count: duration.div_ceil(length) as usize }
    }

    /// At most so many periods, of a length that reads well on a clock.
    pub fn round(span: Range<Time>, most: usize) -> Self {
        let lengths = [1000, 10_000, MINUTE_MS, 2 * MINUTE_MS, 5 * MINUTE_MS, 10 * MINUTE_MS];
        let fitting = lengths.into_iter().find(|length| span.end - span.start <= length * most as Time);
        Self::of_bins(span, fitting.unwrap_or(15 * MINUTE_MS), most)
    }

    /// A time outside the span counts in the nearest period.
    pub fn containing(&self, time: Time) -> usize {
        ((time.saturating_sub(self.start) / self.length) as usize).min(self.count - 1)
    }
}
