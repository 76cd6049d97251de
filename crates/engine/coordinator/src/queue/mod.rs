//! Which runs may have workers, and on which machines.
//!
//! The queue itself is the catalog's list of unfinished runs. Runs are put in classes by priority and size, and each class is served in order and
//! apart from the others of its priority. So a small run does not wait for a large one, and no stream of small ones can hold up a large one.
//!
//! A run wastes less of a few machines than of many. So runs that set no limit of their own each get an *allotment* of the
//! machines, which no other of their class has.
//!
//! Runs share a machine only if its memory holds all their workers' budgets. No later run passes one that waits for memory,
//! unless it has a higher priority.
//!
//! What it costs to serve the queue does not grow with its length, since only the [`front`] of each class is looked at.

mod memory;
mod priority;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use memory::Reservations;
pub use priority::GiveWay;
use priority::Precedence;
use tidewarp_catalog::{Class, Line};
use tidewarp_checkpoint::{Address, Demand, Manifest, Outcome, Priority, RunId, Settings};
use tidewarp_messages::validation::MOST_WORKERS_ON_A_MACHINE;

use super::roster::Roster;
use super::spacing::Spacing;
use crate::record::packed_size;
use crate::{Entry, Record, Turn};

/// The allotment of a run that has the cluster to itself, and so takes in any machine that joins.
pub const ALL_MACHINES: u32 = u32::MAX;
const MOST_ALLOTMENTS: u32 = 10;
/// With this many runs waiting, more would change no allotment.
const FRONT: usize = (MOST_ALLOTMENTS * (MOST_ALLOTMENTS + 1)) as usize;
const FEWEST_MACHINES: u32 = 2;
/// With a quarter more, the main job still fits the default budget, but its tiles keep moving to make room.
const LPS_FOR_A_CORE: u32 = 100_000;

/// What the queue goes by.
#[derive(Clone, Copy)]
struct Wish {
    lps: u32,
    runs_at_once: Option<u32>,
    priority: Priority,
}

impl Wish {
    fn of(Demand { lps, runs_at_once, .. }: Demand, priority: Priority) -> Self {
        Self { lps, runs_at_once, priority }
    }

    fn class(self) -> Class {
        Class::of(self.priority, self.lps)
    }
}

/// The machines that are fit to run workers.
#[derive(Default)]
pub struct Pool(BTreeMap<Address, Means>);

#[derive(Clone, Copy)]
struct Means {
    cores: u32,
    memory_bytes: u64,
    /// See [`Roster::fullness`].
    fullness: u64,
    /// See [`Spacing::turn`].
    turn: (usize, usize),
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
                        turn: (0, 0),
                    },
                )
            })
            .collect(),
        )
    }

    /// For a run with so many copies. It is then given machines that can keep those among themselves, and needs no others.
    pub fn spaced(roster: &Roster, copies: usize) -> Self {
        let (mut pool, spacing) = (Self::of(roster), Spacing::of(roster, copies));
        pool.0.iter_mut().for_each(|(machine, means)| means.turn = spacing.turn(machine));
        pool
    }

    fn machines(&self) -> u32 {
        self.0.len() as u32
    }

    fn cores(&self) -> u32 {
        self.0.values().map(|it| it.cores).sum()
    }

    fn least_allotment(&self, demand: Wish) -> u32 {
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
    precedence: Precedence,
    /// The first run that only lacks memory.
    first_for_memory: Option<(RunId, Priority)>,
    /// Since when each run has kept finding that its state has no room. It may save a checkpoint before it finds that, and may
    /// go back to the queue afterwards, and neither gives it a new patience. Each has the most machines that were too few.
    pub without_room_since: BTreeMap<RunId, (Duration, usize)>,
}

struct Started {
    demand: Wish,
    /// `None` if another coordinator started the run, until its manifest has been read.
    allotment: Option<u32>,
}

impl Queue {
    pub fn turn(&self, run: RunId) -> Turn {
        if self.started.contains_key(&run) { Turn::Started } else { Turn::Queued }
    }

