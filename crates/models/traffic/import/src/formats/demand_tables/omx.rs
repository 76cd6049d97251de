//! The Open Matrix format: matrices under `/data` in an HDF5 file, and the zones' ids under `/lookup`.

use std::collections::BTreeSet;

use rust_hdf5::{H5Dataset, H5File};

use super::DemandFile;
use crate::notes::{Kind, Notes, file_name};
use crate::od_table::OdTable;
use crate::options::Options;
use crate::problem::{Place, Result};
use crate::reading::{lists, words_of};

/// The cells that are read at a time, so that a large matrix is never held whole.
const BLOCK_CELLS: u64 = 1 << 22;
/// A header that claims more is damaged.
const MOST_ZONES: u64 = 200_000;

pub fn read(table: &DemandFile, options: &Options, trips: &mut OdTable, notes: &mut Notes) -> Result<()> {
    let place = Place::whole(&table.path);
    let damaged = |error| place.clone().error(error, "check that this is an OMX file, or export it again");
    let file = H5File::options().no_locking().open(&table.path).map_err(damaged)?;
    let choice = table.matrix.as_ref().or(options.matrix.as_ref());
    let name = one_of(&names_in(&file, "data"), choice, "matrix", &place)?;
    let name = name.ok_or_else(|| place.clone().error("it holds no matrix", "export it again"))?;
    let matrix = file.dataset(&format!("data/{name}")).map_err(damaged)?;
    let [rows, columns] = match matrix.shape().map_err(damaged)?[..] {
        [rows, columns] if [rows, columns].iter().all(|size| (1..=MOST_ZONES).contains(size)) => {
            [rows, columns]
        }
        ref shape => {
            let problem = format!("the matrix `{name}` has the shape {shape:?}");
            return Err(place.error(problem, "give one with a row and a column for each zone"));
        }
    };
    if attribute(&matrix, "pa-format").is_some_and(|flag| flag != 0.0) {
        let problem =
            format!("`{name}` is marked as productions and attractions, which say nothing of direction");
        return Err(place.error(problem, "convert it to origins and destinations"));
    }

    let choice = table.lookup.as_ref().or(options.lookup.as_ref());
    let mut ids = [Vec::new(), Vec::new()];
    for (side, size) in [rows, columns].into_iter().enumerate() {
        let lookup = lookup_for(&file, side, [rows, columns], choice, &place)?;
        if lookup.is_none() && side == 0 {
            notes
                .guess(format!("{} has no lookup, so its zones are numbered from 1", file_name(&table.path)));
        }
        let (name, own) = lookup.unzip();
        ids[side] = own.unwrap_or_else(|| (1..=size).map(|number| number.to_string()).collect());
        let mut seen = BTreeSet::new();
        if let Some(id) = ids[side].iter().find(|id| !seen.insert(*id)) {
            let fix = "choose a lookup that gives each zone its own id (--lookup)";
            return Err(place.error(format!("the lookup names zone {id} twice"), fix));
        }
        if side == 1 {
            trips.order_zones(&ids[side], choice.or(name.as_ref()).map(String::as_str));
        }
    }
    let zones = ids.each_ref().map(|ids| Vec::from_iter(ids.iter().map(|id| trips.zone(id))));

    // The attribute may be more precise than the cells.
    let missing = attribute(&matrix, "NA").map_or(Vec::new(), |value| vec![value, f64::from(value as f32)]);
    let block_rows = BLOCK_CELLS / columns;
    for first in (0..rows).step_by(block_rows as usize) {
        let counts = [block_rows.min(rows - first), columns];
        let volumes = numbers(&matrix, &[first, 0], &counts).map_err(damaged)?;
        for (cell, volume) in (first * columns..).zip(volumes) {
            let [row, column] = [cell / columns, cell % columns].map(|zone| zone as usize);
            if missing.contains(&volume) || volume.is_nan() && missing.iter().any(|value| value.is_nan()) {
                notes.tally(Kind::Remark, "cells that the matrix marks as empty", &place);
            } else if volume.is_nan() {
                notes.tally(Kind::Guess, "cells that are not a number, read as 0", &place);
            } else if volume < 0.0 {
                let problem =
                    format!("`{name}` has {volume} trips from zone {} to {}", ids[0][row], ids[1][column]);
                return Err(
                    place.error(problem, "write 0 or more, or name that value in the matrix's attribute NA")
                );
            } else {
                trips.add([zones[0][row], zones[1][column]], volume, &place)?;
            }
        }
    }
    Ok(())
}

