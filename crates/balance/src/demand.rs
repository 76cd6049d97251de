//! What each tile costs for each unit of virtual time.
//!
//! This is events for each tick, times the cost of one. The count is exact and follows the hot spots, so it
//! is averaged briefly. The timing is noisy and changes slowly, so it is averaged for longer.

use crate::{Metric, WorkerLoad};

/// The weight that the past keeps at each report.
const COUNT_MEMORY: f64 = 0.5;
const TIMING_MEMORY: f64 = 0.9;

/// The ratio of two sums in which the past fades.
#[derive(Clone, Copy, Default)]
struct Ratio {
    numerator: f64,
    denominator: f64,
}

impl Ratio {
    fn add(&mut self, numerator: f64, denominator: f64, memory: f64) {
        // While GVT stands still, or a tile is idle, there is nothing new to weigh the past against.
        let memory = if denominator == 0.0 { 1.0 } else { memory };
        self.numerator = self.numerator * memory + numerator;
        self.denominator = self.denominator * memory + denominator;
    }

    fn value(&self) -> f64 {
        if self.denominator > 0.0 { self.numerator / self.denominator } else { 0.0 }
    }
}

#[derive(Clone, Copy, Default)]
struct History {
    events_per_tick: Ratio,
    ns_per_event: Ratio,
}

impl History {
    fn ns_per_tick(&self) -> f64 {
        self.events_per_tick.value() * self.ns_per_event.value()
    }
}

/// Estimates demand, in nanoseconds of a core of average speed.
pub struct DemandMeter {
    metric: Metric,
    histories: Vec<History>,
}

impl DemandMeter {
    pub fn new(tiles: usize, metric: Metric) -> Self {
        Self { metric, histories: vec![History::default(); tiles] }
    }

    /// Takes in a report from a machine of this speed. Gives the factor by which its tiles' demand changed.
    pub fn absorb(&mut self, load: &WorkerLoad, speed: f64) -> Option<f64> {
        let (mut before, mut after) = (0.0, 0.0);
        for tile in &load.tiles {
            // This is the whole difference between the two metrics.
            let (events, ns) = match self.metric {
                Metric::CpuTime => (tile.executed_events, tile.executed_ns),
                _ => (tile.committed_events, tile.committed_ns),
            };
            let history = &mut self.histories[tile.tile as usize];
            before += history.ns_per_tick();
            history.events_per_tick.add(events as f64, load.virtual_span as f64, COUNT_MEMORY);
            history.ns_per_event.add(ns as f64 * speed, events as f64, TIMING_MEMORY);
            after += history.ns_per_tick();
        }
        (before > 0.0).then(|| after / before)
    }

    /// What each tile will cost over a span of virtual time.
    pub fn over(&self, virtual_span: f64) -> Vec<f64> {
        self.histories.iter().map(|history| history.ns_per_tick() * virtual_span).collect()
    }
}
