//! The ways of a loading's forks: each exit, with the links after it as far as where it meets another way.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use tidewarp_model::{Array, EarlierRun, LpId, LpSet};
use tidewarp_traffic::{Edition, Link, WayLink, choice_tables};

use crate::junctions::Junctions;
use crate::region::Region;
use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, Graph, NEVER};

pub const LONGEST_WAY: usize = 64;
const NO_JUNCTION: u32 = u32::MAX;

pub struct Ways {
    /// By arc: whether more than one road feeds it.
    follows_merge: Array<u8>,
    /// By fork, and then by position.
    pub steps: Array<Step>,
    /// The far end of each, and the near one unless that is its fork, with its place among them, in order.
    ends: Array<[u32; 2]>,
}

/// A [`WayLink`], in a form that a machine's workers can share.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Step {
    pub fork: LpId,
    position: u16,
    pub way: u16,
    pub arc: ArcId,
    from: LpId,
    pub to: LpId,
    link: u32,
    pub places: u32,
    pub free_flow_ms: u32,
    junction_after: u32,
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
}

impl Ways {
    /// The forks that a loading found blocked, in order, and whether drivers had a choice at each in it.
    pub fn forks_of(loading: &EarlierRun) -> Vec<(LpId, bool)> {
        let ([_, blocked, ..], mut forks) = (choice_tables(), Vec::new());
        if loading.has(&blocked) {
            loading.read(&blocked, EarlierRun::ALL_ROWS, |row| forks.push((row[1] as LpId, row[2] != 0)));
        }
        forks
    }

    /// The intersections with two ways that end at the same one, in order.
    pub fn forks_of_twins(graph: &Graph) -> Vec<LpId> {
        graph.shelf.get("twins", &[], || Array::from(Self::find_twins(graph))).to_vec()
    }

    fn find_twins(graph: &Graph) -> Vec<LpId> {
        let (follows_merge, mut ends) = (merges(graph), Vec::new());
        let has_twins = |&at: &LpId| {
            let way = |first| {
                std::iter::successors(Some((at, first)), |&link| next_of_way(graph, &follows_merge, link))
            };
            ends.clear();
            ends.extend(
                open_exits(graph, at)
                    .filter_map(|first| Some(graph.arc(way(first).take(LONGEST_WAY).last()?.1).to)),
            );
            ends.sort_unstable();
            ends.windows(2).any(|pair| pair[0] == pair[1])
        };
        (0..graph.intersections()).filter(has_twins).collect()
    }

    /// The forks are in order, and follow from the name and the loading.
    pub fn new<N: BaseNetwork>(
        roads: &Roads<N>,
        graph: &Graph,
        (name, loading): (&str, &EarlierRun),
        forks: impl FnOnce() -> Vec<LpId>,
    ) -> Self {
        let follows_merge = merges(graph);
        let (steps, ends) = graph.shelf.get(name, &Region::sources(graph.region.as_deref(), loading), || {
            let enters_region =
                |&fork: &LpId| graph.leaving(fork).any(|arc| !graph.excludes(graph.arc(arc).to));
            let forks = Vec::from_iter(forks().into_iter().filter(enters_region));
            let steps = Self::walk(roads, graph, &follows_merge, &forks, &Junctions::read(graph, loading));
            let mut ends = Vec::from_iter(steps.iter().zip(0..).map(|(step, place)| [step.to, place]));
            let beyond_forks = steps.iter().zip(0..).filter(|(step, _)| step.from != step.fork);
            ends.extend(beyond_forks.map(|(step, place)| [step.from, place]));
            ends.sort_unstable();
            (steps.into(), ends.into())
        });
        Self { follows_merge, steps, ends }
    }

