//! What follows from how much of a model each machine holds.
//!
//! A larger model takes about as many steps, and each is longer. So a neighbour costs less against the work, a report of the
//! usual length says less, and a run takes longer to regain its pace after a move.

use crate::placement::graph::TileGraph;
use crate::placement::topology::Topology;

/// What a machine spends on frames, packets and polls whatever it holds, over the mean machine's demand: in a model of the
/// usual size or less, and in the largest.
pub const FIXED_COST: f64 = 0.4;
pub const LEAST_FIXED_COST: f64 = 0.1;
/// Those of a machine in the main job.
const USUAL_LPS: f64 = 20_000.0;
/// What moving every tile costs there besides the bytes: new links, fresh pages, and a run that must regain its pace.
const SETTLING_NS: f64 = 450e6;
/// A machine that turns slow must still be noticed within seconds.
const MOST_USUAL_PERIODS: f64 = 6.0;

/// A machine's LPs over the usual number, and at least 1.
#[derive(Clone, Copy)]
pub struct Scale(f64);

impl Scale {
    pub fn of(graph: &TileGraph, topology: &Topology) -> Self {
        Self((graph.sizes.iter().sum::<f64>() / topology.machines.len() as f64 / USUAL_LPS).max(1.0))
    }

    pub fn fixed_cost(self) -> f64 {
        (FIXED_COST / self.0).max(LEAST_FIXED_COST)
    }

    pub fn settling_ns(self) -> f64 {
        SETTLING_NS * self.0
    }

    /// How many times the usual work a period must have.
    pub fn period(self) -> f64 {
        self.0.min(MOST_USUAL_PERIODS)
    }
}
