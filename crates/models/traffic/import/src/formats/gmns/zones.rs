//! The origin-destination table, which GMNS leaves unspecified, and the nodes that its zones stand for.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use super::table::{Column, Table};
use crate::demand::Demand;
use crate::od_table::{OdTable, Zone};
use crate::options::{Options, ZoneColumn};
use crate::problem::{Located, Notes, Result};
use crate::roads::{Roads, id_order};

const ORIGINS: [&str; 7] =
    ["o_zone_id", "orig_taz", "origin", "from_zone_id", "origin_zone_id", "o_node_id", "from_node_id"];
const DESTINATIONS: [&str; 7] =
    ["d_zone_id", "dest_taz", "destination", "to_zone_id", "destination_zone_id", "d_node_id", "to_node_id"];
const VOLUMES: [&str; 6] = ["volume", "total", "trips", "demand", "flow", "count"];

/// Reads the table, and marks the centroids among the nodes.
pub fn read_demand(path: &Path, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<Demand> {
    let (mut table, ends) = open(path)?;
    let volume = table.required_column(&VOLUMES)?;
    let names = zone_names(path)?;
    let names_nodes = table.column(&["o_node_id", "from_node_id"]) == ends[0];
    let column = options.zones.or(names_nodes.then_some(ZoneColumn::NodeId));
    let column = column.unwrap_or_else(|| likely_column(&names, roads));
    let heading = if column == ZoneColumn::NodeId { "node_id" } else { "zone_id" };
    notes.remark(format!("the zones of the demand table are matched to {heading} (--zones)"));
    let mut zones: Vec<Zone> = match column {
        ZoneColumn::NodeId => names
            .iter()
            .filter_map(|id| Some(Zone { id: id.clone(), nodes: vec![roads.node(id)?] }))
            .collect(),
        ZoneColumn::ZoneId => {
            nodes_by_zone(roads).into_iter().map(|(id, nodes)| Zone { id: id.into(), nodes }).collect()
        }
    };
    zones.sort_by(|a, b| id_order(&a.id).cmp(&id_order(&b.id)));
    mark_centroids(&zones.iter().flat_map(|zone| &zone.nodes).copied().collect(), roads, notes);

    let numbers: HashMap<String, usize> = zones.iter().map(|zone| zone.id.clone()).zip(0..).collect();
    let mut trips = OdTable::new(zones, options);
    while table.advance()? {
        let [origin, destination] = ends.map(|end| {
            let id = table.required_id(end)?;
            let fix = "correct the zone, or choose the other column of node.csv with --zones";
            let unknown = || table.error(format!("no node has the {heading} `{id}`"), fix);
            numbers.get(id).copied().ok_or_else(unknown)
        });
        let volume = table.amount_in(volume)?.ok_or_else(|| table.empty(volume))?;
        if volume > 0.0 {
            trips.add([origin?, destination?], options.period, volume, &table)?;
        }
    }
    Ok(trips.into_trips())
}

fn open(path: &Path) -> Result<(Table, [Column; 2])> {
    let table = Table::open(path)?;
    let ends = [table.required_column(&ORIGINS)?, table.required_column(&DESTINATIONS)?];
    Ok((table, ends))
}

fn zone_names(path: &Path) -> Result<BTreeSet<String>> {
    let ((mut table, ends), mut names) = (open(path)?, BTreeSet::new());
    while table.advance()? {
        names.extend(ends.iter().filter_map(|&end| table.id(end)).map(String::from));
    }
    Ok(names)
}

/// Some tools number each zone's centroid after the zone, and give every node the zone that it lies in.
/// Others mark the nodes where a zone's trips start by their `zone_id`, whatever their own numbers.
fn likely_column(names: &BTreeSet<String>, roads: &Roads) -> ZoneColumn {
    let by_zone = nodes_by_zone(roads);
    let as_zones = names.iter().filter(|name| by_zone.contains_key(name.as_str())).count();
    let as_nodes = names.iter().filter(|name| roads.node(name).is_some()).count();
    let own_zone =
        |name: &&String| roads.node(name).is_some_and(|node| roads.nodes[node].zone.as_ref() == Some(name));
    let numbered_alike = 2 * names.iter().filter(own_zone).count() > names.len();
    if as_nodes > as_zones || (as_nodes == as_zones && numbered_alike) {
        ZoneColumn::NodeId
    } else {
        ZoneColumn::ZoneId
    }
}

/// Each zone's centroids, or all of its nodes if it has none.
fn nodes_by_zone(roads: &Roads) -> HashMap<&str, Vec<usize>> {
    let mut zones = HashMap::<_, Vec<_>>::new();
    for (node, zone) in
        roads.nodes.iter().enumerate().filter_map(|(number, node)| Some((number, node.zone.as_deref()?)))
    {
        zones.entry(zone).or_default().push(node);
    }
    for nodes in zones.values_mut().filter(|nodes| nodes.iter().any(|&node| roads.nodes[node].centroid)) {
        nodes.retain(|&node| roads.nodes[node].centroid);
    }
    zones
}

/// Finds the centroids that `node_type` does not name: the nodes that only connectors touch.
///
/// Connectors go by many names. A facility type is taken for one if it says so, or if nine in ten of
/// its links join a zone's node to a node that is not one, while the network has other types too.
fn mark_centroids(zone_nodes: &BTreeSet<usize>, roads: &mut Roads, notes: &mut Notes) {
    let mut counts = HashMap::<&str, [usize; 2]>::new();
    for (link, facility) in roads.links.iter().map(|link| (link, &link.types[0])) {
        let [connecting, all] = counts.entry(facility).or_default();
        *connecting += usize::from(zone_nodes.contains(&link.from) != zone_nodes.contains(&link.to));
        *all += 1;
    }
    let is_connector = |facility: &str| {
        let [connecting, all] = counts[facility];
        facility.contains("connector")
            || (counts.len() > 1 && all >= zone_nodes.len() && 10 * connecting >= 9 * all)
    };
    let mut only_connectors = vec![None; roads.nodes.len()];
    for (link, facility) in roads.links.iter().map(|link| (link, &link.types[0])) {
        for end in [link.from, link.to] {
            *only_connectors[end].get_or_insert(true) &= is_connector(facility);
        }
    }
    for (node, only_connectors) in roads.nodes.iter_mut().zip(only_connectors) {
        node.centroid |= only_connectors == Some(true);
    }
    let centroids = roads.nodes.iter().filter(|node| node.centroid).count();
    if centroids > 0 {
        notes.remark(format!("routes do not pass through the {centroids} nodes that are centroids"));
    }
}
