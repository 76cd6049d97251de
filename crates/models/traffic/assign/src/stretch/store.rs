//! The tables of the runs within a stretch, and the arrays that are made of them. They never leave memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewarp_model::{Label, LpId, RowSource, Selection, Table};
use xxhash_rust::xxh3::xxh3_128;

use crate::loaded::grouped;

/// A table of one run.
#[derive(Serialize, Deserialize)]
pub struct Rows {
    pub table: Table,
    pub words: Vec<u64>,
    /// Where each LP's rows begin among the numbers of all, and those.
    #[serde(skip)]
    by_lp: OnceLock<(Vec<u32>, Vec<u32>)>,
}

pub type Tables = Arc<Vec<Rows>>;

/// Answers for the stretch's own runs, and passes on what is asked of any other.
pub struct Store {
    outside: Arc<dyn RowSource>,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    runs: BTreeMap<String, Tables>,
    /// Those of the runs outside.
    fingerprints: HashMap<String, u128>,
    /// Each with the stretch's own runs that it was made of.
    shelf: HashMap<Label, (Vec<String>, Vec<Bytes>)>,
    /// The same for the next label. A shelf asks for their fingerprints just before it gives one.
    sources: Vec<String>,
}

impl Rows {
    pub fn new(table: Table, mut words: Vec<u64>) -> Self {
        words.shrink_to_fit();
        Self { table, words, by_lp: OnceLock::new() }
    }

    pub fn row(&self, number: usize) -> &[u64] {
        &self.words[number * self.table.width()..][..self.table.width()]
    }

    pub fn numbers_of(&self, lp: LpId) -> &[u32] {
        let (starts, numbers) = self.by_lp.get_or_init(|| {
            let lps = self.words.chunks_exact(self.table.width()).map(|row| row[1] as LpId);
            let items = Vec::from_iter(lps.zip(0..));
            grouped(items.iter().map(|&(lp, _)| lp as usize + 1).max().unwrap_or(0), &items)
        });
        starts
            .get(lp as usize..lp as usize + 2)
            .map_or(&[], |ends| &numbers[ends[0] as usize..ends[1] as usize])
    }

    fn read(&self, rows: Selection, visit: &mut dyn FnMut(&[u64])) {
        match rows {
            Selection::Of(_) if self.words.is_empty() => {}
            Selection::Of(lps) => {
                let mut numbers = Vec::from_iter(lps.iter().flat_map(|lp| self.numbers_of(lp)).copied());
                numbers.sort_unstable();
                numbers.into_iter().for_each(|number| visit(self.row(number as usize)));
            }
            Selection::During(times) => {
                self.words
                    .chunks_exact(self.table.width())
                    .filter(|row| times.contains(&row[0]))
                    .for_each(visit);
            }
        }
    }
}

impl Store {
    pub fn new(outside: Arc<dyn RowSource>) -> Self {
        Self { outside, contents: Mutex::default() }
    }

    pub fn add(&self, run: String, tables: Tables) {
        self.contents().runs.insert(run, tables);
    }

    pub fn tables_of(&self, run: &str) -> Option<Tables> {
        self.contents().runs.get(run).cloned()
    }

    /// Lets go of all its other runs, and of whatever was made of them.
    pub fn keep_only(&self, kept: &[&str]) {
        let Contents { runs, shelf, .. } = &mut *self.contents();
        runs.retain(|run, _| kept.contains(&run.as_str()));
        shelf.retain(|_, (sources, _)| sources.iter().all(|run| runs.contains_key(run)));
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl RowSource for Store {
    fn has(&self, run: &str, table: &Table) -> Result<bool, String> {
        match self.tables_of(run) {
            Some(tables) => Ok(tables.iter().any(|it| it.table.name == table.name)),
            None => self.outside.has(run, table),
        }
    }

    fn fingerprint(&self, run: &str) -> Result<u128, String> {
        let Contents { runs, fingerprints, sources, .. } = &mut *self.contents();
        if runs.contains_key(run) {
            // What is made of it is on no other shelf, so its name will do.
            sources.push(run.into());
            return Ok(xxh3_128(run.as_bytes()));
        }
        if !fingerprints.contains_key(run) {
            fingerprints.insert(run.into(), self.outside.fingerprint(run)?);
        }
        Ok(fingerprints[run])
    }

    fn read(
        &self,
        run: &str,
        table: &Table,
        rows: Selection,
        visit: &mut dyn FnMut(&[u64]),
    ) -> Result<(), String> {
        let Some(tables) = self.tables_of(run) else { return self.outside.read(run, table, rows, visit) };
        let found = tables.iter().find(|it| it.table == *table);
        found.map(|it| it.read(rows, visit)).ok_or_else(|| format!("it has no table `{}`", table.name))
    }

    fn shelved(&self, label: Label, make: &mut dyn FnMut() -> Vec<Bytes>) -> Vec<Bytes> {
        let sources = std::mem::take(&mut self.contents().sources);
        if let Some((_, arrays)) = self.contents().shelf.get(&label) {
            return arrays.clone();
        }
        let arrays = if sources.is_empty() { self.outside.shelved(label, make) } else { make() };
        self.contents().shelf.insert(label, (sources, arrays.clone()));
        arrays
    }
}
