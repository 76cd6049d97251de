//! A cost model of a run: a formula for the load, and another for the time that machines take over it.
//!
//! It charges for links between machines, frames, events that cross borders, and moves, and adds noise to what it reports.
//! It has no latency and no queues, and rollback only where a test asks for it.

mod load_pattern;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

pub use load_pattern::LoadPattern;
use tidewarp_balance::{Balancer, Host, HostSample, WorkerLoad, deal};
use tidewarp_model::hash::mix;
use tidewarp_model::{TileGeometry, TileLoad, WorkerId};
use tidewarp_settings::Settings;

const PERIOD_NS: f64 = 150e6;
const TICKS: f64 = 21_600_000.0;
const EVENT_NS: f64 = 300.0;
const MOVE_NS: f64 = 400e3;
const TILE_BYTES: u64 = 50_000;
/// A machine sends each neighbour this many packets in a run, and receives as many.
const STEPS: f64 = 1400.0;
/// What a frame between two workers costs at each end, besides its part of a packet.
const FRAME_NS: f64 = 5e3;
/// The extra cost of a tile for each side that it shares with another worker, and with another machine, as a part
/// of its load.
const CROSSING_WORKERS: f64 = 0.01;
const CROSSING_MACHINES: f64 = 0.06;
/// For restless machines: what any plan stalls the run for, and one that moves every tile, in a small city and a large one.
const STALL_S: f64 = 0.04;
const STALL_OF_ALL_S: f64 = 0.7;
const STALL_OF_ALL_FOR_WORK: f64 = 0.0007;

/// A square city of tiles on some machines.
#[derive(Clone, Copy)]
pub struct CostModel {
    pub side: usize,
    pub load_pattern: LoadPattern,
    /// The useful work of the whole run, on one core of speed 1.
    pub work_s: f64,
    pub machines: usize,
    pub workers_each: usize,
    pub cores_each: usize,
    /// At each end.
    pub packet_ns: f64,
    /// Machines' speeds are spread evenly from 1 down to this.
    pub least_speed: f64,
    /// Whether outside load takes 60% of every tenth worker's core, or of every tenth machine if its workers share
    /// cores, from a third of the way through.
    pub slowed: bool,
    /// A machine that loses half of its cores, and the part of the run from which and until which it does.
    pub stolen: Option<(usize, [f64; 2])>,
    /// Whether machines' speeds come and go as those of 100 virtual machines did, and a plan stalls the run as it did there.
    pub restless: bool,
    /// When the run begins. It decides which restless machines are slow.
    pub clock_s: f64,
    /// Whether workers with time to spare fill it with work that is undone.
    pub wasteful: bool,
    /// Whether the balancer is told that tiles must fetch inputs when they move.
    pub has_inputs: bool,
    /// Each report of a machine's costs, of a worker's and of a tile's is out by up to this part.
    pub noise: f64,
}

#[derive(Default)]
pub struct Outcome {
    pub seconds: f64,
    pub moves: usize,
    /// The most in any one period.
    pub most_moves: usize,
    pub rounds: usize,
    pub plans: usize,
    /// For a machine, averaged over the run.
    pub neighbours: f64,
    pub planning: Duration,
    /// At the end.
    #[allow(dead_code, reason = "the example shares this file, and has no use for them")]
    pub owners: Vec<WorkerId>,
    pub hosts: Vec<Host>,
}

impl Outcome {
    pub fn summary(&self) -> String {
        format!("{:.2} s, {}, {:.1}", self.seconds, self.moves, self.neighbours)
    }
}

pub fn square_map(side: usize) -> TileGeometry {
    let positions = (0..side * side).map(|tile| [(tile % side) as f32, (tile / side) as f32]).collect();
    TileGeometry { sizes: vec![64; side * side], positions: Some(positions), borders: Vec::new() }
}

/// Every pair of touching tiles on a square map.
pub fn sides(side: usize) -> impl Iterator<Item = [usize; 2]> {
    (0..side).flat_map(move |line| {
        (1..side).flat_map(move |step| {
            [[line * side + step - 1, line * side + step], [(step - 1) * side + line, step * side + line]]
        })
    })
}

/// Every pair of machines that own touching tiles on a square map, in both orders.
pub fn links(side: usize, machine_of_tile: impl Fn(usize) -> usize) -> BTreeSet<[usize; 2]> {
    let pairs = sides(side).map(|tiles| tiles.map(&machine_of_tile)).filter(|[one, other]| one != other);
    pairs.flat_map(|[one, other]| [[one, other], [other, one]]).collect()
}

