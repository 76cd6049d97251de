//! A run has its machines before any run of a lower priority. Those that are on them give way, and the others start elsewhere or wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{Address, Priority, RunId};

use super::{Pool, Queue, Wish, settings_of};
use crate::Entry;

/// A study submits its next run within this time. To start others in between would only slow it.
const HOLD_AFTER_THE_END: Duration = Duration::from_secs(2);

/// Why a run that has started is to go back to the queue.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GiveWay {
    pub to: RunId,
    /// Whether it must even if its agent can pause it in place.
    pub needs_memory: bool,
}

#[derive(Default)]
pub struct Precedence {
    /// The machines of runs that have just ended, and from the next review, until when they are held.
    lately_held: Vec<(Priority, Vec<Address>, Option<Duration>)>,
    pub giving_way: BTreeMap<RunId, GiveWay>,
}

impl Precedence {
    pub fn review(&mut self, now: Duration) {
        self.lately_held.retain_mut(|(.., until)| now < *until.get_or_insert(now + HOLD_AFTER_THE_END));
    }

    pub fn note_end(&mut self, priority: Priority, machines: Vec<Address>) {
        self.lately_held.push((priority, machines, None));
    }
}

impl Queue {
    pub fn priority_of(&self, entry: &Entry) -> Priority {
        settings_of(entry).priority
    }

    pub fn must_give_way(&self, run: RunId) -> Option<GiveWay> {
        self.precedence.giving_way.get(&run).copied()
    }

    /// The runs of a higher priority that have started.
    pub(super) fn above(&self, priority: Priority) -> impl Iterator<Item = RunId> {
        self.started.iter().filter(move |(_, it)| it.demand.priority > priority).map(|(&run, _)| run)
    }

    /// The machines that no run of a higher priority has. One that has yet to be placed may take any.
    pub(super) fn open_to(&self, priority: Priority, pool: &Pool) -> Pool {
        let lately = self.precedence.lately_held.iter().filter(|it| it.0 > priority);
        let mut held = BTreeSet::from_iter(lately.flat_map(|(_, machines, _)| machines));
        for run in self.above(priority) {
            match self.memory.machines_of(run) {
                [] => return Pool::default(),
                machines => held.extend(machines),
            }
        }
        Pool(
            pool.0
                .iter()
                .filter(|(it, _)| !held.contains(it))
                .map(|(it, &means)| (it.clone(), means))
                .collect(),
        )
    }

    /// Those that share a machine with a run of a higher priority.
    pub(super) fn in_the_way(&self) -> BTreeMap<RunId, GiveWay> {
        let mut highest = BTreeMap::new();
        let lowest = self.started.values().map(|it| it.demand.priority).min();
        for run in lowest.into_iter().flat_map(|it| self.above(it)) {
            let own = (self.started[&run].demand.priority, run);
            for machine in self.memory.machines_of(run) {
                highest.entry(machine).and_modify(|it| *it = own.max(*it)).or_insert(own);
            }
        }
        let outranked = self.started.iter().filter_map(|(&run, started)| {
            let mut rivals = self.memory.machines_of(run).iter().filter_map(|it| highest.get(it));
            let &(_, to) = rivals.find(|(priority, _)| *priority > started.demand.priority)?;
            Some((run, GiveWay { to, needs_memory: false }))
        });
        outranked.collect()
    }

    /// Those that go next to free memory for a run. Runs of one worker may have much to lose, so they go last, and only one
    /// at a time from each machine that still lacks room.
    pub(super) fn to_make_room_for(&self, entry: &Entry, pool: &Pool) -> Vec<RunId> {
        let (run, settings) = (entry.run(), settings_of(entry));
        let is_lower = |other: &RunId| self.started[other].demand.priority < settings.priority;
        let lower = self.started.keys().copied().filter(is_lower);
        let first = Vec::from_iter(lower.filter(|&it| !self.memory.has_one_worker(it)));
        if !first.is_empty() {
            return first;
        }
        let wanted = settings.machines.unwrap_or(u32::MAX).min(pool.machines()) as usize;
        let claim = self.memory.claim(run, Wish::of(entry.demand, settings.priority), &settings, wanted);
        let roomy = self.memory.with_room(run, claim, pool);
        let full = pool.0.keys().filter(|it| !roomy.contains(it));
        let one_on_each = full.filter_map(|machine| self.memory.others_on(machine, run).find(is_lower));
        one_on_each.take(wanted.saturating_sub(roomy.len())).collect()
    }
}
