//! How a replanning finds the routes that it proposes.

use std::cell::Cell;

use tidewarp_router::{Clock, Fan, Wish};

use super::{Driven, INTERSECTIONS_FOR_A_TRIP, Memory, Offer, Replanning};
use crate::hidden_queues::{Course, HiddenQueue};
use crate::roads::BaseNetwork;
use crate::router::{ArcId, NEVER, Router, Start};

/// A trip that looks for a faster route. It is the clock by which the trip compares them.
pub(super) struct Case<'a> {
    router: &'a Router,
    trip: &'a Driven<'a>,
    queues: Vec<HiddenQueue>,
    /// `None` if its own is closed or banned.
    pub own_ms: Option<u32>,
    pub to_beat_ms: u32,
}

impl Clock for Case<'_> {
    #[inline(always)]
    fn after(&self, arc: ArcId, elapsed_ms: u32) -> u32 {
        let turn_ms = self.queues.iter().find(|queue| queue.exit == arc).map_or(0, |queue| queue.turn_ms[0]);
        self.router.warily_after(arc, self.trip.plan.time, elapsed_ms).saturating_add(turn_ms)
    }
}

impl Case<'_> {
    fn cost_ms(&self, route: &[ArcId]) -> Option<u32> {
        self.router.graph.cost_by(self.trip.start, route.iter().copied(), self).map(|reach| reach.cost_ms)
    }

    /// Times a route that was found by guesses.
    fn pays(&self, other: &[ArcId]) -> bool {
        *other != *self.trip.route && self.cost_ms(other).is_some_and(|ms| ms < self.to_beat_ms)
    }
}

impl<N: BaseNetwork> Replanning<N> {
    pub(super) fn case_of<'a>(&'a self, trip: &'a Driven) -> Case<'a> {
        let loaded = &self.router().0;
        let own_ms = trip.plain.map(|plain| plain.own_ms);
        let (mut case, mut hidden_ms) =
            (Case { router: &loaded.router, trip, queues: Vec::new(), own_ms, to_beat_ms: NEVER }, 0);
        if own_ms.is_none() {
            let course = Course::new(loaded, trip.start, &trip.route);
            (case.queues, hidden_ms) = (course.queues().collect(), course.most_hidden_ms());
            case.own_ms = case.cost_ms(&trip.route);
        }
        let to_beat_ms = |own_ms| self.switching.to_beat_ms(trip.plan.trip, own_ms, hidden_ms);
        Case { to_beat_ms: case.own_ms.map_or(NEVER, to_beat_ms), ..case }
    }

    pub(super) fn has_reason_to_search(&self, case: &Case) -> bool {
        case.trip.searches_anyway || case.to_beat_ms > self.empty_ms(case.trip)
    }

    /// What the admission is to hear of a trip, if anything.
    pub(super) fn offer(&self, trip: &Driven, other: Option<Vec<ArcId>>) -> Option<Offer> {
        let router = &self.router().0.router;
        let has_queue = |&arc: &ArcId| router.is_ever_delayed(arc) || router.graph.turn_queues.has_lines(arc);
        (other.is_some() || (self.switching.hears_all && trip.route.iter().any(has_queue))).then(|| {
            let codes = [&*trip.route, &other.unwrap_or_default()]
                .map(|arcs| router.graph.encode(trip.start.origin, arcs.iter().copied()));
            Offer { trip: trip.plan.trip, origin: trip.start.origin, depart: trip.plan.time, codes }
        })
    }

    /// For trips of one class that leave one origin in one period. Once their searches prove dearer than one to every intersection,
    /// the rest share that.
    pub(super) fn propose(
        &self,
        alike: &[Driven],
        Memory { search, fan, .. }: &mut Memory,
        offers: &mut Vec<Offer>,
    ) {
        let ((loaded, landmarks, _), looks, mut has_tree) = (self.router(), Cell::new(0), false);
        let is_thin = alike.len() * INTERSECTIONS_FOR_A_TRIP < self.roads.intersections() as usize;
        let (router, atlas) = (&loaded.router, self.contracted.atlas().filter(|_| is_thin));
        for (done, trip @ &Driven { plan, start, .. }) in alike.iter().enumerate() {
            tidewarp_model::note_headway();
            let (case, goal) = (self.case_of(trip), plan.route.destination);
            let is_dear = looks.get() * (alike.len() - done) > done * router.graph.arcs() / 2;
            let other = if !has_tree && !self.has_reason_to_search(&case) {
                None
            } else if let Some(atlas) = atlas.filter(|_| goal != start.origin)
                && let (Some(own_ms), empty_ms @ ..Fan::LONGEST_MS) = (case.own_ms, self.empty_ms(trip))
            {
                let (delay_ms, limit_ms) = (own_ms - empty_ms, case.to_beat_ms);
                let wish = Wish { origin: start.origin, goal, empty_ms, delay_ms, limit_ms };
                fan.candidate(atlas, wish, |arc, ms| case.after(arc, ms)).filter(|other| case.pays(other))
            } else if goal != start.origin && (has_tree || is_dear) {
                if !std::mem::replace(&mut has_tree, true) {
                    // The moment differs from one iteration to the next, so that no route is missed for good.
                    let depart = alike[self.switching.roll(plan.trip) as usize % alike.len()].plan.time;
                    router.graph.cheapest_to_all(search, Start { depart, ..start }, |arc, ms| {
                        router.warily_after(arc, depart, ms)
                    });
                }
                search.reach(goal).map(|_| search.route(goal)).filter(|other| case.pays(other))
            } else {
                has_tree = false;
                let journey = router.journey(search, start, goal, trip.route.iter().copied());
                let clock = |arc, elapsed_ms| {
                    looks.set(looks.get() + 1);
                    case.after(arc, elapsed_ms)
                };
                let found = router.graph.cheapest(search, landmarks, journey, case.to_beat_ms, clock);
                found.map(|_| journey.route(search))
            };
            offers.extend(self.offer(trip, other));
        }
    }
}
