//! The proof that a file is as the program wrote it. A mark cannot give that: the folders of earlier builds have none,
//! and a mark outlasts a file that the user deletes or edits.
//!
//! A list has a line for each version of each file, which is synced before the file is named. A tail has a second, which
//! says how many parts it follows. The list is only ever added to, so it needs no lock, and a line that is
//! lost or torn merely proves nothing. The checksum is CRC-32 because Python has that too.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;

use tidewarp_model::{ModelSpec, Table};

use crate::folder::part_number;
use crate::{Error, Folder, State, part_name};

pub(crate) const CHECKSUMS: &str = ".tidewarp-checksums";

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Checksum {
    crc: u32,
    length: usize,
}

impl Checksum {
    pub fn of(bytes: &[u8]) -> Self {
        Self::default().then(bytes)
    }

    pub fn of_file(path: &Path) -> io::Result<Self> {
        let (mut file, mut buffer, mut sum) = (File::open(path)?, vec![0; 1 << 16], Self::default());
        loop {
            match file.read(&mut buffer)? {
                0 => return Ok(sum),
                length => sum = sum.then(&buffer[..length]),
            }
        }
    }

    /// The file's line in the list. It has a break on both sides, since the one before may be torn.
    pub fn line(self, name: &Path) -> String {
        format!("\n{:08x} {} {}\n", self.crc, self.length, name.display())
    }

    pub fn line_of_tail(self, name: &Path, parts: usize) -> String {
        format!("{} after {parts}\n", self.line(name).trim_end())
    }

    fn then(self, bytes: &[u8]) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.crc);
        hasher.update(bytes);
        Self { crc: hasher.finalize(), length: self.length + bytes.len() }
    }
}

impl Folder {
    /// Whether this is a plain file, with contents that the program once gave it.
    pub fn is_proved(&self, name: &Path) -> Result<bool, Error> {
        if !self.metadata(name)?.is_some_and(|found| found.is_file()) {
            return Ok(false);
        }
        // Read before the list, to which `report` adds before it replaces a file.
        let Ok(sum) = Checksum::of_file(&self.place(name)) else { return Ok(false) };
        Ok(self.checksums()?.contains(&sum.line(name)))
    }

    /// Refuses contents that were read under this name, if the list shows that they are not the program's. Returns whether
    /// it shows that they are: earlier builds listed nothing.
    pub fn check_as_written(&self, name: &Path, bytes: &[u8]) -> Result<bool, Error> {
        let list = self.checksums()?;
        if list.contains(&Checksum::of(bytes).line(name)) {
            return Ok(true);
        }
        // The parts of a finished run can be held to its digest instead.
        let is_part_of_unfinished_run = || -> Result<bool, Error> {
            Ok(part_number(name).is_some()
                && !list.is_empty()
                && self.summary()?.is_none_or(|summary| summary.state != State::Finished))
        };
        if list.contains(&format!(" {}\n", name.display()))
            || (name.ends_with(Self::TAIL) || is_part_of_unfinished_run()?) && self.has_marks()?
        {
            let flaw = format!("{} is not as it was written", name.display());
            return Err(Error::Flawed { folder: self.path().into(), flaw });
        }
        Ok(false)
    }

    /// The same for a tail that was found after so many parts. One that follows fewer repeats their rows.
    pub fn check_tail(&self, table: &str, parts: usize, bytes: &[u8]) -> Result<bool, Error> {
        let name = Path::new(table).join(Self::TAIL);
        let is_proved = self.check_as_written(&name, bytes)?;
        if self.parts_before_tail(&name, bytes)?.is_some_and(|before| before < parts) {
            let flaw = format!("{} is that of an earlier stop", name.display());
            return Err(Error::Flawed { folder: self.path().into(), flaw });
        }
        Ok(is_proved)
    }

    /// Earlier builds did not say.
    pub fn parts_before_tail(&self, name: &Path, bytes: &[u8]) -> Result<Option<usize>, Error> {
        let start = format!("{} after ", Checksum::of(bytes).line(name).trim());
        Ok(self.checksums()?.lines().rev().find_map(|line| line.strip_prefix(&start)?.parse().ok()))
    }

    /// For a folder whose command was killed, and so has no summary: the next file of each table, if that was saved and is
    /// not there.
    pub fn lacks_by_its_list(&self, spec: &ModelSpec) -> Result<Vec<String>, Error> {
        let (list, mut missing) = (self.checksums()?, Vec::new());
        for Table { name: table, .. } in &spec.tables {
            let parts = self.part_numbers(table)?.last().map_or(0, |last| last.saturating_add(1));
            let (part, tail) = (format!("{table}/{}", part_name(parts)), format!("{table}/{}", Self::TAIL));
            if list.contains(&format!(" {part}\n")) {
                missing.push(part);
            } else if list.contains(&format!(" {tail} after {parts}\n")) && !self.has(&tail)? {
                missing.push(tail);
            }
        }
        Ok(if self.has(Self::SUMMARY)? || self.is_in_use()? { Vec::new() } else { missing })
    }

    /// Lists the checksum of something that is only a part of a file, under a name of its own.
    pub fn vouch_for(&self, name: &Path, bytes: &[u8]) -> Result<(), Error> {
        self.vouch(&[Checksum::of(bytes).line(name)])
    }

    /// Adds those lines that the list lacks, and syncs it.
    pub(crate) fn vouch(&self, lines: &[String]) -> Result<(), Error> {
        if lines.is_empty() {
            return Ok(());
        }
        let known = self.checksums()?;
        let new = String::from_iter(lines.iter().filter(|line| !known.contains(*line)).map(String::as_str));
        if !new.is_empty() {
            self.add_lines(&new)?;
        }
        File::open(self.place(CHECKSUMS)).and_then(|list| list.sync_data()).map_err(self.failed(CHECKSUMS))
    }

    fn add_lines(&self, lines: &str) -> Result<(), Error> {
        self.check_no_links(CHECKSUMS)?;
        let list = File::options().create(true).append(true).open(self.place(CHECKSUMS));
        list.and_then(|mut list| list.write_all(lines.as_bytes())).map_err(self.failed(CHECKSUMS))
    }

    fn checksums(&self) -> Result<String, Error> {
        Ok(String::from_utf8_lossy(&self.read(CHECKSUMS)?.unwrap_or_default()).into())
    }
}
