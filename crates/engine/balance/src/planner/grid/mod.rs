//! Sharing load between many machines on a lattice, without giving any a new neighbour.
//!
//! An epoch starts with a grid that suits the speeds which the machines remember. A plan then moves its walls, or has spares
//! stand in for machines that have turned slow. Sorting the machines into a new grid moves nearly every tile, and costs the most.

mod layout;
mod sorting;
mod standins;
mod walls;

use std::ops::Range;

use layout::Grid;
use tidewarp_model::WorkerId;

use super::draft::{Draft, moving_ns};
use super::links::Links;
use crate::measure::capacity::FIXED_COST;
use crate::placement::graph::{Knowledge, TileGraph};
use crate::placement::topology::Topology;
use crate::placement::torus::Torus;

/// Each step waits for whichever machine is slowest in it, and chance decides which that is. So the run's pace follows
/// neither the mean of the machines' times nor the greatest, but a mean of this power.
const POWER: i32 = 16;
/// A plan is expected to last this many times as long as the last one has, and the first to the end.
const LIFE_FOR_AGE: f64 = 2.0;
/// This much of a plan's gain comes from differences that will soon have passed, unless the reports are steadier than that.
const PASSING_GAIN: f64 = 0.05;
/// If even the busiest machine is busy for only the first share of the time, the run is waiting for messages or for
/// corrections, and no plan would shorten it. From the second, it is waiting for work alone.
const BUSY_SHARES: [f64; 2] = [0.55, 0.85];
/// For any plan. A small one stalls the run far less, but would put off a new grid: see `journal/migration.md`.
const PLAN_NS: f64 = 100e6;
/// What moving every tile costs besides its bytes: new links, fresh pages, and a run that must regain its pace.
const SETTLING_NS: f64 = 450e6;
/// A byte takes this many times as long to go to another machine as to go through shared memory.
const SENDING_FOR_MOVING: u64 = 4;
/// Whatever calls for a plan may pass. So what the want of it has cost, and will in this much more time, must repay it.
const NEAR_FUTURE_NS: f64 = 1.2e9;
/// The part of the tiles that walls may pass in one plan.
const MOST_MOVED_BY_WALLS: f64 = 0.06;
/// A move stalls a run about this many times as long if tiles must fetch their inputs, such as a study's plans.
const FETCHING_FOR_MOVING: f64 = 8.0;
const MOST_LAPS_TRIED: usize = 5;
/// A run starts with a grid only if that should save this part of its time. The torus shares hot spots out better.
const LEAST_GAIN_OF_A_DEAL: f64 = 0.03;
/// The part of a machine's fixed demand that is for each of its four links.
const FIXED_FOR_A_LINK: f64 = 0.125;
/// The part of the time that each wall must save, for a grid of one column.
const LEAST_SAVING_OF_A_WALL: f64 = 0.005;

#[derive(Clone)]
pub struct GridPlanner {
    workers_each: usize,
    /// The side of a cell, in tiles, where machines are equal.
    cell: f64,
    zones: Vec<usize>,
    /// `None` while the tiles lie otherwise.
    grid: Option<Grid>,
    /// Since the last plan.
    age_ns: f64,
    /// What a new grid would lately have saved, what stand-ins would, and what moving walls would.
    forgone_ns: [f64; 3],
    /// Until the next period: the last plan's expected stall, and the run's wall time for each tick before it.
    pending: Option<(f64, f64)>,
    /// How many times as long as was expected the last new grid stalled the run, as it does if tiles must fetch their inputs.
    surprise: f64,
}

struct Candidate {
    grid: Grid,
    owners: Vec<WorkerId>,
    /// The part of the time that it would save.
    gain: f64,
    stall_ns: f64,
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
    pub ticks: f64,
    pub left_ns: f64,
    /// How far an estimate of a machine's capacity is likely to be out, as a part of it.
    pub error: f64,
}

impl GridPlanner {
    /// `None` if the map or the machines make no grid.
    pub fn new(graph: &TileGraph, topology: &Topology, cell: Option<u32>) -> Option<Self> {
        let workers_each = topology.workers_each().filter(|_| graph.knowledge == Knowledge::Lattice)?;
        let (cell, zones) = (Torus::cell_side(graph, topology, cell).into(), topology.zones.clone());
        let planner = Self {
            workers_each,
            cell,
            zones,
            grid: None,
            age_ns: f64::INFINITY,
            forgone_ns: [0.0; 3],
            pending: None,
            surprise: 1.0,
        };
        let has_room =
            sorting::shapes(topology.machines.len()).any(|it| planner.laps(graph, it).next().is_some());
        has_room.then_some(planner)
    }

