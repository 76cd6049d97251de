//! How heartbeats bring an agent's tombstones and the coordinator's to the same set.
//!
//! Usually they carry only a digest, and the latest deletions. If the digests still differ, the agent sends its set a page
//! at a time, and the coordinator answers each page with what that lacks.

use serde::{Deserialize, Serialize};
use tidewarp_checkpoint::{RunId, Tombstone, TombstoneDigest, Tombstones};

/// About 40 kB.
pub const PAGE: usize = 4096;

/// From an agent, of those that it knows, whether or not its disk has taken them yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TombstoneReport {
    pub digest: TombstoneDigest,
    pub page: Option<TombstonePage>,
}

/// The first of an agent's tombstones from some id on. If it is not full, there are no more.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TombstonePage {
    first: RunId,
    pub tombstones: Vec<Tombstone>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TombstoneAnswer {
    pub digest: TombstoneDigest,
    pub missing: Vec<Tombstone>,
    /// Only in answer to a page.
    pub next_page: Option<RunId>,
}

impl TombstonePage {
    pub fn of(all: &Tombstones, first: RunId) -> Self {
        Self { first, tombstones: all.starting_at(first).take(PAGE).collect() }
    }

    /// Once `all` has taken in this page, the next page's worth of `all` lies within what this one covers. Until then some
    /// may be passed over, and are left for the next pass.
    pub fn answer(&self, all: &Tombstones) -> TombstoneAnswer {
        let mut missing = Self::of(all, self.first).tombstones;
        let next_page = RunId(missing.get(PAGE - 1).map_or(0, |last| last.run.0.wrapping_add(1)));
        missing.retain(|it| self.tombstones.binary_search_by_key(&it.run, |own| own.run).is_err());
        TombstoneAnswer { digest: all.digest(), missing, next_page: Some(next_page) }
    }
}
