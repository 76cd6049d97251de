//! How parts and tails enter the tables' folders, and the proof that a finished folder holds nothing else.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{MutexGuard, PoisonError};

use tidewarp_model::Table;
use tidewarp_rows::{Part, RowDigest, count_rows, encode_part, read_batches, read_words, run_digest};

use crate::folder::{part_number, unless_absent};
use crate::index::{Amendment, Checksum};
use crate::reading::tail_of;
use crate::writer::Draft;
use crate::{Error, Folder, Ledger, Summary, Writer, hex, part_name};

/// What a writer has done to the tables' folders.
#[derive(Debug, Default)]
pub(crate) struct Tables {
    /// They know each part by its checksum.
    ledgers: BTreeMap<String, Ledger<Option<Checksum>>>,
    /// So that a file which nobody has touched is not read again.
    checksums: BTreeMap<PathBuf, (FileStamp, Checksum)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct FileStamp {
    /// The inode, the size and the time of modification, which survive a renaming.
    lasting: (u64, u64, i64, i64),
    /// Unlike the time of modification, it cannot be set back.
    changed: (i64, i64),
}

impl From<Metadata> for FileStamp {
    fn from(file: Metadata) -> Self {
        let lasting = (file.ino(), file.len(), file.mtime(), file.mtime_nsec());
        Self { lasting, changed: (file.ctime(), file.ctime_nsec()) }
    }
}

/// A file that is known to hold a part.
pub struct CheckedPart {
    stamp: FileStamp,
    checksum: Checksum,
    /// `None` if it is in its place already.
    draft: Option<Draft>,
}

impl Writer {
    /// Whether the folder was taken for a table of this name.
    pub fn has_table(&self, name: &str) -> bool {
        self.table_names.iter().any(|table| table == name)
    }

    /// The file in a part's place, if there is one and its bytes are right. One that cannot be read is as good as
    /// damaged, since it will be set aside and not destroyed.
    pub fn find_part(
        &self,
        table: &str,
        index: usize,
        is_right: impl FnOnce(Vec<u8>) -> bool,
    ) -> Result<Option<CheckedPart>, Error> {
        let name = Path::new(table).join(part_name(index));
        // Taken first, so that a change during the reading is noticed too.
        let Some(stamp) = self.stamp(&name)? else { return Ok(None) };
        let Ok(Some(bytes)) = self.read(name) else { return Ok(None) };
        let checksum = Checksum::of(&bytes);
        Ok(is_right(bytes).then_some(CheckedPart { stamp, checksum, draft: None }))
    }

    /// Writes a part that nobody sees yet. Many threads may do so at once.
    pub fn draft_part(&self, bytes: &[u8]) -> Result<CheckedPart, Error> {
        let draft = self.draft(bytes)?;
        let stamp = fs::metadata(draft.path()).map_err(Error::at(self.path()))?.into();
        Ok(CheckedPart { stamp, checksum: Checksum::of(bytes), draft: Some(draft) })
    }

    /// Makes each the next part of its table. One change of the index lists them all, and any `progress` that counts them.
    pub fn append_parts(
        &self,
        parts: Vec<(&str, CheckedPart, RowDigest)>,
        progress: Option<&Summary>,
    ) -> Result<(), Error> {
        let mut next = BTreeMap::new();
        for (table, part, _) in &parts {
            if !next.contains_key(table) && part.draft.is_some() {
                self.make_room(table.as_ref(), true)?;
            }
            let index = next.entry(table).or_insert_with(|| self.parts_appended(table));
            self.amend_later(Amendment::List(Path::new(table).join(part_name(*index)), part.checksum));
            *index += 1;
        }
        match progress {
            Some(progress) => self.note_progress(progress)?,
            None if parts.iter().any(|(_, part, _)| part.draft.is_some()) => self.amend_now()?,
            None => {}
        }
        parts.into_iter().try_for_each(|(table, part, digest)| self.name_part(table, part, digest))
    }

