//! Where trips may be put, when the import chooses that itself.

use std::collections::HashSet;

use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;

use crate::roads::Roads;

/// For each node, whether bans leave it joined to the main network both ways, for every class and at every hour.
pub fn reached_by_all(roads: &Roads) -> Vec<bool> {
    let bans = HashSet::<&[u32]>::from_iter(roads.rules.bans.iter().map(|ban| &ban.links[..]));
    let open = (0..).zip(&roads.links).filter(|&(link, _)| !bans.is_empty() && !bans.contains(&[link][..]));
    let mut leaving = vec![Vec::new(); roads.nodes.len()];
    open.clone().for_each(|(number, link)| leaving[link.from].push(number));
    let turns = open.flat_map(|(number, link)| leaving[link.to].iter().map(move |&next| (number, next)));
    let graph =
        DiGraph::<(), ()>::from_edges(turns.filter(|&(link, next)| !bans.contains(&[link, next][..])));
    let main = kosaraju_scc(&graph).into_iter().max_by_key(Vec::len).filter(|links| links.len() > 1);
    let mut reached = vec![main.is_none(); roads.nodes.len()];
    main.into_iter().flatten().for_each(|link| reached[roads.links[link.index()].from] = true);
    reached
}
