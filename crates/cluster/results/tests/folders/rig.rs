use std::fmt::Debug;
use std::fs;
use std::path::PathBuf;

use tempfile::TempDir;
use tidewarp_model::{ColumnKind, Table};
use tidewarp_results::{Error, Folder, Needs, Summary, Writer, part_name};
use tidewarp_rows::{Part, RowDigest, encode_part};

pub const MINE: &str = "the only copy";
pub const TAIL: &str = "events/tail.parquet";

pub fn tables() -> [Table; 1] {
    [Table::new("events", &[("state", ColumnKind::U64)])]
}

/// A whole part has 16 rows, and a tail has the first few of those.
pub fn rows(part: usize, count: u64) -> Part {
    let words = Vec::from_iter((0..count).flat_map(|row| [16 * part as u64 + row, 0, row]));
    encode_part(&tables()[0], &words).unwrap()
}

pub fn part(index: usize) -> String {
    format!("events/{}", part_name(index))
}

pub fn summary(parts: usize) -> Summary {
    let digest = (0..parts).fold(RowDigest::default(), |all, part| all.then(rows(part, 16).digest));
    Summary::of_rows(&tables(), &[digest])
}

pub fn needs() -> Needs {
    Needs { names: vec![Folder::TIMELINE.into(), Folder::REPORT.into()], ..Needs::default() }
}

pub fn append(writer: &Writer, parts: usize) {
    (writer.parts_appended("events")..parts)
        .for_each(|part| writer.write_part("events", &rows(part, 16)).unwrap());
}

#[track_caller]
pub fn assert_says<T: Debug>(result: Result<T, Error>, text: &str) {
    let said = result.unwrap_err().to_string();
    assert!(said.contains(text), "{said}");
}

pub struct Rig(TempDir);

impl Rig {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// As a command leaves it that was killed after it had written so many parts and a tail.
    pub fn stopped(parts: usize) -> Self {
        let rig = Self::new();
        let writer = rig.begin().unwrap();
        append(&writer, parts);
        writer.write_tail("events", &rows(parts, 5)).unwrap();
        rig
    }

    pub fn begin(&self) -> Result<Writer, Error> {
        let writer = Writer::create_for(self.0.path(), &tables(), &needs())?;
        writer.note_scenario("its own".into());
        writer.write_json(Folder::REQUEST, &()).map(|()| writer)
    }

    pub fn resume(&self) -> Result<Writer, Error> {
        let mut writer = Writer::reopen(self.0.path())?;
        writer.reserve(&tables(), &needs()).map(|()| writer)
    }

    pub fn folder(&self) -> Folder {
        Folder::at(self.0.path())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn put(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), bytes).unwrap();
    }

    pub fn remove(&self, name: &str) {
        fs::remove_file(self.path(name)).unwrap();
    }

    #[track_caller]
    pub fn assert_kept(&self, name: &str) {
        assert_eq!(fs::read_to_string(self.path(name)).ok().as_deref(), Some(MINE), "{name}");
    }

    /// Whether each of the files that a reader takes is proved.
    pub fn read(&self) -> Result<Vec<bool>, Error> {
        let folder = self.folder();
        let check = |name: PathBuf| folder.check_as_written(&name, &folder.read(&name)?.unwrap());
        folder.unbroken_files("events")?.into_iter().map(check).collect()
    }

    pub fn report(&self, page: &str) -> Result<(), Error> {
        self.folder().replace(Folder::REPORT, |out| {
            out.write_all(page.as_bytes()).unwrap();
            Ok(())
        })
    }

    pub fn names(&self) -> Vec<String> {
        self.folder().list("").unwrap().iter().map(|name| name.display().to_string()).collect()
    }
}
