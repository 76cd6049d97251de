//! What deleted runs leave on every disk, so that an old disk cannot bring them back.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::RunId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tombstone {
    pub run: RunId,
    /// The deletion is acknowledged once this many disks have it.
    pub copies: u32,
}

impl Tombstone {
    /// A disk that is full keeps it as an empty file of this name, as earlier builds always did.
    pub(crate) fn name(self) -> String {
        format!("{}-{}.deleted", self.run, self.copies)
    }

    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (run, copies) = name.strip_suffix(".deleted")?.split_once('-')?;
        Some(Self { run: run.parse().ok()?, copies: copies.parse().ok()? }).filter(|it| it.name() == name)
    }
}

/// A set that only grows, so any two are reconciled by taking their union. A clone is cheap.
#[derive(Clone, Debug, Default)]
pub struct Tombstones {
    by_run: Arc<BTreeMap<RunId, Tombstone>>,
    digest: TombstoneDigest,
}

/// The same for any two sets of the same runs, in whatever order they were added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TombstoneDigest(u64);

impl Tombstones {
    /// Says whether it is new.
    pub fn insert(&mut self, tombstone: Tombstone) -> bool {
        let is_new = !self.contains(tombstone.run);
        if is_new {
            Arc::make_mut(&mut self.by_run).insert(tombstone.run, tombstone);
            self.digest.0 = self.digest.0.wrapping_add(xxh3_64(&tombstone.run.0.to_le_bytes()));
        }
        is_new
    }

    pub fn get(&self, run: RunId) -> Option<Tombstone> {
        self.by_run.get(&run).copied()
    }

    pub fn contains(&self, run: RunId) -> bool {
        self.by_run.contains_key(&run)
    }

    pub fn count(&self) -> usize {
        self.by_run.len()
    }

    pub fn digest(&self) -> TombstoneDigest {
        self.digest
    }

    /// In the order of their runs' ids.
    pub fn starting_at(&self, first: RunId) -> impl Iterator<Item = Tombstone> {
        self.by_run.range(first..).map(|(_, &tombstone)| tombstone)
    }

    pub fn iter(&self) -> impl Iterator<Item = Tombstone> {
        self.by_run.values().copied()
    }
}

impl FromIterator<Tombstone> for Tombstones {
    fn from_iter<I: IntoIterator<Item = Tombstone>>(tombstones: I) -> Self {
        let mut all = Self::default();
        tombstones.into_iter().for_each(|tombstone| _ = all.insert(tombstone));
        all
    }
}
