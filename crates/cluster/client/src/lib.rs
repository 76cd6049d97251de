//! The user's side of the agents' API (`docs/reference/http.md`).
//!
//! [`Agents`] gets each question answered by whichever agent can. A [`Run`] is the requests about one run,
//! and a [`Watch`] keeps up with its published manifest. Results are immutable parts, listed in order and
//! named by their hashes, so a client only copies, and can neither skip nor repeat a row by changing agents.

mod agents;
mod collect;
mod drain;
mod early_parts;
mod headway;
mod run;
mod watch;
mod window;

pub use agents::{Agents, KnownCluster, Trust};
pub use collect::collect;
pub use run::{Run, RunList, Ticket};
pub use tidewarp_api::{
    Adoption, AgentStatus, ClusterStatus, ForeignRun, Health, MachineStatus, RunStatus, UNLABELLED,
};
pub use watch::{SavedRows, Watch};

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// The request was turned down for good, and nothing was started.
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    NotFound(String),
    /// The run has stopped, or could not begin.
    #[error("{0}")]
    Stopped(String),
    /// No agent gave an answer in time. Holds what went wrong with each.
    #[error("{0}")]
    Unanswered(String),
    /// A fault on this side, such as a full disk.
    #[error("{0}")]
    Local(String),
}

impl Error {
    /// Whether a later command has made the cluster refuse this one.
    pub fn is_overtaken(&self) -> bool {
        matches!(self, Self::Refused(why) if why.contains("has overtaken"))
    }

    fn local(error: impl std::fmt::Display) -> Self {
        Self::Local(error.to_string())
    }
}
