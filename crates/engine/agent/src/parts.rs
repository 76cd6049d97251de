//! A machine's share of one checkpoint: its workers' state, and the exchange of rows that turns them into parts.
//!
//! The coordinator divides each table's new rows into slices, and names a maker for each. Every machine sends each
//! maker the blocks that may hold its rows, and the maker merges them into a Parquet part, or onto the table's tail.
//! A computer's head does that sending for its siblings too.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewarp_checkpoint::{Address, CutId, EpochId, HistoryId, PieceId, PieceKind, PieceStore};
use tidewarp_messages::{
    Blocks, Divider, MachineCut, Message, PartOrder, Post, Product, Runs, ToAgent, ToCoordinator, Tree,
};
use tidewarp_model::{Table, Time};
use tidewarp_rows::{Tail, assemble, most_rows};
use tidewarp_worker::WorkerCut;

use crate::outbox::Outbox;
use crate::task::Task;

pub struct Parts {
    history: HistoryId,
    epoch: EpochId,
    coordinator: Address,
    cut: CutId,
    /// The machine's own rows: each table's runs.
    rows: Vec<Vec<Blocks>>,
    /// Rows from all machines for the parts to be made here, by order. They may come before the orders do.
    sources: BTreeMap<u32, Vec<Blocks>>,
    senders: usize,
    /// The orders for this machine, and once it has them, the number of machines that it must hear from.
    orders: Vec<(u32, Table, PartOrder)>,
    machines: Option<usize>,
    /// On a head: each order's maker, with the rows that it and its siblings have for that, and how many have given theirs.
    gathered: Vec<(u32, Vec<Blocks>)>,
    givers: usize,
}

impl Parts {
    pub fn new(history: HistoryId, epoch: EpochId, coordinator: Address, time: Time) -> Self {
        Self {
            history,
            epoch,
            coordinator,
            cut: CutId { epoch: epoch.number, time },
            rows: Vec::new(),
            sources: BTreeMap::new(),
            senders: 0,
            orders: Vec::new(),
            machines: None,
            gathered: Vec::new(),
            givers: 0,
        }
    }

    /// Has the workers' state made into a piece, keeps their rows, and describes the cut for the coordinator.
    pub fn take_cuts(&mut self, cuts: Vec<(WorkerCut, Runs)>, outbox: &mut Outbox) -> MachineCut {
        let mut summary = MachineCut::default();
        let mut tiles = Vec::new();
        for (cut, runs) in cuts {
            summary.tiles_by_worker.push(cut.tiles.iter().map(|(tile, _)| *tile).collect());
            summary.sums += cut.sums;
            summary.took = summary.took.saturating_add(cut.took);
            tiles.extend(cut.tiles);
            self.rows.resize(runs.by_table.len(), Vec::new());
            self.rows.iter_mut().zip(runs.by_table).for_each(|(all, runs)| all.extend(runs));
        }
        summary.spans =
            self.rows.iter().map(|runs| runs.iter().flat_map(Blocks::spans).copied().collect()).collect();
        outbox.push(Task::MakeState { history: self.history, cut: self.cut, tiles }.for_epoch(self.epoch));
        summary
    }

    pub fn assemble(
        &mut self,
        tree: &Tree,
        rank: usize,
        tables: &[Table],
        orders: &[PartOrder],
        outbox: &mut Outbox,
    ) {
        let rows = std::mem::take(&mut self.rows);
        let dividers: Vec<Vec<_>> = rows.iter().map(|runs| runs.iter().map(Divider::new).collect()).collect();
        let slices = (0..).zip(orders).map(|(number, order)| {
            let runs = dividers.get(order.table as usize).into_iter().flatten();
            let overlapping = runs.map(|run| run.blocks_of(&order.slice)).filter(|it| !it.spans().is_empty());
            (number, overlapping.collect())
        });
        let (head, slices) = (tree.heads[rank] as usize, slices.collect());
        if head == rank {
            self.gathered = orders.iter().map(|order| (order.maker, Vec::new())).collect();
            self.gather(tree, rank, slices, outbox);
        } else {
            outbox.tell(&tree.members[head], self.epoch, ToAgent::Rows { slices });
        }
        let own = (0..).zip(orders).filter(|(_, order)| order.maker as usize == rank);
        let own = own.map(|(number, order)| (number, tables[order.table as usize].clone(), order.clone()));
        (self.orders, self.machines) = (own.collect(), Some(tree.computers().count()));
        self.make_if_complete(outbox);
    }

