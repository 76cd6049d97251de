//! Which nodes are centroids, when `node_type` does not say.

use std::collections::{BTreeSet, HashMap, HashSet};

use petgraph::unionfind::UnionFind;

use super::links::LinkRow;
use super::settings::{Settings, names_connector};
use crate::notes::Notes;
use crate::od_table::Zone;
use crate::options::{Centroids, ZoneColumn};
use crate::roads::{Node, Roads};

/// Parts of the names of types of road.
#[rustfmt::skip]
const ROADS: [&str; 20] = [
    "freeway", "highway", "motorway", "expressway", "parkway", "tollway", "interstate", "arterial", "collector", "ramp",
    "trunk", "primary", "secondary", "tertiary", "residential", "local", "street", "road", "bridge", "tunnel",
];

pub struct Evidence<'a> {
    pub zones: &'a [Zone],
    pub column: ZoneColumn,
    /// The ids of the nodes that are said to be no centroids.
    pub junctions: &'a HashSet<String>,
    pub links: &'a [LinkRow],
    pub settings: &'a Settings,
}

impl Evidence<'_> {
    pub fn mark(&self, choice: Option<Centroids>, roads: &mut Roads, notes: &mut Notes) {
        let settings = self.settings;
        let own_nodes = |zone: &Zone| {
            let has_centroid = zone.nodes.iter().any(|&node| roads.nodes[node].centroid);
            Vec::from_iter(
                zone.nodes.iter().copied().filter(|&node| roads.nodes[node].centroid || !has_centroid),
            )
        };
        let zone_nodes = BTreeSet::from_iter(self.zones.iter().flat_map(own_nodes));
        let centroids: Vec<bool> = match choice {
            Some(choice) => (0..roads.nodes.len())
                .map(|node| choice == Centroids::Zones && zone_nodes.contains(&node))
                .collect(),
            None => self.infer(&zone_nodes, &roads.nodes),
        };
        let count = |was: bool, is: bool| {
            roads
                .nodes
                .iter()
                .zip(&centroids)
                .filter(|&(node, &centroid)| (node.centroid, centroid) == (was, is))
                .count()
        };
        let (inferred, overruled) = (count(false, true), count(true, false));
        let all = inferred + count(true, true);
        if choice.is_none() && settings.first_through_node.is_none() && inferred > 0 {
            notes.guess(format!(
            "{inferred} nodes are taken for centroids by their links or their numbers, so no route passes through them \
             (--centroids)"
        ));
        } else if all > 0 {
            notes.remark(format!(
                "routes do not pass through the {all} nodes that are centroids (--centroids)"
            ));
        }
        if overruled > 0 {
            notes.unused(format!(
            "the node_type of {overruled} centroids, so routes may take short cuts through them (--centroids)"
        ));
        }
        roads.nodes.iter_mut().zip(centroids).for_each(|(node, centroid)| node.centroid = centroid);
    }

    fn infer(&self, zone_nodes: &BTreeSet<usize>, nodes: &[Node]) -> Vec<bool> {
        let mut touching = vec![Vec::new(); nodes.len()];
        for (link, is_connector) in
            self.links.iter().zip(self.connectors(zone_nodes)).filter(|(link, _)| link.for_cars)
        {
            let [from, to] = link.ends;
            touching[from].push((to, is_connector, link));
            touching[to].push((from, is_connector, link));
        }
        let only_connectors =
            |node: usize| !touching[node].is_empty() && touching[node].iter().all(|it| it.1);
        let runs_both_ways = |node: usize| {
            let links = &touching[node];
            let ends = HashSet::<_>::from_iter(links.iter().map(|it| it.2.ends));
            links.iter().all(|(.., link)| link.may_run_both_ways() || ends.contains(&link.back()))
        };
        // A zone with no trips shows only in its links. A bend in a connector or a ramp has those too, but it leads on
        // to a centroid, or runs one way.
        let may_be_a_zone = |node: usize| {
            let leads_on = |&(next, ..): &(usize, _, _)| only_connectors(next) || nodes[next].centroid;
            let has_its_own_road = |&(next, ..): &(usize, _, _)| {
                zone_nodes.contains(&next) && touching[next].iter().any(|it| !only_connectors(it.0))
            };
            let is_needed =
                touching[node].iter().any(leads_on) && !touching[node].iter().all(has_its_own_road);
            let zones_are_known = self.column == ZoneColumn::ZoneId && !zone_nodes.is_empty();
            !zones_are_known && !is_needed && runs_both_ways(node)
        };
        let sole_nodes =
            HashSet::<_>::from_iter(self.zones.iter().filter(|it| it.nodes.len() == 1).map(|it| it.nodes[0]));
        let is_on_a_ramp = |node: usize| {
            let has_links = |end: usize| touching[node].iter().any(|it| it.2.ends[end] == node);
            !sole_nodes.contains(&node) && has_links(0) && has_links(1) && !runs_both_ways(node)
        };
        let mut parts = UnionFind::new(nodes.len());
        let roads = self.links.iter().filter(|it| {
            it.for_cars && !it.ends.iter().any(|&end| zone_nodes.contains(&end) && only_connectors(end))
        });
        roads.for_each(|link| _ = parts.union(link.ends[0], link.ends[1]));
        let joins_roads = |node: usize| {
            let ends = touching[node].iter().map(|it| it.0).filter(|&next| !only_connectors(next));
            HashSet::<_>::from_iter(ends.map(|next| parts.find(next))).len() > 1
        };
        // Where every node has the zone that it lies in, the bends of a connector have that of its end.
        let is_a_bend = |node: usize| {
            let is_its_end = |next: usize| {
                next != node
                    && self.column == ZoneColumn::ZoneId
                    && nodes[next].zone.is_some()
                    && nodes[next].zone == nodes[node].zone
                    && only_connectors(next)
            };
            touching[node].iter().any(|it| is_its_end(it.0))
                && touching[node].iter().any(|it| it.0 != touching[node][0].0)
        };
        let has_types = self.links.iter().any(|link| link.types != self.links[0].types);
        let is_on_a_road = |node: usize| {
            let links = &touching[node];
            has_types
                && links.iter().all(|it| !it.1 && self.is_road(it.2))
                && links.iter().any(|it| it.0 != links[0].0)
        };
        let is_below = |node: &Node, first| node.id.parse().is_ok_and(|id: i64| Some(id) < first);
        let (stated, likely) = (self.settings.first_through_node, first_through_node(self.links, nodes));
        let is_centroid = |(number, node): (usize, &Node)| {
            let by_links = only_connectors(number)
                && !(is_a_bend(number) || is_on_a_ramp(number) || joins_roads(number))
                && (zone_nodes.contains(&number) || may_be_a_zone(number));
            let by_number = stated.is_none() && is_below(node, likely) && !is_on_a_road(number);
            node.centroid
                || is_below(node, stated)
                || (by_links || by_number) && !self.junctions.contains(&node.id)
        };
        nodes.iter().enumerate().map(is_centroid).collect()
    }

    /// Whether its type or the settings say so.
    fn is_road(&self, link: &LinkRow) -> bool {
        self.settings.road_types.contains(&link.types[2])
            || link.types.iter().any(|name| ROADS.iter().any(|it| name.contains(it)))
    }

    /// For each link, whether it is a connector.
    ///
    /// Connectors go by many names. A type is taken for one if it or the settings say so; or if nothing calls it a road,
    /// and nine in ten of its links join a zone's node to a node that is not one, while the network has other types too.
    fn connectors(&self, zone_nodes: &BTreeSet<usize>) -> Vec<bool> {
        let Self { links, settings, .. } = *self;
        let mut counts = HashMap::<(usize, &str), [usize; 3]>::new();
        for link in links {
            let zone_ends = link.ends.iter().filter(|end| zone_nodes.contains(end)).count();
            link.types
                .iter()
                .enumerate()
                .for_each(|(column, name)| counts.entry((column, name)).or_default()[zone_ends] += 1);
        }
        let is_connector_type = |link: &LinkRow, column: usize| {
            let name = &link.types[column];
            let [apart, connecting, within] = counts[&(column, name.as_str())];
            let all = apart + connecting + within;
            // A ramp between two freeways is called a connector too, but serves no zone.
            let is_named = apart < all && (names_connector(name) || settings.connector_types.contains(name));
            is_named
                || (all < links.len()
                    && all >= zone_nodes.len()
                    && 10 * connecting >= 9 * all
                    && !self.is_road(link))
        };
        links
            .iter()
            .map(|link| link.named_connector || (0..3).any(|column| is_connector_type(link, column)))
            .collect()
    }
}

