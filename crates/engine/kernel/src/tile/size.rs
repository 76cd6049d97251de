//! How much memory a tile takes, and how much of that is its state.

use tidewarp_model::{Envelope, Model, QueueChange, Table, Time};

use super::Tile;
use crate::Footprint;
use crate::cut::Fault;
use crate::history::LateWork;
use crate::pending::Pending;

/// Queues may add this part to a tile before they are measured. Each time, those that have drained lose their memory.
const UNSEEN_DIVISOR: usize = 4;

impl<M: Model> Tile<M> {
    /// Returns spare memory, if there is much. Measuring the queues takes a pass over the LPs, so unless it must be exact, it
    /// waits until they have changed enough to repay that.
    pub fn shrink(&mut self, is_exact: bool) {
        self.pending.shrink();
        let unseen = self.settled_bytes / UNSEEN_DIVISOR / size_of::<QueueChange<M::Item>>();
        if self.queue_changes > if is_exact { 0 } else { self.lps.ids.len().max(unseen) } {
            self.settled_bytes = size_of::<Self>() + self.lps.shrink() + M::constants_bytes(&self.constants);
            self.queue_changes = 0;
        }
    }

    /// The same, when memory is short. A tick that is half run for good must be ended by a visit, which sends its last rows.
    pub fn squeeze(&mut self, is_half_run: bool) {
        self.pending.squeeze(!is_half_run);
        self.rows.iter_mut().for_each(|rows| rows.shrink_to(2 * rows.len()));
        self.shrink(true);
    }

    /// Its `events` are all the pending ones.
    pub fn footprint(&self) -> Footprint {
        let faults = self.faults.capacity() * 2 * size_of::<Fault>();
        let words =
            [self.rows.iter().map(Vec::len).sum::<usize>(), self.rows.iter().map(Vec::capacity).sum()];
        let [rows, room_for_rows] = words.map(|words| faults + words * size_of::<u64>());
        let events = self.pending.bytes();
        Footprint { total: self.settled_bytes + events + room_for_rows, rows, events, ..Footprint::default() }
    }

    pub fn row_bytes_before(&self, time: Time, tables: &[Table]) -> usize {
        let words = |(rows, table): (&Vec<u64>, &Table)| {
            table.width() * rows.chunks_exact(table.width()).filter(|row| row[0] < time).count()
        };
        self.rows.iter().zip(tables).map(words).sum::<usize>() * size_of::<u64>()
    }

    /// As it stands, with whatever speculation has added.
    pub fn state_bytes(&self) -> usize {
        self.settled_bytes + self.pending.count() * Pending::<M::Event>::EVENT_BYTES
    }

    /// As a cut before that work would have it. The tile must just have been shrunk exactly.
    pub fn state_bytes_before(&self, late: &LateWork<M>) -> usize {
        let count = |event: Envelope<M::Event>| {
            isize::from(event.sent < late.time) * if event.is_anti() { -1 } else { 1 }
        };
        let mut events: isize = self.pending.lists().flatten().chain(&self.orphans).copied().map(count).sum();
        let ((items, room_for_items), mut pushed) = (self.lps.items(), 0);
        late.walk_back(self.id, |done, changes| {
            events += count(done.event);
            let growth = |change: &_| if matches!(change, QueueChange::Pushed(_)) { 1 } else { -1 };
            pushed += changes.queues.iter().map(growth).sum::<isize>();
        });
        // A queue's room doubles as it grows, so it is usually half as large again as what it holds.
        let room_then = items.saturating_add_signed(-pushed) * 3 / 2;
        self.settled_bytes - room_for_items * size_of::<M::Item>()
            + room_then * size_of::<M::Item>()
            + events.max(0) as usize * Pending::<M::Event>::EVENT_BYTES
    }
}
