//! How a fork's ways go on through junctions, to where they meet. `journal/sight-through-junctions.md` has the trials.

use std::iter::successors;

use tidewarp_model::{Array, EarlierRun, LpId};

use crate::loaded::Volumes;
use crate::router::{ArcId, Graph};
use crate::sparse::Lists;
use crate::ways::{LONGEST_WAY, open_exits};

/// From each exit, about so many stretches are tried for one that meets another way.
const STRETCHES_TRIED: usize = 16;
/// Those who join a way are few if they number no more than this part of those who come along it.
const FEW_PART: u32 = 10;
/// A fork with this part of all crossings is major, and sees through any junction.
const MAJOR_PART: u64 = 50;

/// An arc, with the intersection that it leaves.
type Exit = (LpId, ArcId);

pub struct Junctions<'a> {
    pub graph: &'a Graph,
    pub crossings: &'a Crossings,
}

/// The vehicles of a loading's busy bins.
pub struct Crossings {
    on_arcs: Lists<u32>,
    /// By intersection.
    entering: Array<u32>,
    all: u64,
}

/// The links between two junctions, on a route from one of a fork's exits.
#[derive(Clone, Copy)]
struct Stretch {
    first: Exit,
    last: Exit,
    end: LpId,
    /// From the fork to its end.
    empty_ms: u32,
    /// The place of the one before it.
    before: Option<usize>,
}

impl Crossings {
    pub fn read(graph: &Graph, loading: &EarlierRun) -> Self {
        let (on_arcs, entering, all): (_, _, Array<u64>) = graph.shelf.get("crossings", &[loading], || {
            let on_arcs = Volumes::read(loading, graph).totals();
            let mut entering = vec![0; graph.intersections() as usize];
            for (arc, vehicles) in on_arcs.iter() {
                entering[graph.arc(arc).to as usize] += vehicles[0];
            }
            let all = vec![entering.iter().copied().map(u64::from).sum()];
            (on_arcs, entering.into(), all.into())
        });
        Self { on_arcs, entering, all: all[0] }
    }
}

impl Junctions<'_> {
    /// Whether an intersection has so much of the traffic that it can decide a study's hours.
    pub fn is_major(&self, fork: LpId) -> bool {
        MAJOR_PART * u64::from(self.crossings.entering[fork as usize]) > self.crossings.all
    }

    /// Whether the later of two links in a row has much traffic from elsewhere. A fork's clock for it is then partly a guess.
    pub fn many_join(&self, arc: ArcId, onward: ArcId) -> bool {
        let [coming, going] = [arc, onward].map(|arc| *self.crossings.on_arcs.of(arc).first().unwrap_or(&0));
        let others = self.crossings.entering[self.graph.arc(arc).to as usize] - coming;
        others.min(going.abs_diff(coming)) > coming / FEW_PART
    }

    /// For each exit, the first links of the stretches by which it soonest meets another. `next` goes along a stretch.
    pub fn ways_from(&self, fork: LpId, next: impl Fn(&Exit) -> Option<Exit> + Copy) -> Vec<Vec<Exit>> {
        let exits =
            Vec::from_iter(open_exits(self.graph, fork).map(|arc| self.stretches_from((fork, arc), next)));
        exits.iter().map(|own| to_meeting(own, &exits)).collect()
    }

    /// Those beyond the fewest junctions come first. No two end at one intersection.
    fn stretches_from(
        &self,
        exit @ (fork, _): Exit,
        next: impl Fn(&Exit) -> Option<Exit> + Copy,
    ) -> Vec<Stretch> {
        let (graph, is_major) = (self.graph, self.is_major(fork));
        let stretch = |first: Exit, before, before_ms: u32| {
            let add = |(_, ms): (_, u32), link: Exit| (link, ms.saturating_add(graph.arc(link.1).empty_ms));
            let (last, empty_ms) =
                successors(Some(first), next).take(LONGEST_WAY).fold((first, before_ms), add);
            Stretch { first, last, end: graph.arc(last.1).to, empty_ms, before }
        };
        let mut found = vec![stretch(exit, None, 0)];
        for place in 0.. {
            let Some(&Stretch { last: (from, arc), end, empty_ms, .. }) = found.get(place) else { break };
            if found.len() >= STRETCHES_TRIED || end == fork || graph.arc(arc).enters_centroid {
                continue;
            }
            let is_seen =
                |&onward: &ArcId| graph.arc(onward).to != from && (is_major || !self.many_join(arc, onward));
            for onward in open_exits(graph, end).filter(is_seen) {
                let new = stretch((end, onward), Some(place), empty_ms);
                found.extend(
                    (new.end != fork && found.iter().all(|known| known.end != new.end)).then_some(new),
                );
            }
        }
        found
    }
}

/// A way keeps to its first stretch if it meets no other.
fn to_meeting(own: &[Stretch], exits: &[Vec<Stretch>]) -> Vec<Exit> {
    fn back(all: &[Stretch], last: Stretch) -> impl Iterator<Item = Stretch> {
        successors(Some(last), |stretch| Some(all[stretch.before?]))
    }
    let meetings = exits.iter().filter(|others| others[0].first != own[0].first).flat_map(|others| {
        own.iter().filter_map(move |&one| {
            let &other = others.iter().find(|other| other.end == one.end)?;
            let met_before =
                back(own, one).skip(1).any(|one| back(others, other).any(|it| it.end == one.end));
            (!met_before).then_some((one.empty_ms.saturating_add(other.empty_ms), one))
        })
    });
    let last = meetings.min_by_key(|&(ms, _)| ms).map_or(own[0], |(_, last)| last);
    let mut firsts = Vec::from_iter(back(own, last).map(|stretch| stretch.first));
    firsts.reverse();
    firsts
}
