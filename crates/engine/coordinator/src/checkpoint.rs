//! From a cut to the next manifest: audit the sums, have the rows made into parts, and list the pieces.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{CheckpointId, Manifest, Outcome, Part, PieceId, StatePiece, StopReason};
use tidewarp_kernel::CutSums;
use tidewarp_messages::{Broadcast, MachineCut, PartOrder, Product, ToCoordinator, Tree, validation};
use tidewarp_model::Time;
use tidewarp_rows::{BlockIndex, RowDigest};

use super::context::{EpochEnd, JobContext};
use super::part_orders;
use super::ratings::spare_slow_disks;
use super::telemetry::SaveStep;

pub struct Checkpoint {
    id: CheckpointId,
    time: Time,
    /// By rank.
    cuts: BTreeMap<usize, MachineCut>,
    /// The ranks in the order in which their cuts came.
    by_promptness: Vec<usize>,
    states: BTreeMap<usize, PieceId>,
    /// Set once the cuts have passed the audit.
    plan: Option<(CutSums, Vec<PartOrder>)>,
    /// The makers that have yet to get all their rows.
    gathering: BTreeSet<usize>,
    /// By order.
    made: BTreeMap<u32, (PieceId, u64, RowDigest)>,
}

impl Checkpoint {
    pub fn new(id: CheckpointId, time: Time) -> Self {
        Self {
            id,
            time,
            cuts: BTreeMap::new(),
            by_promptness: Vec::new(),
            gathering: BTreeSet::new(),
            states: BTreeMap::new(),
            plan: None,
            made: BTreeMap::new(),
        }
    }

    pub fn receive(&mut self, rank: usize, news: ToCoordinator) {
        match news {
            ToCoordinator::Cut(cut) => {
                self.by_promptness.extend(self.cuts.insert(rank, cut).is_none().then_some(rank))
            }
            ToCoordinator::RowsGathered => _ = self.gathering.remove(&rank),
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
        context: &mut JobContext,
    ) -> Result<Option<Manifest>, EpochEnd> {
        let machines = tree.members.len();
        if self.plan.is_none() && self.cuts.len() == machines {
            let sums = self.audit(last)?;
            let new_rows: Vec<_> = (0..last.spec.tables.len()).map(|table| self.index(table)).collect();
            spare_slow_disks(&mut self.by_promptness, tree, context.roster);
            let orders =
                part_orders::plan(last, &new_rows, self.time > last.spec.end, tree, &self.by_promptness)
                    .map_err(EpochEnd::Failure)?;
            let assemble =
                Broadcast::Assemble { tables: last.spec.tables[..].into(), orders: orders[..].into() };
            context.outbox.broadcast(tree.children(None), last.id.epoch, &assemble);
            context.telemetry.note_saving(context.now, self.id, SaveStep::Cut);
            self.gathering = orders.iter().map(|order| order.maker as usize).collect();
            self.plan = Some((sums, orders));
        }
        if self.plan.is_some() && self.gathering.is_empty() {
            context.telemetry.note_saving(context.now, self.id, SaveStep::Exchanged);
        }
        let is_made = |(_, orders): &mut (_, Vec<_>)| {
            self.made.keys().copied().eq(0..orders.len() as u32) && self.states.len() == machines
        };
        let Some((sums, orders)) = self.plan.take_if(is_made) else { return Ok(None) };
        let (emitted, manifest) = (sums.row_bytes, self.manifest(last, tree, sums, orders));
        if row_bytes(&manifest) != row_bytes(last).wrapping_add(emitted) {
            return Err(self.failed_audit("a row"));
        }
        validation::check_manifest(&manifest).map_err(|rule| EpochEnd::Failure(rule.into()))?;
        Ok(Some(manifest))
    }

    /// How long a worker took to copy out its state: on the mean, or half as long as on the slowest machine if that is
    /// more, since the others soon wait for that one.
    pub fn cost(&self) -> Duration {
        let machines =
            self.cuts.values().filter_map(|cut| cut.took.checked_div(cut.tiles_by_worker.len() as u32));
        let mean = machines.clone().sum::<Duration>() / machines.clone().count().max(1) as u32;
        mean.max(machines.max().unwrap_or_default() / 2)
    }

    fn audit(&self, last: &Manifest) -> Result<CutSums, EpochEnd> {
        let mut sums = CutSums::default();
        self.cuts.values().for_each(|cut| sums += cut.sums.clone());
        let mut tiles: Vec<_> = self.cuts.values().flat_map(|cut| cut.tiles_by_worker.concat()).collect();
        tiles.sort_unstable();
        if !sums.pass_audit() || !tiles.into_iter().eq(0..last.spec.tiles()) {
            return Err(self.failed_audit("an event or a tile"));
        }
        if let Some(fault) = &sums.fault {
            let (time, lp, reason) = (fault.time, fault.lp, &fault.reason);
            return Err(EpochEnd::Fatal(StopReason::ModelFault(format!(
                "the model failed at time {time} in LP {lp}: {reason}"
            ))));
        }
        Ok(sums)
    }

    fn failed_audit(&self, what: &str) -> EpochEnd {
        let reason = format!("AUDIT FAILED at {}: {what} was lost or doubled", self.time);
        tracing::error!(reason);
        EpochEnd::Failure(reason)
    }

    fn index(&self, table: usize) -> BlockIndex {
        BlockIndex::new(self.cuts.values().filter_map(|cut| cut.spans.get(table)).flatten())
    }

    fn manifest(&self, last: &Manifest, tree: &Tree, sums: CutSums, orders: Vec<PartOrder>) -> Manifest {
        let mut manifest = last.clone();
        manifest.id = self.id;
        for (order, &(piece, bytes, digest)) in orders.into_iter().zip(self.made.values()) {
            let (table, part) = (order.table as usize, Part { piece: piece.into(), bytes, digest });
            manifest.tails[table] = None;
            match order.product {
                Product::Part => manifest.parts[table].push(part),
                Product::Tail => manifest.tails[table] = Some(part),
            }
        }
        let is_last = self.time > manifest.spec.end;
        let states = self.cuts.iter().filter(|_| !is_last).map(|(&rank, cut)| StatePiece {
            piece: self.states[&rank].into(),
            machine: tree.members[rank].clone(),
            tiles_by_worker: cut.tiles_by_worker.clone(),
        });
        manifest.state =
            states.filter(|state| state.tiles_by_worker.iter().any(|tiles| !tiles.is_empty())).collect();
        (manifest.gvt, manifest.events_committed, manifest.event_digest) =
            (self.time, sums.events, sums.event_digest);
        if is_last {
            (manifest.outcome, manifest.totals, manifest.is_catching_up) =
                (Outcome::Finished, sums.totals, false);
        }
        manifest.drop_passed_checkpoints();
        manifest
    }
}

/// Of all its rows, as handlers emitted them.
fn row_bytes(manifest: &Manifest) -> u64 {
    let tables = manifest.spec.tables.iter().zip(manifest.parts.iter().zip(&manifest.tails));
    let bytes = tables.flat_map(|(table, (parts, tail))| {
        let row = (table.width() * size_of::<u64>()) as u64;
        parts.iter().chain(tail).map(move |part| part.digest.rows.wrapping_mul(row))
    });
    bytes.fold(0, u64::wrapping_add)
}
