//! What a deleted run leaves behind, so that an old disk cannot bring it back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::RunId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tombstone {
    pub run: RunId,
    /// The deletion is acknowledged once this many disks have it.
    pub copies: u32,
}

impl Tombstone {
    /// A disk that is full keeps it as an empty file of this name.
    pub fn name(self) -> String {
        format!("{}-{}.deleted", self.run, self.copies)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (run, copies) = name.strip_suffix(".deleted")?.split_once('-')?;
        Some(Self { run: run.parse().ok()?, copies: copies.parse().ok()? }).filter(|it| it.name() == name)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Tombstones(BTreeMap<RunId, Tombstone>);

impl Tombstones {
    pub fn contains(&self, run: RunId) -> bool {
        self.0.contains_key(&run)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Tombstone> {
        self.0.values().copied()
    }
}

impl FromIterator<Tombstone> for Tombstones {
    fn from_iter<I: IntoIterator<Item = Tombstone>>(tombstones: I) -> Self {
        Self(tombstones.into_iter().map(|it| (it.run, it)).collect())
    }
}
