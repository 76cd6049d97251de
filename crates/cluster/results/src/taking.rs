//! How a command takes a folder: it locks it, and makes sure of every name that it needs before it changes anything.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tidewarp_model::Table;

use crate::folder::is_granted;
use crate::index::{Amendment, Checksum, Index};
use crate::names::{RUN_FILES, is_draft, is_run_file};
use crate::{Error, Folder, Writer, is_plain_name};

const LOCK_PATIENCE: Duration = Duration::from_millis(400);

/// What a command puts at the top of its folder, besides tables.
#[derive(Clone, Debug, Default)]
pub struct Needs {
    /// The files and folders that it may write as it goes.
    pub names: Vec<String>,
    /// Files that it writes first of all. One that is there already, with just these contents, is left as it is.
    pub files: Vec<(String, Vec<u8>)>,
    /// Files that are made from the tables, by this command or another, and must not outlast a change in them.
    pub derived: Vec<String>,
}

impl Writer {
    /// Takes a folder for the tables of a new run. It may hold other files, such as the scenario.
    pub fn create(path: &Path, tables: &[Table]) -> Result<Self, Error> {
        Self::create_for(path, tables, &Needs::default())
    }

    /// The same, but only if all that the command needs is free.
    pub fn create_for(path: &Path, tables: &[Table], needs: &Needs) -> Result<Self, Error> {
        check_table_names(tables, needs)?;
        make_path(path).map_err(Error::at(path))?;
        let mut writer = Self::reopen(path)?;
        let is_taken =
            |table: &Table| Ok(writer.has(&table.name)? && !writer.is_folder(table.name.as_ref())?);
        if let Some(table) = find(tables, is_taken)? {
            return Err(Error::Taken(path.join(&table.name)));
        }
        if find(&RUN_FILES, |name| writer.has(name))?.is_some()
            || find(tables, |table| Ok(!writer.files(&table.name)?.is_empty()))?.is_some()
        {
            return Err(Error::Occupied(path.into()));
        }
        writer.check_own_places()?;
        if writer.saved_index()?.is_none() && !writer.is_vacant(Folder::INDEX.as_ref())? {
            return Err(Error::Taken(path.join(Folder::INDEX)));
        }
        // An index with no run is that of a command that was killed as it began, or else of a run that someone removed.
        let mut leftovers = writer.index()?.names;
        if leftovers.iter().any(|name| is_run_file(name)) {
            leftovers.clear();
        }
        let is_left = |name: &Path| Ok::<_, Error>(leftovers.contains(name) && writer.is_proved(name)?);
        let is_taken = |name: &&str| Ok(!(writer.is_vacant(name.as_ref())? || is_left(name.as_ref())?));
        if let Some(name) = find(&writer.wanted(needs)?, is_taken)? {
            return Err(Error::Taken(path.join(name)));
        }
        leftovers.iter().try_for_each(|name| writer.remove_leftover(name))?;
        // Any other files in the tables' folders are set aside in the end.
        writer.update(|index| {
            *index = Index::default();
            index.names.extend(tables.iter().map(|table| PathBuf::from(&table.name)));
        })?;
        for Table { name, .. } in tables {
            writer.make_folders(name.as_ref())?;
        }
        writer.settle_in(tables, needs)?;
        Ok(writer)
    }

    /// Takes a folder as it is, and changes nothing. [`Writer::reserve`] must come before any change.
    pub fn reopen(path: &Path) -> Result<Self, Error> {
        Self::lock(&Folder::at(path))
    }

    /// Takes a results folder within this one, and makes it if need be. It too is yet to be reserved.
    pub fn reopen_within(&self, name: &str) -> Result<Self, Error> {
        self.make_folder(name)?;
        let inner = Self::lock(&self.pinned_within(name.as_ref())?)?;
        if self.is_vacant(name.as_ref())? {
            inner.update(|index| *index = Index::default())?;
        }
        Ok(inner)
    }

