//! When a chain writes down what it has done.
//!
//! Syncing a small network's tables takes far longer than making them. So those of runs in this process stay in memory,
//! and only the ones that are still needed when a save falls due are ever written. A long record takes a while to write too, so
//! runs that agents finish side by side are noted together. A resumed command finds the others with the agents.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use tidewarp_results::part_name;
use tidewarp_rows::attachment_key;

use crate::Chain;
use crate::record::{Attachments, Entry, RECORD, copy_path};

/// A command that is killed repeats no more than this much work, or so many times what a save takes.
const INTERVAL: Duration = Duration::from_secs(5);
const INTERVAL_PER_COST: u32 = 10;

/// What has changed since the record was written.
pub struct Unsaved {
    /// By a run's id.
    tables: HashMap<String, Attachments>,
    /// The names of runs whose copies the saved record still needs.
    pub discarded: Vec<String>,
    /// The ids of runs that agents must keep for the same reason.
    spent: Vec<String>,
    has_runs: bool,
    since: Instant,
    /// Of the last save.
    cost: Duration,
}

impl Unsaved {
    pub fn nothing() -> Self {
        Self {
            tables: HashMap::new(),
            discarded: Vec::new(),
            has_runs: false,
            spent: Vec::new(),
            since: Instant::now(),
            cost: Duration::ZERO,
        }
    }

    /// `tables` is `None` if agents have them.
    pub fn add(&mut self, id: &str, tables: Option<Attachments>) {
        self.tables.extend(tables.map(|tables| (id.into(), tables)));
        self.has_runs = true;
    }

    pub fn may_wait(&self, is_in_process: bool) -> bool {
        let waited = self.since.elapsed();
        waited < INTERVAL_PER_COST * self.cost || is_in_process && waited < INTERVAL
    }

    /// Says whether the discarding of a run that agents have must wait for the next save, which then sees to it.
    pub fn puts_off(&mut self, id: &str) -> bool {
        self.spent.extend(self.has_runs.then(|| id.into()));
        self.has_runs
    }
}

impl Chain<'_> {
    /// Makes every finished run outlast a kill or a power cut. Call it before you write anything that tells of one.
    pub fn save_runs(&mut self) -> anyhow::Result<()> {
        if self.unsaved.has_runs { self.save() } else { Ok(()) }
    }

    pub(crate) fn save(&mut self) -> anyhow::Result<()> {
        if self.is_starting_again {
            return Ok(());
        }
        let began = Instant::now();
        let runs = self.record.runs.iter();
        self.write_tables(runs.filter_map(|it| Some((it, self.unsaved.tables.get(&it.run.id)?))))?;
        (self.record.wall_s, self.record.cpu_s) = (self.seconds(), self.cpu_seconds());
        self.folder.write_json(RECORD, &self.record)?;
        let Unsaved { discarded, spent, .. } = std::mem::replace(&mut self.unsaved, Unsaved::nothing());
        discarded.iter().try_for_each(|name| self.folder.remove_tables(copy_path(name)))?;
        self.unsaved.cost = began.elapsed();
        spent.iter().try_for_each(|id| self.discard(id))
    }

    pub(crate) fn tables_of(&self, entry: &Entry) -> anyhow::Result<Attachments> {
        self.unsaved.tables.get(&entry.run.id).cloned().map_or_else(|| entry.read(&self.folder), Ok)
    }

    pub(crate) fn write_tables<'e>(
        &self,
        runs: impl IntoIterator<Item = (&'e Entry, &'e Attachments)>,
    ) -> anyhow::Result<()> {
        let mut all = Vec::new();
        for (entry, files) in runs {
            let path = copy_path(&entry.name);
            self.folder.remove_tables(&path)?;
            for table in &entry.tables {
                let parts =
                    (0..).map_while(|index| files.get(&attachment_key(&entry.run.id, &table.name, index)));
                all.extend((0..).map(|index| path.join(&table.name).join(part_name(index))).zip(parts));
            }
        }
        Ok(self.folder.write_all(&all)?)
    }

    /// The copy stays for as long as a resumed command could need it to make later runs again.
    pub(crate) fn remove_copy(&mut self, position: usize) -> anyhow::Result<()> {
        let Entry { name, run, .. } = &self.record.runs[position];
        self.unsaved.tables.remove(&run.id);
        if self.unsaved.has_runs {
            self.unsaved.discarded.push(name.clone());
            return Ok(());
        }
        Ok(self.folder.remove_tables(copy_path(name))?)
    }
}

impl Drop for Chain<'_> {
    /// Whatever stopped the command is what to tell, and what cannot be saved is made again.
    fn drop(&mut self) {
        if self.expected.is_none() {
            self.save_runs().ok();
        }
    }
}
