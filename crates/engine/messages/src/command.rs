//! What clients ask of the coordinator.

use serde::{Deserialize, Serialize};
use tidewarp_catalog::{Ticket, Witness};
use tidewarp_checkpoint::{Address, HistoryId, Lineage, RunId, Settings, SettingsPatch, StopReason};
use tidewarp_model::Scenario;

/// Each is answered once its effect is in the record and on the disks, and each may safely be repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    Submit {
        /// Made from the scenario by the caller, since that may take too long for the coordinator's thread.
        history: HistoryId,
        scenario: Scenario,
        settings: Settings,
        /// Whether the client has left the number of copies to the cluster.
        leaves_copies: bool,
        /// The record's lineage before the client first sent this. If it has changed, an earlier try may have started
        /// the run, and clients may have been told how far it had got. Without it, the run is taken
        /// for new only if every host has been heard.
        first_tried_under: Option<Lineage>,
        /// Only with it can a submission follow a cancel that has called off an earlier one.
        after: Option<Ticket>,
    },
    /// Carries on a run that is stopped, or changes the settings of one that is running, or the copies of one that has finished.
    Resume {
        run: RunId,
        /// Just what the client named. Only the coordinator knows the rest.
        #[serde(with = "tidewarp_format::tolerant")]
        settings: SettingsPatch,
        /// Whether to compute again any pieces that have no copy left.
        recompute: bool,
        /// Machines that are gone for good, with whatever runs they held.
        dead: Vec<Address>,
        /// From before the client first sent this. It is refused if it would undo a command that has come since.
        after: Ticket,
    },
    /// Shows that a run is still wanted, whatever its state, and changes nothing else.
    Remind {
        run: RunId,
        /// It only tells this reminder from others.
        after: Ticket,
    },
    Cancel {
        run: RunId,
        reason: String,
        /// It is refused if the run has been set going again since.
        after: Ticket,
    },
    /// Frees the disk space of a run that is finished or stopped, on every machine that is there or ever returns.
    Delete {
        run: RunId,
        /// It is refused if the run has had any command since, even one that changed nothing.
        after: Ticket,
    },
    /// Takes over another cluster's deletion. It is refused unless that covers the run as it is here.
    AdoptDeletion(Witness),
    /// Stops waiting for machines that are gone for good, with whatever runs only they held.
    Retire(Vec<Address>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Ask again, of whichever agent coordinates then.
    #[error("this agent does not coordinate the cluster")]
    NotCoordinator,
    /// Ask again later.
    #[error("{0}")]
    NotYet(String),
    #[error("run {0} is running or queued; cancel it first")]
    Unfinished(RunId),
    #[error("run {0} has been deleted, and its id cannot be used again")]
    Deleted(RunId),
    #[error("run {0} exists already, with another scenario")]
    OtherScenario(RunId),
    #[error("run {0} exists already, in a format that this build does not read")]
    OtherFormat(RunId),
    #[error("another command has overtaken this one, or may have, and run {0} is left as that one wanted it")]
    Overtaken(RunId),
    #[error("the cluster knows of no run {0}")]
    UnknownRun(RunId),
    #[error("{0}")]
    BadInput(String),
    /// The run could not begin, as for want of machines.
    #[error("{0}")]
    Stopped(StopReason),
    /// The same for a submission, if this try or an earlier one may have reached a disk.
    #[error(
        "{0}. It is not known whether the run was saved first. If it was, it will be listed and queued as soon as \
         enough disks can take it"
    )]
    Unconfirmed(StopReason),
}
