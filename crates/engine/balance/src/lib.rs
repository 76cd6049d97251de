//! Where tiles start, and which to move. This is policy alone: no I/O, no clock, and the same answer
//! to the same reports.
//!
//! [`deal`] shares the tiles out for an epoch, by the speeds that the machines remember. During a run
//! a [`Balancer`] estimates each tile's *demand* and each machine's *capacity* apart from each other, and
//! a planner lowers the largest demand / capacity. `docs/reference/balancing.md` gives the reasons.

mod balancer;
mod measure;
mod placement;
mod planner;

pub use balancer::Balancer;
pub use measure::load::{HostSample, WorkerLoad};
pub use measure::sharing::CoreSet;
pub use measure::speeds::{Host, Speed};
pub use placement::{deal, inherit, place};
use serde::{Deserialize, Serialize};
use tidewarp_model::{TileId, WorkerId};
pub use tidewarp_settings::{Metric, Placement};

/// An order to hand a tile to another worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub tile: TileId,
    pub to: WorkerId,
}

/// A worker's committed state does not fit its budget, and no other worker can take any of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "no room: worker {worker} holds {worker_bytes} bytes of state in a budget of {memory_budget}, \
     and the {workers} workers hold {total_bytes} in all; add workers or raise --memory"
)]
pub struct NoRoom {
    pub worker: WorkerId,
    pub worker_bytes: u64,
    pub memory_budget: u64,
    pub workers: u32,
    pub total_bytes: u64,
}
