//! Which nodes are centroids, when `node_type` does not say.

use std::collections::{BTreeSet, HashMap};

use super::links::LinkRow;
use super::settings::{Settings, names_connector};
use crate::notes::Notes;
use crate::options::Centroids;
use crate::roads::{Node, Roads};

pub fn mark(
    zone_nodes: &BTreeSet<usize>,
    links: &[LinkRow],
    settings: &Settings,
    choice: Option<Centroids>,
    roads: &mut Roads,
    notes: &mut Notes,
) {
    let centroids: Vec<bool> = match choice {
        Some(choice) => (0..roads.nodes.len())
            .map(|node| choice == Centroids::Zones && zone_nodes.contains(&node))
            .collect(),
        None => {
            let first = settings.first_through_node.or_else(|| first_through_node(links, &roads.nodes));
            let numbered =
                |node: &Node| node.id.parse().is_ok_and(|id: i64| first.is_some_and(|first| id < first));
            let connected = only_connectors_touch(zone_nodes, links, settings, roads.nodes.len());
            roads
                .nodes
                .iter()
                .zip(connected)
                .map(|(node, connected)| node.centroid || connected || numbered(node))
                .collect()
        }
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
        notes.remark(format!("routes do not pass through the {all} nodes that are centroids (--centroids)"));
    }
    if overruled > 0 {
        notes.unused(format!(
            "the node_type of {overruled} centroids, so routes may take short cuts through them (--centroids)"
        ));
    }
    roads.nodes.iter_mut().zip(centroids).for_each(|(node, centroid)| node.centroid = centroid);
}

/// For each node, whether it has links and all are connectors.
///
/// Connectors go by many names. A type is taken for one if it or the settings say so, or if nine in ten of
/// its links join a zone's node to a node that is not one, while the network has other types too.
fn only_connectors_touch(
    zone_nodes: &BTreeSet<usize>,
    links: &[LinkRow],
    settings: &Settings,
    nodes: usize,
) -> Vec<bool> {
    let mut counts = HashMap::<(usize, &str), [usize; 3]>::new();
    for link in links {
        let zone_ends = link.ends.iter().filter(|end| zone_nodes.contains(end)).count();
        link.types
            .iter()
            .enumerate()
            .for_each(|(column, name)| counts.entry((column, name)).or_default()[zone_ends] += 1);
    }
    let is_connector_type = |(column, name): (usize, &String)| {
        let [apart, connecting, within] = counts[&(column, name.as_str())];
        let all = apart + connecting + within;
        // A ramp between two freeways is called a connector too, but serves no zone.
        let is_named = apart < all && (names_connector(name) || settings.connector_types.contains(name));
        is_named || (all < links.len() && all >= zone_nodes.len() && 10 * connecting >= 9 * all)
    };
    let mut only_connectors = vec![None; nodes];
    for link in links {
        let is_connector = link.named_connector || link.types.iter().enumerate().any(is_connector_type);
        link.ends.iter().for_each(|&end| *only_connectors[end].get_or_insert(true) &= is_connector);
    }
    only_connectors.into_iter().map(|only| only == Some(true)).collect()
}

/// Networks made from TNTP, or for TAPLite, number each centroid after its zone, before all other nodes, and
/// mark nothing else. Those are centroids if no link joins two of them, and the roads need none of them.
fn first_through_node(links: &[LinkRow], nodes: &[Node]) -> Option<i64> {
    let zones = nodes.iter().take_while(|node| node.zone.as_ref() == Some(&node.id)).count();
    let has_zone = |node: &Node| node.zone.as_ref().is_some_and(|zone| zone != "0");
    if zones == 0 || nodes[zones..].iter().any(has_zone) {
        return None;
    }
    let mut parts = Parts((0..nodes.len()).collect());
    let ends = || links.iter().map(|link| [link.ends[0].min(link.ends[1]), link.ends[0].max(link.ends[1])]);
    ends().filter(|&[low, _]| low >= zones).for_each(|[low, high]| parts.join(low, high));
    let mut entered = vec![None; zones];
    let mut off_the_roads = |[zone, node]: [usize; 2]| {
        let part = parts.of(node);
        node >= zones && *entered[zone].get_or_insert(part) == part
    };
    let are_centroids = ends().filter(|&[low, _]| low < zones).all(&mut off_the_roads);
    nodes.get(zones).filter(|_| are_centroids)?.id.parse().ok()
}

/// The connected parts of a graph: for each node, another of its part, or itself if it stands for the part.
struct Parts(Vec<usize>);

impl Parts {
    fn of(&mut self, mut node: usize) -> usize {
        while self.0[node] != node {
            self.0[node] = self.0[self.0[node]];
            node = self.0[node];
        }
        node
    }

    fn join(&mut self, one: usize, other: usize) {
        let [one, other] = [one, other].map(|node| self.of(node));
        self.0[one] = other;
    }
}
