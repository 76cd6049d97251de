//! The nodes that the zones of an origin-destination table stand for.

use std::collections::{BTreeSet, HashMap, HashSet};

use super::links::LinkRow;
use super::{open_table, zone_file};
use crate::demand::Demand;
use crate::formats::demand_tables::DemandFile;
use crate::formats::input::{Folder, plain_name};
use crate::notes::Notes;
use crate::od_table::{OdTable, Zone};
use crate::options::{Options, ZoneColumn};
use crate::problem::{Place, Result};
use crate::roads::{Roads, id_order};

/// Those that a file of zones places. Path4GMNS makes up `syn_zone.csv` and `syn_demand.csv` together.
pub fn listed(
    folder: &Folder,
    files: &[DemandFile],
    trips: &mut OdTable,
    links: &[LinkRow],
    options: &Options,
    roads: &Roads,
    notes: &mut Notes,
) -> Result<Vec<Zone>> {
    let wanted = with_trips(trips);
    let is_made_up = files.iter().any(|file| plain_name(&file.path).starts_with("syn_"));
    let names = match roads.nodes.iter().any(|node| node.zone.is_some()) {
        _ if wanted.is_empty() || options.zones.is_some() => &[][..],
        _ if is_made_up => &["syn_zone", "zone"],
        true => &["zone"],
        false => &["zone", "syn_zone"],
    };
    let mut on_roads = vec![false; roads.nodes.len()];
    links.iter().filter(|link| link.for_cars).flat_map(|link| link.ends).for_each(|end| on_roads[end] = true);
    for name in names {
        let Some(table) = open_table(folder, name, &zone_file::IDS, notes)? else { continue };
        let zones = zone_file::read(table, &wanted, &on_roads, roads, notes)?;
        if !zones.is_empty() {
            notes.remark(format!("{name}.csv gives the nodes of {} zones (--zones)", zones.len()));
            trips.order_zones(&Vec::from_iter(zones.iter().map(|zone| zone.id.clone())), None);
            return Ok(zones);
        }
    }
    Ok(Vec::new())
}

/// Rows of zeros often name zones that the network lacks, so they are no evidence.
fn with_trips(trips: &OdTable) -> BTreeSet<String> {
    trips.zone_names().filter(|name| trips.has_trips(name)).cloned().collect()
}

/// The zones, in the order of their ids, and the column of `node.csv` that names them.
pub fn find(
    trips: &mut OdTable,
    listed: Vec<Zone>,
    place: &Place,
    options: &Options,
    roads: &Roads,
    notes: &mut Notes,
) -> Result<(Vec<Zone>, ZoneColumn)> {
    if options.zones == Some(ZoneColumn::ZoneId) {
        trips.take_nodes_for_zones();
    }
    let mut names = with_trips(trips);
    listed.iter().for_each(|zone| _ = names.remove(&zone.id));
    let only_nodes = names.is_empty() && trips.node_names().next().is_some();
    let is_elsewhere = |zone: &Zone| zone.nodes.iter().all(|&node| roads.nodes[node].id != zone.id);
    // Where some zones are not the nodes of their names, the rest are not either.
    let column = options.zones.or(listed.iter().any(is_elsewhere).then_some(ZoneColumn::ZoneId));
    let column =
        column.or(only_nodes.then_some(ZoneColumn::NodeId)).unwrap_or_else(|| likely_column(&names, roads));
    if column == ZoneColumn::NodeId && options.zones.is_none() {
        check_centroids(&names, place, roads, notes)?;
    }
    let text = format!("the zones of the demand table are matched to {}", heading(column));
    if let Some(doubt) = doubt(&names, column, roads).filter(|_| options.zones.is_none()) {
        notes.guess(format!("{text}, although {doubt}, and give different nodes (--zones)"));
    } else if options.gravity.is_none() && listed.is_empty() {
        notes.remark(format!("{text} (--zones)"));
    }
    let mut zones: Vec<Zone> = match column {
        ZoneColumn::NodeId => BTreeSet::from_iter(trips.zone_names().chain(trips.node_names()))
            .into_iter()
            .filter_map(|id| Some(Zone { id: id.clone(), nodes: vec![roads.node(id)?] }))
            .collect(),
        ZoneColumn::ZoneId => {
            // DTALite's files give the zone 0 to the nodes that have none.
            let zones = nodes_by_zone(roads).into_iter().filter(|&(id, _)| id != "0" || names.contains(id));
            zones.map(|(id, nodes)| Zone { id: id.into(), nodes }).collect()
        }
    };
    zones.splice(..0, listed);
    zones.sort_by(|a, b| id_order(&a.id).cmp(&id_order(&b.id)));
    zones.dedup_by(|a, b| a.id == b.id);
    Ok((zones, column))
}

