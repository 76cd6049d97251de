//! From reports to moves.

use std::sync::Arc;

use tidewarp_model::{TileGeometry, TileId, Time, WorkerId};
use tidewarp_settings::Settings;

use crate::measure::capacity::{Capacity, CapacityMeter, SpeedTest};
use crate::measure::demand::DemandMeter;
use crate::measure::noise::Noise;
use crate::measure::scale::Scale;
use crate::measure::speeds::Speeds;
use crate::placement::graph::{Knowledge, TileGraph};
use crate::placement::topology::Topology;
use crate::planner::draft::{Draft, Limits};
use crate::planner::grid::{GridPlanner, IDLENESS_BORNE, Outlook, bearing};
use crate::planner::links::Links;
use crate::planner::{diffusion, memory, workers};
use crate::{Host, Metric, Move, NoRoom, Placement, Speed, WorkerLoad};

/// A period lasts until some worker has done this much work that counts, or less if workers share cores. While
/// GVT creeps, single reports hold a few bursts and nothing else, and moves would only slow it further.
const PERIOD_NS: f64 = 50e6;
/// Diffusion leaves an overload alone if it is under the least tolerance plus a multiple of the noise, but never one that
/// is over the greatest.
const LEAST_TOLERANCE: f64 = 0.05;
const TOLERANCE_FOR_NOISE: f64 = 4.0;
const GREATEST_TOLERANCE: f64 = 0.25;
/// On a lattice, what is uneven between workers soon passes, and a busy tile takes milliseconds to move.
const LEAST_TOLERANCE_ON_A_LATTICE: f64 = 0.25;
/// Workers in a torus have four neighbours, and any move gives them more. That costs more than it saves, unless a worker is
/// this far over. `journal/jumping-spots.md` has the figures.
const LEAST_TOLERANCE_IN_A_TORUS: f64 = 0.6;
/// The most that a worker spends on diffusion's moves, as a part of its time. It bounds the dip that they cause.
const MOVING_SHARE: f64 = 0.3;
/// A smoothed estimate is out by about this many times its usual change in a period.
const ERROR_FOR_NOISE: f64 = 2.0;

/// Turns load reports into moves. Make a new one whenever the workers change.
#[derive(Clone)]
pub struct Balancer {
    settings: Settings,
    scale: Option<Scale>,
    graph: Arc<TileGraph>,
    topology: Topology,
    demand: DemandMeter,
    capacity: CapacityMeter,
    speeds: Speeds,
    bytes: Vec<u64>,
    period: Period,
    last_estimates: Option<Arc<Estimates>>,
    machine_noise: Noise,
    worker_noise: Noise,
    planner: Planner,
}

/// How load is shared between machines.
#[derive(Clone)]
enum Planner {
    Grid(GridPlanner),
    Diffusion(Links),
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
    pub fn new(map: &TileGeometry, hosts: &[Host], owners: &[WorkerId], settings: &Settings) -> Self {
        let (graph, topology) = (TileGraph::new(map), Topology::of(hosts));
        let speed_test = if graph.has_map() { SpeedTest::Events } else { SpeedTest::TimedLoop };
        let diffusion = || Planner::Diffusion(Links::allowed(&graph, &topology, owners));
        let grid = GridPlanner::new(&graph, &topology, settings.cell);
        let scale = grid.as_ref().map(|it| it.scale);
        Self {
            settings: settings.clone(),
            scale,
            demand: DemandMeter::new(graph.tiles(), settings.balancer),
            capacity: CapacityMeter::new(&topology, speed_test, scale),
            speeds: Speeds::new(hosts),
            bytes: vec![0; graph.tiles()],
            period: Period::new(&topology),
            last_estimates: None,
            machine_noise: Noise::default(),
            worker_noise: Noise::default(),
            planner: grid.map_or_else(diffusion, |it| Planner::Grid(it.starting_from(&graph, owners))),
            graph: Arc::new(graph),
            topology,
        }
    }

    /// For a run whose tiles must fetch their inputs wherever they move.
    pub fn expect_fetching(&mut self) {
        if let Planner::Grid(planner) = &mut self.planner {
            planner.expect_fetching();
        }
    }

    /// Takes a report from every worker, in order, and the virtual time that is left. Gives the moves worth making.
    pub fn plan(
        &mut self,
        owners: &[WorkerId],
        loads: &[WorkerLoad],
        left: Time,
    ) -> Result<Vec<Move>, NoRoom> {
        for tile in loads.iter().flat_map(|load| &load.tiles) {
            self.bytes[tile.tile as usize] = tile.bytes;
        }
        let mut planned = owners.to_vec();
        if self.settings.balancer != Metric::None && self.measure(loads) {
            planned = self.end_period(planned, left);
        }
        let equal = Capacity::of_workers(&self.topology, &vec![1.0; self.topology.workers()]);
        let limits = Limits { bytes: &self.bytes, ..Limits::none(&self.topology) };
        let mut draft = Draft::new(&self.graph, &self.topology, planned, &self.graph.sizes, &equal, limits);
        memory::relieve(&mut draft, self.settings.memory)?;

        let changes = owners.iter().zip(&draft.owners).enumerate().filter(|(_, (from, to))| from != to);
        Ok(changes.map(|(tile, (_, &to))| Move { tile: tile as TileId, to }).collect())
    }

