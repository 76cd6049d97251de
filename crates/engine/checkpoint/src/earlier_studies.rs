//! Knows the runs of studies that earlier releases began, which had no way to hold them against `--keep`.

use crate::Manifest;

/// How the tables of each kind of run begin, if a later run of the study reads it. An ordinary run's own tables come first.
/// Those releases cannot change, so neither does this.
const FIRST_TABLES: [[&str; 2]; 2] = [["plans", "long_routes"], ["link_delays", "origin_waits"]];

impl Manifest {
    /// Whether a study may need the run, though it never said so.
    pub fn is_of_an_earlier_study(&self) -> bool {
        let first = || self.spec.tables.iter().take(2).map(|table| &*table.name);
        !self.could_be_held && FIRST_TABLES.into_iter().any(|names| first().eq(names))
    }
}
