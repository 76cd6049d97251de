//! When a chain writes down what it has done.
//!
//! Syncing a small network's tables takes far longer than making them. So those of runs in this process stay in memory,
//! and only the ones that are still needed when a save falls due are ever written. A long record takes a while to write too, so
//! runs that agents finish side by side are noted together. A resumed command finds the others with the agents.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use tidewarp_results::{Folder, part_name};
use tidewarp_rows::attachment_key;
use tidewarp_run::exit::Exit;
use tidewarp_run::interrupt;

use crate::Chain;
use crate::record::{Attachments, Entry, RECORD, Record, copy_path};

/// A command that is killed repeats no more than this much work, or so many times what a save takes.
const INTERVAL: Duration = Duration::from_secs(5);
const INTERVAL_PER_COST: u32 = 10;
/// Copies are written and removed so many at a time, and for no longer than this once a stop has been asked for.
const RUNS_AT_A_TIME: usize = 32;
const TIME_TO_STOP: Duration = Duration::from_secs(3);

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

    pub fn drop_tables(&mut self, id: &str) {
        self.tables.remove(id);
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

    /// As [`Self::save_runs`], before the command writes an account of them with this digest. The record then vouches for that account.
    pub fn save_runs_for(&mut self, digest: &str) -> anyhow::Result<()> {
        let told = &mut self.record.told;
        if self.record.has_finished || told.last().is_some_and(|last| last == digest) {
            return self.save_runs();
        }
        told.push(digest.into());
        told.drain(..told.len().saturating_sub(2));
        self.save()
    }

    /// The digests that the chain in this folder vouches for. Earlier releases noted none.
    pub fn digests_in(folder: &Folder) -> anyhow::Result<Vec<String>> {
        Ok(Record::load(folder)?.told)
    }

    pub(crate) fn save(&mut self) -> anyhow::Result<()> {
        if self.is_starting_again {
            return Ok(());
        }
        let began = Instant::now();
        let runs = self.record.runs.iter().filter_map(|it| Some((it, self.unsaved.tables.get(&it.run.id)?)));
        for some in Vec::from_iter(runs).chunks(RUNS_AT_A_TIME) {
            self.check_time_to_stop()?;
            self.write_tables(some.iter().copied())?;
        }
        (self.record.wall_s, self.record.cpu_s) = (self.seconds(), self.cpu_seconds());
        self.folder.write_json(RECORD, &self.record)?;
        let Unsaved { discarded, spent, .. } = std::mem::replace(&mut self.unsaved, Unsaved::nothing());
        self.remove_now(&discarded)?;
        self.unsaved.cost = began.elapsed();
        self.discard_all(spent.iter().map(String::as_str))
    }

    /// Fails once a stop has waited long enough for saving. The next command makes those runs again, or removes those copies.
    fn check_time_to_stop(&self) -> anyhow::Result<()> {
        let asked = self.interrupt.is_raised().then(|| self.stopping_since.get_or_init(Instant::now));
        match asked.is_some_and(|since| since.elapsed() > TIME_TO_STOP) {
            true => Err(Exit::Stopped.because(interrupt::REASON)),
            false => Ok(()),
        }
    }

    fn remove_now(&self, names: &[String]) -> anyhow::Result<()> {
        names.chunks(RUNS_AT_A_TIME).try_for_each(|some| {
            self.check_time_to_stop()?;
            Ok(self.folder.remove_each_of_tables(some.iter().map(|name| copy_path(name)))?)
        })
    }

    pub(crate) fn tables_of(&self, entry: &Entry) -> anyhow::Result<Attachments> {
        self.unsaved.tables.get(&entry.run.id).cloned().map_or_else(|| entry.read(&self.folder), Ok)
    }

    pub(crate) fn write_tables<'e>(
        &self,
        runs: impl IntoIterator<Item = (&'e Entry, &'e Attachments)>,
    ) -> anyhow::Result<()> {
        let (runs, mut all) = (Vec::from_iter(runs), Vec::new());
        self.folder.remove_each_of_tables(runs.iter().map(|(entry, _)| copy_path(&entry.name)))?;
        for (entry, files) in runs {
            let path = copy_path(&entry.name);
            for table in &entry.tables {
                let parts =
                    (0..).map_while(|index| files.get(&attachment_key(&entry.run.id, &table.name, index)));
                all.extend((0..).map(|index| path.join(&table.name).join(part_name(index))).zip(parts));
            }
        }
        Ok(self.folder.write_all(&all)?)
    }

    /// The copies stay for as long as a resumed command could need them to make later runs again.
    pub(crate) fn remove_copies(&mut self, names: Vec<String>) -> anyhow::Result<()> {
        if self.unsaved.has_runs {
            self.unsaved.discarded.extend(names);
            return Ok(());
        }
        self.remove_now(&names)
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
