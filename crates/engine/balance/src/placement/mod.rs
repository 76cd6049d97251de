//! Who owns each tile before anything has been measured.

mod bisection;
pub mod graph;
mod inheritance;
pub mod topology;
pub mod torus;

use graph::TileGraph;
pub use inheritance::inherit;
use tidewarp_model::{TileGeometry, WorkerId};
use tidewarp_settings::{Metric, Placement, Settings};
use topology::Topology;
use torus::Torus;

use crate::measure::capacity::Capacity;
use crate::planner::draft::{Draft, Limits};
use crate::planner::grid::GridPlanner;
use crate::planner::links::Links;
use crate::planner::{diffusion, workers};

/// With fewer tiles than this for each machine, every placement is scattered, and a cut is the more even.
const FEWEST_TILES_TO_SCATTER: usize = 16;
/// How uneven the numbers of LPs may be at the start.
const TOLERANCE: f64 = 0.08;
const MOST_TOLERANCE: f64 = 0.12;

/// The owner of each tile at the start of a run.
pub fn place(map: &TileGeometry, workers_per_machine: &[u32], settings: &Settings) -> Vec<WorkerId> {
    let (graph, (topology, numbers)) =
        (TileGraph::new(map), Topology::new(workers_per_machine).without_spares());
    let is_wanted = match settings.placement {
        Placement::Auto => graph.has_map(),
        Placement::Compact => false,
        Placement::Scatter => true,
    };
    let has_enough =
        graph.tiles() >= topology.workers().max(FEWEST_TILES_TO_SCATTER * topology.machines.len());
    let is_spread_out = 4 * graph.size[0] as usize * graph.size[1] as usize >= graph.tiles();
    // From a grid, most of a machine's tiles go to one other when the balancer sorts the machines.
    let may_move = settings.placement == Placement::Auto && settings.balancer != Metric::None;
    let planner = GridPlanner::new(&graph, &topology, settings.cell).filter(|_| may_move);
    let grid = planner.and_then(|planner| planner.owners(&graph, &topology));
    let owners = if let Some(owners) = grid.filter(|owners| is_even(&topology, owners)) {
        owners
    } else if is_wanted && has_enough && is_spread_out {
        let torus = Torus::new(&graph, &topology, settings.cell);
        // Splitting cells to even out the workers would give them more neighbours, for little gain.
        let spare_tiles = 2 * torus.whole_cell().unwrap_or(0);
        even_out(
            &graph,
            &topology,
            torus.deal(&graph, &topology),
            &vec![1.0; topology.workers()],
            spare_tiles,
        )
    } else {
        bisection::cut(&graph, &topology)
    };
    owners.into_iter().map(|owner| numbers[owner as usize]).collect()
}

/// A grid's strips are whole tiles wide, which on a small map makes some cells far larger than others.
fn is_even(topology: &Topology, owners: &[WorkerId]) -> bool {
    let most = (1.0 + MOST_TOLERANCE) * owners.len() as f64 / topology.workers() as f64 + 2.0;
    topology.by_worker(owners, &vec![1.0; owners.len()]).into_iter().all(|tiles| tiles <= most)
}

/// Brings each worker's number of LPs near to its share, give or take some tiles, and adds no link between machines.
fn even_out(
    graph: &TileGraph,
    topology: &Topology,
    owners: Vec<WorkerId>,
    shares: &[f64],
    spare_tiles: u32,
) -> Vec<WorkerId> {
    let (capacity, limits) = (Capacity::of_workers(topology, shares), Limits::none(topology));
    let mut links = Links::between(graph, topology, &owners);
    let mut draft = Draft::new(graph, topology, owners, &graph.sizes, &capacity, limits);
    diffusion::spread(&mut draft, &mut links, TOLERANCE, f64::INFINITY);
    workers::even_out(
        &mut draft,
        TOLERANCE
            .max(f64::from(spare_tiles) * topology.workers() as f64 / graph.tiles() as f64)
            .min(MOST_TOLERANCE),
    );
    workers::employ_the_idle(&mut draft);
    draft.owners
}
