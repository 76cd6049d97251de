//! Finds the ways of one fork.

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{Array, EarlierRun, LpId};
use tidewarp_traffic::{Edition, Link};

use crate::junctions::{Crossings, Junctions};
use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, Graph};
use crate::ways::{LONGEST_WAY, Ways, merges, next_of_way};

const NO_JUNCTION: u32 = u32::MAX;

/// A [`tidewarp_traffic::WayLink`], in a form that a machine's workers can share.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Step {
    pub fork: LpId,
    pub position: u16,
    pub way: u16,
    pub arc: ArcId,
    pub from: LpId,
    pub to: LpId,
    link: u32,
    /// The exit by which it begins, and the one that leads straight on from its end.
    pub exit: u16,
    pub straight_on: u16,
    pub junction_after: u32,
    /// Whether many others join its way before it.
    is_guessed: u16,
    /// That of its fork.
    pub is_major: u8,
    /// Whether its fork is one of a mesh of signals, where choice hangs on lines that its clocks do not have. A desk knows those better.
    pub is_blind: u8,
}

impl Step {
    pub fn follows_junction(&self) -> bool {
        self.junction_after != NO_JUNCTION
    }

    /// Whether the next in the list is of the same way.
    #[inline]
    pub fn goes_on_to(&self, next: &Self) -> bool {
        (self.fork, self.way) == (next.fork, next.way)
    }

    pub fn link<N: BaseNetwork>(&self, roads: &Roads<N>) -> Link {
        link_from(roads, self.from, self.link)
    }
}

pub struct WayFinder {
    /// In order.
    pub forks: Vec<LpId>,
    follows_merge: Array<u8>,
    crossings: Crossings,
}

impl WayFinder {
    /// For forks that are in order, by the traffic of a loading.
    pub fn new(graph: &Graph, loading: &EarlierRun, mut forks: Vec<LpId>) -> Self {
        forks.retain(|&fork| graph.leaving(fork).any(|arc| !graph.excludes(graph.arc(arc).to)));
        Self { forks, follows_merge: merges(graph), crossings: Crossings::read(graph, loading) }
    }

    /// For those that had choice in it.
    pub fn of_choices(graph: &Graph, loading: &EarlierRun) -> Self {
        let had_choice = Ways::forks_of(loading).into_iter().filter(|fork| fork.1);
        Self::new(graph, loading, had_choice.map(|fork| fork.0).collect())
    }

    fn is_fork(&self, at: LpId) -> bool {
        self.forks.binary_search(&at).is_ok()
    }

    /// Whether two routes differ only in their ways out of one fork.
    pub fn part_in_sight<N: BaseNetwork>(
        &self,
        roads: &Roads<N>,
        graph: &Graph,
        [one, other]: [&[ArcId]; 2],
    ) -> bool {
        let before = one.iter().zip(other).take_while(|(one, other)| one == other).count();
        let Some(fork) = one[..before].last().map(|&arc| graph.arc(arc).to) else { return false };
        let steps = if self.is_fork(fork) { self.steps(roads, graph, fork) } else { Vec::new() };
        let is_seen = |arc: &ArcId| {
            steps.iter().any(|step| step.arc == *arc && step.is_guessed == 0 && step.is_blind == 0)
        };
        let [one, other] = [one, other].map(|route| route[before..].iter().copied().skip_while(is_seen));
        one.eq(other)
    }

    /// By position.
    pub fn steps<N: BaseNetwork>(&self, roads: &Roads<N>, graph: &Graph, fork: LpId) -> Vec<Step> {
        let junctions = Junctions { graph, crossings: &self.crossings };
        let rulebook = roads.rulebook().filter(|_| roads.edition >= Edition::Corrections);
        let next =
            |&link: &_| next_of_way(graph, &self.follows_merge, link).filter(|&(at, _)| !self.is_fork(at));
        let is_lit = |link: u32| {
            let mut groups = rulebook.into_iter().flat_map(|it| it.lane_groups(link));
            groups.any(|group| group.lights.act_within(roads.span.clone()))
        };
        // Positions have 16 bits.
        let longest = LONGEST_WAY.min(usize::from(u16::MAX) / graph.leaving(fork).len());
        let (mut steps, mut lit_ways, mut quiet_ends) = (Vec::new(), 0, Vec::new());
        for stretches in junctions.ways_from(fork, next) {
            let way = (stretches[0].1 - graph.arc_id(fork, 0)) as u16;
            let arcs = stretches.iter().flat_map(|&first| std::iter::successors(Some(first), next));
            let whole = Vec::from_iter(arcs.take(longest));
            let is_joined = |pair: &[(LpId, ArcId)]| {
                stretches.contains(&pair[1]) && junctions.many_join(pair[0].1, pair[1].1)
            };
            if !whole.windows(2).any(is_joined) {
                quiet_ends.extend(whole.last().map(|&(_, arc)| graph.arc(arc).to));
            }
            let mut last: Option<Step> = None;
            let mut meets_lights = false;
            for (from, arc) in whole {
                let link = graph.link(arc);
                // One clock cannot stand for several queues.
                let is_split =
                    rulebook.is_some_and(|it| it.is_split_within(&link_from(roads, from, link), &roads.span));
                meets_lights |= is_lit(link);
                if is_split && last.is_some() {
                    break;
                }
                let junction_after = last.filter(|_| stretches.contains(&(from, arc)));
                let is_joined = junction_after.is_some_and(|last| junctions.many_join(last.arc, arc));
                last = Some(Step {
                    fork,
                    position: steps.len() as u16,
                    way,
                    arc,
                    from,
                    to: graph.arc(arc).to,
                    link,
                    exit: (arc - graph.arc_id(from, 0)) as u16,
                    straight_on: graph.arc(arc).straight_on,
                    junction_after: junction_after.map_or(NO_JUNCTION, |last| last.link),
                    is_guessed: last.map_or(0, |last| last.is_guessed) | u16::from(is_joined),
                    is_major: junctions.is_major(fork).into(),
                    is_blind: 0,
                });
                steps.extend(last);
            }
            lit_ways += usize::from(meets_lights);
        }
        let is_blind = lit_ways > 1
            && !any_meet(quiet_ends)
            && roads.links(&(fork..fork + 1).into()).iter().any(|link| link.to == fork && is_lit(link.id));
        for step in &mut steps {
            step.is_blind = is_blind.into();
        }
        steps
    }
}

/// Whether two ways end at one node. That may lie beyond their last clocks.
fn any_meet(mut ends: Vec<LpId>) -> bool {
    ends.sort_unstable();
    ends.windows(2).any(|pair| pair[0] == pair[1])
}

fn link_from<N: BaseNetwork>(roads: &Roads<N>, from: LpId, id: u32) -> Link {
    roads
        .links(&(from..from + 1).into())
        .into_iter()
        .find(|link| link.id == id)
        .expect("an open arc is a link")
}
