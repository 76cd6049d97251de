//! What a tile has executed since GVT: one append-only log, with a chain through it for each LP.

use std::collections::VecDeque;

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{Journal, Model, QueueChange, Time, prefetch, prefetch_run};

use crate::codec::{Garbled, Reader, Writer};
use crate::envelope::Envelope;
use crate::lps::Changes;

/// How many events ahead the logs are brought into the cache.
const LOOK_AHEAD: usize = 8;

/// An executed event, with all that it takes to undo it. Once undone, the event is marked as an anti-message.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Done<E, S> {
    pub event: Envelope<E>,
    pub state_before: S,
    /// The sum of the fingerprints of what it sent.
    pub sent_sum: u64,
    /// The position of the same LP's event before it.
    previous: u64,
    start: JournalPosition,
}

pub type Entry<M> = Done<<M as Model>::Event, <M as Model>::State>;

/// Counts journal entries since the tile was made, wrapping.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct JournalPosition {
    cells: u32,
    queues: u32,
}

/// The head of an LP's chain.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Newest {
    position: u64,
    /// Events from this time on cannot be stragglers.
    safe_from: Time,
}

/// The entries that one visit made. They become fossils together, so that collecting never reads them.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Visit {
    end: u64,
    journal_end: JournalPosition,
    latest: Time,
    /// Its events that have not been undone.
    survivors: u32,
    ns_per_event: f32,
}

/// Work that can no longer be undone.
#[derive(Default)]
pub struct Committed {
    pub events: u64,
    pub ns: u64,
}

pub struct History<M: Model> {
    pub journal: Journal<M>,
    log: VecDeque<Entry<M>>,
    visits: VecDeque<Visit>,
    newest: Vec<Newest>,
    /// The position of the log's first entry. It starts at 1, so that 0 is a fossil from the start.
    first: u64,
    journal_first: JournalPosition,
    /// The surviving events of the visit under way.
    survivors: u32,
}

impl<M: Model> History<M> {
    pub fn new(lps: usize) -> Self {
        Self {
            journal: Journal::default(),
            log: VecDeque::new(),
            visits: VecDeque::new(),
            newest: vec![Newest::zeroed(); lps],
            first: 1,
            journal_first: JournalPosition::zeroed(),
            survivors: 0,
        }
    }

    #[inline]
    pub fn may_be_straggler(&self, index: usize, time: Time) -> bool {
        time < self.newest[index].safe_from
    }

    /// Starts loading the ends of the logs, which a visit begins with.
    pub fn prefetch_visit(&self) {
        self.visits.front().into_iter().chain(self.visits.back()).for_each(|visit| prefetch(visit));
        self.log.back().inspect(|last| prefetch_run(*last, LOOK_AHEAD));
        self.journal.cells.back().inspect(|last| prefetch_run(*last, 2 * LOOK_AHEAD));
    }

    #[inline]
    pub fn prefetch(&self, index: usize) {
        prefetch(&self.newest[index]);
    }

    #[inline]
    pub fn journal_end(&self) -> JournalPosition {
        JournalPosition {
            cells: self.journal_first.cells.wrapping_add(self.journal.cells.len() as u32),
            queues: self.journal_first.queues.wrapping_add(self.journal.queues.len() as u32),
        }
    }

    /// Records an event that has just run. `start` is where the journal ended before it did.
    #[inline(always)]
    pub fn push(
        &mut self,
        index: usize,
        event: Envelope<M::Event>,
        state_before: M::State,
        start: JournalPosition,
        sent_sum: u64,
    ) {
        let newest = Newest { position: self.end(), safe_from: event.time + 1 };
        let previous = std::mem::replace(&mut self.newest[index], newest).position;
        self.log.push_back(Done { event, state_before, sent_sum, previous, start });
        self.survivors += 1;
        // A store that misses the cache holds up the loads behind it, so the next lines are sent for early.
        prefetch_after(&self.log, LOOK_AHEAD);
        prefetch_after(&self.journal.cells, 2 * LOOK_AHEAD);
    }

    /// Takes an LP's newest event off its chain, if `is_wrong` says so.
    pub fn pop_newest_if(
        &mut self,
        index: usize,
        is_wrong: impl Fn(&Envelope<M::Event>) -> bool,
    ) -> Option<(Entry<M>, Changes)> {
        let position = self.newest[index].position;
        let offset = position.checked_sub(self.first)? as usize;
        let done = self.log[offset];
        if !is_wrong(&{ done.event }) {
            self.newest[index].safe_from = done.event.time + 1;
            return None;
        }
        self.log[offset].event = done.event.anti();
        self.newest[index] = Newest { position: done.previous, safe_from: 0 };
        let visit = self.visits.partition_point(|visit| visit.end <= position);
        *self.visits.get_mut(visit).map_or(&mut self.survivors, |visit| &mut visit.survivors) -= 1;
        Some((done, self.changes(offset)))
    }

    /// The surviving events at or after a time, each LP's newest first.
    pub fn since(&self, time: Time) -> impl Iterator<Item = (&Entry<M>, Changes)> {
        let entries = self.log.iter().enumerate().rev();
        let wanted = entries.filter(move |(_, done)| done.event.time >= time && !{ done.event }.is_anti());
        wanted.map(|(offset, done)| (done, self.changes(offset)))
    }

    pub fn end_visit(&mut self, latest: Time, ns_per_event: f32) {
        if self.end() > self.visits.back().map_or(self.first, |visit| visit.end) {
            let survivors = std::mem::take(&mut self.survivors);
            let (end, journal_end) = (self.end(), self.journal_end());
            self.visits.push_back(Visit { end, journal_end, latest, survivors, ns_per_event });
        }
    }