    fn name_part(&self, table: &str, part: CheckedPart, digest: RowDigest) -> Result<(), Error> {
        let index = self.parts_appended(table);
        let (name, mut stamp) = (Path::new(table).join(part_name(index)), Some(part.stamp));
        if let Some(draft) = part.draft {
            if self.has(&name)? {
                self.set_aside(&name)?;
            } else if self.has(tail_of(table))? && self.part_numbers(table)?.last() < Some(&index) {
                // This part begins with the tail's rows, which must never be there twice.
                self.make_way_for(table, &fs::read(draft.path()).map_err(self.failed(&name))?)?;
            }
            self.publish(draft, &name)?;
            stamp = self.stamp(&name)?.filter(|now| now.lasting == part.stamp.lasting);
        }
        let mut tables = self.tables();
        tables.checksums.extend(stamp.map(|stamp| (name, (stamp, part.checksum))));
        tables.ledgers.entry(table.into()).or_default().enter(Some(part.checksum), digest);
        Ok(())
    }

    /// Appends a part, which is written only if it is not there.
    pub fn write_part(&self, table: &str, part: &Part) -> Result<(), Error> {
        let found = self.find_part(table, self.parts_appended(table), |bytes| bytes == part.parquet)?;
        self.append_parts(
            vec![(table, found.map_or_else(|| self.draft_part(&part.parquet), Ok)?, part.digest)],
            None,
        )
    }

    /// Each table's next part is its first again. The files stay.
    pub fn rewind_tables(&self) {
        self.tables().ledgers.clear();
    }

    pub fn parts_appended(&self, table: &str) -> usize {
        self.tables().ledgers.get(table).map_or(0, Ledger::parts)
    }

    /// Writes the rows that follow the parts appended so far, unless the folder holds more than those already.
    pub fn write_tail(&self, table: &str, tail: &Part) -> Result<(), Error> {
        let goes_further = |there: Vec<u8>| {
            count_rows(there.clone().into()).is_ok_and(|rows| rows > tail.digest.rows)
                && begins_with(&there, &tail.parquet)
        };
        if self.part_numbers(table)?.last() >= Some(&self.parts_appended(table))
            || self.read(tail_of(table)).is_ok_and(|there| there.is_some_and(goes_further))
        {
            return Ok(());
        }
        // A tail of its own is replaced in one step.
        if self.has(tail_of(table))? && !self.has_tail_of(table, &tail.parquet) {
            self.set_aside(&tail_of(table))?;
        }
        self.publish_for_good(self.draft(&tail.parquet)?, &tail_of(table), Some(self.parts_appended(table)))
    }

    /// Reads the parts of a folder that was called finished, and says whether they are still the summary's rows. If they
    /// are, they count as appended.
    pub fn append_finished_parts(&self, tables: &[Table], summary: &Summary) -> Result<bool, Error> {
        let (mut parts, mut digests) = (Vec::new(), Vec::new());
        for table in tables {
            let (mut index, mut so_far) = (0, RowDigest::default());
            while index == 0 || Some(&so_far.rows) < summary.rows.get(&table.name) {
                let mut digest = None;
                let found = self.find_part(&table.name, index, |bytes| {
                    let words = read_words(table, bytes.clone().into()).ok();
                    let words = words.filter(|words| self.is_as_written(table, words, &bytes));
                    digest = words.map(|words| RowDigest::of_rows(table.width(), &words));
                    digest.is_some()
                })?;
                let Some((part, digest)) = found.zip(digest) else { return Ok(false) };
                parts.push((&*table.name, part, digest));
                (index, so_far) = (index + 1, so_far.then(digest));
            }
            digests.push(so_far);
        }
        if !summary.describes(tables, &digests) {
            return Ok(false);
        }
        self.append_parts(parts, None)?;
        Ok(true)
    }

