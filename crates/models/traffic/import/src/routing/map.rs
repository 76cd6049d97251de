//! The roads that were read, as the router wants them.

use tidewarp_router::{Arc, ArcId, MainGroup, NEVER, Road, Roadmap};
use tidewarp_traffic::rules::{Rulebook, Rules};

use crate::roads::{Link, Roads};

pub struct Map {
    pub roadmap: Roadmap,
    /// By link.
    pub arcs: Vec<ArcId>,
    /// By arc.
    pub links: Vec<usize>,
}

impl Map {
    pub fn new(roads: &Roads, rules: Rules) -> Self {
        let mut exits = vec![0_u16; roads.nodes.len()];
        let road = |(link, number): (&Link, u32)| {
            let exit = exits[link.from];
            // A node with that many links is refused when the network is compiled.
            exits[link.from] = exit.saturating_add(1);
            let (empty_ms, enters_centroid) =
                ((link.empty_s() * 1000.0) as u32, roads.nodes[link.to].centroid);
            let arc = Arc {
                to: link.to as u32,
                empty_ms: empty_ms.clamp(1, NEVER - 1),
                straight_on: 0,
                enters_centroid,
            };
            Road { link: number, from: link.from as u32, exit, arc }
        };
        let all = Vec::from_iter(roads.links.iter().zip(0..).map(road));
        let rulebook = Rulebook::new(rules).into();
        let mut roadmap = Roadmap::new(roads.nodes.len() as u32, &all, Some(&rulebook));
        let main_group = |road: &Road| {
            let lights = rulebook.lane_groups(road.link).first()?.lights.clone();
            let back = roadmap.leaving(road.arc.to).filter(|&arc| roadmap.arc(arc).to == road.from);
            Some((road.link, MainGroup { lights, u_turns: back.map(|arc| roadmap.link(arc)).collect() }))
        };
        roadmap.set_main_groups(all.iter().filter_map(main_group).collect());
        let arcs = Vec::from_iter(all.iter().map(|road| roadmap.arc_id(road.from, road.exit)));
        let mut links = vec![0; roadmap.arcs()];
        arcs.iter().zip(0..).for_each(|(&arc, link)| links[arc as usize] = link);
        Self { roadmap, arcs, links }
    }

    pub fn links_of(&self, arcs: Vec<ArcId>) -> impl Iterator<Item = usize> {
        arcs.into_iter().map(|arc| self.links[arc as usize])
    }
}
