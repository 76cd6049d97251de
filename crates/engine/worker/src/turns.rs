//! Who runs first on a machine that has more workers than cores.
//!
//! The system shares cores equally, which favours speculation over the work that everyone awaits. So a worker gives way
//! while as many of its siblings as there are cores are behind it and have work. It still serves polls and urgent frames. The
//! one that is furthest behind never gives way, and a sibling that has stopped holds up GVT, and so everyone, in any case.

use tidewarp_balance::HostSample;
use tidewarp_model::Time;

/// Other programs are after the cores if they are idle for less of the time than this, and the workers have less than this.
const LEAST_IDLE_SHARE: f64 = 0.05;
const LEAST_WORKERS_SHARE: f64 = 0.55;

/// A worker gives way if its position is past this. `positions` are those of the machine's workers that have work.
pub fn last_turn(positions: &mut [Time], cores: usize) -> Time {
    if positions.len() < cores { Time::MAX } else { *positions.select_nth_unstable(cores - 1).1 }
}

/// If so, nobody gives way, since those programs would get the time. `cores_used` is by all the machine's workers.
pub fn is_contended(sample: &HostSample, cores_used: f64) -> bool {
    let cores = f64::from(sample.cores);
    let idle = sample.machine_idle_ns as f64 / sample.wall_ns as f64;
    idle < LEAST_IDLE_SHARE * cores && cores_used < LEAST_WORKERS_SHARE * cores
}
