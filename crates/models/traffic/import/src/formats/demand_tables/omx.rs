//! The Open Matrix format: square matrices under `/data` in an HDF5 file, and the zones' ids under `/lookup`.

use std::collections::BTreeSet;

use rust_hdf5::{H5Dataset, H5File};

use super::DemandFile;
use crate::notes::{Kind, Notes, file_name};
use crate::od_table::OdTable;
use crate::options::Options;
use crate::problem::{Place, Result};

/// The cells that are read at a time, so that a large matrix is never held whole.
const BLOCK_CELLS: u64 = 1 << 22;
/// A header that claims more is damaged.
const MOST_ZONES: u64 = 200_000;

pub fn read(table: &DemandFile, options: &Options, trips: &mut OdTable, notes: &mut Notes) -> Result<()> {
    let place = Place::whole(&table.path);
    let damaged = |error| place.clone().error(error, "check that this is an OMX file, or export it again");
    let file = H5File::options().no_locking().open(&table.path).map_err(damaged)?;
    let member = |group, choice: Option<&String>, key| one_of(&file, group, choice, key, &place);
    let matrix = member("data", table.matrix.as_ref().or(options.matrix.as_ref()), "matrix")?;
    let (name, matrix) =
        matrix.ok_or_else(|| place.clone().error("it holds no matrix", "export it again"))?;
    let size = match matrix.shape().map_err(damaged)?[..] {
        [rows, columns] if rows == columns && (1..=MOST_ZONES).contains(&rows) => rows,
        ref shape => {
            let problem = format!("the matrix `{name}` has the shape {shape:?}");
            return Err(place.error(problem, "give one with a row and a column for each zone"));
        }
    };

    let lookup = member("lookup", table.lookup.as_ref().or(options.lookup.as_ref()), "lookup")?;
    let ids = match &lookup {
        Some((name, lookup)) if lookup.shape().map_err(damaged)? != [size] => {
            let problem = format!("the lookup `{name}` does not name the matrix's {size} zones");
            return Err(place.error(problem, "choose another with --lookup"));
        }
        Some((_, lookup)) => zone_ids(lookup).map_err(damaged)?,
        None => {
            notes
                .guess(format!("{} has no lookup, so its zones are numbered from 1", file_name(&table.path)));
            (1..=size).map(|number| number.to_string()).collect()
        }
    };
    let mut seen = BTreeSet::new();
    if let Some(id) = ids.iter().find(|id| !seen.insert(*id)) {
        let fix = "choose a lookup that gives each zone its own id (--lookup)";
        return Err(place.error(format!("the lookup names zone {id} twice"), fix));
    }
    trips.order_zones(&ids, lookup.as_ref().map(|(name, _)| name.as_str()));
    let zones: Vec<u32> = ids.iter().map(|id| trips.zone(id)).collect();

    let block_rows = BLOCK_CELLS / size;
    for first in (0..size).step_by(block_rows as usize) {
        let counts = [block_rows.min(size - first), size];
        let volumes = numbers(&matrix, &[first, 0], &counts).map_err(damaged)?;
        for (cell, volume) in (first * size..).zip(volumes) {
            let ends = [cell / size, cell % size].map(|zone| zone as usize);
            if volume.is_nan() {
                notes.tally(Kind::Guess, "cells that are not a number, read as 0", &place);
            } else if volume < 0.0 {
                let [origin, destination] = ends.map(|zone| &ids[zone]);
                let problem = format!("`{name}` has {volume} trips from zone {origin} to {destination}");
                return Err(place.error(problem, "write 0 or more"));
            } else {
                trips.add(ends.map(|zone| zones[zone]), volume, &place)?;
            }
        }
    }
    Ok(())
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
        if !chosen.is_empty() && !others.is_empty() {
            notes.unused(format!("matrices of {}: {}", file_name(path), others.join(", ")));
        }
    }
}

fn names_in(file: &H5File, group: &str) -> Vec<String> {
    let mut names = file.root_group().group(group).and_then(|group| group.link_names()).unwrap_or_default();
    names.sort();
    names
}

/// The chosen dataset of a group, or its only one. Guessing among several could take skims for trips.
fn one_of(
    file: &H5File,
    group: &str,
    choice: Option<&String>,
    key: &str,
    place: &Place,
) -> Result<Option<(String, H5Dataset)>> {
    let names = names_in(file, group);
    let fix = format!("choose among {names:?} with --{key}, or with `{key}` in demand.toml");
    let name = match (choice, &names[..]) {
        (None, []) => return Ok(None),
        (None, [only]) => only,
        (None, _) => return Err(place.clone().error(format!("it has more than one {key}"), fix)),
        (Some(name), _) if names.contains(name) => name,
        (Some(name), _) => return Err(place.clone().error(format!("it has no {key} `{name}`"), fix)),
    };
    let dataset = file.dataset(&format!("{group}/{name}"));
    Ok(Some((name.clone(), dataset.map_err(|error| place.clone().error(error, "export it again"))?)))
}

fn zone_ids(lookup: &H5Dataset) -> rust_hdf5::Result<Vec<String>> {
    let numbers = numbers(lookup, &[0], &lookup.shape()?);
    numbers.map(|ids| ids.iter().map(f64::to_string).collect()).or_else(|_| lookup.read_strings())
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
