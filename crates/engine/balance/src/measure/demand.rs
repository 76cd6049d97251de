//! What each tile costs for each unit of virtual time.
//!
//! This is events for each tick, times the cost of one. The count is exact and follows the hot spots, so it
//! is averaged briefly. The timing is noisy and changes slowly, so it is averaged for longer.

use crate::measure::TIMING_MEMORY;
use crate::measure::ratio::Ratio;
use crate::{Metric, WorkerLoad};

/// The weight that a tile's past count of events keeps from one period to the next.
const COUNT_MEMORY: f64 = 0.3;

#[derive(Clone, Copy, Default)]
struct History {
    events_per_tick: Ratio,
    ns_per_event: Ratio,
}

/// Estimates demand, in nanoseconds of a core of the usual speed.
#[derive(Clone)]
pub struct DemandMeter {
    metric: Metric,
    histories: Vec<History>,
}

impl DemandMeter {
    pub fn new(tiles: usize, metric: Metric) -> Self {
        Self { metric, histories: vec![History::default(); tiles] }
    }

    /// Takes in a report from a machine of this speed, and gives the processor time in it that counts.
    pub fn absorb(&mut self, load: &WorkerLoad, speed: f64) -> f64 {
        let mut total_ns = 0.0;
        for tile in &load.tiles {
            // This is the whole difference between the two metrics.
            let (events, ns) = match self.metric {
                Metric::CpuTime => (tile.executed_events, tile.executed_ns),
                _ => (tile.committed_events, tile.committed_ns),
            };
            let history = &mut self.histories[tile.tile as usize];
            history.events_per_tick.add(events as f64, load.virtual_span as f64);
            history.ns_per_event.add(ns as f64 * speed, events as f64);
            total_ns += ns as f64;
        }
        total_ns
    }

    /// Gives what each tile will cost over a span of virtual time, and lets the past fade.
    pub fn end_period(&mut self, virtual_span: f64) -> Vec<f64> {
        let end = |History { events_per_tick, ns_per_event }: &mut History| {
            let ns_per_tick = events_per_tick.value().unwrap_or(0.0) * ns_per_event.value().unwrap_or(0.0);
            events_per_tick.fade(COUNT_MEMORY);
            ns_per_event.fade(TIMING_MEMORY);
            ns_per_tick * virtual_span
        };
        self.histories.iter_mut().map(end).collect()
    }
}
