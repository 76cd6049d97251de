//! Holds what a folder has of each table to what its summary says.

use std::path::Path;

use tidewarp_model::{ModelSpec, Table};
use tidewarp_rows::{PartSizes, RowDigest, RowsError, count_rows_in, encode_part, read_words};

use crate::reading::tail_of;
use crate::{Error, Folder, State, Summary, Writer, is_plain_name, part_name};

/// Their names have six digits.
const MOST_PARTS: usize = 1_000_000;

impl Writer {
    /// For parts that make up the summary's digest. If it miscounts their rows, it is mended, and its file is withdrawn.
    pub fn recount(&self, tables: &[Table], summary: &mut Summary) -> Result<(), Error> {
        for Table { name, .. } in tables {
            // A stray file may follow them.
            let parts = (0..self.parts_appended(name)).map(|index| Path::new(name).join(part_name(index)));
            let rows = parts.map(|part| Ok(self.rows_in(&part)?.unwrap_or(0))).sum::<Result<u64, Error>>()?;
            if let Some(counted) = summary.rows.get_mut(name).filter(|counted| **counted != rows) {
                *counted = rows;
                self.withdraw_summary()?;
            }
        }
        Ok(())
    }
}

impl Folder {
    /// The parts and tails that the folder lacks, of those that a summary counts or that lie before a later part or
    /// the tail. Only the parts' footers are read.
    pub fn lacks(&self, spec: &ModelSpec, summary: Option<&Summary>) -> Result<Vec<String>, Error> {
        let mut missing = Vec::new();
        for table in &spec.tables {
            let (folder, sizes) = (Path::new(&table.name), PartSizes::of(spec, table));
            let mut left = summary.and_then(|summary| summary.rows.get(&table.name).copied()).unwrap_or(0);
            let is_complete = summary.is_some_and(|summary| summary.is_complete(spec));
            // A listing may miss a part that is added meanwhile, so each is looked for by name.
            let parts = self.part_numbers(&table.name)?.last().map_or(0, |last| last.saturating_add(1));
            let tail = tail_of(&table.name);
            let before_tail =
                self.read(&tail).ok().flatten().map(|bytes| self.parts_before_tail(&table.name, &bytes));
            let parts = parts.max(before_tail.transpose()?.flatten().unwrap_or(0));
            for index in 0..MOST_PARTS {
                let name = folder.join(part_name(index));
                let rows = self.rows_in(&name)?;
                let is_counted = left > 0 && (is_complete || left >= sizes.rows_in(index));
                missing.extend((rows.is_none() && (is_counted || index < parts)).then_some(name));
                if rows.is_none() && !is_counted {
                    break;
                }
                left = left.saturating_sub(rows.unwrap_or(sizes.rows_in(index)));
            }
            missing.extend((left > 0 && self.rows_in(&tail)? < Some(left)).then_some(tail));
        }
        Ok(missing.iter().map(|name| name.display().to_string()).collect())
    }

    /// Refuses a folder that has fewer rows than it says, or a finished one that has more.
    pub fn check_rows(&self, spec: &ModelSpec) -> Result<(), Error> {
        let summary = self.summary()?;
        let is_admitted = |name: &String| summary.as_ref().is_some_and(|it| it.missing.contains(name));
        let unadmitted = self.lacks(spec, summary.as_ref())?.into_iter().find(|name| !is_admitted(name));
        let mut flaw = unadmitted.map(|name| format!("{name} is missing or damaged"));
        for (table, &saved) in summary.iter().filter(|it| it.state == State::Finished).flat_map(|it| &it.rows)
        {
            if spec.tables.iter().any(|known| known.name == *table) {
                let rows = self.rows_of(table)?;
                flaw = flaw.or((rows != saved).then(|| format!("{table} has {rows} rows, and not {saved}")));
            }
        }
        match flaw {
            // A resumed run takes the summary away before it touches the tail.
            Some(_) if self.summary()? != summary => self.check_rows(spec),
            Some(flaw) => Err(self.flawed(flaw)),
            None => Ok(()),
        }
    }

    /// The summary, unless the folder has rows past it. A resumed run that stops early may not have come to those.
    pub fn summary_of_all_rows(&self) -> Result<Option<Summary>, Error> {
        let Some(summary) = self.summary()? else { return Ok(None) };
        for (table, &counted) in summary.rows.iter().filter(|_| summary.state == State::Stopped) {
            if is_plain_name(table) && self.rows_of(table)? > counted {
                return Ok(None);
            }
        }
        Ok(Some(summary))
    }

