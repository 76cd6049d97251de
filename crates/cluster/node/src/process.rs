//! What agents and workers ask of the operating system for themselves.

use std::io;

use rustix::process::{self, Pid, Resource, Rlimit, Signal};

/// This very program, even if its file has since been replaced.
pub(crate) const EXECUTABLE: &str = "/proc/self/exe";

/// How far a thread gives way to others: its `nice` value, relative to the agent's.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// A little below agents and etcd, whose silence would be taken for a failure.
    Simulation = 2,
    /// Work for readers, who must not slow a run.
    Background = 12,
}

/// Lowers the calling thread only.
pub(crate) fn give_way(priority: Priority) {
    // Where this is not allowed, everything still works at one priority.
    process::nice(priority as i32).ok();
}

/// Has the kernel kill this process when its parent ends, however that happens, and even while this one is stopped.
pub(crate) fn die_with_parent(parent: u32) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if Pid::as_raw(process::getppid()) as u32 == parent {
        Ok(())
    } else {
        Err(io::Error::other(format!("process {parent} is not the parent, or has already ended")))
    }
}

/// The usual soft limit of 1024 is less than a large cluster's sockets. Workers inherit the new one.
pub(crate) fn allow_many_files() -> io::Result<()> {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    Ok(process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// By all of this process's threads so far.
pub fn cpu_ns() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Resident memory now and at its peak, or zeros if the system does not say.
pub fn resident_bytes() -> (u64, u64) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let bytes = |field: &str| {
        let kibibytes = status.split_once(field).and_then(|(_, rest)| rest.split_whitespace().next());
        kibibytes.and_then(|number| number.parse::<u64>().ok()).unwrap_or(0) << 10
    };
    (bytes("VmRSS:"), bytes("VmHWM:"))
}