    /// Starts each queued run that has no job and may start, and gives those.
    pub fn serve(
        &mut self,
        now: Duration,
        has_job: impl Fn(RunId) -> bool,
        record: &mut Record,
        pool: &Pool,
    ) -> Vec<Entry> {
        let goes_on = |&run: &RunId| record.entry(run).is_some_and(|it| it.outcome == Outcome::Running);
        self.memory.solitary.retain(goes_on);
        self.without_room_since.retain(|run, _| goes_on(run));
        self.first_for_memory = None;
        self.precedence.review(now);
        let (mut served, mut waiting_classes) = (Vec::new(), BTreeSet::new());
        let (room, mut taken) = (record.room_for_work(), 0);
        for (class, run) in front(record, |entry| self.may_be_passed(entry.run())) {
            if taken >= room(class.priority) {
                break;
            }
            if waiting_classes.contains(&class) || has_job(run) || self.at_end.contains(&run) {
                continue;
            }
            let entry = record.entry(run).expect("it is queued").clone();
            let settings = settings_of(&entry);
            match self.offer_machines(run, entry.demand, &settings, record, pool) {
                Offer::Allotment(allotment) => {
                    self.start(run, entry.demand, &settings, Some(allotment), Vec::new());
                    record.enter(Entry { turn: Turn::Started, ..entry.clone() });
                    taken += packed_size(&(run, &entry));
                    served.push(entry);
                    continue;
                }
                Offer::NoMemory => self.first_for_memory = Some((run, class.priority)),
                Offer::NotItsTurn => {}
            }
            waiting_classes.extend((!self.may_be_passed(run)).then_some(class));
        }
        self.precedence.giving_way = self.in_the_way();
        if let Some(entry) = self.first_for_memory.and_then(|(run, _)| record.entry(run)) {
            let (runs, why) =
                (self.to_make_room_for(entry, pool), GiveWay { to: entry.run(), needs_memory: true });
            self.precedence.giving_way.extend(runs.into_iter().map(|run| (run, why)));
        }
        served
    }

    /// Notes the runs that [`Self::at_end`] is to have, as far as they could hold up others or be taken for unread.
    pub fn find_ends(&mut self, record: &Record, is_at_end: impl Fn(&Entry) -> bool) {
        let front = front(record, |entry| self.aside.contains(&entry.run()) || is_at_end(entry));
        let others = record.runs.line(Line::AtWork).chain(record.runs.line(Line::Unread));
        let entries = front.into_iter().filter_map(|(_, run)| record.entry(run)).chain(others);
        self.at_end = entries.filter(|entry| is_at_end(entry)).map(Entry::run).collect();
    }

    pub fn offer(
        &self,
        run: RunId,
        demand: Demand,
        settings: &Settings,
        record: &Record,
        pool: &Pool,
    ) -> Offer {
        match self.offer_machines(run, demand, settings, record, pool) {
            Offer::Allotment(_) if record.room_for_work()(settings.priority) == 0 => Offer::NotItsTurn,
            offer => offer,
        }
    }

    fn offer_machines(
        &self,
        run: RunId,
        demand: Demand,
        settings: &Settings,
        record: &Record,
        pool: &Pool,
    ) -> Offer {
        let demand = Wish::of(demand, settings.priority);
        let Some((allotment, open)) = self.turn_of(run, demand, record, pool) else {
            return Offer::NotItsTurn;
        };
        let wanted = settings.machines.unwrap_or(allotment).min(pool.machines()) as usize;
        if wanted > open.0.len() {
            return Offer::NotItsTurn;
        }
        let roomy = self.memory.with_room(run, self.memory.claim(run, demand, settings, wanted), &open).len();
        if roomy < wanted { Offer::NoMemory } else { Offer::Allotment(allotment) }
    }

