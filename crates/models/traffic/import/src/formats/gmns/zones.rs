//! The nodes that the zones of an origin-destination table stand for.

use std::collections::{BTreeSet, HashMap};

use crate::demand::Demand;
use crate::notes::Notes;
use crate::od_table::{OdTable, Zone};
use crate::options::{Options, ZoneColumn};
use crate::problem::Result;
use crate::roads::{Roads, id_order};

/// The zones, in the order of their ids, and the column of `node.csv` that names them.
pub fn find(trips: &OdTable, options: &Options, roads: &Roads, notes: &mut Notes) -> (Vec<Zone>, ZoneColumn) {
    let names: BTreeSet<String> = trips.names().cloned().collect();
    let column = options.zones.or(trips.names_nodes.then_some(ZoneColumn::NodeId));
    let column = column.unwrap_or_else(|| likely_column(&names, roads));
    let text = format!("the zones of the demand table are matched to {}", heading(column));
    if options.zones.is_none() && !trips.names_nodes && fit_both_columns(&names, roads) {
        notes.guess(format!(
            "{text}, although node_id and zone_id both fit, and give different nodes (--zones)"
        ));
    } else if options.gravity.is_none() {
        notes.remark(format!("{text} (--zones)"));
    }
    let mut zones: Vec<Zone> = match column {
        ZoneColumn::NodeId => names
            .iter()
            .filter_map(|id| Some(Zone { id: id.clone(), nodes: vec![roads.node(id)?] }))
            .collect(),
        ZoneColumn::ZoneId => {
            // DTALite's files give the zone 0 to the nodes that have none.
            let zones = nodes_by_zone(roads).into_iter().filter(|&(id, _)| id != "0" || names.contains(id));
            zones.map(|(id, nodes)| Zone { id: id.into(), nodes }).collect()
        }
    };
    zones.sort_by(|a, b| id_order(&a.id).cmp(&id_order(&b.id)));
    keep_centroids(&mut zones, roads);
    (zones, column)
}

pub fn place_trips(trips: OdTable, zones: &[Zone], column: ZoneColumn) -> Result<Demand> {
    let fix = "correct the zone, or choose the other column of node.csv with --zones";
    trips.into_trips(zones, |place, id| {
        place.error(format!("no node has the {} `{id}`", heading(column)), fix)
    })
}

fn heading(column: ZoneColumn) -> &'static str {
    if column == ZoneColumn::NodeId { "node_id" } else { "zone_id" }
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

/// Whether nearly all the names are found in both columns, and the choice makes a difference.
fn fit_both_columns(names: &BTreeSet<String>, roads: &Roads) -> bool {
    let by_zone = nodes_by_zone(roads);
    let both =
        Vec::from_iter(names.iter().filter_map(|name| roads.node(name).zip(by_zone.get(name.as_str()))));
    10 * both.len() >= 9 * names.len() && both.iter().any(|(node, nodes)| nodes[..] != [*node])
}

fn nodes_by_zone(roads: &Roads) -> HashMap<&str, Vec<usize>> {
    let mut zones = HashMap::<_, Vec<_>>::new();
    for (node, zone) in
        roads.nodes.iter().enumerate().filter_map(|(number, node)| Some((number, node.zone.as_deref()?)))
    {
        zones.entry(zone).or_default().push(node);
    }
    zones
}

/// Leaves each zone only its centroids, if it has any.
pub fn keep_centroids(zones: &mut [Zone], roads: &Roads) {
    for zone in zones.iter_mut().filter(|zone| zone.nodes.iter().any(|&node| roads.nodes[node].centroid)) {
        zone.nodes.retain(|&node| roads.nodes[node].centroid);
    }
}
