//! For engines: how to undo changes to cells and queues.

use bytemuck::{Pod, Zeroable};

use crate::{Model, QueueSums, Queues};

/// Changes, the oldest first.
pub struct Journal<M: Model> {
    /// A cell's position in its LP, and what it held.
    pub cells: Vec<(u32, M::Cell)>,
    pub queues: Vec<QueueChange<M::Item>>,
}

#[derive(Clone, Copy)]
pub enum QueueChange<Item> {
    Pushed(u32),
    Popped(u32, Item),
}

/// A place in a journal.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct JournalMark {
    cells: u32,
    queues: u32,
}

/// A stretch of a journal.
pub struct Changes<'a, M: Model> {
    pub cells: &'a [(u32, M::Cell)],
    pub queues: &'a [QueueChange<M::Item>],
}

impl<M: Model> Changes<'_, M> {
    /// Takes them back from the LP that made them.
    #[inline]
    pub fn undo(self, cells: &mut [M::Cell], queues: &mut Queues<M::Item>, sums: &mut QueueSums) {
        for &(cell, before) in self.cells.iter().rev() {
            cells[cell as usize] = before;
        }
        for &change in self.queues.iter().rev() {
            match change {
                QueueChange::Pushed(queue) => _ = queues.pop_back(queue as usize, sums),
                QueueChange::Popped(queue, item) => queues.push_front(queue as usize, item, sums),
            }
        }
    }
}

impl<M: Model> Journal<M> {
    /// Where it ends now.
    #[inline(always)]
    pub fn mark(&self) -> JournalMark {
        JournalMark { cells: self.cells.len() as u32, queues: self.queues.len() as u32 }
    }

    pub fn between(&self, from: JournalMark, until: JournalMark) -> Changes<'_, M> {
        Changes {
            cells: &self.cells[from.cells as usize..until.cells as usize],
            queues: &self.queues[from.queues as usize..until.queues as usize],
        }
    }

    pub(crate) fn since(&self, from: JournalMark) -> Changes<'_, M> {
        self.between(from, self.mark())
    }

    /// Drops each save that repeats a cell since the mark. They must all be of one LP, which has this many cells.
    pub(crate) fn keep_first_saves(&mut self, from: JournalMark, cells: usize) {
        let (mut seen, mut kept) = (vec![0_u64; cells.div_ceil(64)], from.cells as usize);
        for position in from.cells as usize..self.cells.len() {
            let cell = self.cells[position].0 as usize;
            let (word, bit) = (&mut seen[cell / 64], 1 << (cell % 64));
            if std::mem::replace(word, *word | bit) & bit == 0 {
                self.cells[kept] = self.cells[position];
                kept += 1;
            }
        }
        self.cells.truncate(kept);
    }

    /// Drops what follows the mark, with its memory.
    pub(crate) fn cut_back(&mut self, to: JournalMark) {
        self.cells.truncate(to.cells as usize);
        self.cells.shrink_to_fit();
        self.queues.truncate(to.queues as usize);
        self.queues.shrink_to_fit();
    }

    pub fn all(&self) -> Changes<'_, M> {
        Changes { cells: &self.cells, queues: &self.queues }
    }

    pub fn extend(&mut self, changes: Changes<M>) {
        self.cells.extend(changes.cells);
        self.queues.extend(changes.queues);
    }

    pub fn clear(&mut self) {
        self.cells.clear();
        self.queues.clear();
    }

    /// The memory that its changes fill.
    #[inline(always)]
    pub fn used_bytes(&self) -> usize {
        size_of_val(&*self.cells) + size_of_val(&*self.queues)
    }

    /// The memory that it has allocated.
    pub fn bytes(&self) -> usize {
        self.cells.capacity() * size_of::<(u32, M::Cell)>()
            + self.queues.capacity() * size_of::<QueueChange<M::Item>>()
    }
}

impl<M: Model> Default for Journal<M> {
    fn default() -> Self {
        Self { cells: Vec::new(), queues: Vec::new() }
    }
}
