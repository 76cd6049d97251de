//! What is saved, and how it lies on a disk.
//!
//! A checkpoint is a [`Manifest`] and the immutable pieces that it lists. Every file carries or is named by its
//! checksum, so a disk describes itself and a piece is good from any disk that has it intact.

mod authorship;
mod disk;
mod earlier_studies;
mod headway;
mod holdups;
mod id;
mod manifest;
mod outcome;
mod owed;
mod parcel;
mod piece;
mod share;
mod statistics;
mod storage;
mod store;
mod tidying;
mod tombstone;

pub use disk::Disk;
pub use headway::Headway;
pub use holdups::{ByCause, Cause, Holdups, MachineHoldup};
pub use id::{Address, CheckpointId, ClusterId, EpochId, HistoryId, Lineage, RunId};
pub use manifest::{Demand, Manifest, ManifestSummary, Part, PieceRef, StatePiece, positioned};
pub use outcome::{Absent, Machines, Outcome, StopReason};
pub use owed::Owed;
pub use parcel::{PORTION_BYTES, Parcel, ParcelReader, Spool, Stowed, Unbounded};
pub use piece::{CutId, PieceId, PieceKind};
pub use share::{CopysetId, FileId, Group, Share};
pub use statistics::{Counters, SaveTimes, Statistics};
pub use storage::{Storage, trial_name};
pub use store::{
    CATALOGS_ROOM, Completeness, Contents, DiskSummary, Flaws, PieceStore, StoreError, TOMBSTONES_FILE,
    has_checksum, is_segment_name, is_stores_name, manifest_name, run_of, segment_name, with_checksum,
};
pub use tidewarp_settings::{Pacing, Priority, Settings, SettingsPatch};
pub use tidying::Tidied;
pub use tombstone::{Tombstone, Tombstones};
