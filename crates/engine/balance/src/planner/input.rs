//! What the planner is given, and the measure by which it judges a layout.

use crate::measure::capacity::Capacity;
use crate::placement::layout::Layout;

/// One round's estimates. Costs are for one period between reports, on a core of average speed.
pub struct PlannerInput<'a> {
    pub demand: &'a [f64],
    /// For each tile, whether it is better left among its neighbours.
    pub rolls_back_often: &'a [bool],
    pub capacity: &'a Capacity,
    /// The cost of a neighbour on another machine, to each of the two.
    pub frame_cost: f64,
    /// The cost of moving a tile, at each end.
    pub move_cost: f64,
    /// How far above the ideal time a worker may be before it counts as overloaded.
    pub tolerance: f64,
    /// The most tiles that one worker may send and receive.
    pub move_limit: usize,
    pub bytes: &'a [u64],
    /// No worker is given a tile that would take it past this.
    pub byte_limit: u64,
}

/// The work that a layout gives each worker and machine.
pub struct PredictedLoad {
    pub workers: Vec<f64>,
    pub machines: Vec<f64>,
}

impl PredictedLoad {
    pub fn new(input: &PlannerInput, layout: &Layout) -> Self {
        let mut workers = layout.totals(input.demand);
        for (worker, predicted) in workers.iter_mut().enumerate() {
            *predicted += layout.frames(worker) * input.frame_cost;
        }
        let machines = layout.topology.machines.iter().map(|own| workers[own.clone()].iter().sum()).collect();
        Self { workers, machines }
    }

    /// The time that a period would take if the work were shared out perfectly.
    pub fn ideal_time(&self, capacity: &Capacity) -> f64 {
        self.machines.iter().sum::<f64>() / capacity.machines.iter().sum::<f64>()
    }

    /// The time that a period will take: that of the slowest worker or machine.
    pub fn time(&self, capacity: &Capacity) -> f64 {
        let workers = self.workers.iter().zip(&capacity.workers);
        let machines = self.machines.iter().zip(&capacity.machines);
        workers.chain(machines).map(|(predicted, capacity)| predicted / capacity).fold(0.0, f64::max)
    }
}
