//! Where a table's zones lie on a map that has none.

use std::collections::HashSet;

use rstar::RTree;
use rstar::primitives::GeomWithData;

use crate::demand::Demand;
use crate::formats::input::Folder;
use crate::formats::table::Table;
use crate::notes::Notes;
use crate::od_table::{OdTable, Zone};
use crate::problem::{Located, Place, Result};
use crate::roads::{Point, Roads, id_order, metres_per_degree};
use crate::stranded::reached_by_all;

/// A zone's trips are spread over this many nodes, lest they all queue in one side street.
const NODES_OF_A_ZONE: usize = 8;
/// A zone that is farther from every road has its coordinates swapped, or in another system.
const FARTHEST_ROAD_M: f64 = 50_000.0;

/// The zones are those of `zone.csv`, or else the map's nodes.
pub fn place_trips(trips: OdTable, folder: &Folder, roads: &Roads, notes: &mut Notes) -> Result<Demand> {
    let zones = match folder.named(|name| ["zone.csv", "zones.csv"].contains(&name)).first() {
        Some(path) => {
            notes.mark_read(path);
            notes.guess(format!(
                "each zone's trips start and end at the {NODES_OF_A_ZONE} nodes nearest to its centre"
            ));
            read(Table::of_import(path, &["zone_id"], notes)?, roads)?
        }
        None => Zone::for_each_node(roads),
    };
    let fix = "give its zone_id, longitude and latitude in a zone.csv beside the extract";
    trips.into_trips(zones, roads, |place: Place, id| {
        place.error(format!("zone `{id}` has no place on the map"), fix)
    })
}

fn read(mut table: Table, roads: &Roads) -> Result<Vec<Zone>> {
    let [id, columns @ ..] = table.required_columns([
        &["zone_id"],
        &["longitude", "lon", "x_coord", "x"],
        &["latitude", "lat", "y_coord", "y"],
    ])?;
    let positions =
        || roads.nodes.iter().zip(0..).filter_map(|(node, number)| Some((node.position?, number)));
    let [east, north] = metres_per_degree(positions().next().map_or(0.0, |([_, latitude], _)| latitude));
    let flat = |[x, y]: Point| [x * east, y * north];
    let reached = reached_by_all(roads);
    let nodes = RTree::bulk_load(
        positions()
            .filter(|&(_, node): &(_, usize)| reached[node])
            .map(|(position, node)| GeomWithData::new(flat(position), node))
            .collect(),
    );

    let (mut zones, mut ids) = (Vec::new(), HashSet::new());
    table.each_row(|table| {
        let [x, y] = columns.map(|column| table.coordinate_in(column)?.ok_or_else(|| table.empty(column)));
        let nearest = nodes.nearest_neighbor_iter_with_distance_2(flat([x?, y?])).take(NODES_OF_A_ZONE);
        let nearest = nearest.filter(|(_, squared)| *squared <= FARTHEST_ROAD_M.powi(2));
        let zone =
            Zone { id: table.required_id(id)?.into(), nodes: nearest.map(|(node, _)| node.data).collect() };
        if zone.nodes.is_empty() {
            return Err(table
                .error(format!("zone `{}` is far from every road", zone.id), "give its place in degrees"));
        }
        if !ids.insert(zone.id.clone()) {
            return Err(table.error(format!("zone `{}` appears twice", zone.id), "give each zone one row"));
        }
        zones.push(zone);
        Ok(())
    })?;
    zones.sort_by(|a, b| id_order(&a.id).cmp(&id_order(&b.id)));
    Ok(zones)
}
