//! Which nodes a class can drive between, so that a zone's trips use those of its nodes that lead somewhere.

use std::collections::{HashMap, HashSet};

use petgraph::Direction::{self, Incoming, Outgoing};
use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};
use tidewarp_traffic::rules::{ClassId, Hours};

use crate::roads::Roads;

pub struct Reach<'a> {
    roads: &'a Roads,
    graph: DiGraph<(), ()>,
    /// The nodes that lead into the largest part within which every node leads to every other, and those it leads to.
    to_core: HashSet<usize>,
    from_core: HashSet<usize>,
    /// What the other nodes lead to, or are led to from. That is little, so it is found as it is needed.
    searches: HashMap<(usize, Direction), HashSet<usize>>,
}

impl<'a> Reach<'a> {
    pub fn of(roads: &'a Roads, class: ClassId) -> Self {
        let bans = roads.rules.bans.iter().filter(|ban| ban.hours == Hours::ALWAYS && ban.classes.has(class));
        let barred = HashSet::<_>::from_iter(bans.map(|ban| &ban.links[..]));
        let mut graph = DiGraph::new();
        roads.nodes.iter().for_each(|_| _ = graph.add_node(()));
        let open = roads.links.iter().zip(0..).filter(|&(_, number)| !barred.contains(&[number][..]));
        graph.extend_with_edges(open.map(|(link, _)| (link.from as u32, link.to as u32)));
        let through = |node: NodeIndex, _| Some(node.index()).filter(|&node| !roads.nodes[node].centroid);
        let junctions = graph.filter_map(through, |_, _| Some(()));
        let core = kosaraju_scc(&junctions).into_iter().max_by_key(Vec::len).map(|part| junctions[part[0]]);
        let [to_core, from_core] = [Incoming, Outgoing]
            .map(|way| core.map(|core| search(&graph, roads, core, way)).unwrap_or_default());
        Self { roads, graph, to_core, from_core, searches: HashMap::new() }
    }

    pub fn joins(&mut self, [origin, destination]: [usize; 2]) -> bool {
        let (start, way, goal) = match (self.to_core.contains(&origin), self.from_core.contains(&destination))
        {
            (true, true) => return true,
            (false, _) => (origin, Outgoing, destination),
            (true, false) => (destination, Incoming, origin),
        };
        self.searches
            .entry((start, way))
            .or_insert_with(|| search(&self.graph, self.roads, start, way))
            .contains(&goal)
    }

    /// A node of each zone such that one leads to the other, if there are any. `draws` choose among them.
    pub fn joined(&mut self, [origins, destinations]: [&[usize]; 2], draws: [u64; 2]) -> Option<[usize; 2]> {
        let pick = |nodes: Vec<usize>, draw: u64| Some(nodes[draw.checked_rem(nodes.len() as u64)? as usize]);
        let leads_there =
            |&origin: &usize| destinations.iter().any(|&destination| self.joins([origin, destination]));
        let origin = pick(origins.iter().copied().filter(leads_there).collect(), draws[0])?;
        let reached = destinations.iter().copied().filter(|&destination| self.joins([origin, destination]));
        Some([origin, pick(reached.collect(), draws[1])?])
    }
}

fn search(graph: &DiGraph<(), ()>, roads: &Roads, start: usize, way: Direction) -> HashSet<usize> {
    let (mut found, mut open) = (HashSet::from([start]), vec![start]);
    while let Some(node) = open.pop() {
        let next = graph.neighbors_directed(NodeIndex::new(node), way).map(NodeIndex::index);
        open.extend(next.filter(|&next| found.insert(next) && !roads.nodes[next].centroid));
    }
    found
}
