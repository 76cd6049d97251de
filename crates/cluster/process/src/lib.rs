//! What a process asks of the operating system for itself and its children.

mod anchor;
pub mod hold;
mod mounts;

use std::fs::read_to_string;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

pub use anchor::{Entered, Place, open_beneath, path_through};
pub use mounts::file_system_of;
use rustix::process::{self, Pid, Resource, Rlimit, Signal};

/// This very program, even if its file has since been replaced.
pub const EXECUTABLE: &str = "/proc/self/exe";

/// `timeout` sends its one signal twice, to the command and to its group. Nobody asks again so soon on purpose.
pub const SIGNALS_ECHO: Duration = Duration::from_millis(150);

const BUDGET_FOR_AN_ARENA: u64 = 256 << 20;

/// Puts the calling thread a little below agents and etcd, whose silence would be taken for a failure.
pub fn lower_priority() {
    // A thread begins at the priority of the one that started it, which may have been lowered already.
    let of_main_thread = process::getpriority_process(Some(process::getpid()));
    // Where this is not allowed, everything still works at one priority.
    of_main_thread.and_then(|nice| process::setpriority_process(None, nice + 2)).ok();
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

/// How many files and sockets this process may have open.
pub fn most_files() -> u64 {
    process::getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Has the allocator keep large blocks that are freed, and share them among threads. Each checkpoint needs tens of
/// megabytes on whichever thread is free, and fresh pages cost more than the work that is done in them.
///
/// Each of its arenas keeps the most that it has ever held, so a small budget allows few of them.
#[allow(unsafe_code, reason = "a running program has no other way to tune its allocator")]
pub fn reuse_large_blocks(cores: usize, budget_bytes: u64) {
    let arenas = cores.div_ceil(4).min((budget_bytes / BUDGET_FOR_AN_ARENA).max(1) as usize);
    #[cfg(target_env = "gnu")]
    for (setting, value) in [
        (libc::M_MMAP_THRESHOLD, 32 << 20),
        (libc::M_TRIM_THRESHOLD, 128 << 20),
        (libc::M_ARENA_MAX, arenas as i32),
    ] {
        // SAFETY: it takes two integers, and holds the allocator's lock. A value that it refuses changes nothing.
        unsafe { libc::mallopt(setting, value) };
    }
}

/// Lets TCP send a lost packet again after this long, and not only after its usual 200 ms. Linux knows the option from 6.15.
pub fn set_least_retransmission_time(socket: BorrowedFd, time: Duration) {
    const TCP_RTO_MIN_US: libc::c_int = 45;
    const TCP_DELACK_MAX_US: libc::c_int = 46;
    set_tcp_option(socket, TCP_RTO_MIN_US, time.as_micros());
    // An acknowledgement that is held back must not be taken for lost.
    set_tcp_option(socket, TCP_DELACK_MAX_US, time.as_micros() / 2);
}

/// Has TCP try again at least this often, likewise from 6.15. It then gives up much sooner, unless the socket has a timeout of its own.
pub fn set_longest_retransmission_time(socket: BorrowedFd, time: Duration) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    set_tcp_option(socket, TCP_RTO_MAX_MS, time.as_millis());
}

#[expect(unsafe_code, reason = "there is no safe binding, and journal/critical-path.md has the gain")]
fn set_tcp_option(socket: BorrowedFd, option: libc::c_int, value: u128) {
    let value = value as libc::c_int;
    let (pointer, size) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the call only reads `size` bytes of `value`. A refusal changes nothing.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, pointer, size) };
}

/// For how long a TCP connection's peer has been silent, if it owes an answer. One that merely reads nothing owes none, since its
/// system answers every probe of its full window.
#[expect(
    unsafe_code,
    reason = "there is no safe binding, and TCP's own timeout takes a full window for a dead peer"
)]
pub fn silence_of_peer(socket: BorrowedFd) -> Option<Duration> {
    /// Probes come ever further apart, so the loss of one or two must not count.
    const UNANSWERED_TRIES: u8 = 3;
    // SAFETY: any bits are a valid `tcp_info`. The descriptor is open, and the call writes no more than `size` bytes of it.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (pointer, mut size) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut size);
        info
    };
    let has_sent_since = info.tcpi_unacked > 0 && info.tcpi_last_data_sent < info.tcpi_last_ack_recv;
    (has_sent_since || info.tcpi_probes.max(info.tcpi_retransmits) >= UNANSWERED_TRIES)
        .then(|| Duration::from_millis(info.tcpi_last_ack_recv.into()))
}

/// Makes the peak that [`resident_bytes`] gives count from now.
pub fn forget_peak_bytes() {
    // Where this is not allowed, the peak is only overstated.
    std::fs::write("/proc/self/clear_refs", "5").ok();
}

/// By all of this process's threads so far.
pub fn cpu_ns() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Resident memory now and at its peak, or zeros if the system does not say.
pub fn resident_bytes() -> (u64, u64) {
    let status = read_to_string("/proc/self/status").unwrap_or_default();
    (bytes_in(&status, "VmRSS:"), bytes_in(&status, "VmHWM:"))
}

/// Gives the system back the pages that lie free inside the heap. The allocator does that only at the heap's end.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code, reason = "there is no safe binding, and journal/event-cost.md has the gain")]
    // SAFETY: the call takes the allocator's own locks, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// The memory of the machine, or of the control group or the Slurm job if that has less. It is 0 if the system does not say.
pub fn machine_bytes() -> u64 {
    let total = bytes_in(&read_to_string("/proc/meminfo").unwrap_or_default(), "MemTotal:");
    [mounts::memory_limit(), slurm_bytes(|name| std::env::var(name).ok())]
        .into_iter()
        .flatten()
        .fold(total, u64::min)
}

/// What the job was given on this node, which a site need not enforce. Slurm counts in MiB, and 0 stands for all.
fn slurm_bytes(variable: impl Fn(&str) -> Option<String>) -> Option<u64> {
    let number = |name| variable(name)?.parse::<u64>().ok();
    let by_cores = || number("SLURM_MEM_PER_CPU")?.checked_mul(number("SLURM_CPUS_ON_NODE")?);
    number("SLURM_MEM_PER_NODE").or_else(by_cores).filter(|&it| it > 0)?.checked_mul(1 << 20)
}

/// How many processes the system has killed for want of memory since it started, in any container.
pub fn kills_for_memory() -> u64 {
    let counters = read_to_string("/proc/vmstat").unwrap_or_default();
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok()).unwrap_or(0)
}

fn bytes_in(report: &str, field: &str) -> u64 {
    let kibibytes = report.split_once(field).and_then(|(_, rest)| rest.split_whitespace().next());
    kibibytes.and_then(|number| number.parse::<u64>().ok()).unwrap_or(0) << 10
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_slurm_job_has_the_memory_that_it_asked_for() {
        let bytes = |set: &[(&str, &str)]| {
            super::slurm_bytes(|name| set.iter().find(|it| it.0 == name).map(|it| it.1.into()))
        };
        assert_eq!(bytes(&[("SLURM_MEM_PER_NODE", "2048"), ("SLURM_CPUS_ON_NODE", "4")]), Some(2 << 30));
        assert_eq!(bytes(&[("SLURM_MEM_PER_CPU", "1024"), ("SLURM_CPUS_ON_NODE", "4")]), Some(4 << 30));
        assert_eq!([bytes(&[("SLURM_MEM_PER_NODE", "0")]), bytes(&[])], [None; 2]);
    }
}
