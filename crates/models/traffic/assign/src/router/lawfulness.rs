//! Whether a trip may drive a route on the present roads, and what is left to it if not.

use tidewarp_model::Time;

use super::{ArcId, Graph, Journey, Landmarks, NEVER, Router, Search, Start};
use crate::plans::{Plan, Plans};

/// One who waits for the end of a ban takes another way only if that saves so much. No route knows of the queue in which
/// those who have waited then leave, so they would all crowd into one that is a second shorter.
pub(super) const WORTH_LEAVING_A_WAIT_MS: u32 = 300_000;

#[derive(Debug, PartialEq)]
pub enum Lawfulness {
    Lawful,
    /// It is closed or banned, and this is the cheapest that is not.
    Reroutable(Vec<ArcId>),
    /// Every route meets a ban in its hours, or nearly so. But on empty roads this one, which may be its own, would not.
    Late(Vec<ArcId>),
    CutOff,
}

impl Router {
    /// For a trip that is [late](Lawfulness::Late), the route on which it waits for the end of a ban, if it can.
    pub(crate) fn waiting_route(
        &self,
        search: &mut Search,
        landmarks: &Landmarks,
        journey: Journey,
        route: &[ArcId],
    ) -> Option<Vec<ArcId>> {
        let journey = Journey { start: Start { waits: true, ..journey.start }, ..journey };
        let own = self.reach(journey.start, route.iter().copied());
        let limit_ms = own.map_or(NEVER, |own| own.cost_ms.saturating_sub(WORTH_LEAVING_A_WAIT_MS));
        self.cheapest(search, landmarks, journey, limit_ms)
            .map(|_| journey.route(search))
            .or(own.map(|_| route.into()))
    }

    /// The journey is that of [`Self::journey`].
    pub(crate) fn lawfulness(
        &self,
        search: &mut Search,
        landmarks: &Landmarks,
        journey: Journey,
        route: &[ArcId],
    ) -> Lawfulness {
        let (graph, start) = (&self.graph, Start { caution_ms: 0, is_alone: true, ..journey.start });
        let alone = graph.empty_clock(start.depart);
        if self.reach(journey.start, route.iter().copied()).is_some() {
            Lawfulness::Lawful
        } else if self.cheapest(search, landmarks, journey, NEVER).is_some() {
            Lawfulness::Reroutable(journey.route(search))
        } else if graph.cost_of(start, route.iter().copied(), alone).is_some() {
            Lawfulness::Late(route.into())
        } else if graph.cheapest(search, landmarks, Journey { start, ..journey }, NEVER, alone).is_some() {
            Lawfulness::Late(journey.route(search))
        } else {
            Lawfulness::CutOff
        }
    }
}

impl Graph {
    /// That of a vehicle which has the roads to itself.
    pub(crate) fn empty_clock(&self, depart: Time) -> impl Fn(ArcId, u32) -> u32 + Copy {
        move |arc, elapsed_ms| elapsed_ms.saturating_add(self.alone_ms(arc, depart + Time::from(elapsed_ms)))
    }

    /// Whether a plan that was made on other roads, or for another trip, is a lawful way to its destination on these when they
    /// are empty. Its code may mean anything here.
    pub(crate) fn admits(&self, start: Start, plan: &Plan, plans: &Plans) -> bool {
        let (mut route, mut is_on_the_map) = (plan.route, true);
        let arcs = Vec::from_iter(self.walk(start.origin, |at, straight| {
            let exit = route.next_exit(straight, &plans.long_routes.words)?;
            is_on_the_map = usize::from(exit) < self.leaving(at).len();
            is_on_the_map.then_some(exit)
        }));
        is_on_the_map
            && arcs.last().map_or(start.origin, |&last| self.arc(last).to) == plan.route.destination
            && !arcs.iter().rev().skip(1).any(|&arc| self.arc(arc).enters_centroid)
            && self.cost_of(start, arcs, self.empty_clock(start.depart)).is_some()
    }
}
