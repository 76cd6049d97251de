//! The news of queues, from [`Edition::Refinements`](crate::Edition): how each is surveyed, and how a desk keeps them.
//! `journal/like-against-like.md` has the reasons.

use bytemuck::{Pod, Zeroable, cast};
use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Time};

use super::diverting::{LAG_MS, SURVEY_MS};
use super::event::{Message, Stamp, TRIP_ENDS, Vehicle, Waiting};
use super::intersection::Intersection;
use crate::rules::{ClassId, Classes};
use crate::{Bulletin, LinkPlace, Network, Queue, Queuers, capacity_at};

/// A desk's bulletins are a hash table with a queue for each bucket, so it has room for any number.
const BUCKETS: usize = 1024;

/// One for each approach.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct Growth {
    /// The vehicles that stood there at the last survey.
    standing: u32,
    /// The most by which they have grown from one survey to the next, since the link was narrowed.
    surge: u32,
    unused: [u32; 2],
}

impl Queue {
    pub(super) fn pack<Route: Pod>(self, link: u32, ms: u32) -> Vehicle<Route> {
        let [links, high, low] = self.words();
        Vehicle {
            trip: link,
            delay_ms: ms,
            links: links as u16,
            origin: high,
            distance_dm: low,
            ..Vehicle::zeroed()
        }
    }

    pub(super) fn unpack<Route: Copy>(vehicle: Vehicle<Route>) -> Self {
        Self::of_words([vehicle.links.into(), vehicle.origin, vehicle.distance_dm])
    }
}

impl<N: Network> Intersection<'_, '_, N> {
    /// The delay that a narrowed link has been seen to build up between two surveys. It is never reported as better than
    /// that, or each time that its queue had cleared, a crowd would drive in before the next news came.
    pub fn surge_ms(&mut self, approach: u16) -> u32 {
        let (road, now, cell) =
            (self.approach(approach), self.now(), self.lp.cells().len() - 4 - usize::from(approach));
        let (before, standing): (Growth, _) =
            (cast(self.lp.cells()[cell]), self.queue_length(approach) as u32);
        let (incidents, usual_ms) =
            (self.incidents(road.incidents), self.model.network.headway_before_project(road.id));
        let is_cut =
            usual_ms.is_some_and(|ms| ms > 0 && ms < road.headway_ms) && self.ever_split(approach).is_none();
        let capacity = capacity_at(incidents, now).0;
        let is_narrowed = capacity > 0.0 && (capacity < 1.0 || is_cut);
        let surge = if is_narrowed { before.surge.max(standing.saturating_sub(before.standing)) } else { 0 };
        let growth = Growth { standing, surge, ..before };
        if growth != before {
            *self.lp.cell_mut(cell) = cast(growth);
        }
        // The first of them would not wait.
        surge.saturating_sub(1).saturating_mul(road.headway_despite(incidents, now))
    }

    /// Where a link has several lane groups, the queue of each concerns only its own turns.
    pub fn survey_approach(&mut self, approach: u16, surge_ms: u32) {
        let (road, now) = (self.approach(approach), self.now());
        let delay_ms = self.delay_in_queue_ms(approach).unwrap_or(0).max(surge_ms);
        let Some(split) = self.split(approach) else {
            return self.report((road.from, road.exit), Queue::WholeLink, delay_ms);
        };
        for exit in (0..self.span.exits).chain([TRIP_ENDS]) {
            let classes = 0..self.model.classes().len() as ClassId;
            let own = Classes::from_iter(classes.filter(|&it| split.approach_for(exit, it, now) == approach));
            if own != Classes::NONE {
                let turn = Queuers { exit: (exit != TRIP_ENDS).then_some(exit), classes: own };
                self.report((road.from, road.exit), Queue::Turn(turn), delay_ms);
            }
        }
    }

    /// The trips that wait to get on their first links.
    pub fn survey_origins(&mut self) {
        let (Some(guidance), here, now) = (self.informing(), self.lp.id(), self.now()) else { return };
        for exit in 0..self.span.exits {
            let queue = self.origin_queue(exit).into();
            let Some(&Waiting { since, .. }) = self.lp.front(queue) else { continue };
            self.watch_queues();
            self.ask_for_origin(exit);
            let in_turn_ms =
                guidance.headway_ms((here, exit), now).saturating_mul(self.lp.queue(queue).len() as u32);
            let shut_ms = self.shut_ms(self.exit(exit).incidents, since);
            self.report((here, exit), Queue::AtOrigin, in_turn_ms.max(since.age_at(now) - shut_ms));
        }
    }

    fn report(&mut self, link @ (from, exit): LinkPlace, queue: Queue, delay_ms: u32) {
        let Some(guidance) = self.informing() else { return };
        let Some(Bulletin { link, ms, desks }) = guidance.bulletin(link, queue, delay_ms, self.now()) else {
            return;
        };
        if guidance.keeps_surveys() {
            let [turn, high, low] = queue.words();
            let row = [from, exit.into(), turn, high, low, ms].map(u64::from);
            return self.lp.emit(self.model.settings.choice_tables() + 1, &row);
        }
        self.tell(desks, Message::Bulletin { link, queue, ms });
    }

    pub fn tell(&mut self, desks: &[LpId], bulletin: Message<N::Route>) {
        let delay = LAG_MS.max(self.model.network.least_delay_ms());
        desks.iter().for_each(|&desk| self.lp.send(desk, delay, bulletin.pack()));
    }

    fn bucket_queue(&self, link: u32) -> usize {
        self.mailbox() + 1 + mix(link.into()) as usize % BUCKETS
    }

    fn has_lapsed(&self, since: Stamp) -> bool {
        Time::from(since.age_at(self.now())) > SURVEY_MS
    }

    /// At a desk.
    pub fn file_bulletin(&mut self, link: u32, queue: Queue, ms: u32) {
        let bucket = self.bucket_queue(link);
        while self.lp.front(bucket).is_some_and(|oldest| self.has_lapsed(oldest.since)) {
            self.lp.pop_front(bucket);
        }
        self.lp.push_back(
            bucket,
            Waiting { since: Stamp::of(self.now()), vehicle: queue.pack(link, ms), exit: 0 },
        );
    }

    /// See [`crate::Bulletins`].
    pub fn filed_ms(&self, link: u32, is_wanted: &dyn Fn(Queue) -> bool) -> Option<u32> {
        let all = self.lp.queue(self.bucket_queue(link));
        all.filter(|it| {
            it.vehicle.trip == link && !self.has_lapsed(it.since) && is_wanted(Queue::unpack(it.vehicle))
        })
        .map(|it| it.vehicle.delay_ms)
        .max()
    }
}
