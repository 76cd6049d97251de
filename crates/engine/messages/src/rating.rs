//! What a cluster remembers of a machine from one run to the next.

use std::time::Duration;

use serde::{Deserialize, Serialize};
pub use tidewarp_balance::Speed;
use tidewarp_telemetry::DiskRoom;

/// What a run has found of one of its machines.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rating {
    pub speed: Speed,
    /// Whether its disk or its link holds the run back.
    pub drags: bool,
}

/// What an agent reports of its own machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fitness {
    pub speed: Speed,
    /// How long its disk has lately taken over a write.
    pub write_time: Duration,
    /// The same for a step in the check of its files.
    pub read_time: Duration,
    pub room: Option<DiskRoom>,
}
