//! How much work each worker and machine could do, were it never short of work.
//!
//! Nothing here counts events in a second, so neither waiting for others nor undone work lowers a capacity.

use tidewarp_settings::Tuning;

use crate::measure::median::{Recent, median};
use crate::measure::ratio::Ratio;
use crate::placement::topology::Topology;
use crate::{HostSample, WorkerLoad};

/// Queueing for this part of the time shows that something else wants the core.
const TELLING_QUEUE: f64 = 0.25;
/// Nobody is written off, or it would get no work by which to show that it has recovered.
const LEAST_SHARE: f64 = 0.05;

/// Capacities, in cores of the usual speed.
pub struct Capacity {
    pub workers: Vec<f64>,
    pub machines: Vec<f64>,
    /// The demand that each machine must meet besides its tiles', as a part of the mean machine's.
    pub fixed_cost: f64,
    /// For each machine, whether it has hardly any idle time. One with a core for each worker always counts.
    pub is_saturated: Vec<bool>,
}

impl Capacity {
    pub fn of_workers(topology: &Topology, workers: &[f64]) -> Self {
        Self {
            workers: workers.to_vec(),
            machines: topology.by_machine(workers),
            fixed_cost: 0.0,
            is_saturated: vec![true; topology.machines.len()],
        }
    }
}

/// How the speeds of machines are compared.
#[derive(Clone, Copy)]
pub enum Yardstick {
    /// By the time of an event. It is the truer, since it meets the same caches and memory, but it needs every
    /// machine to have much the same mix of events.
    Events,
    TimedLoop,
}

/// Estimates capacities from what the operating system reports.
#[derive(Clone)]
pub struct CapacityMeter {
    yardstick: Yardstick,
    /// For each worker, the part of a core that it gets when it wants one.
    shares: Vec<Recent>,
    machines: Vec<Machine>,
}

#[derive(Clone, Default)]
struct Machine {
    cores: f64,
    /// The cores that its workers could get between them.
    attainable: Recent,
    /// The part of its cores' time.
    idle: Recent,
    /// Over the median of all machines.
    speed: Ratio,
}

impl CapacityMeter {
    pub fn new(topology: &Topology, yardstick: Yardstick) -> Self {
        Self {
            yardstick,
            shares: vec![Recent::default(); topology.workers()],
            machines: vec![Machine::default(); topology.machines.len()],
        }
    }

    /// Gives each machine's speed during these reports, over the median of all.
    pub fn absorb(&mut self, topology: &Topology, loads: &[WorkerLoad], tuning: &Tuning) -> Vec<f64> {
        let mut samples = vec![Vec::new(); self.machines.len()];
        let mut speeds = vec![Ratio::default(); self.machines.len()];
        for load in loads {
            let machine = topology.machine_of[load.worker as usize];
            if load.host.wall_ns > 0 && load.host.cores > 0 {
                self.shares[load.worker as usize]
                    .add(share(&load.host) * not_stolen(&load.host), tuning.worker_reports.into());
                samples[machine].push(load.host);
            }
            match self.yardstick {
                Yardstick::TimedLoop => speeds[machine].add(load.host.speed.into(), 1.0),
                Yardstick::Events => (load.tiles.iter()).for_each(|tile| {
                    speeds[machine].add(tile.committed_events as f64, tile.committed_ns as f64)
                }),
            }
        }
        let speeds = || speeds.iter().map(|speed| speed.value().filter(|speed| speed.is_normal()));
        let usual = median(speeds().flatten().collect()).unwrap_or(1.0);
        // A report counts for as much as was done in it.
        let weight =
            loads.iter().flat_map(|load| &load.tiles).map(|tile| tile.committed_events as f64).sum::<f64>();
        let note = |((machine, samples), speed): ((&mut Machine, Vec<HostSample>), Option<f64>)| {
            if let Some(cores) = samples.iter().map(|host| host.cores).max() {
                machine.cores = cores.into();
                let idle = samples[0].machine_idle_ns as f64 / samples[0].wall_ns as f64 / machine.cores;
                machine.idle.add(idle, tuning.machine_reports.into());
                machine
                    .attainable
                    .add(attainable_cores(&samples, machine.cores), tuning.machine_reports.into());
            }
            let speed = speed.map_or(machine.speed(), |speed| speed / usual);
            machine.speed.add(speed * weight, weight);
            speed
        };
        self.machines.iter_mut().zip(samples).zip(speeds()).map(note).collect()
    }