    /// Drops the visits that lie wholly before GVT.
    pub fn collect_fossils(&mut self, gvt: Time) -> Committed {
        let mut committed = Committed::default();
        while let Some(visit) = self.visits.pop_front_if(|visit| visit.latest < gvt || visit.survivors == 0) {
            let (cells, queues) = self.journal_offsets(visit.journal_end);
            self.log.drain(..(visit.end - self.first) as usize);
            self.journal.cells.drain(..cells);
            self.journal.queues.drain(..queues);
            (self.first, self.journal_first) = (visit.end, visit.journal_end);
            committed.events += u64::from(visit.survivors);
            committed.ns += (visit.survivors as f32 * visit.ns_per_event) as u64;
        }
        committed
    }

    /// Drops what it can of a future that has been undone from this time on.
    pub fn forget_from(&mut self, time: Time) {
        while self.visits.pop_back_if(|visit| visit.survivors == 0).is_some() {}
        self.visits.iter_mut().for_each(|visit| visit.latest = visit.latest.min(time - 1));
        let last = self.visits.back().map(|visit| (visit.end, visit.journal_end));
        let (end, journal_end) = last.unwrap_or((self.first, self.journal_first));
        let (cells, queues) = self.journal_offsets(journal_end);
        self.log.truncate((end - self.first) as usize);
        self.journal.cells.truncate(cells);
        self.journal.queues.truncate(queues);
    }

    pub fn bytes(&self) -> usize {
        fn bytes<T>(entries: &VecDeque<T>) -> usize {
            entries.capacity() * size_of::<T>()
        }
        bytes(&self.log) + bytes(&self.visits) + bytes(&self.journal.cells) + bytes(&self.journal.queues)
    }

    /// Returns memory beyond `slack` times what is in use.
    pub fn shrink(&mut self, slack: usize) {
        fn shrink<T>(entries: &mut VecDeque<T>, slack: usize) {
            if entries.capacity() > slack * (entries.len() + 4) {
                entries.shrink_to(entries.len() * slack / 2);
            }
        }
        shrink(&mut self.log, slack);
        shrink(&mut self.visits, slack);
        shrink(&mut self.journal.cells, slack);
        shrink(&mut self.journal.queues, slack);
    }

    pub fn encode(&self, writer: &mut Writer) {
        writer.value(&self.first);
        writer.value(&self.journal_first);
        writer.slice(&self.newest);
        writer.list(&self.log);
        writer.list(&self.visits);
        writer.count(self.journal.cells.len());
        for (cell, before) in &self.journal.cells {
            writer.value(cell);
            writer.value(before);
        }
        writer.count(self.journal.queues.len());
        for change in &self.journal.queues {
            match change {
                QueueChange::Pushed(queue) => writer.value(&[0, *queue]),
                QueueChange::Popped(queue, item) => {
                    writer.value(&[1, *queue]);
                    writer.value(item);
                }
            }
        }
    }

    /// Fills in a history that is still empty.
    pub fn decode(&mut self, reader: &mut Reader) -> Result<(), Garbled> {
        self.first = reader.value()?;
        self.journal_first = reader.value()?;
        reader.fill(&mut self.newest)?;
        self.log = reader.list()?;
        self.visits = reader.list()?;
        for _ in 0..reader.count()? {
            self.journal.cells.push_back((reader.value()?, reader.value()?));
        }
        for _ in 0..reader.count()? {
            self.journal.queues.push_back(match reader.value::<[u32; 2]>()? {
                [0, queue] => QueueChange::Pushed(queue),
                [_, queue] => QueueChange::Popped(queue, reader.value()?),
            });
        }
        self.is_in_order().then_some(()).ok_or(Garbled)
    }

    /// Whether visits and entries mark off rising stretches of the log and the journal.
    fn is_in_order(&self) -> bool {
        let Some(end) = self.first.checked_add(self.log.len() as u64) else { return false };
        let in_journal = |positions: &mut dyn Iterator<Item = JournalPosition>| {
            let offsets =
                positions.chain([self.journal_end()]).map(|position| self.journal_offsets(position));
            offsets.is_sorted_by(|earlier, later| earlier.0 <= later.0 && earlier.1 <= later.1)
        };
        [self.first].into_iter().chain(self.visits.iter().map(|visit| visit.end)).chain([end]).is_sorted()
            && in_journal(&mut self.visits.iter().map(|visit| visit.journal_end))
            && in_journal(&mut self.log.iter().map(|done| done.start))
    }

    #[inline]
    fn end(&self) -> u64 {
        self.first + self.log.len() as u64
    }

    fn journal_offsets(&self, position: JournalPosition) -> (usize, usize) {
        let first = self.journal_first;
        (
            position.cells.wrapping_sub(first.cells) as usize,
            position.queues.wrapping_sub(first.queues) as usize,
        )
    }

    fn changes(&self, offset: usize) -> Changes {
        let start = self.journal_offsets(self.log[offset].start);
        let end =
            self.journal_offsets(self.log.get(offset + 1).map_or(self.journal_end(), |next| next.start));
        Changes { cells: start.0..end.0, queues: start.1..end.1 }
    }
}

#[inline(always)]
fn prefetch_after<T>(entries: &VecDeque<T>, distance: usize) {
    if let Some(last) = entries.back() {
        let ahead = std::ptr::from_ref(last).wrapping_add(distance);
        prefetch(ahead);
        prefetch(ahead.wrapping_byte_add(size_of::<T>() / 2));
    }
}
