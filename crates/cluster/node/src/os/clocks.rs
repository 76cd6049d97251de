//! The system's clocks.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The same in every process.
pub(crate) fn machine_time() -> Duration {
    read(ClockId::Monotonic)
}

pub(crate) fn thread_cpu_time() -> Duration {
    read(ClockId::ThreadCPUTime)
}

fn read(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