    /// `None` if these capacities are so alike that equal shares would do as well.
    pub fn deal(
        &self,
        graph: &TileGraph,
        topology: &Topology,
        work: &[f64],
        capacities: &[f64],
    ) -> Option<Vec<WorkerId>> {
        let share = 1.0 / capacities.len() as f64;
        let (grid, time) = sorting::best(self, graph, work, capacities, FIXED_COST * share)?;
        let weights = capacities.iter().map(|capacity| weight_of((1.0 + FIXED_COST) * share / capacity));
        let gain = 1.0 - time / step_time(weights.sum(), capacities.len());
        (gain > LEAST_GAIN_OF_A_DEAL).then(|| grid.owners(graph, topology, self.workers_each))
    }

    /// For work that is known tile by tile. A few tiles may have much of it, so the fastest machines get their places.
    pub fn deal_foretold(
        &self,
        graph: &TileGraph,
        topology: &Topology,
        work: &[f64],
        capacities: &[f64],
    ) -> Option<Vec<WorkerId>> {
        let (mut grid, _) =
            sorting::best(self, graph, work, capacities, FIXED_COST / capacities.len() as f64)?;
        let loads =
            topology.by_machine(&topology.by_worker(&grid.owners(graph, topology, self.workers_each), work));
        let by_place = Vec::from_iter(grid.machines.iter().map(|&machine| loads[machine]));
        sorting::match_places(&mut grid.machines, &by_place, capacities, &self.zones);
        Some(grid.owners(graph, topology, self.workers_each))
    }

    /// The grid in which these owners lie, if they do.
    pub fn recognise(&self, graph: &TileGraph, topology: &Topology, owners: &[WorkerId]) -> Option<Grid> {
        let grid = Grid::suggested_by(graph, |tile| topology.machine_of[owners[tile] as usize])?;
        (grid.owners(graph, topology, self.workers_each) == owners).then_some(grid)
    }

    pub fn starting_from(self, graph: &TileGraph, topology: &Topology, owners: &[WorkerId]) -> Self {
        Self { grid: self.recognise(graph, topology, owners), ..self }
    }

    pub fn expect_fetching(&mut self) {
        self.surprise = FETCHING_FOR_MOVING;
    }

