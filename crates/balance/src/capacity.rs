//! How much work each worker and machine could do, were it never short of work.
//!
//! Nothing here looks at events, so neither waiting for others nor undone work lowers a capacity.

use crate::crew::Crew;
use crate::{HostSample, WorkerLoad};

/// The weight of the newest sample of a share of a core, and of a speed. A processor's speed seldom
/// changes and is measured briefly, so it is averaged for longer.
const SHARE_SMOOTHING: f64 = 0.4;
const SPEED_SMOOTHING: f64 = 0.1;
/// How far above an equal part of a shared machine one worker can go, by running while the others wait.
const BORROWING: f64 = 1.5;
/// Nobody is written off, or it would get no work by which to show that it has recovered.
const LEAST_SHARE: f64 = 0.05;

/// Capacities, in cores of average speed.
#[derive(Clone)]
pub struct Capacity {
    pub workers: Vec<f64>,
    pub machines: Vec<f64>,
}

impl Capacity {
    pub fn equal(crew: &Crew) -> Self {
        let machines = crew.machines.iter().map(|workers| workers.len() as f64).collect();
        Self { workers: vec![1.0; crew.workers()], machines }
    }

    /// Each worker's part of its machine.
    pub fn shares(&self, crew: &Crew) -> Vec<f64> {
        let of_machine = |(workers, machine): (&std::ops::Range<usize>, &f64)| {
            let workers = &self.workers[workers.clone()];
            let scale = machine / workers.iter().sum::<f64>();
            workers.iter().map(move |worker| worker * scale)
        };
        crew.machines.iter().zip(&self.machines).flat_map(of_machine).collect()
    }
}

/// Recent amounts for one worker, each in seconds a second.
#[derive(Clone, Copy, Default)]
struct Usage {
    running: f64,
    queueing: f64,
    machine_idle: f64,
    cores: f64,
    speed: f64,
}

impl Usage {
    fn absorb(&mut self, host: &HostSample) {
        let first = self.cores == 0.0;
        let blend =
            |old: &mut f64, new: f64, weight: f64| *old += (new - *old) * if first { 1.0 } else { weight };
        let rate = |ns: u64| ns as f64 / host.wall_ns as f64;
        blend(&mut self.running, rate(host.cpu_ns), SHARE_SMOOTHING);
        blend(&mut self.queueing, rate(host.run_queue_ns), SHARE_SMOOTHING);
        blend(&mut self.machine_idle, rate(host.machine_idle_ns), SHARE_SMOOTHING);
        if host.speed.is_normal() && host.speed > 0.0 {
            blend(&mut self.speed, host.speed.into(), SPEED_SMOOTHING);
        }
        self.cores = host.cores.into();
    }

    /// The part of a core that the worker gets when it wants one.
    fn share(&self) -> f64 {
        // A worker that hardly runs tells little, and gets the benefit of the doubt.
        const DOUBT: f64 = 0.02;
        ((self.running + DOUBT) / (self.running + self.queueing + DOUBT)).max(LEAST_SHARE)
    }
}

/// Estimates capacities from what the operating system reports.
pub struct CapacityMeter {
    usage: Vec<Usage>,
    /// Each machine's speed over the average.
    speeds: Vec<f64>,
}

impl CapacityMeter {
    pub fn new(crew: &Crew) -> Self {
        Self { usage: vec![Usage::default(); crew.workers()], speeds: vec![1.0; crew.machines.len()] }
    }

    pub fn absorb(&mut self, crew: &Crew, loads: &[WorkerLoad]) {
        for load in loads.iter().filter(|load| load.host.wall_ns > 0 && load.host.cores > 0) {
            self.usage[load.worker as usize].absorb(&load.host);
        }
        let mean_speed = |usage: &[Usage]| {
            let known = usage.iter().filter(|usage| usage.speed > 0.0).count();
            (known > 0).then(|| usage.iter().map(|usage| usage.speed).sum::<f64>() / known as f64)
        };
        let overall = mean_speed(&self.usage).unwrap_or(1.0);
        for (speed, workers) in self.speeds.iter_mut().zip(&crew.machines) {
            *speed = mean_speed(&self.usage[workers.clone()]).map_or(1.0, |own| own / overall);
        }
    }

    pub fn speed(&self, machine: usize) -> f64 {
        self.speeds[machine]
    }

    pub fn estimate(&self, crew: &Crew) -> Capacity {
        let mut capacity = Capacity { workers: Vec::new(), machines: Vec::new() };
        for (workers, speed) in crew.machines.iter().zip(&self.speeds) {
            let usage = &self.usage[workers.clone()];
            let cores = usage.iter().map(|usage| usage.cores).fold(0.0, f64::max);
            if cores == 0.0 || usage.len() as f64 <= cores {
                capacity.workers.extend(usage.iter().map(|usage| usage.share() * speed));
                capacity.machines.push(capacity.workers[workers.clone()].iter().sum());
            } else {
                // Workers that share cores queue behind each other, so only the machine's total means much.
                let attainable = attainable_cores(usage, cores);
                let each = (BORROWING * attainable / usage.len() as f64).min(attainable / cores);
                capacity.workers.resize(workers.end, each * speed);
                capacity.machines.push(attainable * speed);
            }
        }
        capacity
    }
}

/// The cores that a machine's workers could get between them.
fn attainable_cores(usage: &[Usage], cores: f64) -> f64 {
    let total = |part: fn(&Usage) -> f64| usage.iter().map(part).sum::<f64>();
    let ours_or_idle = total(|usage| usage.running) + total(|usage| usage.machine_idle) / usage.len() as f64;
    // Other programs take all that we leave, so some of their time would be ours if we asked. Without
    // this, relieving such a machine would lower its capacity, and so on down to nothing.
    let asleep = 1.0 - usage.iter().map(|usage| usage.running + usage.queueing).fold(0.0, f64::max);
    let attainable = ours_or_idle + (cores - ours_or_idle) * asleep.max(0.0);
    attainable.min(total(Usage::share)).clamp(LEAST_SHARE * cores, cores)
}
