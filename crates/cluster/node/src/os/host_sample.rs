//! What Linux gave this worker's thread, from which the balancer works out capacity.

use std::fs;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::hint::black_box;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};
use tidewarp_agent::Usage;
use tidewarp_balance::{CoreSet, HostSample};
use tidewarp_model::hash::mix;

use super::clocks::thread_cpu_time;

/// The unit of times in `/proc`, which Linux keeps at a hundredth of a second for all programs.
const TICK_NS: u64 = 10_000_000;
/// Columns of `/proc/stat`. A core is idle with or without a disk to wait for.
const IDLE: &[usize] = &[3, 4];
/// Programs that are `nice` would give way to workers.
const TAKEN: &[usize] = &[0, 2, 5, 6];
const NOT_STOLEN: &[usize] = &[0, 1, 2, 3, 4, 5, 6];

/// Samples the thread that made it, and must stay on that thread.
pub struct HostSampler {
    started: Instant,
    /// The cores that the worker was started on. As far as it is concerned, they are the machine.
    cores: CpuSet,
    previous: HostSample,
}

impl HostSampler {
    pub fn new() -> Self {
        let cores = sched_getaffinity(None).unwrap_or_else(|_| CpuSet::new());
        let mut sampler = Self { started: Instant::now(), cores, previous: HostSample::default() };
        sampler.sample();
        sampler
    }

    /// The amounts since the previous sample. What the system does not tell counts as nothing.
    pub fn sample(&mut self) -> HostSample {
        let now = HostSample {
            wall_ns: self.started.elapsed().as_nanos() as u64,
            cpu_ns: thread_cpu_ns(),
            busy_ns: 0,
            machine_idle_ns: ticks(&read("/proc/stat"), &self.cores, IDLE) * TICK_NS,
            cores: self.cores.count(),
            speed: speed(),
        };
        let before = std::mem::replace(&mut self.previous, now);
        HostSample {
            wall_ns: now.wall_ns - before.wall_ns,
            cpu_ns: now.cpu_ns - before.cpu_ns,
            machine_idle_ns: now.machine_idle_ns.saturating_sub(before.machine_idle_ns),
            ..now
        }
    }
}

/// What other processes take of the cores that this one may use.
pub(super) struct ForeignLoad {
    cores: CpuSet,
    /// So far: their time, and all the cores' time.
    times_ns: [f64; 2],
}

impl ForeignLoad {
    pub(super) fn new() -> Self {
        Self { cores: sched_getaffinity(None).unwrap_or_else(|_| CpuSet::new()), times_ns: [0.0; 2] }
    }

    /// Since the last call.
    pub(super) fn share(&mut self) -> f64 {
        let stat = read("/proc/stat");
        let [taken, all] = [TAKEN, NOT_STOLEN].map(|it| (ticks(&stat, &self.cores, it) * TICK_NS) as f64);
        let now = [taken - tidewarp_process::cpu_ns() as f64, all];
        let before = std::mem::replace(&mut self.times_ns, now);
        (now[0] - before[0]) / (now[1] - before[1]).max(1.0)
    }
}

/// Those of this process, on the computer with this id. A container may have a quota of its own, so it counts as another computer.
pub(crate) fn core_set(chassis: u128) -> Option<CoreSet> {
    let cores = sched_getaffinity(None).ok().filter(|_| chassis != 0)?;
    let container = (read("/proc/self/cgroup"), fs::read_link("/proc/self/ns/net").ok()?);
    // Agents that share memory read one clock there, and must not give it to another user.
    let trust = (fs::read_link("/proc/self/ns/time").ok(), rustix::process::geteuid().as_raw());
    let id = BuildHasherDefault::<DefaultHasher>::new().hash_one((chassis, cores, container, trust));
    Some(CoreSet { id, count: std::thread::available_parallelism().ok()?.get() as u32 })
}

/// Of another process.
pub fn usage_of(pid: u32) -> Option<Usage> {
    let stat = read(&format!("/proc/{pid}/stat"));
    let fields = stat.rsplit_once(')')?.1;
    // On a crowded core a tick takes seconds to add up. The exact time is only the main thread's, and some kernels lack it.
    let exact_ns = number(&read(&format!("/proc/{pid}/schedstat")), 0).unwrap_or(0);
    let cpu = Duration::from_nanos(exact_ns.max((number(fields, 11)? + number(fields, 12)?) * TICK_NS));
    let core = number(fields, 36).map(|core| {
        let mut cores = CpuSet::new();
        cores.set(core as usize % CpuSet::MAX_CPU);
        (core as u32, Duration::from_nanos(ticks(&read("/proc/stat"), &cores, NOT_STOLEN) * TICK_NS))
    });
    let state = fields.trim_start().chars().next()?;
    Some(Usage {
        cpu,
        is_asleep: matches!(state, 'S' | 'D'),
        is_runnable: state == 'R',
        core: core.filter(|(_, time)| !time.is_zero()),
        ..Usage::default()
    })
}

fn read(path: &str) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

fn number(words: &str, index: usize) -> Option<u64> {
    words.split_ascii_whitespace().nth(index)?.parse().ok()
}

pub(crate) fn thread_cpu_ns() -> u64 {
    thread_cpu_time().as_nanos() as u64
}

/// From `/proc/stat`, summed over some cores.
fn ticks(stat: &str, cores: &CpuSet, columns: &[usize]) -> u64 {
    let of_core = |line: &str| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        core.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
        columns.iter().map(|&column| number(times, column)).sum::<Option<u64>>()
    };
    stat.lines().filter_map(of_core).sum()
}

/// Steps a nanosecond of a loop that, like a handler, mixes arithmetic, loads and branches.
pub(super) fn speed() -> f32 {
    const STEPS: u64 = 4096;
    let mut table = [0; 512];
    let mut trials = [0, 1, 2].map(|trial| {
        let started = Instant::now();
        for step in 0..STEPS {
            let hash = mix(black_box(trial * STEPS + step));
            let slot = &mut table[hash as usize % 512];
            if hash >> 61 == 0 {
                *slot = black_box(mix(*slot));
            }
            *slot ^= hash;
        }
        started.elapsed().as_nanos()
    });
    // The median, in case one trial was interrupted.
    trials.sort_unstable();
    STEPS as f32 / trials[1].max(1) as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_right_fields() {
        let mut cores = CpuSet::new();
        cores.set(1);
        let stat = "cpu  1 1 1 900 90 0 0 7\ncpu0 1 1 1 800 80 0 0 4\ncpu1 1 1 1 100 10 0 0 3\nintr 5";
        assert_eq!([IDLE, NOT_STOLEN].map(|columns| ticks(stat, &cores, columns)), [110, 113]);
    }

    #[test]
    fn a_sample_covers_the_time_since_the_last() {
        let mut sampler = HostSampler::new();
        let started = thread_cpu_ns();
        while thread_cpu_ns() < started + 50_000_000 {}
        let (busy, brief) = (sampler.sample(), sampler.sample());
        assert!(busy.cpu_ns >= 50_000_000 && brief.cpu_ns < busy.cpu_ns);
        assert!(busy.cores > 0 && busy.speed > 0.0);
    }
}
