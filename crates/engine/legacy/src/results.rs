//! What a results folder with no index says of its own files.
//!
//! Releases marked each name that they used by an empty file in `.made`. Later ones also listed each version of each file
//! in `.tidewarp-checksums`. The first did neither, and a folder that is copied without its hidden files has lost both.

use std::fs;
use std::path::{Path, PathBuf};

const MARKS: &str = ".made";
const CHECKSUMS: &str = ".tidewarp-checksums";
/// What had been saved before, while there was no summary.
pub const EARLIER_SUMMARY: &str = ".earlier-summary.json";
/// The list's name for the scenario's fingerprint.
const SCENARIO: &str = "run.json#scenario";

pub struct Found {
    /// `None` if it has no marks.
    pub names: Option<Vec<PathBuf>>,
    /// The CRC-32 of the scenario's fingerprint.
    pub scenario: Option<u32>,
    /// In the order of their writing.
    pub listed: Vec<Line>,
    /// Parts and tails that are not listed, and may be the run's all the same.
    pub unproved: Vec<PathBuf>,
}

pub struct Line {
    pub name: PathBuf,
    pub crc32: u32,
    pub bytes: u64,
    /// How many parts a tail follows.
    pub after: Option<usize>,
}

/// `is_finished` is asked only if it matters. What cannot be read proves nothing.
pub fn read(folder: &Path, is_finished: impl Fn() -> bool) -> Found {
    let names = marks(folder);
    // Listed first, since each file is in the list before it has its name.
    let tables = names_in(folder).into_iter();
    let mut unproved = Vec::from_iter(
        tables.flat_map(|table| names_in(&folder.join(&table)).into_iter().map(move |it| table.join(it))),
    );
    let list =
        Some(folder.join(CHECKSUMS)).filter(|list| list.is_file()).and_then(|list| fs::read(list).ok());
    let mut listed =
        Vec::from_iter(String::from_utf8_lossy(&list.unwrap_or_default()).lines().filter_map(parse));
    // The parts of a finished run can be held to its digest instead.
    let may_lack_parts = listed.is_empty() || is_finished();
    unproved.retain(|name| {
        let file = name.file_name().and_then(|file| file.to_str()).unwrap_or_default();
        let is_part = file.starts_with("part-") && file.ends_with(".parquet");
        if names.is_some() { is_part && may_lack_parts } else { is_part || file == "tail.parquet" }
    });
    let scenario =
        listed.extract_if(.., |line| line.name == Path::new(SCENARIO)).last().map(|line| line.crc32);
    // A study's list also has the copies of every run that it has let go.
    listed.retain(|line| line.name.iter().count() <= 2 || folder.join(&line.name).exists());
    Found { names, scenario, listed, unproved }
}

/// All that an index takes the place of, each folder after its files. A user's file may have one of the names, so each
/// is known by its kind and its contents.
pub fn hidden_files(folder: &Path) -> Vec<PathBuf> {
    let plain = |name: &Path| folder.join(name).symlink_metadata().ok().filter(fs::Metadata::is_file);
    let text = |name: &str| {
        let bytes = plain(name.as_ref()).and_then(|_| fs::read(folder.join(name)).ok());
        String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned()
    };
    let mut names = Vec::new();
    if let Some(marks) = marks(folder).filter(|_| !folder.join(MARKS).is_symlink()) {
        let marks = marks.iter().map(|mark| Path::new(MARKS).join(mark));
        names.extend(marks.filter(|mark| plain(mark).is_some_and(|file| file.len() == 0)));
        names.push(MARKS.into());
    }
    names.extend(text(CHECKSUMS).lines().find_map(parse).map(|_| CHECKSUMS.into()));
    names.extend(text(EARLIER_SUMMARY).contains("\"event_digest\"").then(|| EARLIER_SUMMARY.into()));
    names
}

/// A folder of that name is a user's if it marks nothing that is there.
fn marks(folder: &Path) -> Option<Vec<PathBuf>> {
    Some(names_in(&folder.join(MARKS))).filter(|marks| marks.iter().any(|mark| folder.join(mark).exists()))
}

fn parse(line: &str) -> Option<Line> {
    let (crc32, rest) = line.split_once(' ')?;
    let (bytes, name) = rest.split_once(' ')?;
    let (name, after) = match name.rsplit_once(" after ") {
        Some((name, after)) => (name, Some(after.parse().ok()?)),
        None => (name, None),
    };
    Some(Line {
        name: name.into(),
        crc32: u32::from_str_radix(crc32, 16).ok()?,
        bytes: bytes.parse().ok()?,
        after,
    })
}

fn names_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some(entry.file_name().to_str()?.into())).collect()
}
