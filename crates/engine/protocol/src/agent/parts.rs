//! A machine's share of one checkpoint: its workers' state, and the exchange of rows that turns them into parts.
//!
//! The coordinator divides each table's new rows into ranges of keys, and names a maker for each. Every machine
//! sends each maker the blocks that overlap its ranges, and the maker merges them into Parquet.

use std::collections::BTreeMap;

use tidewarp_checkpoint::{CutId, EpochId, HistoryId};
use tidewarp_kernel::CutSums;
use tidewarp_model::{Table, Time};
use tidewarp_rows::Block;

use crate::outbox::Outbox;
use crate::task::Task;
use crate::tree::Tree;
use crate::{MachineCut, PartOrder, ToAgent, WorkerCut};

pub struct Parts {
    history: HistoryId,
    epoch: EpochId,
    time: Time,
    /// The machine's own rows: by worker, then by table.
    rows: Vec<Vec<Vec<Block>>>,
    /// Rows from all machines for the parts to be made here, by order. They may come before the orders do.
    sources: BTreeMap<u32, Vec<Vec<Block>>>,
    senders: usize,
    /// The orders for this machine, and once it has them, the number of machines that it must hear from.
    orders: Vec<(u32, Table, PartOrder)>,
    machines: Option<usize>,
}

impl Parts {
    pub fn new(history: HistoryId, epoch: EpochId, time: Time) -> Self {
        Self {
            history,
            epoch,
            time,
            rows: Vec::new(),
            sources: BTreeMap::new(),
            senders: 0,
            orders: Vec::new(),
            machines: None,
        }
    }

    /// Has the workers' state made into a piece, keeps their rows, and describes the cut for the coordinator.
    pub fn take_cuts(&mut self, cuts: Vec<WorkerCut>, outbox: &mut Outbox) -> MachineCut {
        let mut summary =
            MachineCut { tiles_by_worker: Vec::new(), sums: CutSums::default(), samples: Vec::new() };
        let mut tiles = Vec::new();
        for cut in cuts {
            summary.tiles_by_worker.push(cut.tiles.iter().map(|(tile, _)| *tile).collect());
            summary.sums += cut.sums;
            summary.samples.resize(cut.rows.len(), Vec::new());
            for (samples, blocks) in summary.samples.iter_mut().zip(&cut.rows) {
                samples.extend(blocks.iter().map(|block| (block.first, block.rows)));
            }
            tiles.extend(cut.tiles);
            self.rows.push(cut.rows);
        }
        let cut = CutId { epoch: self.epoch.number, time: self.time };
        outbox.push(Task::MakeState { history: self.history, cut, tiles }.for_epoch(self.epoch));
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
        let mut slices_by_maker = BTreeMap::<u32, Vec<_>>::new();
        for (number, order) in (0..).zip(orders) {
            let overlapping = |by_table: &Vec<Vec<Block>>| {
                let blocks = &by_table[order.table as usize];
                let first = blocks.partition_point(|block| block.last < order.keys.start);
                blocks[first..].iter().take_while(|block| block.first < order.keys.end).cloned().collect()
            };
            slices_by_maker
                .entry(order.maker)
                .or_default()
                .push((number, rows.iter().map(overlapping).collect()));
        }
        for (maker, slices) in slices_by_maker {
            outbox.tell(&tree.members[maker as usize], self.epoch, ToAgent::Rows { slices });
        }
        let own = (0..).zip(orders).filter(|(_, order)| order.maker as usize == rank);
        let own = own.map(|(number, order)| (number, tables[order.table as usize].clone(), order.clone()));
        (self.orders, self.machines) = (own.collect(), Some(tree.members.len()));
        self.make_if_complete(outbox);
    }

    pub fn take_rows(&mut self, slices: Vec<(u32, Vec<Vec<Block>>)>, outbox: &mut Outbox) {
        slices
            .into_iter()
            .for_each(|(order, sources)| self.sources.entry(order).or_default().extend(sources));
        self.senders += 1;
        self.make_if_complete(outbox);
    }

    fn make_if_complete(&mut self, outbox: &mut Outbox) {
        if self.machines != Some(self.senders) {
            return;
        }
        for (order, table, PartOrder { keys, .. }) in self.orders.drain(..) {
            let sources = self.sources.remove(&order).unwrap_or_default();
            let task = Task::MakePart { history: self.history, order, table, keys, sources };
            outbox.push(task.for_epoch(self.epoch));
        }
    }
}
