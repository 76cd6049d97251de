//! The proof that a table's folder holds exactly its rows. It does no I/O, so the simulator runs it too.

use std::collections::BTreeMap;
use std::ffi::OsString;

use tidewarp_rows::RowDigest;

use crate::part_name;

/// The parts of one table whose contents have been checked. A `Stamp` differs once a file has been changed, so that
/// none need be read twice.
#[derive(Debug, Default)]
pub struct Ledger<Stamp> {
    stamps: Vec<Stamp>,
    digest: RowDigest,
}

impl<Stamp: PartialEq> Ledger<Stamp> {
    /// How many there are, and so the number of the next.
    pub fn parts(&self) -> usize {
        self.stamps.len()
    }

    pub fn digest(&self) -> RowDigest {
        self.digest
    }

    pub fn enter(&mut self, stamp: Stamp, digest: RowDigest) {
        self.stamps.push(stamp);
        self.digest = self.digest.then(digest);
    }

    /// Takes all that the table's folder holds, and gives the names that do not belong there. Fails with the name of
    /// the first part that is no longer as it was entered.
    pub fn audit(&self, mut listing: BTreeMap<OsString, Stamp>) -> Result<Vec<OsString>, String> {
        for (index, stamp) in self.stamps.iter().enumerate() {
            if listing.remove(&OsString::from(part_name(index))).as_ref() != Some(stamp) {
                return Err(part_name(index));
            }
        }
        Ok(listing.into_keys().collect())
    }
}
