//! The memory of a tile's LPs: what handlers change, and rollback changes back.

use std::collections::VecDeque;
use std::ops::Range;

use bytemuck::Zeroable;
use tidewarp_model::{Changes, LpId, LpSet, Memory, Model, Prefetcher, aligned_vec};

use crate::codec::{Garbled, Reader, Writer};
use crate::history::Chain;

pub struct Lps<M: Model> {
    records: Vec<Record<M::State>>,
    cells: Vec<M::Cell>,
    queues: Vec<Vec<VecDeque<M::Item>>>,
    pub ids: LpSet,
}

/// What every event reads of its LP.
#[derive(Clone, Copy)]
struct Record<State> {
    state: State,
    chain: Chain,
    first_cell: u32,
    cells: u32,
}

impl<State> Record<State> {
    #[inline(always)]
    fn cells(&self) -> Range<usize> {
        self.first_cell as usize..self.first_cell as usize + self.cells as usize
    }
}

impl<M: Model> Lps<M> {
    pub fn zeroed(model: &M, constants: &M::TileConstants, ids: LpSet) -> Self {
        let counts = || ids.iter().map(|lp| model.cells(constants, lp));
        let cells = aligned_vec(M::Cell::zeroed(), counts().sum());
        let mut end = (cells.len() - counts().sum::<usize>()) as u32;
        let record = |cells: usize| {
            end += cells as u32;
            Record {
                state: M::State::zeroed(),
                chain: Chain::default(),
                first_cell: end - cells as u32,
                cells: cells as u32,
            }
        };
        Self { records: counts().map(record).collect(), cells, queues: vec![Vec::new(); ids.len()], ids }
    }

    #[inline(always)]
    pub fn index(&self, lp: LpId) -> usize {
        self.ids.index(lp)
    }

    #[inline(always)]
    pub fn chain(&mut self, index: usize) -> &mut Chain {
        &mut self.records[index].chain
    }

    pub fn chains(&self) -> impl Iterator<Item = Chain> {
        self.records.iter().map(|record| record.chain)
    }

    #[inline(always)]
    pub fn memory<'a>(&'a mut self, id: LpId, constants: &'a M::TileConstants) -> Memory<'a, M> {
        self.open(self.index(id), id, constants).1
    }

    #[inline(always)]
    pub fn open<'a>(
        &'a mut self,
        index: usize,
        id: LpId,
        constants: &'a M::TileConstants,
    ) -> (&'a mut Chain, Memory<'a, M>) {
        let record = &mut self.records[index];
        let (cells, queues) = (&mut self.cells[record.cells()], &mut self.queues[index]);
        (&mut record.chain, Memory { id, index, constants, state: &mut record.state, cells, queues })
    }

    pub fn prefetch_records(&self, lines: &mut Prefetcher) {
        lines.add_all(&self.records);
        self.ids.prefetch(lines);
    }

    /// Starts loading what an event will read.
    #[inline(always)]
    pub fn prefetch(
        &self,
        model: &M,
        constants: &M::TileConstants,
        lp: LpId,
        event: &M::Event,
        lines: &mut Prefetcher,
    ) {
        let index = self.index(lp);
        if size_of::<M::Cell>() == 0 {
            lines.add(self.records.as_ptr().wrapping_add(index));
            model.prefetch(constants, index, self.cells.as_ptr(), event, lines);
        } else {
            let cells = self.cells.as_ptr().wrapping_add(self.records[index].first_cell as usize);
            model.prefetch(constants, index, cells, event, lines);
        }
    }

    /// Takes an LP back to where it was before its newest event.
    pub fn restore(&mut self, lp: LpId, state: M::State, changes: Changes<M>) {
        let index = self.index(lp);
        self.records[index].state = state;
        changes.undo(&mut self.cells[self.records[index].cells()], &mut self.queues[index]);
    }

    /// Returns the memory of queues that have drained, and gives the bytes still in use.
    pub fn shrink(&mut self) -> usize {
        let cells = self.cells.capacity() * size_of::<M::Cell>();
        let mut bytes = size_of_val(&*self.records) + cells + size_of_val(&*self.queues);
        for queue in self.queues.iter_mut().flatten() {
            if queue.capacity() > 4 * queue.len() + 4 {
                queue.shrink_to(2 * queue.len());
            }
            bytes += size_of_val(queue) + queue.capacity() * size_of::<M::Item>();
        }
        bytes
    }

    /// How many items the queues hold, and how many they have room for.
    pub fn items(&self) -> (usize, usize) {
        let queues = || self.queues.iter().flatten().filter(|_| size_of::<M::Item>() > 0);
        (queues().map(VecDeque::len).sum(), queues().map(VecDeque::capacity).sum())
    }

    pub fn encode(&self, writer: &mut Writer) {
        self.records.iter().for_each(|record| writer.value(&record.state));
        writer.slice(&self.cells[self.first_cell()..]);
        for queues in &self.queues {
            writer.count(queues.len());
            queues.iter().for_each(|queue| writer.list(queue));
        }
    }

    /// Fills in LPs that are still zeroed.
    pub fn decode(&mut self, reader: &mut Reader) -> Result<(), Garbled> {
        for record in &mut self.records {
            record.state = reader.value()?;
        }
        let first = self.first_cell();
        reader.fill(&mut self.cells[first..])?;
        for queues in &mut self.queues {
            *queues = (0..reader.count()?).map(|_| reader.list()).collect::<Result<_, _>>()?;
        }
        Ok(())
    }

    fn first_cell(&self) -> usize {
        self.records.first().map_or(self.cells.len(), |record| record.first_cell as usize)
    }
}

impl<M: Model> Clone for Lps<M> {
    fn clone(&self) -> Self {
        Self {
            ids: self.ids.clone(),
            records: self.records.clone(),
            cells: self.cells.clone(),
            queues: self.queues.clone(),
        }
    }
}
