//! What the queues of a usual day came to, when they were surveyed just as today's are.

use std::collections::HashMap;

use tidewarp_model::{EarlierRun, LpId, Time};
use tidewarp_traffic::{LinkPlace, Queue, surveys_table};

/// Each day has its surveys at other moments, so one is set against those of the two minutes on either side.
const NEAR_MS: Time = 120_000;

/// By link, in order of time. A queue that would be no news even on an empty road is left out.
#[derive(Default)]
pub struct UsualSurveys(HashMap<LinkPlace, Vec<(Time, Queue, u32)>>);

impl UsualSurveys {
    pub fn read(usual_day: &EarlierRun) -> Self {
        let mut surveys = Self::default();
        usual_day.read(&surveys_table(), EarlierRun::ALL_ROWS, |row| {
            let &[time, _, from, exit, turn, high, low, ms] = row else { unreachable!() };
            let queue = Queue::of_words([turn, high, low].map(|word| word as u32));
            surveys.0.entry((from as LpId, exit as u16)).or_default().push((time, queue, ms as u32));
        });
        surveys
    }

    /// The longest delay that any who stand in this queue have at about this time.
    pub fn delay_ms(&self, link: LinkPlace, queue: Queue, now: Time) -> u32 {
        let all = self.0.get(&link).map_or(&[][..], Vec::as_slice);
        let near = all[all.partition_point(|it| it.0 + NEAR_MS < now)..].iter();
        let alike = near.take_while(|it| it.0 <= now + NEAR_MS).filter(|it| it.1.overlaps(queue));
        alike.map(|it| it.2).max().unwrap_or(0)
    }
}
