//! TNTP, the format of the Transportation Networks for Research collection.

mod net;
mod rows;
mod units;

use std::collections::HashMap;
use std::io::Read;
use std::path::Path;

use serde_json::Value;

use super::input::{Folder, Input};
use crate::demand::{Demand, Period};
use crate::od_table::{OdTable, Zone};
use crate::options::Options;
use crate::problem::{Located, Notes, Place, Result};
use crate::roads::{Point, Roads};
use net::Net;
use rows::Rows;

pub fn read(folder: &Folder, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<Demand> {
    let named = |part: &str, ending: &str| folder.named(|name| name.contains(part) && name.ends_with(ending));
    let (network, demand) = (options.network.as_deref(), options.demand.as_deref());
    let net_path = folder.choose(network, named("net", "net.tntp"), "*_net.tntp", "--network", notes)?;
    let trips = folder.choose(demand, named("trips", ".tntp"), "*_trips.tntp", "--demand", notes)?;
    let positions = match (named("node", ".tntp").first(), named("node", ".geojson").first()) {
        (Some(table), _) => read_node_table(table)?,
        (None, Some(geojson)) => read_geojson(geojson)?,
        (None, None) => HashMap::new(),
    };
    let mut net = Net::read(&net_path)?;
    net.add_nodes(&positions, options.centroids, roads, notes)?;
    let units = units::settle(&mut net, &Place::whole(&net_path), options, roads, notes)?;
    net.add_links(units, roads, notes)?;
    read_trips(&trips, options, roads, notes)
}

fn read_trips(path: &Path, options: &Options, roads: &Roads, notes: &mut Notes) -> Result<Demand> {
    let zones =
        roads.nodes.iter().zip(0..).map(|(node, number)| Zone { id: node.id.clone(), nodes: vec![number] });
    let (mut file, mut table) = (Rows::open(path)?, OdTable::new(zones.collect(), options));
    let zone_node = |file: &Rows, text: &str| {
        let unknown =
            || file.error(format!("zone {} is not in the network", text.trim()), "correct the zone");
        roads.node(&file.node_number(text)?.to_string()).ok_or_else(unknown)
    };
    let (mut origin, mut total, period) = (None, 0.0, options.period.unwrap_or(Period::MORNING));
    while file.advance()? {
        if let Some(zone) = file.text().strip_prefix("Origin") {
            origin = Some(zone_node(&file, zone)?);
            continue;
        }
        for pair in file.text().split(';').filter(|pair| !pair.trim().is_empty()) {
            let (Some(origin), Some((destination, volume))) = (origin, pair.split_once(':')) else {
                let fix = "write a line `Origin 1`, and then pairs such as `2 : 100.0;`";
                return Err(file.error(format!("cannot read `{}`", pair.trim()), fix));
            };
            let volume = file.amount("the number of trips", volume)?;
            table.add([origin, zone_node(&file, destination)?], period, volume, &file)?;
            total += volume;
        }
    }
    if let Some(declared) = file.declared("TOTAL OD FLOW").filter(|declared| (declared - total).abs() > 1.0) {
        notes.remark(format!("{} declares {declared} trips, but holds {total:.1}", path.display()));
    }
    Ok(table.into_trips())
}

fn read_node_table(path: &Path) -> Result<HashMap<u32, Point>> {
    let (mut file, mut positions) = (Rows::open(path)?, HashMap::new());
    while file.advance()? {
        match file.fields().collect::<Vec<_>>()[..] {
            [heading, ..] if positions.is_empty() && heading.starts_with(char::is_alphabetic) => {}
            [node, x, y, ..] => {
                positions.insert(file.node_number(node)?, [file.number("x", x)?, file.number("y", y)?]);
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
    Ok(collection["features"].as_array().into_iter().flatten().filter_map(point).collect())
}
