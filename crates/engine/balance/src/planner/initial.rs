//! Who owns each tile before anything has been measured.

use std::collections::VecDeque;

use tidewarp_model::{TileGeometry, WorkerId};

use crate::Placement;
use crate::measure::capacity::Capacity;
use crate::placement::columns::Columns;
use crate::placement::grid::TileGrid;
use crate::placement::layout::Layout;
use crate::placement::torus;
use crate::planner::input::PlannerInput;
use crate::planner::transfer;

/// The owner of each tile at the start of a run.
pub fn place(map: &TileGeometry, workers_per_machine: &[u32], placement: Placement) -> Vec<WorkerId> {
    let mut layout = Layout::new(map, workers_per_machine);
    let scatter = match placement {
        Placement::Auto => map.positions.is_some(),
        Placement::Compact => false,
        Placement::Scatter => true,
    };
    deal(&mut layout, scatter);
    layout.owners
}

pub(crate) fn deal(layout: &mut Layout, scatter: bool) {
    let (equal, workers) = (vec![1.0; layout.grid.tiles()], layout.topology.workers());
    // With hardly more tiles than workers every placement is scattered, and a cut is the more even.
    if scatter && equal.len() >= 4 * workers {
        layout.adopt(&torus::deal(&layout.grid, &layout.topology));
        even_out(layout, &equal);
    } else {
        layout.adopt(&Columns::new(&layout.grid, &layout.topology).cut(&equal, &vec![1.0; workers]));
    }
}

/// The owner of each tile after workers have left or joined. `previous` has `None` for orphans.
pub fn inherit(
    map: &TileGeometry,
    workers_per_machine: &[u32],
    placement: Placement,
    previous: &[Option<WorkerId>],
) -> Vec<WorkerId> {
    // With so little left to keep, a fresh pattern is worth more.
    if 2 * previous.iter().flatten().count() < previous.len() {
        return place(map, workers_per_machine, placement);
    }
    let mut layout = Layout::new(map, workers_per_machine);
    layout.adopt(&flood(&layout.grid, previous));
    // The heaviest tiles are passed on first, and those should be the orphans.
    let weights: Vec<f64> = previous.iter().map(|owner| if owner.is_some() { 1.0 } else { 1.001 }).collect();
    even_out(&mut layout, &weights);
    employ_newcomers(&mut layout);
    layout.owners
}

/// Gives each orphan to the owner of the nearest tile that has one.
fn flood(grid: &TileGrid, previous: &[Option<WorkerId>]) -> Vec<WorkerId> {
    let mut owners = previous.to_vec();
    let mut front: VecDeque<usize> = (0..owners.len()).filter(|&tile| owners[tile].is_some()).collect();
    while let Some(tile) = front.pop_front() {
        for other in grid.beside(tile) {
            if owners[other].is_none() {
                owners[other] = owners[tile];
                front.push_back(other);
            }
        }
    }
    owners.into_iter().map(Option::unwrap_or_default).collect()
}

/// Gives each worker that still has nothing half of the fullest worker's tiles. A little from
/// everyone would be more even, but would make everyone its neighbour.
fn employ_newcomers(layout: &mut Layout) {
    let mut holdings = layout.holdings();
    for newcomer in 0..holdings.len() {
        if !holdings[newcomer].is_empty() {
            continue;
        }
        let fullest = holdings.iter_mut().max_by_key(|tiles| tiles.len()).expect("there is a worker");
        holdings[newcomer] = fullest.split_off(fullest.len().div_ceil(2));
        holdings[newcomer].iter().for_each(|&tile| layout.give(tile, newcomer));
    }
}

/// Evens out the number of tiles, as far as that is worth the neighbours that it adds.
fn even_out(layout: &mut Layout, weights: &[f64]) {
    let tiles_each = weights.len() as f64 / layout.topology.workers() as f64;
    let input = PlannerInput {
        demand: weights,
        rolls_back_often: &vec![false; weights.len()],
        capacity: &Capacity::equal(&layout.topology),
        frame_cost: 0.005 * tiles_each,
        move_cost: 0.01,
        tolerance: 0.1 + 1.0 / tiles_each,
        move_limit: 4 * weights.len(),
        bytes: &vec![0; weights.len()],
        byte_limit: u64::MAX,
    };
    let homes = layout.owners.clone();
    transfer::improve(&input, layout, &homes);
}
