//! What clients ask of the coordinator.

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{RunId, Settings};
use tidewarp_model::Scenario;

/// Each is answered once its effect is in the record, and each may safely be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Submit {
        run: RunId,
        scenario: Scenario,
        settings: Settings,
    },
    /// Carries on a run that is stopped, or changes the settings of one that is running.
    Resume {
        run: RunId,
        /// `None` keeps those of the last checkpoint.
        settings: Option<Settings>,
        /// Whether to compute again any pieces that have no copy left.
        recompute: bool,
    },
    Cancel {
        run: RunId,
        reason: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Ask again, of whichever agent coordinates then.
    #[error("this agent does not coordinate the cluster")]
    NotCoordinator,
    #[error("the cluster is busy with run {0}")]
    Busy(RunId),
    #[error("the cluster knows of no run {0}")]
    UnknownRun(RunId),
    #[error("{0}")]
    BadInput(String),
    /// The run could not begin, as for want of machines.
    #[error("{0}")]
    Stopped(String),
}
