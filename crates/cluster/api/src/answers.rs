//! What an agent answers, as JSON.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::Address;
use tidewarp_model::Time;

/// A header of the answer to `GET /runs`, with the hosts that may hold runs which the list lacks.
pub const INCOMPLETE_HEADER: &str = "tidewarp-incomplete";
/// Another, if a `limit` has cut the list short. It is the `after` of the next page.
pub const NEXT_HEADER: &str = "tidewarp-next";

/// `GET /runs` gives a list of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunStatus {
    pub run: String,
    /// `queued`, `running`, `finished` or `stopped`.
    pub state: String,
    /// Why it stopped. In the details of a finished run, what is out of reach and which machines it waits for.
    pub reason: Option<String>,
    /// `None` while the run catches up, after etcd has lost its contents.
    pub published_gvt: Option<Time>,
    pub catching_up: bool,
}

/// `GET /runs/RUN`, unless the run's manifest is lost. Then the answer is a bare [`RunStatus`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunDetails {
    #[serde(flatten)]
    pub status: RunStatus,
    pub start: Time,
    pub end: Time,
    pub time_of_day: bool,
    pub events_committed: u64,
    /// Of the saved rows and events, as `summary.json` has them.
    pub digest: String,
    pub event_digest: String,
    pub tables: Vec<TableStatus>,
}

/// How much of a table is published.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableStatus {
    pub name: String,
    pub rows: u64,
    pub parts: usize,
}

/// `GET /runs/RUN/tables/TABLE/parts`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartListing {
    #[serde(flatten)]
    pub status: RunStatus,
    pub parts: Vec<PartLocation>,
}

/// A published part, and where to get it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartLocation {
    pub name: String,
    pub first_row: u64,
    pub rows: u64,
    pub bytes: u64,
    /// At the agent that answered, which fetches the part if it has no copy.
    pub url: String,
    /// At each of its holders.
    pub urls: Vec<String>,
}

/// `GET /runs/RUN/parts-kept`. It is a hint: only a published manifest makes a piece part of the results.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartsKept {
    pub pieces: Vec<String>,
    /// The `from` of the next request.
    pub next: u64,
}

impl PartsKept {
    /// For which an agent holds the request if it has nothing to name.
    pub const LONGEST_WAIT: Duration = Duration::from_secs(10);
}

/// `GET /agent`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AgentStatus {
    pub address: Address,
    pub pid: u32,
    pub worker_pids: Vec<u32>,
    pub etcd_pid: Option<u32>,
    pub open_streams: i64,
    pub coordinator: Option<Address>,
    pub hosts: Vec<Address>,
    /// Those of the hosts and of the machines that have joined them, if all are like this one and none has left.
    #[serde(default)]
    pub cluster_cores: u64,
}

/// The body of every answer that is not a success.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ErrorBody {
    pub error: String,
}

/// Names the cluster that gives an answer, or the one for which a request is meant.
pub const CLUSTER_HEADER: &str = "tidewarp-cluster";

/// Stands for the cluster of a folder that has no label.
pub const UNLABELLED: &str = "unlabelled";

/// A run that lies in another cluster's folder, and that its own cluster is not known to have deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForeignRun {
    /// That cluster's id, or [`UNLABELLED`].
    pub from: String,
    pub run: String,
    pub adoption: Adoption,
    pub machines: Vec<Address>,
    /// The names of that cluster's folders on each of those. No agent serves any of them.
    #[serde(default)]
    pub folders: std::collections::BTreeMap<Address, Vec<String>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Adoption {
    Waiting,
    Adopted,
    /// By a run with another scenario, or other rows.
    IdTaken,
    DeletedHere,
    /// Its deletion is yet to be taken over.
    DeletedThere,
}
