//! How parts and tails enter the tables' folders, and the proof that a finished folder holds nothing else.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{MutexGuard, PoisonError};

use tidewarp_model::Table;
use tidewarp_rows::{Part, RowDigest, count_rows, encode_part, read_words, run_digest};

use crate::folder::{Draft, list, sync_names, unless_absent};
use crate::{Error, Folder, Ledger, Summary, Writer, hex, part_name};

/// What a writer has done to the tables' folders.
#[derive(Debug, Default)]
pub(crate) struct Tables {
    ledgers: BTreeMap<String, Ledger<FileStamp>>,
    set_aside: Vec<SetAside>,
}

/// A file that was in a table's folder, and is none of the run's.
#[derive(Debug)]
pub struct SetAside {
    pub from: PathBuf,
    pub to: PathBuf,
}

/// Survives a renaming, but neither a write nor a replacement.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct FileStamp {
    inode: u64,
    bytes: u64,
    modified: (i64, i64),
}

impl From<Metadata> for FileStamp {
    fn from(file: Metadata) -> Self {
        Self { inode: file.ino(), bytes: file.len(), modified: (file.mtime(), file.mtime_nsec()) }
    }
}

/// A file that is known to hold a part.
pub struct CheckedPart {
    stamp: FileStamp,
    /// `None` if it is in its place already.
    draft: Option<Draft>,
}

impl Writer {
    /// The file in a part's place, if there is one and its bytes are right.
    pub fn find_part(
        &self,
        table: &str,
        index: usize,
        is_right: impl FnOnce(Vec<u8>) -> bool,
    ) -> Result<Option<CheckedPart>, Error> {
        let path = self.path().join(table).join(part_name(index));
        // Taken first, so that a change during the reading is noticed too.
        let Some(stamp) = stamp(&path).map_err(Error::at(&path))? else { return Ok(None) };
        Ok(fs::read(path).is_ok_and(is_right).then_some(CheckedPart { stamp, draft: None }))
    }

    /// Writes a part that nobody sees yet. Many threads may do so at once.
    pub fn draft_part(&self, bytes: &[u8]) -> Result<CheckedPart, Error> {
        let draft = self.draft(bytes)?;
        let stamp = fs::metadata(draft.path()).map_err(Error::at(draft.path()))?.into();
        Ok(CheckedPart { stamp, draft: Some(draft) })
    }

    /// Makes it the table's next part.
    pub fn append_part(&self, table: &str, part: CheckedPart, digest: RowDigest) -> Result<(), Error> {
        if let Some(draft) = part.draft {
            let index = self.parts_appended(table);
            let name = |index| Path::new(table).join(part_name(index));
            if self.path().join(name(index)).symlink_metadata().is_ok() {
                self.set_aside(&name(index))?;
            } else if !self.path().join(name(index + 1)).exists() {
                // This part begins with the tail's rows, which must never be there twice.
                self.remove(Path::new(table).join(Folder::TAIL))?;
            }
            self.publish(draft, name(index))?;
        }
        self.tables().ledgers.entry(table.into()).or_default().enter(part.stamp, digest);
        Ok(())
    }

    /// Appends a part, which is written only if it is not there.
    pub fn write_part(&self, table: &str, part: &Part) -> Result<(), Error> {
        let found = self.find_part(table, self.parts_appended(table), |bytes| bytes == part.parquet)?;
        self.append_part(table, found.map_or_else(|| self.draft_part(&part.parquet), Ok)?, part.digest)
    }

    pub fn parts_appended(&self, table: &str) -> usize {
        self.tables().ledgers.get(table).map_or(0, Ledger::parts)
    }

    /// Writes the rows that follow the parts appended so far, unless the folder holds more than those already.
    pub fn write_tail(&self, table: &str, tail: &Part) -> Result<(), Error> {
        if self.has_rows_after(table, self.parts_appended(table), tail.digest.rows + 1) {
            return Ok(());
        }
        self.write(Path::new(table).join(Folder::TAIL), &tail.parquet)
    }

    /// Reads the parts of a folder that was called finished, and says whether they are still the summary's rows. If they
    /// are, they count as appended.
    pub fn append_finished_parts(&self, tables: &[Table], summary: &Summary) -> Result<bool, Error> {
        let mut ledgers = BTreeMap::new();
        for table in tables {
            let mut ledger = Ledger::default();
            while ledger.parts() == 0 || Some(&ledger.digest().rows) < summary.rows.get(&table.name) {
                let mut digest = None;
                let found = self.find_part(&table.name, ledger.parts(), |bytes| {
                    let words = read_words(table, bytes.into()).ok();
                    digest = words.map(|words| RowDigest::of_rows(table.width(), &words));
                    digest.is_some()
                })?;
                let Some((part, digest)) = found.zip(digest) else { return Ok(false) };
                ledger.enter(part.stamp, digest);
            }
            ledgers.insert(table.name.clone(), ledger);
        }
        let is_whole =
            hex(run_digest(tables.iter().map(|table| ledgers[&table.name].digest()))) == summary.digest;
        if is_whole {
            self.tables().ledgers = ledgers;
        }
        Ok(is_whole)
    }

    /// Proves that the tables' folders hold the appended parts, unchanged, and that those make up the run's digest. All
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
        for Table { name, .. } in tables {
            let folder = self.path().join(name);
            let listing = stamps(&folder).map_err(Error::at(&folder))?;
            let audit = self.tables().ledgers[name].audit(listing);
            for stranger in audit.map_err(|part| Error::PartChanged(folder.join(part)))? {
                self.set_aside(&Path::new(name).join(stranger))?;
            }
            // The summary, which comes next, must not outlast the names of the parts in a power cut.
            sync_names(&folder)?;
        }
        Ok(())
    }

    /// What has been set aside since the last call, for the user to be told.
    pub fn take_set_aside(&self) -> Vec<SetAside> {
        std::mem::take(&mut self.tables().set_aside)
    }

    fn set_aside(&self, name: &Path) -> Result<(), Error> {
        let (from, mut to) = (self.path().join(name), self.path().join(Folder::SET_ASIDE).join(name));
        while to.symlink_metadata().is_ok() {
            to.as_mut_os_string().push("~");
        }
        to.parent().map_or(Ok(()), fs::create_dir_all).map_err(Error::at(&to))?;
        fs::rename(&from, &to).map_err(Error::at(&from))?;
        self.tables().set_aside.push(SetAside { from, to });
        Ok(())
    }

    fn tables(&self) -> MutexGuard<'_, Tables> {
        self.tables.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Folder {
    /// Whether so many rows follow a table's first parts, in a further part or in the tail.
    pub fn has_rows_after(&self, table: &str, parts: usize, rows: u64) -> bool {
        let tail_rows = || count_rows(self.read_tail_after(table, parts).ok()??.into()).ok();
        self.path().join(table).join(part_name(parts)).exists() || tail_rows() >= Some(rows)
    }
}

fn stamp(path: &Path) -> io::Result<Option<FileStamp>> {
    Ok(unless_absent(fs::metadata(path))?.map(FileStamp::from))
}

fn stamps(folder: &Path) -> io::Result<BTreeMap<OsString, FileStamp>> {
    let entry =
        |path: PathBuf| Ok((path.file_name().unwrap_or_default().into(), stamp(&path)?.unwrap_or_default()));
    list(folder)?.into_iter().map(entry).collect()
}
