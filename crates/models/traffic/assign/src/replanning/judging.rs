//! What a replanning finds of the routes as they were driven: their times, whether they are lawful, and their gap.

use std::borrow::Cow;

use tidewarp_model::hash::mix;
use tidewarp_traffic::Edition;

use super::{Driven, Replanning, Review, Tally};
use crate::hidden_queues::{Course, hopeful_clock};
use crate::loaded::Loaded;
use crate::roads::BaseNetwork;
use crate::router::{ArcId, Journey, Lawfulness, Reach, Search, Start};

impl<N: BaseNetwork> Replanning<N> {
    pub(super) fn judge(&self, trip: &Driven, search: &mut Search, review: &mut Review) {
        let (router, &Driven { plan, start, ref route, .. }) = (&self.router().0.router, trip);
        tidewarp_model::note_headway();
        let own = match trip.plain {
            Some(plain) => Some(Reach { cost_ms: plain.own_ms, elapsed_ms: plain.own_ms }),
            None => router.reach(start, route.iter().copied()),
        };
        review.tally.expected_ms += own.map_or(0, |own| own.elapsed_ms.into());
        review.tally.tolls_ms += own.map_or(0, |own| u64::from(own.cost_ms - own.elapsed_ms));
        if let Some(Some(replay)) = self.replay.get() {
            review.tally.replayed_ms += replay.on_route_ms(router, plan.time, route);
        }
        let is_sampled = self.switching.step > 0 && mix(plan.trip.into()).is_multiple_of(self.sample_one_in);
        let mut way_out = None;
        if own.is_none() || is_sampled {
            let journey = router.journey(search, start, plan.route.destination, route.iter().copied());
            match own {
                Some(own) => self.add_to_gap(trip, journey, own.cost_ms, search, review),
                None => way_out = self.way_out(&mut review.tally, search, journey, route),
            }
        }
        if let Some(new) =
            way_out.as_ref().or(if let Cow::Owned(turned) = route { Some(turned) } else { None })
        {
            review.new_routes.push((plan.trip, router.graph.encode(start.origin, new.iter().copied())));
        }
    }

    /// For a trip whose route is closed or banned. Gives the one that it takes at once, or else counts it.
    fn way_out(
        &self,
        tally: &mut Tally,
        search: &mut Search,
        journey: Journey,
        route: &[ArcId],
    ) -> Option<Vec<ArcId>> {
        let (Loaded { router, .. }, landmarks, _) = self.router();
        let is_ruled_anew = |&arc: &ArcId| {
            self.roads.changes.get(&router.graph.link(arc)).is_some_and(|it| it.closed || it.rules.is_some())
        };
        let count = match router.lawfulness(search, landmarks, journey, route) {
            Lawfulness::Lawful => return None,
            Lawfulness::Late(_) | Lawfulness::CutOff if self.roads.edition < Edition::Corrections => {
                &mut tally.cut_off
            }
            Lawfulness::Reroutable(other) | Lawfulness::Late(other) if self.switching.step == 0 => {
                return Some(other);
            }
            Lawfulness::Reroutable(_) => &mut tally.forbidden,
            Lawfulness::CutOff if route.iter().any(is_ruled_anew) => &mut tally.cut_off,
            // An import may have counted on a delay to bring it there after a ban's hours.
            Lawfulness::Late(_) | Lawfulness::CutOff => {
                let may_wait = self.roads.edition >= Edition::Refinements;
                if let Some(other) =
                    may_wait.then(|| router.waiting_route(search, landmarks, journey, route)).flatten()
                {
                    tally.waiting += 1;
                    return (other != route).then_some(other);
                }
                &mut tally.late
            }
        };
        *count += 1;
        None
    }

    fn add_to_gap(
        &self,
        trip: &Driven,
        journey: Journey,
        own_ms: u32,
        search: &mut Search,
        review: &mut Review,
    ) {
        let ((Loaded { router, .. }, landmarks, _), tally) = (self.router(), &mut review.tally);
        tally.avoidable_ms += u64::from(self.avoidable_ms(journey, search, &trip.route).unwrap_or(0));
        let best_ms = router.cheapest(search, landmarks, journey, own_ms).unwrap_or(own_ms);
        let [own_ms, best_ms] = [own_ms, best_ms].map(u64::from);
        tally.own_ms += own_ms;
        tally.best_ms += best_ms;
        if !trip.searches_anyway {
            tally.unforeseen_ms += u64::from(self.empty_ms(trip)).saturating_sub(best_ms);
        }
        review.gap_sample.push([trip.plan.trip.into(), trip.plan.time, own_ms, best_ms]);
    }

    /// What its route would cost with no delays. One that was ever the best is seldom beaten by more than its delays.
    pub(super) fn empty_ms(&self, &Driven { start, ref route, plain, .. }: &Driven) -> u32 {
        let graph = &self.router().0.router.graph;
        let alone = || {
            graph.cost_of(
                Start { is_alone: true, ..start },
                route.iter().copied(),
                graph.empty_clock(start.depart),
            )
        };
        plain.map_or_else(|| alone().map_or(0, |reach| reach.cost_ms), |plain| plain.empty_ms)
    }

    /// A trip's waits for full exits, where a way round with room to spare is faster, or may be for all that bins can tell.
    fn avoidable_ms(&self, journey: Journey, search: &mut Search, route: &[ArcId]) -> Option<u32> {
        let ((loaded, landmarks, ways), start) = (self.router(), journey.start);
        let (graph, course) = (&loaded.router.graph, Course::new(loaded, start, route));
        let queues = Vec::from_iter(course.queues());
        queues.first()?;
        let clock = hopeful_clock(loaded, start, route, &queues);
        graph.cheapest(
            search,
            landmarks,
            journey,
            graph.cost_of(start, route.iter().copied(), clock)?.cost_ms,
            clock,
        )?;
        let other = Some(journey.route(search))
            .filter(|other| !ways.part_in_sight(&self.roads, graph, [route, other]))?;
        Some(course.queues_beside(&other).map(|queue| queue.wait_ms).sum())
    }
}
