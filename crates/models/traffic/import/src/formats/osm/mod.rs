//! OpenStreetMap extracts, in the PBF format.

mod access;
mod extract;
mod signals;
mod streets;
mod tags;
mod unused;
mod zones;

use super::demand_tables;
use super::input::Folder;
use crate::demand::Demand;
use crate::notes::Notes;
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::roads::{Roads, standard_crs};
use extract::Extract;

pub fn read(folder: &Folder, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<Demand> {
    let path = if options.path.is_file() {
        options.path.clone()
    } else {
        let extracts = folder.named(|name| name.ends_with(".pbf"));
        folder.choose(options.network.as_deref(), extracts, "*.osm.pbf", "--network", notes)?
    };
    let usual = folder.named(|name| name == "demand.csv");
    let tables = demand_tables::choose(folder, usual, "demand.csv", options, notes)?;

    let place = Place::whole(&path);
    let extract = Extract::read(&path).map_err(|error| {
        place.clone().error(error, "give an extract in the PBF format; `osmium cat` converts other formats")
    })?;
    roads.crs = standard_crs("4326");
    streets::add(&extract, &place, roads, notes)?;
    roads.sort();
    notes.guess(format!(
        "{} of {} ways have no speed limit, and {} no count of lanes, so they get the usual ones for their class. \
         So does the capacity of every lane",
        extract.ways.iter().filter(|way| !way.road.states_speed).count(),
        extract.ways.len(),
        extract.ways.iter().filter(|way| !way.road.states_lanes).count(),
    ));
    let of_ways = extract.ways.iter().flat_map(|way| &way.unused);
    let tagged = of_ways.chain(extract.nodes.values().flat_map(|node| &node.unused)).copied();
    let counted =
        [("turn bans", extract.turn_bans), ("closed roads that may open at times", extract.barred_at_times)];
    unused::note(
        tagged.chain(counted.into_iter().flat_map(|(what, count)| std::iter::repeat_n(what, count))),
        notes,
    );
    if extract.barred_ways > 0 {
        notes.remark(format!("roads left out because cars may not use them: {}", extract.barred_ways));
    }
    notes.remark("the map is © OpenStreetMap contributors, under the Open Database License");
    zones::place_trips(demand_tables::read(&tables, options, &mut roads.rules, notes)?, folder, roads, notes)
}
