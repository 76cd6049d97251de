//! Periods in which links are narrowed or closed.

use std::ops::Range;

use tidewarp_model::{ScenarioError, Setting, Time, format_clock};

/// For `from <= time < to`, a link's flow capacity is multiplied by `capacity`. Zero closes both its ends.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Incident {
    pub from: Time,
    pub to: Time,
    pub capacity: f64,
}

impl Incident {
    /// Reads `from`, `to` and `capacity` from one `[[incident]]`. The network reads where it applies.
    pub fn read(table: &Setting) -> Result<Self, ScenarioError> {
        let (from, to) = (table.get("from").clock()?, table.get("to").clock()?);
        if to <= from {
            return Err(table.get("to").error(format!("expected a time after from, {}", format_clock(from))));
        }
        Ok(Self { from, to, capacity: table.get("capacity").number(0.0..=10.0)? })
    }
}

/// A circle on the map: its centre as fractions of the width and height, its radius as one of the width.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Circle {
    pub x: f64,
    pub y: f64,
    pub radius: f64,
}

impl Circle {
    /// Reads `x`, `y` and `radius`.
    pub fn read(table: &Setting) -> Result<Self, ScenarioError> {
        let (x, y) = (table.get("x").number(0.0..=1.0)?, table.get("y").number(0.0..=1.0)?);
        Ok(Self { x, y, radius: table.get("radius").number(0.0..=1000.0)? })
    }

    /// Whether a point is inside, measured from the south-west corner of a map of this width and height.
    pub fn contains(&self, [x, y]: [f64; 2], [width, height]: [f64; 2]) -> bool {
        let (east, north, radius) = (x - self.x * width, y - self.y * height, self.radius * width);
        east * east + north * north <= radius * radius
    }
}

/// The factor on capacity at `time`, and when it next changes.
pub fn capacity_at(incidents: &[Incident], time: Time) -> (f64, Time) {
    incidents.iter().fold((1.0, Time::MAX), |(factor, until), incident| {
        if time < incident.from {
            (factor, until.min(incident.from))
        } else if time < incident.to {
            (factor * incident.capacity, until.min(incident.to))
        } else {
            (factor, until)
        }
    })
}

pub(crate) fn time_shut(incidents: &[Incident], mut span: Range<Time>) -> Time {
    let mut shut_ms = 0;
    while !span.is_empty() {
        let (capacity, until) = capacity_at(incidents, span.start);
        shut_ms += if capacity == 0.0 { until.min(span.end) - span.start } else { 0 };
        span.start = until;
    }
    shut_ms
}

/// The first moment from `time` on at which the link is not closed.
#[inline(always)]
pub(crate) fn next_opening(incidents: &[Incident], time: Time) -> Time {
    if incidents.is_empty() { time } else { next_opening_despite(incidents, time) }
}

#[cold]
fn next_opening_despite(incidents: &[Incident], mut time: Time) -> Time {
    loop {
        match capacity_at(incidents, time) {
            (0.0, until) => time = until,
            _ => return time,
        }
    }
}
