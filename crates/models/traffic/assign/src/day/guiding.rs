//! A day's answers to the queue model.

use std::ops::Range;

use tidewarp_model::{LpId, Time};
use tidewarp_traffic::{
    Bulletin, Bulletins, Call, Edition, Guidance, Intent, LinkPlace, Network, Queue, Spot,
};

use super::adviser::{Adviser, Decision, Driver};
use super::desks::Desks;
use super::outlook::News;
use super::route::{DayRoute, LOOK_EVERY_MS, straight_on};
use super::{Advisers, Day};
use crate::roads::BaseNetwork;
use crate::router::{ArcId, Graph, Start};

/// A desk is asked this long before the link's end. With less, it would often be behind its askers and undo their work.
/// Earlier editions do not ask on a link that is too short for that.
const LEAD_MS: Range<u32> = 2000..15_000;

impl<N: BaseNetwork> Day<N> {
    #[inline]
    fn graph(&self) -> &Graph {
        match &self.aids().0 {
            Advisers::Present(adviser) => &adviser.outlook.today,
            Advisers::Earlier(adviser) => adviser.graph(),
        }
    }

    /// `None` in earlier editions.
    #[inline]
    fn adviser(&self) -> Option<&Adviser> {
        if let Advisers::Present(adviser) = &self.aids().0 { Some(adviser) } else { None }
    }

    #[inline]
    fn is_doubtful(&self, at: LpId, exit: u16) -> bool {
        match &self.aids().0 {
            Advisers::Present(adviser) => adviser.outlook.is_doubtful(self.graph().arc_id(at, exit)),
            Advisers::Earlier(adviser) => adviser.is_near_a_change(at),
        }
    }

    #[inline]
    fn start_after(&self, arc: ArcId, trip: u32, time: Time) -> Start {
        Start { came_by: Some(arc), ..Start::new(self.graph().arc(arc).to, self.class_of(trip), time) }
    }

    fn start(&self, Spot { at, came_by, trip, time }: Spot) -> Start {
        match came_by {
            Some((from, exit)) => self.start_after(self.graph().arc_id(from, exit), trip, time),
            None => self.routed.roads.start(self.graph(), at, trip, time),
        }
    }

    #[inline]
    fn driver(&self, start: Start, exit: Option<u16>, route: DayRoute) -> Driver<'_> {
        Driver {
            start: Start { trail: route.trail(), ..start },
            next: exit.map(|exit| self.graph().arc_id(start.origin, exit)),
            route,
            long_routes: self.routed.long_routes(),
        }
    }

    fn with_first_exit(&self, start: Start, mut route: DayRoute) -> Option<(u16, DayRoute)> {
        Some((route.next_exit(straight_on(start, self.graph()), self.routed.long_routes())?, route))
    }

    /// Says too whether the route is a new one. A fork that a project has made leaves no mark on those who pass it by.
    fn look(&self, adviser: &Adviser, driver: Driver, trip: u32, news: Option<News>) -> (DayRoute, bool) {
        let (Driver { start, route, .. }, draw) = (driver, self.draw(trip) as u16);
        let (route, is_new) = match adviser.look(driver, draw, news) {
            Decision::Takes(other) => (other, true),
            Decision::Keeps(_) if !adviser.outlook.is_usual_fork(start.origin) => return (route, false),
            Decision::Keeps(_) if route.is_cut_short() => (route, false),
            Decision::Keeps(prospect) => (route.with(prospect), false),
        };
        (route.looking_again_at(start.depart + LOOK_EVERY_MS), is_new)
    }
}

impl<N: BaseNetwork> Guidance<DayRoute> for Day<N> {
    #[inline]
    fn informs_anyone(&self) -> bool {
        self.informed > 0
    }

    #[inline]
    fn is_informed(&self, trip: u32) -> bool {
        self.draw(trip) >> u32::BITS < self.informed
    }

    #[inline]
    fn desk_of(&self, intersection: LpId) -> LpId {
        Desks::of(intersection)
    }

    fn keeps_surveys(&self) -> bool {
        self.informs_anyone() && self.usual_day.is_none() && self.routed.roads.edition >= Edition::Refinements
    }

