//! What is saved, and how it lies on a disk.
//!
//! A checkpoint is a [`Manifest`] and the immutable pieces that it lists. Every file carries or is named by its
//! checksum, so a disk describes itself and a piece is good from any disk that has it intact.

mod disk;
pub mod format_0;
mod manifest;
mod piece;
mod statistics;
mod store;

pub use disk::Disk;
pub use manifest::{Manifest, Outcome, Part, PieceRef, Snapshot, StatePiece};
pub use piece::{Address, CheckpointId, PieceId, PieceKind, RunId};
pub use statistics::{Counters, Statistics};
pub use store::{Contents, PieceStore, StoreError, manifest_name};
pub use tidewarp_settings::{Pacing, Settings};
