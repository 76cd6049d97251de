//! A loading within a stretch, on one Time Warp kernel. That keeps to one tile for many events, and so to the cache.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tidewarp_kernel::batch::unpack;
use tidewarp_kernel::{Allowance, Simulation, Sweep};
use tidewarp_model::{Envelope, LpSet, Model, WorkerId};

const HERE: WorkerId = 0;
/// It stands for the owner of the tiles that have yet to be built, so that the kernel hands over their events.
const NOBODY: WorkerId = 1;

/// Gives the totals, and each table's rows in order. A tile that `is_dormant` is built only once an event comes to it. The caller
/// vouches that its LPs do nothing at the start, nor at the close unless they have had an event.
pub fn run<M: Model>(model: M, is_dormant: impl Fn(&LpSet) -> bool) -> Result<(Vec<u64>, Vec<Vec<u64>>)> {
    let (spec, model, clock) = (Model::spec(&model), Arc::new(model), &mut Duration::default);
    let mut kernel = model.clone().kernel(HERE, vec![NOBODY; spec.tiles() as usize]);
    for tile in (0..spec.tiles()).filter(|&tile| !is_dormant(&spec.lps_of(&*model, tile))) {
        kernel.assign(tile, HERE);
        kernel.create(tile, clock);
    }
    let step = spec.typical_delay;
    while let gvt = kernel.next_time()
        && gvt < spec.end
    {
        kernel.commit(gvt);
        let horizon = (gvt + 1).next_multiple_of(step).min(spec.end);
        kernel.sweep(Sweep { horizon, step, limit: spec.end }, Allowance::UNLIMITED, clock);
        for batch in kernel.take_batches() {
            let events = unpack(&batch.events, size_of::<Envelope<M::Event>>())?;
            for event in bytemuck::cast_slice::<u8, Envelope<M::Event>>(&events) {
                let tile = spec.tile_of(&*model, event.lp);
                if !kernel.has_tile(tile) {
                    kernel.assign(tile, HERE);
                    kernel.create(tile, clock);
                }
            }
            kernel.receive(&batch.events)?;
        }
    }
    kernel.commit(spec.end);
    let cut = kernel.cut(spec.end + 1, clock);
    drop(kernel);
    ensure!(cut.sums.pass_audit(), "AUDIT FAILED in a stretch's loading: an event was lost or doubled");
    if let Some(fault) = cut.sums.fault {
        bail!("the model failed at time {} in LP {}: {}", fault.time, fault.lp, fault.reason);
    }
    let in_order = spec.tables.iter().zip(cut.rows).map(|(table, words)| {
        let mut rows = Vec::from_iter(words.chunks_exact(table.width()));
        rows.sort_by_cached_key(|row| [row[0], row[1]]);
        rows.concat()
    });
    Ok((cut.sums.totals, in_order.collect()))
}
