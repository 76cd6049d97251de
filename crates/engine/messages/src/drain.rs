//! What an agent and the coordinator say of a machine that is to be switched off.

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{Address, RunId};

/// A draining machine is given no tiles and no pieces, and its copies do not count. It still serves them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Draining {
    /// Whether an operator has asked for it. An agent that is merely being stopped may be back, with all that its disk has.
    pub is_for_good: bool,
    /// The hosts that run members of etcd, if it is one of them.
    pub voters: Vec<(Address, Vote)>,
    /// Whether it has been told that it can go. It may then vanish at any moment, so the drain is no longer refused.
    pub is_released: bool,
    /// One of [`crate::Provenance::unadopted`] that has not been deleted.
    pub unadopted: Option<RunId>,
}

/// What the draining machine has just found of a host's member of etcd. That its agent is up shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Vote {
    /// It has answered a read that needs a quorum.
    Serving,
    /// It has not, but may only be starting.
    Awaited,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DrainVerdict {
    Waiting(DrainWait),
    /// The machine can be switched off.
    Drained,
    Refused(DrainRefusal),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum DrainWait {
    #[error("no coordinator has answered")]
    Coordinator,
    #[error("the coordinator has yet to hear what the machines hold")]
    Census,
    #[error("run {0} has yet to move off it")]
    Work(RunId),
    #[error("run {0} has too few copies elsewhere")]
    Copies(RunId),
    #[error("it may hold run {0}, which the cluster has yet to list")]
    Unlisted(RunId),
    #[error("too few of etcd's other members are serving")]
    Voters,
    #[error("it still coordinates the cluster")]
    Handover,
    #[error(
        "it holds run {0} in another cluster's folder, of which no copies are made. `adopt` the run, or move that folder away"
    )]
    Unadopted(RunId),
    #[error(
        "it holds run {0} in a format that this build cannot copy; move its files away and restart the agent"
    )]
    OtherFormat(RunId),
    #[error("too few of the listed hosts have saved that it leaves")]
    Departure,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum DrainRefusal {
    #[error("runs need {copies} machines for their copies, and {left} would be left; add a machine first")]
    TooFewMachines { left: usize, copies: usize },
    #[error("etcd needs most of its {voters} members, and {left} would be left")]
    TooFewVoters { left: usize, voters: usize },
}
