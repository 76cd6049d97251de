//! From reports to moves.

use tidewarp_model::TileId;

use crate::capacity::CapacityMeter;
use crate::demand::DemandMeter;
use crate::layout::Layout;
use crate::median::median;
use crate::problem::Problem;
use crate::recut::Recut;
use crate::shift::Shift;
use crate::{Map, Metric, Move, NoRoom, Planner, WorkerId, WorkerLoad, memory};

/// The processor time that moving a tile takes, at each end.
const MOVE_NS: f64 = 150_000.0;
/// The most tiles that one worker sends and receives in a period, which bounds the dip that moves cause.
const MOVE_LIMIT: usize = 128;
/// An overload smaller than this is left alone, however steady the measurements.
const LEAST_TOLERANCE: f64 = 0.03;
/// An overload larger than this is relieved, however noisy they are.
const MOST_TOLERANCE: f64 = 0.25;

/// Turns load reports into moves. Make a new one whenever the workers change.
pub struct Balancer {
    metric: Metric,
    memory_budget: u64,
    layout: Layout,
    method: Method,
    demand: DemandMeter,
    capacity: CapacityMeter,
    bytes: Vec<u64>,
    /// How much a typical worker's demand changes from one report to the next, as a part of it.
    noise: Option<f64>,
}

enum Method {
    Shift(Shift),
    Recut(Recut),
}

impl Balancer {
    pub fn new(
        map: Map,
        workers_per_machine: &[u32],
        metric: Metric,
        planner: Planner,
        memory_budget: u64,
    ) -> Self {
        let tiles = map.tiles as usize;
        let layout = Layout::new(&map, workers_per_machine);
        let method = match planner {
            Planner::Shift => Method::Shift(Shift::new(&layout)),
            Planner::Recut => Method::Recut(Recut::new(&layout)),
        };
        Self {
            metric,
            memory_budget,
            method,
            demand: DemandMeter::new(tiles, metric),
            capacity: CapacityMeter::new(&layout.crew),
            bytes: vec![0; tiles],
            noise: None,
            layout,
        }
    }

    /// Takes a report from every worker, and gives the moves worth making.
    pub fn plan(&mut self, owners: &[WorkerId], loads: &[WorkerLoad]) -> Result<Vec<Move>, NoRoom> {
        self.layout.adopt(owners);
        for tile in loads.iter().flat_map(|load| &load.tiles) {
            self.bytes[tile.tile as usize] = tile.bytes;
        }
        if self.metric != Metric::None {
            self.measure(loads);
            self.improve(loads);
        }
        memory::relieve(&mut self.layout, &self.bytes, self.memory_budget)?;

        let changes = owners.iter().zip(&self.layout.owners).enumerate().filter(|(_, (from, to))| from != to);
        Ok(changes.map(|(tile, (_, &to))| Move { tile: tile as TileId, to }).collect())
    }

    fn speed_of(&self, load: &WorkerLoad) -> f64 {
        self.capacity.speed(self.layout.crew.machine_of[load.worker as usize])
    }

    fn measure(&mut self, loads: &[WorkerLoad]) {
        self.capacity.absorb(&self.layout.crew, loads);
        let surprises: Vec<f64> =
            loads.iter().filter_map(|load| self.demand.absorb(load, self.speed_of(load))).collect();
        // Medians, since neither a rise that everyone shares nor a hot spot on a few is noise.
        let Some(common) = median(surprises.clone()).filter(|&common| common > 0.0) else { return };
        let deviations: Vec<f64> = surprises.iter().map(|surprise| (surprise / common - 1.0).abs()).collect();
        if let Some(latest) = median(deviations) {
            self.noise = Some(self.noise.map_or(latest, |noise| 0.7 * noise + 0.3 * latest));
        }
    }

    fn improve(&mut self, loads: &[WorkerLoad]) {
        let virtual_span =
            loads.iter().map(|load| load.virtual_span as f64).sum::<f64>() / loads.len() as f64;
        let Some(noise) = self.noise.filter(|_| virtual_span > 0.0) else { return };
        let problem = Problem {
            demand: &self.demand.over(virtual_span),
            capacity: &self.capacity.estimate(&self.layout.crew),
            frame_cost: self.frame_cost(loads),
            move_cost: MOVE_NS,
            tolerance: (LEAST_TOLERANCE + 4.0 * noise).min(MOST_TOLERANCE),
            move_limit: MOVE_LIMIT,
            bytes: &self.bytes,
            byte_limit: memory::comfortable(self.memory_budget),
        };
        match &mut self.method {
            Method::Shift(shift) => shift.improve(&problem, &mut self.layout),
            Method::Recut(recut) => recut.improve(&problem, &mut self.layout),
        }
    }

    /// What a neighbour costs here. Packets differ tenfold in cost between a loopback and a cloud's
    /// network, so the price is taken from the time spent in the operating system.
    fn frame_cost(&self, loads: &[WorkerLoad]) -> f64 {
        // Without a map the real neighbours are unknown, and are often everyone.
        let frames: f64 = if self.layout.lattice.is_a_row() {
            self.layout.crew.workers().pow(2) as f64
        } else {
            (0..self.layout.crew.workers()).map(|worker| self.layout.frames(worker)).sum()
        };
        let system_ns: f64 = loads.iter().map(|load| load.host.system_ns as f64 * self.speed_of(load)).sum();
        // Never nothing, so that of two equal moves the one that adds no neighbour wins.
        (system_ns / frames.max(1.0)).max(1.0)
    }
}
