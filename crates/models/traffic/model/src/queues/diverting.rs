//! Drivers who change their routes on the way, on a network that has [`Guidance`]. `journal/diversion.md` has the reasons.

use bytemuck::{Pod, Zeroable, cast, cast_mut};
use tidewarp_model::ColumnKind::U32;
use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Table, Time};

use super::event::{Message, Stamp, TRIP_ENDS, Vehicle, Waiting};
use super::intersection::Intersection;
use crate::incident::next_opening;
use crate::{Call, Guidance, Network, Spot};

/// An intersection with a queue looks at it this often. What it finds takes a while to be heard, and holds until the next.
const SURVEY_MS: Time = 60_000;
const LAG_MS: Time = 30_000;
/// A shorter wait is never news.
const LEAST_WAIT_MS: u32 = 60_000;
/// A desk's bulletins are a hash table. Where a bucket is full, the quickest link is forgotten.
const BUCKETS: usize = 256;
const BUCKET: usize = 4;

pub const TOTALS: [&str; 3] = ["diversions", "informed_trips", "informed_travel_ms"];

/// A row for each time that a driver takes a new route, with the intersection at which that begins.
pub fn diversions_table() -> Table {
    Table::new("diversions", &[("trip", U32), ("at", U32)])
}

/// An intersection's cells come before the last of all: at a desk the table of [`Heard`], and then these two.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Tally {
    informed_travel_ms: u64,
    informed_trips: u32,
    diversions: u32,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Timers {
    next_survey: Time,
    /// When a desk's last bulletin lapses.
    news_until: Time,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Heard {
    until: Time,
    link: u32,
    travel_ms: u32,
}

pub fn cells<Route>(guidance: &dyn Guidance<Route>, lp: LpId) -> usize {
    2 + if guidance.is_desk(lp) { BUCKETS * BUCKET } else { 0 }
}

impl<'a, N: Network> Intersection<'a, '_, N> {
    #[inline(always)]
    fn guidance(&self) -> Option<&'a dyn Guidance<N::Route>> {
        self.model.network.guidance()
    }

    /// With nobody informed, queues are just those of any other run.
    #[inline(always)]
    fn informing(&self) -> Option<&'a dyn Guidance<N::Route>> {
        self.guidance().filter(|guidance| guidance.informs_anyone())
    }

    fn tally_mut(&mut self) -> &mut Tally {
        cast_mut(self.lp.cell_mut(self.lp.cells().len() - 3))
    }

    fn timers(&self) -> Timers {
        cast(self.lp.cells()[self.lp.cells().len() - 2])
    }

    fn timers_mut(&mut self) -> &mut Timers {
        cast_mut(self.lp.cell_mut(self.lp.cells().len() - 2))
    }

    fn bucket(&self, link: u32) -> impl Iterator<Item = (usize, Heard)> {
        let first = self.lp.cells().len() - 3 - BUCKET * (1 + mix(link.into()) as usize % BUCKETS);
        (first..first + BUCKET).map(|cell| (cell, cast(self.lp.cells()[cell])))
    }

    /// Holds those who stand on an approach because a link is shut. They keep their places on it.
    pub fn lay_by(&self, approach: u16) -> usize {
        usize::from(self.origin_queue(self.span.exits)) + usize::from(approach)
    }

    /// Where a vehicle that is due at an exit's end after `delay` is sent, and after how long.
    #[inline(always)]
    pub fn next_stop(&self, exit: u16, vehicle: &mut Vehicle<N::Route>, delay: Time) -> (LpId, Time) {
        let (road, link) = (self.exit(exit), (self.lp.id(), exit));
        let call = |it: &dyn Guidance<_>| {
            it.call(vehicle.route, link, road.to, road.free_flow_ms, self.now() + delay)
        };
        let Some(Call { to, lead_ms, route, .. }) = self.guidance().and_then(call) else {
            return (road.to, delay);
        };
        vehicle.route = route;
        (to, delay - Time::from(lead_ms))
    }

    /// Says whether the vehicle came only for news, and has been sent on.
    #[inline(always)]
    pub fn answer_call(&mut self, approach: u16, crowded: bool, vehicle: &Vehicle<N::Route>) -> bool {
        let Some(guidance) = self.guidance().filter(|it| it.is_desk(self.lp.id())) else { return false };
        let now = self.now();
        let news = |link| {
            self.bucket(link)
                .find(|(_, it)| it.link == link && it.until > now)
                .map(|(_, heard)| heard.travel_ms)
        };
        let news = (self.timers().news_until > now).then_some(&news as _);
        let Some(Call { to, lead_ms, route, has_diverted }) =
            guidance.answer(vehicle.route, vehicle.trip, now, news)
        else {
            return false;
        };
        if has_diverted {
            self.count_diversion(vehicle.trip, to);
        }
        let vehicle = Vehicle { route, ..*vehicle };
        self.lp.send(to, lead_ms.into(), Message::Arrive { approach, crowded, vehicle }.pack());
        true
    }

    /// The exit that a driver takes in place of this one, which the route has just given, and the rest of the route.
    #[inline(always)]
    pub fn turn_off(
        &mut self,
        approach: Option<u16>,
        trip: u32,
        (exit, route): (u16, N::Route),
    ) -> (u16, N::Route) {
        let Some(guidance) = self.guidance() else { return (exit, route) };
        let spot = self.spot(approach, trip, self.now());
        let Some(other) = guidance.turn_off(spot, (exit != TRIP_ENDS).then_some(exit), route) else {
            return (exit, route);
        };
        // A route that was too long to carry is merely continued.
        if exit != TRIP_ENDS {
            self.count_diversion(trip, spot.at);
        }
        other
    }

    #[inline(always)]
    fn spot(&self, approach: Option<u16>, trip: u32, time: Time) -> Spot {
        let came_by = approach.map(|approach| self.approach(approach)).map(|road| (road.from, road.exit));
        Spot { at: self.lp.id(), came_by, trip, time }
    }

    fn count_diversion(&mut self, trip: u32, at: LpId) {
        self.tally_mut().diversions += 1;
        self.lp.emit(self.model.settings.choice_tables(), &[trip.into(), at.into()]);
    }

    fn opening_of(&self, exit: u16, time: Time) -> Time {
        if exit == TRIP_ENDS { time } else { next_opening(self.incidents(self.exit(exit).incidents), time) }
    }

    /// Says whether a vehicle has joined those who wait for a shut link. An informed driver knows why they wait, and passes them.
    #[inline(always)]
    pub fn waits_aside(&mut self, approach: u16, waiting: Waiting<N::Route>) -> bool {
        let Some(guidance) = self.informing().filter(|_| self.lp.front(self.lay_by(approach)).is_some())
        else {
            return false;
        };
        if guidance.is_informed(waiting.vehicle.trip)
            && self.opening_of(waiting.exit, self.now()) == self.now()
        {
            return false;
        }
        self.lp.push_back(self.lay_by(approach), waiting);
        let length = self.queue_length(approach) + self.lp.queue(self.lay_by(approach)).len();
        self.outflow_mut(approach).note_queue(length);
        true
    }

    /// Says whether an approach's first vehicle, which would find its exit shut at `ready`, has turned off or pulled over.
    #[inline(always)]
    pub fn gives_way(&mut self, approach: u16, exit: u16, ready: Time) -> bool {
        let Some(guidance) = self.guidance().filter(|_| self.opening_of(exit, ready) != ready) else {
            return false;
        };
        let mut queue = Vec::from_iter(self.lp.queue(approach.into()).copied());
        let has_turned = self.turn_off_in_queue(approach, &mut queue[0], ready);
        if !has_turned && !guidance.informs_anyone() {
            return false;
        }
        while self.lp.pop_front(approach.into()).is_some() {}
        if !has_turned {
            self.remind_at(self.opening_of(exit, ready), Message::Reopens { approach });
        }
        for mut waiting in queue {
            let stays = has_turned
                || (guidance.is_informed(waiting.vehicle.trip)
                    && (self.opening_of(waiting.exit, ready) == ready
                        || self.turn_off_in_queue(approach, &mut waiting, ready)));
            self.lp.push_back(if stays { approach.into() } else { self.lay_by(approach) }, waiting);
        }
        true
    }

    /// Says whether the driver has found an open exit.
    fn turn_off_in_queue(&mut self, approach: u16, waiting: &mut Waiting<N::Route>, time: Time) -> bool {
        let (spot, route) = (self.spot(Some(approach), waiting.vehicle.trip, time), waiting.vehicle.route);
        let other = self.guidance().and_then(|guidance| guidance.turn_off(spot, Some(waiting.exit), route));
        let Some(other) = other.filter(|&(exit, _)| self.opening_of(exit, time) == time) else {
            return false;
        };
        (waiting.exit, waiting.vehicle.route) = other;
        self.count_diversion(spot.trip, spot.at);
        true
    }

    pub fn leave_lay_by(&mut self, approach: u16) {
        let lay_by = self.lay_by(approach);
        for waiting in Vec::from_iter(std::iter::from_fn(|| self.lp.pop_front(lay_by))) {
            if !self.waits_aside(approach, waiting) {
                self.join_queue(approach, waiting);
            }
        }
    }

    /// For a vehicle that joins a queue.
    #[inline(always)]
    pub fn watch_queues(&mut self) {
        if self.informing().is_some() && self.timers().next_survey <= self.now() {
            self.timers_mut().next_survey = self.now() + SURVEY_MS;
            self.remind_at(self.now() + SURVEY_MS, Message::Survey);
        }
    }

    /// Tells the desks of the approaches that are unusually slow. Nothing may be leaving one, so it goes by those who wait.
    pub fn survey(&mut self) {
        let (Some(guidance), now) = (self.guidance(), self.now()) else { return };
        for approach in 0..self.span.approaches {
            let (road, lay_by) = (self.approach(approach), self.lay_by(approach));
            let waited_ms = |queue| self.lp.front(queue).map(|first| { first.since }.age_at(now));
            let (queued_ms, aside_ms) = (waited_ms(approach.into()), waited_ms(lay_by));
            if queued_ms.or(aside_ms).is_none() {
                continue;
            }
            let incidents = self.incidents(road.incidents);
            let headway_ms =
                if next_opening(incidents, now) == now { road.headway_despite(incidents, now) } else { 0 };
            let to_clear_ms = headway_ms.saturating_mul(self.queue_length(approach) as u32);
            let aside_ms = aside_ms.filter(|_| self.is_filled_by_lay_by(approach));
            let wait_ms = to_clear_ms.max(queued_ms.max(aside_ms).unwrap_or(0));
            self.watch_queues();
            let travel_ms = road.empty_ms().saturating_add(wait_ms);
            if wait_ms >= LEAST_WAIT_MS
                && let Some(bulletin) = guidance.bulletin((road.from, road.exit), travel_ms, now)
            {
                let delay = LAG_MS.max(self.model.network.least_delay_ms());
                let message = Message::Bulletin { link: bulletin.link, travel_ms }.pack();
                bulletin.desks.iter().for_each(|&desk| self.lp.send(desk, delay, message));
            }
        }
    }

    /// Whether they take most of the link's places, so that soon nobody will get past.
    fn is_filled_by_lay_by(&self, approach: u16) -> bool {
        let (here, id) = (self.lp.id(), self.approach(approach).id);
        let link = self.model.network.links(&(here..here + 1).into()).into_iter().find(|link| link.id == id);
        link.is_some_and(|link| 4 * self.lp.queue(self.lay_by(approach)).len() >= 3 * link.places() as usize)
    }

    pub fn take_bulletin(&mut self, link: u32, travel_ms: u32) {
        let (now, until) = (self.now(), self.now() + SURVEY_MS + 1);
        let worth = |heard: Heard| (heard.link != link, heard.until > now, heard.travel_ms);
        let (cell, before) =
            self.bucket(link).min_by_key(|&(_, heard)| worth(heard)).expect("a bucket has cells");
        if worth(before) < (true, true, travel_ms) {
            *self.lp.cell_mut(cell) = cast(Heard { until, link, travel_ms });
            self.timers_mut().news_until = until;
        }
    }

    /// For a trip that ends now, or is cut short by the end of the run.
    #[inline(always)]
    pub fn add_if_informed(&mut self, trip: u32, departed: Stamp) {
        if self.guidance().is_some_and(|guidance| guidance.is_informed(trip)) {
            let travel_ms = departed.age_at(self.now());
            let tally = self.tally_mut();
            (tally.informed_trips, tally.informed_travel_ms) =
                (tally.informed_trips + 1, tally.informed_travel_ms + u64::from(travel_ms));
        }
    }

    /// `total` is where [`TOTALS`] begin.
    pub fn close_diversions(&mut self, total: usize) {
        let Tally { diversions, informed_trips, informed_travel_ms } = *self.tally_mut();
        for (place, amount) in
            [diversions.into(), informed_trips.into(), informed_travel_ms].into_iter().enumerate()
        {
            self.lp.add_to_total(total + place, amount);
        }
    }
}
