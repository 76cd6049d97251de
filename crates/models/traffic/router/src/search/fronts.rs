//! The search where tolls meet times that change. A dearer way to a vertex may then win later: a sooner one by missing a queue or a
//! toll's hours, and one with less toll by losing nothing at a red light. So it keeps each way that no other beats in both.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use tidewarp_model::LpId;

use super::{Clock, Goal, Label, Reach, Search, Start};
use crate::histories::Vertex;
use crate::roadmap::{Roadmap, Ruled};

/// Tolls on every link would give a vertex thousands of ways. The cheapest are kept.
const MOST_WAYS: usize = 8;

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
        limit_ms: u32,
        clock: &impl Clock,
        least_remaining_ms: &dyn Fn(LpId) -> u32,
    ) {
        let (mut fronts, mut open) =
            (HashMap::from([(search.first, vec![Reach::default()])]), BinaryHeap::new());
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
                    open.extend(
                        (least_ms < limit_ms)
                            .then_some(Reverse((least_ms, reach, id, previous, to, arrives))),
                    );
                }
            }
            let Some(Reverse((_, reach, arc, previous, vertex, arrives))) = open.pop() else { return };
            let front = fronts.entry(vertex).or_default();
            if !arrives && (front.len() == MOST_WAYS || front.iter().any(|&known| beats(known, reach))) {
                continue;
            }
            front.push(reach);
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
