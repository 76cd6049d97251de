//! How much work each worker and machine could do, were it never short of work.
//!
//! It is the work that was done over the time that it took. Waiting is no part of that time, and work that was later undone
//! is part of that work, so neither lowers a capacity. Whatever else takes a core while it is wanted does.

use crate::measure::TIMING_MEMORY;
use crate::measure::median::{Recent, median};
use crate::measure::ratio::Ratio;
use crate::measure::scale::{FIXED_COST, LEAST_FIXED_COST, Scale};
use crate::placement::topology::Topology;
use crate::{HostSample, WorkerLoad};

/// Nobody is written off, or it would get no work by which to show that it has recovered.
const LEAST_SHARE: f64 = 0.05;
/// A worker's share of its core is the median of this many reports, since saving takes cores in bursts.
const WORKER_REPORTS: usize = 9;
/// A worker that is busy for less of the time than this shows only how long it takes to wake.
const TELLING_LOAD: f64 = 0.25;
/// How far above an equal part of a shared machine one worker can go, by running while the others wait.
const BORROWING: f64 = 3.0;
/// A machine that is busy for this part of the time may be what the run waits for.
const SATURATION: f64 = 0.85;
/// A tile whose events take this many times as long as its machine's median tile's has dearer ones, such as searches for a
/// way round a jam. It says nothing of the machine's speed.
const DEAR_FOR_USUAL: f64 = 2.0;

/// Capacities, in cores of the usual speed.
pub struct Capacity {
    pub workers: Vec<f64>,
    pub machines: Vec<f64>,
    /// What the machines can do just now, whatever they are thought to be worth. Moves go at that pace.
    pub measured: Vec<f64>,
    /// The demand that a machine must meet besides its tiles', as a part of the mean machine's.
    pub fixed_cost: f64,
    /// For each machine, whether it has hardly any time to spare. One with a core for each worker always counts.
    pub is_saturated: Vec<bool>,
    /// The share of the time for which the busiest machine has lately had work.
    pub busiest: f64,
}

impl Capacity {
    pub fn of_workers(topology: &Topology, workers: &[f64]) -> Self {
        Self {
            workers: workers.to_vec(),
            machines: topology.by_machine(workers),
            measured: topology.by_machine(workers),
            fixed_cost: 0.0,
            is_saturated: vec![true; topology.machines.len()],
            busiest: 1.0,
        }
    }

    /// Gives the machines other capacities, and their workers the same parts of those.
    pub fn rescale(&mut self, topology: &Topology, machines: Vec<f64>) {
        for (capacity, &machine) in self.workers.iter_mut().zip(&topology.machine_of) {
            *capacity *= machines[machine] / self.machines[machine];
        }
        self.machines = machines;
    }
}

/// How the speeds of machines are compared.
#[derive(Clone, Copy)]
pub enum SpeedTest {
    /// By the time of an event. It is the truer, since it meets the same caches and memory, but it needs every
    /// machine to have much the same mix of events.
    Events,
    TimedLoop,
}

#[derive(Clone)]
pub struct CapacityMeter {
    speed_test: SpeedTest,
    /// `None` unless the machines can form a grid.
    scale: Option<Scale>,
    /// For each worker, the part of a core that it gets when it wants one.
    shares: Vec<Recent>,
    machines: Vec<Machine>,
}

#[derive(Clone, Default)]
struct Machine {
    cores: f64,
    /// Over the median of all machines.
    speed: Ratio,
    /// What its events would have taken at the usual speed, and the fixed cost, over its workers' processor time.
    efficiency: Ratio,
    /// That processor time, over the time for which they wanted cores.
    share: Ratio,
    /// That time, over all the time of its cores; or its busiest worker's, over that of one core.
    load: Ratio,
}

impl CapacityMeter {
    pub fn new(topology: &Topology, speed_test: SpeedTest, scale: Option<Scale>) -> Self {
        Self {
            speed_test,
            scale,
            shares: vec![Recent::default(); topology.workers()],
            machines: vec![Machine::default(); topology.machines.len()],
        }
    }

    /// Takes a report from every worker, in order. Gives each machine's speed during them, over the median of all.
    pub fn absorb(&mut self, topology: &Topology, loads: &[WorkerLoad]) -> Vec<f64> {
        for (shares, load) in self.shares.iter_mut().zip(loads).filter(|(_, load)| load.host.wall_ns > 0) {
            shares.add(share_of_a_core(&load.host), WORKER_REPORTS);
        }
        let by_machine =
            || topology.machines.iter().map(|workers| loads.get(workers.clone()).unwrap_or_default());
        let speeds: Vec<_> = by_machine().map(|loads| self.speed_of(loads)).collect();
        let usual_speed = median(speeds.iter().flatten().copied().collect()).unwrap_or(1.0);
        let usual_share = self.usual(|machine| machine.share);
        // A report counts for as much as was done in it.
        let weight =
            loads.iter().flat_map(|load| &load.tiles).map(|tile| tile.committed_events as f64).sum::<f64>();
        let executed_ns =
            loads.iter().flat_map(|load| &load.tiles).map(|tile| tile.executed_ns as f64).sum::<f64>();
        // Most of the fixed cost is the system's and the agent's. To credit workers with more than they spent would flatter a machine
        // that has few tiles, and so win it back some that it cannot bear. But diffusion never empties a machine, and would keep shedding.
        let least = if self.scale.is_some() { LEAST_FIXED_COST } else { FIXED_COST };
        let besides_ns = loads.iter().map(|load| load.host.cpu_ns as f64).sum::<f64>() - executed_ns;
        let fixed_ns =
            besides_ns.clamp(least * executed_ns, FIXED_COST * executed_ns) / self.machines.len() as f64;
        let note = |((machine, loads), speed): ((&mut Machine, &[WorkerLoad]), Option<f64>)| {
            let speed = speed.map_or(machine.speed(), |speed| speed / usual_speed);
            machine.speed.add(speed * weight, weight);
            machine.absorb(loads, speed, fixed_ns, usual_share);
            speed
        };
        self.machines.iter_mut().zip(by_machine()).zip(speeds).map(note).collect()
    }

