//! Limits what streams take from a machine whose workers need its cores.
//!
//! A low priority would not do. Much of the cost falls on the system's networking and on the part's holder, and a thread that is
//! set aside while it holds a lock silences the agent.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::agent::Pids;

/// Of the cores, however many workers there are.
const LEAST_SHARE: f64 = 0.04;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Courtesy {
    cores: f64,
    workers: Pids,
    /// A whole second of the wall clock. A run goes at the pace of its slowest machine, so all should be slow at the same moment.
    origin: Instant,
    allowance: Mutex<Allowance>,
}

#[derive(Default)]
struct Allowance {
    /// The second in which it was last renewed.
    second: Option<u64>,
    core_seconds: f64,
}

impl Courtesy {
    pub(super) fn new(cores: f64, workers: Pids) -> Arc<Self> {
        let fraction = Duration::new(0, UNIX_EPOCH.elapsed().unwrap_or_default().subsec_nanos());
        Arc::new(Self { cores, workers, origin: Instant::now() - fraction, allowance: Mutex::default() })
    }

    /// Waits, behind those who asked earlier, until work of this cost may begin.
    pub(super) async fn admit(self: Arc<Self>, cost: Duration) {
        let mut allowance = self.allowance.lock().await;
        while let workers @ 1.. = self.workers() {
            let second = Some(self.origin.elapsed().as_secs());
            if std::mem::replace(&mut allowance.second, second) != second {
                let share = (self.cores - workers as f64).max(self.cores * LEAST_SHARE);
                allowance.core_seconds = allowance.core_seconds.min(0.0) + share;
            }
            if allowance.core_seconds > 0.0 {
                allowance.core_seconds -= cost.as_secs_f64();
                return;
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    fn workers(&self) -> usize {
        self.workers.lock().len()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tidewarp_checkpoint::EpochId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn readers_get_the_spare_cores_or_a_small_share_until_the_workers_end() {
        for (workers, run_s, expected_s) in
            [(0, 999, 0..1), (1, 999, 6..9), (6, 999, 97..101), (6, 20, 20..21)]
        {
            let (pids, began) = (Pids::default(), Instant::now());
            let listed = Vec::from_iter((0..workers).map(|it| pids.list(it, EpochId::default(), it)));
            tokio::spawn(async move {
                sleep(Duration::from_secs(run_s)).await;
                drop(listed);
            });
            let courtesy = Courtesy::new(2.0, pids);
            join_all((0..80).map(|_| courtesy.clone().admit(Duration::from_millis(100)))).await;
            assert!(expected_s.contains(&began.elapsed().as_secs()), "{workers}: {:?}", began.elapsed());
        }
    }
}
