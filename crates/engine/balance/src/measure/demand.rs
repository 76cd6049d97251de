//! What each tile costs for each unit of virtual time.
//!
//! This is events for each tick, times the cost of one. The count is exact and follows the hot spots, so it
//! is averaged briefly. The timing is noisy and changes slowly, so it is averaged for longer.

use crate::{Metric, WorkerLoad};

/// The weight that the past keeps from one period to the next.
const COUNT_MEMORY: f64 = 0.5;
const TIMING_MEMORY: f64 = 0.9;
/// A tile rolls back often if it executes this many times the usual number of events for each that commits.
const OFTEN_ROLLED_BACK: f64 = 1.1;

/// The ratio of two sums in which the past fades.
#[derive(Clone, Copy, Default)]
struct Ratio {
    numerator: f64,
    denominator: f64,
}

impl Ratio {
    fn add(&mut self, numerator: f64, denominator: f64) {
        self.numerator += numerator;
        self.denominator += denominator;
    }

    fn fade(&mut self, memory: f64) {
        self.numerator *= memory;
        self.denominator *= memory;
    }

    fn value(&self) -> f64 {
        if self.denominator > 0.0 { self.numerator / self.denominator } else { 0.0 }
    }
}

#[derive(Clone, Copy, Default)]
struct History {
    events_per_tick: Ratio,
    ns_per_event: Ratio,
    /// Executed events over committed ones.
    repetition: Ratio,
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

    /// Takes in a report from a machine of this speed, and gives the processor time in it that counts.
    pub fn absorb(&mut self, load: &WorkerLoad, speed: f64) -> u64 {
        let mut total_ns = 0;
        for tile in &load.tiles {
            // This is the whole difference between the two metrics.
            let (events, ns) = match self.metric {
                Metric::CpuTime => (tile.executed_events, tile.executed_ns),
                _ => (tile.committed_events, tile.committed_ns),
            };
            let history = &mut self.histories[tile.tile as usize];
            history.events_per_tick.add(events as f64, load.virtual_span as f64);
            history.ns_per_event.add(ns as f64 * speed, events as f64);
            history.repetition.add(tile.executed_events as f64, tile.committed_events as f64);
            total_ns += ns;
        }
        total_ns
    }

    /// Which tiles roll back far more than most. They depend closely on their neighbours, as in a jam, and a new
    /// border there starts chains of corrections that hold GVT back.
    pub fn tiles_that_roll_back_often(&self) -> Vec<bool> {
        let mut overall = Ratio::default();
        for History { repetition, .. } in &self.histories {
            overall.add(repetition.numerator, repetition.denominator);
        }
        self.histories
            .iter()
            .map(|history| history.repetition.value() > OFTEN_ROLLED_BACK * overall.value())
            .collect()
    }

    /// Gives what each tile will cost over a span of virtual time, and lets the past fade.
    pub fn end_period(&mut self, virtual_span: f64) -> Vec<f64> {
        let end = |History { events_per_tick, ns_per_event, repetition }: &mut History| {
            repetition.fade(TIMING_MEMORY);
            events_per_tick.fade(COUNT_MEMORY);
            ns_per_event.fade(TIMING_MEMORY);
            events_per_tick.value() * ns_per_event.value() * virtual_span
        };
        self.histories.iter_mut().map(end).collect()
    }
}
