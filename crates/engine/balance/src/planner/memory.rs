//! Keeping each worker's committed state well inside its budget, which history must share.

use std::cmp::Reverse;

use tidewarp_model::WorkerId;

use crate::NoRoom;
use crate::planner::draft::Draft;

/// Percentages of the budget. The gap between the first two keeps a tile from being passed back.
const ACCEPT_UP_TO: u64 = 55;
const SHED_ABOVE: u64 = 60;
const STOP_ABOVE: u64 = 80;

/// The most that a worker may hold after being given a tile for the sake of speed.
pub fn comfortable(budget: u64) -> u64 {
    percent(budget, ACCEPT_UP_TO)
}

fn percent(budget: u64, percent: u64) -> u64 {
    (u128::from(budget) * u128::from(percent) / 100) as u64
}

/// Moves tiles off workers that are too full.
pub fn relieve(draft: &mut Draft, budget: u64) -> Result<(), NoRoom> {
    let bytes = draft.limits.bytes;
    for worker in 0..draft.topology.workers() {
        if draft.held_bytes[worker] <= percent(budget, SHED_ABOVE) {
            continue;
        }
        let mut tiles = draft.holdings[worker].clone();
        tiles.sort_by_key(|&tile| (Reverse(bytes[tile]), tile));
        for tile in tiles.into_iter().take_while(|&tile| bytes[tile] > 0) {
            if draft.held_bytes[worker] <= comfortable(budget) {
                break;
            }
            if let Some(to) = receiver(draft, tile, budget) {
                draft.give(tile, to);
            }
        }
    }

    let held = &draft.held_bytes;
    match held.iter().position(|&held| held > percent(budget, STOP_ABOVE)) {
        None => Ok(()),
        Some(worker) => Err(NoRoom {
            worker: worker as WorkerId,
            worker_bytes: held[worker],
            memory_budget: budget,
            workers: held.len() as u32,
            total_bytes: held.iter().sum(),
        }),
    }
}

/// A worker with room that is beside the tile or on its machine, or else the emptiest worker, if it would stay clearly emptier than this one.
/// Any room will do if the run would otherwise stop.
fn receiver(draft: &Draft, tile: usize, budget: u64) -> Option<usize> {
    let (held, worker, bytes) = (&draft.held_bytes, draft.owner(tile), draft.limits.bytes[tile]);
    let neighbours = draft.graph.beside(tile).map(|other| draft.owner(other));
    let neighbours = neighbours.chain(draft.topology.machines[draft.machine(tile)].clone());
    let emptiest_neighbour = neighbours.min_by_key(|&other| held[other]);
    emptiest_neighbour.filter(|&other| held[other] + bytes <= comfortable(budget)).or_else(|| {
        let limit =
            comfortable(budget).max(held[worker].saturating_sub(percent(budget, SHED_ABOVE - ACCEPT_UP_TO)));
        let full = percent(budget, STOP_ABOVE);
        let limit = if held[worker] > full { limit.max(full) } else { limit };
        (0..held.len()).min_by_key(|&other| held[other]).filter(|&other| held[other] + bytes <= limit)
    })
}
