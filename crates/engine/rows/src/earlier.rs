//! Reads ranges of rows from the parts of finished runs, for models that take those as their input.
//!
//! No budget counts what is kept here. So a part is decoded a stretch at a time, and only one of each table is held.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, PoisonError};

use bytes::Bytes;
use tidewarp_model::{LpId, RowKeys, RowSource, Table, Time};

use crate::read::read_batches_from;
use crate::{RowsError, batch_words};

const ROWS_IN_A_STRETCH: usize = 8192;
/// Tiles are mostly built in order, so the stretches that one needs are those that the last one did.
const KEPT_STRETCHES: usize = 4;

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
    /// For each part that has been seen, the last key of each of its stretches.
    last_keys: HashMap<PartName, Vec<(Time, LpId)>>,
    open: Vec<OpenPart>,
    /// The most recently used last.
    decoded: VecDeque<(PartName, usize, Vec<u64>)>,
}

/// A run, a table, and a position.
type PartName = (String, String, usize);

struct OpenPart {
    name: PartName,
    parquet: Bytes,
    /// The stretches from this one on.
    next: usize,
    stretches: Box<dyn Iterator<Item = Result<Vec<u64>, String>> + Send>,
}

impl<S: PartStore> PartReader<S> {
    pub fn new(store: S) -> Self {
        let (last_keys, open, decoded) = Default::default();
        Self(Mutex::new(Reader { store, last_keys, open, decoded }))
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
            let is_before =
                reader.last_keys(&name(middle), table)?.last().is_some_and(|&last| last < keys.start);
            (first, beyond) = if is_before { (middle + 1, beyond) } else { (first, middle) };
        }
        for name in (first..parts).map(name) {
            let last_keys = reader.last_keys(&name, table)?;
            for stretch in last_keys.partition_point(|&last| last < keys.start)..last_keys.len() {
                let (words, width) = (reader.words(&name, stretch, table)?, table.width());
                let [start, end] =
                    [keys.start, keys.end].map(|bound| width * rows_before(words, width, bound));
                words[start..end.max(start)].chunks_exact(width).for_each(&mut *visit);
                if end < words.len() {
                    return Ok(());
                }
            }
        }
        reader.close(run, table);
        Ok(())
    }
}

impl<S: PartStore> Reader<S> {
    fn last_keys(&mut self, name: &PartName, table: &Table) -> Result<&[(Time, LpId)], String> {
        if !self.last_keys.contains_key(name) {
            let mut keys = Vec::new();
            while let Some(words) = self.decode(name, keys.len(), table)? {
                keys.push(key(&words[words.len() - table.width()..]));
            }
            self.last_keys.insert(name.clone(), keys);
        }
        Ok(&self.last_keys[name])
    }

    fn words(&mut self, name: &PartName, stretch: usize, table: &Table) -> Result<&[u64], String> {
        let known = self.decoded.iter().position(|(part, position, _)| (part, *position) == (name, stretch));
        let words = match known.and_then(|position| self.decoded.remove(position)) {
            Some((.., words)) => words,
            None => self.decode(name, stretch, table)?.ok_or("a part has fewer rows than it had")?,
        };
        if self.decoded.len() == KEPT_STRETCHES {
            self.decoded.pop_front();
        }
        self.decoded.push_back((name.clone(), stretch, words));
        Ok(&self.decoded[self.decoded.len() - 1].2)
    }

    /// Gives nothing past the end of the part.
    fn decode(&mut self, name: &PartName, stretch: usize, table: &Table) -> Result<Option<Vec<u64>>, String> {
        let mut part = match self.close(&name.0, table).filter(|part| part.name == *name) {
            Some(part) if part.next == stretch => part,
            Some(part) => OpenPart::at(name, part.parquet, stretch, table)?,
            None => OpenPart::at(name, self.store.fetch(&name.0, &name.1, name.2)?, stretch, table)?,
        };
        let words = part.stretches.next().transpose()?;
        part.next += 1;
        self.open.push(part);
        Ok(words)
    }

    fn close(&mut self, run: &str, table: &Table) -> Option<OpenPart> {
        let position = self.open.iter().position(|part| part.name.0 == run && part.name.1 == table.name)?;
        Some(self.open.swap_remove(position))
    }
}

impl OpenPart {
    fn at(name: &PartName, parquet: Bytes, next: usize, table: &Table) -> Result<Self, String> {
        let (table, explain) = (table.clone(), |error: RowsError| error.to_string());
        let batches = read_batches_from(parquet.clone(), next * ROWS_IN_A_STRETCH, ROWS_IN_A_STRETCH);
        let words =
            move |batch: Result<_, _>| batch.and_then(|batch| batch_words(&table, &batch)).map_err(explain);
        Ok(Self {
            name: name.clone(),
            parquet,
            next,
            stretches: Box::new(batches.map_err(explain)?.map(words)),
        })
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
    use tidewarp_model::hash::mix;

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

    #[test]
    fn ranges_of_large_parts_are_exact_in_any_order() {
        let table = Table::new("t", &[("n", ColumnKind::U64), ("odd", ColumnKind::Bool)]);
        let rows: Vec<[u64; 4]> = (0..400_000).map(|n| [0, n / 1000, mix(n), mix(n) % 2]).collect();
        let part = |rows: &[[u64; 4]]| encode_part(&table, rows.as_flattened()).unwrap().parquet;
        let reader = PartReader::new(Counting(rows.chunks(20 * ROWS_IN_A_STRETCH).map(part).collect(), 0));
        let check = |lp: LpId| {
            let mut found = Vec::new();
            reader
                .read("run", &table, (0, lp)..(0, lp + 1), &mut |row| found.extend_from_slice(row))
                .unwrap();
            assert!(found == rows[lp as usize * 1000..][..1000].as_flattened(), "at {lp}");
        };
        (0..400).for_each(check);
        assert!(reader.0.lock().unwrap().store.1 <= 9, "reading in order fetches a part again and again");
        (0..400).rev().chain((0..100).map(|draw| (mix(draw) % 400) as LpId)).for_each(check);
    }
}
