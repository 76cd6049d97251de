//! Sharing load between many machines on a lattice, where each new neighbour is dear.
//!
//! An epoch starts with a grid that suits the speeds which the machines remember. A plan then lends the slowest machines' cells
//! to others, or brings them home. Sorting the machines into a new grid moves nearly every tile, and costs the most.

mod layout;
mod loans;
mod reckoning;
mod sorting;
mod walls;

use std::cell::LazyCell;
use std::sync::Arc;

use layout::Grid;
use loans::Cell;
use reckoning::Reckoning;
use tidewarp_model::WorkerId;

use super::draft::Draft;
use crate::measure::scale::Scale;
use crate::placement::graph::{Knowledge, TileGraph};
use crate::placement::topology::Topology;
use crate::placement::torus::Torus;

/// Each step waits for whichever machine is slowest in it, and chance decides which that is. So the run's pace follows
/// neither the mean of the machines' times nor the greatest, but a mean of this power.
const POWER: i32 = 16;
/// What it takes to move a loan's tiles must be repaid in this time.
const LIFE_OF_A_LOAN_NS: f64 = 8e9;
/// A new grid is expected to last this many times as long as the last one has, and the first to the end.
const LIFE_FOR_AGE: f64 = 2.0;
/// This much of a new grid's gain comes from differences that will soon have passed, unless the reports are steadier than that.
const PASSING_GAIN: f64 = 0.05;
/// If even the busiest machine is busy for only the first share of the time, the run is waiting for messages or for
/// corrections, and no plan would shorten it. From the second, it is waiting for work alone.
const BUSY_SHARES: [f64; 2] = [0.55, 0.85];
/// Plans are worked out on the coordinator's machine, which they must not slow. Each takes about a microsecond for a tile.
const LENDING_INTERVAL_NS_PER_TILE: f64 = 4.5e3;
const SORTING_INTERVAL_NS_PER_TILE: f64 = 25e3;
/// Loans are made, and speeds learnt, while machines are this much idler than that. One whose cores are stolen seems idler than it is.
pub const IDLENESS_BORNE: f64 = 0.15;
/// What loans stall the run for in any case, and what a new grid does.
const LENDING_NS: f64 = 150e6;
const SORTING_NS: f64 = 100e6;
/// Whatever calls for a plan may pass. So what the want of it has cost, and will in this much more time, must repay it.
const NEAR_FUTURE_NS: f64 = 2e9;
/// A move stalls a run about this many times as long if tiles must fetch their inputs, such as a study's plans.
const FETCHING_FOR_MOVING: f64 = 8.0;
const MOST_LAPS_TRIED: usize = 5;
/// A run starts with a grid only if that should save this part of its time. The torus shares hot spots out better.
const LEAST_GAIN_OF_A_DEAL: f64 = 0.03;
/// The part of the time that each wall must save, for a grid of one column.
const LEAST_SAVING_OF_A_WALL: f64 = 0.005;

#[derive(Clone)]
pub struct GridPlanner {
    pub scale: Scale,
    workers_each: usize,
    /// The side of a cell, in tiles, where machines are equal.
    cell: f64,
    zones: Vec<usize>,
    /// As they lie with no loans.
    cells: Arc<Vec<Cell>>,
    /// Since the last new grid.
    age_ns: f64,
    /// Since loans were last considered, and since a new grid was.
    unplanned_ns: f64,
    unsorted_ns: f64,
    /// What loans would lately have saved, and what a new grid would have saved beyond that.
    forgone_ns: [f64; 2],
    /// Until the next period: the last plan's expected stall, and the run's wall time for each tick before it.
    pending: Option<(f64, f64)>,
    /// How many times as long as was expected the last new grid stalled the run, as it does if tiles must fetch their inputs.
    surprise: f64,
}

struct Candidate {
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
            scale: Scale::of(graph, topology),
            workers_each,
            cell,
            zones,
            cells: Arc::default(),
            age_ns: f64::INFINITY,
            unplanned_ns: 0.0,
            unsorted_ns: 0.0,
            forgone_ns: [0.0; 2],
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
        let (grid, time) = sorting::best(self, graph, work, capacities, self.scale.fixed_cost() * share)?;
        let weights =
            capacities.iter().map(|capacity| weight_of((1.0 + self.scale.fixed_cost()) * share / capacity));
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
            sorting::best(self, graph, work, capacities, self.scale.fixed_cost() / capacities.len() as f64)?;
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

    pub fn starting_from(self, graph: &TileGraph, owners: &[WorkerId]) -> Self {
        Self { cells: Arc::new(loans::cells(graph, owners)), ..self }
    }

    pub fn expect_fetching(&mut self) {
        self.surprise = FETCHING_FOR_MOVING;
    }

