//! The bodies of the agents' HTTP API (`docs/reference/http.md`), which the agents and the client share.

mod answers;
mod requests;

pub use answers::{
    AgentStatus, CLUSTER_HEADER, ErrorBody, INCOMPLETE_HEADER, PartListing, PartLocation, PartsKept,
    RunDetails, RunStatus, TableStatus,
};
pub use requests::{Cancellation, Declaration, Resumption, Submission};
pub use tidewarp_telemetry::{Overview, TileMap, TimelineRow, Trace};
