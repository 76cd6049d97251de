//! A CSV file with a row for each pair of zones. GMNS leaves it unspecified, so it goes under many headings.

use std::path::Path;

use crate::formats::table::Table;
use crate::notes::Notes;
use crate::od_table::OdTable;
use crate::options::Options;
use crate::problem::Result;

const ORIGINS: [&str; 7] =
    ["o_zone_id", "orig_taz", "origin", "from_zone_id", "origin_zone_id", "o_node_id", "from_node_id"];
const DESTINATIONS: [&str; 7] =
    ["d_zone_id", "dest_taz", "destination", "to_zone_id", "destination_zone_id", "d_node_id", "to_node_id"];
const VOLUMES: [&str; 6] = ["volume", "total", "trips", "demand", "flow", "count"];

pub fn read(path: &Path, options: &Options, trips: &mut OdTable, notes: &mut Notes) -> Result<()> {
    let mut table = Table::open(path, &ORIGINS, options.decimal_mark)?;
    let [ends @ .., volume] = table.required_columns([&ORIGINS, &DESTINATIONS, &VOLUMES])?;
    let ends = ends.map(|end| (end, table.heading(end).ends_with("node_id")));
    table.each_row(|table| {
        let [origin, destination] = ends.map(|(end, names_nodes)| {
            let id = table.required_id(end)?;
            Ok(if names_nodes { trips.node(id) } else { trips.zone(id) })
        });
        let volume = table.amount_in(volume)?.ok_or_else(|| table.empty(volume))?;
        if volume > 0.0 {
            trips.add([origin?, destination?], volume, table)?;
        }
        Ok(())
    })?;
    table.note_unused(notes);
    Ok(())
}
