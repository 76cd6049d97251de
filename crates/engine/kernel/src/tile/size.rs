//! How much memory a tile takes, and how much of that is its state.

use tidewarp_model::{Envelope, Model, QueueChange, Table, Time};

use super::Tile;
use crate::Footprint;
use crate::history::LateWork;
use crate::pending::Pending;

/// The part of a tile by which its queues' spare room may grow before it is returned: in the ordinary way, and when short.
const EASY_SPARE_DIVISOR: usize = 8;
const TIGHT_SPARE_DIVISOR: usize = 32;

impl<M: Model> Tile<M> {
    /// Returns spare memory, if there is enough to repay a pass over the LPs.
    pub fn shrink(&mut self, is_short: bool) {
        self.pending.shrink();
        let allowed = self.lp_bytes() / if is_short { TIGHT_SPARE_DIVISOR } else { EASY_SPARE_DIVISOR };
        self.least_spare_bytes = self.least_spare_bytes.min(self.lps.spare_bytes());
        if self.lps.spare_bytes() > self.least_spare_bytes + allowed {
            self.lps.shrink();
            self.least_spare_bytes = self.lps.spare_bytes();
        }
    }

    /// The same, when memory is short. A tick that is half run for good must be ended by a visit, which sends its last rows.
    pub fn squeeze(&mut self, gvt: Time, is_half_run: bool) {
        self.pending.squeeze(!is_half_run);
        self.orphans.shrink_to(2 * self.orphans.len());
        self.rows.iter_mut().for_each(|rows| rows.shrink_to(2 * rows.len()));
        self.faults.commit(gvt);
        self.shrink(true);
    }

    fn lp_bytes(&self) -> usize {
        self.fixed_bytes + self.lps.queue_sums.bytes
    }

    /// Its `events` are all the pending ones, and its `history` is its faults.
    pub fn footprint(&self) -> Footprint {
        let words =
            [self.rows.iter().map(Vec::len).sum::<usize>(), self.rows.iter().map(Vec::capacity).sum()];
        let [rows, room_for_rows] = words.map(|words| words * size_of::<u64>());
        let events = self.pending.bytes() + self.orphans.capacity() * size_of::<Envelope<M::Event>>();
        let history = self.faults.bytes();
        let total = self.lp_bytes() + events + room_for_rows + history;
        Footprint { total, history, rows, events, ..Footprint::default() }
    }

    pub fn row_bytes_before(&self, time: Time, tables: &[Table]) -> usize {
        let words = |(rows, table): (&Vec<u64>, &Table)| {
            table.width() * rows.chunks_exact(table.width()).filter(|row| row[0] < time).count()
        };
        self.rows.iter().zip(tables).map(words).sum::<usize>() * size_of::<u64>()
    }

    /// As it stands, with whatever speculation has added.
    pub fn state_bytes(&self) -> usize {
        self.lp_bytes() + self.pending.count() * Pending::<M::Event>::EVENT_BYTES
    }

    /// As a cut before that work would have it.
    pub fn state_bytes_before(&self, late: &LateWork<M>) -> usize {
        let count = |event: Envelope<M::Event>| {
            isize::from(event.sent < late.time) * if event.is_anti() { -1 } else { 1 }
        };
        let mut events: isize = self.pending.lists().flatten().chain(&self.orphans).copied().map(count).sum();
        let (queues, mut pushed) = (self.lps.queue_sums, 0);
        late.walk_back(self.id, |done, changes| {
            events += count(done.event);
            let growth = |change: &_| if matches!(change, QueueChange::Pushed(_)) { 1 } else { -1 };
            pushed += changes.queues.iter().map(growth).sum::<isize>();
        });
        let items_then = queues.items.saturating_add_signed(-pushed);
        let spare_then =
            self.lps.spare_bytes() as f64 * (items_then as f64 / queues.items.max(1) as f64).min(1.0);
        self.fixed_bytes
            + items_then * size_of::<M::Item>()
            + spare_then as usize
            + events.max(0) as usize * Pending::<M::Event>::EVENT_BYTES
    }
}
