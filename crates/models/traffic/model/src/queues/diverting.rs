//! Drivers who change their routes on the way, on a network that has [`Guidance`]. `journal/diversion.md` has the reasons.

use bytemuck::{Pod, Zeroable, cast, cast_mut};
use tidewarp_model::ColumnKind::U32;
use tidewarp_model::hash::mix;
use tidewarp_model::{LpId, Table, Time};

use super::constants::{Approach, IncidentList, Span};
use super::event::{Message, Stamp, TRIP_ENDS, Vehicle, Waiting};
use super::intersection::Intersection;
use crate::incident::{next_opening, time_shut};
use crate::{Bulletins, Call, Edition, Guidance, Incident, Network, Queue, Spot};

/// An intersection with a queue looks at it this often. What it finds takes a while to be heard, and holds until the next.
pub const SURVEY_MS: Time = 60_000;
pub const LAG_MS: Time = 30_000;
/// In earlier editions a shorter wait is never news.
const LEAST_WAIT_MS: u32 = 60_000;
/// A vehicle that is booked to leave within this time, but for a red light, is in no queue worth a look.
const BRIEF_WAIT_MS: Time = 10_000;
/// In earlier editions a desk's bulletins are a table of cells. Where a bucket is full, the quickest link is forgotten.
const BUCKETS: usize = 256;
const BUCKET: usize = 4;

pub const TOTALS: [&str; 3] = ["diversions", "informed_trips", "informed_travel_ms"];

/// A row for each time that a driver takes a new route, with the intersection at which that begins.
pub fn diversions_table() -> Table {
    Table::new("diversions", &[("trip", U32), ("at", U32)])
}

/// An intersection's cells come before the last of all: those of the [news](super::news), or in earlier editions a desk's
/// table of [`Heard`]; and then these two.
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

pub fn cells<Route>(guidance: &dyn Guidance<Route>, lp: LpId, span: &Span, edition: Edition) -> usize {
    let of_desk = if guidance.desk_of(lp) == lp { BUCKETS * BUCKET } else { 0 };
    2 + if edition >= Edition::Refinements { span.approaches.into() } else { of_desk }
}

