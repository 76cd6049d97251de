//! What the kernel says of tiles, and the balancer reads. A model never needs these.

use serde::{Deserialize, Serialize};

use crate::TileId;

/// The number of a worker. Workers are numbered machine by machine.
pub type WorkerId = u32;

/// The work done for one tile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TileLoad {
    pub tile: TileId,
    /// Processor time of the events that committed.
    pub committed_ns: u64,
    /// Processor time of all the events that ran, and of undoing them.
    pub executed_ns: u64,
    pub committed_events: u64,
    pub executed_events: u64,
    /// The present size of the committed state.
    pub bytes: u64,
}
