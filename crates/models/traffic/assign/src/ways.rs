//! The ways of a loading's forks: each exit, with the links after it as far as where it meets another way.

use std::ops::Range;

use tidewarp_model::{Array, EarlierRun, LpId, LpSet};
use tidewarp_traffic::{WayLink, choice_tables};

use crate::all_cores::on_all_cores;
use crate::region::Region;
use crate::roads::{BaseNetwork, Roads};
use crate::route::OpenRoute;
use crate::router::{ArcId, Graph, NEVER};
use crate::way_finder::{Step, WayFinder};

pub const LONGEST_WAY: usize = 64;
const FEWEST_FOR_A_THREAD: usize = 1024;

pub struct Ways {
    /// By arc: whether more than one road feeds it.
    follows_merge: Array<u8>,
    /// By fork, and then by position.
    pub steps: Array<Step>,
    /// The far end of each, and the near one unless that is its fork, with its place among them, in order.
    ends: Array<[u32; 2]>,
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
        let (steps, ends) = graph.shelf.get(name, &Region::sources(graph.region.as_deref(), loading), || {
            let finder = WayFinder::new(graph, loading, forks());
            let walk = |places: Range<usize>| {
                Vec::from_iter(finder.forks[places].iter().flat_map(|&fork| finder.steps(roads, graph, fork)))
            };
            let steps = on_all_cores(finder.forks.len(), FEWEST_FOR_A_THREAD, walk).concat();
            let mut ends = Vec::from_iter(steps.iter().zip(0..).map(|(step, place)| [step.to, place]));
            let beyond_forks = steps.iter().zip(0..).filter(|(step, _)| step.from != step.fork);
            ends.extend(beyond_forks.map(|(step, place)| [step.from, place]));
            ends.sort_unstable();
            (steps.into(), ends.into())
        });
        Self { follows_merge: merges(graph), steps, ends }
    }

    pub fn follows_merge(&self, arc: ArcId) -> bool {
        self.follows_merge[arc as usize] != 0
    }

    /// The places of a fork's steps.
    pub fn places_of(&self, fork: LpId) -> Range<usize> {
        let first = self.steps.partition_point(|step| step.fork < fork);
        first..first + self.steps[first..].iter().take_while(|step| step.fork == fork).count()
    }

    /// As [`tidewarp_traffic::Network::links_along`].
    pub fn links_along(&self, entered: &WayLink, mut route: OpenRoute, long_routes: &[u64]) -> u16 {
        let driven = self.steps[entered.number as usize..].windows(2).take_while(|pair| {
            pair[0].goes_on_to(&pair[1])
                && route.next_exit(pair[0].straight_on, long_routes) == Some(pair[1].exit)
        });
        1 + driven.count() as u16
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
        let of_others = places.into_iter().filter(|&place| !lps.contains(self.steps[place].fork));
        let in_full = |place: usize| {
            let step @ &Step { fork, position, way, junction_after, .. } = &self.steps[place];
            WayLink {
                junction_after: step.follows_junction().then_some(junction_after),
                only_overflows: only_overflows(step),
                number: place as u32,
                is_last: self.steps.get(place + 1).is_none_or(|next| !step.goes_on_to(next)),
                fork,
                position,
                way,
                link: step.link(roads),
            }
        };
        lps.iter().flat_map(|lp| self.places_of(lp)).chain(of_others).map(in_full).collect()
    }
}

/// Each is an arc, with the intersection that it leaves.
pub fn next_of_way(graph: &Graph, follows_merge: &[u8], (from, arc): (LpId, ArcId)) -> Option<(LpId, ArcId)> {
    let at = graph.arc(arc).to;
    let mut onward = open_exits(graph, at).filter(|&next| graph.arc(next).to != from);
    let next = onward.next().filter(|&next| onward.next().is_none() && follows_merge[next as usize] == 0)?;
    (!graph.arc(arc).enters_centroid).then_some((at, next))
}

pub fn open_exits(graph: &Graph, at: LpId) -> impl Iterator<Item = ArcId> {
    graph.leaving(at).filter(|&arc| graph.arc(arc).empty_ms != NEVER)
}

pub fn merges(graph: &Graph) -> Array<u8> {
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
