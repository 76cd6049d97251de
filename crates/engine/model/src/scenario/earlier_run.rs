//! The output of an earlier run, as the input of a later one.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::{LpId, Table, Time};

/// A range of a table's rows, by their `time` and `lp`.
pub type RowKeys = Range<(Time, LpId)>;

/// A finished run. Its rows never change, so a model that reads them is still a function of its scenario.
///
/// Read in [`crate::Model::constants`], so that a worker fetches only what its own tiles need. Never read in
/// [`crate::Model::from_scenario`]: clients and agents call that too, and have no rows to give.
#[derive(Clone)]
pub struct EarlierRun {
    name: String,
    runs: EarlierRuns,
}

impl EarlierRun {
    pub const ALL_ROWS: RowKeys = (0, 0)..(Time::MAX, LpId::MAX);

    /// Hands over these rows in order, each as words that begin with `time` and `lp`.
    ///
    /// # Panics
    /// If they cannot be had. That is a failure of this process and not of the model, so another may try again.
    pub fn read(&self, table: &Table, keys: RowKeys, mut visit: impl FnMut(&[u64])) {
        self.ask(table, |source| source.read(&self.name, table, keys, &mut visit));
    }

    /// For a table that an earlier build of the model did not write. It panics as [`Self::read`] does.
    pub fn has(&self, table: &Table) -> bool {
        self.ask(table, |source| source.has(&self.name, table))
    }

    fn ask<T>(&self, table: &Table, question: impl FnOnce(&dyn RowSource) -> Result<T, String>) -> T {
        let source = self.runs.0.as_deref().ok_or_else(|| "this process has no earlier runs".to_owned());
        let fail = |reason| panic!("cannot read table `{}` of run {}: {reason}", table.name, self.name);
        source.and_then(question).unwrap_or_else(fail)
    }
}

/// For engines: where the rows of earlier runs come from.
pub trait RowSource: Send + Sync {
    /// Whether a scenario may name this run.
    fn admits(&self, _run: &str) -> bool {
        true
    }

    fn has(&self, run: &str, table: &Table) -> Result<bool, String>;

    fn read(
        &self,
        run: &str,
        table: &Table,
        keys: RowKeys,
        visit: &mut dyn FnMut(&[u64]),
    ) -> Result<(), String>;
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
