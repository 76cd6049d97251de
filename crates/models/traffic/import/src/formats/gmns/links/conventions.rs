//! What a value of `link.csv` means where the file as a whole shows that it is not meant as the specification has it.

use std::collections::HashSet;

use super::{Direction, LinkRow};
use crate::formats::gmns::settings::{Settings, names_connector};
use crate::notes::{Kind, Notes};
use crate::options::Undirected;
use crate::problem::Result;
use crate::roads::Roads;

/// Some exporters call every row undirected, though they write one for each direction. A row with no partner is then a
/// one-way road. The rows are in the order of their ends.
pub fn settle_directions(rows: &mut [LinkRow], stated: Option<Undirected>, notes: &mut Notes) -> Result<()> {
    let is_in_doubt = |row: &LinkRow| row.for_cars && row.may_run_both_ways() && row.ends != row.back();
    let has_partner =
        |row: &&LinkRow| row.against(rows).iter().any(|other| other.for_cars && row.is_as_long_as(other));
    let (paired, lone): (Vec<_>, Vec<_>) = rows.iter().filter(|row| is_in_doubt(row)).partition(has_partner);
    let are_one_way = stated.map_or(paired.len() > lone.len(), |stated| stated == Undirected::OneWay);
    // With another length, a row the other way may be a second carriageway, or a second road between the same nodes.
    let opposed =
        Vec::from_iter(lone.iter().filter(|row| row.against(rows).iter().any(|other| other.for_cars)));
    if stated.is_none() && !are_one_way && 2 * (paired.len() + opposed.len()) > paired.len() + lone.len() {
        return Err(opposed[0].place.clone().error(
            "most links that are said to run both ways have a row the other way too, but of another length",
            "give --undirected one-way if each row is one direction, or --undirected both-ways if each is a road of its own",
        ));
    }
    if stated.is_none() && !paired.is_empty() {
        let what = match are_one_way {
            true => {
                "links that are said to run both ways, and are taken to be one-way, since most such links have a row for their way back (--undirected)"
            }
            false => {
                "links that are given a way back, although others that are said to run both ways have a row for theirs (--undirected)"
            }
        };
        lone.iter().for_each(|row| notes.tally(Kind::Guess, what, *row));
    }
    if are_one_way && (stated.is_some() || !lone.is_empty()) {
        rows.iter_mut()
            .filter(|row| row.may_run_both_ways())
            .for_each(|row| row.direction = Direction::OneWay);
    }
    Ok(())
}

/// Planning models give their connectors no lanes or no capacity, to mean no limit. Where other connectors have them,
/// those without are closed.
pub fn open_connectors(rows: &mut [LinkRow], settings: &Settings, roads: &Roads, notes: &mut Notes) {
    let is_connector = |row: &LinkRow| {
        let is_named = |name: &String| names_connector(name) || settings.connector_types.contains(name);
        let by_type = row.named_connector || row.types.iter().any(is_named);
        row.for_cars
            && row
                .ends
                .iter()
                .any(|&end| roads.nodes[end].centroid || by_type && roads.nodes[end].zone.is_some())
    };
    let (mut connectors, others): (Vec<_>, Vec<_>) = rows.iter_mut().partition(|row| is_connector(row));
    let zeros =
        |row: &LinkRow| [row.lanes, row.capacity.or(row.link_capacity)].map(|figure| figure == Some(0.0));
    // The stubs that lead out of a region are real roads, though they end at centroids.
    let open_types = HashSet::<_>::from_iter(
        connectors.iter().filter(|row| zeros(row) == [false; 2]).map(|row| row.types.clone()),
    );
    connectors.retain(|row| zeros(row) != [false; 2] && !open_types.contains(&row.types));
    let has_roads = others.iter().any(|row| zeros(row) == [false; 2]);
    for row in connectors.into_iter().filter(|_| has_roads) {
        notes.tally(Kind::Guess, "connectors with no lanes or no capacity, which are given no limit", row);
        (row.lanes, row.capacity, row.link_capacity, row.is_unlimited) = (Some(1.0), None, None, true);
    }
}