/// Where `node.csv` marks centroids, a zone whose number is that of another node may belong to another system of zones.
fn check_centroids(names: &BTreeSet<String>, place: &Place, roads: &Roads, notes: &mut Notes) -> Result<()> {
    let is_astray = |name: &&String| roads.node(name).is_some_and(|node| !roads.nodes[node].centroid);
    let (astray, centroids) = (
        Vec::from_iter(names.iter().filter(is_astray)),
        roads.nodes.iter().filter(|node| node.centroid).count(),
    );
    let Some(first) = astray.first().filter(|_| centroids > 1) else { return Ok(()) };
    let problem = format!(
        "node.csv marks {centroids} centroids, but {} of the demand's {} zones are other nodes, such as `{first}`",
        astray.len(),
        names.len()
    );
    if 2 * astray.len() > names.len() {
        let fix = "give the table the zones that the centroids stand for, such as its otaz and dtaz in place of micro-zones; \
                   or if its trips do start at those nodes, give --zones node-id";
        return Err(place.clone().error(problem, fix));
    }
    notes.guess(format!("{problem} (--zones)"));
    Ok(())
}

pub fn place_trips(trips: OdTable, zones: Vec<Zone>, column: ZoneColumn, roads: &Roads) -> Result<Demand> {
    let fix = "correct the zone, or choose the other column of node.csv with --zones";
    trips.into_trips(zones, roads, |place, id| {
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
    // A few stray names are errors, and must not move every other zone.
    if (numbered_alike && as_nodes >= as_zones) || (as_nodes > as_zones && 2 * as_zones <= names.len()) {
        ZoneColumn::NodeId
    } else {
        ZoneColumn::ZoneId
    }
}

/// What speaks for the other column, if the choice makes a difference. A few stray names can rule `zone_id` out, so
/// any zone that is read as some other node is in doubt.
fn doubt(names: &BTreeSet<String>, chosen: ZoneColumn, roads: &Roads) -> Option<&'static str> {
    let by_zone = nodes_by_zone(roads);
    let both =
        Vec::from_iter(names.iter().filter_map(|name| roads.node(name).zip(by_zone.get(name.as_str()))));
    both.iter().find(|(node, nodes)| nodes[..] != [*node])?;
    if 10 * both.len() >= 9 * names.len() {
        return Some("node_id and zone_id both fit");
    }
    (chosen == ZoneColumn::NodeId).then_some("some of them fit zone_id too")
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

/// Leaves each zone only the nodes that roads touch, and of those only its centroids, if it has any.
pub fn keep_best_nodes(zones: &mut [Zone], roads: &Roads) {
    let ends = HashSet::<_>::from_iter(roads.links.iter().flat_map(|link| [link.from, link.to]));
    prefer(zones, |node| ends.contains(&node));
    prefer(zones, |node| roads.nodes[node].centroid);
}

fn prefer(zones: &mut [Zone], is_better: impl Fn(usize) -> bool) {
    for zone in zones.iter_mut().filter(|zone| zone.nodes.iter().any(|&node| is_better(node))) {
        zone.nodes.retain(|&node| is_better(node));
    }
}
