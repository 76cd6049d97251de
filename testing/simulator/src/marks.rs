//! The paths that a simulation was seen to take. All are observed from outside: on a wire, a disk or a log.

use serde::{Deserialize, Serialize};

use crate::Fault;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Mark {
    /// How the seed ended.
    Ended(Ending),
    /// A stop that the checker found justified, though the run may have been resumed since.
    Stopped(Stop),
    Struck(Fault),

    Enrolment,
    /// An epoch began that had not asked some fit machines.
    FewInvited,
    /// An epoch loaded saved tiles.
    Loading,
    /// A piece was copied again.
    Repair,
    /// So was a manifest, for a run that could open no epoch.
    ManifestCopied,
    /// A checkpoint was given other holders, with no epoch of its own.
    Restated,
    /// A holder has told a machine with a surplus copy that it has its own.
    ProofGiven,
    SurplusFreed,
    /// On a proof whose giver had lost its copy since.
    SurplusFreedAfterLoss,
    SurplusPutBack,
    Cut,
    Assembly,
    ManifestSent,
    Published,
    Migration,
    /// Where machines can form a grid: one poll moved most of the tiles, or one moved a few before that.
    NewGrid,
    Loan,
    /// The record said that the run had finished.
    Finish,

    Rollback,
    AntiMessage,
    Retreat,
    CutForMemory,
    RowsSentAhead,
    TileSavedInPieces,
    Forwarding,
    /// A tile came before the poll that moves it.
    EarlyTile,
    /// A tile was moved again while in transit, so its receiver passed it straight on.
    TilePassedOn,
    FrameFromOldEpoch,
    /// A frame came for a sleeping worker, and did not wake it.
    FrameLeftInInbox,
    FrameOvertook,
    /// A worker used the shared memory and the relay of another agent on its computer.
    SharedRelay,
    /// It could not, since that agent had ended.
    HeadGone,
    /// A worker left its core to siblings that were further behind.
    GaveWay,
    /// A relay passed a frame on towards a third machine.
    SecondHop,
    /// It was given the frame before it knew that the other relays were up.
    SecondHopBeforeTheStart,
    /// A relay had too much waiting to take its workers' batch, or to read a link.
    RelayFull,
    LinkNotRead,
    MessageFromOldEpoch,
    TwoLevelTree,
    SixHundredWorkers,

    FaultDuringRecovery,
    FaultDuringMigration,
    FaultDuringSaving,
    TaskCutShort,
    UnsyncedWriteLost,
    DiskRefusedWrite,
    DamageFoundByReader,
    SwapLandedLate,
    NewCoordinator,
    CoordinatorDeposed,
    OtherBuildInOffice,
    MachineJoined,
    /// A machine was told that it could go, or that the cluster could not spare it.
    Drained,
    DrainRefused,
    MachineFellSilent,
    /// The coordinator was alive, and cut off from some other machine that was.
    CoordinatorCutOff,
    /// After a fault, a published piece had too few copies, or none.
    CopyLost,
    LastCopyLost,
    /// An old disk brought back a decayed copy that had passed for intact, after the decay had been found.
    KnownDecayRestored,
    /// An epoch ended for want of these.
    PiecesOutOfReach,
    MachinesLacking,
    MemoryLacking,
    DiskHung,
    WorkerTimedOut,
    FellSick,
    Evicted,
    Cured,
    StallTracedToPartition,
    StallWithNoCause,
    FailedAudit,
    /// A manifest that had not been published was taken up after a failure.
    UnpublishedManifestAdopted,
    /// An epoch opened with an earlier checkpoint than one whose manifest a member held.
    BrokenCheckpointPassedOver,
    /// A register that was formed afresh learnt of the run from the disks.
    RecordRestored,
    /// It had not heard from every host.
    HostUnheard,
    GuestUnheard,
    /// The record left some runs to the copies of the catalog.
    RunsLeftToDisks,
    /// A run was entered and copied between an agent's reading of the record and its answer.
    CopiedDuringAnswer,
    /// It claimed an epoch with a number that an earlier register had used.
    EpochNumberReused,
    /// It found the run's final checkpoint.
    FoundFinished,
    /// It had found a checkpoint that was already replaced, and an agent then tidied that away.
    FoundStateTidied,
    /// It named no GVT for the run.
    CatchingUp,
    /// It went on from an earlier checkpoint than one that had been saved.
    WentBack,
    Recomputing,
    CancelConfirmed,
    LateCommandRefused,
    LateDeletionRefused,
    /// A late copy of a resumption whose settings had taken effect.
    LateRepeatConfirmed,
    /// A cancel of a run that was not yet listed has been confirmed.
    CalledOff,
    /// No copy in reach had those, and the record was begun anew.
    CatalogGatheredAnew,
    /// Such a run had to wait, since none could.
    NoHostInReach,
    /// The run saved a manifest with other copies than it was submitted with.
    CopiesChanged,
    /// A run went on from where it had left a machine to one of a higher priority.
    WentOnAfterGivingWay,
    PausedInPlace,
    /// The operator gave up the destroyed machines that a finished run was waiting for.
    Retired,
    OtherRunCancelled,
    OtherRunResumed,
    /// In a calm cluster, for something that the run lacks.
    OtherResumptionRefused,
    OtherRunSaved,
    OtherRunFinished,
    Queued,
    /// A machine had workers of two runs.
    RunsOverlap,
    /// Two runs were at work at once, each on an allotment of the machines.
    RunsApart,
    /// A run that had an allotment was given one as large in a later epoch, or a larger.
    AllotmentKept,
    AllotmentGrew,
    Deleted,
    DeletionRefused,
    /// A machine that was away, or had an old disk, removed a run after its deletion was acknowledged.
    DeletedLate,
    DeadlyRunStopped,
    AgentUnsure,
    ReusedIdRefused,
    /// A submission was refused after its first manifest had been sent.
    RefusedHalfSaved,
    /// The seed went on until the register had long been left alone.
    Rested,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Ending {
    /// With the oracle's result, read in full by every client, and all copies made again.
    Finished,
    /// With the oracle's own fault.
    ModelFault,
    /// No copy of the last manifest, or of the scenario, is left to recompute from.
    NothingLeft,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stop {
    Cancelled,
    ModelFault,
    TooFewMachines,
    NoHost,
    MissingPieces,
    OtherBuild,
    NoRoom,
    RepeatedFailures,
    CoordinatorsLost,
}

/// The words in a log line that show a path was taken.
const PHRASES: [(&str, Mark); 18] = [
    ("no listed host", Mark::NoHostInReach),
    ("fell silent", Mark::MachineFellSilent),
    ("no copy is left", Mark::PiecesOutOfReach),
    ("copies are needed", Mark::MachinesLacking),
    ("no room: worker", Mark::MemoryLacking),
    ("MiB of memory, and would need", Mark::MemoryLacking),
    ("writes to its disk hang", Mark::DiskHung),
    ("machine is sick", Mark::FellSick),
    ("is left out, because", Mark::Evicted),
    ("is well again", Mark::Cured),
    ("no longer coordinating", Mark::CoordinatorDeposed),
    ("coordinating the cluster term", Mark::NewCoordinator),
    (" joins", Mark::MachineJoined),
    ("does not answer", Mark::WorkerTimedOut),
    ("cannot reach", Mark::StallTracedToPartition),
    ("nothing moved", Mark::StallWithNoCause),
    ("ended: AUDIT FAILED", Mark::FailedAudit),
    ("the disk refused a write", Mark::DiskRefusedWrite),
];

impl Mark {
    pub(crate) fn of_log_line(line: &str) -> impl Iterator<Item = Self> {
        let is_first_election = line == "coordinating the cluster term=1";
        PHRASES
            .iter()
            .filter(move |(phrase, _)| line.contains(phrase) && !is_first_election)
            .map(|&(_, mark)| mark)
    }
}
