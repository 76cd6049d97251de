//! Sharing load between many machines on a lattice, without giving any a new neighbour.
//!
//! A plan either moves the walls of the present grid, which is cheap, or sorts the machines into a new one, which moves
//! nearly every tile. It is made only if it repays its moves.

mod layout;
mod sorting;
mod walls;

use std::ops::Range;

use layout::Grid;
use tidewarp_model::WorkerId;

use super::draft::{Draft, moving_ns};
use super::links::Links;
use crate::placement::graph::{Knowledge, TileGraph};
use crate::placement::topology::Topology;
use crate::placement::torus::Torus;

/// Each step waits for whichever machine is slowest in it, and chance decides which that is. So the run's pace follows
/// neither the mean of the machines' times nor the greatest, but a mean of this power.
const POWER: i32 = 10;
/// A plan is expected to last this many times as long as the last one has, and the first to the end.
const LIFE_FOR_AGE: f64 = 2.0;
/// This much of a plan's gain comes from differences that will soon have passed, unless the reports are steadier than that.
const PASSING_GAIN: f64 = 0.05;
/// If the machines are busy for only the first share of the time, the run is waiting for messages or for corrections, and
/// no plan would shorten it. From the second, it is waiting for their work alone.
const BUSY_SHARES: [f64; 2] = [0.4, 0.8];
/// For the rounds that any move takes.
const PLAN_NS: f64 = 100e6;
/// What moving every tile costs besides its bytes: new links, fresh pages, and a run that must regain its pace.
const SETTLING_NS: f64 = 300e6;
/// The part of a machine's fixed demand that is for each of its four links.
const FIXED_FOR_A_LINK: f64 = 0.125;
/// The part of the time that each wall must save, for a grid of one column.
const LEAST_SAVING_OF_A_WALL: f64 = 0.005;

#[derive(Clone)]
pub struct GridPlanner {
    workers_each: usize,
    /// The side of a cell, in tiles, where machines are equal.
    cell: f64,
    /// `None` until the first plan.
    grid: Option<Grid>,
    /// Since the last plan.
    age_ns: f64,
}

/// What a plan is fitted to.
struct Situation<'a> {
    graph: &'a TileGraph,
    demand: &'a [f64],
    /// The demand on every machine that has any tile.
    fixed: f64,
    /// By machine. They are scaled so that a usual machine's time is 1.
    capacities: Vec<f64>,
    usual_ns: f64,
    /// For each worker, the part of its machine's capacity that it could use alone.
    reaches: Vec<f64>,
}

/// The period over which a draft's demand was measured, and what is left of the run.
#[derive(Clone, Copy)]
pub struct Outlook {
    pub period_ns: f64,
    pub left_ns: f64,
    /// How far an estimate of a machine's capacity is likely to be out, as a part of it.
    pub error: f64,
}

impl GridPlanner {
    /// `None` if the map or the machines make no grid.
    pub fn new(graph: &TileGraph, topology: &Topology, cell: Option<u32>) -> Option<Self> {
        let workers_each = topology.workers_each().filter(|_| graph.knowledge == Knowledge::Lattice)?;
        let cell = f64::from(Torus::cell_side(graph, topology, cell).max(2));
        let planner = Self { workers_each, cell, grid: None, age_ns: f64::INFINITY };
        let has_room =
            sorting::shapes(topology.machines.len()).any(|shape| planner.laps(graph, shape).is_some());
        has_room.then_some(planner)
    }

    /// Takes the present owners under the last period's estimates and under this one's. Gives new owners if some would
    /// pay under both, since a plan that was fitted to noise gains nothing under other noise.
    pub fn plan(&mut self, earlier: &Draft, draft: &Draft, outlook: Outlook) -> Option<Vec<WorkerId>> {
        let situations = [earlier, draft].map(|draft| Situation::of(draft, outlook.error));
        let times_ns =
            |owners: &[WorkerId]| situations.each_ref().map(|it| it.time_ns(draft.topology, owners));
        let ([_, situation], before_ns) = (&situations, times_ns(&draft.owners));
        self.age_ns += outlook.period_ns;
        let lasts_ns = outlook.left_ns.min(LIFE_FOR_AGE * self.age_ns);
        let [least, most] = BUSY_SHARES;
        let bearing = ((before_ns[1] / outlook.period_ns - least) / (most - least)).clamp(0.0, 1.0);
        if bearing == 0.0 {
            return None;
        }
        let candidates = [self.grid.clone(), self.new_grid(situation)];
        let judge = |mut grid: Grid| {
            let least_gain = f64::from(POWER) * LEAST_SAVING_OF_A_WALL / grid.shape[0] as f64;
            walls::fit(&mut grid, situation, least_gain);
            let owners = grid.owners(draft.graph, draft.topology, self.workers_each);
            let after_ns = times_ns(&owners);
            let gain = 1.0 - (after_ns[0] / before_ns[0]).max(after_ns[1] / before_ns[1]);
            let profit =
                (gain - PASSING_GAIN.min(outlook.error)) * bearing * lasts_ns - stall_ns(draft, &owners);
            let pays = profit > 0.0 && draft.has_memory_for(&owners);
            pays.then_some((profit, grid, owners))
        };
        let best =
            candidates.into_iter().flatten().filter_map(judge).max_by(|one, other| one.0.total_cmp(&other.0));
        let (_, grid, owners) = best?;
        (self.grid, self.age_ns) = (Some(grid), 0.0);
        Some(owners)
    }

