//! The real processes around the state machines of `tidewarp_protocol`.
//!
//! [`run_agent`] is the process that each machine runs. It owns the disk, the links to other agents and the HTTP
//! API, and starts processes that call [`run_worker`]. Nothing here decides anything about a run: it carries
//! bytes, and says when it could not.

mod agent;
mod api;
mod framing;
mod net;
mod os;
mod worker;

pub use agent::{AgentOptions, run_agent};
pub use os::disk::RealDisk;
pub use worker::run_worker;
