//! What a process asks of the operating system for itself and its children.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{self, Pid, Resource, Rlimit, Signal};

/// This very program, even if its file has since been replaced.
pub const EXECUTABLE: &str = "/proc/self/exe";

/// How far a thread gives way to others: its `nice` value, relative to the agent's.
#[derive(Clone, Copy)]
pub enum Priority {
    /// A little below agents and etcd, whose silence would be taken for a failure.
    Simulation = 2,
    /// Work for readers, who must not slow a run.
    Background = 12,
}

/// Lowers the calling thread only.
pub fn lower_priority(priority: Priority) {
    // Where this is not allowed, everything still works at one priority.
    process::nice(priority as i32).ok();
}

/// Has the kernel kill this process when its parent ends, however that happens, and even while this one is stopped.
pub fn die_with_parent(parent: u32) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if Pid::as_raw(process::getppid()) as u32 == parent {
        Ok(())
    } else {
        Err(io::Error::other(format!("process {parent} is not the parent, or has already ended")))
    }
}

/// Has the system kill the command's process when the thread that starts it ends. This holds before anyone can know
/// its id, so even one that is paused before it runs any code of its own is not left behind.
#[allow(
    unsafe_code,
    reason = "nothing else ends a foreign or paused program when its parent is sent SIGKILL"
)]
pub fn die_with_this_thread(command: &mut Command) {
    let parent = process::getpid();
    let arm = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the signal was armed.
        if process::getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: between fork and exec, `arm` makes two raw system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(arm) };
}

/// The usual soft limit of 1024 is less than a large cluster's sockets. Workers inherit the new one.
pub fn allow_many_files() -> io::Result<()> {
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
