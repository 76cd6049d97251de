//! The memory of a tile's LPs: what handlers change, and rollback changes back.

use std::collections::BTreeMap;
use std::ops::Range;

use bytemuck::Zeroable;
use tidewarp_model::{
    Changes, LpId, LpSet, Memory, Model, Prefetcher, QueueSums, Queues, aligned_vec, prefetch,
};

use crate::codec::{Garbled, Outlet, Reader, Writer};
use crate::history::Chain;

const CACHE_LINE: usize = 64;

pub struct Lps<M: Model> {
    records: Vec<Record<M::State>>,
    layout: Layout,
    cells: Vec<M::Cell>,
    queues: Vec<Queues<M::Item>>,
    pub queue_sums: QueueSums,
    pub ids: LpSet,
}

/// What every event reads of its LP. A small one lies within a cache line.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Record<State> {
    state: State,
    chain: Chain,
}

/// Where each LP's cells lie.
struct Layout {
    /// Those before it only bring it to the start of a cache line.
    first: u32,
    /// Each LP's first cell and their number, unless all have as many.
    uneven: Vec<[u32; 2]>,
    count: u32,
    stride: u32,
}

impl Layout {
    #[inline(always)]
    fn cells_of(&self, index: usize) -> Range<usize> {
        let even = [self.first.wrapping_add(self.stride.wrapping_mul(index as u32)), self.count];
        let (first, count) = self.uneven.get(index).map_or((even[0], even[1]), |it| (it[0], it[1]));
        first as usize..first as usize + count as usize
    }
}

/// The LPs, lent to a loop. Its lists are known to be as long as each other, so an index is checked only once.
pub struct OpenLps<'a, M: Model> {
    records: &'a mut [Record<M::State>],
    layout: &'a Layout,
    cells: &'a mut [M::Cell],
    queues: &'a mut [Queues<M::Item>],
    queue_sums: &'a mut QueueSums,
}

impl<'a, M: Model> OpenLps<'a, M> {
    /// Starts loading what an event will read.
    #[inline(always)]
    pub fn prefetch(&self, model: &M, constants: &M::TileConstants, index: usize, event: &M::Event) {
        prefetch(self.records.as_ptr().wrapping_add(index));
        let cells = self.cells.as_ptr().wrapping_add(self.layout.cells_of(index).start);
        let lines = &mut Prefetcher::with_queues(self.queues.as_ptr().wrapping_add(index));
        model.prefetch(constants, index, cells, event, lines);
    }

    #[inline(always)]
    pub fn lend(&mut self) -> OpenLps<'_, M> {
        OpenLps {
            records: self.records,
            layout: self.layout,
            cells: self.cells,
            queues: self.queues,
            queue_sums: self.queue_sums,
        }
    }

    #[inline(always)]
    pub fn get(
        self,
        index: usize,
        id: LpId,
        constants: &'a M::TileConstants,
    ) -> (&'a mut Chain, Memory<'a, M>) {
        let Record { state, chain } = &mut self.records[index];
        let (cells, queues) = (&mut self.cells[self.layout.cells_of(index)], &mut self.queues[index]);
        (chain, Memory { id, index, constants, state, cells, queues, queue_sums: self.queue_sums })
    }
}

impl<M: Model> Lps<M> {
    pub fn zeroed(model: &M, constants: &M::TileConstants, ids: LpSet) -> Self {
        // An LP's cells begin a cache line, unless that would waste much.
        let line = CACHE_LINE.checked_div(size_of::<M::Cell>()).unwrap_or(0).max(1);
        let room = |count: usize| if count > line { count.next_multiple_of(line) } else { count };
        let counts = Vec::from_iter(ids.iter().map(|lp| model.cells(constants, lp)));
        let total: usize = counts.iter().map(|&count| room(count)).sum();
        let cells = aligned_vec(M::Cell::zeroed(), total);
        let (first, count) = (cells.len() - total, counts.first().copied().unwrap_or(0));
        let is_even = counts.iter().all(|&other| other == count);
        let spans = counts.iter().filter(|_| !is_even).scan(first, |next, &count| {
            Some([std::mem::replace(next, *next + room(count)) as u32, count as u32])
        });
        let mut uneven = Vec::from_iter(spans);
        uneven.shrink_to_fit();
        let layout = Layout { first: first as u32, uneven, count: count as u32, stride: room(count) as u32 };
        let records = vec![Record { state: M::State::zeroed(), chain: Chain::default() }; ids.len()];
        let queues = vec![Queues::default(); ids.len()];
        Self { records, layout, cells, queues, queue_sums: QueueSums::default(), ids }
    }

    #[inline(always)]
    pub fn index(&self, lp: LpId) -> usize {
        self.ids.index(lp)
    }

    #[inline(always)]
    pub fn chain(&mut self, index: usize) -> &mut Chain {
        &mut self.records[index].chain
    }