    fn new_grid(&self, situation: &Situation) -> Option<Grid> {
        let size = situation.graph.size;
        let narrowest = |shape| {
            self.laps(situation.graph, shape)
                .map(|laps| [0, 1].map(|axis| laps[axis] as f64 / f64::from(size[axis])))
        };
        let sorting::Sorting { machines, widths, .. } = sorting::best(
            &situation.capacities,
            situation.fixed / situation.demand.iter().sum::<f64>(),
            narrowest,
        )?;
        let laps = self.laps(situation.graph, widths.each_ref().map(Vec::len))?;
        Some(Grid::new(machines, &widths, size, laps))
    }

    /// How often a grid repeats each way. `None` if its workers would not each have a cell, or its walls no room to move.
    fn laps(&self, graph: &TileGraph, shape: [usize; 2]) -> Option<[usize; 2]> {
        let most = [0, 1].map(|axis| f64::from(graph.size[axis]) / shape[axis] as f64);
        let laps = most.map(|most| (most / self.cell).round().max(1.0) as usize);
        let twist = self.workers_each.isqrt();
        let has_cells = laps[0] + twist * (laps[1] - 1) >= self.workers_each && laps[0] >= twist;
        (has_cells && (0..2).all(|axis| most[axis] >= 1.5 * laps[axis] as f64)).then_some(laps)
    }
}

impl<'a> Situation<'a> {
    fn of(draft: &Draft<'a>, error: f64) -> Self {
        let usual_ns = draft.ideal_time();
        let capacities = believable(&draft.capacity.machines, error).map(|it| it * usual_ns).collect();
        let workers = draft.capacity.workers.iter().zip(&draft.topology.machine_of);
        let reaches =
            workers.map(|(capacity, &machine)| capacity / draft.capacity.machines[machine]).collect();
        Self { graph: draft.graph, demand: draft.demand, fixed: draft.fixed, capacities, usual_ns, reaches }
    }

    fn time_ns(&self, topology: &Topology, owners: &[WorkerId]) -> f64 {
        let loads = topology.by_worker(owners, self.demand);
        let links = Links::between(self.graph, topology, owners);
        let time_of = |(machine, workers): (usize, &Range<usize>)| {
            let fixed = self.fixed * (1.0 + FIXED_FOR_A_LINK * (links.of(machine).len() as f64 - 4.0));
            let alone = workers.clone().map(|worker| loads[worker] / self.reaches[worker]);
            let load: f64 = loads[workers.clone()].iter().sum();
            (load > 0.0).then(|| alone.fold(fixed + load, f64::max) / self.capacities[machine])
        };
        let times: Vec<f64> = topology.machines.iter().enumerate().filter_map(time_of).collect();
        self.usual_ns * step_time(times.iter().copied().map(weight_of).sum(), times.len().max(1))
    }
}

fn weight_of(time: f64) -> f64 {
    time.powi(POWER)
}

fn step_time(weight: f64, machines: usize) -> f64 {
    (weight / machines as f64).powf(1.0 / f64::from(POWER))
}

/// Draws the capacities towards their mean, by the part of their spread that errors would explain. So equal machines are
/// found equal, however noisy their reports.
fn believable(capacities: &[f64], error: f64) -> impl Iterator<Item = f64> {
    let mean_of = |amount: &dyn Fn(f64) -> f64| {
        capacities.iter().map(|it| amount(it.ln())).sum::<f64>() / capacities.len() as f64
    };
    let mean = mean_of(&|log| log);
    let trust = (1.0 - error.powi(2) / mean_of(&|log| (log - mean).powi(2))).max(0.0);
    capacities.iter().map(move |capacity| (mean + trust * (capacity.ln() - mean)).exp())
}

/// All machines move tiles at once, so the run waits for the one that takes longest.
fn stall_ns(draft: &Draft, owners: &[WorkerId]) -> f64 {
    let mut spent_ns = vec![0.0; draft.topology.machines.len()];
    let moves = || draft.owners.iter().zip(owners).enumerate().filter(|(_, (from, to))| from != to);
    for (tile, (&from, &to)) in moves() {
        for worker in [from, to] {
            spent_ns[draft.topology.machine_of[worker as usize]] += moving_ns(draft.limits.bytes[tile]);
        }
    }
    let times_ns = spent_ns.iter().zip(&draft.capacity.machines).map(|(ns, capacity)| ns / capacity);
    PLAN_NS + SETTLING_NS * moves().count() as f64 / owners.len() as f64 + times_ns.fold(0.0, f64::max)
}
