//! The memory of a tile's LPs: what handlers change, and rollback changes back.

use std::collections::VecDeque;
use std::ops::Range;

use bytemuck::Zeroable;
use tidewarp_model::{Journal, LpId, LpSet, Memory, Model, QueueChange, prefetch, prefetch_run};

use crate::codec::{Garbled, Reader, Writer};

/// A visit to a larger tile reads too few of its LPs for all to be worth loading.
const PREFETCHED_LPS: usize = 80;

pub struct Lps<M: Model> {
    pub ids: LpSet,
    pub states: Vec<M::State>,
    /// Where each LP's cells begin, and then where the last one's end.
    cell_starts: Vec<u32>,
    cells: Vec<M::Cell>,
    queues: Vec<Vec<VecDeque<M::Item>>>,
}

/// The entries of a journal that one event made.
pub struct Changes {
    pub cells: Range<usize>,
    pub queues: Range<usize>,
}

impl<M: Model> Lps<M> {
    pub fn zeroed(model: &M, constants: &M::TileConstants, ids: LpSet) -> Self {
        let mut cell_starts = vec![0];
        for lp in ids.iter() {
            cell_starts.push(cell_starts[cell_starts.len() - 1] + model.cells(constants, lp) as u32);
        }
        Self {
            states: vec![M::State::zeroed(); ids.len()],
            cells: vec![M::Cell::zeroed(); cell_starts[ids.len()] as usize],
            queues: vec![Vec::new(); ids.len()],
            cell_starts,
            ids,
        }
    }

    #[inline(always)]
    pub fn index(&self, lp: LpId) -> usize {
        self.ids.index(lp)
    }

    #[inline(always)]
    pub fn memory<'a>(&'a mut self, id: LpId, constants: &'a M::TileConstants) -> Memory<'a, M> {
        let index = self.index(id);
        let cells = &mut self.cells[self.cell_starts[index] as usize..self.cell_starts[index + 1] as usize];
        Memory { id, constants, state: &mut self.states[index], cells, queues: &mut self.queues[index] }
    }

    pub fn prefetch_visit(&self) {
        prefetch_run(self.cell_starts.as_ptr(), self.cell_starts.len().min(PREFETCHED_LPS));
    }

    /// Starts loading what an event will read.
    #[inline]
    pub fn prefetch(&self, model: &M, constants: &M::TileConstants, lp: LpId, event: &M::Event) {
        let index = self.index(lp);
        prefetch(&self.states[index]);
        let cells = &self.cells[self.cell_starts[index] as usize..self.cell_starts[index + 1] as usize];
        model.prefetch(constants, lp, cells, event);
    }

    /// Takes an LP back to where it was before its newest event.
    pub fn restore(&mut self, lp: LpId, state: M::State, journal: &Journal<M>, changes: Changes) {
        let index = self.index(lp);
        self.states[index] = state;
        for &(cell, before) in journal.cells.range(changes.cells).rev() {
            self.cells[(self.cell_starts[index] + cell) as usize] = before;
        }
        let queues = &mut self.queues[index];
        for &change in journal.queues.range(changes.queues).rev() {
            match change {
                QueueChange::Pushed(queue) => _ = queues[queue as usize].pop_back(),
                QueueChange::Popped(queue, item) => queues[queue as usize].push_front(item),
            }
        }
    }

    /// Returns the memory of queues that have drained, and gives the bytes still in use.
    pub fn shrink(&mut self) -> usize {
        let mut bytes = size_of_val(&*self.states) + size_of_val(&*self.cells) + size_of_val(&*self.queues);
        for queue in self.queues.iter_mut().flatten() {
            if queue.capacity() > 4 * queue.len() + 4 {
                queue.shrink_to(2 * queue.len());
            }
            bytes += size_of_val(queue) + queue.capacity() * size_of::<M::Item>();
        }
        bytes
    }

    pub fn encode(&self, writer: &mut Writer) {
        writer.slice(&self.states);
        writer.slice(&self.cells);
        for queues in &self.queues {
            writer.count(queues.len());
            queues.iter().for_each(|queue| writer.list(queue));
        }
    }

    /// Fills in LPs that are still zeroed.
    pub fn decode(&mut self, reader: &mut Reader) -> Result<(), Garbled> {
        reader.fill(&mut self.states)?;
        reader.fill(&mut self.cells)?;
        for queues in &mut self.queues {
            *queues = (0..reader.count()?).map(|_| reader.list()).collect::<Result<_, _>>()?;
        }
        Ok(())
    }
}

impl<M: Model> Clone for Lps<M> {
    fn clone(&self) -> Self {
        Self {
            ids: self.ids.clone(),
            states: self.states.clone(),
            cell_starts: self.cell_starts.clone(),
            cells: self.cells.clone(),
            queues: self.queues.clone(),
        }
    }
}
