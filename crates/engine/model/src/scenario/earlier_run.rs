//! The output of an earlier run, as the input of a later one.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::Label;
use crate::{LpId, LpSet, Table, Time};

/// A range of more LPs than this is no tile's, so its rows are asked for by their time.
const MOST_LPS_OF_A_TILE: usize = 1 << 16;

/// A range of a table's rows, by their `time` and `lp`.
pub type RowKeys = Range<(Time, LpId)>;

/// A finished run. Its rows never change, so a model that reads them is still a function of its scenario.
///
/// Read in [`crate::Model::constants`], so that a machine fetches only what its own tiles need. Never read in
/// [`crate::Model::from_scenario`]: clients and agents call that too, and have no rows to give.
#[derive(Clone, PartialEq)]
pub struct EarlierRun {
    name: String,
    runs: EarlierRuns,
}

impl EarlierRun {
    pub const ALL_ROWS: RowKeys = (0, 0)..(Time::MAX, LpId::MAX);

    /// Hands over the rows that these LPs emitted, in order, each as words that begin with `time` and `lp`.
    ///
    /// # Panics
    /// If they cannot be had. That is a failure of this process and not of the model, so another may try again.
    pub fn read_of(&self, table: &Table, lps: &LpSet, mut visit: impl FnMut(&[u64])) {
        self.ask(|source| source.read(&self.name, table, Selection::Of(lps), &mut visit));
    }

    /// The same for a range of rows.
    pub fn read(&self, table: &Table, keys: RowKeys, mut visit: impl FnMut(&[u64])) {
        let ((first, from), (last, to)) = (keys.start, keys.end);
        let mut within = |row: &[u64]| {
            if keys.contains(&(row[0], row[1] as LpId)) {
                visit(row);
            }
        };
        if first == last && (from..to).len() <= MOST_LPS_OF_A_TILE {
            return self.read_of(table, &(from..to.max(from)).into(), within);
        }
        let times = Selection::During(first..last.saturating_add((to > 0).into()));
        self.ask(|source| source.read(&self.name, table, times, &mut within));
    }

    /// Says that a table will soon be read, so that it can be fetched meanwhile: the rows of a tile's LPs, or else
    /// [all](Self::ALL_ROWS). The run need not have that table.
    pub fn ask_ahead(&self, table: &Table, tile: Option<&LpSet>) {
        let rows = tile.map_or(Selection::During(0..Time::MAX), Selection::Of);
        self.runs.0.as_ref().inspect(|source| source.ask_ahead(&self.name, table, rows));
    }

    /// For a table that an earlier build of the model did not write. It panics as [`Self::read_of`] does.
    pub fn has(&self, table: &Table) -> bool {
        self.ask(|source| source.has(&self.name, table))
    }

    pub(super) fn fingerprint(&self) -> u128 {
        self.ask(|source| source.fingerprint(&self.name))
    }

    fn ask<T>(&self, question: impl FnOnce(&dyn RowSource) -> Result<T, String>) -> T {
        let source = self.runs.0.as_deref().ok_or_else(|| "this process has no earlier runs".to_owned());
        source.and_then(question).unwrap_or_else(|reason| panic!("cannot read run {}: {reason}", self.name))
    }
}

/// For engines: some of a table's rows.
pub enum Selection<'a> {
    Of(&'a LpSet),
    During(Range<Time>),
}

/// For engines: where the rows of earlier runs come from, and where a [`super::Shelf`] keeps its arrays.
pub trait RowSource: Send + Sync {
    /// Whether a scenario may name this run.
    fn admits(&self, _run: &str) -> bool {
        true
    }

    fn has(&self, run: &str, table: &Table) -> Result<bool, String>;

    /// A hash of all its tables.
    fn fingerprint(&self, run: &str) -> Result<u128, String>;

    fn read(
        &self,
        run: &str,
        table: &Table,
        rows: Selection,
        visit: &mut dyn FnMut(&[u64]),
    ) -> Result<(), String>;

    /// See [`EarlierRun::ask_ahead`].
    fn ask_ahead(&self, _run: &str, _: &Table, _: Selection) {}

    /// What `make` gives, or gave under this label before.
    fn shelved(&self, _: Label, make: &mut dyn FnMut() -> Vec<Bytes>) -> Vec<Bytes> {
        make()
    }
}

/// For engines: a [`RowSource`], if the process has one. It is no part of what a scenario says.
#[derive(Clone, Default)]
pub struct EarlierRuns(pub Option<Arc<dyn RowSource>>);

impl EarlierRuns {
    pub fn named(&self, name: &str) -> EarlierRun {
        EarlierRun { name: name.into(), runs: self.clone() }
    }
}

impl PartialEq for EarlierRuns {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl fmt::Debug for EarlierRuns {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("EarlierRuns")
    }
}