    #[inline(always)]
    pub fn memory<'a>(&'a mut self, id: LpId, constants: &'a M::TileConstants) -> Memory<'a, M> {
        let index = self.index(id);
        self.open().get(index, id, constants).1
    }

    #[inline(always)]
    pub fn open(&mut self) -> OpenLps<'_, M> {
        let count = self.records.len();
        OpenLps {
            records: &mut self.records,
            layout: &self.layout,
            cells: &mut self.cells,
            queues: &mut self.queues[..count],
            queue_sums: &mut self.queue_sums,
        }
    }

    /// Asks for what it takes to find any LP.
    pub fn prefetch_tables(&self, lines: &mut Prefetcher) {
        self.ids.prefetch(lines);
        lines.add_all(&self.layout.uneven);
    }

    /// Takes an LP back to where it was before its newest event.
    pub fn restore(&mut self, lp: LpId, state: M::State, changes: Changes<M>) {
        let index = self.index(lp);
        self.records[index].state = state;
        let cells = &mut self.cells[self.layout.cells_of(index)];
        changes.undo(cells, &mut self.queues[index], &mut self.queue_sums);
    }

    /// All that they have allocated but for their queues.
    pub fn fixed_bytes(&self) -> usize {
        size_of_val(&*self.records)
            + size_of_val(&*self.layout.uneven)
            + self.cells.capacity() * size_of::<M::Cell>()
            + size_of_val(&*self.queues)
            + self.ids.bytes()
    }

    /// What the queues take beyond their items.
    pub fn spare_bytes(&self) -> usize {
        self.queue_sums.bytes - self.queue_sums.items * size_of::<M::Item>()
    }

    /// Returns the memory of queues that have drained.
    pub fn shrink(&mut self) {
        let used = self.queues.iter_mut().filter(|queues| !queues.is_empty());
        used.for_each(|queues| queues.shrink(&mut self.queue_sums));
    }

    pub fn snapshot(&self) -> Snapshot<'_, M> {
        let states = self.records.iter().map(|record| record.state).collect();
        Snapshot { lps: self, states, cells: Vec::new(), queues: BTreeMap::new() }
    }

    /// Fills in LPs that are still zeroed.
    pub fn decode(&mut self, reader: &mut Reader) -> Result<(), Garbled> {
        for record in &mut self.records {
            record.state = reader.value()?;
        }
        let first = self.layout.first as usize;
        reader.fill(&mut self.cells[first..])?;
        for queues in &mut self.queues {
            for queue in 0..reader.count()? as usize {
                for _ in 0..reader.count()? {
                    queues.push_back(queue, reader.value()?, &mut self.queue_sums);
                }
            }
        }
        Ok(())
    }
}

/// A tile's LPs, which can be taken back without touching them. Queues are copied only if they change, and cells never.
pub struct Snapshot<'a, M: Model> {
    lps: &'a Lps<M>,
    states: Vec<M::State>,
    /// For each event that is taken back, newest first: where its LP's cells begin, and what it saved of them.
    cells: Vec<(usize, SavedCells<'a, M>)>,
    queues: BTreeMap<usize, Queues<M::Item>>,
}

type SavedCells<'a, M> = &'a [(u32, <M as Model>::Cell)];

impl<'a, M: Model> Snapshot<'a, M> {
    /// As [`Lps::restore`].
    pub fn restore(&mut self, lp: LpId, state: M::State, changes: Changes<'a, M>) {
        let (index, mut none) = (self.lps.index(lp), Queues::default());
        let queues = match changes.queues {
            [] => &mut none,
            _ => self.queues.entry(index).or_insert_with(|| self.lps.queues[index].clone()),
        };
        self.states[index] = state;
        if !changes.cells.is_empty() {
            let start = self.lps.layout.cells_of(index).start - self.lps.layout.first as usize;
            self.cells.push((start, changes.cells));
        }
        Changes::<M> { cells: &[], ..changes }.undo(&mut [], queues, &mut QueueSums::default());
    }

    pub fn encode(self, writer: &mut Writer, outlet: &mut Outlet) {
        outlet.slice(&self.states, writer, |_, _| {});
        outlet.slice(&self.lps.cells[self.lps.layout.first as usize..], writer, |first, bytes| {
            for &(start, saved) in &self.cells {
                for (cell, before) in saved.iter().rev() {
                    let place =
                        (start + *cell as usize).checked_sub(first).map(|it| it * size_of_val(before));
                    if let Some(bytes) = place.and_then(|it| bytes.get_mut(it..it + size_of_val(before))) {
                        bytes.copy_from_slice(bytemuck::bytes_of(before));
                    }
                }
            }
        });
        let mut changed = self.queues.iter().peekable();
        for (index, queues) in self.lps.queues.iter().enumerate() {
            let queues = changed.next_if(|it| *it.0 == index).map_or(queues, |it| it.1);
            writer.count(queues.len());
            for queue in queues.iter() {
                writer.count(queue.len());
                for item in queue.iter() {
                    writer.value(item);
                    outlet.relieve(writer);
                }
            }
        }
    }
}
