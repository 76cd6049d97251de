//! OpenStreetMap extracts, in the PBF format.

mod access;
mod conditions;
mod extract;
mod lanes;
mod restrictions;
mod rule_tags;
mod signals;
mod speeds;
mod streets;
mod tags;
mod toll_gaps;
mod tolls;
mod unused;
mod zones;

use super::demand_tables;
use super::input::Folder;
use crate::demand::Demand;
use crate::notes::Notes;
use crate::options::{Day, Options};
use crate::problem::{Place, Result};
use crate::roads::{Roads, standard_crs};
use extract::Extract;
pub use streets::shares_when_giving_way;
use tags::Drivers;

pub fn read(folder: &Folder, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<Demand> {
    let path = if options.path.is_file() {
        options.path.clone()
    } else {
        let extracts = folder.named(|name| name.ends_with(".pbf"));
        folder.choose(options.network.as_deref(), extracts, "*.osm.pbf", "--network", notes)?
    };
    let usual = folder.named(|name| name == "demand.csv");
    let tables = demand_tables::choose(folder, usual, "demand.csv", options, notes)?;

    let trips = demand_tables::read(&tables, options, &mut roads.rules, notes)?;

    let weekday = options.day.unwrap_or(Day::Wednesday) as u32;
    let extract = Extract::read(&path, Drivers { rules: &roads.rules, weekday })?;
    roads.crs = standard_crs("4326");
    let links = streets::add(&extract, &Place::whole(&path), roads, notes)?;
    let of_turns = restrictions::add(&extract.restrictions, &links, roads);
    tolls::add(&links, &extract, roads, notes);
    roads.sort();
    let open = Vec::from_iter(extract.ways.iter().filter(|way| way.is_open()));
    notes.guess(format!(
        "{} of {} ways have no speed limit, and {} no count of lanes, so they get the usual ones for their class. \
         So does the capacity of every lane",
        open.iter().filter(|way| !way.road.states_speed).count(),
        open.len(),
        open.iter().filter(|way| !way.road.states_lanes).count(),
    ));
    let of_ways = extract.ways.iter().flat_map(|way| &way.road.unused);
    let of_nodes = extract.nodes.values().flat_map(|node| &node.unused);
    unused::note(of_ways.chain(of_nodes).map(String::as_str).chain(of_turns), notes);
    if open.len() < extract.ways.len() {
        notes.remark(format!(
            "roads left out because cars may not use them: {}",
            extract.ways.len() - open.len()
        ));
    }
    notes.remark("the map is © OpenStreetMap contributors, under the Open Database License");
    zones::place_trips(trips, folder, roads, notes)
}
