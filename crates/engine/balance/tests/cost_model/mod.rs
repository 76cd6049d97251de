//! A cost model of a run: a formula for the load, and another for the time that machines take over it.
//!
//! It charges for packets, crossings and moves, and adds noise to what it reports. It has no queues, and
//! rollback only where a test asks for it.

mod load_pattern;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

pub use load_pattern::LoadPattern;
use tidewarp_balance::{Balancer, HostSample, Metric, Placement, Planner, WorkerLoad, place};
use tidewarp_model::hash::mix;
use tidewarp_model::{TileGeometry, TileLoad, WorkerId};

const PERIOD_NS: f64 = 150e6;
const EVENT_NS: f64 = 300.0;
const MOVE_NS: f64 = 150e3;
/// A worker sends each neighbour this many frames in a run.
const STEPS: f64 = 1400.0;
const LOCAL_FRAME_NS: f64 = 20e3;
/// The extra cost of a tile for each side that it shares with another worker, as a part of its load.
const CROSSING: f64 = 0.01;

/// A square city of tiles on some machines.
#[derive(Clone)]
pub struct CostModel {
    pub side: usize,
    pub load_pattern: LoadPattern,
    /// The useful work of the whole run, on one core of speed 1.
    pub work_s: f64,
    pub machines: usize,
    pub workers_each: usize,
    pub cores_each: usize,
    pub remote_frame_ns: f64,
    /// Machines' speeds are spread evenly from 1 down to this.
    pub least_speed: f64,
    /// Whether outside load takes half of every tenth worker's core, or of every tenth machine if its
    /// workers share cores, from a third of the way through.
    pub slowed: bool,
    /// Whether workers with time to spare fill it with work that is undone.
    pub wasteful: bool,
    /// Each report of a worker's costs is out by up to this part.
    pub noise: f64,
}

#[derive(Debug, Default)]
pub struct Outcome {
    pub seconds: f64,
    pub moves: usize,
    pub rounds: usize,
    /// For a worker, averaged over the run.
    pub remote_neighbours: f64,
    pub planning: Duration,
}

pub fn square_map(side: usize) -> TileGeometry {
    let positions = (0..side * side).map(|tile| [(tile % side) as f32, (tile / side) as f32]).collect();
    TileGeometry { sizes: vec![64; side * side], borders: Vec::new(), positions: Some(positions) }
}

/// Every pair of touching tiles on a square map.
pub fn sides(side: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..side).flat_map(move |line| {
        (1..side).flat_map(move |step| {
            [(line * side + step - 1, line * side + step), ((step - 1) * side + line, step * side + line)]
        })
    })
}

/// Every pair of workers that own touching tiles on a square map, in both orders.
pub fn neighbours(side: usize, owners: &[WorkerId]) -> BTreeSet<(usize, usize)> {
    let pairs = sides(side).map(|(one, other)| (owners[one] as usize, owners[other] as usize));
    pairs.filter(|(one, other)| one != other).flat_map(|(one, other)| [(one, other), (other, one)]).collect()
}

impl CostModel {
    /// The main job on 100 machines of two cores, where packets are dear.
    pub fn cluster() -> Self {
        Self { machines: 100, workers_each: 6, cores_each: 2, remote_frame_ns: 170e3, ..Self::one_host() }
    }

    /// The main job with a core for each of 30 workers.
    pub fn one_host() -> Self {
        Self {
            side: 177,
            load_pattern: LoadPattern::Morning,
            work_s: 900.0,
            machines: 2,
            workers_each: 15,
            cores_each: 32,
            remote_frame_ns: LOCAL_FRAME_NS,
            least_speed: 1.0,
            slowed: false,
            wasteful: false,
            noise: 0.05,
        }
    }

    pub fn run(&self, placement: Placement, metric: Metric, planner: Planner) -> Outcome {
        let topology = vec![self.workers_each as u32; self.machines];
        let map = square_map(self.side);
        let mut owners = place(&map, &topology, placement);
        let mut balancer = Balancer::new(map, &topology, metric, planner, u64::MAX);
        let mut moved = vec![0.0; self.workers()];
        let (mut outcome, mut now) = (Outcome::default(), 0.0);

        while now < 1.0 {
            let rates = self.rates(now, &owners);
            let whole_run_ns = self.time_for(now, |worker| rates.useful[worker] + rates.frames[worker]);
            let span = (PERIOD_NS / whole_run_ns).min(0.02).min(1.0 - now + 1e-9);
            let needed = |worker: usize| {
                (rates.useful[worker] + rates.frames[worker]) * span + moved[worker] * MOVE_NS
            };
            let wall_ns = self.time_for(now, needed);
            let loads = self.reports(now, span, wall_ns, &owners, &rates);

            let started = Instant::now();
            let moves = balancer.plan(&owners, &loads).expect("the budget is unlimited");
            outcome.planning += started.elapsed();
            moved.fill(0.0);
            for order in &moves {
                moved[std::mem::replace(&mut owners[order.tile as usize], order.to) as usize] += 1.0;
                moved[order.to as usize] += 1.0;
            }
            now += span;
            outcome.seconds += wall_ns / 1e9;
            outcome.moves += moves.len();
            outcome.rounds += 1;
            outcome.remote_neighbours += span * rates.remote_pairs as f64 / self.workers() as f64;
        }
        outcome
    }

