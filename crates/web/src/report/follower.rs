//! Sums a run's parts as they arrive, so that little is left to do when the run ends.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;

use super::ModelReport;

const INTERVAL: Duration = Duration::from_millis(50);
/// A tenth of an ordinary thread's share. With less, a busy machine would keep the end of a run waiting for
/// the part in hand, since a thread cannot take its priority back.
const NICENESS: i32 = 10;

type Planned = Result<Option<Box<dyn ModelReport>>>;

/// A thread of low priority that feeds a [`ModelReport`].
pub struct Follower {
    has_ended: Arc<AtomicBool>,
    thread: JoinHandle<Planned>,
}

impl Follower {
    /// The folder's parts must not change once they have appeared.
    pub fn start(plan: impl FnOnce() -> Planned + Send + 'static) -> Self {
        let has_ended = Arc::new(AtomicBool::new(false));
        let thread = thread::spawn({
            let has_ended = has_ended.clone();
            move || follow(plan, &has_ended)
        });
        Self { has_ended, thread }
    }

    /// Gives the report back, for [`super::write`] to complete.
    pub fn finish(self) -> Planned {
        self.has_ended.store(true, Ordering::Relaxed);
        self.thread.thread().unpark();
        self.thread.join().map_err(|_| anyhow::anyhow!("a part could not be read"))?
    }
}

fn follow(plan: impl FnOnce() -> Planned, has_ended: &AtomicBool) -> Planned {
    // On Linux this affects only the calling thread, and those that it starts.
    rustix::process::nice(NICENESS).ok();
    let Some(report) = plan()? else { return Ok(None) };
    let goes_on = || !has_ended.load(Ordering::Relaxed);
    while goes_on() {
        report.read_while(&goes_on)?;
        thread::park_timeout(INTERVAL);
    }
    Ok(Some(report))
}
