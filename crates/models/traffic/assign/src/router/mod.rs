//! Fastest routes under the travel times of a loading, by time-dependent A* with landmarks.
//!
//! Of two ways that reach an intersection at the same moment, the one by the lower arc is taken. So a route
//! depends on the times alone, and not on the landmarks or the order of the search.

mod graph;
mod journey;
mod landmarks;
mod travel_times;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub use graph::{ArcId, Graph, NEVER};
pub(crate) use journey::Journey;
pub use landmarks::Landmarks;
use tidewarp_model::{LpId, Time};
pub use travel_times::{BIN_MS, TravelTimes};

pub struct Router {
    pub graph: Graph,
    pub times: TravelTimes,
}

/// The working memory of searches, and what the last one found.
#[derive(Default)]
pub struct Search {
    origin: LpId,
    /// By intersection.
    labels: Vec<Label>,
    reached: Vec<LpId>,
    /// The least time that a route through an intersection could take, above the intersection.
    open: BinaryHeap<Reverse<u64>>,
}

#[derive(Clone, Copy)]
struct Label {
    /// Since the departure.
    elapsed_ms: u32,
    /// The bound on the time still to go.
    remaining_ms: u32,
    arc: ArcId,
    previous: LpId,
}

impl Label {
    const UNREACHED: Self = Self { elapsed_ms: NEVER, remaining_ms: 0, arc: 0, previous: 0 };
}

impl Router {
    /// The time since the departure on leaving an arc, given that on reaching it.
    #[inline]
    pub(crate) fn after(&self, arc: ArcId, depart: Time, elapsed_ms: u32) -> u32 {
        // Every link takes some time, so only a trip at its origin has used none.
        let elapsed_ms = if elapsed_ms == 0 { self.times.origin_wait_ms(arc, depart) } else { elapsed_ms };
        let delayed_ms = self.times.delayed_ms(arc, depart + Time::from(elapsed_ms));
        elapsed_ms.saturating_add(delayed_ms.unwrap_or(self.graph.arc(arc).empty_ms))
    }

    /// How long a route takes, unless it is closed.
    pub fn route_ms(&self, depart: Time, arcs: impl IntoIterator<Item = ArcId>) -> Option<u32> {
        Some(arcs.into_iter().fold(0, |elapsed_ms, arc| self.after(arc, depart, elapsed_ms)))
            .filter(|&ms| ms != NEVER)
    }

    /// How long the fastest route takes, if that is under the limit. A low limit ends most searches at once.
    pub fn fastest(
        &self,
        search: &mut Search,
        landmarks: &Landmarks,
        [origin, destination]: [LpId; 2],
        depart: Time,
        limit_ms: u32,
    ) -> Option<u32> {
        let journey = Journey { origin, goal: destination, last: None };
        self.fastest_for(search, landmarks, journey, limit_ms, |arc, ms| self.after(arc, depart, ms))
    }

    /// Finds the fastest routes to every intersection.
    pub fn fastest_to_all(&self, search: &mut Search, origin: LpId, depart: Time) {
        self.explore(search, origin, None, NEVER, |arc, ms| self.after(arc, depart, ms), |_| 0);
    }

    #[inline]
    fn explore(
        &self,
        search: &mut Search,
        origin: LpId,
        destination: Option<LpId>,
        mut limit_ms: u32,
        after: impl Fn(ArcId, u32) -> u32,
        least_remaining_ms: impl Fn(LpId) -> u32,
    ) {
        search.reset(origin, self.graph.intersections());
        let start = Label { elapsed_ms: 0, remaining_ms: least_remaining_ms(origin), ..Label::UNREACHED };
        if start.remaining_ms < limit_ms {
            search.improve(origin, start, destination != Some(origin));
        }
        while let Some((at, elapsed_ms)) = search.settle_next(limit_ms) {
            for id in self.graph.leaving(at) {
                let (arc, elapsed_ms) = (self.graph.arc(id), after(id, elapsed_ms));
                let known = search.labels[arc.to as usize];
                if (elapsed_ms, id) >= (known.elapsed_ms, known.arc) {
                    continue;
                }
                let remaining_ms =
                    if known.elapsed_ms == NEVER { least_remaining_ms(arc.to) } else { known.remaining_ms };
                if elapsed_ms.saturating_add(remaining_ms) >= limit_ms {
                    continue;
                }
                let arrives = destination == Some(arc.to);
                if arrives {
                    // The search goes on through ties, to find the lowest arcs.
                    limit_ms = elapsed_ms + 1;
                }
                let goes_on = !arrives && !arc.enters_centroid && elapsed_ms < known.elapsed_ms;
                search.improve(arc.to, Label { elapsed_ms, remaining_ms, arc: id, previous: at }, goes_on);
            }
        }
    }
}

impl Search {
    /// The time to an intersection that the search was for.
    pub fn elapsed_ms(&self, destination: LpId) -> Option<u32> {
        Some(self.labels[destination as usize].elapsed_ms).filter(|&ms| ms != NEVER)
    }

    /// The route to it, which must have been found.
    pub fn route(&self, destination: LpId) -> Vec<ArcId> {
        let (mut arcs, mut at) = (Vec::new(), destination);
        while at != self.origin {
            let Label { arc, previous, .. } = self.labels[at as usize];
            arcs.push(arc);
            at = previous;
        }
        arcs.reverse();
        arcs
    }

    fn reset(&mut self, origin: LpId, intersections: u32) {
        self.origin = origin;
        self.open.clear();
        self.reached.drain(..).for_each(|at| self.labels[at as usize] = Label::UNREACHED);
        self.labels.resize(intersections as usize, Label::UNREACHED);
    }

    #[inline]
    fn improve(&mut self, at: LpId, label: Label, goes_on: bool) {
        if std::mem::replace(&mut self.labels[at as usize], label).elapsed_ms == NEVER {
            self.reached.push(at);
        }
        if goes_on {
            self.open.push(Reverse(u64::from(label.elapsed_ms + label.remaining_ms) << 32 | u64::from(at)));
        }
    }

    #[inline]
    fn settle_next(&mut self, limit_ms: u32) -> Option<(LpId, u32)> {
        loop {
            let Reverse(key) = self.open.pop()?;
            let (least_ms, at) = ((key >> 32) as u32, key as LpId);
            let Label { elapsed_ms, remaining_ms, .. } = self.labels[at as usize];
            if least_ms == elapsed_ms + remaining_ms {
                return (least_ms < limit_ms).then_some((at, elapsed_ms));
            }
        }
    }
}