    /// The allotment that a run may start with, if its turn has come, and the machines that it may choose from.
    fn turn_of(&self, run: RunId, demand: Wish, record: &Record, whole: &Pool) -> Option<(u32, Pool)> {
        let mut queued = record
            .runs
            .line(Line::Queued(demand.class()))
            .filter(|entry| entry.run() == run || !self.may_be_passed(entry.run()));
        if queued.next().is_some_and(|first| first.run() != run)
            || self.first_for_memory.is_some_and(|(it, priority)| it != run && priority >= demand.priority)
        {
            return None;
        }
        let pool = self.open_to(demand.priority, whole);
        let is_confined = pool.machines() < whole.machines();
        // A new coordinator may have heard no machine yet, and so has none to keep the run from.
        if pool.machines() == 0 && self.above(demand.priority).next().is_some() {
            return None;
        }
        if is_confined && demand.runs_at_once.is_none() && pool.machines() < whole.least_allotment(demand) {
            return None;
        }
        let limits = self.class_of(demand).map(|other| other.demand).chain([demand]);
        let in_this_pool =
            |limit| if limit == Settings::ONE_FOR_EACH_CORE { pool.cores().max(1) } else { limit };
        let limit =
            limits.filter_map(|demand| demand.runs_at_once).map(in_this_pool).min().unwrap_or(u32::MAX);
        let room = limit.saturating_sub(self.class_of(demand).count() as u32);
        let waiting =
            1 + queued.take(FRONT).take_while(|entry| entry.demand.runs_at_once.is_none()).count() as u32;
        let most = if is_confined { pool.machines() } else { ALL_MACHINES };
        let allotment = match demand.runs_at_once {
            _ if room == 0 => return None,
            Some(_) => ALL_MACHINES,
            None => self.even_allotment(demand, waiting.min(room), &pool)?.min(most),
        };
        Some((allotment, pool))
    }

    /// The queued runs of its class or of a lower priority, and all while one waits for memory.
    pub fn kept_waiting_by<'a>(&'a self, run: RunId, record: &'a Record) -> impl Iterator<Item = &'a Entry> {
        let class = record.entry(run).map(|entry| Class::of(self.priority_of(entry), entry.demand.lps));
        let is_behind = move |its: &Class| {
            self.first_for_memory.is_some()
                || class.is_some_and(|own| *its == own || its.priority < own.priority)
        };
        let lines = record.runs.queued_classes().filter(is_behind).map(Line::Queued);
        lines.flat_map(|line| record.runs.line(line)).filter(move |it| it.run() != run)
    }

    /// For an operator, of a run that is queued.
    pub fn why_queued(&self, entry: &Entry) -> String {
        let priority = self.priority_of(entry);
        match (self.first_for_memory, self.above(priority).next()) {
            _ if self.may_be_passed(entry.run()) => "it lacks machines or pieces".into(),
            (Some((first, _)), _) if first == entry.run() => "too few machines have the memory free".into(),
            (Some((first, its)), _) if its >= priority => format!("run {first} waits for memory before it"),
            (_, Some(higher)) => format!("run {higher} has a higher priority"),
            _ => "it waits for its turn".into(),
        }
    }

    /// Those with its workers.
    pub fn machines_of(&self, run: RunId) -> &[Address] {
        self.memory.machines_of(run)
    }

