//! The ways of a loading's forks: each exit, with the links after it that nothing else feeds.

use tidewarp_model::{EarlierRun, LpId, LpSet};
use tidewarp_traffic::{WayLink, choice_tables};

use crate::roads::{BaseNetwork, Roads};
use crate::router::{ArcId, Graph, NEVER};

const LONGEST_WAY: usize = 64;

pub struct Ways {
    /// By arc: whether more than one road feeds it.
    follows_merge: Vec<bool>,
    /// By fork, and then by position.
    pub links: Vec<WayLink>,
    /// The far end of each, with its place among them, in order.
    ends: Vec<(LpId, usize)>,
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

    /// The forks are in order.
    pub fn new<N: BaseNetwork>(roads: &Roads<N>, graph: &Graph, forks: &[LpId]) -> Self {
        let (follows_merge, mut links) =
            (if forks.is_empty() { Vec::new() } else { merges(graph) }, Vec::new());
        let next = |&link: &_| {
            next_of_way(graph, &follows_merge, link).filter(|(at, _)| forks.binary_search(at).is_err())
        };
        for &fork in forks {
            // Positions have 16 bits.
            let (before, longest) =
                (links.len(), LONGEST_WAY.min(usize::from(u16::MAX) / graph.leaving(fork).len()));
            for first in open_exits(graph, fork) {
                for (from, arc) in std::iter::successors(Some((fork, first)), next).take(longest) {
                    let mut around = roads.links(&(from..from + 1).into()).into_iter();
                    let link = around
                        .find(|link| graph.arc_id(link.from, link.exit) == arc)
                        .expect("an open arc is a link");
                    let (position, way) =
                        ((links.len() - before) as u16, (first - graph.arc_id(fork, 0)) as u16);
                    links.push(WayLink { fork, position, way, link });
                }
            }
        }
        let mut ends = Vec::from_iter(links.iter().map(|way| way.link.to).zip(0..));
        ends.sort_unstable();
        Self { follows_merge, links, ends }
    }

    pub fn follows_merge(&self, arc: ArcId) -> bool {
        self.follows_merge[arc as usize]
    }

    fn of_fork(&self, fork: LpId) -> impl Iterator<Item = &WayLink> {
        self.links[self.links.partition_point(|way| way.fork < fork)..]
            .iter()
            .take_while(move |way| way.fork == fork)
    }

    /// Whether two routes differ only in their ways out of one fork.
    pub fn part_in_sight(&self, graph: &Graph, [one, other]: [&[ArcId]; 2]) -> bool {
        let before = one.iter().zip(other).take_while(|(one, other)| one == other).count();
        let Some(fork) = one[..before].last().map(|&arc| graph.arc(arc).to) else { return false };
        let is_seen =
            |arc: &ArcId| self.of_fork(fork).any(|way| graph.arc_id(way.link.from, way.link.exit) == *arc);
        let [one, other] = [one, other].map(|route| route[before..].iter().copied().skip_while(is_seen));
        one.eq(other)
    }

    /// As [`tidewarp_traffic::Network::ways`].
    pub fn of_tile(&self, lps: &LpSet) -> Vec<WayLink> {
        let ending_at = |lp| {
            let ends = self.ends[self.ends.partition_point(|end| end.0 < lp)..].iter();
            ends.take_while(move |end| end.0 == lp).map(|end| &self.links[end.1])
        };
        let of_others = lps.iter().flat_map(ending_at).filter(|way| !lps.contains(way.fork));
        lps.iter().flat_map(|lp| self.of_fork(lp)).chain(of_others).copied().collect()
    }
}

/// Each is an arc, with the intersection that it leaves.
fn next_of_way(graph: &Graph, follows_merge: &[bool], (from, arc): (LpId, ArcId)) -> Option<(LpId, ArcId)> {
    let at = graph.arc(arc).to;
    let mut onward = open_exits(graph, at).filter(|&next| graph.arc(next).to != from);
    let next = onward.next().filter(|&next| onward.next().is_none() && !follows_merge[next as usize])?;
    (!graph.arc(arc).enters_centroid).then_some((at, next))
}

fn open_exits(graph: &Graph, at: LpId) -> impl Iterator<Item = ArcId> {
    graph.leaving(at).filter(|&arc| graph.arc(arc).empty_ms != NEVER)
}

/// Nobody turns back, so an arc's reverse does not feed it.
fn merges(graph: &Graph) -> Vec<bool> {
    let all = || {
        (0..graph.intersections())
            .flat_map(|at| open_exits(graph, at).map(move |arc| (at, arc, graph.arc(arc).to)))
    };
    let (mut entering, mut follows_merge) =
        (vec![0; graph.intersections() as usize], vec![false; graph.arcs()]);
    all().for_each(|(.., to)| entering[to as usize] += 1_u32);
    for (at, arc, to) in all() {
        let reverses = open_exits(graph, to).filter(|&back| graph.arc(back).to == at).count();
        follows_merge[arc as usize] = entering[at as usize] > reverses as u32 + 1;
    }
    follows_merge
}