impl CostModel {
    /// The main job on 100 machines of two cores, where packets are dear.
    pub fn cluster() -> Self {
        Self {
            machines: 100,
            workers_each: 6,
            cores_each: 2,
            packet_ns: 100e3,
            work_s: 500.0,
            ..Self::one_host()
        }
    }

    /// The main job with a core for each of 30 workers.
    pub fn one_host() -> Self {
        Self {
            side: 178,
            load_pattern: LoadPattern::Morning,
            work_s: 900.0,
            machines: 2,
            workers_each: 15,
            cores_each: 32,
            packet_ns: 10e3,
            least_speed: 1.0,
            slowed: false,
            stolen: None,
            restless: false,
            clock_s: 0.0,
            wasteful: false,
            has_inputs: false,
            noise: 0.05,
        }
    }

    pub fn run(&self, settings: &Settings) -> Outcome {
        self.run_on(self.new_hosts(), settings)
    }

    pub fn new_hosts(&self) -> Vec<Host> {
        vec![Host { cores: self.cores_each as u32, ..Host::with(self.workers_each as u32) }; self.machines]
    }

    pub fn run_on(&self, hosts: Vec<Host>, settings: &Settings) -> Outcome {
        let none = vec![None; self.side * self.side];
        self.go(deal(&self.map(), None, &hosts, settings, &none, Duration::ZERO), hosts, settings)
    }

    #[allow(dead_code, reason = "the example shares this file, and has no use for it")]
    pub fn run_from(&self, owners: Vec<WorkerId>, settings: &Settings) -> Outcome {
        self.go(owners, self.new_hosts(), settings)
    }

    fn go(&self, mut owners: Vec<WorkerId>, mut hosts: Vec<Host>, settings: &Settings) -> Outcome {
        let mut balancer = Balancer::new(&self.map(), &hosts, &owners, settings);
        if self.has_inputs {
            balancer.expect_fetching();
        }
        let mut moved = vec![0.0; self.workers()];
        let (mut outcome, mut now) = (Outcome::default(), 0.0);

        while now < 1.0 {
            let model = Self { clock_s: self.clock_s + outcome.seconds, ..*self };
            let rates = self.rates(now, &owners);
            let whole_run_ns = model.time_for(now, |worker| rates.workers[worker]);
            let span = (PERIOD_NS / whole_run_ns).min(1.0 - now + 1e-9);
            let wall_ns =
                model.time_for(now, |worker| rates.workers[worker] * span + moved[worker] * MOVE_NS);
            let loads = model.reports(now, span, wall_ns, &owners, &rates);

            let started = Instant::now();
            let moves = balancer
                .plan(&owners, &loads, ((1.0 - now - span) * TICKS) as u64)
                .expect("there is memory enough");
            outcome.planning += started.elapsed();
            moved.fill(0.0);
            for order in &moves {
                moved[std::mem::replace(&mut owners[order.tile as usize], order.to) as usize] += 1.0;
                moved[order.to as usize] += 1.0;
            }
            if self.restless && !moves.is_empty() {
                let whole_s = STALL_OF_ALL_S.max(STALL_OF_ALL_FOR_WORK * self.work_s);
                outcome.seconds += STALL_S + whole_s * moves.len() as f64 / owners.len() as f64;
            }
            outcome.plans += usize::from(!moves.is_empty());
            now += span;
            outcome.seconds += wall_ns / 1e9;
            outcome.moves += moves.len();
            outcome.most_moves = outcome.most_moves.max(moves.len());
            outcome.rounds += 1;
            outcome.neighbours += span * rates.links as f64 / self.machines as f64;
        }
        hosts.iter_mut().zip(balancer.speeds()).for_each(|(host, speed)| host.speed = speed);
        Outcome { owners, hosts, ..outcome }
    }

    /// Restless machines run the real city, whose tiles have 256 LPs.
    fn map(&self) -> TileGeometry {
        let map = square_map(self.side);
        if self.restless { TileGeometry { sizes: vec![256; map.tiles()], ..map } } else { map }
    }

    fn workers(&self) -> usize {
        self.machines * self.workers_each
    }

    fn speed(&self, worker: usize) -> f64 {
        let machine = (worker / self.workers_each) as u64;
        1.0 - (1.0 - self.least_speed) * (mix(machine + 1) % 100) as f64 / 99.0
    }

