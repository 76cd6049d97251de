//! The real processes around the state machines of `tidewarp_agent` and `tidewarp_worker`.
//!
//! [`run_agent`] is the process that each machine runs. It owns the disk, the links to other agents and the HTTP
//! API, and starts processes that call [`run_worker`] or [`run_builder`]. Nothing here decides anything about a run:
//! it carries bytes, and says when it could not.
//!
//! Each module uses only those before it in this list: `os`, `saved`, `transport`, `worker`, `builder`, `agent`, `http`,
//! `listener`, `agent_main`.

mod agent;
mod agent_main;
mod builder;
mod http;
mod listener;
mod os;
mod saved;
mod transport;
mod worker;

pub use agent::AgentOptions;
pub use agent::USUAL_BUDGET;
pub use agent_main::run_agent;
pub use builder::run_builder;
pub use os::bucket::Bucket;
pub use os::build::identify as identify_build;
pub use os::disk::RealDisk;
pub use saved::{Owner, SavedFolder, WrongLine};
pub use transport::unauthenticated::{Admission, Unauthenticated};
pub use worker::run_worker;
