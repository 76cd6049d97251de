//! Earlier runs whose parts came along with a scenario, among its files.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use bytes::Bytes;
use tidewarp_model::{Label, RowSource, Selection, Table};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use crate::{RowsError, Sheaf};

/// A process that runs a chain by itself keeps this much from one run to the next.
const MOST_SHELVED: usize = 64;
const MOST_SHELVED_BYTES: usize = 2 << 30;

/// The most recently used last.
static SHELF: Mutex<VecDeque<(Label, Vec<Bytes>)>> = Mutex::new(VecDeque::new());

/// The key among a scenario's files of a part that travels with it.
pub fn attachment_key(run: &str, table: &str, part: usize) -> String {
    format!("{run}/{table}/{part}")
}

type Parts = [(Bytes, OnceLock<Result<Sheaf, RowsError>>)];

pub struct AttachedRuns {
    files: BTreeMap<String, Bytes>,
    /// By run and table.
    tables: Mutex<HashMap<(String, String), Arc<Parts>>>,
    /// Threads that begin to read together each begin with another part, and so share the work.
    turn: AtomicUsize,
}

impl AttachedRuns {
    pub fn new(files: BTreeMap<String, Bytes>) -> Self {
        Self { files, tables: Mutex::default(), turn: AtomicUsize::new(0) }
    }

    pub fn include(&self, run: &str) -> bool {
        self.files_of(run).next().is_some()
    }

    /// As [`RowSource::read`], with the sheaves kept on another's shelf.
    pub fn read_through(
        &self,
        shelf: &dyn RowSource,
        run: &str,
        table: &Table,
        rows: Selection,
        visit: &mut dyn FnMut(&[u64]),
    ) -> Result<(), String> {
        let parts = self.parts(run, table);
        if parts.is_empty() {
            return Err(format!("its table `{}` did not come with the scenario", table.name));
        }
        let sheaf = |part: usize| {
            let (parquet, sheaf) = &parts[part % parts.len()];
            sheaf.get_or_init(|| open(shelf, table, parquet)).as_ref().map_err(RowsError::to_string)
        };
        let first = self.turn.fetch_add(1, Ordering::Relaxed).wrapping_mul(7) % parts.len();
        (first..first + parts.len()).try_for_each(|part| sheaf(part).map(drop))?;
        let sheaves = (0..parts.len()).flat_map(sheaf);
        Sheaf::read(sheaves, table, &rows.into(), visit).map_err(|error| error.to_string())
    }

    fn files_of(&self, run: &str) -> impl Iterator<Item = (&str, &Bytes)> {
        let prefix = format!("{run}/");
        let later = self.files.range(prefix.clone()..);
        later.map_while(move |(key, file)| Some((key.strip_prefix(&prefix)?, file)))
    }

    fn parts(&self, run: &str, table: &Table) -> Arc<Parts> {
        let parts = (0..).map_while(|part| self.files.get(&attachment_key(run, &table.name, part)));
        let unread = || parts.map(|part| (part.clone(), OnceLock::new())).collect();
        lock(&self.tables).entry((run.into(), table.name.clone())).or_insert_with(unread).clone()
    }
}

/// A part that cannot be read is shelved as nothing, and whoever finds that learns why for itself.
fn open(shelf: &dyn RowSource, table: &Table, parquet: &Bytes) -> Result<Sheaf, RowsError> {
    let pack = || Sheaf::pack(table, parquet.clone());
    let hash = xxh3_128(parquet) ^ xxh3_128(format!("{table:?}").as_bytes());
    let shelved = shelf.shelved(Label { hash, is_lasting: false }, &mut || Vec::from_iter(pack())).pop();
    Sheaf::open(table, shelved.map_or_else(pack, Ok)?)
}

impl RowSource for AttachedRuns {
    fn has(&self, run: &str, table: &Table) -> Result<bool, String> {
        let has_table = || self.files.contains_key(&attachment_key(run, &table.name, 0));
        self.include(run).then(has_table).ok_or_else(|| "it did not come with the scenario".into())
    }

    fn fingerprint(&self, run: &str) -> Result<u128, String> {
        let mut hasher = Xxh3Default::new();
        for (name, file) in self.files_of(run) {
            [name.as_bytes(), file].into_iter().for_each(|bytes| hasher.update(bytes));
        }
        Ok(hasher.digest128())
    }

    fn read(
        &self,
        run: &str,
        table: &Table,
        rows: Selection,
        visit: &mut dyn FnMut(&[u64]),
    ) -> Result<(), String> {
        self.read_through(self, run, table, rows, visit)
    }

    fn shelved(&self, label: Label, make: &mut dyn FnMut() -> Vec<Bytes>) -> Vec<Bytes> {
        if !label.is_lasting {
            return make();
        }
        let known = lock(&SHELF).iter().find(|(known, _)| *known == label).map(|(_, arrays)| arrays.clone());
        let (arrays, mut shelf) = (known.unwrap_or_else(make), lock(&SHELF));
        shelf.retain(|(known, _)| *known != label);
        shelf.push_back((label, arrays.clone()));
        while shelf.len() > MOST_SHELVED
            || shelf.iter().flat_map(|(_, arrays)| arrays).map(Bytes::len).sum::<usize>() > MOST_SHELVED_BYTES
        {
            shelf.pop_front();
        }
        arrays
    }
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
