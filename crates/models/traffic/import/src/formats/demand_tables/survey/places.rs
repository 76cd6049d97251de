//! Where the vehicles of ActivitySim's trips start and end. Its list gives where the persons are, and may do so by micro-zones.

use std::path::{Path, PathBuf};

use rustc_hash::FxHashMap;

use super::companions::beside;
use crate::formats::table::{Column, DecimalMark, Table, same_name};
use crate::notes::{Notes, file_name};
use crate::problem::{Located, Place, Result};
use crate::reading::{Meaning, Name, names};

/// That table, and its zone for each micro-zone.
type LandUse = (PathBuf, FxHashMap<Box<str>, Box<str>>);

#[derive(Default)]
pub struct Places {
    zones: Option<LandUse>,
    /// Whether the list's ends are zones already, though its other places are not.
    has_zoned_ends: bool,
    parking: Column,
    /// By a trip's line: where the trip before it on its tour left the car.
    parked: FxHashMap<u64, Box<str>>,
}

impl Places {
    pub fn of(path: &Path, table: &mut Table, ends: [Column; 2], notes: &mut Notes) -> Result<Self> {
        let has_zoned_ends =
            table.heading(ends[0]).contains("taz") && table.headings().any(|it| it == "origin");
        let (name, parking) = (file_name(path), table.column(names("parking zone")));
        let zones = if has_zoned_ends && parking.is_none() {
            None
        } else {
            zones_beside(path, has_zoned_ends, notes)?
        };
        let Some(at) = parking else { return Ok(Self { zones, has_zoned_ends, ..Self::default() }) };
        let label = table.label(at);
        notes
            .reading
            .lines
            .push(format!("in {name}, `{label}` as where a car stops, and its tour's next trip starts"));
        Ok(Self { zones, has_zoned_ends, parking, parked: parked_before(path, at)? })
    }

    pub fn has_micro_zones(&self) -> bool {
        self.zones.is_some()
    }

    /// Whether any trip may join other places than its `origin` and `destination`.
    pub fn move_trips(&self) -> bool {
        self.zones.is_some() || self.has_zoned_ends || self.parking.is_some()
    }

    /// `mode` is the column of those.
    pub fn ends<'r>(&'r self, row: &'r Table, ends: [Column; 2], mode: Column) -> Result<[&'r str; 2]> {
        // A hired car is not the one that was parked.
        let is_hired =
            || Name::new(row.text(mode).unwrap_or_default()).likely_meaning() == Some(Meaning::SomeCars);
        let left_at = self.parked.get(&row.line()).map(|zone| &**zone).filter(|_| !is_hired());
        let end = |column, parking: Option<&'r str>| match parking {
            Some(zone) => self.zone_of(zone, row),
            None if self.has_zoned_ends => row.required_id(column),
            None => self.zone_of(row.required_id(column)?, row),
        };
        Ok([end(ends[0], left_at)?, end(ends[1], parking_zone(row, self.parking))?])
    }

    fn zone_of<'r>(&'r self, place: &'r str, row: &Table) -> Result<&'r str> {
        match &self.zones {
            Some((path, zones)) => zones.get(place).map(|zone| &**zone).ok_or_else(|| {
                let problem = format!("{} has no micro-zone `{place}`", file_name(path));
                row.error(problem, "put the tables of one run of ActivitySim together")
            }),
            None if self.has_zoned_ends => Err(row.error(
                format!("the car parks in `{place}`, and nothing says in which zone that micro-zone lies"),
                "put ActivitySim's table of land use beside the trips, with its column TAZ",
            )),
            None => Ok(place),
        }
    }
}

/// A table may give its ends in several ways, and both must be taken in the same. `found` are the first that it has of each.
pub fn of_one_kind(table: &mut Table, found: [Column; 2]) -> [Column; 2] {
    let kind = |at: Column| ["taz", "zone", "node"].into_iter().find(|kind| table.heading(at).contains(kind));
    let headed = |list: &[&str], wanted| {
        let places = list.iter().filter_map(|name| table.headings().position(|it| same_name(it, name)));
        places.into_iter().find(|&at| kind(Some(at)) == wanted)
    };
    let pair = match found.map(kind) {
        // A model with micro-zones has those under the plain headings, and its zones beside them.
        [None, None] => headed(&["o_taz"], Some("taz")).zip(headed(&["d_taz"], Some("taz"))),
        [one, other] if one == other => None,
        kinds => {
            kinds.into_iter().find_map(|it| headed(names("origin"), it).zip(headed(names("destination"), it)))
        }
    };
    pair.map_or(found, |(origin, destination)| [table.take(origin), table.take(destination)])
}

/// ActivitySim writes -1 where a trip does not park.
fn parking_zone(row: &Table, column: Column) -> Option<&str> {
    row.id(column).filter(|zone| !zone.parse().is_ok_and(|number: f64| number <= 0.0))
}

/// A tour's trips follow each other in the order of their ids, whatever that of the rows.
fn parked_before(path: &Path, parking: usize) -> Result<FxHashMap<u64, Box<str>>> {
    if !path.is_file() {
        return Err(
            Place::whole(path).error("a list with parking zones must be read twice", "save it as a file")
        );
    }
    let mut table = Table::open(path, names("origin"), Some(DecimalMark::Point))?;
    let [tour, trip] = table.required_columns([&["tour_id"], &["trip_id"]])?;
    let mut trips = Vec::new();
    table.each_row(|row| {
        let number = |column| {
            row.required_id(column)?
                .parse::<u64>()
                .map_err(|_| row.wrong(column, "give the file as ActivitySim wrote it"))
        };
        trips.push((
            number(tour)?,
            number(trip)?,
            row.line(),
            parking_zone(row, Some(parking)).map(Box::from),
        ));
        Ok(())
    })?;
    trips.sort_unstable();
    let on_one_tour = trips.windows(2).filter(|pair| pair[0].0 == pair[1].0);
    Ok(on_one_tour.filter_map(|pair| Some((pair[1].2, pair[0].3.clone()?))).collect())
}

/// `None` if the model has no micro-zones, unless even that `is_needed`.
fn zones_beside(trips: &Path, is_needed: bool, notes: &mut Notes) -> Result<Option<LandUse>> {
    const KEYS: &[&str] = &["zone_id", "maz", "taz"];
    let Some(path) = beside(trips, "land_use") else { return Ok(None) };
    let mut table = Table::open(&path, KEYS, Some(DecimalMark::Point))?;
    let columns = table.column(&KEYS[..2]).zip(table.column(&["original_taz", "taz"]));
    let Some((micro_zone, zone)) = columns else { return Ok(None) };
    let mut zones = FxHashMap::<Box<str>, Box<str>>::default();
    table.each_row(|row| {
        let (place, zone) = (row.required_id(Some(micro_zone))?, row.required_id(Some(zone))?);
        if zone == "0" {
            return Err(row.error(
                "a TAZ is 0, so ActivitySim has renumbered the zones",
                "run it with `TAZ: land_use_taz.TAZ` among the decode_columns of land_use, or put the model's own table of land use here",
            ));
        }
        match zones.insert(place.into(), zone.into()) {
            Some(other) if *other != *zone => Err(row.error(format!("another row gives it the TAZ {other}"), "keep one of them")),
            _ => Ok(()),
        }
    })?;
    notes.mark_read(&path);
    if zones.iter().all(|(place, zone)| place == zone) {
        return Ok(is_needed.then_some((path, zones)));
    }
    notes.reading.lines.push(format!(
        "in {}, `{}` as the zone of each micro-zone",
        file_name(&path),
        table.label(zone)
    ));
    Ok(Some((path, zones)))
}
