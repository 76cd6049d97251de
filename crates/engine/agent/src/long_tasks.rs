//! Passes on the steps of tasks that are still under way, to the limits that would otherwise take them for stuck.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::{EpochId, Headway};
use tidewarp_messages::timing::ARRIVAL_NEWS;

pub struct Watcher {
    pub headway: Headway,
    /// The epoch that waits for the task.
    pub epoch: Option<EpochId>,
    pub is_write: bool,
    pub is_scrub: bool,
}

#[derive(Default)]
pub struct LongTasks {
    /// Each with when its epoch may next be told, which is set at its first tick.
    watchers: Vec<(Watcher, Option<Duration>)>,
}

#[derive(Default)]
pub struct Steps {
    pub has_written: bool,
    pub has_scrubbed: bool,
    /// Those whose coordinators are to be told.
    pub epochs: BTreeSet<EpochId>,
}

impl LongTasks {
    pub fn add(&mut self, watcher: Watcher) {
        self.watchers.push((watcher, None));
    }

    /// Since the last call.
    pub fn take_steps(&mut self, now: Duration) -> Steps {
        let mut steps = Steps::default();
        self.watchers.retain_mut(|(watcher, news_at)| {
            let (news_at, goes_on) = (news_at.get_or_insert(now + ARRIVAL_NEWS), watcher.headway.is_shared());
            if watcher.headway.take() {
                steps.has_written |= watcher.is_write && goes_on;
                steps.has_scrubbed |= watcher.is_scrub;
                if goes_on && now >= *news_at {
                    *news_at = now + ARRIVAL_NEWS;
                    steps.epochs.extend(watcher.epoch);
                }
            }
            goes_on
        });
        steps
    }
}
