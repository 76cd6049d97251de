//! From a cut to the next manifest: audit the sums, have the rows made into parts, and list the pieces.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewarp_checkpoint::{Manifest, Outcome, Part, PieceId, StatePiece, StopReason};
use tidewarp_kernel::CutSums;
use tidewarp_model::Time;
use tidewarp_rows::{Key, RowDigest};

use super::context::EpochEnd;
use crate::outbox::Outbox;
use crate::tree::Tree;
use crate::{Broadcast, MachineCut, PartOrder, ToCoordinator};

/// Roughly. Larger parts take longer to make and more memory; smaller ones cost more messages and files.
const PART_ROWS: u64 = 1 << 19;

pub struct Checkpoint {
    sequence: u32,
    time: Time,
    /// By rank.
    cuts: BTreeMap<usize, MachineCut>,
    states: BTreeMap<usize, PieceId>,
    /// Set once the cuts have passed the audit.
    plan: Option<(CutSums, Vec<PartOrder>)>,
    /// By order.
    made: BTreeMap<u32, (PieceId, u64, RowDigest)>,
}

impl Checkpoint {
    pub fn new(sequence: u32, time: Time) -> Self {
        Self {
            sequence,
            time,
            cuts: BTreeMap::new(),
            states: BTreeMap::new(),
            plan: None,
            made: BTreeMap::new(),
        }
    }

    pub fn receive(&mut self, rank: usize, news: ToCoordinator) {
        match news {
            ToCoordinator::Cut(cut) => _ = self.cuts.insert(rank, cut),
            ToCoordinator::StateMade(piece) => _ = self.states.insert(rank, piece),
            ToCoordinator::PartMade { order, piece, bytes, digest } => {
                _ = self.made.insert(order, (piece, bytes, digest))
            }
            _ => {}
        }
    }

    /// Gives the manifest once every piece has been made. They may not all be on their disks yet.
    pub fn advance(
        &mut self,
        last: &Manifest,
        tree: &Tree,
        outbox: &mut Outbox,
    ) -> Result<Option<Manifest>, EpochEnd> {
        let machines = tree.members.len();
        if self.plan.is_none() && self.cuts.len() == machines {
            let sums = self.audit(last)?;
            let ranges = self.new_ranges(last);
            // Makers take turns from one checkpoint to the next, and a prime stride spreads them over copysets.
            let makers =
                (last.parts.iter().map(Vec::len).sum()..).map(|turn: usize| (turn * 7919 % machines) as u32);
            let orders =
                ranges.into_iter().zip(makers).map(|((table, keys), maker)| PartOrder { table, keys, maker });
            let orders: Vec<_> = orders.collect();
            let assemble =
                Broadcast::Assemble { tables: last.spec.tables[..].into(), orders: orders[..].into() };
            outbox.broadcast(tree.children(None), last.id.epoch, &assemble);
            self.plan = Some((sums, orders));
        }
        let is_made =
            |(_, orders): &mut (_, Vec<_>)| self.made.len() == orders.len() && self.states.len() == machines;
        Ok(self.plan.take_if(is_made).map(|(sums, orders)| self.manifest(last, tree, sums, orders)))
    }

    fn audit(&self, last: &Manifest) -> Result<CutSums, EpochEnd> {
        let mut sums = CutSums::default();
        self.cuts.values().for_each(|cut| sums += cut.sums.clone());
        let mut tiles: Vec<_> = self.cuts.values().flat_map(|cut| cut.tiles_by_worker.concat()).collect();
        tiles.sort_unstable();
        if !sums.pass_audit() || !tiles.into_iter().eq(0..last.spec.tiles()) {
            let reason = format!("AUDIT FAILED at {}: an event or a tile was lost or doubled", self.time);
            tracing::error!(reason);
            return Err(EpochEnd::Failure(reason));
        }
        if let Some(fault) = &sums.fault {
            let (time, lp, reason) = (fault.time, fault.lp, &fault.reason);
            return Err(EpochEnd::Fatal(StopReason::ModelFault(format!(
                "the model failed at time {time} in LP {lp}: {reason}"
            ))));
        }
        Ok(sums)
    }

    /// Divides each table's new rows at the first keys of blocks, so that no part is empty.
    fn new_ranges(&self, last: &Manifest) -> Vec<(u32, Range<Key>)> {
        let mut ranges = Vec::new();
        for table in 0..last.spec.tables.len() {
            let mut samples: Vec<_> =
                self.cuts.values().flat_map(|cut| cut.samples.get(table)).flatten().collect();
            samples.sort_unstable();
            let total: u64 = samples.iter().map(|&&(_, rows)| u64::from(rows)).sum();
            let Some(&&(mut start, _)) = samples.first() else { continue };
            let (target, mut rows) = (total.div_ceil(total.div_ceil(PART_ROWS)), 0);
            for &(key, block_rows) in samples {
                if rows >= target && key > start {
                    ranges.push((table as u32, start..key));
                    (start, rows) = (key, 0);
                }
                rows += u64::from(block_rows);
            }
            ranges.push((table as u32, start..Key { time: self.time, lp: 0 }));
        }
        ranges
    }

    fn manifest(&mut self, last: &Manifest, tree: &Tree, sums: CutSums, orders: Vec<PartOrder>) -> Manifest {
        let mut manifest = last.clone();
        manifest.id.sequence = self.sequence;
        for (order, &(piece, bytes, digest)) in orders.into_iter().zip(self.made.values()) {
            manifest.parts[order.table as usize].push(Part {
                piece: piece.into(),
                bytes,
                keys: order.keys,
                digest,
            });
        }
        let is_last = self.time > manifest.spec.end;
        let states =
            std::mem::take(&mut self.cuts).into_iter().filter(|_| !is_last).map(|(rank, cut)| StatePiece {
                piece: self.states[&rank].into(),
                machine: tree.members[rank].clone(),
                tiles_by_worker: cut.tiles_by_worker,
            });
        manifest.state =
            states.filter(|state| state.tiles_by_worker.iter().any(|tiles| !tiles.is_empty())).collect();
        (manifest.gvt, manifest.events_committed, manifest.event_digest) =
            (self.time, sums.events, sums.event_digest);
        if is_last {
            (manifest.outcome, manifest.totals, manifest.is_catching_up) =
                (Outcome::Finished, sums.totals, false);
        }
        manifest
    }
}
