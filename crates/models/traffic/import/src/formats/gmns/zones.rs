//! The origin-destination table, which GMNS leaves unspecified, and the nodes that its zones stand for.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use super::settings::DemandFile;
use super::table::{Column, Table};
use crate::demand::{Demand, Period};
use crate::od_table::{OdTable, Zone};
use crate::options::{Options, ZoneColumn};
use crate::problem::{Located, Notes, Result};
use crate::roads::{Roads, id_order};

const ORIGINS: [&str; 7] =
    ["o_zone_id", "orig_taz", "origin", "from_zone_id", "origin_zone_id", "o_node_id", "from_node_id"];
const DESTINATIONS: [&str; 7] =
    ["d_zone_id", "dest_taz", "destination", "to_zone_id", "destination_zone_id", "d_node_id", "to_node_id"];
const VOLUMES: [&str; 6] = ["volume", "total", "trips", "demand", "flow", "count"];

/// The zones, in the order of their ids, and the column of `node.csv` that names them.
pub fn find(
    files: &[DemandFile],
    options: &Options,
    roads: &Roads,
    notes: &mut Notes,
) -> Result<(Vec<Zone>, ZoneColumn)> {
    let (mut names, mut column) = (BTreeSet::new(), options.zones);
    for file in files {
        let (mut table, ends) = open(&file.path)?;
        let names_nodes = table.column(&["o_node_id", "from_node_id"]) == ends[0];
        column = column.or(names_nodes.then_some(ZoneColumn::NodeId));
        while table.advance()? {
            names.extend(ends.iter().filter_map(|&end| table.id(end)).map(String::from));
        }
    }
    let column = column.unwrap_or_else(|| likely_column(&names, roads));
    notes.remark(format!("the zones of the demand table are matched to {} (--zones)", heading(column)));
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
    Ok((zones, column))
}

pub fn read_trips(
    files: &[DemandFile],
    zones: Vec<Zone>,
    column: ZoneColumn,
    options: &Options,
) -> Result<Demand> {
    let numbers: HashMap<String, usize> = zones.iter().map(|zone| zone.id.clone()).zip(0..).collect();
    let mut trips = OdTable::new(zones, options);
    for DemandFile { path, period, scale } in files {
        let (mut table, ends) = open(path)?;
        let volume = table.required_column(&VOLUMES)?;
        while table.advance()? {
            let [origin, destination] = ends.map(|end| {
                let id = table.required_id(end)?;
                let fix = "correct the zone, or choose the other column of node.csv with --zones";
                let unknown = || table.error(format!("no node has the {} `{id}`", heading(column)), fix);
                numbers.get(id).copied().ok_or_else(unknown)
            });
            let volume = table.amount_in(volume)?.ok_or_else(|| table.empty(volume))?;
            if volume > 0.0 {
                trips.add(
                    [origin?, destination?],
                    period.unwrap_or(Period::MORNING),
                    volume * scale,
                    &table,
                )?;
            }
        }
    }
    Ok(trips.into_trips())
}

fn heading(column: ZoneColumn) -> &'static str {
    if column == ZoneColumn::NodeId { "node_id" } else { "zone_id" }
}

fn open(path: &Path) -> Result<(Table, [Column; 2])> {
    let table = Table::open(path)?;
    let ends = [table.required_column(&ORIGINS)?, table.required_column(&DESTINATIONS)?];
    Ok((table, ends))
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
