//! Which runs may have workers, and on which machines.
//!
//! The queue itself is the catalog's list of unfinished runs. Runs are put in classes by size, and each class is served in order and
//! apart from the others. So a small run does not wait for a large one, and no stream of small ones can hold up a large one.
//!
//! A run wastes less of a few machines than of many. So runs that set no limit of their own each get an *allotment* of the
//! machines, which no other of their class has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{Address, Demand, Manifest, Outcome, RunId};
use tidewarp_messages::validation::MOST_WORKERS_ON_A_MACHINE;

use super::roster::Roster;
use crate::{Entry, Record, Turn};

/// The allotment of a run that has the cluster to itself, and so takes in any machine that joins.
pub const ALL_MACHINES: u32 = u32::MAX;
const MOST_ALLOTMENTS: u32 = 10;
const FEWEST_MACHINES: u32 = 2;
/// With a quarter more, the main job still fits the default budget, but its tiles keep moving to make room.
const LPS_FOR_A_CORE: u32 = 100_000;

/// After so many, no run starts until the one that was crowded out has had a try alone.
const MOST_CROWDINGS: u32 = 3;

/// The classes end at 4,096, 65,536 and 1,048,576 LPs.
fn size_class(demand: Demand) -> u32 {
    demand.lps.max(1).ilog(16).clamp(2, 5)
}

/// The machines that are fit to run workers, and their cores in all.
#[derive(Clone, Copy)]
pub struct Pool {
    machines: u32,
    cores: u32,
}

impl Pool {
    pub fn of(roster: &Roster) -> Self {
        let fit = roster.alive().into_iter().filter(|(_, heartbeat)| heartbeat.is_fit());
        let cores: Vec<_> =
            fit.map(|(_, heartbeat)| heartbeat.cores.min(MOST_WORKERS_ON_A_MACHINE)).collect();
        Self { machines: cores.len() as u32, cores: cores.iter().sum() }
    }

    fn least_allotment(self, demand: Demand) -> u32 {
        let cores_each = (self.cores / self.machines.max(1)).max(1);
        let for_memory = (demand.lps / LPS_FOR_A_CORE).div_ceil(cores_each);
        self.machines.div_ceil(MOST_ALLOTMENTS).max(FEWEST_MACHINES).max(for_memory)
    }
}

#[derive(Default)]
pub struct Queue {
    started: BTreeMap<RunId, Started>,
    /// Runs whose last checkpoint has been found on too few disks. They need a repair and no workers, so nobody waits
    /// behind them.
    pub at_end: BTreeSet<RunId>,
    /// Runs whose jobs wait for something that they lack. Nobody waits behind those either.
    aside: BTreeSet<RunId>,
    /// Runs that came back for want of memory, each with those that it still waits for.
    crowded_out: BTreeMap<RunId, BTreeSet<RunId>>,
    /// How often that has befallen each run since its last checkpoint.
    crowdings: BTreeMap<RunId, u32>,
    /// Since when each run has kept finding that its state has no room. It may save a checkpoint before it finds that, and may
    /// go back to the queue afterwards, and neither gives it a new patience. Each has the most machines that were too few.
    pub without_room_since: BTreeMap<RunId, (Duration, usize)>,
}

struct Started {
    demand: Demand,
    /// `None` if another coordinator started the run, until its manifest has been read.
    allotment: Option<u32>,
    /// Those that have its workers, once it has had an epoch.
    machines: Vec<Address>,
}

impl Queue {
    pub fn turn(&self, run: RunId) -> Turn {
        if self.started.contains_key(&run) { Turn::Started } else { Turn::Queued }
    }

    /// The allotment that a run which has not started may start with now, if any.
    pub fn offer(&self, run: RunId, demand: Demand, record: &Record, pool: Pool) -> Option<u32> {
        if let Some(owed) = self.owed_a_try_alone(record) {
            return (run == owed && self.started.is_empty()).then_some(ALL_MACHINES);
        }
        let mut queued = record.unfinished().filter(|entry| {
            entry.is_queued()
                && size_class(entry.demand) == size_class(demand)
                && (entry.run() == run || !self.may_be_passed(entry.run()))
        });
        if queued.next().is_some_and(|first| first.run() != run) || self.is_held_back(run) {
            return None;
        }
        let limits = self.class_of(demand).map(|other| other.demand).chain([demand]);
        let limit = limits.filter_map(|demand| demand.runs_at_once).min().unwrap_or(u32::MAX);
        let room = limit.saturating_sub(self.class_of(demand).count() as u32);
        let waiting = 1 + queued.take_while(|entry| entry.demand.runs_at_once.is_none()).count() as u32;
        match demand.runs_at_once {
            _ if room == 0 => None,
            Some(_) => Some(ALL_MACHINES),
            None => self.even_allotment(demand, waiting.min(room), pool),
        }
    }

    /// The queued runs of its class, those that it has crowded out, and all while a try alone is owed.
    pub fn kept_waiting_by<'a>(&'a self, run: RunId, record: &'a Record) -> impl Iterator<Item = &'a Entry> {
        let class =
            record.unfinished().find(|entry| entry.run() == run).map(|entry| size_class(entry.demand));
        let do_all_wait = self.started.contains_key(&run) && self.owed_a_try_alone(record).is_some();
        record.unfinished().filter(move |it| it.is_queued() && it.run() != run).filter(move |it| {
            do_all_wait
                || Some(size_class(it.demand)) == class
                || self.crowded_out.get(&it.run()).is_some_and(|others| others.contains(&run))
        })
    }