    /// Proves that the tables' folders hold the appended parts, unchanged, and that those make up the digest of them all. All
    /// else in them is set aside. Only then may a summary say that the run is finished.
    pub fn finish_tables(&self, tables: &[Table], digest: &str) -> Result<(), Error> {
        for table in tables.iter().filter(|table| self.parts_appended(&table.name) == 0) {
            // Readers of an empty table still need its columns.
            self.write_part(&table.name, &encode_part(table, &[]).expect("no rows always fit their table"))?;
        }
        let found = hex(run_digest(tables.iter().map(|table| self.tables().ledgers[&table.name].digest())));
        if found != digest {
            return Err(Error::WrongDigest { found, expected: digest.into() });
        }
        for Table { name: table, .. } in tables {
            let entry =
                |name: PathBuf| Ok((name.file_name().unwrap_or_default().into(), self.checksum(&name)?));
            let listing = self.list(table)?.into_iter().map(entry).collect::<Result<_, Error>>()?;
            let audit = self.tables().ledgers[table].audit(listing);
            for stranger in audit.map_err(|part| Error::PartChanged(self.path().join(table).join(part)))? {
                self.set_aside(&Path::new(table).join(&stranger))?;
                self.amend_later(Amendment::Unlist(Path::new(table).join(stranger)));
            }
        }
        self.sync_tables(tables)
    }

    /// A summary must not outlast the names of the parts in a power cut.
    pub fn sync_tables(&self, tables: &[Table]) -> Result<(), Error> {
        self.amend_now()?;
        tables
            .iter()
            .filter(|table| self.place(&table.name).is_dir())
            .try_for_each(|it| self.sync_names(&it.name))
    }

    pub(crate) fn tables(&self) -> MutexGuard<'_, Tables> {
        self.tables.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes the tail away. It is destroyed only if the part has all its rows.
    fn make_way_for(&self, table: &str, part: &[u8]) -> Result<(), Error> {
        if self.has_tail_of(table, part) {
            self.remove(tail_of(table))
        } else {
            self.set_aside(&tail_of(table))
        }
    }

    fn has_tail_of(&self, table: &str, longer: &[u8]) -> bool {
        self.read(tail_of(table)).is_ok_and(|tail| tail.is_some_and(|tail| begins_with(longer, &tail)))
    }

    /// `None` for a file that is not named like a part, or cannot be read.
    fn checksum(&self, name: &Path) -> Result<Option<Checksum>, Error> {
        let known = self.tables().checksums.get(name).copied();
        Ok(match known {
            Some((stamp, checksum)) if self.stamp(name)? == Some(stamp) => Some(checksum),
            _ => part_number(name).and_then(|_| self.read(name).ok()?).map(|bytes| Checksum::of(&bytes)),
        })
    }

    fn stamp(&self, name: &Path) -> Result<Option<FileStamp>, Error> {
        Ok(unless_absent(fs::metadata(self.place(name))).map_err(self.failed(name))?.map(FileStamp::from))
    }
}

impl Folder {
    /// Whether so many rows follow a table's first parts, in a further part or in the tail.
    pub fn has_rows_after(&self, table: &str, parts: usize, rows: u64) -> bool {
        let tail_rows = || count_rows(self.read_tail_after(table, parts).ok()??.into()).ok();
        self.place(table).join(part_name(parts)).exists() || tail_rows() >= Some(rows)
    }
}

/// Whether one Parquet file begins with all the rows of another.
fn begins_with(longer: &[u8], shorter: &[u8]) -> bool {
    let [Ok(mut longer), Ok(mut shorter)] = [longer, shorter].map(|file| read_batches(file.to_vec().into()))
    else {
        return false;
    };
    shorter.all(|few| match (few, longer.next()) {
        (Ok(few), Some(Ok(many))) => {
            few.num_rows() <= many.num_rows() && many.slice(0, few.num_rows()) == few
        }
        _ => false,
    })
}
