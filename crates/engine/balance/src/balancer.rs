//! From reports to moves.

use std::sync::Arc;

use tidewarp_model::{TileGeometry, TileId, WorkerId};
use tidewarp_settings::Settings;

use crate::measure::capacity::{Capacity, CapacityMeter, Yardstick};
use crate::measure::demand::DemandMeter;
use crate::measure::noise::Noise;
use crate::placement::deal;
use crate::placement::graph::{Knowledge, TileGraph};
use crate::placement::topology::Topology;
use crate::placement::torus::{Bond, Torus};
use crate::planner::draft::{Draft, Limits};
use crate::planner::links::Links;
use crate::planner::walls::Ring;
use crate::planner::{diffusion, memory, workers};
use crate::{Metric, Move, NoRoom, Planner, Tuning, WorkerLoad};

/// A period lasts until some worker has done this much work that counts, or less if workers share cores. While
/// GVT creeps, single reports hold a few bursts and nothing else, and moves would only slow it further.
const PERIOD_NS: f64 = 50e6;
/// With fewer machines, a hot spot is never many hops from room, and a compact start needs no fresh deal.
const FEWEST_MACHINES_TO_DEAL: usize = 8;
/// A fresh deal is spread over this many periods at least.
const DEALING_PERIODS: usize = 3;

/// Turns load reports into moves. Make a new one whenever the workers change.
#[derive(Clone)]
pub struct Balancer {
    settings: Settings,
    graph: Arc<TileGraph>,
    topology: Topology,
    demand: DemandMeter,
    capacity: CapacityMeter,
    bytes: Vec<u64>,
    period: Period,
    last_estimates: Option<Arc<Estimates>>,
    machine_noise: Noise,
    worker_noise: Noise,
    stage: Stage,
}

/// How load is being shared between machines.
#[derive(Clone)]
enum Stage {
    /// The start was compact, and no machine has been overloaded yet. These would be the owners in a torus.
    Compact(Vec<WorkerId>),
    /// Tiles are on their way to those owners, a part in each period.
    Dealing(Vec<WorkerId>),
    Diffusing(Links),
    Sliding(Ring),
}

/// Sums over the reports since the last plan.
#[derive(Clone)]
struct Period {
    work_ns: Vec<f64>,
    virtual_span: f64,
    wall_ns: f64,
}

struct Estimates {
    demand: Vec<f64>,
    capacity: Capacity,
}

impl Period {
    fn new(topology: &Topology) -> Self {
        Self { work_ns: vec![0.0; topology.workers()], virtual_span: 0.0, wall_ns: 0.0 }
    }
}

impl Balancer {
    pub fn new(
        map: &TileGeometry,
        workers_per_machine: &[u32],
        owners: &[WorkerId],
        settings: &Settings,
    ) -> Self {
        let (graph, topology) = (TileGraph::new(map), Topology::new(workers_per_machine));
        let yardstick =
            if graph.knowledge == Knowledge::Map { Yardstick::Events } else { Yardstick::TimedLoop };
        Self {
            settings: settings.clone(),
            demand: DemandMeter::new(graph.tiles(), settings.balancer),
            capacity: CapacityMeter::new(&topology, yardstick),
            bytes: vec![0; graph.tiles()],
            period: Period::new(&topology),
            last_estimates: None,
            machine_noise: Noise::default(),
            worker_noise: Noise::default(),
            stage: Stage::first(&graph, &topology, owners, settings),
            graph: Arc::new(graph),
            topology,
        }
    }

    /// Takes a report from every worker, and gives the moves worth making.
    pub fn plan(&mut self, owners: &[WorkerId], loads: &[WorkerLoad]) -> Result<Vec<Move>, NoRoom> {
        for tile in loads.iter().flat_map(|load| &load.tiles) {
            self.bytes[tile.tile as usize] = tile.bytes;
        }
        let mut planned = owners.to_vec();
        if self.settings.balancer != Metric::None && self.measure(loads) {
            planned = self.end_period(planned);
        }
        let equal = Capacity::of_workers(&self.topology, &vec![1.0; self.topology.workers()]);
        let limits = Limits { bytes: &self.bytes, ..Limits::none(&self.topology) };
        let mut draft = Draft::new(&self.graph, &self.topology, planned, &self.graph.sizes, &equal, limits);
        memory::relieve(&mut draft, self.settings.memory)?;

        let changes = owners.iter().zip(&draft.owners).enumerate().filter(|(_, (from, to))| from != to);
        Ok(changes.map(|(tile, (_, &to))| Move { tile: tile as TileId, to }).collect())
    }

    /// Says whether the period is over.
    fn measure(&mut self, loads: &[WorkerLoad]) -> bool {
        let speeds = self.capacity.absorb(&self.topology, loads, &self.settings.tuning);
        for load in loads {
            let worker = load.worker as usize;
            self.period.work_ns[worker] += self.demand.absorb(load, speeds[self.topology.machine_of[worker]]);
            self.period.virtual_span += load.virtual_span as f64 / loads.len() as f64;
            self.period.wall_ns += load.host.wall_ns as f64 / loads.len() as f64;
        }
        let enough = PERIOD_NS * self.capacity.cores_each(&self.topology);
        self.period.virtual_span > 0.0 && self.period.work_ns.iter().any(|&ns| ns >= enough)
    }

