//! What the coordinator shows of a run in progress, and of the cluster. None of it is in a checkpoint, or promised.

mod cluster;
mod critical_path;
mod spans;
mod timeline;
mod trace;

pub use cluster::{
    Awaited, ClusterStatus, CopiesStatus, DiskRoom, Health, MachineReport, MachineStatus, RunInQueue,
    ShortRun,
};
pub use critical_path::{Leg, critical_path};
use serde::{Deserialize, Serialize};
pub use spans::{Activity, Span, SpanLog, share_within_cores};
use tidewarp_checkpoint::{Address, Cause, RunId, Statistics};
use tidewarp_model::{Time, WorkerId};
pub use timeline::{TIMELINE_COLUMNS, TimelineRow};
pub use trace::Trace;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    pub run: RunId,
    pub epoch: u64,
    /// The live GVT. It is ahead of the published one, and falls back to it after a failure.
    pub gvt: Time,
    /// Events before the live GVT, as of the last measurement.
    pub events_committed: u64,
    pub step: Time,
    pub statistics: Statistics,
    pub machines: Vec<MachineOverview>,
    pub incidents: Vec<Incident>,
    pub holder: Option<Holder>,
}

/// The machine that had the most of the critical path between the last two measurements.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    pub machine: Address,
    pub cause: Cause,
    pub share: f32,
}

/// Amounts since the epoch began.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineOverview {
    pub address: Address,
    pub workers: u32,
    pub tiles: u32,
    pub events_committed: u64,
    pub events_undone: u64,
}

/// A failure, a join or a recovery.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Incident {
    /// Since the run was submitted.
    pub wall_ms: u64,
    pub text: String,
}

/// The tiles of the present epoch, by number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TileMap {
    pub positions: Option<Vec<[f32; 2]>>,
    /// Workers are numbered machine by machine, in the order of [`Overview::machines`].
    pub owners: Vec<WorkerId>,
    /// Committed events in the latest measurement.
    pub loads: Vec<u32>,
}
