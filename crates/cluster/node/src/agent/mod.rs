//! What the agent's state machine acts through: its links to other agents, its workers and the register.

mod builders;
mod coordination;
mod driver;
mod handle;
mod links;
mod options;
mod recent_parts;
mod workers;

pub(crate) use workers::trial::stand_trial;

pub(crate) use builders::Builders;
pub(crate) use coordination::Coordination;
pub(crate) use driver::{Driver, Io, TaskThreads};
pub(crate) use handle::{Handle, PastDate, Pids};
pub(crate) use links::{Greeting, Lane, Links};
pub use options::AgentOptions;
pub use options::USUAL_BUDGET;
pub(crate) use options::{Identity, LogFormat, is_named};
pub(crate) use workers::{Archive, Reach, Site, Workers};