    /// The part of a core that there is for each worker. It is 1 if there are enough, or nothing is known.
    pub fn cores_each(&self, topology: &Topology) -> f64 {
        let cores: f64 = self.machines.iter().map(|machine| machine.cores).sum();
        if cores == 0.0 { 1.0 } else { (cores / topology.workers() as f64).min(1.0) }
    }

    /// Gives the capacities, and lets the past fade.
    pub fn end_period(&mut self, topology: &Topology, tuning: &Tuning) -> Capacity {
        let mut capacity = Capacity {
            workers: Vec::new(),
            machines: Vec::new(),
            fixed_cost: tuning.fixed_cost,
            is_saturated: Vec::new(),
        };
        for (workers, machine) in topology.machines.iter().zip(&mut self.machines) {
            let (count, speed) = (workers.len() as f64, machine.speed());
            machine.speed.fade(tuning.timing_memory);
            if machine.cores == 0.0 || count <= machine.cores {
                let shares = self.shares[workers.clone()].iter().map(|share| share.median().unwrap_or(1.0));
                capacity.workers.extend(shares.map(|share| share * speed));
                capacity.machines.push(capacity.workers[workers.clone()].iter().sum());
                capacity.is_saturated.push(true);
            } else {
                // Workers that share cores queue behind each other, so only the machine's total means much.
                let attainable = machine.attainable.median().unwrap_or(machine.cores);
                let each = (tuning.borrowing * attainable / count).min(attainable / machine.cores);
                capacity.workers.resize(workers.end, each * speed);
                capacity.machines.push(attainable * speed);
                capacity
                    .is_saturated
                    .push(machine.idle.median().is_some_and(|idle| idle <= tuning.most_idle));
            }
        }
        capacity
    }
}

impl Machine {
    fn speed(&self) -> f64 {
        self.speed.value().unwrap_or(1.0)
    }
}

/// Running time over runnable time is the exact share, but for a worker that seldom queues it measures only how
/// long waking takes. Such a worker is credited with all the time that it was not kept from a core.
fn share(host: &HostSample) -> f64 {
    let queueing = host.run_queue_ns as f64 / host.wall_ns as f64;
    let exact = host.cpu_ns as f64 / (host.cpu_ns + host.run_queue_ns).max(1) as f64;
    let trust = (queueing / TELLING_QUEUE).min(1.0).powi(2);
    (trust * exact + (1.0 - trust) * (1.0 - queueing)).max(LEAST_SHARE)
}

fn attainable_cores(workers: &[HostSample], cores: f64) -> f64 {
    let rates =
        |ns: fn(&HostSample) -> u64| workers.iter().map(move |host| ns(host) as f64 / host.wall_ns as f64);
    let mean = |ns| rates(ns).sum::<f64>() / workers.len() as f64;
    let idle = mean(|host| host.machine_idle_ns);
    // The agent saves in bursts, and on different machines each time. Moving tiles cannot help with that.
    let ours = rates(|host| host.cpu_ns).sum::<f64>() + mean(|host| host.agent_ns);
    // Other programs take all that we leave, so some of their time would be ours if we asked: about as much as we
    // get while we are asking. Without this, relieving such a machine would lower its capacity, down to nothing.
    let awake = rates(|host| host.cpu_ns + host.run_queue_ns).fold(0.0, f64::max).clamp(LEAST_SHARE, 1.0);
    let attainable = ours + idle + (1.0 - awake) * (ours / awake).min(cores - ours - idle);
    attainable.min(cores * not_stolen(&workers[0])).max(LEAST_SHARE * cores)
}

/// The part of the time that a core runs when it has work. A thread's own clock may count stolen time as running.
fn not_stolen(host: &HostSample) -> f64 {
    let wanted_ns = f64::from(host.cores) * host.wall_ns as f64 - host.machine_idle_ns as f64;
    // The system counts in coarse ticks, which say little about a machine that is nearly idle.
    (1.0 - host.machine_stolen_ns as f64 / wanted_ns.max(host.wall_ns as f64)).max(LEAST_SHARE)
}
