//! A table with a row for each pair of zones, or for each trip. GMNS leaves it unspecified, so it goes under many
//! headings.

use super::departures::Departures;
use super::vehicles::Vehicles;
use super::{DemandFile, square};
use crate::formats::table::{Column, Table};
use crate::notes::{Kind, Notes};
use crate::od_table::{Group, OdTable};
use crate::options::Options;
use crate::problem::Result;

#[rustfmt::skip]
pub const ORIGINS: [&str; 27] = [
    "o_zone_id", "orig_taz", "origin", "from_zone_id", "origin_zone_id", "o_node_id", "from_node_id", "o_taz", "o_zone",
    "origin_zone", "origin_taz", "origin_id", "orig_zone", "orig", "from_zone", "from_taz", "zone_o", "taz_o",
    "origin_node_id", "origin_node", "o_node", "from_node", "i_taz", "o", "i", "source", "from",
];
#[rustfmt::skip]
pub const DESTINATIONS: [&str; 27] = [
    "d_zone_id", "dest_taz", "destination", "to_zone_id", "destination_zone_id", "d_node_id", "to_node_id", "d_taz",
    "d_zone", "destination_zone", "destination_taz", "destination_id", "dest_zone", "dest", "to_zone", "to_taz", "zone_d",
    "taz_d", "destination_node_id", "destination_node", "d_node", "to_node", "j_taz", "d", "j", "target", "to",
];
#[rustfmt::skip]
const VOLUMES: [&str; 19] = [
    "volume", "total", "trips", "demand", "flow", "count", "vehicles", "veh", "vol", "value", "num_trips", "n_trips",
    "trip_count", "total_trips", "vehicle_trips", "od_volume", "weight", "trip_weight", "expansion_factor",
];
const TRIP_IDS: [&str; 4] = ["trip_id", "agent_id", "person_id", "vehicle_id"];

/// What a table's own columns say of each row.
#[derive(Default)]
pub struct Says {
    pub when: bool,
    pub class: bool,
    pub one_trip: bool,
}

pub fn read(file: &DemandFile, options: &Options, trips: &mut OdTable, notes: &mut Notes) -> Result<Says> {
    let mut table = Table::open(&file.path, &ORIGINS, options.decimal_mark)?;
    if table.column(&VOLUMES).is_none_or(|at| table.heading(Some(at)) == "total") && square::fits(&table) {
        return square::read(table, trips).map(|()| Says::default());
    }
    let ends = table.required_columns([&ORIGINS, &DESTINATIONS])?;
    let mut departures = Departures::find(&mut table, &ends, file, options);
    let mut vehicles = Vehicles::find(&mut table, file, options);
    let lists_trips = TRIP_IDS.map(|name| table.column(&[name])) != [None; 4] || departures.are_moments();
    let volumes = volume_columns(&mut table, file, lists_trips)?;
    if volumes[0].0.is_none() || table.heading(volumes[0].0).contains("weight") {
        departures.expect_single_trips();
    }

    let ends = ends.map(|end| (end, table.heading(end).contains("node")));
    table.each_row(|row| {
        let [origin, destination] = ends.map(|(end, names_nodes)| {
            let id = row.required_id(end)?;
            Ok(if names_nodes { trips.node(id) } else { trips.zone(id) })
        });
        for (column, mode) in &volumes {
            let volume = match row.amount_in(*column)? {
                None if column.is_none() => 1.0,
                None if mode.is_some() => 0.0,
                None if file.may_have_gaps => {
                    notes.tally(
                        Kind::Guess,
                        "rows with no volume, passed over as the settings' own tool does",
                        row,
                    );
                    0.0
                }
                volume => volume.ok_or_else(|| row.empty(*column))?,
            };
            if volume > 0.0 {
                let (class, each) = vehicles.of(row, mode.as_deref(), trips)?;
                let group = Group { class, profile: departures.of(row, volume, trips)? };
                trips.add_to(group, [origin.clone()?, destination.clone()?], volume * each, row)?;
            }
        }
        Ok(())
    })?;
    let says = Says {
        when: departures.are_given(),
        class: vehicles.are_given() || volumes[0].1.is_some(),
        one_trip: lists_trips,
    };
    departures.settle(trips, notes)?;
    vehicles.finish(&table, notes)?;
    table.note_unused(notes);
    Ok(says)
}

/// The column of trips; or one for each mode, with that mode; or none, if each row is one trip.
fn volume_columns(
    table: &mut Table,
    file: &DemandFile,
    lists_trips: bool,
) -> Result<Vec<(Column, Option<String>)>> {
    if let Some(name) = &file.column {
        let name = name.to_lowercase().replace([' ', '-'], "_");
        return Ok(vec![(table.required_columns([&[&name]])?[0], None)]);
    }
    let mode = |(at, heading): (usize, &str)| {
        let words = Vec::from_iter(heading.split('_').filter(|word| !VOLUMES.contains(word)));
        let measures = words.iter().any(|word| {
            ["id", "type", "class", "time", "dist", "distance", "cost", "share", "pct"].contains(word)
        });
        Some((at, words.join("_")))
            .filter(|(_, mode)| !measures && mode.len() > 1 && file.modes.meaning(mode).is_some())
    };
    let modes = Vec::from_iter(table.headings().enumerate().filter_map(mode));
    match table.column(&VOLUMES) {
        Some(at) if modes.len() < 2 || !table.heading(Some(at)).starts_with("total") => {
            Ok(vec![(Some(at), None)])
        }
        None if modes.is_empty() && lists_trips => Ok(vec![(None, None)]),
        None if modes.is_empty() => {
            table.required_columns([&VOLUMES]).map(|_| Vec::new()).map_err(|mut error| {
                error.fix += ", or name it as `column` in demand.toml";
                error
            })
        }
        _ => Ok(modes.into_iter().map(|(at, mode)| (table.take(at), Some(mode))).collect()),
    }
}