    /// Takes the present owners under the last period's estimates and under this one's. Gives new owners if some would
    /// pay under both, since a plan that was fitted to noise gains nothing under other noise.
    pub fn plan(&mut self, earlier: &Draft, draft: &Draft, outlook: Outlook) -> Option<Vec<WorkerId>> {
        let situations = [earlier, draft].map(Situation::of);
        let times_ns =
            |owners: &[WorkerId]| situations.each_ref().map(|it| it.time_ns(draft.topology, owners));
        let ([_, situation], before_ns) = (&situations, times_ns(&draft.owners));
        self.age_ns += outlook.period_ns;
        if let Some((stall_ns, tick_ns)) = self.pending.take() {
            self.surprise =
                ((outlook.period_ns - tick_ns * outlook.ticks) * self.surprise / stall_ns).max(1.0);
        }
        let lasts_ns = outlook.left_ns.min(LIFE_FOR_AGE * self.age_ns);
        let bearing = bearing(draft.capacity.busiest);
        if bearing == 0.0 {
            return None;
        }
        let judge = |mut grid: Grid, most_moved: f64| {
            let least_gain = f64::from(POWER) * LEAST_SAVING_OF_A_WALL / grid.shape[0] as f64;
            walls::fit(&mut grid, situation, least_gain, most_moved);
            let owners = grid.owners(draft.graph, draft.topology, self.workers_each);
            let after_ns = times_ns(&owners);
            let gain = 1.0 - (after_ns[0] / before_ns[0]).max(after_ns[1] / before_ns[1]);
            let gain = (gain - PASSING_GAIN.min(outlook.error)) * bearing;
            Candidate { grid, gain, stall_ns: self.surprise * stall_ns(draft, &owners), owners }
        };
        let fixed = situation.fixed / situation.demand.iter().sum::<f64>();
        let sorted = sorting::best(self, draft.graph, situation.demand, &situation.capacities, fixed);
        let sorted = sorted.map(|(grid, _)| judge(grid, f64::INFINITY));
        let walled = self.grid.clone().map(|grid| judge(grid, MOST_MOVED_BY_WALLS));
        let relieved = self.grid.as_ref().and_then(|grid| standins::bring_in(grid, situation, &self.zones));
        let plans = [sorted, relieved.map(|grid| judge(grid, 0.0)), walled];
        crate::trial::trace(|| format!("G {bearing:.2} {:.3} {:?}", outlook.error, plans.each_ref().map(|it| it.as_ref().map(|it| (it.gain as f32, it.stall_ns as u64 / 1000000)))));
        // Each is credited only with what the cheaper ones could not gain.
        let mut of_cheaper = 0.0;
        for (forgone_ns, plan) in self.forgone_ns.iter_mut().zip(&plans).rev() {
            let gain = plan.as_ref().map_or(0.0, |it| it.gain);
            *forgone_ns = (*forgone_ns + (gain - of_cheaper) * outlook.period_ns).max(0.0);
            of_cheaper = gain.max(of_cheaper);
        }
        let is_due = |it: &Candidate, forgone_ns: f64| forgone_ns + it.gain * NEAR_FUTURE_NS >= it.stall_ns;
        let due = plans.into_iter().zip(self.forgone_ns);
        let due = due.filter_map(|(plan, forgone_ns)| plan.filter(|it| is_due(it, forgone_ns)));
        let profit = |it: &Candidate| it.gain * lasts_ns - it.stall_ns;
        let paying = due.filter(|it| profit(it) > 0.0 && draft.has_memory_for(&it.owners));
        let Candidate { grid, owners, stall_ns, .. } =
            paying.max_by(|one, other| profit(one).total_cmp(&profit(other)))?;
        self.forgone_ns[2] = 0.0;
        if self.grid.as_ref().is_none_or(|old| old.machines != grid.machines) {
            (self.forgone_ns, self.pending) = ([0.0; 3], Some((stall_ns, outlook.period_ns / outlook.ticks)));
        }
        (self.grid, self.age_ns) = (Some(grid), 0.0);
        Some(owners)
    }

    /// How often a grid might repeat each way, so that its workers each have a cell. Fewer laps give its rows room to differ.
    fn laps(&self, graph: &TileGraph, shape: [usize; 2]) -> impl Iterator<Item = [usize; 2]> {
        let [across, down] = [0, 1].map(|axis| {
            let most = graph.size[axis] as usize / shape[axis];
            ((f64::from(graph.size[axis]) / shape[axis] as f64 / self.cell).round() as usize).max(1).min(most)
        });
        let twist = self.workers_each.isqrt();
        let has_cells = move |&[across, down]: &[usize; 2]| {
            across >= twist && across + twist * (down - 1) >= self.workers_each
        };
        (down.div_ceil(2).max(1)..=down)
            .rev()
            .take(MOST_LAPS_TRIED)
            .map(move |down| [across, down])
            .filter(has_cells)
    }
}

/// How far the run waits for its machines' work, if they are busy for this share of the time.
pub fn bearing(busy: f64) -> f64 {
    let [least, most] = BUSY_SHARES;
    ((busy - least) / (most - least)).clamp(0.0, 1.0)
}

impl<'a> Situation<'a> {
    fn of(draft: &Draft<'a>) -> Self {
        let usual_ns = draft.ideal_time();
        let capacities = draft.capacity.machines.iter().map(|it| it * usual_ns).collect();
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

/// All machines move tiles at once, so the run waits for the one that takes longest.
fn stall_ns(draft: &Draft, owners: &[WorkerId]) -> f64 {
    let mut spent_ns = vec![0.0; draft.topology.machines.len()];
    let moves = || draft.owners.iter().zip(owners).enumerate().filter(|(_, (from, to))| from != to);
    for (tile, (&from, &to)) in moves() {
        for worker in [from, to] {
            spent_ns[draft.topology.machine_of[worker as usize]] +=
                moving_ns(draft.limits.bytes[tile].saturating_mul(SENDING_FOR_MOVING));
        }
    }
    let times_ns = spent_ns.iter().zip(&draft.capacity.machines).map(|(ns, capacity)| ns / capacity);
    PLAN_NS + SETTLING_NS * moves().count() as f64 / owners.len() as f64 + times_ns.fold(0.0, f64::max)
}
