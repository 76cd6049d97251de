//! Output rows on their way from a worker to a Parquet file. Nothing here does any I/O.
//!
//! A row is a run of 64-bit words: `time`, `lp`, then its table's columns. A worker sorts and packs its
//! rows with [`encode_blocks`]. Any machine can then [`assemble`] one [`Slice`] of all workers' blocks into a
//! finished [`Part`], so the merge into order is spread over the cluster. [`PartSizes`] says how many rows each
//! part has, and the rows that do not yet fill one wait in a [`Tail`]. A later run reads a part as a [`Sheaf`].

mod attached;
mod bits;
mod block;
mod digest;
mod merge;
mod order;
mod packing;
mod pages;
mod part;
mod part_sizes;
mod read;
mod sheaf;
mod slice;
mod tail;
mod version;

use serde::{Deserialize, Serialize};
use tidewarp_model::{LpId, Time};

pub use attached::{AttachedRuns, attachment_key};
pub use block::{Block, BlockSpan, encode_blocks, encode_lists};
pub use digest::{RowDigest, digest_without_asides, run_digest};
pub use part::{Part, assemble, encode_part, schema};
pub use part_sizes::{PartSizes, most_rows};
pub use read::{ROWS_IN_A_BATCH, batch_words, count_rows, count_rows_in, read_batches, read_words};
pub use sheaf::{Extent, Sheaf, Wanted};
pub use slice::{BlockIndex, Slice};
pub use tail::Tail;
pub use version::{has_no_version, version_metadata};

/// What a table is ordered by. Rows with equal keys stay in their order of emission.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub time: Time,
    pub lp: LpId,
}

impl Key {
    pub const MIN: Self = Self { time: 0, lp: 0 };
    /// Past every row.
    pub const MAX: Self = Self { time: Time::MAX, lp: LpId::MAX };

    fn of_words(time: u64, lp: u64) -> Self {
        Self { time, lp: lp as LpId }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum RowsError {
    #[error("a block of rows is damaged")]
    DamagedBlock,
    #[error("the blocks lack some of the rows that they should hold")]
    MissingRows,
    #[error("the columns are not those of table `{0}`")]
    WrongColumns(String),
    #[error("not readable as Parquet: {0}")]
    Parquet(String),
    #[error("{0}")]
    UnknownVersion(String),
}

impl From<parquet::errors::ParquetError> for RowsError {
    fn from(error: parquet::errors::ParquetError) -> Self {
        Self::parquet(error)
    }
}

impl RowsError {
    fn parquet(error: impl std::fmt::Display) -> Self {
        Self::Parquet(error.to_string())
    }
}
