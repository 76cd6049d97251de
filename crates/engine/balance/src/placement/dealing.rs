//! Who owns each tile when an epoch begins, given what is remembered of the machines.

use std::time::Duration;

use tidewarp_model::{TileGeometry, WorkerId};
use tidewarp_settings::{Metric, Placement, Settings};

use super::graph::TileGraph;
use super::topology::Topology;
use super::{TOLERANCE, even_out, inherit, place};
use crate::Host;
use crate::measure::speeds::Speeds;
use crate::planner::grid::GridPlanner;

/// What a recovery takes longer if every machine must fetch tiles from every other.
const FETCHING: Duration = Duration::from_millis(200);
/// How uneven the foretold work may be, and how much more is expected, evenly over the tiles.
const FORETOLD_TOLERANCE: f64 = 0.04;
const UNFORETOLD_SHARE: f64 = 0.05;

/// `foretold` has each tile's work in an earlier run like this one.
/// `previous` has each tile's worker in the last epoch, if that is still there, and `left` is how long this one may last.
pub fn deal(
    map: &TileGeometry,
    foretold: Option<&[f32]>,
    hosts: &[Host],
    settings: &Settings,
    previous: &[Option<WorkerId>],
    left: Duration,
) -> Vec<WorkerId> {
    let (graph, topology) = (TileGraph::new(map), Topology::of(hosts));
    let (counts, is_first) = (workers_of(hosts), previous.iter().all(Option::is_none));
    if settings.balancer == Metric::None || settings.placement == Placement::Compact {
        return inherit(map, &counts, settings, previous);
    }
    let speeds = Speeds::new(hosts);
    let capacities = speeds.capacities();
    let foretold = foretold.and_then(|it| believed(&graph, it));
    let Some(planner) = GridPlanner::new(&graph, &topology, settings.cell) else {
        let owners = inherit(map, &counts, settings, previous);
        let share = |&machine: &usize| capacities[machine] / topology.machines[machine].len() as f64;
        let shares = Vec::from_iter(topology.machine_of.iter().map(share));
        let is_informed = is_first && hosts.iter().any(|host| host.speed.is_known());
        return match foretold.filter(|_| is_first) {
            Some(work) => even_out(&graph, &topology, owners, &work, &shares, [FORETOLD_TOLERANCE; 2]),
            None if is_informed => {
                even_out(&graph, &topology, owners, &graph.sizes, &shares, [TOLERANCE, 2.0 * TOLERANCE])
            }
            None => owners,
        };
    };
    let capacities = speeds.wary(capacities);
    let in_a_grid = if foretold.is_some() { GridPlanner::deal_foretold } else { GridPlanner::deal };
    let work = foretold.unwrap_or_else(|| graph.likely_work());
    let fresh = || {
        in_a_grid(&planner, &graph, &topology, &work, &capacities)
            .unwrap_or_else(|| by_zone(map, hosts, settings))
    };
    if is_first {
        return fresh();
    }
    let fixed = planner.scale.fixed_cost() * work.iter().sum::<f64>() / capacities.len() as f64;
    // A lost machine's neighbours would be the slowest in every step, so here only the slowest counts.
    let time = |owners: &[WorkerId]| {
        let loads = topology.by_machine(&topology.by_worker(owners, &work)).into_iter().zip(&capacities);
        loads.filter(|&(load, _)| load > 0.0).map(|(load, it)| (fixed + load) / it).fold(0.0, f64::max)
    };
    let kept = match Option::<Vec<_>>::from_iter(previous.iter().copied()) {
        // A grid that is whole stays as it is, and its spares stay empty.
        Some(whole) if planner.recognise(&graph, &topology, &whole).is_some() => whole,
        // One with loans is not recognised, and its spares would be given tiles for which they may be too slow.
        whole => {
            let mended = inherit(map, &counts, settings, previous);
            whole.filter(|it| time(it) * (1.0 + TOLERANCE) < time(&mended)).unwrap_or(mended)
        }
    };
    let fresh = fresh();
    if (time(&kept) / time(&fresh) - 1.0) * left.as_secs_f64() > FETCHING.as_secs_f64() {
        fresh
    } else {
        kept
    }
}

fn workers_of(hosts: &[Host]) -> Vec<u32> {
    hosts.iter().map(|host| host.workers).collect()
}

/// The torus, with each zone's machines side by side in its ring.
fn by_zone(map: &TileGeometry, hosts: &[Host], settings: &Settings) -> Vec<WorkerId> {
    let mut next = 0..;
    let mut line = Vec::from_iter(
        hosts.iter().map(|&host| (host, Vec::from_iter(next.by_ref().take(host.workers as usize)))),
    );
    line.sort_by_key(|(host, _)| host.zone);
    let (hosts, numbers): (Vec<Host>, Vec<Vec<WorkerId>>) = line.into_iter().unzip();
    let numbers = numbers.concat();
    place(map, &workers_of(&hosts), settings).into_iter().map(|owner| numbers[owner as usize]).collect()
}

/// Any tile may have a little work, whatever it had before.
fn believed(graph: &TileGraph, foretold: &[f32]) -> Option<Vec<f64>> {
    let mean = foretold.iter().map(|&it| f64::from(it)).sum::<f64>() / foretold.len() as f64;
    let work = foretold.iter().map(|&it| f64::from(it) / mean + UNFORETOLD_SHARE);
    (mean.is_normal() && foretold.len() == graph.tiles()).then(|| work.collect())
}
