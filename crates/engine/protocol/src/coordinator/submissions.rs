//! Bounds the submissions that are not yet saved, which the coordinator holds even after their clients have left.

use std::cmp::Reverse;
use std::time::Duration;

use super::Coordinator;
use crate::{Refusal, timing};

/// They share a quarter of the budget. Each also claims epochs, so however small it is, it takes this part of that quarter.
const MOST_UNSAVED: u64 = 64;

impl Coordinator {
    /// Gives up those that are getting nowhere until there is room for `newcomer` bytes, and says whether there is. Nothing of
    /// them has been acknowledged, and a client that still waits will ask again.
    pub(super) fn make_room_for_submission(&mut self, now: Duration, newcomer: Option<u64>) -> bool {
        let room = self.budget_bytes / 4;
        let weigh = |bytes: u64| bytes.clamp(room / MOST_UNSAVED, room);
        loop {
            let unsaved = self.jobs.values().filter_map(|job| Some((job, weigh(job.unsaved_bytes()?))));
            if unsaved.clone().map(|(_, bytes)| bytes).chain(newcomer.map(weigh)).sum::<u64>() <= room {
                return true;
            }
            let stuck = unsaved.filter_map(|(job, bytes)| {
                let (since, is_short) = job.hold_up()?;
                let is_slow = newcomer.is_some() && now >= since + timing::SLOW_SUBMISSION;
                (is_short || is_slow).then_some((is_short, bytes, Reverse(since), job.run()))
            });
            let Some((.., run)) = stuck.max() else { return false };
            self.end_job(run);
            self.answer(run, Err(busy()));
        }
    }
}

pub(super) fn busy() -> Refusal {
    Refusal::NotYet("the coordinator is busy with other submissions".into())
}
