//! Sums a run's parts as they arrive, so that little is left to do when the run ends.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle, ScopedJoinHandle};
use std::time::Duration;

use anyhow::Result;

use crate::tallies::{Tallies, cores};
use crate::{Options, Run};

const INTERVAL: Duration = Duration::from_millis(50);
/// A tenth of an ordinary thread's share. With less, a busy machine would keep the end of a run waiting for
/// the part in hand, since a thread cannot take its priority back.
const NICENESS: i32 = 10;

pub struct Follower {
    run: Run,
    has_ended: Arc<AtomicBool>,
    thread: JoinHandle<Result<Option<Tallies>>>,
}

impl Follower {
    /// The folder's parts must not change once they have appeared.
    pub fn start(run: Run) -> Self {
        let has_ended = Arc::new(AtomicBool::new(false));
        let thread = thread::spawn({
            let (run, has_ended) = (run.clone(), has_ended.clone());
            move || follow(&run, &has_ended)
        });
        Self { run, has_ended, thread }
    }

    /// Writes what [`crate::write`] would.
    pub fn finish(self) -> Result<Vec<PathBuf>> {
        self.has_ended.store(true, Ordering::Relaxed);
        self.thread.thread().unpark();
        let tallies = self.thread.join().map_err(|_| anyhow::anyhow!("a part could not be read"))??;
        crate::complete(&self.run, &Options::default(), tallies)
    }
}

fn follow(run: &Run, has_ended: &AtomicBool) -> Result<Option<Tallies>> {
    // On Linux this affects only the calling thread, and those that it starts.
    rustix::process::nice(NICENESS).ok();
    let Some(tallies) = Tallies::plan(run, None)? else { return Ok(None) };
    let goes_on = || !has_ended.load(Ordering::Relaxed);
    while goes_on() {
        tallies.subject.read_while(cores().div_ceil(2), &goes_on)?;
        thread::park_timeout(INTERVAL);
    }
    Ok(Some(tallies))
}

/// A thread's result. The Parquet library panics on some damaged files, which is an error like any other here.
pub fn outcome<T>(thread: ScopedJoinHandle<Result<T>>) -> Result<T> {
    thread.join().map_err(|_| anyhow::anyhow!("a file is damaged"))?
}
