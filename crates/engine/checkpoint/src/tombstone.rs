//! What a deleted run leaves on every disk, so that an old disk cannot bring it back.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::RunId;

const SUFFIX: &str = ".deleted";

/// Its text form is the name of an empty file, which even a full disk usually has room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tombstone {
    pub run: RunId,
    /// The deletion is acknowledged once this many disks have it.
    pub copies: u32,
}

impl Tombstone {
    pub fn parse(name: &str) -> Option<Self> {
        let (run, copies) = name.strip_suffix(SUFFIX)?.split_once('-')?;
        Some(Self { run: run.parse().ok()?, copies: copies.parse().ok()? })
    }
}

impl fmt::Display for Tombstone {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}{SUFFIX}", self.run, self.copies)
    }
}
