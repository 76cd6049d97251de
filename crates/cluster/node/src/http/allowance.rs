//! Limits what the streams of an unfinished run take from machines whose workers need their cores.
//!
//! Threads that give way are not enough. Much of the cost is the system's networking, and it falls hardest on the holders of the
//! newest part, whom every reader's agent asks at once.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, State};
use bytes::Bytes;
use serde::Deserialize;
use tidewarp_checkpoint::{Address, PieceRef};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::{Api, Shared};
use crate::agent::Pids;

/// Of the cores, however many workers there are.
const LEAST_SHARE: f64 = 0.04;
/// The core-seconds for one value, roughly.
const SENDING: f64 = 10e-9;
const FETCHING_AND_ENCODING: f64 = 40e-9;
/// What is not used is kept for this long.
const LONGEST_SAVING: Duration = Duration::from_millis(250);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
const HEAD_START: Duration = Duration::from_millis(100);

pub(super) struct Allowance {
    cores: f64,
    workers: Pids,
    spent_until: Mutex<Instant>,
}

impl Allowance {
    pub(super) fn new(cores: f64, workers: Pids) -> Self {
        Self { cores, workers, spent_until: Instant::now().into() }
    }

    /// Waits, behind those who asked earlier, until work may begin, and then takes what that will cost.
    async fn spend(&self, core_seconds: impl FnOnce() -> f64) {
        let mut spent_until = self.spent_until.lock().await;
        while let workers @ 1.. = self.workers() {
            if *spent_until <= Instant::now() {
                let cores = (self.cores - workers as f64).max(self.cores.max(1.0) * LEAST_SHARE);
                let start = (*spent_until).max(Instant::now() - LONGEST_SAVING);
                *spent_until = start + Duration::from_secs_f64(core_seconds() / cores);
                return;
            }
            sleep(LOOK_INTERVAL).await;
        }
    }

    fn workers(&self) -> usize {
        self.workers.lock().len()
    }
}

#[derive(Deserialize)]
pub(super) struct Size {
    values: u32,
}

/// Answers with this agent's address when it can spare the time to send so much.
pub(super) async fn grant(State(api): Shared, Query(Size { values }): Query<Size>) -> String {
    api.allowance.spend(|| SENDING * f64::from(values)).await;
    api.context.identity.address.to_string()
}

impl Api {
    /// Waits until a piece's values from a row on may be streamed. Gives the holder that has agreed to send it, if one was needed
    /// and could be reached.
    pub(super) async fn admit(self: Arc<Self>, piece: PieceRef, skip: u64, values: u64) -> Option<Address> {
        let is_encoded = || self.encoded_parts.contains_key(&(piece.id, skip));
        let each = || if is_encoded() { SENDING } else { SENDING + FETCHING_AND_ENCODING };
        self.allowance.spend(|| each() * values as f64).await;
        if is_encoded() || piece.holders.contains(&self.context.identity.address) {
            return None;
        }
        let path = format!("/allowance?values={values}");
        let holder = self.post_to_any(piece.holders.clone(), &path, Bytes::new(), HEAD_START).await?;
        piece.holders.into_iter().find(|listed| listed.as_bytes() == holder)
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
            let allowance = Allowance::new(2.0, pids);
            join_all((0..80).map(|_| allowance.spend(|| 0.1))).await;
            assert!(expected_s.contains(&began.elapsed().as_secs()), "{workers}: {:?}", began.elapsed());
        }
    }
}
