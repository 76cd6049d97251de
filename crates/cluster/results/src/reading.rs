//! Which files a reader may take: those that the index lists, as it lists them.

use std::path::{Path, PathBuf};

use tidewarp_model::Table;

use crate::folder::part_number;
use crate::index::{Checksum, Fingerprint, Index};
use crate::names::is_run_file;
use crate::{Error, Folder, State, part_name};

/// What the index makes of a file's contents.
pub(crate) enum Standing {
    Proved,
    /// Earlier builds kept no checksums.
    Unproved,
    Damaged,
    Unlisted,
    /// A tail whose rows a part has since taken over.
    Outdated,
}

impl Folder {
    /// Whether this is a plain file, with contents that the program gave it.
    pub fn is_proved(&self, name: &Path) -> Result<bool, Error> {
        // Read before the index, to which `report` adds before it replaces a file.
        let checksum = self.checksum_of(name)?;
        Ok(self.index()?.proves(name, checksum))
    }

    /// Refuses contents that were read under this name, if the index shows that they are not the program's. Returns whether
    /// it shows that they are: earlier builds listed nothing.
    pub fn check_as_written(&self, name: &Path, bytes: &[u8]) -> Result<bool, Error> {
        let flaw = match self.standing(&self.index()?, name, Checksum::of(bytes))? {
            Standing::Proved => return Ok(true),
            Standing::Unproved => return Ok(false),
            Standing::Damaged => "is not as it was written",
            Standing::Unlisted => "is not the run's",
            Standing::Outdated => "is that of an earlier stop",
        };
        Err(self.flawed(format!("{} {flaw}", name.display())))
    }

    pub(crate) fn standing(&self, index: &Index, name: &Path, checksum: Checksum) -> Result<Standing, Error> {
        Ok(match (index.version(name, checksum), index.files.get(name)) {
            (Some(version), _) => match version.after.map(|after| name.with_file_name(part_name(after))) {
                // A resumed run removes the tail before it adds a part.
                Some(next) if self.has(&next)? && self.checksum_through_links(name) == Some(checksum) => {
                    Standing::Outdated
                }
                _ => Standing::Proved,
            },
            // A user may add to these.
            (None, _) if is_run_file(name) => Standing::Unproved,
            (None, Some(versions)) if !versions.is_empty() => Standing::Damaged,
            (None, None)
                if part_number(name).is_some() || name.ends_with(Self::TAIL) && self.has(name)? =>
            {
                Standing::Unlisted
            }
            (None, _) => Standing::Unproved,
        })
    }

    /// Whether the results are of the scenario with this fingerprint, if the index says.
    pub fn is_of_scenario(&self, fingerprint: &str) -> Result<Option<bool>, Error> {
        Ok(self.index()?.scenario.map(|own| match own {
            Fingerprint::Whole(own) => own == fingerprint,
            Fingerprint::Crc32(own) => own == Checksum::of(fingerprint.as_bytes()).crc32,
        }))
    }

    /// The table's tail, if no part is missing between it and so many.
    pub fn read_tail_after(&self, table: &str, parts: usize) -> Result<Option<Vec<u8>>, Error> {
        let Some(tail) = self.read(tail_of(table))? else { return Ok(None) };
        let follows = match self.parts_before_tail(table, &tail)? {
            Some(before) => before <= parts,
            None => {
                let next = format!("{table}/{}", part_name(parts));
                !self.summary()?.is_some_and(|summary| summary.missing.contains(&next))
            }
        };
        // Listed after the tail is read, since a resumed run removes the tail before it adds a part.
        Ok((follows && self.part_numbers(table)?.into_iter().eq(0..parts)).then_some(tail))
    }

    /// Earlier builds did not say.
    pub fn parts_before_tail(&self, table: &str, tail: &[u8]) -> Result<Option<usize>, Error> {
        Ok(self.index()?.version(&tail_of(table), Checksum::of(tail)).and_then(|version| version.after))
    }

    /// The files that readers come to: a table's parts up to the first gap, and a tail that follows them.
    pub fn unbroken_files(&self, table: &str) -> Result<Vec<PathBuf>, Error> {
        let parts = self.part_numbers(table)?.into_iter().zip(0..).take_while(|(it, index)| it == index);
        let mut names = Vec::from_iter(parts.map(|(index, _)| Path::new(table).join(part_name(index))));
        names.extend(self.read_tail_after(table, names.len())?.map(|_| tail_of(table)));
        Ok(names)
    }

    /// Whether the folder is unfinished, and readers would come to a file of these tables that no checksum proves.
    pub fn has_unproved_files(&self, tables: &[Table]) -> Result<bool, Error> {
        if self.summary()?.is_some_and(|summary| summary.state == State::Finished) {
            return Ok(false);
        }
        for table in tables {
            let (names, index) = (self.unbroken_files(&table.name)?, self.index()?);
            for name in names {
                // A resumed run may have taken its tail away.
                if !index.proves(&name, self.checksum_of(&name)?) && self.has(&name)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Of what a reader would get under this name.
    pub(crate) fn checksum_through_links(&self, name: &Path) -> Option<Checksum> {
        Some(self.place(name)).filter(|it| it.is_file()).and_then(|it| Checksum::of_file(&it).ok())
    }

    /// Of a plain file that can be read.
    pub(crate) fn checksum_of(&self, name: &Path) -> Result<Option<Checksum>, Error> {
        let file = self.metadata(name)?.filter(|found| found.is_file());
        Ok(file.and_then(|_| Checksum::of_file(&self.place(name)).ok()))
    }

    pub(crate) fn flawed(&self, flaw: String) -> Error {
        Error::Flawed { folder: self.path().into(), flaw, remedy: self.remedy() }
    }

    /// What its user can do about a file that is missing or damaged.
    pub fn remedy(&self) -> String {
        let request = self.read_json::<serde_json::Value>(Self::REQUEST).ok().flatten();
        match request.is_some_and(|it| it["engine"] == "salvaged") {
            true => "`tidewarp salvage` into a new folder gets all that the disks still have".into(),
            false => format!("`tidewarp resume {}` mends it", self.path().display()),
        }
    }
}

impl Index {
    pub(crate) fn proves(&self, name: &Path, checksum: Option<Checksum>) -> bool {
        checksum.is_some_and(|checksum| self.version(name, checksum).is_some())
    }
}

pub(crate) fn tail_of(table: &str) -> PathBuf {
    Path::new(table).join(Folder::TAIL)
}
