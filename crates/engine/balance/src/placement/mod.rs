//! Who owns each tile before anything has been measured.

mod bisection;
mod dealing;
pub mod graph;
mod inheritance;
pub mod topology;
pub mod torus;

pub use dealing::deal;
use graph::{Knowledge, TileGraph};
pub use inheritance::inherit;
use tidewarp_model::{TileGeometry, WorkerId};
use tidewarp_settings::{Placement, Settings};
use topology::Topology;
use torus::Torus;

use crate::measure::capacity::Capacity;
use crate::planner::draft::{Draft, Limits};
use crate::planner::links::Links;
use crate::planner::{diffusion, workers};

/// With fewer tiles than this for each machine, a cut is the more even.
const FEWEST_TILES_TO_SCATTER: usize = 16;
/// But on a map of this many tiles a cut would give some machines nothing but a hot spot, so there a quarter of that will do.
const LARGE_MAP: usize = 2048;
const MOST_LARGE_MACHINES: usize = 4;
const WORKERS_OF_A_LARGE_MACHINE: usize = 8;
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
    let fewest = FEWEST_TILES_TO_SCATTER * topology.machines.len();
    let has_enough = graph.tiles() >= topology.workers().max(LARGE_MAP.clamp(fewest / 4, fewest));
    let is_spread_out = 4 * graph.size[0] as usize * graph.size[1] as usize >= graph.tiles();
    let owners = if is_wanted && has_enough && is_spread_out {
        let ring = if settings.cell.is_none() { ring_of(&graph, &topology) } else { topology.clone() };
        let torus = Torus::new(&graph, &ring, settings.cell);
        // Splitting cells to even out the workers would give them more neighbours, for little gain.
        let spare_tiles = 2 * torus.whole_cell().unwrap_or(0);
        let spare_share = f64::from(spare_tiles) * topology.workers() as f64 / graph.tiles() as f64;
        let (owners, shares) = (torus.deal(&graph, &ring), vec![1.0; topology.workers()]);
        even_out(
            &graph,
            &topology,
            owners,
            &graph.sizes,
            &shares,
            [TOLERANCE, spare_share.clamp(TOLERANCE, MOST_TOLERANCE)],
        )
    } else {
        bisection::cut(&graph, &topology)
    };
    owners.into_iter().map(|owner| numbers[owner as usize]).collect()
}

/// What the cells are dealt round. On a few large machines that is the workers, which then have four neighbours each and
/// not a dozen. A machine has a run of them, so it still has few borders with the others.
fn ring_of(graph: &TileGraph, topology: &Topology) -> Topology {
    let most_machines = MOST_LARGE_MACHINES.min(topology.workers() / WORKERS_OF_A_LARGE_MACHINE);
    if graph.knowledge == Knowledge::Lattice && topology.machines.len() <= most_machines {
        Topology::new(&vec![1; topology.workers()])
    } else {
        topology.clone()
    }
}

/// Brings each worker's work near to its share, and adds no link between machines.
fn even_out(
    graph: &TileGraph,
    topology: &Topology,
    owners: Vec<WorkerId>,
    work: &[f64],
    shares: &[f64],
    [machine_tolerance, worker_tolerance]: [f64; 2],
) -> Vec<WorkerId> {
    let (capacity, limits) = (Capacity::of_workers(topology, shares), Limits::none(topology));
    let mut links = Links::between(graph, topology, &owners);
    let mut draft = Draft::new(graph, topology, owners, work, &capacity, limits);
    diffusion::spread(&mut draft, &mut links, machine_tolerance, f64::INFINITY);
    workers::even_out(&mut draft, worker_tolerance);
    workers::employ_the_idle(&mut draft);
    draft.owners
}