    fn bulletin(
        &self,
        place @ (from, exit): LinkPlace,
        queue: Queue,
        ms: u32,
        now: Time,
    ) -> Option<Bulletin<'_>> {
        let ((advisers, desks), link) = (self.aids(), self.graph().arc_id(from, exit));
        let ms = match advisers {
            Advisers::Present(adviser) => adviser.news_ms(place, queue, ms, now)?,
            Advisers::Earlier(adviser) => adviser.is_news(link, ms, now).then_some(ms)?,
        };
        Some(Bulletin { link, ms, desks: desks.near(from) })
    }

    fn headway_ms(&self, (from, exit): LinkPlace, now: Time) -> u32 {
        let (graph, arc) = (self.graph(), self.graph().arc_id(from, exit));
        (f64::from(graph.headway_ms(arc)) / graph.capacity_at(arc, now)) as u32
    }

    fn is_usually_shut(&self, (from, exit): LinkPlace, time: Time) -> bool {
        self.adviser().is_some_and(|it| it.outlook.is_usually_shut(self.graph().arc_id(from, exit), time))
    }

    #[inline]
    fn enter(&self, spot: Spot, exit: u16, route: DayRoute) -> DayRoute {
        let (graph, arc) = (self.graph(), self.graph().arc_id(spot.at, exit));
        match self.adviser() {
            None => route,
            Some(_) if !graph.is_inside_ban(arc) => route.with_trail(0),
            Some(_) => {
                route.with_trail(graph.trail_after(self.driver(self.start(spot), None, route).start, arc))
            }
        }
    }

    #[inline]
    fn call(&self, arrival: Spot, route: DayRoute, free_flow_ms: u32) -> Option<Call<DayRoute>> {
        let (least_ms, (from, exit)) = (self.least_delay_ms as u32, arrival.came_by?);
        if !route.is_informed() || arrival.at == route.destination() {
            return None;
        }
        let lead_ms = (free_flow_ms / 2).min(LEAD_MS.end.max(least_ms)).min(u16::MAX.into());
        let link = self.graph().arc_id(from, exit);
        let (lead_ms, route) = if self.adviser().is_some() {
            let power = lead_ms.checked_ilog2().filter(|_| self.wants_news(arrival, None, route))?;
            (1 << power, route.calling(link, power))
        } else if route.wants_news_at(arrival.time) && lead_ms >= LEAD_MS.start.max(least_ms) {
            (lead_ms, route.calling_without_trail(link, lead_ms as u16))
        } else {
            return None;
        };
        Some(Call { to: Desks::of(arrival.at), lead_ms, route, has_diverted: false })
    }

    fn answer(
        &self,
        route: DayRoute,
        trip: u32,
        now: Time,
        news: Option<Bulletins>,
    ) -> Option<Call<DayRoute>> {
        let (link, lead_ms, route) = route.at_desk(self.adviser().is_some())?;
        let start = self.start_after(link, trip, now + Time::from(lead_ms));
        let (route, has_diverted) = match &self.aids().0 {
            Advisers::Present(adviser) => {
                let news = news.map(|bulletins| News { bulletins, is_at_origin: false, place: None });
                self.look(adviser, self.driver(start, None, route), trip, news)
            }
            Advisers::Earlier(adviser) => {
                let route = route.looking_again_at(start.depart + LOOK_EVERY_MS);
                adviser.look_ahead(start, route, self.draw(trip) as u16, news, self.routed.long_routes())
            }
        };
        Some(Call { to: start.origin, lead_ms, route, has_diverted })
    }

    #[inline]
    fn wants_news(&self, spot: Spot, exit: Option<u16>, route: DayRoute) -> bool {
        let wants = |adviser: &Adviser| adviser.wants_news(self.driver(self.start(spot), exit, route));
        route.is_informed() && self.adviser().is_some_and(wants)
    }

    fn advise(
        &self,
        spot: Spot,
        intent: Intent<DayRoute>,
        behind: u8,
        news: Option<Bulletins>,
    ) -> Intent<DayRoute> {
        let Intent { exit, route, .. } = intent;
        let driver = self.driver(self.start(spot), Some(exit), route);
        let (is_at_origin, place) = (spot.came_by.is_none(), driver.next.map(|next| (next, behind)));
        let news = news.map(|bulletins| News { bulletins, is_at_origin, place });
        let (route, is_new) =
            self.adviser().map_or((route, false), |it| self.look(it, driver, spot.trip, news));
        let other = is_new.then(|| self.with_first_exit(driver.start, route)).flatten();
        let (exit, route) = other.unwrap_or((exit, route));
        Intent { trip: spot.trip, exit, route, is_new }
    }

    #[inline]
    fn turn_off(&self, spot: Spot, exit: Option<u16>, route: DayRoute) -> Option<(u16, DayRoute)> {
        if !exit.map_or(route.is_cut_short(), |exit| self.is_doubtful(spot.at, exit)) {
            return None;
        }
        let start = self.start(spot);
        match &self.aids().0 {
            Advisers::Present(adviser) => {
                self.with_first_exit(start, adviser.way_round(self.driver(start, exit, route))?)
            }
            Advisers::Earlier(adviser) => {
                adviser.way_round(start, exit, route, route.is_informed(), self.routed.long_routes())
            }
        }
    }

    #[inline]
    fn admission(&self, spot: Spot, exit: Option<u16>, route: DayRoute) -> Time {
        match (self.adviser(), exit) {
            (Some(adviser), Some(exit)) if self.is_doubtful(spot.at, exit) => {
                let start = self.driver(self.start(spot), None, route).start;
                adviser.outlook.admission(start, self.graph().arc_id(spot.at, exit))
            }
            // The trip is not over, and has found no way on.
            (Some(_), None) if route.is_cut_short() => spot.time + LOOK_EVERY_MS,
            _ => spot.time,
        }
    }
}