/// Networks made from TNTP, or for TAPLite, number each centroid after its zone, before all other nodes, and
/// mark nothing else. Those are centroids if no link joins two of them, and the roads need none of them.
fn first_through_node(links: &[LinkRow], nodes: &[Node]) -> Option<i64> {
    let zones = nodes.iter().take_while(|node| node.zone.as_ref() == Some(&node.id)).count();
    let has_zone = |node: &Node| node.zone.as_ref().is_some_and(|zone| zone != "0");
    if zones == 0 || nodes[zones..].iter().any(has_zone) {
        return None;
    }
    let mut parts = UnionFind::new(nodes.len());
    let ends = || links.iter().map(|link| [link.ends[0].min(link.ends[1]), link.ends[0].max(link.ends[1])]);
    ends().filter(|&[low, _]| low >= zones).for_each(|[low, high]| _ = parts.union(low, high));
    let mut entered = vec![None; zones];
    let mut off_the_roads = |[zone, node]: [usize; 2]| {
        let part = parts.find(node);
        node >= zones && *entered[zone].get_or_insert(part) == part
    };
    let are_centroids = ends().filter(|&[low, _]| low < zones).all(&mut off_the_roads);
    nodes.get(zones).filter(|_| are_centroids)?.id.parse().ok()
}
