//! What workers report. Amounts are since the same worker's previous report.

use serde::{Deserialize, Serialize};
use tidewarp_model::{TileLoad, Time, WorkerId};

/// One worker's report.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerLoad {
    pub worker: WorkerId,
    /// How much virtual time was committed.
    pub virtual_span: Time,
    pub host: HostSample,
    pub tiles: Vec<TileLoad>,
}

/// What the operating system gave a worker. All zeros means that nothing is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostSample {
    pub wall_ns: u64,
    /// Time on a core.
    pub cpu_ns: u64,
    /// Time spent ready to run, waiting for a core.
    pub run_queue_ns: u64,
    /// Idle time, summed over the machine's cores.
    pub machine_idle_ns: u64,
    /// Time for which a hypervisor withheld cores that had work to do, likewise summed.
    pub machine_stolen_ns: u64,
    /// The time that the worker's agent had on cores.
    pub agent_ns: u64,
    /// The machine's cores.
    pub cores: u32,
    /// How fast a core runs a fixed loop, in any unit that all machines share.
    pub speed: f32,
}
