//! The system gives SIGSTOP to one thread, and the others go on working until that one gets a core. A test must wait for them all.

use std::fs;
use std::time::{Duration, Instant};

/// A thread that waits for a child which was stopped just as it was started can never take the signal.
const PATIENCE: Duration = Duration::from_secs(30);

/// Returns once no thread of the process can do anything more, as when it has ended.
pub fn await_stop(pid: u32) {
    let has_stopped =
        |stat: String| stat.rsplit(") ").next().is_some_and(|it| it.starts_with(['T', 't', 'Z', 'X']));
    let threads = || fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let began = Instant::now();
    while !threads().flat_map(|it| fs::read_to_string(it.path().join("stat"))).all(has_stopped)
        && began.elapsed() < PATIENCE
    {
        std::thread::sleep(Duration::from_millis(1));
    }
}
