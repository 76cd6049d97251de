//! Which runs may have workers, and on which machines.
//!
//! The queue itself is the catalog's list of unfinished runs. Runs are put in classes by size, and each class is served in order and
//! apart from the others. So a small run does not wait for a large one, and no stream of small ones can hold up a large one.
//!
//! A run wastes less of a few machines than of many. So runs that set no limit of their own each get an *allotment* of the
//! machines, which no other of their class has.
//!
//! Runs share a machine only if its memory holds all their workers' budgets. No later run passes one that waits for memory.

mod memory;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use memory::Reservations;
use tidewarp_checkpoint::{Address, Demand, Manifest, Outcome, RunId, Settings};
use tidewarp_messages::validation::MOST_WORKERS_ON_A_MACHINE;

use super::roster::Roster;
use crate::{Entry, Record, Turn};

/// The allotment of a run that has the cluster to itself, and so takes in any machine that joins.
pub const ALL_MACHINES: u32 = u32::MAX;
const MOST_ALLOTMENTS: u32 = 10;
const FEWEST_MACHINES: u32 = 2;
/// With a quarter more, the main job still fits the default budget, but its tiles keep moving to make room.
const LPS_FOR_A_CORE: u32 = 100_000;

/// The classes end at 4,096, 65,536 and 1,048,576 LPs.
fn size_class(demand: Demand) -> u32 {
    demand.lps.max(1).ilog(16).clamp(2, 5)
}

/// The machines that are fit to run workers.
#[derive(Default)]
pub struct Pool(BTreeMap<Address, Means>);

struct Means {
    cores: u32,
    memory_bytes: u64,
    /// See [`Roster::fullness`].
    fullness: u64,
}

impl Pool {
    pub fn of(roster: &Roster) -> Self {
        let fit = roster.alive().into_iter().filter(|(_, heartbeat)| heartbeat.is_fit());
        Self(
            fit.map(|(at, it)| {
                (
                    at.clone(),
                    Means {
                        cores: it.cores.min(MOST_WORKERS_ON_A_MACHINE),
                        memory_bytes: it.memory_bytes,
                        fullness: roster.fullness(at),
                    },
                )
            })
            .collect(),
        )
    }

    fn machines(&self) -> u32 {
        self.0.len() as u32
    }

    fn cores(&self) -> u32 {
        self.0.values().map(|it| it.cores).sum()
    }

    fn least_allotment(&self, demand: Demand) -> u32 {
        let cores = self.cores();
        let for_memory = (demand.lps / LPS_FOR_A_CORE).div_ceil((cores / self.machines().max(1)).max(1));
        self.machines().div_ceil(MOST_ALLOTMENTS).max(FEWEST_MACHINES).max(for_memory)
    }
}

/// What the queue says to a run that has not started.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Offer {
    Allotment(u32),
    NotItsTurn,
    NoMemory,
}

#[derive(Default)]
pub struct Queue {
    started: BTreeMap<RunId, Started>,
    /// Runs whose last checkpoint has been found on too few disks. They need a repair and no workers, so nobody waits
    /// behind them.
    pub at_end: BTreeSet<RunId>,
    /// Runs whose jobs wait for something that they lack. Nobody waits behind those either.
    aside: BTreeSet<RunId>,
    memory: Reservations,
    /// The oldest run that only lacks memory.
    first_for_memory: Option<RunId>,
    /// Since when each run has kept finding that its state has no room. It may save a checkpoint before it finds that, and may
    /// go back to the queue afterwards, and neither gives it a new patience. Each has the most machines that were too few.
    pub without_room_since: BTreeMap<RunId, (Duration, usize)>,
}

struct Started {
    demand: Demand,
    /// `None` if another coordinator started the run, until its manifest has been read.
    allotment: Option<u32>,
}

impl Queue {
    pub fn turn(&self, run: RunId) -> Turn {
        if self.started.contains_key(&run) { Turn::Started } else { Turn::Queued }
    }

