//! Compares a results folder, row by row, with a sequential run.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::path::{Path, PathBuf};

use tidewarp_model::{ColumnKind, ModelSpec, Table, Time};
use tidewarp_rows::{RowDigest, RowsError, read_words};
use tidewarp_sequential::{Outcome, Sequential};

use self::Unverified::Difference;
use crate::{Error, Folder, State, Summary, hex, named_totals, part_name};

/// Few, so that little is computed past the end of a stopped run.
const EVENTS_IN_A_STEP: u64 = 10_000;

#[derive(Debug, thiserror::Error)]
pub enum Unverified {
    /// The first thing found that a sequential run does not give.
    #[error("{0}")]
    Difference(String),
    /// A file could not be read, so it may be right or wrong.
    #[error(transparent)]
    Unread(#[from] Error),
}

/// A finished run must equal the sequential run in everything. Any other must be a prefix of it, which
/// reaches the GVT of its summary unless that says that parts are missing.
pub struct Verifier<'a> {
    spec: &'a ModelSpec,
    summary: Option<Summary>,
    tables: Vec<SavedTable<'a>>,
    /// The folder claims to hold every row before this time.
    complete_before: Time,
}

impl<'a> Verifier<'a> {
    pub fn new(folder: &'a Folder, spec: &'a ModelSpec) -> Result<Self, Error> {
        // Read before the parts are listed, so that a run that ends meanwhile is not taken to have lost some.
        let summary = folder.summary()?;
        let complete_before = match &summary {
            Some(summary) if summary.state == State::Finished => Time::MAX,
            Some(summary) if summary.missing.is_empty() => summary.gvt().unwrap_or(0),
            _ => 0,
        };
        // While the run goes on, a part may take the tail's place at any moment.
        let is_still = || Ok::<_, Error>(summary.is_some() || !folder.is_in_use()?);
        let with_tails = is_still()?;
        let saved = |table| SavedTable::new(folder, table, with_tails);
        let tables = spec.tables.iter().map(saved).collect::<Result<_, Error>>()?;
        if with_tails && (folder.summary()? != summary || !is_still()?) {
            // It has been resumed meanwhile.
            return Self::new(folder, spec);
        }
        Ok(Self { spec, summary, tables, complete_before })
    }

    /// Checks only the [files that readers take](Folder::unbroken_files) of some tables, and nothing of the summary.
    pub fn of_unbroken_files(folder: &'a Folder, spec: &'a ModelSpec, of: &[Table]) -> Result<Self, Error> {
        let saved = |table: &'a Table| {
            let (mut saved, taken) =
                (SavedTable::new(folder, table, true)?, folder.unbroken_files(&table.name)?);
            saved.unread.retain(|name| of.contains(table) && taken.contains(name));
            Ok(saved)
        };
        let tables = spec.tables.iter().map(saved).collect::<Result<_, Error>>()?;
        Ok(Self { spec, summary: None, tables, complete_before: 0 })
    }

    /// Ends each table before its first damaged file, as if that were missing.
    pub fn short_of_damage(mut self) -> Self {
        for table in &mut self.tables {
            let sound = table.unread.iter().take_while(|name| !table.is_damaged(name)).count();
            table.unread.truncate(sound);
        }
        self
    }

    /// Checks a little more, and says whether to call again.
    pub fn step(&mut self, oracle: &mut dyn Sequential) -> Result<bool, Unverified> {
        let advanced = oracle.advance(EVENTS_IN_A_STEP);
        let mut has_unchecked_rows = false;
        for (table, rows) in self.tables.iter_mut().zip(oracle.rows()) {
            table.compare(&std::mem::take(rows), self.complete_before)?;
            has_unchecked_rows |= table.next_row()?.is_some();
        }
        let reached = advanced.as_ref().map_or_else(|fault| fault.time, |_| oracle.outcome().gvt);
        let has_more_to_check = has_unchecked_rows || reached < self.complete_before;
        match advanced {
            Ok(true) => Ok(has_more_to_check),
            Ok(false) => self.check_end(oracle.outcome()).map(|()| false),
            Err(fault) if has_more_to_check => {
                Err(Difference(format!("the results go on, but in the sequential run {fault}")))
            }
            Err(_) => Ok(false),
        }
    }

    /// The rows found equal so far.
    pub fn rows(&self) -> u64 {
        self.tables.iter().map(|table| table.checked.rows).sum()
    }

    pub fn is_finished_run(&self) -> bool {
        self.complete_before == Time::MAX
    }

    fn check_end(&mut self, outcome: &Outcome) -> Result<(), Unverified> {
        for table in &mut self.tables {
            if table.next_row()?.is_some() {
                return Err(table.difference(None));
            }
        }
        let Some(summary) = self.summary.as_ref().filter(|_| self.is_finished_run()) else { return Ok(()) };
        let digests = Vec::from_iter(self.tables.iter().map(|table| table.checked));
        let own = Summary::of_rows(&self.spec.tables, &digests);
        if !summary.describes(&self.spec.tables, &digests) {
            same("digest", &summary.digest, &own.digest)?;
            same("whole_digest", &summary.whole_digest, &own.whole_digest)?;
        }
        same("rows", &summary.rows, &own.rows)?;
        same("event_digest", &summary.event_digest, &hex(outcome.event_digest))?;
        same("events_committed", &summary.events_committed, &outcome.events)?;
        same("model", &summary.model, &named_totals(self.spec, &outcome.totals))
    }
}