    /// Empties a folder within this one, for tables alone.
    pub fn scratch_within(&self, name: &Path, tables: &[Table]) -> Result<Self, Error> {
        self.remove_tables(name)?;
        self.make_folder(name)?;
        let mut inner = Self::lock(&self.pinned_within(name)?)?;
        inner.reserve(tables, &Needs::default())?;
        Ok(inner)
    }

    /// Refuses a folder in which anything that the command needs is someone else's, is a link, or is of an unknown
    /// version. Then clears away what a killed command left half written.
    pub fn reserve(&mut self, tables: &[Table], needs: &Needs) -> Result<(), Error> {
        check_table_names(tables, needs)?;
        self.check_own_places()?;
        for name in self.wanted(needs)?.into_iter().chain(tables.iter().map(|table| &*table.name)) {
            self.check_free(name)?;
            self.check_no_links(name)?;
            self.check_versions(name.as_ref())?;
        }
        self.settle_in(tables, needs)
    }

    /// Comes before the request is first written.
    pub fn note_scenario(&self, fingerprint: String) {
        self.amend_later(Amendment::Scenario(fingerprint));
    }

    /// Leaves a folder in which nothing was started free for another command.
    pub fn abandon(&self) -> Result<(), Error> {
        self.update(|index| index.names.retain(|name| !is_run_file(name)))?;
        RUN_FILES.iter().try_for_each(|name| self.remove(name))?;
        self.index()?.names.iter().try_for_each(|name| self.remove_leftover(name))?;
        self.remove_index()
    }

    fn lock(folder: &Folder) -> Result<Self, Error> {
        let (mut folder, path) = (folder.pinned()?, folder.path());
        let lock = File::open(folder.place("")).map_err(Error::at(path))?;
        let deadline = Instant::now() + LOCK_PATIENCE;
        while !is_granted(lock.try_lock()).map_err(Error::at(path))? {
            if Instant::now() > deadline {
                return Err(Error::InUse(path.into()));
            }
            std::thread::sleep(LOCK_PATIENCE / 20);
        }
        RUN_FILES.iter().try_for_each(|name| folder.version_of(name).map(drop))?;
        folder.saved_index()?;
        folder.is_locked = true;
        Ok(Self::new(folder, lock))
    }

    /// The names that a command may have to replace.
    fn wanted<'a>(&self, needs: &'a Needs) -> Result<Vec<&'a str>, Error> {
        let mut names: Vec<&str> = needs.names.iter().map(String::as_str).collect();
        for (name, contents) in &needs.files {
            if !self.holds(name, contents)? {
                names.push(name);
            }
        }
        Ok(names)
    }

    fn holds(&self, name: &str, contents: &[u8]) -> Result<bool, Error> {
        Ok(self.place(name).is_file() && self.read(name)?.as_deref() == Some(contents))
    }

    fn check_versions(&self, name: &Path) -> Result<(), Error> {
        match name.extension().and_then(|extension| extension.to_str()) {
            Some("json") if !name.ends_with(Folder::TRACE) => {
                self.version_of(&name.to_string_lossy()).map(drop)
            }
            Some("parquet") => self.rows_in(name).map(drop),
            // Agents look after their own files.
            _ if self.is_folder(name)? && !name.ends_with("saved") => {
                self.list(name)?.iter().try_for_each(|inner| self.check_versions(inner))
            }
            _ => Ok(()),
        }
    }

    fn settle_in(&mut self, tables: &[Table], needs: &Needs) -> Result<(), Error> {
        self.table_names = tables.iter().map(|table| table.name.clone()).collect();
        self.derived.clone_from(&needs.derived);
        self.is_reserved = true;
        self.list("")?.iter().filter(|name| is_draft(name)).try_for_each(|draft| self.unlink(draft))?;
        for name in self.table_names.iter().filter(|name| self.place(name).is_file()) {
            self.set_aside(name.as_ref())?;
        }
        for (name, contents) in &needs.files {
            if !self.holds(name, contents)? {
                // Even one of its own may have been edited.
                if self.has(name)? {
                    self.set_aside(name.as_ref())?;
                }
                self.write(name, contents)?;
            } else if !self.is_proved(name.as_ref())? {
                // Readers may go by it, but its name stays its owner's.
                self.update(|index| index.list(name.as_ref(), Checksum::of(contents), None))?;
            }
        }
        Ok(())
    }

    /// Removes an empty folder, or a file that is as it was written.
    fn remove_leftover(&self, name: &Path) -> Result<(), Error> {
        if self.is_folder(name)? {
            self.remove_if_empty(name)
        } else if self.is_proved(name)? {
            self.unlink(name)
        } else {
            Ok(())
        }
    }
}