    /// The part of a core that outside load leaves to a worker.
    fn share(&self, now: f64, worker: usize) -> f64 {
        let victim = if self.workers_each > self.cores_each { worker / self.workers_each } else { worker };
        let share = if self.slowed && now > 1.0 / 3.0 && victim % 10 == 3 { 0.4 } else { 1.0 };
        let is_stolen =
            |(machine, [from, until]): (usize, [f64; 2])| machine == victim && (from..until).contains(&now);
        let share = if self.stolen.is_some_and(is_stolen) { share / 2.0 } else { share };
        if self.restless { share * self.left_by_the_host(victim as u64) } else { share }
    }

    /// One machine in twenty loses 45% of its cores for 20 s. All lose something that changes every 5 s, and more that changes
    /// every 0.4 s.
    fn left_by_the_host(&self, machine: u64) -> f64 {
        let draw = |spell_s: f64| {
            let spell = (self.clock_s / spell_s + (mix(machine) % 100) as f64 / 100.0) as u64;
            (mix(mix(spell ^ spell_s.to_bits()) ^ machine) % 1000) as f64 / 1000.0
        };
        (if draw(20.0) < 0.05 { 0.55 } else { 1.0 }) * (1.0 - 0.2 * draw(5.0)) * (1.0 - 0.35 * draw(0.4))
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
        let tiles: Vec<f64> =
            self.load_pattern.load(self.side, now).iter().map(|part| part * self.work_s * 1e9).collect();
        let machine = |tile: usize| owners[tile] as usize / self.workers_each;
        let mut workers = vec![0.0; self.workers()];
        tiles.iter().zip(owners).for_each(|(tile, &owner)| workers[owner as usize] += tile);
        for pair in sides(self.side).filter(|&[one, other]| owners[one] != owners[other]) {
            let crossing =
                if machine(pair[0]) == machine(pair[1]) { CROSSING_WORKERS } else { CROSSING_MACHINES };
            pair.iter().for_each(|&tile| workers[owners[tile] as usize] += tiles[tile] * crossing);
        }
        for [worker, _] in links(self.side, |tile| owners[tile] as usize) {
            workers[worker] += 2.0 * STEPS * FRAME_NS;
        }
        let links = links(self.side, machine);
        for [machine, _] in &links {
            let each = 2.0 * STEPS * self.packet_ns / self.workers_each as f64;
            workers[machine * self.workers_each..][..self.workers_each]
                .iter_mut()
                .for_each(|rate| *rate += each);
        }
        Rates { tiles, workers, links: links.len() }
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
        let needed_ns = |worker: usize| rates.workers[worker] * span / self.speed(worker);
        let cpu_ns =
            |worker: usize| if self.wasteful { wall_ns * self.share(now, worker) } else { needed_ns(worker) };

        let report = |worker: usize| {
            let first = worker - worker % self.workers_each;
            let ours: f64 = (first..first + self.workers_each).map(cpu_ns).sum();
            let (cores, share) = (self.cores_each as f64, self.share(now, worker));
            let host = HostSample {
                wall_ns: wall_ns as u64,
                cpu_ns: cpu_ns(worker) as u64,
                busy_ns: (cpu_ns(worker) / share) as u64,
                machine_idle_ns: if share < 1.0 { 0 } else { (cores * wall_ns - ours) as u64 },
                cores: self.cores_each as u32,
                speed: (self.speed(worker) * jitter(!worker)) as f32,
            };
            let virtual_span = (span * TICKS) as u64;
            WorkerLoad { worker: worker as WorkerId, virtual_span, host, tiles: Vec::new() }
        };
        let mut loads: Vec<WorkerLoad> = (0..self.workers()).map(report).collect();
        for (tile, &owner) in owners.iter().enumerate() {
            let owner = owner as usize;
            let events = rates.tiles[tile] * span / EVENT_NS * jitter((tile + 1) << 32);
            let timing = jitter(owner) * jitter((owner / self.workers_each + 1) << 16);
            let committed_ns = events * EVENT_NS / self.speed(owner) * timing;
            loads[owner].tiles.push(TileLoad {
                tile: tile as u32,
                committed_ns: committed_ns as u64,
                executed_ns: (committed_ns * cpu_ns(owner) / needed_ns(owner)) as u64,
                committed_events: events as u64,
                executed_events: (events * cpu_ns(owner) / needed_ns(owner)) as u64,
                bytes: TILE_BYTES,
            });
        }
        loads
    }
}

/// The work of a whole run, in nanoseconds at speed 1, if it all were like this moment.
struct Rates {
    tiles: Vec<f64>,
    /// With their crossings, and their part of their machine's packets.
    workers: Vec<f64>,
    links: usize,
}
