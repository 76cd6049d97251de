//! Keeping each worker's committed state well inside its budget, which history must share.

use std::cmp::Reverse;

use tidewarp_model::WorkerId;

use crate::NoRoom;
use crate::placement::layout::Layout;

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
pub fn relieve(layout: &mut Layout, bytes: &[u64], budget: u64) -> Result<(), NoRoom> {
    let mut held = layout.totals(bytes);
    if held.iter().all(|&held| held <= percent(budget, SHED_ABOVE)) {
        return Ok(());
    }
    for (worker, mut tiles) in layout.holdings().into_iter().enumerate() {
        if held[worker] <= percent(budget, SHED_ABOVE) {
            continue;
        }
        tiles.sort_by_key(|&tile| Reverse(bytes[tile]));
        for tile in tiles.into_iter().take_while(|&tile| bytes[tile] > 0) {
            if held[worker] <= comfortable(budget) {
                break;
            }
            if let Some(to) = receiver(layout, &held, worker, bytes[tile], budget) {
                layout.give(tile, to);
                held[worker] -= bytes[tile];
                held[to] += bytes[tile];
            }
        }
    }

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

/// A neighbour with room, or else the emptiest worker, if it would stay clearly emptier than this one.
fn receiver(layout: &Layout, held: &[u64], worker: usize, bytes: u64, budget: u64) -> Option<usize> {
    let emptiest_neighbour = layout.neighbours(worker).min_by_key(|&other| held[other]);
    emptiest_neighbour.filter(|&other| held[other] + bytes <= comfortable(budget)).or_else(|| {
        let limit =
            comfortable(budget).max(held[worker].saturating_sub(percent(budget, SHED_ABOVE - ACCEPT_UP_TO)));
        (0..held.len()).min_by_key(|&other| held[other]).filter(|&other| held[other] + bytes <= limit)
    })
}
