//! Follows each vehicle's lateness from the exit that held it up to the link that added it to the queue.
//! `journal/ledger.md` has the reasons.

use std::collections::HashMap;
use std::ops::Range;

use tidewarp_model::Time;
use tidewarp_traffic::Link;

use super::blame::{Blame, Spells, overlap_ms};

/// One of the queues at a link's end, or with no number that of the trips which start on it.
#[derive(Clone, Copy)]
pub struct QueueId {
    pub link: u32,
    pub number: Option<u32>,
}

/// A vehicle that leaves a queue.
#[derive(Clone, Copy)]
pub struct Leaver {
    /// When it came on the link.
    pub entered: Time,
    /// The wait that its own link caused.
    pub queued_ms: u32,
    pub late_ms: u32,
}

/// A queue that is later than it would be if no exit had held it up.
#[derive(Default)]
struct Queue {
    number: Option<u32>,
    last: Option<Leaver>,
    /// The lateness of that one.
    late: Blame,
    /// The time for which the first vehicle has been held, before any present hold.
    held: Blame,
    hold: Option<Hold>,
}

struct Hold {
    since: Time,
    exit: Link,
    is_shut: bool,
    /// As they were at first.
    causes: Blame,
}

#[derive(Default)]
struct Road {
    queues: Vec<Queue>,
    /// When its end was held up.
    holds: Spells,
    /// When it kept vehicles out, and since when it has kept out each that waits now.
    refusals: Spells,
    refused_since: Vec<Time>,
}

impl Road {
    fn at_end(&self) -> impl Iterator<Item = &Queue> {
        self.queues.iter().filter(|queue| queue.number.is_some())
    }
}

/// By link.
#[derive(Default)]
pub struct Causes(HashMap<u32, Road>);

impl Causes {
    /// A queue's first vehicle finds the link `exit` full or shut.
    pub fn hold(&mut self, id: QueueId, exit: Link, is_shut: bool, now: Time) {
        let queue = self.take(id, now);
        let hold = Hold { since: now, exit, is_shut, causes: self.of_refusal(exit, is_shut, now..now + 1) };
        self.road(exit.id).refused_since.push(now);
        self.road(id.link).queues.push(Queue { hold: Some(hold), ..queue });
    }

    /// Shares out a vehicle's lateness. It has that of the one before it and its own holds, less the gap between the two.
    pub fn leave(&mut self, id: QueueId, leaver: Leaver, now: Time) -> &[(u32, f64)] {
        let (Queue { last, mut late, held, .. }, late_ms) = (self.take(id, now), f64::from(leaver.late_ms));
        let road = self.road(id.link);
        late.add(&held, held.total());
        if let Some(last) = last.filter(|_| id.number.is_some()) {
            // A gap that arose because the link was full has been charged to those who waited before it.
            let (before_ms, refusals) = (late.total(), road.refusals.within(&(last.entered..leaver.entered)));
            let less_queued_ms = f64::from(last.queued_ms) - f64::from(leaver.queued_ms);
            late.take(&refusals, refusals.total().min(before_ms - late_ms + less_queued_ms));
            // Such a gap makes some of the link's own queue look like lateness, until that queue shows again.
            late.add_to(id.link, late_ms.min(before_ms) - late.total());
            late.take(&Blame::of(id.link, 1.0), (late.total() - late_ms).min(-less_queued_ms));
        }
        late.cut_to(late_ms);
        late.scale_to(late_ms);
        let is_late = !late.parts().is_empty();
        road.queues.extend(is_late.then(|| Queue {
            number: id.number,
            last: Some(leaver),
            late,
            ..Queue::default()
        }));
        let earliest = road.at_end().map(|queue| queue.last.map_or(0, |last| last.entered)).min();
        road.refusals.forget_before(earliest.unwrap_or(now));
        road.queues.last().filter(|_| is_late).map_or(&[], |queue| queue.late.parts())
    }

    /// Lets go of the holds at a link's end that have had their effect at its start.
    pub fn tidy(&mut self, link: &Link, now: Time) {
        let road = self.road(link.id);
        let earliest = road.refused_since.first().unwrap_or(&now);
        road.holds.forget_before(earliest.saturating_sub(link.wave_ms.into()));
    }

    fn road(&mut self, link: u32) -> &mut Road {
        self.0.entry(link).or_default()
    }

    /// Removes a queue, and ends its present hold.
    fn take(&mut self, id: QueueId, now: Time) -> Queue {
        let queue = self.road(id.link).queues.extract_if(.., |queue| queue.number == id.number).next();
        let mut queue = queue.unwrap_or(Queue { number: id.number, ..Queue::default() });
        if let Some(Hold { since, exit, is_shut, .. }) = queue.hold.take() {
            let causes = self.of_refusal(exit, is_shut, since..now.max(since + 1));
            queue.held.add(&causes, causes.total());
            if id.number.is_some() {
                self.road(id.link).holds.push(since..now, &causes);
            }
            let exit = self.road(exit.id);
            exit.refused_since.extract_if(.., |time| *time == since).next();
            if exit.at_end().next().is_some() {
                exit.refusals.push(since..now, &causes);
            }
        }
        queue
    }

    /// Why a link takes nobody in a period. A full one lacks the places that its end did not free a wave's time earlier. While
    /// nothing held that up, the link itself is the cause.
    fn of_refusal(&self, link: Link, is_shut: bool, Range { start, end }: Range<Time>) -> Blame {
        let earlier = start.saturating_sub(link.wave_ms.into())..end.saturating_sub(link.wave_ms.into());
        let mut passed_on = Blame::default();
        if let Some(road) = self.0.get(&link.id).filter(|_| !is_shut) {
            passed_on = road.holds.within(&earlier);
            if let Some(hold) =
                road.at_end().filter_map(|queue| queue.hold.as_ref()).min_by_key(|it| it.since)
            {
                passed_on.add(&hold.causes, overlap_ms(&(hold.since.max(road.holds.end())..end), &earlier));
            }
        }
        passed_on.add_to(link.id, ((end - start) as f64 - passed_on.total()).round());
        passed_on
    }
}
