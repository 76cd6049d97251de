//! How much work each worker and machine could do, were it never short of work.
//!
//! Nothing here looks at events, so neither waiting for others nor undone work lowers a capacity.

use crate::measure::median::Recent;
use crate::placement::topology::Topology;
use crate::{HostSample, WorkerLoad};

/// How far above an equal part of a shared machine one worker can go, by running while the others wait.
const BORROWING: f64 = 1.5;
/// Queueing for this part of the time shows that something else wants the core.
const TELLING_QUEUE: f64 = 0.25;
/// Nobody is written off, or it would get no work by which to show that it has recovered.
const LEAST_SHARE: f64 = 0.05;

/// Capacities, in cores of average speed.
#[derive(Clone)]
pub struct Capacity {
    pub workers: Vec<f64>,
    pub machines: Vec<f64>,
    /// The machines that have more workers than cores.
    pub crowded: usize,
}

impl Capacity {
    pub fn equal(topology: &Topology) -> Self {
        let machines = topology.machines.iter().map(|workers| workers.len() as f64).collect();
        Self { workers: vec![1.0; topology.workers()], machines, crowded: 0 }
    }
}

/// Estimates capacities from what the operating system reports.
pub struct CapacityMeter {
    /// For each worker, the part of a core that it gets when it wants one.
    shares: Vec<Recent>,
    machines: Vec<Machine>,
}

#[derive(Clone, Default)]
struct Machine {
    cores: f64,
    /// The cores that its workers could get between them.
    attainable: Recent,
    speeds: Recent,
    /// Over the average of all machines.
    speed: f64,
}

impl CapacityMeter {
    pub fn new(topology: &Topology) -> Self {
        Self {
            shares: vec![Recent::default(); topology.workers()],
            machines: vec![Machine::default(); topology.machines.len()],
        }
    }

    pub fn absorb(&mut self, topology: &Topology, loads: &[WorkerLoad]) {
        let mut samples = vec![Vec::new(); self.machines.len()];
        for load in loads.iter().filter(|load| load.host.wall_ns > 0 && load.host.cores > 0) {
            self.shares[load.worker as usize].add(share(&load.host));
            samples[topology.machine_of[load.worker as usize]].push(load.host);
        }
        for (machine, samples) in self.machines.iter_mut().zip(samples) {
            let Some(cores) = samples.iter().map(|host| host.cores).max() else { continue };
            machine.cores = cores.into();
            machine.attainable.add(attainable_cores(&samples, machine.cores));
            machine
                .speeds
                .add(samples.iter().map(|host| f64::from(host.speed)).sum::<f64>() / samples.len() as f64);
        }

        let speed = |machine: &Machine| machine.speeds.median().filter(|speed| speed.is_normal());
        let known: Vec<f64> = self.machines.iter().filter_map(speed).collect();
        let average = known.iter().sum::<f64>() / known.len() as f64;
        for machine in &mut self.machines {
            machine.speed = speed(machine).map_or(1.0, |speed| speed / average);
        }
    }

    /// The part of a core that there is for each worker. It is 1 if there are enough, or nothing is known.
    pub fn cores_each(&self, topology: &Topology) -> f64 {
        let cores: f64 = self.machines.iter().map(|machine| machine.cores).sum();
        if cores == 0.0 { 1.0 } else { (cores / topology.workers() as f64).min(1.0) }
    }

    pub fn speed(&self, machine: usize) -> f64 {
        self.machines[machine].speed
    }

    pub fn estimate(&self, topology: &Topology) -> Capacity {
        let mut capacity = Capacity { workers: Vec::new(), machines: Vec::new(), crowded: 0 };
        for (workers, machine) in topology.machines.iter().zip(&self.machines) {
            let count = workers.len() as f64;
            if machine.cores == 0.0 || count <= machine.cores {
                let shares = self.shares[workers.clone()].iter().map(|share| share.median().unwrap_or(1.0));
                capacity.workers.extend(shares.map(|share| share * machine.speed));
                capacity.machines.push(capacity.workers[workers.clone()].iter().sum());
            } else {
                // Workers that share cores queue behind each other, so only the machine's total means much.
                let attainable = machine.attainable.median().unwrap_or(machine.cores);
                let each = (BORROWING * attainable / count).min(attainable / machine.cores);
                capacity.workers.resize(workers.end, each * machine.speed);
                capacity.machines.push(attainable * machine.speed);
                capacity.crowded += 1;
            }
        }
        capacity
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
    let idle = rates(|host| host.machine_idle_ns).sum::<f64>() / workers.len() as f64;
    let ours_or_idle = rates(|host| host.cpu_ns).sum::<f64>() + idle;
    // Other programs take all that we leave, so some of their time would be ours if we asked. Without
    // this, relieving such a machine would lower its capacity, and so on down to nothing.
    let asleep = 1.0 - rates(|host| host.cpu_ns + host.run_queue_ns).fold(0.0, f64::max);
    let attainable = ours_or_idle + (cores - ours_or_idle) * asleep.max(0.0);
    attainable.clamp(LEAST_SHARE * cores, cores)
}
