//! Many routes followed at once. Each link of one waits for the memory of the link before it, so they take turns.

use tidewarp_model::LpId;

use super::{ArcId, Graph};
use crate::plans::{Plan, Plans};
use crate::route::Route;

const ABREAST: usize = 16;

/// The arcs of some routes.
pub struct Walks {
    arcs: Vec<ArcId>,
    /// Where each route begins, and then where the last one ends.
    starts: Vec<usize>,
}

struct Walker {
    next: usize,
    end: usize,
    at: LpId,
    straight_on: u16,
}

impl Walks {
    pub fn of_plans<'a>(graph: &Graph, trips: impl Iterator<Item = (LpId, &'a Plan)>, plans: &Plans) -> Self {
        Self::new(graph, trips.map(|(origin, plan)| (origin, plan.route, &*plans.long_routes.words)))
    }

    /// Each comes with its origin, and the words that its code may lie in.
    pub(crate) fn new<'a>(graph: &Graph, routes: impl Iterator<Item = (LpId, Route, &'a [u64])>) -> Self {
        let (mut arcs, mut starts, mut waiting) = (Vec::with_capacity(1024), vec![0], Vec::new());
        for (at, route, words) in routes {
            let next = arcs.len();
            route.add_turns(words, &mut arcs);
            starts.push(arcs.len());
            waiting.extend((next < arcs.len()).then_some(Walker {
                next,
                end: arcs.len(),
                at,
                straight_on: 0,
            }));
        }
        while !waiting.is_empty() {
            for place in (waiting.len().saturating_sub(ABREAST)..waiting.len()).rev() {
                let walker = &mut waiting[place];
                let id = graph.arc_id(walker.at, walker.straight_on ^ arcs[walker.next] as u16);
                let arc = graph.arc(id);
                arcs[walker.next] = id;
                (walker.next, walker.at, walker.straight_on) = (walker.next + 1, arc.to, arc.straight_on);
                if walker.next == walker.end {
                    waiting.swap_remove(place);
                }
            }
        }
        Self { arcs, starts }
    }

    pub fn route(&self, number: usize) -> &[ArcId] {
        &self.arcs[self.starts[number]..self.starts[number + 1]]
    }
}