    /// Takes the rows of one agent of this head's computer, and with the last of them sends each maker all that it needs.
    pub fn gather(&mut self, tree: &Tree, rank: usize, slices: Vec<(u32, Vec<Blocks>)>, outbox: &mut Outbox) {
        for (order, rows) in slices {
            if let Some((_, all)) = self.gathered.get_mut(order as usize) {
                all.extend(rows);
            }
        }
        self.givers += 1;
        if self.givers == tree.computer_of(rank).len() {
            let mut slices_by_maker = BTreeMap::<u32, Vec<_>>::new();
            for (number, (maker, rows)) in (0..).zip(self.gathered.drain(..)) {
                slices_by_maker.entry(maker).or_default().push((number, rows));
            }
            for (maker, slices) in slices_by_maker {
                outbox.tell(&tree.members[maker as usize], self.epoch, ToAgent::Rows { slices });
            }
        }
    }

    pub fn take_rows(&mut self, slices: Vec<(u32, Vec<Blocks>)>, outbox: &mut Outbox) {
        slices
            .into_iter()
            .for_each(|(order, sources)| self.sources.entry(order).or_default().extend(sources));
        self.senders += 1;
        self.make_if_complete(outbox);
    }

    fn make_if_complete(&mut self, outbox: &mut Outbox) {
        if self.machines != Some(self.senders) || self.orders.is_empty() {
            return;
        }
        let body = ToCoordinator::RowsGathered;
        outbox.send(&self.coordinator, Message::ToCoordinator { epoch: self.epoch, body });
        for (number, table, order) in self.orders.drain(..) {
            let sources = self.sources.remove(&number).unwrap_or_default();
            let task =
                Task::MakePart(Merge { history: self.history, cut: self.cut, number, table, order, sources });
            outbox.push(task.for_epoch(self.epoch));
        }
    }
}

/// An order, with all the blocks that it needs.
pub(crate) struct Merge {
    history: HistoryId,
    cut: CutId,
    number: u32,
    table: Table,
    order: PartOrder,
    sources: Vec<Blocks>,
}

impl Merge {
    /// At most, roughly. Each value is there unpacked, and packed or in Parquet, and each row has a place in the order.
    pub fn memory_bytes(&self) -> usize {
        let width = self.table.width();
        let new_rows: usize =
            self.sources.iter().flat_map(Blocks::spans).map(|span| span.rows as usize).sum();
        let rows = match (self.order.tail, self.order.product) {
            (Some(_), Product::Part) => new_rows.max(most_rows(width) as usize),
            (Some(_), Product::Tail) => new_rows.max(most_rows(width) as usize / 2),
            (None, _) => new_rows,
        };
        rows * (2 * width + 1) * size_of::<u64>()
    }

    /// Gives the new piece, and the news of it for the coordinator.
    pub fn perform(
        self,
        store: PieceStore,
    ) -> Result<(PieceId, Bytes, ToCoordinator), Box<dyn std::error::Error>> {
        let Self { history, cut, number, table, order, sources } = self;
        let mut tail = match order.tail {
            Some(piece) => Tail::decode(&store.piece(piece)?)?,
            None => Tail::default(),
        };
        let sources = sources.into_iter().map(Blocks::open).collect::<Result<Vec<_>, _>>()?;
        let slice = order.slice.among_its_blocks(&sources);
        let (kind, bytes, digest) = match order.product {
            Product::Part => {
                let part = assemble(&table, &tail, &sources, &slice)?;
                (PieceKind::Part, part.parquet, part.digest)
            }
            Product::Tail => {
                tail.extend(&table, &sources, &slice)?;
                (PieceKind::Tail(cut), tail.encode(), tail.digest())
            }
        };
        let piece = PieceId::of(history, kind, &bytes);
        let news = ToCoordinator::PartMade { order: number, piece, bytes: bytes.len() as u64, digest };
        Ok((piece, bytes, news))
    }
}
