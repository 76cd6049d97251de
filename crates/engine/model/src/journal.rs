//! For engines: how to undo changes to cells and queues.

use bytemuck::{Pod, Zeroable};

use crate::Model;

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
