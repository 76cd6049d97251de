//! An LP as its handler sees it, and the record of what the handler did.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};

use crate::{LpId, Model, ModelSpec, Time};

/// One LP at one moment: all that a handler may read or change.
pub struct Context<'a, M: Model> {
    /// The LP's own state, to read and change.
    pub state: &'a mut M::State,
    /// What [`Model::constants`] built for the LP's tile.
    pub constants: &'a M::TileConstants,
    id: LpId,
    now: Time,
    phase: Phase,
    cells: &'a mut [M::Cell],
    queues: &'a mut Vec<VecDeque<M::Item>>,
    journal: &'a mut Journal<M>,
    effects: &'a mut Effects<M>,
}

impl<M: Model> Context<'_, M> {
    /// The number of this LP.
    #[inline]
    pub fn id(&self) -> LpId {
        self.id
    }

    /// The virtual time of the event that is being handled.
    #[inline]
    pub fn now(&self) -> Time {
        self.now
    }

    /// Sends an event that is due `delay` ticks from now, which must be at least one.
    #[inline]
    pub fn send(&mut self, to: LpId, delay: Time, event: M::Event) {
        let refusal = match self.phase {
            Phase::Event if delay == 0 => "an event was sent with no delay",
            Phase::Event if to >= self.effects.lps => "an event was sent to an LP that does not exist",
            Phase::Start if to != self.id => "a first event was sent to another LP",
            Phase::Close => "an event was sent after the end",
            _ => return self.effects.sent.push(Sent { time: self.now.saturating_add(delay), to, event }),
        };
        self.fail(refusal);
    }

    /// Adds a row to a table of the spec. The engine supplies `time` and `lp`.
    #[inline]
    pub fn emit(&mut self, table: usize, values: &[u64]) {
        let largest = &self.effects.largest_values[table];
        if self.phase == Phase::Start {
            return self.fail("a row was emitted before the start");
        }
        if values.len() != largest.len() || values.iter().zip(largest).any(|(value, limit)| value > limit) {
            return self.fail("a row does not fit its table's columns");
        }
        self.effects.rows[table].extend([self.now, self.id.into()].iter().chain(values));
    }

    /// Adds to a total of the spec. Only [`Model::close`] may.
    pub fn add_to_total(&mut self, total: usize, amount: u64) {
        if self.phase != Phase::Close {
            return self.fail("a total was added to before the end");
        }
        self.effects.totals[total] = self.effects.totals[total].wrapping_add(amount);
    }

    /// Reports an impossible state. The run stops with this reason if the event commits.
    #[cold]
    pub fn fail(&mut self, reason: &str) {
        self.effects.fault.get_or_insert_with(|| reason.into());
    }

    /// The LP's array, whose length [`Model::cells`] gives.
    #[inline]
    pub fn cells(&self) -> &[M::Cell] {
        self.cells
    }

    /// Each call saves a copy of the cell, so take it once for several changes.
    #[inline]
    pub fn cell_mut(&mut self, index: usize) -> &mut M::Cell {
        let cell = &mut self.cells[index];
        self.journal.cells.push_back((index as u32, *cell));
        cell
    }

    /// The items of a queue, from the front. Queues are numbered from 0, and start empty.
    #[inline]
    pub fn queue(&self, queue: usize) -> impl ExactSizeIterator<Item = &M::Item> {
        self.queues.get(queue).map(VecDeque::iter).unwrap_or_default()
    }

    /// The oldest item of a queue.
    #[inline]
    pub fn front(&self, queue: usize) -> Option<&M::Item> {
        self.queues.get(queue)?.front()
    }

    /// Adds an item at the back of a queue.
    #[inline]
    pub fn push_back(&mut self, queue: usize, item: M::Item) {
        if self.queues.len() <= queue {
            self.queues.resize_with(queue + 1, VecDeque::new);
        }
        self.queues[queue].push_back(item);
        self.journal.queues.push_back(QueueChange::Pushed(queue as u32));
    }

    /// Takes the oldest item out of a queue.
    #[inline]
    pub fn pop_front(&mut self, queue: usize) -> Option<M::Item> {
        let item = self.queues.get_mut(queue)?.pop_front()?;
        self.journal.queues.push_back(QueueChange::Popped(queue as u32, item));
        Some(item)
    }
}

/// For engines: which of a model's methods is running.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Start,
    Event,
    Close,
}

/// For engines: one LP's memory, lent for one call.
pub struct Memory<'a, M: Model> {
    pub id: LpId,
    pub constants: &'a M::TileConstants,
    pub state: &'a mut M::State,
    pub cells: &'a mut [M::Cell],
    pub queues: &'a mut Vec<VecDeque<M::Item>>,
}

impl<M: Model> Memory<'_, M> {
    /// Calls into the model, and turns a panic into a fault among the effects.
    #[inline(always)]
    pub fn run(
        self,
        phase: Phase,
        now: Time,
        journal: &mut Journal<M>,
        effects: &mut Effects<M>,
        call: impl FnOnce(&mut Context<M>),
    ) {
        let Self { id, constants, state, cells, queues } = self;
        let mut context = Context { state, constants, id, now, phase, cells, queues, journal, effects };
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| call(&mut context))) {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            context.fail(text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("the model panicked"));
        }
    }
}

/// For engines: how to undo changes to cells and queues, oldest first.
pub struct Journal<M: Model> {
    /// A cell's position in its LP, and what it held.
    pub cells: VecDeque<(u32, M::Cell)>,
    pub queues: VecDeque<QueueChange<M::Item>>,
}

impl<M: Model> Journal<M> {
    pub fn clear(&mut self) {
        self.cells.clear();
        self.queues.clear();
    }
}

impl<M: Model> Default for Journal<M> {
    fn default() -> Self {
        Self { cells: VecDeque::new(), queues: VecDeque::new() }
    }
}

#[derive(Clone, Copy)]
pub enum QueueChange<Item> {
    Pushed(u32),
    Popped(u32, Item),
}

/// For engines: what calls into the model did outside their LPs. The engine takes it away.
pub struct Effects<M: Model> {
    pub sent: Vec<Sent<M::Event>>,
    /// For each table, whole rows one after another.
    pub rows: Vec<Vec<u64>>,
    pub totals: Vec<u64>,
    pub fault: Option<String>,
    lps: u32,
    largest_values: Vec<Vec<u64>>,
}

impl<M: Model> Effects<M> {
    pub fn new(spec: &ModelSpec) -> Self {
        let largest =
            |table: &crate::Table| table.columns.iter().map(|column| column.kind.largest()).collect();
        Self {
            sent: Vec::new(),
            rows: vec![Vec::new(); spec.tables.len()],
            totals: vec![0; spec.totals.len()],
            fault: None,
            lps: spec.lps,
            largest_values: spec.tables.iter().map(largest).collect(),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Sent<Event> {
    pub time: Time,
    pub to: LpId,
    pub event: Event,
}