    /// Cuts the runs into as few waves as will fit, all of about one size, and divides the machines within a wave.
    ///
    /// The runs of a wave end at very different moments. So machines are handed on as they come free, and in allotments no
    /// larger than those in use, or some run of the last wave would be left without.
    fn even_allotment(&self, demand: Wish, waiting: u32, pool: &Pool) -> Option<u32> {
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

    /// Whether a run has started, and is given another priority, or a new limit that those of its class exceed.
    pub fn loses_turn(&self, run: RunId, demand: Demand, priority: Priority) -> bool {
        let (Some(old), demand) = (self.started.get(&run), Wish::of(demand, priority)) else { return false };
        old.demand.priority != priority
            || old.demand.runs_at_once != demand.runs_at_once
                && demand.runs_at_once.is_some_and(|limit| self.class_of(demand).count() > limit as usize)
    }

    /// Whether a run has started, and with these settings would no longer fit in memory beside the others.
    pub fn has_outgrown(
        &self,
        run: RunId,
        demand: Demand,
        settings: &Settings,
        planned: u32,
        pool: &Pool,
    ) -> bool {
        let Some(allotment) = self.allotment_of(run, planned, pool) else { return false };
        let allotment = demand.runs_at_once.map_or(allotment, |_| ALL_MACHINES);
        let wanted = settings.machines.unwrap_or(allotment).min(pool.machines()) as usize;
        let claim = self.memory.claim(run, Wish::of(demand, settings.priority), settings, wanted);
        self.memory.with_room(run, claim, pool).len() < wanted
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
        let demand = Wish::of(demand, settings.priority);
        self.started.insert(run, Started { demand, allotment });
        self.precedence.giving_way.remove(&run);
        self.aside.remove(&run);
        self.memory.reserve(run, self.memory.claim(run, demand, settings, machines.len()), machines);
    }

    pub fn stand_aside(&mut self, run: RunId) {
        self.end(run);
        self.aside.insert(run);
    }

    pub fn end(&mut self, run: RunId) {
        let machines = self.memory.release(run);
        if let Some(started) = self.started.remove(&run) {
            self.precedence.note_end(started.demand.priority, machines);
        }
        self.precedence.giving_way.remove(&run);
        self.aside.remove(&run);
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

    /// Says of each machine whether it is among the `wanted` that no run of a higher priority has, that have the memory and that the fewest other runs use, those of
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
        let demand = Wish::of(demand, settings.priority);
        let open = self.open_to(demand.priority, pool);
        let roomy = self.memory.with_room(run, self.memory.claim(run, demand, settings, wanted), pool);
        let is_of_class = |other: &RunId| self.started[other].demand.class() == demand.class();
        let mut ranks: Vec<usize> = (0..machines.len()).collect();
        ranks.sort_by_cached_key(|&rank| {
            let (machine, others) = (machines[rank], || self.memory.others_on(machines[rank], run));
            let fullness = pool.0.get(machine).map(|it| it.fullness);
            let is_full = fullness.is_some() && !roomy.contains(machine);
            (
                fullness.is_some() && !open.0.contains_key(machine),
                is_full,
                others().filter(is_of_class).count(),
                others().count(),
                !own.contains(machine),
                fullness.unwrap_or(0),
                pool.0.get(machine).filter(|_| wanted > 1).map(|it| it.turn),
            )
        });
        let mut is_chosen = vec![false; machines.len()];
        ranks.into_iter().take(wanted).for_each(|rank| is_chosen[rank] = true);
        is_chosen
    }

    fn class_of(&self, demand: Wish) -> impl Iterator<Item = &Started> {
        self.started.values().filter(move |other| other.demand.class() == demand.class())
    }
}

/// The queued runs of each class, up to the [`FRONT`]th that may not be passed. They are in the order in
/// which they are served.
fn front(record: &Record, may_be_passed: impl Fn(&Entry) -> bool) -> Vec<(Class, RunId)> {
    let mut front = Vec::new();
    for class in record.runs.queued_classes() {
        let mut left = FRONT;
        let entries = record.runs.line(Line::Queued(class)).take_while(|entry| {
            left -= usize::from(!may_be_passed(entry));
            left > 0
        });
        front.extend(entries.map(|entry| (class, entry.submitted, entry.run())));
    }
    front.sort_unstable_by_key(|&(class, submitted, run)| (Reverse(class.priority), submitted, run));
    front.into_iter().map(|(class, _, run)| (class, run)).collect()
}

/// Those of a run that only its manifests tell of are not known until it has had an epoch, which it gets at once.
pub fn settings_of(entry: &Entry) -> Settings {
    entry.settings().unwrap_or_default()
}

#[cfg(test)]
mod tests;