fn check_table_names(tables: &[Table], needs: &Needs) -> Result<(), Error> {
    for Table { name, .. } in tables {
        if !is_plain_name(name) {
            return Err(Error::TableName(name.clone()));
        } else if name == Folder::SET_ASIDE || needs.names.contains(name) {
            return Err(Error::TableNameNeeded(name.clone()));
        }
    }
    Ok(())
}

fn find<T>(items: &[T], is_it: impl Fn(&T) -> Result<bool, Error>) -> Result<Option<&T>, Error> {
    items.iter().find_map(|item| is_it(item).map(|is_it| is_it.then_some(item)).transpose()).transpose()
}

/// Makes a folder and those above it, so that they outlast a power cut.
fn make_path(path: &Path) -> std::io::Result<()> {
    let path = std::path::absolute(path)?;
    let new: Vec<_> = path.ancestors().take_while(|folder| !folder.exists()).collect();
    fs::create_dir_all(&path)?;
    // A drop box can be written to, and not opened.
    let changed = new.iter().copied().chain(new.last().and_then(|top| top.parent()));
    changed.filter_map(|folder| File::open(folder).ok()).try_for_each(|folder| folder.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_made_from_an_unfinished_run_is_published_after_its_end() {
        let out = tempfile::tempdir().unwrap();
        let run = Writer::create(out.path(), &[]).unwrap();
        let reader = Folder::at(out.path()).as_it_stands().unwrap();
        reader.replace("early", |_| Ok::<_, Error>(())).unwrap();
        assert!(reader.replace("late", |_| run.write_summary(&Default::default())).is_err());
        assert!(reader.has_moved_on().unwrap() && !run.has("late").unwrap());
    }

    #[test]
    fn a_report_that_is_written_just_as_the_last_is_removed_stays_the_folders_own() {
        let out = tempfile::tempdir().unwrap();
        let run = Writer::create(out.path(), &[]).unwrap();
        run.amend_later(Amendment::Unlist(Folder::REPORT.into()));
        Folder::at(out.path())
            .replace(Folder::REPORT, |out| out.write_all(b"page").map_err(run.failed("")))
            .unwrap();
        run.amend_now().unwrap();
        run.check_free(Folder::REPORT).unwrap();
    }

    #[test]
    fn a_table_cannot_have_a_name_that_the_folder_needs() {
        let (out, needs) =
            (tempfile::tempdir().unwrap(), Needs { names: vec!["machines".into()], ..Needs::default() });
        for name in ["machines", Folder::SET_ASIDE] {
            let refusal = Writer::create_for(out.path(), &[Table::new(name, &[])], &needs);
            assert!(matches!(refusal, Err(Error::TableNameNeeded(_))));
        }
    }

    #[test]
    fn a_command_that_was_killed_as_it_began_leaves_the_folder_free_but_a_run_that_was_removed_does_not() {
        let out = tempfile::tempdir().unwrap();
        let create = |label: &[u8]| {
            let files = vec![("links.csv".into(), label.into())];
            Writer::create_for(out.path(), &[], &Needs { files, ..Needs::default() })
        };
        create(b"first").unwrap();
        create(b"second").unwrap().write_json(Folder::REQUEST, &()).unwrap();
        fs::remove_file(out.path().join(Folder::REQUEST)).unwrap();
        assert!(matches!(create(b"third"), Err(Error::Taken(_))));
    }
}
