//! What the coordinator shows an operator of the whole cluster.

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Address, Priority};

/// `GET /cluster`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub coordinator: Address,
    /// The listed hosts in their order, and then the others by name.
    pub machines: Vec<MachineStatus>,
    /// Those that are running or queued, the most urgent first and then the oldest.
    pub runs: Vec<RunInQueue>,
    /// How many have finished or stopped.
    pub kept_runs: usize,
    pub copies: CopiesStatus,
    pub awaited: Vec<Awaited>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineStatus {
    pub address: Address,
    pub health: Health,
    /// What is wrong with it.
    pub reason: Option<String>,
    /// `None` unless it is up.
    pub report: Option<MachineReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Well,
    /// It works, but its disk is nearly full, or far slower than the others.
    Strained,
    /// Runs do without it if they can.
    Sick,
    Draining,
    Down,
    /// A listed host that is down, and was drained or declared dead. Other such machines are not shown.
    Retired,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MachineReport {
    pub zone: Option<String>,
    pub cores: u32,
    pub memory_bytes: u64,
    /// `None` if its file system does not say.
    pub disk: Option<DiskRoom>,
    /// How many runs it has files of, and the bytes of their parts.
    pub kept_runs: usize,
    pub kept_bytes: u64,
    /// The runs that have workers on it.
    pub runs: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskRoom {
    pub free_bytes: u64,
    pub bytes: u64,
    /// In bytes or in inodes.
    pub is_nearly_full: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunInQueue {
    pub run: String,
    /// `running` or `queued`.
    pub state: String,
    pub priority: Priority,
    /// How many have its workers.
    pub machines: usize,
    /// Why it is not getting on.
    pub reason: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopiesStatus {
    /// Whether every machine has just told of its disk, and every kept run has been looked at. If not, more may be short.
    pub is_counted: bool,
    /// How many kept runs lack a copy of some piece, or have its copies in too few zones.
    pub short_runs: usize,
    /// Up to [`CopiesStatus::MOST_NAMED`] of them, those with the fewest copies first.
    pub worst: Vec<ShortRun>,
    /// The agents that keep copies of the same pieces on one computer or in one store, where one fault can take them all.
    #[serde(default)]
    pub in_one_place: Vec<Address>,
}

impl CopiesStatus {
    pub const MOST_NAMED: usize = 100;
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShortRun {
    pub run: String,
    /// Of the piece that has the fewest on machines that are up.
    pub copies: usize,
    pub wanted: u32,
}

/// A machine that the cluster waits to hear from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Awaited {
    pub machine: Address,
    pub reason: String,
}