impl<'a, N: Network> Intersection<'a, '_, N> {
    #[inline(always)]
    fn guidance(&self) -> Option<&'a dyn Guidance<N::Route>> {
        self.model.network.guidance()
    }

    /// With nobody informed, queues are just those of any other run.
    #[inline(always)]
    pub fn informing(&self) -> Option<&'a dyn Guidance<N::Route>> {
        self.guidance().filter(|guidance| guidance.informs_anyone())
    }

    #[inline(always)]
    pub fn has_corrected_days(&self) -> bool {
        self.model.settings.edition >= Edition::Corrections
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

    /// Holds those who stand on an approach because a link is shut or banned. They keep their places on it. The one
    /// after the last approach's has the trips that start here, and whose first link is banned.
    pub fn lay_by(&self, approach: u16) -> usize {
        usize::from(self.origin_queue(self.span.exits)) + usize::from(approach)
    }

    /// Where a vehicle that is due at an exit's end after `delay` is sent, and after how long.
    #[inline(always)]
    pub fn next_stop(
        &self,
        came_by: Option<&Approach>,
        exit: u16,
        vehicle: &mut Vehicle<N::Route>,
        delay: Time,
    ) -> (LpId, Time) {
        let (road, at) = (self.exit(exit), self.lp.id());
        let Some(guidance) = self.guidance() else { return (road.to, delay) };
        let here =
            Spot { at, came_by: came_by.map(|it| (it.from, it.exit)), trip: vehicle.trip, time: self.now() };
        vehicle.route = guidance.enter(here, exit, vehicle.route);
        let arrival = Spot { at: road.to, came_by: Some((at, exit)), time: self.now() + delay, ..here };
        // A trip that is unfinished gets its row wherever it was last sent.
        let is_in_time = |call: &Call<_>| {
            arrival.time - Time::from(call.lead_ms) < self.model.settings.end || !self.has_corrected_days()
        };
        let call = guidance.call(arrival, vehicle.route, road.free_flow_ms).filter(is_in_time);
        let Some(Call { to, lead_ms, route, .. }) = call else {
            return (road.to, delay);
        };
        vehicle.route = route;
        (to, delay - Time::from(lead_ms))
    }

    /// At a desk.
    #[inline(always)]
    pub fn with_news<T>(&self, read: impl FnOnce(Option<Bulletins>) -> T) -> T {
        let now = self.now();
        let news = |link, is_wanted: &dyn Fn(Queue) -> bool| {
            if self.is_refined() {
                return self.filed_ms(link, is_wanted);
            }
            self.bucket(link)
                .find(|(_, it)| it.link == link && it.until > now && is_wanted(Queue::WholeLink))
                .map(|(_, heard)| heard.travel_ms)
        };
        read((self.timers().news_until > now).then_some(&news))
    }

    /// Says whether the vehicle came only for news, and has been sent on.
    #[inline(always)]
    pub fn answer_call(&mut self, approach: u16, crowded: bool, vehicle: &Vehicle<N::Route>) -> bool {
        let Some(guidance) = self.guidance().filter(|it| it.desk_of(self.lp.id()) == self.lp.id()) else {
            return false;
        };
        let Some(Call { to, lead_ms, route, has_diverted }) =
            self.with_news(|news| guidance.answer(vehicle.route, vehicle.trip, self.now(), news))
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
    pub fn spot(&self, approach: Option<u16>, trip: u32, time: Time) -> Spot {
        let came_by = approach.map(|approach| self.approach(approach)).map(|road| (road.from, road.exit));
        Spot { at: self.lp.id(), came_by, trip, time }
    }

    pub fn count_diversion(&mut self, trip: u32, at: LpId) {
        self.tally_mut().diversions += 1;
        self.lp.emit(self.model.settings.choice_tables(), &[trip.into(), at.into()]);
    }

    fn exits_incidents(&self, exit: u16) -> &[Incident] {
        if exit == TRIP_ENDS { &[] } else { self.incidents(self.exit(exit).incidents) }
    }

    /// See [`Guidance::admission`].
    #[inline(always)]
    pub fn admission(
        &self,
        approach: Option<u16>,
        trip: u32,
        (exit, route): (u16, N::Route),
        time: Time,
    ) -> Time {
        let exit = (exit != TRIP_ENDS).then_some(exit);
        self.guidance().map_or(time, |it| it.admission(self.spot(approach, trip, time), exit, route))
    }

    /// Until when, at least, a closure or a ban keeps a vehicle from its exit.
    fn opening_for(
        &self,
        approach: u16,
        Waiting { vehicle, exit, .. }: Waiting<N::Route>,
        time: Time,
    ) -> Time {
        let admission = self.admission(Some(approach), vehicle.trip, (exit, vehicle.route), time);
        next_opening(self.exits_incidents(exit), admission)
    }

    /// Says whether a trip has to wait for the end of a ban on its first link. It holds up nobody.
    #[inline(always)]
    pub fn stays_at_home(&mut self, waiting @ Waiting { vehicle, exit, .. }: Waiting<N::Route>) -> bool {
        let (until, approach) =
            (self.admission(None, vehicle.trip, (exit, vehicle.route), self.now()), self.span.approaches);
        if until > self.now() {
            self.lp.push_back(self.lay_by(approach), waiting);
            self.remind_at(until, Message::Reopens { approach });
        }
        until > self.now()
    }

    /// Says whether a vehicle has joined those who wait for a shut link. An informed driver knows why they wait, and passes them.
    #[inline(always)]
    pub fn waits_aside(&mut self, approach: u16, waiting: Waiting<N::Route>) -> bool {
        let Some(guidance) = self.guidance().filter(|_| self.lp.front(self.lay_by(approach)).is_some())
        else {
            return false;
        };
        if guidance.is_informed(waiting.vehicle.trip)
            && self.opening_for(approach, waiting, self.now()) == self.now()
        {
            return false;
        }
        self.lp.push_back(self.lay_by(approach), waiting);
        let length = self.queue_length(approach) + self.lp.queue(self.lay_by(approach)).len();
        self.outflow_mut(approach).note_queue(length);
        true
    }

    /// Says whether an approach's first vehicle would find its exit shut or banned at `ready`, and has turned off or pulled over.
    #[inline(always)]
    pub fn gives_way(&mut self, approach: u16, mut first: Waiting<N::Route>, ready: Time) -> bool {
        let Some(guidance) = self.guidance() else { return false };
        let opening = self.opening_for(approach, first, ready);
        if opening == ready {
            return false;
        }
        let is_only_shut = opening == next_opening(self.exits_incidents(first.exit), ready);
        let has_turned = self.turn_off_in_queue(approach, &mut first, ready);
        if !has_turned
            && is_only_shut
            && (!guidance.informs_anyone() || self.waits_as_usual(first.exit, ready))
        {
            return false;
        }
        if !has_turned {
            self.remind_at(opening, Message::Reopens { approach });
            self.record_pulling_over(approach, first);
        }
        let (mut queue, mut in_other_lanes) = (self.take_queue(approach.into()), Vec::new());
        queue[0] = first;
        for mut waiting in queue {
            let stays = has_turned
                || (guidance.is_informed(waiting.vehicle.trip)
                    && (self.opening_for(approach, waiting, ready) == ready
                        || self.turn_off_in_queue(approach, &mut waiting, ready)));
            if stays && self.lane_of(approach, waiting) != approach {
                in_other_lanes.push(waiting);
            } else {
                self.lp.push_back(if stays { approach.into() } else { self.lay_by(approach) }, waiting);
            }
        }
        in_other_lanes.into_iter().for_each(|waiting| self.rejoin(approach, waiting));
        true
    }

    /// Nobody passes one who waits for a closure of the study's own, since nobody did in the study.
    pub fn waits_as_usual(&self, exit: u16, time: Time) -> bool {
        exit != TRIP_ENDS && self.guidance().is_some_and(|it| it.is_usually_shut((self.lp.id(), exit), time))
    }

    /// Says whether the driver has found another way.
    fn turn_off_in_queue(&mut self, approach: u16, waiting: &mut Waiting<N::Route>, time: Time) -> bool {
        let (spot, route) = (self.spot(Some(approach), waiting.vehicle.trip, time), waiting.vehicle.route);
        let exit = (waiting.exit != TRIP_ENDS).then_some(waiting.exit);
        let other = self.guidance().and_then(|guidance| guidance.turn_off(spot, exit, route));
        let is_open = |exit| next_opening(self.exits_incidents(exit), time) == time;
        let Some(other) = other.filter(|&(exit, _)| self.has_corrected_days() || is_open(exit)) else {
            return false;
        };
        (waiting.exit, waiting.vehicle.route) = other;
        if exit.is_some() {
            self.count_diversion(spot.trip, spot.at);
        }
        true
    }

    /// The lane group of an approach's link for the exit that a vehicle now wants.
    pub fn lane_of(&self, approach: u16, waiting: Waiting<N::Route>) -> u16 {
        if self.has_corrected_days() {
            self.lane_for(approach, waiting.exit, waiting.vehicle.trip)
        } else {
            approach
        }
    }

    pub fn take_queue(&mut self, queue: usize) -> Vec<Waiting<N::Route>> {
        std::iter::from_fn(|| self.lp.pop_front(queue)).collect()
    }

    #[inline(never)]
    pub fn rejoin(&mut self, approach: u16, waiting: Waiting<N::Route>) {
        let approach = self.lane_of(approach, waiting);
        if !self.waits_aside(approach, waiting) {
            self.join_queue(approach, waiting);
        }
    }

    pub fn leave_lay_by(&mut self, approach: u16) {
        for waiting in self.take_queue(self.lay_by(approach)) {
            if approach < self.span.approaches {
                self.rejoin(approach, waiting);
            } else if !self.stays_at_home(waiting) {
                self.wait_at_origin(waiting);
            }
        }
    }

    /// For a vehicle that is booked to leave at a later time.
    #[inline(always)]
    pub fn watch_booking(&mut self, road: &Approach, time: Time) {
        if self.informing().is_some()
            && self.has_corrected_days()
            && time - self.now() > BRIEF_WAIT_MS + Time::from(self.red_ms(road))
        {
            self.watch_queues();
        }
    }

    fn red_ms(&self, road: &Approach) -> u32 {
        road.red_ms().max(self.lights(road).red_ms(self.now()))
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
            let (road, is_corrected) = (self.approach(approach), self.has_corrected_days());
            let is_empty = |queue| self.lp.front(queue).is_none();
            let has_booked = is_corrected && self.queue_length(approach) > 0;
            let is_clear = is_empty(approach.into()) && is_empty(self.lay_by(approach)) && !has_booked;
            let surge_ms = if self.is_refined() { self.surge_ms(approach) } else { 0 };
            if is_clear && surge_ms == 0 {
                continue;
            }
            self.watch_queues();
            self.ask_for_queue(approach);
            if self.is_refined() {
                self.survey_approach(approach, surge_ms);
            } else if let Some(travel_ms) = if is_corrected {
                self.delay_in_queue_ms(approach)
            } else {
                self.time_with_queue_ms(approach)
            } && let Some(bulletin) = guidance.bulletin(
                (road.from, road.exit),
                Queue::WholeLink,
                self.mean_of_lane_groups_ms(approach).unwrap_or(travel_ms),
                now,
            ) {
                let message =
                    Message::Bulletin { link: bulletin.link, queue: Queue::WholeLink, ms: travel_ms };
                self.tell(bulletin.desks, message);
            }
        }
        if self.is_refined() {
            self.survey_origins();
        }
    }

    /// Without a red light and closures, which drivers reckon with anyway.
    pub fn delay_in_queue_ms(&self, approach: u16) -> Option<u32> {
        let (road, now) = (self.approach(approach), self.now());
        let waited_ms = self.lp.front(approach.into()).map_or(0, |&Waiting { since, exit, .. }| {
            let of_exit = if exit == TRIP_ENDS { 0 } else { self.shut_ms(self.exit(exit).incidents, since) };
            since.age_at(now) - self.shut_ms(road.incidents, since).max(of_exit)
        });
        let least_ms = waited_ms.max(self.time_through_full_exit_ms(approach).unwrap_or(0));
        self.likely_wait_ms(approach, least_ms).checked_sub(self.red_ms(road))
    }

    pub fn shut_ms(&self, incidents: IncidentList, since: Stamp) -> u32 {
        let now = self.now();
        time_shut(self.incidents(incidents), now - Time::from(since.age_at(now))..now) as u32
    }

    /// In earlier editions a link's usual delay is a mean over its lane groups, so that is what decides whether any of their queues is news.
    /// A group with no queue counts as if it flowed at capacity.
    fn mean_of_lane_groups_ms(&self, approach: u16) -> Option<u32> {
        let (split, now) = (self.split(approach).filter(|_| self.has_corrected_days())?, self.now());
        let (mut flows, mut delays) = (0.0, 0.0);
        for &group in split.approaches.iter().take(1 + split.others.at(now).len()) {
            let (road, delay_ms) =
                (self.in_force(group), f64::from(self.delay_in_queue_ms(group).unwrap_or(0)));
            let flow = if delay_ms > 0.0 {
                let standing = self.queue_length(group) + self.lp.queue(self.lay_by(group)).len();
                standing as f64 / (delay_ms + f64::from(self.red_ms(&road)))
            } else {
                self.lights(&road).green_share(now) / f64::from(road.headway_ms)
            };
            (flows, delays) = (flows + flow, delays + flow * delay_ms);
        }
        Some((delays / flows) as u32)
    }

    /// For all in a queue who want the first one's exit. On a long link, the first one's wait lags far behind that.
    fn time_through_full_exit_ms(&self, approach: u16) -> Option<u32> {
        let exit =
            Some(self.lp.front(approach.into())?.exit).filter(|&it| it != TRIP_ENDS && !self.has_room(it))?;
        let vehicles = self.lp.queue(approach.into()).filter(|waiting| waiting.exit == exit).count();
        Some(self.guidance()?.headway_ms((self.lp.id(), exit), self.now()).saturating_mul(vehicles as u32))
    }

    /// The figure of earlier editions.
    fn time_with_queue_ms(&self, approach: u16) -> Option<u32> {
        let wait_ms = self.likely_wait_ms(approach, self.firsts_wait_ms(approach.into()));
        (wait_ms >= LEAST_WAIT_MS).then(|| self.approach(approach).empty_ms().saturating_add(wait_ms))
    }

    fn firsts_wait_ms(&self, queue: usize) -> u32 {
        self.lp.front(queue).map_or(0, |first| { first.since }.age_at(self.now()))
    }

    /// For one more vehicle, if the first has waited so long.
    fn likely_wait_ms(&self, approach: u16, waited_ms: u32) -> u32 {
        let (road, now) = (self.approach(approach), self.now());
        let incidents = self.incidents(road.incidents);
        let headway_ms =
            if next_opening(incidents, now) == now { road.headway_despite(incidents, now) } else { 0 };
        let aside_ms = self.firsts_wait_ms(self.lay_by(approach));
        let aside_ms = if aside_ms > 0 && self.is_filled_by_lay_by(approach) { aside_ms } else { 0 };
        headway_ms.saturating_mul(self.queue_length(approach) as u32).max(waited_ms).max(aside_ms)
    }

    /// Whether they take most of the link's places, so that soon nobody will get past.
    fn is_filled_by_lay_by(&self, approach: u16) -> bool {
        let (here, id) = (self.lp.id(), self.approach(approach).id);
        let link = self.model.network.links(&(here..here + 1).into()).into_iter().find(|link| link.id == id);
        link.is_some_and(|link| 4 * self.lp.queue(self.lay_by(approach)).len() >= 3 * link.places() as usize)
    }

    pub fn take_bulletin(&mut self, link: u32, queue: Queue, travel_ms: u32) {
        let (now, until) = (self.now(), self.now() + SURVEY_MS + 1);
        if self.is_refined() {
            self.timers_mut().news_until = until;
            return self.file_bulletin(link, queue, travel_ms);
        }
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
