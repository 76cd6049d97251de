//! The search where tolls meet times that change. A dearer way to a vertex may then win later: a sooner one by missing a queue or a
//! toll's hours, and one with less toll by losing nothing at a red light. So it keeps each way that no other beats in both.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tidewarp_model::LpId;

use super::{Clock, Goal, Label, Reach, Search, Start};
use crate::histories::Vertex;
use crate::roadmap::{ArcId, Roadmap, Ruled};

/// Tolls on every link would give a vertex thousands of ways. The cheapest are kept.
const MOST_WAYS: usize = 8;

/// The ways to each vertex that nothing has beaten so far.
#[derive(Default)]
pub(super) struct Fronts {
    /// By vertex, one more than the place of its latest way, or 0.
    latest: Vec<u32>,
    ways: Vec<Way>,
    open: BinaryHeap<Reverse<Lead>>,
}

#[derive(Clone, Copy)]
struct Way {
    vertex: Vertex,
    reach: Reach,
    /// As in [`Fronts::latest`], for the one before it.
    earlier: u32,
    is_settled: bool,
}

/// A way that is yet to be taken further.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Lead {
    /// The least that a route by it could cost.
    least_ms: u32,
    reach: Reach,
    arc: ArcId,
    previous: Vertex,
    vertex: Vertex,
    arrives: bool,
}

impl Fronts {
    fn reset(&mut self, vertices: u32) {
        self.ways.drain(..).for_each(|way| self.latest[way.vertex as usize] = 0);
        self.latest.resize(vertices as usize, 0);
        self.open.clear();
    }

    /// Says whether a way is worth a lead, and if so drops those that it beats. Of two equal ways the leads' order decides.
    #[inline]
    fn offer(&mut self, vertex: Vertex, reach: Reach) -> bool {
        let (mut later, mut place, mut settled) = (0, self.latest[vertex as usize], 0);
        while place > 0 {
            let known = self.ways[place as usize - 1];
            settled += usize::from(known.is_settled);
            if settled == MOST_WAYS || beats(known.reach, reach) {
                return known.reach == reach && !known.is_settled;
            }
            match later {
                _ if known.is_settled || !beats(reach, known.reach) => later = place,
                0 => self.latest[vertex as usize] = known.earlier,
                _ => self.ways[later as usize - 1].earlier = known.earlier,
            }
            place = known.earlier;
        }
        self.ways.push(Way { vertex, reach, earlier: self.latest[vertex as usize], is_settled: false });
        self.latest[vertex as usize] = self.ways.len() as u32;
        true
    }

    /// Says whether a way is still unbeaten and unsettled, with room for it.
    #[inline]
    fn settle(&mut self, vertex: Vertex, reach: Reach) -> bool {
        let (mut place, mut own, mut settled) = (self.latest[vertex as usize] as usize, None, 0);
        while place > 0 {
            let known = self.ways[place - 1];
            settled += usize::from(known.is_settled);
            own = own.or((known.reach == reach && !known.is_settled).then_some(place - 1));
            place = known.earlier as usize;
        }
        own.filter(|_| settled < MOST_WAYS).inspect(|&own| self.ways[own].is_settled = true).is_some()
    }
}

impl Roadmap {
    /// From now on searches keep such ways, if there are any tolls.
    pub fn weigh_tolls_against_time(&mut self) {
        if let Some(ruled) = &mut self.ruled {
            ruled.keeps_fronts = !ruled.rulebook.rules().tolls.is_empty();
        }
    }

    /// Goes on from a search that has been reset. Each way's label is put after those of the vertices.
    pub(super) fn explore_fronts(
        &self,
        ruled: &Ruled,
        search: &mut Search,
        (start, goal): (Start, Goal),
        mut limit_ms: u32,
        clock: &impl Clock,
        least_remaining_ms: &dyn Fn(LpId) -> u32,
    ) {
        search.fronts.reset(ruled.histories.vertices());
        search.fronts.offer(search.first, Reach::default());
        search.fronts.settle(search.first, Reach::default());
        let mut next = Some((search.first, (search.first, Reach::default())));
        loop {
            if let Some((previous, here)) = next.take() {
                for id in self.leaving(ruled.histories.intersection(here.0)) {
                    let head = self.arc(id).to;
                    let Some(there @ (to, reach)) = start.step(Some(ruled), here, (id, head), clock) else {
                        continue;
                    };
                    let arrives = goal == Goal::Arc(id) || goal == Goal::Intersection(head);
                    let reach = if arrives { start.finish(Some(ruled), there, clock) } else { reach };
                    let least_ms =
                        reach.cost_ms.saturating_add(if arrives { 0 } else { least_remaining_ms(head) });
                    if least_ms < limit_ms && (arrives || search.fronts.offer(to, reach)) {
                        limit_ms = if arrives { least_ms + 1 } else { limit_ms };
                        let lead = Lead { least_ms, reach, arc: id, previous, vertex: to, arrives };
                        search.fronts.open.push(Reverse(lead));
                    }
                }
            }
            let Some(Reverse(Lead { reach, arc, previous, vertex, arrives, .. })) = search.fronts.open.pop()
            else {
                return;
            };
            if !arrives && !search.fronts.settle(vertex, reach) {
                continue;
            }
            let (label, place) = (
                Label { cost_ms: reach.cost_ms, remaining_ms: 0, arc, previous },
                search.labels.len() as Vertex,
            );
            if goal == Goal::Arc(arc) {
                return search.improve(search.end, label, false);
            }
            search.labels.push(label);
            search.elapsed_ms.push(reach.elapsed_ms);
            search.note_arrival(true, place, Some(self.arc(arc).to), reach.elapsed_ms);
            if arrives {
                return;
            }
            next = (!self.arc(arc).enters_centroid).then_some((place, (vertex, reach)));
        }
    }
}

fn beats(one: Reach, other: Reach) -> bool {
    one.elapsed_ms <= other.elapsed_ms && one.cost_ms - one.elapsed_ms <= other.cost_ms - other.elapsed_ms
}
