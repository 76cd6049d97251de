//! What is saved, and how it lies on a disk.
//!
//! A checkpoint is a [`Manifest`] and the immutable pieces that it lists. Every file carries or is named by its
//! checksum, so a disk describes itself and a piece is good from any disk that has it intact.

mod disk;
mod manifest;
mod piece;
mod settings;
mod shelf;
mod statistics;

pub use disk::{Disk, RealDisk};
pub use manifest::{Held, Manifest, Outcome, Part, Snapshot, StatePiece};
pub use piece::{Address, PieceId, PieceKind, RunId, Stamp};
pub use settings::{Pacing, Settings};
pub use shelf::{Contents, Shelf, StoreError, manifest_name};
pub use statistics::{Counters, Statistics};
