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
/// Copies are written so many at a time. A stop waits no longer than this for more to be written, or for any to be removed.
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
        let runs = Vec::from_iter(runs);
        let mut batches = runs.chunks(RUNS_AT_A_TIME).peekable();
        while let Some(batch) = batches.next() {
            // To give up at the last would waste all the others.
            if self.is_time_to_stop() && batches.peek().is_some() {
                return Err(Exit::Stopped.because(interrupt::REASON));
            }
            self.write_tables(batch.iter().copied())?;
        }
        (self.record.wall_s, self.record.cpu_s) = (self.seconds(), self.cpu_seconds());
        self.folder.write_json(RECORD, &self.record)?;
        let Unsaved { discarded, spent, .. } = std::mem::replace(&mut self.unsaved, Unsaved::nothing());
        self.remove_copies(discarded)?;
        self.unsaved.cost = began.elapsed();
        self.discard_all(spent.iter().map(String::as_str))
    }

    /// Whether a stop has waited long enough for saving. The next command makes those runs again, or removes those copies.
    fn is_time_to_stop(&self) -> bool {
        let asked = self.interrupt.is_raised().then(|| self.stopping_since.get_or_init(Instant::now));
        asked.is_some_and(|since| since.elapsed() > TIME_TO_STOP)
    }

    fn remove_unneeded_until(&mut self, must_end: fn(&Self) -> bool) -> anyhow::Result<()> {
        let mut names = std::mem::take(&mut self.unneeded).into_iter();
        let in_time = std::iter::from_fn(|| if must_end(self) { None } else { names.next() });
        self.folder.remove_each_of_tables(in_time.map(|name| copy_path(&name)))?;
        self.unneeded.extend(names);
        Ok(())
    }

    /// Saves, and then removes the copies that a stop has put off. It fails if the stop cannot wait for that.
    pub(crate) fn save_and_clear(&mut self) -> anyhow::Result<()> {
        self.save_runs()?;
        self.remove_unneeded_until(Self::is_time_to_stop)?;
        if self.unneeded.is_empty() { Ok(()) } else { Err(Exit::Stopped.because(interrupt::REASON)) }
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

    /// The copies stay for as long as a resumed command could need them to make later runs again. A stop puts their removal off, so
    /// that it neither fails a save, nor takes the time of one.
    pub(crate) fn remove_copies(&mut self, names: Vec<String>) -> anyhow::Result<()> {
        if self.unsaved.has_runs {
            self.unsaved.discarded.extend(names);
            return Ok(());
        }
        self.unneeded.extend(names);
        self.remove_unneeded_until(|chain| chain.interrupt.is_raised())
    }
}

impl Drop for Chain<'_> {
    /// Whatever stopped the command is what to tell, and what cannot be saved is made again.
    fn drop(&mut self) {
        if self.expected.is_none() {
            // What a deadline leaves of the time is for the report.
            let is_due = self.time_left() == Some(Duration::ZERO);
            if is_due { self.save_runs() } else { self.save_and_clear() }.ok();
        }
    }
}
