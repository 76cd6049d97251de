//! What a call into the model has made, if that is much.
//!
//! One that may have to be undone is broken off if there is no room for that. Only its own steps decide when it is weighed and
//! what it weighs, so with the same limit it is broken off at the same step again. One that is run for good keeps nothing but
//! what it adds to the state.

use crate::{Effects, Envelope, Journal, JournalMark, Model, QueueChange, QueueSums, Queues};

/// For engines: a call is weighed each time that it has made this much.
pub const STRETCH_BYTES: isize = 16 << 10;
const LONG_LIST_STRETCHES: usize = 64;
/// Thinning the saved cells takes a bit for each of the LP's cells, so it waits until there is a save for every word of those.
const CELLS_FOR_A_SAVE: usize = 64;
/// What a call has made is held this many times at most, as it is passed on, saved or undone.
const COPIES: usize = 3;

/// For engines: the most that one call can add to a state that has room.
#[derive(Clone, Copy)]
pub struct StateLimits {
    pub messages: usize,
    pub item_bytes: usize,
}

/// Where everything stood when the call was first weighed.
pub(crate) struct LargeCall {
    changes: JournalMark,
    sent: usize,
    sent_sum: u64,
    row_words: Vec<usize>,
    row_bytes: usize,
    /// How many saved cells were left by the last thinning.
    distinct_cells: usize,
    /// What it had added to the queues, and had sent, when it last handed over.
    items: isize,
    messages: usize,
}

impl LargeCall {
    pub fn new<M: Model>(journal: &Journal<M>, effects: &Effects<M>) -> Self {
        Self {
            changes: journal.mark(),
            sent: effects.sent.len(),
            sent_sum: effects.sent_sum,
            row_words: effects.rows.iter().map(Vec::len).collect(),
            row_bytes: effects.row_bytes,
            distinct_cells: 0,
            items: 0,
            messages: 0,
        }
    }

    /// For a call that will never be undone: forgets its changes, and offers the rest to `take`.
    pub fn hand_over<M: Model>(
        &mut self,
        journal: &mut Journal<M>,
        effects: &mut Effects<M>,
        take: impl FnOnce(&mut Effects<M>),
    ) {
        let growth = |change: &_| if matches!(change, QueueChange::Pushed(_)) { 1 } else { -1 };
        self.items += journal.queues.iter().map(growth).sum::<isize>();
        self.messages += effects.sent.len() - self.sent;
        journal.clear();
        take(effects);
        (self.changes, self.sent) = (journal.mark(), effects.sent.len());
        self.row_words.iter_mut().zip(&effects.rows).for_each(|(words, rows)| *words = rows.len());
    }

    /// Undoing a call needs only the first save of each cell.
    pub fn thin<M: Model>(&mut self, journal: &mut Journal<M>, cells: usize) {
        let saves = |journal: &Journal<M>| journal.since(self.changes).cells.len();
        if saves(journal) > (2 * self.distinct_cells).max(cells / CELLS_FOR_A_SAVE) {
            journal.keep_first_saves(self.changes, cells);
            self.distinct_cells = saves(journal);
        }
    }

    /// What it takes to be able to undo it.
    pub fn bytes<M: Model>(&self, journal: &Journal<M>, effects: &Effects<M>) -> usize {
        let changes = journal.since(self.changes);
        let sent = (effects.sent.len() - self.sent) * size_of::<Envelope<M::Event>>();
        COPIES
            * (sent
                + (effects.row_bytes - self.row_bytes)
                + size_of_val(changes.cells)
                + size_of_val(changes.queues))
    }

    /// Gives the figures, if it has added more to the state than there can be room for.
    pub fn excess_state<M: Model>(&self, effects: &Effects<M>) -> Option<String> {
        let StateLimits { messages, item_bytes } = effects.state_limits;
        let excess = if self.messages > messages {
            format!("sent over {messages} messages, which is more than all the workers can hold")
        } else if self.items.max(0) as usize * size_of::<M::Item>() > item_bytes {
            format!("put over {item_bytes} bytes on its queues, which is more than a worker can hold")
        } else {
            return None;
        };
        Some(format!("no room for the state: one call has {excess}; raise --memory"))
    }

    /// Takes back all that it has made since, and frees the memory.
    pub fn take_back<M: Model>(
        &self,
        cells: &mut [M::Cell],
        queues: &mut Queues<M::Item>,
        queue_sums: &mut QueueSums,
        journal: &mut Journal<M>,
        effects: &mut Effects<M>,
    ) {
        journal.since(self.changes).undo(cells, queues, queue_sums);
        journal.cut_back(self.changes);
        queues.shrink(queue_sums);
        effects.sent.truncate(self.sent);
        effects.sent.shrink_to_fit();
        for (rows, &words) in effects.rows.iter_mut().zip(&self.row_words) {
            rows.truncate(words);
            rows.shrink_to_fit();
        }
        (effects.sent_sum, effects.row_bytes) = (self.sent_sum, self.row_bytes);
    }
}

/// Makes room for another stretch, since a long list that was left to grow by itself would double.
pub(crate) fn make_room<M: Model>(journal: &mut Journal<M>, effects: &mut Effects<M>) {
    fn grow_gently<T>(list: &mut Vec<T>) {
        let stretch = STRETCH_BYTES as usize / size_of::<T>() + 1;
        if list.len() > LONG_LIST_STRETCHES * stretch && list.capacity() - list.len() < 2 * stretch {
            list.reserve_exact(list.len() / 8);
        }
    }
    grow_gently(&mut journal.cells);
    grow_gently(&mut journal.queues);
    grow_gently(&mut effects.sent);
    effects.rows.iter_mut().for_each(grow_gently);
}