    fn end_period(&mut self, owners: Vec<WorkerId>) -> Vec<WorkerId> {
        let (graph, topology, tuning) = (&*self.graph, &self.topology, &self.settings.tuning);
        let period = std::mem::replace(&mut self.period, Period::new(topology));
        let estimates = Arc::new(Estimates {
            demand: self.demand.end_period(period.virtual_span, tuning),
            capacity: self.capacity.end_period(topology, tuning),
        });
        let Some(last) = self.last_estimates.replace(estimates.clone()) else { return owners };
        let [before, mut draft] = [&last, &estimates].map(|estimates| {
            let most_bytes = memory::comfortable(self.settings.memory);
            let limits = Limits { bytes: &self.bytes, most_bytes, ..Limits::none(topology) };
            Draft::new(graph, topology, owners.clone(), &estimates.demand, &estimates.capacity, limits)
        });
        let tolerance =
            |noise: f64| (tuning.least_tolerance + tuning.noise_tolerance * noise).min(tuning.most_tolerance);
        let (machine_times, worker_times) = (draft.machine_times(), draft.worker_times());
        let for_machines = tolerance(self.machine_noise.observe(&before.machine_times(), &machine_times));
        let for_workers = tolerance(self.worker_noise.observe(&before.worker_times(), &worker_times));

        // Moves may take no more time than the overload that they are to mend is costing.
        let slowest = machine_times.iter().copied().fold(0.0, f64::max) / draft.ideal_time();
        let slowest_worker = worker_times.iter().copied().fold(0.0, f64::max) / draft.ideal_time();
        let overload = slowest.max(slowest_worker * (1.0 + tuning.fixed_cost)) - 1.0;
        let share = if matches!(self.stage, Stage::Dealing(_)) { 1.0 } else { overload.max(0.0) };
        let wall_ns = period.wall_ns.max(PERIOD_NS) * self.capacity.cores_each(topology);
        draft.limits.moving_ns.fill(share.min(tuning.moving_share) * wall_ns);

        if self.stage.share_out(&mut draft, slowest - 1.0, for_machines, tuning) {
            workers::even_out(&mut draft, for_workers);
        }
        draft.owners
    }
}

impl Stage {
    fn first(graph: &TileGraph, topology: &Topology, owners: &[WorkerId], settings: &Settings) -> Self {
        let tuning = &settings.tuning;
        if settings.planner == Planner::Walls {
            return Self::Sliding(Ring::new(graph, &Torus::new(graph, topology, Bond::Offset, tuning)));
        }
        let crossings = |owners: &[WorkerId]| {
            let machine = |tile: usize| topology.machine_of[owners[tile] as usize];
            let of_tile = |tile| graph.beside(tile).filter(|&other| machine(other) != machine(tile)).count();
            (0..graph.tiles()).map(of_tile).sum::<usize>()
        };
        let may_deal =
            graph.knowledge == Knowledge::Map && topology.machines.len() >= FEWEST_MACHINES_TO_DEAL;
        match may_deal.then(|| deal(graph, topology, Some(Bond::Offset), tuning)) {
            Some(torus) if 2 * crossings(owners) < crossings(&torus) => Self::Compact(torus),
            _ => Self::Diffusing(Links::between(graph, topology, owners)),
        }
    }

    /// Moves tiles between machines. Says whether they are now settled enough for workers to be evened out.
    fn share_out(&mut self, draft: &mut Draft, overload: f64, tolerance: f64, tuning: &Tuning) -> bool {
        // If no overloaded machine is short of time then the run is waiting for messages, and moves would add some.
        let limit = draft.ideal_time() * (1.0 + tolerance);
        let mut machines = draft.machine_times().into_iter().zip(&draft.capacity.is_saturated);
        let is_held_up = machines.any(|(time, &is_saturated)| time > limit && is_saturated);
        match self {
            Self::Compact(_) | Self::Diffusing(_) | Self::Sliding(_) if !is_held_up => {}
            Self::Compact(_) if overload <= tuning.most_tolerance => {}
            Self::Compact(torus) => {
                *self = Self::Dealing(std::mem::take(torus));
                return self.share_out(draft, overload, tolerance, tuning);
            }
            Self::Dealing(torus) => {
                let before = draft.owners.clone();
                // Every worker gives up a part at once, so that all share the work of moving.
                let most_each = torus.len().div_ceil(DEALING_PERIODS * draft.topology.workers()) + 1;
                let mut quotas = vec![most_each; draft.topology.workers()];
                for (tile, &owner) in torus.iter().enumerate() {
                    let quota = &mut quotas[draft.owner(tile)];
                    if before[tile] != owner && *quota > 0 && draft.may_give(tile, owner as usize) {
                        *quota -= 1;
                        draft.give(tile, owner as usize);
                    }
                }
                // Tiles for which there is no memory stay where they are.
                if draft.owners == *torus || draft.owners == before {
                    *self = Self::Diffusing(Links::between(draft.graph, draft.topology, &draft.owners));
                }
                return false;
            }
            Self::Diffusing(links) => diffusion::spread(draft, links, tolerance, tuning.linking_overload),
            Self::Sliding(ring) => ring.slide_walls(draft),
        }
        true
    }
}
