//! What an agent reads from its disk when it starts, or when that has gained runs.

use std::io;

use tidewarp_catalog::files::{self, Stored};
use tidewarp_checkpoint::{Address, DiskSummary, PieceStore, Storage};

#[derive(Clone, Debug, Default)]
pub struct Saved {
    pub runs: DiskSummary,
    pub catalog: Stored,
}

impl Saved {
    pub fn read(disk: &dyn Storage, machine: &Address) -> io::Result<Self> {
        let catalog = files::read(disk)?;
        Ok(Self { runs: PieceStore(disk).summary(machine, &catalog.catalog.tombstones())?, catalog })
    }

    /// It first deletes half-written files, and finishes deletions that were cut short. Nothing else may be writing.
    pub fn recover(disk: &dyn Storage, machine: &Address) -> io::Result<Self> {
        let catalog = files::read(disk)?;
        let deleted = catalog.catalog.tombstones();
        PieceStore(disk).remove_leftovers(&deleted)?;
        Ok(Self { runs: PieceStore(disk).summary(machine, &deleted)?, catalog })
    }
}
