//! The readers. Each turns a folder of one format's files into a [`Dataset`].

pub mod demand_tables;
mod gmns;
mod input;
mod matsim;
pub mod modes;
pub mod osm;
pub mod table;
mod tntp;
mod unused;

use std::ops::RangeInclusive;

use crate::checks::{capacity, speed};
use crate::demand::Demand;
use crate::gravity;
use crate::notes::Notes;
use crate::options::{Format, Options};
use crate::problem::{Place, Result};
use crate::roads::{Roads, standard_crs};
use input::Folder;

pub struct Dataset {
    pub roads: Roads,
    pub demand: Demand,
    pub factors: Factors,
}

/// What capacities are multiplied by, when the trips are a sample of the real traffic.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Factors {
    pub flow: f64,
    pub storage: f64,
}

impl Factors {
    pub const RANGE: RangeInclusive<f64> = 0.0001..=1e6;

    /// Tools that shrink storage less than flow do so to keep small links from filling by chance. The model has its
    /// own rule for that, and more storage on long links would hide the queues that block others.
    fn for_sample(share: f64) -> Self {
        Self { flow: share, storage: share }
    }
}

pub fn read(options: &Options, notes: &mut Notes) -> Result<Dataset> {
    notes.decimal_mark = options.decimal_mark;
    let extract = options.format == Format::Osm && options.path.is_file();
    let folder = if extract { Folder::around(&options.path)? } else { Folder::open(&options.path)? };
    unused::refuse_options(&folder, options)?;
    let mut roads = Roads::without(&options.without_link);
    roads.crs = options.crs.as_deref().and_then(standard_crs);
    roads.in_miles = options.length_unit.is_some_and(|unit| unit.is_imperial());
    let mut factors = Factors::for_sample(options.sample.unwrap_or(1.0));
    let mut demand = match options.format {
        Format::Gmns => gmns::read(&folder, options, &mut roads, notes)?,
        Format::Matsim => matsim::read(&folder, options, &mut roads, &mut factors, notes)?,
        Format::Osm => osm::read(&folder, options, &mut roads, notes)?,
        Format::Tntp => tntp::read(&folder, options, &mut roads, notes)?,
    };

    let place = Place::whole(&folder.path);
    if roads.links.is_empty() {
        return Err(place.error(
            format!("the network has no links that cars can use{}", notes.links_left_out()),
            "check the file of links",
        ));
    }
    if let Some(id) = options.without_link.iter().find(|id| roads.links_named(id).is_none()) {
        return Err(place.error(format!("there is no link `{id}`"), "correct --without-link"));
    }
    roads.check_repeated_ids(&place, notes)?;
    let scale = options.capacity_scale;
    match options.format {
        // These capacities are made for queues already.
        Format::Matsim | Format::Osm => {
            roads.links.iter_mut().for_each(|link| link.capacity *= scale.unwrap_or(1.0))
        }
        Format::Gmns | Format::Tntp => capacity::repair(&mut roads, scale, notes),
    }
    speed::check(&roads, options.format, place.clone(), notes)?;
    capacity::check(&roads, options, place, notes)?;
    if roads.crs.is_none() && roads.in_degrees() {
        notes.remark("the coordinates look like longitudes and latitudes, so the CRS is EPSG:4326 (--crs)");
        roads.crs = standard_crs("4326");
    }
    if let Some(trips) = options.gravity {
        demand = gravity::demand(trips, &roads, options, notes)?;
    }
    // The folder around an extract may hold anything.
    if !extract {
        unused::note_files(&folder, notes);
    }
    Ok(Dataset { roads, demand, factors })
}
