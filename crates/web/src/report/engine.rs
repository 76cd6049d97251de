//! The timeline, boiled down to what a few charts can show.

use std::collections::BTreeMap;

use serde::Serialize;
use tidewarp_results::TimelineRow;

const MOST_POINTS: usize = 120;

#[derive(Serialize)]
pub struct Engine {
    points: Vec<Point>,
    /// Of the last epoch, since a failure renumbers the machines.
    machines: Vec<Work>,
    epochs: usize,
}

/// The time since the previous point.
#[derive(Default, Serialize)]
struct Point {
    wall_ms: u64,
    gvt: u64,
    #[serde(flatten)]
    work: Work,
    /// Time spent on work that was committed: by the busiest worker of each measurement, and by the average one.
    busiest_ns: u64,
    mean_ns: u64,
    largest_rss_bytes: u64,
}

#[derive(Default, Serialize)]
struct Work {
    committed: u64,
    undone: u64,
}

impl Engine {
    /// The rows of one measurement must be together.
    pub fn of(timeline: &[TimelineRow]) -> Self {
        let mut measurements: Vec<_> = timeline.chunk_by(|one, next| one.wall_ms == next.wall_ms).collect();
        measurements.sort_by_key(|rows| rows[0].wall_ms);
        let points =
            measurements.chunks(measurements.len().div_ceil(MOST_POINTS).max(1)).map(Point::of).collect();
        let epochs: Vec<_> = timeline.chunk_by(|one, next| one.epoch == next.epoch).collect();
        let mut machines = BTreeMap::<u64, Work>::new();
        for row in epochs.last().copied().unwrap_or_default() {
            machines.entry(row.machine).or_default().add(row);
        }
        Self { points, machines: machines.into_values().collect(), epochs: epochs.len() }
    }
}

impl Point {
    fn of(measurements: &[&[TimelineRow]]) -> Self {
        let mut point = Self::default();
        for rows in measurements {
            let busy_ns = || rows.iter().map(|row| row.committed_ns);
            point.busiest_ns += busy_ns().max().unwrap_or(0);
            point.mean_ns += busy_ns().sum::<u64>() / rows.len() as u64;
            for row in *rows {
                (point.wall_ms, point.gvt) = (row.wall_ms, row.gvt);
                point.work.add(row);
                point.largest_rss_bytes = point.largest_rss_bytes.max(row.rss_bytes);
            }
        }
        point
    }
}

impl Work {
    fn add(&mut self, row: &TimelineRow) {
        self.committed += row.events_committed;
        self.undone += row.events_undone;
    }
}
