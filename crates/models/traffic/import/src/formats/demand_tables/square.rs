//! A matrix in a text file: the origins' ids down the first column, and the destinations' along the heading.

use std::collections::HashSet;

use crate::formats::table::{Sum, Table, is_total, plain_id, same_name};
use crate::od_table::OdTable;
use crate::problem::{Located, Result};
use crate::reading::names;

/// The first word of what may stand above the origins' ids.
const CORNERS: [&str; 9] = ["", "unnamed", "row", "zone", "zones", "taz", "od", "id", "origins"];
const IDS_FIX: &str = "give the zones' ids in the first row and in the first column, or head the columns \
                       o_zone_id, d_zone_id and volume";

/// pandas heads the sums of a matrix `All`.
fn is_a_margin(id: &str) -> bool {
    is_total(id) || id.eq_ignore_ascii_case("all")
}

/// Whether the headings are the ids of zones, and not the names of columns.
pub fn fits(table: &Table) -> bool {
    let headings = Vec::from_iter(table.headings());
    let zones = Vec::from_iter(headings[1..].iter().filter(|it| !it.is_empty() && !is_a_margin(it)));
    let corner = headings[0].split('_').next().unwrap_or_default();
    // Zones may be lettered, and then D comes with C, or with no heading for origins.
    let are_lettered =
        headings.contains(&"c") || !headings.iter().any(|heading| names("origin").contains(heading));
    let names_destinations = |heading: &&&str| {
        names("destination").iter().any(|name| same_name(heading, name))
            && (heading.len() > 1 || !are_lettered)
    };
    zones.len() > 1
        && (zones.iter().all(|zone| zone.starts_with(|c: char| c.is_ascii_digit()))
            || (CORNERS.contains(&corner) || names("origin").contains(&corner))
                && !zones.iter().any(names_destinations))
}

pub fn read(mut table: Table, trips: &mut OdTable) -> Result<()> {
    // Such a corner heads the rows in some tables, and the columns in others.
    let corner = table.heading(Some(0));
    let first = corner.split('_').next().unwrap_or_default();
    if names("destination").contains(&corner)
        || ["to", "dest", "destination", "destinations"].contains(&first)
    {
        return Err(table.heading_place().error(
            format!("the corner is `{}`, so the rows may be destinations", table.label(0)),
            "if each row is an origin, write `origin` there; otherwise transpose the matrix first",
        ));
    }
    let columns = (1..table.headings().count()).map(|at| (at, plain_id(table.label(at)).to_owned()));
    let columns = Vec::from_iter(columns.filter(|(_, id)| !id.is_empty()));
    columns.iter().for_each(|&(at, _)| table.take_without_unit(at));
    let margin = columns.iter().find(|(_, id)| is_a_margin(id)).map(|it| it.0);
    let (columns, ids): (Vec<_>, Vec<_>) = columns.into_iter().filter(|(_, id)| !is_a_margin(id)).unzip();
    let corner = table.take(0);
    let mut destinations = HashSet::new();
    if let Some(id) = ids.iter().find(|&id| !destinations.insert(id.clone())) {
        return Err(table.heading_place().error(format!("two columns are for the zone `{id}`"), IDS_FIX));
    }
    trips.order_zones(&ids, None);
    let (zones, mut origins) = (Vec::from_iter(ids.iter().map(|id| trips.zone(id))), HashSet::new());
    table.each_row(|row| {
        let id = row.required_id(Some(0))?;
        if is_a_margin(id) {
            return Ok(());
        }
        if !origins.insert(id.to_owned()) {
            return Err(row.error(format!("two rows are for the zone `{id}`"), IDS_FIX));
        }
        let (origin, mut sum) = (trips.zone(id), Sum::default());
        for (&column, &destination) in columns.iter().zip(&zones) {
            let cell = Some(column).filter(|&column| row.text(Some(column)) != Some("-"));
            let figure = row.amount_in(cell)?.unwrap_or(0.0);
            sum.add(figure);
            trips.add([origin, destination], figure * row.multiple(corner), row)?;
        }
        margin.map_or(Ok(()), |margin| row.check_total_column(margin, sum))
    })?;
    table.check_total_rows(&columns)?;
    // With a number in its corner, or with no corner, it may well be nothing but trips.
    let is_doubtful = table.lacks_corner() || table.label(0).starts_with(|c: char| c.is_ascii_digit());
    if is_doubtful && origins != destinations {
        return Err(table.heading_place().error("the table has no heading", IDS_FIX));
    }
    Ok(())
}
