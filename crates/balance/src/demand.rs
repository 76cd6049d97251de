//! What each tile costs for each unit of virtual time.

use crate::{Metric, WorkerLoad};

/// The weight that the past keeps at each report.
const MEMORY: f64 = 0.4;

#[derive(Clone, Copy, Default)]
struct History {
    cost_ns: f64,
    virtual_span: f64,
}

/// Estimates demand, in nanoseconds of a core of average speed for each tick.
pub struct DemandMeter {
    metric: Metric,
    histories: Vec<History>,
}

impl DemandMeter {
    pub fn new(tiles: usize, metric: Metric) -> Self {
        Self { metric, histories: vec![History::default(); tiles] }
    }

    /// Takes in a report from a machine of this speed. Gives its cost over the cost that was expected.
    pub fn absorb(&mut self, load: &WorkerLoad, speed: f64) -> Option<f64> {
        // While GVT stands still there is nothing new to weigh the past against.
        let memory = if load.virtual_span == 0 { 1.0 } else { MEMORY };
        let (mut expected_ns, mut found_ns) = (0.0, 0.0);
        for tile in &load.tiles {
            let history = &mut self.histories[tile.tile as usize];
            // This line is the whole difference between the two metrics.
            let cost_ns = if self.metric == Metric::CpuTime { tile.executed_ns } else { tile.committed_ns };
            let cost_ns = cost_ns as f64 * speed;
            expected_ns += history.rate() * load.virtual_span as f64;
            found_ns += cost_ns;
            history.cost_ns = history.cost_ns * memory + cost_ns;
            history.virtual_span = history.virtual_span * memory + load.virtual_span as f64;
        }
        (expected_ns > 0.0).then(|| found_ns / expected_ns)
    }

    /// What each tile will cost over a span of virtual time.
    pub fn over(&self, virtual_span: f64) -> Vec<f64> {
        self.histories.iter().map(|history| history.rate() * virtual_span).collect()
    }
}

impl History {
    fn rate(&self) -> f64 {
        if self.virtual_span > 0.0 { self.cost_ns / self.virtual_span } else { 0.0 }
    }
}
