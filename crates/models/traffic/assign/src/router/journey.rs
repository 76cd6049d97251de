//! What a trip's route must do, and the search for the fastest that does it.

use tidewarp_model::{LpId, Time};

use super::{ArcId, Landmarks, NEVER, Router, Search};

#[derive(Clone, Copy)]
pub struct Journey {
    pub origin: LpId,
    /// Where the search ends, and the arc that is driven from there.
    pub goal: LpId,
    pub last: Option<ArcId>,
}

impl Journey {
    /// The route that a search for it has found.
    pub fn route(self, search: &Search) -> Vec<ArcId> {
        search.route(self.goal).into_iter().chain(self.last).collect()
    }
}

impl Router {
    /// For a trip with this route. One that ends at the intersection where it began is bound for a place along its
    /// last link, so it keeps that link; or if that is closed, takes the link there that it can drive soonest.
    pub(crate) fn journey(
        &self,
        search: &mut Search,
        [origin, destination]: [LpId; 2],
        depart: Time,
        route: impl Iterator<Item = ArcId>,
    ) -> Journey {
        let is_open = |arc: &ArcId| self.graph.arc(*arc).empty_ms != NEVER;
        let last = (origin == destination).then(|| route.last()).flatten().map(|own| {
            if is_open(&own) {
                return own;
            }
            self.fastest_to_all(search, origin, depart);
            let entering =
                (0..self.graph.arcs() as ArcId).filter(|&arc| self.graph.arc(arc).to == destination);
            let arrival =
                |arc| Some((self.after(arc, depart, search.elapsed_ms(self.graph.tail(arc))?), arc));
            entering.filter(is_open).filter_map(arrival).min().map_or(own, |(_, arc)| arc)
        });
        Journey { origin, goal: last.map_or(destination, |arc| self.graph.tail(arc)), last }
    }

    /// How long its fastest route takes, if that is under the limit. `after` gives the time since the departure on
    /// leaving an arc, from that on reaching it, and never less than the empty arc would.
    #[inline]
    pub(crate) fn fastest_for(
        &self,
        search: &mut Search,
        landmarks: &Landmarks,
        Journey { origin, goal, last }: Journey,
        limit_ms: u32,
        after: impl Fn(ArcId, u32) -> u32,
    ) -> Option<u32> {
        let bounds = landmarks.of(goal);
        self.explore(search, origin, Some(goal), limit_ms, &after, |at| landmarks.of(at).least_ms_to(bounds));
        let elapsed_ms = search.elapsed_ms(goal)?;
        Some(last.map_or(elapsed_ms, |arc| after(arc, elapsed_ms))).filter(|&ms| ms < limit_ms)
    }
}
