//! From reports to moves.

use tidewarp_model::{TileGeometry, TileId, WorkerId};

use crate::measure::capacity::CapacityMeter;
use crate::measure::demand::DemandMeter;
use crate::measure::noise::Noise;
use crate::placement::layout::Layout;
use crate::planner::input::PlannerInput;
use crate::planner::memory;
use crate::planner::shift::Shift;
use crate::{Metric, Move, NoRoom, Planner, WorkerLoad};

/// A period lasts until some worker has done this much work that counts. While GVT creeps, as it does during a
/// checkpoint, single reports hold a few bursts and nothing else, and moves would only slow it further.
const PERIOD_NS: u64 = 50_000_000;
/// The processor time that moving a tile takes, at each end.
const MOVE_NS: f64 = 100_000.0;
const MOVE_NS_PER_BYTE: f64 = 2.0;
/// The most that one worker spends on moves, as a part of a period's work. It bounds the dip that they cause.
const MOVING_SHARE: f64 = 0.3;
/// An overload smaller than this is left alone, however steady it seems: chasing it cost more than it gained.
const LEAST_TOLERANCE: f64 = 0.10;
/// The tolerance grows by this multiple of the noise.
const NOISE_TOLERANCE: f64 = 4.0;
/// An overload larger than this is relieved, however noisy they are.
const MOST_TOLERANCE: f64 = 0.25;

/// Turns load reports into moves. Make a new one whenever the workers change.
pub struct Balancer {
    metric: Metric,
    memory_budget: u64,
    layout: Layout,
    planner: Shift,
    demand: DemandMeter,
    capacity: CapacityMeter,
    bytes: Vec<u64>,
    period: Period,
    noise: Noise,
}

/// Sums over the reports since the last plan.
struct Period {
    work_ns: Vec<u64>,
    virtual_span: f64,
    system_ns: f64,
}

impl Period {
    fn new(workers: usize) -> Self {
        Self { work_ns: vec![0; workers], virtual_span: 0.0, system_ns: 0.0 }
    }
}

impl Balancer {
    pub fn new(
        map: TileGeometry,
        workers_per_machine: &[u32],
        metric: Metric,
        planner: Planner,
        memory_budget: u64,
    ) -> Self {
        let tiles = map.tiles();
        let layout = Layout::new(&map, workers_per_machine);
        Self {
            metric,
            memory_budget,
            planner: Shift::new(&layout, planner == Planner::Auto),
            demand: DemandMeter::new(tiles, metric),
            capacity: CapacityMeter::new(&layout.topology),
            bytes: vec![0; tiles],
            period: Period::new(layout.topology.workers()),
            noise: Noise::default(),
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
            // A worker that shares a core takes that much longer over the same work. Short periods suit only
            // the planner that then moves few single tiles, since they cannot repay a move.
            let allows_short_periods = self.planner.minds_crowding;
            let enough = PERIOD_NS as f64
                * if allows_short_periods { self.capacity.cores_each(&self.layout.topology) } else { 1.0 };
            if self.period.virtual_span > 0.0 && self.period.work_ns.iter().any(|&ns| ns as f64 >= enough) {
                self.end_period();
            }
        }
        memory::relieve(&mut self.layout, &self.bytes, self.memory_budget)?;

        let changes = owners.iter().zip(&self.layout.owners).enumerate().filter(|(_, (from, to))| from != to);
        Ok(changes.map(|(tile, (_, &to))| Move { tile: tile as TileId, to }).collect())
    }

    fn measure(&mut self, loads: &[WorkerLoad]) {
        self.capacity.absorb(&self.layout.topology, loads);
        for load in loads {
            let speed = self.capacity.speed(self.layout.topology.machine_of[load.worker as usize]);
            self.period.work_ns[load.worker as usize] += self.demand.absorb(load, speed);
            self.period.virtual_span += load.virtual_span as f64 / loads.len() as f64;
            self.period.system_ns += load.host.system_ns as f64 * speed;
        }
    }

    fn end_period(&mut self) {
        let period = std::mem::replace(&mut self.period, Period::new(self.layout.topology.workers()));
        let demand = self.demand.end_period(period.virtual_span);
        let Some(noise) = self.noise.observe(&self.layout, &demand) else { return };

        // Busy tiles are the ones that move, and they are larger than most.
        let total: f64 = demand.iter().sum();
        let bytes =
            demand.iter().zip(&self.bytes).map(|(demand, &bytes)| demand * bytes as f64).sum::<f64>() / total;
        let move_cost = MOVE_NS + MOVE_NS_PER_BYTE * bytes;
        let period_ns = (total / self.layout.topology.workers() as f64).max(PERIOD_NS as f64);
        let input = PlannerInput {
            demand: &demand,
            rolls_back_often: &self.demand.tiles_that_roll_back_often(),
            capacity: &self.capacity.estimate(&self.layout.topology),
            frame_cost: self.frame_cost(period.system_ns),
            move_cost,
            tolerance: (LEAST_TOLERANCE + NOISE_TOLERANCE * noise).min(MOST_TOLERANCE),
            move_limit: (MOVING_SHARE * period_ns / move_cost).ceil() as usize,
            bytes: &self.bytes,
            byte_limit: memory::comfortable(self.memory_budget),
        };
        self.planner.improve(&input, &mut self.layout);
    }

    /// What a neighbour costs here. Packets differ tenfold in cost between a loopback and a cloud's
    /// network, so the price is taken from the time spent in the operating system.
    fn frame_cost(&self, system_ns: f64) -> f64 {
        // Without a map the real neighbours are unknown, and are often everyone.
        let frames: f64 = if self.layout.grid.is_a_row() {
            self.layout.topology.workers().pow(2) as f64
        } else {
            (0..self.layout.topology.workers()).map(|worker| self.layout.frames(worker)).sum()
        };
        // Never nothing, so that of two equal moves the one that adds no neighbour wins.
        (system_ns / frames.max(1.0)).max(1.0)
    }
}
