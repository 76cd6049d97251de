//! Where tiles start, and which to move.

mod load;
mod settings;

pub use load::{HostSample, TileLoad, WorkerLoad};
use serde::{Deserialize, Serialize};
pub use settings::{Metric, Placement, Planner};
use tidewarp_model::TileId;

/// The number of a worker. Workers are numbered machine by machine.
pub type WorkerId = u32;

/// The tiles of a run, and where each lies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Map {
    pub tiles: u32,
    /// Without positions, tiles with close numbers are taken to be neighbours.
    pub positions: Option<Vec<[f32; 2]>>,
}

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

/// The owner of each tile at the start of a run.
pub fn place(map: &Map, workers_per_machine: &[u32], _placement: Placement) -> Vec<WorkerId> {
    let workers = u64::from(workers_per_machine.iter().sum::<u32>());
    (0..u64::from(map.tiles)).map(|tile| (tile * workers / u64::from(map.tiles)) as WorkerId).collect()
}

/// The owner of each tile after workers have left or joined. `previous` has `None` for orphans.
pub fn inherit(
    map: &Map,
    workers_per_machine: &[u32],
    placement: Placement,
    _previous: &[Option<WorkerId>],
) -> Vec<WorkerId> {
    place(map, workers_per_machine, placement)
}

/// Turns load reports into moves.
pub struct Balancer;

impl Balancer {
    pub fn new(
        _map: Map,
        _workers_per_machine: &[u32],
        _metric: Metric,
        _planner: Planner,
        _memory_budget: u64,
    ) -> Self {
        Self
    }

    /// Takes a report from every worker, and gives the moves worth making.
    pub fn plan(&mut self, _owners: &[WorkerId], _loads: &[WorkerLoad]) -> Result<Vec<Move>, NoRoom> {
        Ok(Vec::new())
    }
}
