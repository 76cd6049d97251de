//! TNTP, the format of the Transportation Networks for Research collection.

mod columns;
mod net;
mod rows;
mod trips;
mod units;

use std::collections::HashMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use serde_json::Value;

use super::demand_tables;
use super::input::{Folder, Input, plain_name};
use crate::demand::Demand;
use crate::notes::{Notes, file_name};
use crate::od_table::Zone;
use crate::options::Options;
use crate::problem::{Located, Place, Result};
use crate::roads::{Point, Roads};
use net::Net;
use rows::{Rows, node_number};
pub use trips::read_trips;

pub fn read(folder: &Folder, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<Demand> {
    let named = |part: &str, ending: &str| folder.named(|name| name.contains(part) && name.ends_with(ending));
    let network = options.network.as_deref();
    let networks = [named("net", "net.tntp"), named("_network_", ".tntp")].concat();
    let has_several = networks.len() > 1;
    let net_path = folder.choose(network, networks, "*_net.tntp", "--network", notes)?;
    // A folder may hold several networks, whose files begin with their names.
    let town = |path: &Path| plain_name(path).rsplit_once('_').map(|(town, _)| town.to_owned());
    let own_first = |mut files: Vec<PathBuf>| {
        files.sort_by_key(|file| town(file) != town(&net_path));
        files
    };
    let tables =
        demand_tables::choose(folder, own_first(named("trips", ".tntp")), "*_trips.tntp", options, notes)?;
    let maps = own_first([named("node", ".tntp"), named("node", ".geojson")].concat());
    let positions = match maps.first() {
        Some(table) if plain_name(table).ends_with(".tntp") => read_node_table(table)?,
        Some(geojson) => read_geojson(geojson)?,
        None => HashMap::new(),
    };
    if let Some(map) = maps.first().filter(|map| has_several && town(map) != town(&net_path)) {
        notes.guess(format!(
            "the nodes are taken to lie where {} says, although it may be for another network",
            file_name(map)
        ));
    }
    maps.iter().filter(|map| town(map) == town(&maps[0])).for_each(|map| notes.mark_read(map));
    let mut net = Net::read(&net_path, notes)?;
    net.add_nodes(&positions, options.centroids, roads, notes)?;
    let units = units::settle(&mut net, &Place::whole(&net_path), options, roads, notes)?;
    roads.in_miles = units.0.is_imperial();
    let capacity_per = net.capacity_per(options, &Place::whole(&net_path), notes)?;
    net.add_links(units, capacity_per, options.capacity_scale.unwrap_or(1.0), roads, notes)?;
    let unknown =
        |place: Place, id: &str| place.error(format!("zone {id} is not in the network"), "correct the zone");
    let trips = demand_tables::read(&tables, options, &mut roads.rules, notes)?;
    net.weigh_tolls(units.1, &mut roads.rules, notes);
    trips.into_trips(Zone::for_each_node(roads), roads, unknown)
}

fn read_node_table(path: &Path) -> Result<HashMap<u32, Point>> {
    let (mut file, mut positions) = (Rows::open(path)?, HashMap::new());
    while file.advance()? {
        match file.fields().collect::<Vec<_>>()[..] {
            [heading, ..] if positions.is_empty() && heading.starts_with(char::is_alphabetic) => {}
            [node, x, y, ..] => {
                let position = [file.number("x", x)?, file.number("y", y)?];
                add_position(&mut positions, node_number(node, &file)?, position, &file)?;
            }
            _ => return Err(file.error("this node has too few fields", "give its number, x and y")),
        }
    }
    Ok(positions)
}

fn read_geojson(path: &Path) -> Result<HashMap<u32, Point>> {
    let (mut input, mut text) = (Input::open(path)?, String::new());
    input.read_to_string(&mut text).map_err(|error| input.unreadable(error))?;
    let collection: Value = serde_json::from_str(&text).map_err(|error| {
        Place::line(path, error.line() as u64).error(error, "make the file valid GeoJSON")
    })?;
    let point = |feature: &Value| {
        let (id, coordinates) = (&feature["properties"]["id"], &feature["geometry"]["coordinates"]);
        let number = id.to_string().trim_matches('"').parse().ok()?;
        let along = |axis: usize| input.number("a coordinate", &coordinates[axis].to_string()).ok();
        Some((number, [along(0)?, along(1)?]))
    };
    let mut positions = HashMap::new();
    for (node, position) in collection["features"].as_array().into_iter().flatten().filter_map(point) {
        add_position(&mut positions, node, position, &Place::whole(path))?;
    }
    Ok(positions)
}

fn add_position(
    positions: &mut HashMap<u32, Point>,
    node: u32,
    position: Point,
    at: &impl Located,
) -> Result<()> {
    if positions.insert(node, position).is_some_and(|other| other != position) {
        return Err(
            at.error(format!("node {node} appears twice, in different places"), "give each node one place")
        );
    }
    Ok(())
}
