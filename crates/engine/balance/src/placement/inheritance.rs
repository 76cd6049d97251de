//! Mending a placement after workers have left or joined.

use std::collections::VecDeque;

use tidewarp_model::{TileGeometry, WorkerId};
use tidewarp_settings::Settings;

use super::graph::{TileGraph, along_curve};
use super::topology::Topology;
use super::{TOLERANCE, even_out, place};

/// A newcomer takes tiles in runs of this many, which are about square.
const RUN: usize = 16;
/// It is small because it adds to the quarter that each of a lost machine's four neighbours gains.
const WORKER_TOLERANCE: f64 = 0.01;

/// The owner of each tile in a new epoch. `previous` has `None` for orphans.
pub fn inherit(
    map: &TileGeometry,
    workers_per_machine: &[u32],
    settings: &Settings,
    previous: &[Option<WorkerId>],
) -> Vec<WorkerId> {
    // With so little left to keep, a fresh pattern is worth more.
    if 2 * previous.iter().flatten().count() < previous.len() {
        return place(map, workers_per_machine, settings);
    }
    let (graph, (topology, numbers)) =
        (TileGraph::new(map), Topology::new(workers_per_machine).without_spares());
    let renumber = |owner: &Option<WorkerId>| Some(numbers.binary_search(owner.as_ref()?).ok()? as WorkerId);
    let previous: &[_] = &previous.iter().map(renumber).collect::<Vec<_>>();
    // The survivors keep their proportions, which hold what the balancer had learnt of their speeds.
    let mut shares = vec![0.0; topology.workers()];
    for (owner, lps) in previous.iter().zip(&graph.sizes) {
        owner.iter().for_each(|&owner| shares[owner as usize] += lps);
    }
    let usual = shares.iter().sum::<f64>() / shares.iter().filter(|&&share| share > 0.0).count() as f64;
    shares.iter_mut().filter(|share| **share == 0.0).for_each(|share| *share = usual);

    let mut owners = flood(&graph, previous);
    employ_new_machines(&graph, &topology, &mut owners);
    let owners = even_out(&graph, &topology, owners, &graph.sizes, &shares, [TOLERANCE, WORKER_TOLERANCE]);
    owners.into_iter().map(|owner| numbers[owner as usize]).collect()
}

/// Gives each orphan to the owner of the nearest tile that has one.
fn flood(graph: &TileGraph, previous: &[Option<WorkerId>]) -> Vec<WorkerId> {
    let mut owners = previous.to_vec();
    let mut front: VecDeque<usize> = (0..owners.len()).filter(|&tile| owners[tile].is_some()).collect();
    while let Some(tile) = front.pop_front() {
        for other in graph.beside(tile) {
            if owners[other].is_none() {
                owners[other] = owners[tile];
                front.push_back(other);
            }
        }
    }
    owners.into_iter().map(Option::unwrap_or_default).collect()
}

/// Gives each machine that has nothing half of the fullest machine's tiles, and so the same neighbours. A little
/// from everyone would be more even, but would make everyone its neighbour.
fn employ_new_machines(graph: &TileGraph, topology: &Topology, owners: &mut [WorkerId]) {
    let mut holdings = vec![Vec::new(); topology.machines.len()];
    (0..owners.len()).for_each(|tile| holdings[topology.machine_of[owners[tile] as usize]].push(tile));
    for (newcomer, workers) in topology.machines.iter().enumerate() {
        if !holdings[newcomer].is_empty() {
            continue;
        }
        let fullest = holdings.iter_mut().max_by_key(|tiles| tiles.len()).expect("there is a machine");
        fullest.sort_by_cached_key(|&tile| (owners[tile], along_curve(graph.points[tile])));
        let length = (fullest.len() / (16 * workers.len())).clamp(1, RUN);
        let runs = |first| fullest.chunks(length).skip(first).step_by(2);
        for (run, worker) in runs(1).zip(workers.clone().cycle()) {
            run.iter().for_each(|&tile| owners[tile] = worker as WorkerId);
        }
        let [kept, given] = [0, 1].map(|first| runs(first).flatten().copied().collect());
        *fullest = kept;
        holdings[newcomer] = given;
    }
}
