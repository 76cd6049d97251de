//! Passes on the steps of tasks that are still under way, to the limits that would otherwise take them for stuck.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::{EpochId, Headway};
use tidewarp_messages::timing::{ARRIVAL_NEWS, READ_HANG, TICK};

use crate::mender::Purpose;
use crate::task::TaskKind;

pub struct Watcher {
    pub headway: Headway,
    /// The epoch that waits for the task.
    pub epoch: Option<EpochId>,
    pub kind: TaskKind,
    /// If a repair waits for it, and it only reads.
    pub read_for: Option<Purpose>,
    pub is_scrub: bool,
}

#[derive(Default)]
pub struct LongTasks {
    watches: Vec<Watch>,
}

struct Watch {
    watcher: Watcher,
    /// When its epoch may next be told, which is set at its first tick.
    news_at: Option<Duration>,
    has_begun: bool,
    /// Since its last step. While it waits for a thread, the steps of the tasks that have those threads count.
    stood: Duration,
}

#[derive(Default)]
pub struct Steps {
    pub has_written: bool,
    pub has_scrubbed: bool,
    /// Those whose coordinators are to be told.
    pub epochs: BTreeSet<EpochId>,
    /// The longest that a repair's read had stood before its step.
    pub read_time: Option<Duration>,
    /// The repairs whose reads have stood still for too long. Each is named once.
    pub hung: Vec<Purpose>,
}

impl LongTasks {
    pub fn add(&mut self, watcher: Watcher) {
        self.watches.push(Watch { watcher, news_at: None, has_begun: false, stood: Duration::ZERO });
    }

    /// Since the last tick.
    pub fn take_steps(&mut self, now: Duration) -> Steps {
        let (mut steps, mut moving) = (Steps::default(), Vec::new());
        self.watches.retain_mut(|Watch { watcher, news_at, has_begun, stood }| {
            let (news_at, goes_on) = (news_at.get_or_insert(now + ARRIVAL_NEWS), watcher.headway.is_shared());
            if !watcher.headway.take() {
                *stood += TICK;
                return goes_on;
            }
            steps.has_written |= watcher.kind == TaskKind::Write && goes_on;
            steps.has_scrubbed |= watcher.is_scrub;
            if goes_on && now >= *news_at {
                *news_at = now + ARRIVAL_NEWS;
                steps.epochs.extend(watcher.epoch);
            }
            steps.read_time =
                steps.read_time.max((*has_begun && watcher.read_for.is_some()).then_some(*stood));
            moving.push(watcher.kind);
            (*has_begun, *stood) = (true, Duration::ZERO);
            goes_on
        });
        for Watch { watcher, has_begun, stood, .. } in &mut self.watches {
            if !*has_begun && moving.contains(&watcher.kind) {
                *stood = Duration::ZERO;
            }
            steps.hung.extend(watcher.read_for.take_if(|_| *stood >= READ_HANG));
        }
        steps
    }
}
