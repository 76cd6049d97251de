//! What a search must remember of the way that it came.
//!
//! A search's vertex is an intersection together with a history: the longest run of links just driven with which some
//! rule's turn begins. These are the states of Aho and Corasick's automaton. The vertex with no history has the
//! intersection's own number, so only the approaches that have a rule cost anything.

use std::collections::HashMap;

use tidewarp_model::LpId;
use tidewarp_traffic::rules::Rules;

use crate::roadmap::{Arc, ArcId};

pub type Vertex = u32;

#[derive(Clone)]
pub struct Histories {
    intersections: u32,
    /// By arc, where it leads unless it carries on a history.
    heads: Vec<Vertex>,
    /// Those of the vertices after the intersections, in the order of their links.
    all: Vec<History>,
    trails: HashMap<u32, Vec<Vertex>>,
}

#[derive(Clone)]
struct History {
    links: Vec<u32>,
    at: LpId,
    /// Whether a longer one begins with it, or with its end.
    goes_on: bool,
}

impl Histories {
    /// `links` has the number of each arc.
    pub fn new(rules: &Rules, intersections: u32, arcs: &[Arc], links: &[u32]) -> Self {
        let places: HashMap<u32, usize> = links.iter().copied().zip(0..).collect();
        let turns = rules.turns().filter(|turn| turn.iter().all(|link| places.contains_key(link)));
        let mut runs = Vec::from_iter(turns.flat_map(|turn| (1..turn.len()).map(|length| &turn[..length])));
        runs.sort_unstable();
        runs.dedup();
        let is_carried_on = |run: &[u32]| {
            runs.get(runs.partition_point(|other| *other <= run)).is_some_and(|next| next.starts_with(run))
        };
        let mut heads = Vec::from_iter(arcs.iter().map(|arc| arc.to));
        let history = |(&run, vertex): (&&[u32], Vertex)| {
            let last = places[&run[run.len() - 1]];
            if run.len() == 1 {
                heads[last] = vertex;
            }
            let goes_on = (0..run.len()).any(|first| is_carried_on(&run[first..]));
            History { links: run.into(), at: arcs[last].to, goes_on }
        };
        let all = runs.iter().zip(intersections..).map(history).collect();
        let mut trails = HashMap::<_, Vec<_>>::new();
        for (run, vertex) in runs.iter().zip(intersections..).filter(|(run, _)| run.len() > 1) {
            trails.entry(run[run.len() - 1]).or_default().push(vertex);
        }
        Self { intersections, heads, all, trails }
    }

    /// The vertices whose histories have several links, of which this is the last.
    pub fn trails(&self, link: u32) -> &[Vertex] {
        self.trails.get(&link).map_or(&[], Vec::as_slice)
    }

    pub fn vertices(&self) -> u32 {
        self.intersections + self.all.len() as u32
    }

    #[inline]
    fn of(&self, vertex: Vertex) -> Option<&History> {
        Some(&self.all[vertex.checked_sub(self.intersections)? as usize])
    }

    #[inline]
    pub fn intersection(&self, vertex: Vertex) -> LpId {
        self.of(vertex).map_or(vertex, |history| history.at)
    }

    #[inline]
    pub fn links(&self, vertex: Vertex) -> &[u32] {
        self.of(vertex).map_or(&[], |history| &history.links)
    }

    /// Where an arc, whose number is `link`, leads from a vertex.
    #[inline]
    pub fn next(&self, from: Vertex, arc: ArcId, link: u32) -> Vertex {
        let longer = self.of(from).filter(|history| history.goes_on).and_then(|History { links, .. }| {
            let run_from = |first: usize| links[first..].iter().chain([&link]);
            (0..links.len()).find_map(|first| {
                self.all.binary_search_by(|other| other.links.iter().cmp(run_from(first))).ok()
            })
        });
        longer.map_or(self.heads[arc as usize], |place| self.intersections + place as u32)
    }
}