    /// Takes the present owners under the last period's estimates and under this one's. Gives new owners if some would
    /// pay under both, since a plan that was fitted to noise gains nothing under other noise.
    pub fn plan(&mut self, earlier: &Draft, draft: &Draft, outlook: Outlook) -> Option<Vec<WorkerId>> {
        self.age_ns += outlook.period_ns;
        if let Some((stall_ns, tick_ns)) = self.pending.take() {
            self.surprise =
                ((outlook.period_ns - tick_ns * outlook.ticks) * self.surprise / stall_ns).max(1.0);
        }
        self.unplanned_ns += outlook.period_ns;
        if self.unplanned_ns < LENDING_INTERVAL_NS_PER_TILE * draft.owners.len() as f64 {
            return None;
        }
        let since_ns = std::mem::take(&mut self.unplanned_ns);
        let bearings = [IDLENESS_BORNE, 0.0].map(|borne| bearing(draft.capacity.busiest + borne));
        if bearings[0] == 0.0 || !draft.ideal_time().is_normal() {
            return None;
        }
        let (scale, surprise) = (self.scale, self.surprise);
        let cost = |draft, owners: &[WorkerId]| Reckoning::new(draft, owners, 0.0).cost();
        let before = LazyCell::new(|| [earlier, draft].map(|it| cost(it, &draft.owners)));
        let judge = |owners: Vec<WorkerId>, least_stall_ns: f64| {
            let mut after = Reckoning::new(draft, &owners, 0.0);
            let change = (cost(earlier, &owners) - before[0]).max(after.cost() - before[1]);
            let moved = owners.iter().zip(&draft.owners).filter(|(to, from)| to != from).count();
            let settling_ns = scale.settling_ns() * moved as f64 / owners.len() as f64;
            let stall_ns = surprise * (least_stall_ns + settling_ns + after.longest_moving_ns());
            Candidate { owners, gain: -change.exp_m1(), stall_ns }
        };
        let is_due = |it: &Candidate, gain: f64, forgone_ns: &mut f64, since_ns: f64, lasts_ns: f64| {
            *forgone_ns = (*forgone_ns + gain * since_ns).max(0.0);
            (*forgone_ns + gain * NEAR_FUTURE_NS).min(gain * lasts_ns) > it.stall_ns
                && draft.has_memory_for(&it.owners)
        };
        let life_ns = LIFE_OF_A_LOAN_NS.min(outlook.left_ns).max(outlook.period_ns);
        let reckoning = Reckoning::new(draft, &draft.owners, surprise * outlook.period_ns / life_ns);
        let lent = Some(loans::arrange(&self.cells, reckoning)).filter(|it| *it != draft.owners);
        let lent = lent.map(|it| judge(it, LENDING_NS));

        self.unsorted_ns += since_ns;
        if self.unsorted_ns >= SORTING_INTERVAL_NS_PER_TILE * draft.owners.len() as f64 {
            let since_ns = std::mem::take(&mut self.unsorted_ns);
            let lasts_ns = outlook.left_ns.min(LIFE_FOR_AGE * self.age_ns);
            // It is credited only with what loans could not gain.
            let discount = lent.as_ref().map_or(0.0, |it| it.gain.max(0.0)) + PASSING_GAIN.min(outlook.error);
            if let Some(it) = self.sorted(draft).map(|it| judge(it, SORTING_NS))
                && is_due(
                    &it,
                    (it.gain - discount) * bearings[1],
                    &mut self.forgone_ns[1],
                    since_ns,
                    lasts_ns,
                )
            {
                self.cells = Arc::new(loans::cells(draft.graph, &it.owners));
                (self.forgone_ns, self.age_ns) = ([0.0; 2], 0.0);
                self.pending = Some((it.stall_ns, outlook.period_ns / outlook.ticks));
                return Some(it.owners);
            }
        }
        let forgone_ns = &mut self.forgone_ns[0];
        let lent =
            lent.filter(|it| is_due(it, it.gain * bearings[0], forgone_ns, since_ns, outlook.left_ns))?;
        *forgone_ns = 0.0;
        Some(lent.owners)
    }

    fn sorted(&self, draft: &Draft) -> Option<Vec<WorkerId>> {
        let situation = Situation::of(draft);
        let fixed = situation.fixed / situation.demand.iter().sum::<f64>();
        let (mut grid, _) = sorting::best(self, draft.graph, situation.demand, &situation.capacities, fixed)?;
        let least_gain = f64::from(POWER) * LEAST_SAVING_OF_A_WALL / grid.shape[0] as f64;
        walls::fit(&mut grid, &situation, least_gain);
        Some(grid.owners(draft.graph, draft.topology, self.workers_each))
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
        Self { graph: draft.graph, demand: draft.demand, fixed: draft.fixed, capacities }
    }
}

fn weight_of(time: f64) -> f64 {
    time.powi(POWER)
}

fn step_time(weight: f64, machines: usize) -> f64 {
    (weight / machines as f64).powf(1.0 / f64::from(POWER))
}