    /// Starts each of these queued runs that may start, and gives those.
    pub fn serve(&mut self, mut queued: Vec<Entry>, record: &mut Record, pool: &Pool) -> Vec<Entry> {
        let goes_on = |&run: &RunId| record.entry(run).is_some_and(|it| it.outcome == Outcome::Running);
        self.memory.solitary.retain(goes_on);
        self.without_room_since.retain(|run, _| goes_on(run));
        self.first_for_memory = None;
        queued.retain(|entry| {
            let run = entry.run();
            let turn = self.turn_of(run, entry.demand, record, pool).filter(|_| !self.at_end.contains(&run));
            let Some(settings) = turn.map(|_| settings_of(entry)) else { return false };
            match self.offer(run, entry.demand, &settings, record, pool) {
                Offer::Allotment(allotment) => {
                    self.start(run, entry.demand, &settings, Some(allotment), Vec::new());
                    record.enter(Entry { turn: Turn::Started, ..entry.clone() });
                }
                Offer::NoMemory => self.first_for_memory = Some(run),
                Offer::NotItsTurn => {}
            }
            self.started.contains_key(&run)
        });
        queued
    }

    pub fn offer(
        &self,
        run: RunId,
        demand: Demand,
        settings: &Settings,
        record: &Record,
        pool: &Pool,
    ) -> Offer {
        let Some(allotment) = self.turn_of(run, demand, record, pool) else { return Offer::NotItsTurn };
        let wanted = settings.machines.unwrap_or(allotment).min(pool.machines()) as usize;
        let roomy = self.memory.with_room(run, self.memory.claim(run, demand, settings, wanted), pool).len();
        if roomy < wanted { Offer::NoMemory } else { Offer::Allotment(allotment) }
    }

    /// The allotment that a run may start with, if its turn has come.
    fn turn_of(&self, run: RunId, demand: Demand, record: &Record, pool: &Pool) -> Option<u32> {
        let mut queued = record.unfinished().filter(|entry| {
            entry.is_queued()
                && size_class(entry.demand) == size_class(demand)
                && (entry.run() == run || !self.may_be_passed(entry.run()))
        });
        if queued.next().is_some_and(|first| first.run() != run)
            || self.first_for_memory.is_some_and(|it| it != run)
        {
            return None;
        }
        let limits = self.class_of(demand).map(|other| other.demand).chain([demand]);
        let in_this_pool =
            |limit| if limit == Settings::ONE_FOR_EACH_CORE { pool.cores().max(1) } else { limit };
        let limit =
            limits.filter_map(|demand| demand.runs_at_once).map(in_this_pool).min().unwrap_or(u32::MAX);
        let room = limit.saturating_sub(self.class_of(demand).count() as u32);
        let waiting = 1 + queued.take_while(|entry| entry.demand.runs_at_once.is_none()).count() as u32;
        match demand.runs_at_once {
            _ if room == 0 => None,
            Some(_) => Some(ALL_MACHINES),
            None => self.even_allotment(demand, waiting.min(room), pool),
        }
    }

    /// The queued runs of its class, and all while one waits for memory.
    pub fn kept_waiting_by<'a>(&'a self, run: RunId, record: &'a Record) -> impl Iterator<Item = &'a Entry> {
        let class = record.entry(run).map(|entry| size_class(entry.demand));
        let others = record.unfinished().filter(move |it| it.is_queued() && it.run() != run);
        others.filter(move |it| self.first_for_memory.is_some() || Some(size_class(it.demand)) == class)
    }

    /// Cuts the runs into as few waves as will fit, all of about one size, and divides the machines within a wave.
    ///
    /// The runs of a wave end at very different moments. So machines are handed on as they come free, and in allotments no
    /// larger than those in use, or some run of the last wave would be left without.
    fn even_allotment(&self, demand: Demand, waiting: u32, pool: &Pool) -> Option<u32> {
        let in_use = || self.class_of(demand).map(|other| other.allotment.unwrap_or(ALL_MACHINES));
        let (free, least) =
            (in_use().fold(pool.machines(), u32::saturating_sub), pool.least_allotment(demand));
        let runs = in_use().count() as u32 + waiting;
        let wave = runs.div_ceil(runs.div_ceil((pool.machines() / least).max(1)));
        if wave == 1 && runs == waiting {
            return Some(ALL_MACHINES);
        }
        let even = in_use().fold(pool.machines() / wave, u32::min).max(free / waiting).max(least);
        Some(if free < even + least { free } else { even }).filter(|_| free >= least)
    }

