//! Holds a sequential run that has started again to the rows that an earlier command saved.

use tidewarp_model::ModelSpec;
use tidewarp_results::Summary;
use tidewarp_rows::RowDigest;

use super::EVENTS_IN_A_STEP;
use crate::models::AnyModel;

/// Whether a model gives the rows that a summary describes. Nothing is written.
pub fn gives_rows_of(summary: &Summary, model: &dyn AnyModel) -> bool {
    let spec = model.spec();
    let Some(mut catch_up) = CatchUp::with(summary, &spec) else { return true };
    let mut oracle = model.start_sequential().ok();
    loop {
        let has_ended = oracle.as_mut().is_none_or(|it| !it.advance(EVENTS_IN_A_STEP).unwrap_or(false));
        for (table, words) in oracle.iter_mut().flat_map(|it| it.rows()).enumerate() {
            catch_up.see(table, &std::mem::take(words));
        }
        if let Some(verdict) = catch_up.verdict(has_ended) {
            return verdict;
        }
    }
}

pub struct CatchUp<'a> {
    spec: &'a ModelSpec,
    earlier: &'a Summary,
    /// Of each table, as far as the earlier rows go.
    computed: Vec<RowDigest>,
    has_more_rows: bool,
}

impl<'a> CatchUp<'a> {
    /// `None` if nothing is known to have been saved.
    pub fn with(earlier: &'a Summary, spec: &'a ModelSpec) -> Option<Self> {
        let computed = vec![RowDigest::default(); spec.tables.len()];
        (!earlier.rows.is_empty()).then_some(Self { spec, earlier, computed, has_more_rows: false })
    }

    pub fn saved_rows(&self, table: usize) -> u64 {
        self.earlier.rows.get(&self.spec.tables[table].name).copied().unwrap_or(0)
    }

    /// Takes a table's next rows.
    pub fn see(&mut self, table: usize, words: &[u64]) {
        let width = self.spec.tables[table].width();
        let rows = (self.saved_rows(table) - self.computed[table].rows).min((words.len() / width) as u64);
        let (saved, more) = words.split_at(rows as usize * width);
        self.computed[table] = self.computed[table].then(RowDigest::of_rows(width, saved));
        self.has_more_rows |= !more.is_empty();
    }

    /// Whether the rows are the saved ones, once that can be told.
    pub fn verdict(&self, has_ended: bool) -> Option<bool> {
        let is_complete = self.earlier.is_complete(self.spec);
        if is_complete && self.has_more_rows {
            return Some(false);
        }
        let is_level = self.computed.iter().enumerate().all(|(table, it)| it.rows == self.saved_rows(table));
        (has_ended || is_level && !is_complete)
            .then(|| self.earlier.describes(&self.spec.tables, &self.computed))
    }
}