    /// Of the machines that have workers, to be remembered.
    pub fn speeds(&self) -> impl Iterator<Item = Speed> {
        self.speeds.speeds()
    }

    /// Says whether the period is over.
    fn measure(&mut self, loads: &[WorkerLoad]) -> bool {
        let speeds = self.capacity.absorb(&self.topology, loads);
        for load in loads {
            let worker = load.worker as usize;
            self.period.work_ns[worker] += self.demand.absorb(load, speeds[self.topology.machine_of[worker]]);
            self.period.virtual_span += load.virtual_span as f64 / loads.len() as f64;
            self.period.wall_ns += load.host.wall_ns as f64 / loads.len() as f64;
        }
        let enough =
            PERIOD_NS * self.scale.map_or(1.0, Scale::period) * self.capacity.cores_each(&self.topology);
        self.period.virtual_span > 0.0 && self.period.work_ns.iter().any(|&ns| ns >= enough)
    }

    fn end_period(&mut self, owners: Vec<WorkerId>, left: Time) -> Vec<WorkerId> {
        let (graph, topology) = (&*self.graph, &self.topology);
        let period = std::mem::replace(&mut self.period, Period::new(topology));
        let (demand, mut capacity) =
            (self.demand.end_period(period.virtual_span), self.capacity.end_period(topology));
        let mut recent = capacity.machines.clone();
        let mut has_tiles = vec![false; recent.len()];
        owners.iter().for_each(|&owner| has_tiles[topology.machine_of[owner as usize]] = true);
        self.speeds.temper(&mut recent, &has_tiles);
        // Machines that are mostly idle show little but how long they take to wake.
        self.speeds.learn(&recent, bearing(capacity.busiest + IDLENESS_BORNE) * period.wall_ns / 1e9);
        if matches!(self.planner, Planner::Grid(_)) {
            capacity.rescale(topology, self.speeds.steady(&recent));
        }
        let estimates = Arc::new(Estimates { demand, capacity });
        let Some(last) = self.last_estimates.replace(estimates.clone()) else { return owners };
        let [before, mut draft] = [&last, &estimates].map(|estimates| {
            let most_bytes = memory::comfortable(self.settings.memory);
            let limits = Limits { bytes: &self.bytes, most_bytes, ..Limits::none(topology) };
            Draft::new(graph, topology, owners.clone(), &estimates.demand, &estimates.capacity, limits)
        });
        let machine_noise = self.machine_noise.observe(&before.machine_times(), &draft.machine_times());
        let period_ns = period.wall_ns.max(PERIOD_NS);
        match &mut self.planner {
            Planner::Grid(planner) => {
                let left_ns = period_ns * left as f64 / period.virtual_span;
                let outlook = Outlook {
                    period_ns,
                    ticks: period.virtual_span,
                    left_ns,
                    error: ERROR_FOR_NOISE * machine_noise,
                };
                let plan = planner.plan(&before, &draft, outlook);
                plan.inspect(|_| self.speeds.accept_changes(&recent)).unwrap_or(owners)
            }
            Planner::Diffusion(links) => {
                let worker_noise = self.worker_noise.observe(&before.worker_times(), &draft.worker_times());
                let time_each_ns = period_ns * self.capacity.cores_each(topology);
                let least = match (graph.knowledge, self.settings.placement) {
                    (Knowledge::Lattice, Placement::Compact) => LEAST_TOLERANCE_ON_A_LATTICE,
                    (Knowledge::Lattice, _) => LEAST_TOLERANCE_IN_A_TORUS,
                    _ => 0.0,
                };
                diffuse(&mut draft, links, [machine_noise, worker_noise], least, time_each_ns);
                draft.owners
            }
        }
    }
}

/// Evens out the machines, and then the workers of each.
fn diffuse(
    draft: &mut Draft,
    links: &mut Links,
    noises: [f64; 2],
    least_for_workers: f64,
    time_each_ns: f64,
) {
    let [for_machines, for_workers] =
        noises.map(|noise| (LEAST_TOLERANCE + TOLERANCE_FOR_NOISE * noise).min(GREATEST_TOLERANCE));
    // Moves may take no more time than the overload that they are to mend is costing.
    let worker_times = draft.worker_times().into_iter().map(|time| time * (1.0 + draft.capacity.fixed_cost));
    let slowest = draft.machine_times().into_iter().chain(worker_times).fold(0.0, f64::max);
    let overload = slowest / draft.ideal_time() - 1.0;
    draft.limits.moving_ns.fill(overload.clamp(0.0, MOVING_SHARE) * time_each_ns);

    // If no overloaded machine is short of time then the run is waiting for messages, and moves would add some.
    let limit = draft.ideal_time() * (1.0 + for_machines);
    let mut machines = draft.machine_times().into_iter().zip(&draft.capacity.is_saturated);
    if machines.any(|(time, &is_saturated)| time > limit && is_saturated) {
        diffusion::spread(draft, links, for_machines, diffusion::LINKING_OVERLOAD);
    }
    workers::even_out(draft, for_workers.max(least_for_workers));
}