    /// Whether a run has started, and is given a new limit that those of its class exceed.
    pub fn loses_turn(&self, run: RunId, demand: Demand) -> bool {
        self.started.get(&run).is_some_and(|it| it.demand.runs_at_once != demand.runs_at_once)
            && demand.runs_at_once.is_some_and(|limit| self.class_of(demand).count() > limit as usize)
    }

    /// The allotment of a run that has started. `planned` is what its manifest says.
    ///
    /// It has none yet if it was started with a limit, or by a coordinator that was lost before it saved one. Then it
    /// takes the least, unless it is alone.
    pub fn allotment_of(&self, run: RunId, planned: u32, pool: &Pool) -> Option<u32> {
        let &Started { demand, allotment, .. } = self.started.get(&run)?;
        let known = allotment.unwrap_or(planned);
        Some(if known > 0 && demand.runs_at_once.is_none() {
            known
        } else if self.class_of(demand).count() == 1 {
            ALL_MACHINES
        } else {
            pool.least_allotment(demand)
        })
    }

    /// `machines` are those with its workers, once it has had an epoch.
    pub fn start(
        &mut self,
        run: RunId,
        demand: Demand,
        settings: &Settings,
        allotment: Option<u32>,
        machines: Vec<Address>,
    ) {
        self.started.insert(run, Started { demand, allotment });
        self.aside.remove(&run);
        self.memory.reserve(run, self.memory.claim(run, demand, settings, machines.len()), machines);
    }

    pub fn stand_aside(&mut self, run: RunId) {
        self.end(run);
        self.aside.insert(run);
    }

    pub fn end(&mut self, run: RunId) {
        self.started.remove(&run);
        self.aside.remove(&run);
        self.memory.release(run);
    }

    fn may_be_passed(&self, run: RunId) -> bool {
        self.at_end.contains(&run) || self.aside.contains(&run)
    }

    pub fn is_shared(&self, machine: &Address, run: RunId) -> bool {
        self.memory.others_on(machine, run).next().is_some()
    }

    pub fn keep_apart(&mut self, run: RunId) {
        self.memory.solitary.insert(run);
    }

    /// Says of each machine whether it is among the `wanted` that have the memory and that the fewest other runs use, those of
    /// the run's own class counting first. Of equals, the run keeps those that hold its state, and then takes the emptiest disks.
    pub fn choose_machines(
        &self,
        manifest: &Manifest,
        machines: &[&Address],
        wanted: usize,
        pool: &Pool,
    ) -> Vec<bool> {
        let (run, demand) = (manifest.run(), Demand::of(&manifest.spec, &manifest.settings));
        let own = manifest.state.iter().map(|state| &state.machine).collect();
        self.choose_among((run, demand, &manifest.settings), &own, machines, wanted, pool)
    }

    /// The same before there is a manifest at hand, given the machines that may hold its state.
    pub fn choose_among(
        &self,
        (run, demand, settings): (RunId, Demand, &Settings),
        own: &BTreeSet<&Address>,
        machines: &[&Address],
        wanted: usize,
        pool: &Pool,
    ) -> Vec<bool> {
        let roomy = self.memory.with_room(run, self.memory.claim(run, demand, settings, wanted), pool);
        let is_of_class = |other: &RunId| size_class(self.started[other].demand) == size_class(demand);
        let mut ranks: Vec<usize> = (0..machines.len()).collect();
        ranks.sort_by_cached_key(|&rank| {
            let (machine, others) = (machines[rank], || self.memory.others_on(machines[rank], run));
            let fullness = pool.0.get(machine).map(|it| it.fullness);
            let is_full = fullness.is_some() && !roomy.contains(machine);
            (
                is_full,
                others().filter(is_of_class).count(),
                others().count(),
                !own.contains(machine),
                fullness.unwrap_or(0),
            )
        });
        let mut is_chosen = vec![false; machines.len()];
        ranks.into_iter().take(wanted).for_each(|rank| is_chosen[rank] = true);
        is_chosen
    }

    fn class_of(&self, demand: Demand) -> impl Iterator<Item = &Started> {
        self.started.values().filter(move |other| size_class(other.demand) == size_class(demand))
    }
}

/// Those of a run that only its manifests tell of are not known until it has had an epoch.
pub fn settings_of(entry: &Entry) -> Settings {
    entry.settings().unwrap_or_default()
}

#[cfg(test)]
mod tests;
