//! What a job is given, and what it gives back.

use std::fmt;
use std::time::Duration;

use tidewarp_checkpoint::{Address, Demand, EpochId, Settings, StopReason};
use tidewarp_messages::Refusal;

use super::confirmation::Kind;
use super::outlook::Outlook;
use super::placement::Shunned;
use super::queue::Queue;
use super::roster::Roster;
use super::search::Search;
use super::telemetry::Telemetry;
use crate::outbox::Outbox;
use crate::{Entry, Record};

pub struct JobContext<'a> {
    pub now: Duration,
    /// Whether to check on the machines and on deadlines.
    pub is_review_due: bool,
    /// How many machines the coordinator itself polls, in a round of each run that is at work.
    pub machines_polled: usize,
    /// Epochs are claimed one at a time, so that agents hear of them in order.
    pub may_claim: bool,
    /// Whether its agent has already given way to another since it last helped to save a checkpoint.
    pub has_had_turn: bool,
    /// The memory that the coordinator's agent may use.
    pub budget_bytes: u64,
    /// What the coordinator wants the register to hold.
    pub record: &'a Record,
    /// What the register is known to hold.
    pub recorded: &'a Record,
    pub roster: &'a Roster,
    pub queue: &'a Queue,
    pub telemetry: &'a mut Telemetry,
    pub outbox: &'a mut Outbox,
    pub shunned: Shunned,
    /// The job's own, lent for this call.
    pub outlook: Outlook,
    pub events: Vec<JobEvent>,
}

pub enum JobEvent {
    Claim(EpochId),
    /// A machine was left out or a copy left unmade, so another try may do more.
    FellShort,
    /// A repair has a checkpoint to go by, with all that it cannot do without.
    FoundPieces,
    /// A finished run would stop for this, but for machines that are [awaited](crate::awaited).
    Awaits(StopReason),
    /// Every piece of the run's last checkpoint has been found, but no epoch can open to save that again.
    ProvedEnd,
    /// All that was found on these disks has its copies on machines that stay.
    Searched(Search),
    /// The coordinator is about to build the run's model and start it.
    Attempt,
    /// The run's only worker has long been loading, and may save nothing for hours. That clears it as a checkpoint would.
    Cleared,
    /// The run has workers on these machines, or is about to.
    Started {
        demand: Demand,
        settings: Settings,
        allotment: u32,
        machines: Vec<Address>,
    },
    /// A manifest has its copies, and these are the run's entry with it and its settings.
    Saved(Entry, Box<Settings>),
    /// The run is given up, and this is its entry then.
    Stopped(Entry),
    /// The epoch's opening manifest is saved and recorded, and with it whatever a client had asked for.
    Opened(Kind),
    /// The run has saved a new checkpoint.
    Advanced,
    /// An epoch has failed.
    Failed,
    /// An epoch has found machines, pieces or room to be lacking.
    Short,
    /// The run goes back to the queue, where nobody waits behind it while its job looks for what it lacks.
    StandAside,
    /// Its new settings do not let it go on beside the others, so it asks the queue again.
    LostTurn,
    /// With the most machines that were too few. `None` once an epoch has shown that there is room.
    LacksRoomSince(Option<(Duration, usize)>),
    /// Another coordinator should try before the run is stopped.
    Resign,
    /// The submission is refused outright. Those that were in this epoch are to remove what it left.
    Discard(EpochId),
    /// The epoch was abandoned, and its workers are to stop.
    Dismiss(EpochId),
    /// Each of the rest ends the job.
    Done,
    /// The run goes back to the queue, until it can have its machines to itself.
    CrowdedOut,
    /// The run goes back to the queue, for one of a higher priority.
    GaveWay,
    Repaired,
    RepairFailed(EpochEnd),
    GaveUp(Refusal),
}

/// Why an epoch ends early.
#[derive(Clone)]
pub enum EpochEnd {
    /// Something failed, and another epoch may do better.
    Failure(String),
    /// Nothing failed, but this machine wants to join.
    Join(Address),
    /// Nothing failed, but the run is to go on without some machine, for this reason.
    Leave(String),
    /// Machines are missing, with pieces or memory that the run needs, and may return.
    Shortage(StopReason),
    /// No epoch could do better.
    Fatal(StopReason),
}

impl EpochEnd {
    pub fn no_room(reason: String) -> Self {
        Self::Shortage(StopReason::NoRoom(reason))
    }
}

impl fmt::Display for EpochEnd {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Failure(what) | Self::Leave(what) => what.fmt(formatter),
            Self::Join(machine) => write!(formatter, "{machine} joins"),
            Self::Shortage(reason) | Self::Fatal(reason) => reason.fmt(formatter),
        }
    }
}