    fn walk<N: BaseNetwork>(
        roads: &Roads<N>,
        graph: &Graph,
        follows_merge: &[u8],
        forks: &[LpId],
        junctions: &Junctions,
    ) -> Vec<Step> {
        let (mut links, rulebook) =
            (Vec::new(), roads.rulebook().filter(|_| roads.edition >= Edition::Corrections));
        let next = |&link: &_| {
            next_of_way(graph, follows_merge, link).filter(|(at, _)| forks.binary_search(at).is_err())
        };
        let is_lit = |link: &Link| {
            let mut groups = rulebook.into_iter().flat_map(|it| it.lane_groups(link.id));
            groups.any(|group| group.lights.act_within(roads.span.clone()))
        };
        for &fork in forks {
            // Positions have 16 bits.
            let (before, longest) =
                (links.len(), LONGEST_WAY.min(usize::from(u16::MAX) / graph.leaving(fork).len()));
            let (mut lit_ways, mut quiet_ends) = (0, Vec::new());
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
                    let link = link_from(roads, from, graph.link(arc));
                    // One clock cannot stand for several queues.
                    let is_split = rulebook.is_some_and(|it| it.is_split_within(&link, &roads.span));
                    meets_lights |= is_lit(&link);
                    if is_split && last.is_some() {
                        break;
                    }
                    let junction_after = last.filter(|_| stretches.contains(&(from, arc)));
                    let is_joined = junction_after.is_some_and(|last| junctions.many_join(last.arc, arc));
                    last = Some(Step {
                        fork,
                        position: (links.len() - before) as u16,
                        way,
                        arc,
                        from,
                        to: link.to,
                        link: link.id,
                        places: link.places(),
                        free_flow_ms: link.free_flow_ms,
                        junction_after: junction_after.map_or(NO_JUNCTION, |last| last.link),
                        is_guessed: last.map_or(0, |last| last.is_guessed) | u16::from(is_joined),
                        is_major: junctions.is_major(fork).into(),
                        ..Step::zeroed()
                    });
                    links.extend(last);
                }
                lit_ways += usize::from(meets_lights);
            }
            let is_blind = lit_ways > 1
                && !any_meet(quiet_ends)
                && roads.links(&(fork..fork + 1).into()).iter().any(|link| link.to == fork && is_lit(link));
            for step in &mut links[before..] {
                step.is_blind = is_blind.into();
            }
        }
        links
    }

    pub fn follows_merge(&self, arc: ArcId) -> bool {
        self.follows_merge[arc as usize] != 0
    }

    /// The places of a fork's steps.
    pub fn places_of(&self, fork: LpId) -> Range<usize> {
        let first = self.steps.partition_point(|step| step.fork < fork);
        first..first + self.steps[first..].iter().take_while(|step| step.fork == fork).count()
    }

    fn of_fork(&self, fork: LpId) -> impl Iterator<Item = &Step> {
        self.steps[self.places_of(fork)].iter()
    }

    /// Whether two routes differ only in their ways out of one fork.
    pub fn part_in_sight(&self, graph: &Graph, [one, other]: [&[ArcId]; 2]) -> bool {
        let before = one.iter().zip(other).take_while(|(one, other)| one == other).count();
        let Some(fork) = one[..before].last().map(|&arc| graph.arc(arc).to) else { return false };
        let is_seen = |arc: &ArcId| {
            self.of_fork(fork).any(|step| step.arc == *arc && step.is_guessed == 0 && step.is_blind == 0)
        };
        let [one, other] = [one, other].map(|route| route[before..].iter().copied().skip_while(is_seen));
        one.eq(other)
    }

    /// As [`tidewarp_traffic::Network::ways`].
    pub fn of_tile<N: BaseNetwork>(
        &self,
        roads: &Roads<N>,
        lps: &LpSet,
        only_overflows: impl Fn(&Step) -> bool,
    ) -> Vec<WayLink> {
        let ending_at = |lp| {
            let ends = self.ends[self.ends.partition_point(|end| end[0] < lp)..].iter();
            ends.take_while(move |end| end[0] == lp).map(|end| end[1] as usize)
        };
        let mut places = Vec::from_iter(lps.iter().flat_map(ending_at));
        places.sort_unstable();
        places.dedup();
        let of_others =
            places.into_iter().map(|place| &self.steps[place]).filter(|way| !lps.contains(way.fork));
        let in_full = |step @ &Step { fork, position, way, from, link, junction_after, .. }: &Step| WayLink {
            junction_after: step.follows_junction().then_some(junction_after),
            only_overflows: only_overflows(step),
            fork,
            position,
            way,
            link: link_from(roads, from, link),
        };
        lps.iter().flat_map(|lp| self.of_fork(lp)).chain(of_others).map(in_full).collect()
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

/// Each is an arc, with the intersection that it leaves.
fn next_of_way(graph: &Graph, follows_merge: &[u8], (from, arc): (LpId, ArcId)) -> Option<(LpId, ArcId)> {
    let at = graph.arc(arc).to;
    let mut onward = open_exits(graph, at).filter(|&next| graph.arc(next).to != from);
    let next = onward.next().filter(|&next| onward.next().is_none() && follows_merge[next as usize] == 0)?;
    (!graph.arc(arc).enters_centroid).then_some((at, next))
}

pub fn open_exits(graph: &Graph, at: LpId) -> impl Iterator<Item = ArcId> {
    graph.leaving(at).filter(|&arc| graph.arc(arc).empty_ms != NEVER)
}

fn merges(graph: &Graph) -> Array<u8> {
    graph.shelf.get("merges", &[], || find_merges(graph).into())
}

/// Nobody turns back, so an arc's reverse does not feed it.
fn find_merges(graph: &Graph) -> Vec<u8> {
    let all = || {
        (0..graph.intersections())
            .flat_map(|at| open_exits(graph, at).map(move |arc| (at, arc, graph.arc(arc).to)))
    };
    let (mut entering, mut follows_merge) = (vec![0; graph.intersections() as usize], vec![0; graph.arcs()]);
    all().for_each(|(.., to)| entering[to as usize] += 1_u32);
    for (at, arc, to) in all() {
        let reverses = open_exits(graph, to).filter(|&back| graph.arc(back).to == at).count();
        follows_merge[arc as usize] = (entering[at as usize] > reverses as u32 + 1).into();
    }
    follows_merge
}