    /// The part of a core that there is for each worker. It is 1 if there are enough, or nothing is known.
    pub fn cores_each(&self, topology: &Topology) -> f64 {
        let cores: f64 = self.machines.iter().map(|machine| machine.cores).sum();
        if cores == 0.0 { 1.0 } else { (cores / topology.workers() as f64).min(1.0) }
    }

    /// Gives the capacities, and lets the past fade.
    pub fn end_period(&mut self, topology: &Topology) -> Capacity {
        let mut capacity = Capacity {
            workers: Vec::new(),
            machines: Vec::new(),
            measured: Vec::new(),
            fixed_cost: self.scale.map_or(FIXED_COST, Scale::fixed_cost),
            is_saturated: Vec::new(),
            busiest: self.machines.iter().filter_map(|it| it.load.value()).reduce(f64::max).unwrap_or(1.0),
        };
        let usual_efficiency = self.usual(|machine| machine.efficiency);
        for (workers, machine) in topology.machines.iter().zip(&mut self.machines) {
            let count = workers.len() as f64;
            if machine.cores == 0.0 || count <= machine.cores {
                let shares = self.shares[workers.clone()].iter().map(|share| share.median().unwrap_or(1.0));
                capacity.workers.extend(shares.map(|share| share * machine.speed()));
                capacity.machines.push(capacity.workers[workers.clone()].iter().sum());
                capacity.is_saturated.push(true);
            } else {
                // Workers that share cores queue behind each other, so only the machine's total means much.
                let efficiency = machine.efficiency.value().unwrap_or(usual_efficiency);
                let of_a_core =
                    (efficiency * machine.share.value().unwrap_or(1.0)).max(LEAST_SHARE * usual_efficiency);
                capacity
                    .workers
                    .resize(workers.end, of_a_core * (BORROWING * machine.cores / count).min(1.0));
                capacity.machines.push(of_a_core * machine.cores);
                capacity.is_saturated.push(machine.load.value().is_some_and(|load| load >= SATURATION));
            }
            let Machine { speed, efficiency, share, load, .. } = machine;
            [speed, efficiency, share, load].into_iter().for_each(|ratio| ratio.fade(TIMING_MEMORY));
        }
        Capacity { measured: capacity.machines.clone(), ..capacity }
    }

    fn speed_of(&self, loads: &[WorkerLoad]) -> Option<f64> {
        let mut speed = Ratio::default();
        match self.speed_test {
            SpeedTest::TimedLoop => loads.iter().for_each(|load| speed.add(load.host.speed.into(), 1.0)),
            SpeedTest::Events => {
                let tiles = loads.iter().flat_map(|load| &load.tiles).filter(|it| it.committed_events > 0);
                let tiles = tiles.map(|tile| (tile.committed_events as f64, tile.committed_ns as f64));
                let usual_ns = median(tiles.clone().map(|(events, ns)| ns / events).collect())?;
                let usual = tiles.filter(|&(events, ns)| ns <= DEAR_FOR_USUAL * usual_ns * events);
                usual.for_each(|(events, ns)| speed.add(events, ns));
            }
        }
        speed.value().filter(|speed| speed.is_normal())
    }

    fn usual(&self, ratio: fn(&Machine) -> Ratio) -> f64 {
        let values = self.machines.iter().filter_map(|machine| ratio(machine).value());
        median(values.collect()).filter(|usual| usual.is_normal()).unwrap_or(1.0)
    }
}

impl Machine {
    fn speed(&self) -> f64 {
        self.speed.value().unwrap_or(1.0)
    }

    fn absorb(&mut self, loads: &[WorkerLoad], speed: f64, fixed_ns: f64, usual_share: f64) {
        let Some(first) = loads.first().map(|load| load.host).filter(|host| host.cores > 0) else { return };
        let sum = |ns: fn(&HostSample) -> u64| loads.iter().map(|load| ns(&load.host) as f64).sum::<f64>();
        let (cpu_ns, busy_ns) = (sum(|host| host.cpu_ns), sum(|host| host.busy_ns));
        self.cores = first.cores.into();
        let all_ns = self.cores * first.wall_ns as f64;
        let executed_ns: f64 =
            loads.iter().flat_map(|load| &load.tiles).map(|tile| tile.executed_ns as f64).sum();
        let longest_ns = loads.iter().map(|load| load.host.busy_ns as f64).fold(0.0, f64::max);
        self.load.add(busy_ns.max(self.cores * longest_ns), all_ns);
        if executed_ns > 0.0 {
            self.efficiency.add(executed_ns * speed + fixed_ns, cpu_ns);
            self.share.add(cpu_ns.min(busy_ns), busy_ns);
        } else {
            // With no work, a machine keeps its efficiency, and only its idle time shows what other programs would leave.
            let idle = first.machine_idle_ns as f64;
            self.share.add((usual_share * all_ns).min(idle), all_ns);
        }
    }
}

fn share_of_a_core(host: &HostSample) -> f64 {
    let trust = (host.busy_ns as f64 / host.wall_ns as f64 / TELLING_LOAD).min(1.0).powi(2);
    let share = (host.cpu_ns as f64 / host.busy_ns.max(1) as f64).min(1.0);
    (trust * share + (1.0 - trust)).max(LEAST_SHARE)
}
