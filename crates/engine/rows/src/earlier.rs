//! Reads ranges of rows from the parts of finished runs, for models that take those as their input.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use tidewarp_model::{LpId, RowKeys, RowSource, Table, Time};

use crate::read_words;

/// Tiles are mostly built in order, so the parts that one needs are those that the last one did.
const DECODED_BYTES: usize = 64 << 20;

/// Where the parts are kept.
pub trait PartStore: Send {
    fn has(&mut self, run: &str, table: &str) -> Result<bool, String> {
        self.count(run, table).map(|_| true)
    }

    fn count(&mut self, run: &str, table: &str) -> Result<usize, String>;
    fn fetch(&mut self, run: &str, table: &str, part: usize) -> Result<Bytes, String>;
}

/// Finds the first part of a range by bisection, so that it fetches few besides those that hold the rows.
pub struct PartReader<S>(Mutex<Reader<S>>);

struct Reader<S> {
    store: S,
    /// The last key of each part that has been decoded. An empty part has none.
    last_keys: HashMap<PartName, Option<(Time, LpId)>>,
    /// The most recently used last.
    decoded: VecDeque<(PartName, Vec<u64>)>,
}

/// A run, a table, and a position.
type PartName = (String, String, usize);

impl<S: PartStore> PartReader<S> {
    pub fn new(store: S) -> Self {
        Self(Mutex::new(Reader { store, last_keys: HashMap::new(), decoded: VecDeque::new() }))
    }
}

impl<S: PartStore> RowSource for PartReader<S> {
    fn has(&self, run: &str, table: &Table) -> Result<bool, String> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).store.has(run, &table.name)
    }

    fn read(
        &self,
        run: &str,
        table: &Table,
        keys: RowKeys,
        visit: &mut dyn FnMut(&[u64]),
    ) -> Result<(), String> {
        let mut reader = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let (name, parts) =
            (|part| (run.to_owned(), table.name.clone(), part), reader.store.count(run, &table.name)?);
        let (mut first, mut beyond) = (0, if keys.start == (0, 0) { 0 } else { parts });
        while first < beyond {
            let middle = first.midpoint(beyond);
            let is_before = reader.last_key(name(middle), table)?.is_some_and(|last| last < keys.start);
            (first, beyond) = if is_before { (middle + 1, beyond) } else { (first, middle) };
        }
        for part in first..parts {
            let (words, width) = (reader.words(name(part), table)?, table.width());
            let [start, end] = [keys.start, keys.end].map(|bound| width * rows_before(words, width, bound));
            words[start..end.max(start)].chunks_exact(width).for_each(&mut *visit);
            if end < words.len() {
                break;
            }
        }
        Ok(())
    }
}

impl<S: PartStore> Reader<S> {
    fn last_key(&mut self, name: PartName, table: &Table) -> Result<Option<(Time, LpId)>, String> {
        if !self.last_keys.contains_key(&name) {
            self.words(name.clone(), table)?;
        }
        Ok(self.last_keys[&name])
    }

    fn words(&mut self, name: PartName, table: &Table) -> Result<&[u64], String> {
        let known = self.decoded.iter().position(|(decoded, _)| *decoded == name);
        let words = match known.and_then(|position| self.decoded.remove(position)) {
            Some((_, words)) => words,
            None => read_words(table, self.store.fetch(&name.0, &name.1, name.2)?)
                .map_err(|error| error.to_string())?,
        };
        self.last_keys.insert(name.clone(), words.rchunks_exact(table.width()).next().map(key));
        let room = DECODED_BYTES.saturating_sub(size_of_val(&*words));
        while self.decoded.iter().map(|(_, words)| size_of_val(&**words)).sum::<usize>() > room {
            self.decoded.pop_front();
        }
        self.decoded.push_back((name, words));
        Ok(&self.decoded[self.decoded.len() - 1].1)
    }
}

fn key(row: &[u64]) -> (Time, LpId) {
    (row[0], row[1] as LpId)
}

fn rows_before(words: &[u64], width: usize, bound: (Time, LpId)) -> usize {
    let (mut low, mut high) = (0, words.len() / width);
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if key(&words[middle * width..]) < bound { (middle + 1, high) } else { (low, middle) };
    }
    low
}

#[cfg(test)]
mod tests {
    use tidewarp_model::ColumnKind;

    use super::*;
    use crate::encode_part;

    struct Counting(Vec<Bytes>, usize);

    impl PartStore for Counting {
        fn count(&mut self, _: &str, _: &str) -> Result<usize, String> {
            Ok(self.0.len())
        }

        fn fetch(&mut self, _: &str, _: &str, part: usize) -> Result<Bytes, String> {
            self.1 += 1;
            Ok(self.0[part].clone())
        }
    }

    #[test]
    fn a_range_gives_exactly_its_rows_from_few_parts() {
        let table = Table::new("t", &[("n", ColumnKind::U64)]);
        // Rows of one key span parts, and some keys have none.
        let rows: Vec<[u64; 3]> = (0..320).map(|n| [n / 160, n % 160 / 7 * 2, n]).collect();
        let parts: Vec<_> =
            rows.chunks(5).map(|rows| encode_part(&table, rows.as_flattened()).unwrap().parquet).collect();
        for (time, lp) in (0..3).flat_map(|time| (0..48).map(move |lp| (time, lp))) {
            let (keys, reader, mut found) =
                ((time, lp)..(time, lp + 2), PartReader::new(Counting(parts.clone(), 0)), Vec::new());
            reader.read("run", &table, keys.clone(), &mut |row| found.push(row.to_vec())).unwrap();
            assert_eq!(
                found,
                Vec::from_iter(rows.iter().filter(|row| keys.contains(&key(*row))).map(Vec::from))
            );
            assert!(reader.0.into_inner().unwrap().store.1 <= 10);
        }
    }
}