    fn workers(&self) -> usize {
        self.machines * self.workers_each
    }

    fn speed(&self, worker: usize) -> f64 {
        1.0 - (1.0 - self.least_speed) * (worker / self.workers_each * 37 % 100) as f64 / 99.0
    }

    /// The part of a core that outside load leaves to a worker.
    fn share(&self, now: f64, worker: usize) -> f64 {
        let victim = if self.workers_each > self.cores_each { worker / self.workers_each } else { worker };
        if self.slowed && now > 1.0 / 3.0 && victim % 10 == 3 { 0.5 } else { 1.0 }
    }

    /// The wall time that the slowest worker or machine needs for this work.
    fn time_for(&self, now: f64, work_ns: impl Fn(usize) -> f64) -> f64 {
        let alone: Vec<f64> = (0..self.workers())
            .map(|worker| work_ns(worker) / self.speed(worker) / self.share(now, worker))
            .collect();
        let together =
            alone.chunks(self.workers_each).map(|own| own.iter().sum::<f64>() / self.cores_each as f64);
        together.chain(alone.iter().copied()).fold(0.0, f64::max)
    }

    fn rates(&self, now: f64, owners: &[WorkerId]) -> Rates {
        let plain = self.load_pattern.load(self.side, now);
        let mut tiles = plain.clone();
        for (one, other) in sides(self.side).filter(|&(one, other)| owners[one] != owners[other]) {
            tiles[one] += plain[one] * CROSSING;
            tiles[other] += plain[other] * CROSSING;
        }
        let zeros = vec![0.0; self.workers()];
        let mut rates = Rates { tiles, useful: zeros.clone(), frames: zeros, remote_pairs: 0 };
        for (tile, &owner) in rates.tiles.iter_mut().zip(owners) {
            *tile *= self.work_s * 1e9;
            rates.useful[owner as usize] += *tile;
        }
        for (one, other) in neighbours(self.side, owners) {
            let remote = one / self.workers_each != other / self.workers_each;
            rates.frames[one] += STEPS * if remote { self.remote_frame_ns } else { LOCAL_FRAME_NS };
            rates.remote_pairs += usize::from(remote);
        }
        rates
    }

    fn reports(
        &self,
        now: f64,
        span: f64,
        wall_ns: f64,
        owners: &[WorkerId],
        rates: &Rates,
    ) -> Vec<WorkerLoad> {
        let jitter = |name: usize| {
            1.0 + self.noise * (mix(mix(now.to_bits()) ^ name as u64) as i64 as f64 / i64::MAX as f64)
        };
        let needed_ns =
            |worker: usize| (rates.useful[worker] + rates.frames[worker]) * span / self.speed(worker);
        let cpu_ns =
            |worker: usize| if self.wasteful { wall_ns * self.share(now, worker) } else { needed_ns(worker) };

        let report = |worker: usize| {
            let first = worker - worker % self.workers_each;
            let ours: f64 = (first..first + self.workers_each).map(cpu_ns).sum();
            let (cores, share) = (self.cores_each as f64, self.share(now, worker));
            let crowding = (self.workers_each as f64 / cores * ours / (cores * share * wall_ns)).max(1.0);
            let host = HostSample {
                wall_ns: wall_ns as u64,
                cpu_ns: cpu_ns(worker) as u64,
                system_ns: (rates.frames[worker] * span / self.speed(worker)) as u64,
                run_queue_ns: (cpu_ns(worker) * crowding / share).min(wall_ns) as u64
                    - cpu_ns(worker).min(wall_ns) as u64,
                machine_idle_ns: if share < 1.0 { 0 } else { (cores * wall_ns - ours) as u64 },
                cores: self.cores_each as u32,
                speed: (self.speed(worker) * jitter(!worker)) as f32,
            };
            WorkerLoad {
                worker: worker as WorkerId,
                virtual_span: (span * 21_600_000.0) as u64,
                host,
                tiles: Vec::new(),
            }
        };
        let mut loads: Vec<WorkerLoad> = (0..self.workers()).map(report).collect();
        for (tile, &owner) in owners.iter().enumerate() {
            let owner = owner as usize;
            let events = rates.tiles[tile] * span / EVENT_NS * jitter((tile + 1) << 16);
            let committed_ns = events * EVENT_NS / self.speed(owner) * jitter(owner);
            loads[owner].tiles.push(TileLoad {
                tile: tile as u32,
                committed_ns: committed_ns as u64,
                executed_ns: (committed_ns * cpu_ns(owner) / needed_ns(owner)) as u64,
                committed_events: events as u64,
                executed_events: (events * cpu_ns(owner) / needed_ns(owner)) as u64,
                ..TileLoad::default()
            });
        }
        loads
    }
}

/// The work of a whole run, in nanoseconds at speed 1, if it all were like this moment.
struct Rates {
    tiles: Vec<f64>,
    useful: Vec<f64>,
    frames: Vec<f64>,
    remote_pairs: usize,
}