    fn owed_a_try_alone(&self, record: &Record) -> Option<RunId> {
        let is_owed = |run: &RunId| self.crowdings.get(run) >= Some(&MOST_CROWDINGS);
        (!self.crowdings.is_empty()).then(|| record.unfinished().map(Entry::run).find(is_owed))?
    }

    /// Cuts the runs into as few waves as will fit, all of about one size, and divides the machines within a wave.
    ///
    /// The runs of a wave end at very different moments. So machines are handed on as they come free, and in allotments no
    /// larger than those in use, or some run of the last wave would be left without.
    fn even_allotment(&self, demand: Demand, waiting: u32, pool: Pool) -> Option<u32> {
        let in_use = || self.class_of(demand).map(|other| other.allotment.unwrap_or(ALL_MACHINES));
        let (free, least) = (in_use().fold(pool.machines, u32::saturating_sub), pool.least_allotment(demand));
        let runs = in_use().count() as u32 + waiting;
        let wave = runs.div_ceil(runs.div_ceil((pool.machines / least).max(1)));
        if wave == 1 && runs == waiting {
            return Some(ALL_MACHINES);
        }
        let even = in_use().fold(pool.machines / wave, u32::min).max(free / waiting).max(least);
        Some(if free < even + least { free } else { even }).filter(|_| free >= least)
    }

    /// The allotment of a run that has started. `planned` is what its manifest says.
    ///
    /// It has none yet if it was started with a limit, or by a coordinator that was lost before it saved one. Then it
    /// takes the least, unless it is alone.
    pub fn allotment_of(&self, run: RunId, planned: u32, pool: Pool) -> Option<u32> {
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

    pub fn start(&mut self, run: RunId, demand: Demand, allotment: Option<u32>, machines: Vec<Address>) {
        self.started.insert(run, Started { demand, allotment, machines });
        self.aside.remove(&run);
        self.crowded_out.remove(&run);
    }

    pub fn note_checkpoint(&mut self, run: RunId) {
        self.crowdings.remove(&run);
    }

    pub fn stand_aside(&mut self, run: RunId) {
        self.crowdings.remove(&run);
        self.crowded_out.values_mut().for_each(|others| _ = others.remove(&run));
        self.started.remove(&run);
        self.aside.insert(run);
    }

    pub fn end(&mut self, run: RunId) {
        self.started.remove(&run);
        self.aside.remove(&run);
        self.crowded_out.remove(&run);
    }

    /// Holds no run back for others that have finished, stopped or been deleted.
    pub fn release(&mut self, record: &Record) {
        let goes_on = |&run: &RunId| record.entry(run).is_some_and(|it| it.outcome == Outcome::Running);
        self.crowdings.retain(|run, _| goes_on(run));
        self.without_room_since.retain(|run, _| goes_on(run));
        self.crowded_out.retain(|run, others| {
            others.retain(goes_on);
            goes_on(run) && !others.is_empty()
        });
    }

    fn may_be_passed(&self, run: RunId) -> bool {
        self.at_end.contains(&run) || self.aside.contains(&run) || self.is_held_back(run)
    }

    fn is_held_back(&self, run: RunId) -> bool {
        self.crowded_out.contains_key(&run)
    }

    /// The other runs that have workers on this machine.
    pub fn others_on(&self, machine: &Address, run: RunId) -> BTreeSet<RunId> {
        let on_it = self.started.iter().filter(|&(&other, it)| other != run && it.machines.contains(machine));
        on_it.map(|(&other, _)| other).collect()
    }

    /// Offers the run nothing until these have ended or stood aside. Nobody waits behind it. They are at work and wait for no run, so
    /// there can be no circle.
    pub fn hold_back(&mut self, run: RunId, others: BTreeSet<RunId>) {
        self.crowded_out.insert(run, others);
        *self.crowdings.entry(run).or_default() += 1;
    }

    /// Says of each machine whether it is among the `wanted` that the fewest other runs use, those of the run's own
    /// class counting first. Of equals, the run keeps those that hold its state.
    pub fn choose_machines(&self, manifest: &Manifest, machines: &[&Address], wanted: usize) -> Vec<bool> {
        let class = size_class(Demand::of(&manifest.spec, &manifest.settings));
        let mut users = BTreeMap::<&Address, (u32, u32)>::new();
        for (_, other) in self.started.iter().filter(|&(&other, _)| other != manifest.run()) {
            for machine in &other.machines {
                let (of_class, all) = users.entry(machine).or_default();
                (*of_class, *all) = (*of_class + u32::from(size_class(other.demand) == class), *all + 1);
            }
        }
        let own: BTreeSet<_> = manifest.state.iter().map(|state| &state.machine).collect();
        let mut ranks: Vec<usize> = (0..machines.len()).collect();
        ranks.sort_by_key(|&rank| (users.get(machines[rank]), !own.contains(machines[rank])));
        let mut is_chosen = vec![false; machines.len()];
        ranks.into_iter().take(wanted).for_each(|rank| is_chosen[rank] = true);
        is_chosen
    }

    fn class_of(&self, demand: Demand) -> impl Iterator<Item = &Started> {
        self.started.values().filter(move |other| size_class(other.demand) == size_class(demand))
    }
}

#[cfg(test)]
mod tests;
