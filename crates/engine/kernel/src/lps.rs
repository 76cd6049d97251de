//! The memory of a tile's LPs: what handlers change, and rollback changes back.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytemuck::Zeroable;
use tidewarp_model::{Changes, LpId, LpSet, Memory, Model, Prefetcher, aligned_vec, prefetch};

use crate::codec::{Garbled, Reader, Writer};
use crate::history::Chain;

const CACHE_LINE: usize = 64;

pub struct Lps<M: Model> {
    records: Vec<Record<M::State>>,
    layout: Layout,
    cells: Vec<M::Cell>,
    queues: Vec<Vec<VecDeque<M::Item>>>,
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
    queues: &'a mut [Vec<VecDeque<M::Item>>],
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
        OpenLps { records: self.records, layout: self.layout, cells: self.cells, queues: self.queues }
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
        (chain, Memory { id, index, constants, state, cells, queues })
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
        Self { records, layout, cells, queues: vec![Vec::new(); ids.len()], ids }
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
        changes.undo(&mut self.cells[self.layout.cells_of(index)], &mut self.queues[index]);
    }

    /// Returns the memory of queues that have drained, and gives the bytes still in use.
    pub fn shrink(&mut self) -> usize {
        let cells = self.cells.capacity() * size_of::<M::Cell>();
        let mut bytes = size_of_val(&*self.records)
            + size_of_val(&*self.layout.uneven)
            + cells
            + size_of_val(&*self.queues);
        for queues in self.queues.iter_mut().filter(|queues| !queues.is_empty()) {
            if queues.iter().all(VecDeque::is_empty) {
                *queues = Vec::new();
            }
            for queue in queues {
                if queue.capacity() > 4 * queue.len() + 4 {
                    queue.shrink_to(2 * queue.len());
                }
                bytes += size_of_val(queue) + queue.capacity() * size_of::<M::Item>();
            }
        }
        bytes
    }

    /// How many items the queues hold, and how many they have room for.
    pub fn items(&self) -> (usize, usize) {
        let queues = || self.queues.iter().flatten().filter(|_| size_of::<M::Item>() > 0);
        (queues().map(VecDeque::len).sum(), queues().map(VecDeque::capacity).sum())
    }

    pub fn snapshot(&self) -> Snapshot<'_, M> {
        let states = self.records.iter().map(|record| record.state).collect();
        Snapshot { lps: self, states, cells: Cow::Borrowed(&self.cells), queues: BTreeMap::new() }
    }

    /// Fills in LPs that are still zeroed.
    pub fn decode(&mut self, reader: &mut Reader) -> Result<(), Garbled> {
        for record in &mut self.records {
            record.state = reader.value()?;
        }
        let first = self.layout.first as usize;
        reader.fill(&mut self.cells[first..])?;
        for queues in &mut self.queues {
            *queues = (0..reader.count()?).map(|_| reader.list()).collect::<Result<_, _>>()?;
        }
        Ok(())
    }
}

/// A tile's LPs, which can be taken back without touching them. Cells and queues are copied only if they change.
pub struct Snapshot<'a, M: Model> {
    lps: &'a Lps<M>,
    states: Vec<M::State>,
    cells: Cow<'a, [M::Cell]>,
    queues: BTreeMap<usize, Vec<VecDeque<M::Item>>>,
}

impl<M: Model> Snapshot<'_, M> {
    /// As [`Lps::restore`].
    pub fn restore(&mut self, lp: LpId, state: M::State, changes: Changes<M>) {
        let (index, mut none) = (self.lps.index(lp), Vec::new());
        let queues = match changes.queues {
            [] => &mut none,
            _ => self.queues.entry(index).or_insert_with(|| self.lps.queues[index].clone()),
        };
        self.states[index] = state;
        changes.undo(&mut self.cells.to_mut()[self.lps.layout.cells_of(index)], queues);
    }

    pub fn encode(self, writer: &mut Writer) {
        self.states.iter().for_each(|state| writer.value(state));
        writer.slice(&self.cells[self.lps.layout.first as usize..]);
        let mut changed = self.queues.iter().peekable();
        for (index, queues) in self.lps.queues.iter().enumerate() {
            let queues = changed.next_if(|it| *it.0 == index).map_or(queues, |it| it.1);
            writer.count(queues.len());
            for queue in queues {
                writer.count(queue.len());
                queue.iter().for_each(|item| writer.value(item));
            }
        }
    }
}
