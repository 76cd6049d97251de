//! The bodies of the agents' HTTP API (`docs/reference/http.md`), which the agents and the client share.

mod answers;
mod requests;

pub use answers::{
    Adoption, AgentStatus, CLUSTER_HEADER, ErrorBody, ForeignRun, INCOMPLETE_HEADER, NEXT_HEADER,
    PartListing, PartLocation, PartsKept, RunDetails, RunStatus, TableStatus, UNLABELLED,
};
pub use requests::{Cancellation, Declaration, LONGEST_DRAIN_REQUEST, Resumption, Submission};
pub use tidewarp_telemetry::{ClusterStatus, Health, MachineStatus, Overview, TileMap, TimelineRow, Trace};