/// The name and the ids of the lookup for the rows, which are side 0, or for the columns. The attribute `DIM` keeps a
/// lookup to one side.
fn lookup_for(
    file: &H5File,
    side: usize,
    shape: [u64; 2],
    choice: Option<&String>,
    place: &Place,
) -> Result<Option<(String, Vec<String>)>> {
    let damaged = |error| place.clone().error(error, "export it again");
    let (names, what) = (names_in(file, "lookup"), ["rows", "columns"][side]);
    choice.map(|_| one_of(&names, choice, "lookup", place)).transpose()?;
    let mut fitting = Vec::new();
    for name in &names {
        let lookup = file.dataset(&format!("lookup/{name}")).map_err(damaged)?;
        let (length, own_side) = (lookup.shape().map_err(damaged)?, attribute(&lookup, "DIM"));
        let fits = |side: usize| length == [shape[side]] && own_side.is_none_or(|own| own == side as f64);
        if fits(side) {
            fitting.push((name.clone(), lookup));
        } else if !fits(1 - side) && (choice == Some(name) || names.len() == 1) {
            let problem = format!("the lookup `{name}` does not name the matrix's {} zones", shape[side]);
            return Err(place.clone().error(problem, "choose another with --lookup"));
        }
    }
    if fitting.iter().any(|(name, _)| Some(name) == choice) {
        fitting.retain(|(name, _)| Some(name) == choice);
    }
    let read = |(name, lookup)| Ok((name, zone_ids(&lookup).map_err(damaged)?));
    let mut fitting = fitting.into_iter().map(read).collect::<Result<Vec<(String, _)>>>()?;
    fitting.dedup_by(|(_, one), (_, other)| one == other);
    one_of(&Vec::from_iter(fitting.iter().map(|(name, _)| name.clone())), None, "lookup", place)?;
    if fitting.is_empty() && (!names.is_empty() || shape[0] != shape[1]) {
        let problem = format!("no lookup names the {what} of a matrix with the shape {shape:?}");
        return Err(place.clone().error(problem, "add one that has their zones"));
    }
    Ok(fitting.pop())
}

/// A number, which some tools write as text.
fn attribute(dataset: &H5Dataset, name: &str) -> Option<f64> {
    let name = dataset.attr_names().ok()?.into_iter().find(|own| own.eq_ignore_ascii_case(name))?;
    let attribute = dataset.attr(&name).ok()?;
    let whole = || Some(*attribute.read_numeric_as::<i64>().ok()?.first()? as f64);
    let text = || match attribute.read_strings().ok()?.first()?.trim() {
        "row" => Some(0.0),
        "col" => Some(1.0),
        text => text.parse().ok(),
    };
    attribute
        .read_numeric_as::<f64>()
        .ok()
        .and_then(|values| values.first().copied())
        .or_else(whole)
        .or_else(text)
}

/// Lists the matrices that no table takes from the OMX files, which may hold further trips.
pub fn note_unused(tables: &[DemandFile], options: &Options, notes: &mut Notes) {
    for path in BTreeSet::from_iter(tables.iter().map(|table| &table.path)) {
        let Ok(file) = H5File::options().no_locking().open(path) else { continue };
        let own = tables.iter().filter(|table| table.path == *path);
        let chosen =
            Vec::from_iter(own.filter_map(|table| table.matrix.as_ref().or(options.matrix.as_ref())));
        let mut others = names_in(&file, "data");
        others.retain(|name| !chosen.contains(&name));
        // With no choice, the file has only the matrix that was read.
        others.retain(|_| !chosen.is_empty());
        // Whoever takes the morning's cars means to leave out the evening's.
        let (of_other_periods, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|name| chosen.iter().any(|own| differ_only_in_period(own, name)));
        if !others.is_empty() {
            notes.unused(format!("matrices of {}: {}", file_name(path), others.join(", ")));
        }
        if !of_other_periods.is_empty() {
            let names = of_other_periods.join(", ");
            notes.remark(format!(
                "the matrices of {} for other periods are left out: {names}",
                file_name(path)
            ));
        }
    }
}

fn differ_only_in_period(one: &str, other: &str) -> bool {
    let is_a_period = |word: &str| lists("periods", word) || lists("periods among others", word);
    let [one, other] = [one, other].map(words_of);
    one.len() == other.len()
        && one.iter().zip(&other).all(|(one, other)| one == other || is_a_period(one) && is_a_period(other))
}

fn names_in(file: &H5File, group: &str) -> Vec<String> {
    let mut names = file.root_group().group(group).and_then(|group| group.link_names()).unwrap_or_default();
    names.sort();
    names
}

/// The chosen dataset of a group, or its only one. Guessing among several could take skims for trips.
fn one_of(names: &[String], choice: Option<&String>, key: &str, place: &Place) -> Result<Option<String>> {
    let fix = format!("choose among {names:?} with --{key}, or with `{key}` in demand.toml");
    match (choice, names) {
        (None, [] | [_]) => Ok(names.first().cloned()),
        (None, _) => Err(place.clone().error(format!("it has more than one {key}"), fix)),
        (Some(name), _) if names.contains(name) => Ok(Some(name.clone())),
        (Some(name), _) => Err(place.clone().error(format!("it has no {key} `{name}`"), fix)),
    }
}

fn zone_ids(lookup: &H5Dataset) -> rust_hdf5::Result<Vec<String>> {
    fn texts(ids: Vec<impl ToString>) -> Vec<String> {
        ids.iter().map(ToString::to_string).collect()
    }
    let shape = lookup.shape()?;
    // A float would round ids of more than 53 bits.
    (lookup.read_numeric_slice_as::<i64>(&[0], &shape).map(texts))
        .or_else(|_| lookup.read_numeric_slice_as::<u64>(&[0], &shape).map(texts))
        .or_else(|_| lookup.read_numeric_slice_as::<f64>(&[0], &shape).map(texts))
        .or_else(|_| Ok(lookup.read_strings()?.iter().map(|id| id.trim().into()).collect()))
}

/// The library converts only within floats, and within integers.
fn numbers(dataset: &H5Dataset, starts: &[u64], counts: &[u64]) -> rust_hdf5::Result<Vec<f64>> {
    dataset.read_numeric_slice_as::<f64>(starts, counts).or_else(|_| {
        Ok(dataset
            .read_numeric_slice_as::<i64>(starts, counts)?
            .into_iter()
            .map(|whole| whole as f64)
            .collect())
    })
}
