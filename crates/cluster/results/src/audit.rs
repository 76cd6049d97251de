//! Holds a folder's files to its index. It needs no model, and reads every byte.

use std::path::Path;

use crate::names::is_draft;
use crate::reading::{Standing, tail_of};
use crate::{Error, Folder, part_name};

/// The parts and tails that the index does not prove.
#[derive(Debug, Default, PartialEq)]
pub struct Audit {
    /// Saved, and not there.
    pub absent: Vec<String>,
    /// Saved, and no longer as they were written.
    pub damaged: Vec<String>,
    /// There, but not the run's, or left from an earlier stop.
    pub strays: Vec<String>,
    /// Written by a build that kept no checksums.
    pub unproved: Vec<String>,
}

impl Folder {
    pub fn audit<'a>(&self, tables: impl IntoIterator<Item = &'a String>) -> Result<Audit, Error> {
        let mut audit = Audit::default();
        for table in tables {
            let parts = self.part_numbers(table)?.into_iter().map(|it| Path::new(table).join(part_name(it)));
            let mut found = Vec::new();
            for name in parts.chain([tail_of(table)]) {
                match self.checksum_through_links(&name) {
                    Some(checksum) => found.push((name, checksum)),
                    // A resumed run may have taken its tail away.
                    None if !self.has(&name)? => {}
                    None => audit.damaged.push(name.display().to_string()),
                }
            }
            // Read last, since a file is listed before it gets its name.
            let index = self.index()?;
            for (name, checksum) in found {
                let list = match self.standing(&index, &name, checksum)? {
                    Standing::Proved => continue,
                    Standing::Unproved => &mut audit.unproved,
                    Standing::Damaged => &mut audit.damaged,
                    Standing::Unlisted | Standing::Outdated => &mut audit.strays,
                };
                list.push(name.display().to_string());
            }
            audit.absent.extend(self.lacks_by_its_index(table)?);
        }
        Ok(audit)
    }

    /// Refuses a folder unless what it owns at or under this name is just what the index lists. `optional` files may be absent.
    pub fn check_files(&self, top: &Path, optional: &[&str]) -> Result<(), Error> {
        let may_lack = |name: &Path| optional.iter().chain([&Self::TAIL]).any(|it| name.ends_with(it));
        for name in self.index()?.files.keys().filter(|name| name.starts_with(top) && !may_lack(name)) {
            if !self.has(name)? {
                return Err(self.flawed(format!("{} is missing", name.display())));
            }
        }
        self.check_present(top)
    }

    fn check_present(&self, name: &Path) -> Result<(), Error> {
        if !name.as_os_str().is_empty() && !self.is_folder(name)? {
            return self.read(name)?.map_or(Ok(()), |bytes| self.check_as_written(name, &bytes).map(drop));
        }
        for inner in self.list(name)? {
            if self.owns(&inner)?
                && inner != Path::new(Self::SET_ASIDE)
                && inner != Path::new(Self::INDEX)
                && !is_draft(&inner)
            {
                self.check_present(&inner)?;
            }
        }
        Ok(())
    }

    /// For a folder whose command was killed, and so has no summary to count its rows: the files after a table's last
    /// part that are listed and are not there.
    pub fn lacks_by_its_index(&self, table: &str) -> Result<Vec<String>, Error> {
        let index = self.index()?;
        let versions = |name: &str| index.files.get(Path::new(name)).into_iter().flatten();
        let parts = self.part_numbers(table)?.last().map_or(0, |last| last.saturating_add(1));
        let later = (parts..usize::MAX).map(|number| format!("{table}/{}", part_name(number)));
        let mut missing = Vec::from_iter(later.take_while(|part| versions(part).next().is_some()));
        let (tail, parts) = (format!("{table}/{}", Self::TAIL), parts + missing.len());
        if versions(&tail).any(|version| version.after == Some(parts)) && !self.has(&tail)? {
            missing.push(tail);
        }
        Ok(if self.has(Self::SUMMARY)? || self.is_in_use()? { Vec::new() } else { missing })
    }
}
