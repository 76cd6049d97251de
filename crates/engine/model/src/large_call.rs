//! What a call into the model has made, if that is much.
//!
//! Only the call's own steps decide when it is weighed and what it weighs. So one that is run again, to be undone, is broken
//! off at the same step and leaves the same behind.

use std::collections::VecDeque;

use crate::{Effects, Journal, JournalMark, Model, Sent};

/// A call is weighed each time that it has made this much.
pub(crate) const STRETCH_BYTES: isize = 16 << 10;
const LONG_LIST_STRETCHES: usize = 64;
/// Thinning the saved cells takes a bit for each of the LP's cells, so it waits until there is a save for every word of those.
const CELLS_FOR_A_SAVE: usize = 64;

/// Where everything stood when the call was first weighed.
pub(crate) struct LargeCall {
    changes: JournalMark,
    sent: usize,
    sent_sum: u64,
    row_words: Vec<usize>,
    row_bytes: usize,
    /// How many saved cells were left by the last thinning.
    distinct_cells: usize,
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
        }
    }

    /// Its rows so far are no longer its burden.
    pub fn forget_rows(&mut self, rows: &[Vec<u64>]) {
        self.row_words.iter_mut().zip(rows).for_each(|(words, rows)| *words = rows.len());
    }

    /// Undoing a call needs only the first save of each cell.
    pub fn thin<M: Model>(&mut self, journal: &mut Journal<M>, cells: usize) {
        let saves = |journal: &Journal<M>| journal.since(self.changes).cells.len();
        if saves(journal) > (2 * self.distinct_cells).max(cells / CELLS_FOR_A_SAVE) {
            journal.keep_first_saves(self.changes, cells);
            self.distinct_cells = saves(journal);
        }
    }

    /// Gives the figures, if it has made more than a call may.
    pub fn excess<M: Model>(&self, journal: &Journal<M>, effects: &Effects<M>) -> Option<String> {
        let changes = journal.since(self.changes);
        let messages = effects.sent.len() - self.sent;
        let row_words: usize =
            effects.rows.iter().zip(&self.row_words).map(|(rows, old)| rows.len() - old).sum();
        let (row_bytes, change_bytes) =
            (row_words * size_of::<u64>(), size_of_val(changes.cells) + size_of_val(changes.queues));
        // A message is copied on its way, but for its fingerprint, and a row at the next cut.
        let bytes =
            messages * (2 * size_of::<Sent<M::Event>>() - size_of::<u64>()) + 2 * row_bytes + change_bytes;
        (bytes > effects.most_bytes).then(|| {
            format!(
                "no room: one call had made {messages} messages, {row_bytes} bytes of rows and {change_bytes} bytes of \
                 changes, which with their copies take more than the {} bytes that a worker can spare; raise --memory",
                effects.most_bytes
            )
        })
    }

    /// Takes back all that it has made since, and frees the memory.
    pub fn take_back<M: Model>(
        &self,
        cells: &mut [M::Cell],
        queues: &mut [VecDeque<M::Item>],
        journal: &mut Journal<M>,
        effects: &mut Effects<M>,
    ) {
        journal.since(self.changes).undo(cells, queues);
        journal.cut_back(self.changes);
        queues.iter_mut().for_each(VecDeque::shrink_to_fit);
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
