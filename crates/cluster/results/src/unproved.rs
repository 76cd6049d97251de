//! What can be told of an unfinished folder's files that have no checksums, short of computing their rows again.

use std::path::{Path, PathBuf};

use tidewarp_model::{ModelSpec, Table};
use tidewarp_rows::{RowDigest, read_words};

use crate::{Error, Folder, State, part_name};

impl Folder {
    /// The files that readers take: a table's parts up to the first gap, and a tail that follows them.
    pub fn unbroken_files(&self, table: &str) -> Result<Vec<PathBuf>, Error> {
        let parts = self.part_numbers(table)?.into_iter().zip(0..).take_while(|(it, index)| it == index);
        let mut names = Vec::from_iter(parts.map(|(index, _)| part_name(index)));
        names.extend(self.has_tail_after(table, names.len())?.then(|| Self::TAIL.into()));
        Ok(names.iter().map(|name| Path::new(table).join(name)).collect())
    }

    /// Whether the table has a tail, with no part between it and so many.
    pub fn has_tail_after(&self, table: &str, parts: usize) -> Result<bool, Error> {
        let next = format!("{table}/{}", part_name(parts));
        Ok(self.has(Path::new(table).join(Self::TAIL))?
            && self.part_numbers(table)?.into_iter().eq(0..parts)
            && !self.summary()?.is_some_and(|summary| summary.missing.contains(&next)))
    }

    /// Whether the folder is unfinished, and readers would take a file of these tables that no checksum proves.
    pub fn has_unproved_files(&self, tables: &[Table]) -> Result<bool, Error> {
        if self.summary()?.is_some_and(|summary| summary.state == State::Finished) {
            return Ok(false);
        }
        for table in tables {
            for name in self.unbroken_files(&table.name)? {
                // A resumed run may have taken its tail away.
                if !self.is_proved(&name)? && self.has(&name)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether its rows make up its summary's digest, with none missing.
    pub fn has_summarys_digest(&self, spec: &ModelSpec) -> Result<bool, Error> {
        let Some(summary) = self.summary()? else { return Ok(false) };
        if !summary.missing.is_empty() || !self.lacks(spec, Some(&summary))?.is_empty() {
            return Ok(false);
        }
        let digest_of = |table: &Table| {
            self.unbroken_files(&table.name)?.iter().try_fold(RowDigest::default(), |digest, name| {
                let words = self.words_in(table, name)?.unwrap_or_default();
                Ok(digest.then(RowDigest::of_rows(table.width(), &words)))
            })
        };
        let counted =
            Vec::from_iter(spec.tables.iter().filter(|it| summary.rows.contains_key(&it.name)).cloned());
        let digests = counted.iter().map(digest_of).collect::<Result<Vec<_>, Error>>()?;
        Ok(summary.describes(&counted, &digests))
    }

    fn words_in(&self, table: &Table, name: &Path) -> Result<Option<Vec<u64>>, Error> {
        Ok(self.read(name)?.and_then(|bytes| read_words(table, bytes.into()).ok()))
    }
}