fn same<T: PartialEq + Debug>(key: &str, saved: &T, expected: &T) -> Result<(), Unverified> {
    if saved == expected {
        return Ok(());
    }
    Err(Difference(format!(
        "{}: `{key}` is {saved:?}, but the sequential run gives {expected:?}",
        Folder::SUMMARY
    )))
}

/// A table's saved rows, read one part at a time.
struct SavedTable<'a> {
    folder: &'a Folder,
    table: &'a Table,
    unread: VecDeque<PathBuf>,
    /// Read at the start, since `resume` may remove it before its turn comes.
    tail: Option<Vec<u8>>,
    /// Whether the present file's bytes are those that its rows give.
    is_as_written: bool,
    files_read: usize,
    part: PathBuf,
    words: Vec<u64>,
    /// The next word to check.
    position: usize,
    checked: RowDigest,
}

impl<'a> SavedTable<'a> {
    fn new(folder: &'a Folder, table: &'a Table, with_tail: bool) -> Result<Self, Error> {
        let tail = if with_tail { folder.read(Path::new(&table.name).join(Folder::TAIL))? } else { None };
        // A listing may miss a part that is added meanwhile, and have the next. A second one has all up to there.
        let last = folder.file_names(&table.name)?.into_iter().rfind(|file| !file.ends_with(Folder::TAIL));
        let mut unread = VecDeque::from(folder.file_names(&table.name)?);
        unread.retain(|file| {
            if file.ends_with(Folder::TAIL) { tail.is_some() } else { Some(file) <= last.as_ref() }
        });
        let (part, words, checked) = Default::default();
        Ok(Self {
            folder,
            table,
            unread,
            tail,
            is_as_written: true,
            files_read: 0,
            part,
            words,
            position: 0,
            checked,
        })
    }

    /// One with other columns is whole, and another run's.
    fn is_damaged(&self, name: &Path) -> bool {
        let Ok(Some(bytes)) = self.folder.read(name) else { return false };
        match read_words(self.table, bytes.clone().into()) {
            Ok(words) => !self.folder.is_as_written(self.table, &words, &bytes),
            Err(error) => matches!(error, RowsError::Parquet(_)),
        }
    }

    fn compare(&mut self, expected: &[u64], complete_before: Time) -> Result<(), Unverified> {
        let width = self.table.width();
        for row in expected.chunks_exact(width) {
            match self.next_row()? {
                Some(saved) if saved == row => self.position += width,
                None if row[0] >= complete_before => break,
                _ => return Err(self.difference(Some(row))),
            }
            self.checked = self.checked.then(RowDigest::of_rows(width, row));
        }
        Ok(())
    }

    fn next_row(&mut self) -> Result<Option<&[u64]>, Unverified> {
        while self.position == self.words.len() {
            // Told only now, since a row that differs says more.
            if !self.is_as_written {
                let part = self.part.display();
                return Err(Difference(format!("{part} has the right rows, but its bytes are damaged")));
            }
            let Some(name) = self.unread.pop_front() else { break };
            self.files_read += 1;
            self.part = self.folder.path().join(&name);
            let unreadable = |problem: &dyn std::fmt::Display| {
                let (table, row, part) = (&self.table.name, self.checked.rows, self.part.display());
                Difference(format!("{table} row {row}: {part}: {problem}"))
            };
            let is_tail = name.ends_with(Folder::TAIL);
            let bytes = if is_tail { self.tail.take() } else { self.folder.read(&name)? };
            let bytes = bytes.ok_or_else(|| unreadable(&"it is gone"))?;
            self.words = read_words(self.table, bytes.clone().into()).map_err(|error| match error {
                RowsError::UnknownVersion(problem) => {
                    Error::UnknownVersion { path: self.part.clone(), problem }.into()
                }
                error => unreadable(&error),
            })?;
            (self.is_as_written, self.position) =
                (self.folder.is_as_written(self.table, &self.words, &bytes), 0);
        }
        Ok(self.current_row())
    }

    fn current_row(&self) -> Option<&[u64]> {
        self.words[self.position..].get(..self.table.width())
    }

    fn difference(&self, expected: Option<&[u64]>) -> Unverified {
        let saved = self.current_row();
        let place = saved.map_or(String::new(), |_| {
            format!(" (row {} of {})", self.position / self.table.width(), self.part.display())
        });
        let [saved, expected] =
            [saved, expected].map(|row| row.map_or("no more rows".into(), |row| self.show(row)));
        let (name, row) = (&self.table.name, self.checked.rows);
        let skipped = self.folder.unbroken_files(name).ok().filter(|files| files.len() < self.files_read);
        if let Some(files) = skipped {
            return Difference(format!("{name} row {row} is missing, with {}", part_name(files.len())));
        }
        Difference(format!(
            "{name} row {row} differs{place}\n  saved:      {saved}\n  sequential: {expected}"
        ))
    }

    fn show(&self, row: &[u64]) -> String {
        let values = self.table.columns.iter().zip(&row[2..]).map(|(column, &word)| match column.kind {
            ColumnKind::I64 => format!(" {}={}", column.name, word as i64),
            ColumnKind::F64 => format!(" {}={}", column.name, f64::from_bits(word)),
            _ => format!(" {}={word}", column.name),
        });
        format!("time={} lp={}{}", row[0], row[1], values.collect::<String>())
    }
}