    /// Of all its tables.
    pub fn rows_held(&self, spec: &ModelSpec) -> Result<u64, Error> {
        spec.tables.iter().map(|table| self.rows_of(&table.name)).sum()
    }

    /// By the footers of the files that it has.
    pub fn rows_of(&self, table: &str) -> Result<u64, Error> {
        let names = self.part_numbers(table)?.into_iter().map(part_name).chain([Self::TAIL.into()]);
        names.map(|name| Ok(self.rows_in(&Path::new(table).join(name))?.unwrap_or(0))).sum()
    }

    /// Reads every part, and refuses one that has been changed. Those of a finished folder must make up its digest.
    pub fn check_digest(&self, spec: &ModelSpec) -> Result<(), Error> {
        let Some(summary) = self.summary()?.filter(|it| it.state == State::Finished) else {
            return spec.tables.iter().try_for_each(|table| self.check_checksums(&table.name));
        };
        let flawed = |flaw| self.flawed(flaw);
        let digest_of = |table: &Table| {
            self.part_numbers(&table.name)?.into_iter().try_fold(RowDigest::default(), |digest, index| {
                let name = Path::new(&table.name).join(part_name(index));
                let bytes = self.read(&name)?.unwrap_or_default();
                let words = read_words(table, bytes.clone().into());
                let words = words.map_err(|error| flawed(format!("{}: {error}", name.display())))?;
                let is_proved = self.check_as_written(&name, &bytes).unwrap_or(false);
                if !is_proved && !self.is_as_written(table, &words, &bytes) {
                    return Err(flawed(format!("{} is damaged", name.display())));
                }
                Ok(digest.then(RowDigest::of_rows(table.width(), &words)))
            })
        };
        let digests = spec.tables.iter().map(digest_of).collect::<Result<Vec<_>, Error>>()?;
        match summary.describes(&spec.tables, &digests) {
            true => Ok(()),
            false => Err(flawed("its rows are not those that its summary describes".into())),
        }
    }

    /// Whether its rows make up its summary's digest, with none missing.
    pub fn has_summarys_digest(&self, spec: &ModelSpec) -> Result<bool, Error> {
        let Some(summary) = self.summary()? else { return Ok(false) };
        if !summary.missing.is_empty() || !self.lacks(spec, Some(&summary))?.is_empty() {
            return Ok(false);
        }
        let digest_of = |table: &Table| {
            self.unbroken_files(&table.name)?.iter().try_fold(RowDigest::default(), |digest, name| {
                let words = self.read(name)?.and_then(|bytes| read_words(table, bytes.into()).ok());
                Ok(digest.then(RowDigest::of_rows(table.width(), &words.unwrap_or_default())))
            })
        };
        let counted =
            Vec::from_iter(spec.tables.iter().filter(|it| summary.rows.contains_key(&it.name)).cloned());
        let digests = counted.iter().map(digest_of).collect::<Result<Vec<_>, Error>>()?;
        Ok(summary.describes(&counted, &digests))
    }

    fn check_checksums(&self, table: &str) -> Result<(), Error> {
        for file in self.part_numbers(table)?.into_iter().map(part_name).chain([Self::TAIL.into()]) {
            let name = Path::new(table).join(file);
            self.read(&name)?.map(|bytes| self.check_as_written(&name, &bytes)).transpose()?;
        }
        Ok(())
    }

    /// Whether a part's bytes are those that its rows give. Damage to a footer leaves the rows as they are, and yet
    /// misleads readers that skip by it.
    pub fn is_as_written(&self, table: &Table, words: &[u64], bytes: &[u8]) -> bool {
        // Builds from that noted no names may have laid the same rows out in another way.
        let is_older = |length| {
            length != bytes.len()
                && (self.index().is_ok_and(|index| index.inherited) || tidewarp_rows::has_no_version(bytes))
        };
        encode_part(table, words).is_ok_and(|part| part.parquet == bytes || is_older(part.parquet.len()))
    }

    /// What a Parquet file's footer says, unless the file is missing or damaged. An unknown version is an error.
    pub(crate) fn rows_in(&self, name: &Path) -> Result<Option<u64>, Error> {
        if self.is_folder(name)? {
            return Ok(None);
        }
        match self.open(name)?.map(count_rows_in) {
            Some(Err(RowsError::UnknownVersion(problem))) => {
                Err(Error::UnknownVersion { path: self.path().join(name), problem })
            }
            rows => Ok(rows.and_then(Result::ok)),
        }
    }
}
