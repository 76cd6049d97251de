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
    /// Time for which it had work to do, whether or not it had a core. While more of a machine's workers had work than it
    /// has cores, they share those cores' time between them.
    pub busy_ns: u64,
    /// Idle time, summed over the machine's cores.
    pub machine_idle_ns: u64,
    /// The machine's cores.
    pub cores: u32,
    /// How fast a core runs a fixed loop, in any unit that all machines share.
    pub speed: f32,
}
