//! The zones and the user's districts that trips and links are in, and the zones' jobs.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use proj4rs::Proj;
use rayon::prelude::*;
use serde_json::Value;
use tidewarp_import::{Errors, Located, Outline, Place, Table, TripZones};

use crate::roads::{Point, Roads};

const ZONE_IDS: [&str; 3] = ["zone_id", "zone", "taz"];
const NAMES: [&str; 4] = ["district", "district_id", "name", "id"];
/// The district of whatever is in none of the user's.
const ELSEWHERE: &str = "(elsewhere)";

pub struct ZoneData {
    rows: Vec<ZoneRow>,
    /// Whether it has districts, and jobs.
    has: [bool; 2],
    /// What else it has, in words.
    pub unused: Vec<String>,
}

struct ZoneRow {
    place: Place,
    id: String,
    district: Option<String>,
    jobs: f64,
}

pub struct Districts(PathBuf, Vec<(String, Outline)>);

pub struct Areas {
    /// Their ids, and the middles of their nodes on the flat map.
    pub zones: Vec<(String, Option<Point>)>,
    pub districts: Vec<String>,
    pub of_trips: TripZones,
    /// The zones whose trips cannot be told from another's.
    pub unknown_zones: Vec<u32>,
    /// By intersection if the districts are outlined, or else by zone. Empty if there are none.
    district_of: Vec<u32>,
    /// Whether the districts cover the map, so that links are in them too.
    pub are_outlined: bool,
    /// By zone.
    pub jobs: Option<Vec<f64>>,
}

impl ZoneData {
    pub fn read(file: &Path) -> Result<Self> {
        let (mut table, mut rows) = (Table::open(file, &ZONE_IDS, None)?, Vec::new());
        let [id] = table.required_columns([&ZONE_IDS])?;
        let (district, jobs) =
            (table.column(&NAMES[..2]), table.column(&["jobs", "employment", "emp", "totemp"]));
        if district.or(jobs).is_none() {
            bail!(
                table
                    .heading_place()
                    .error("it has neither districts nor jobs", "head a column district, or jobs")
            );
        }
        // Names that differ only in their capitals or spaces are one district's.
        let mut spellings = HashMap::new();
        let mut as_first_spelt = |name: &str| {
            let name = Vec::from_iter(name.split_whitespace()).join(" ");
            spellings.entry(name.to_lowercase()).or_insert(name).clone()
        };
        table.each_row(|row| {
            let (id, district) = (row.required_id(id)?.into(), row.id(district).map(&mut as_first_spelt));
            rows.push(ZoneRow {
                place: row.place(),
                id,
                district,
                jobs: row.amount_in(jobs)?.unwrap_or(0.0),
            });
            Ok(())
        })?;
        table.refuse_a_multiple_in_title("write the jobs in full, and take the word out of the title")?;
        ensure!(!rows.is_empty(), "{}: it has no rows", file.display());
        Ok(Self { rows, has: [district, jobs].map(|column| column.is_some()), unused: table.remainder() })
    }
}

impl Districts {
    pub fn read(file: &Path) -> Result<Self> {
        let district = |(feature, number): (&Value, usize)| {
            let mut properties = feature["properties"].as_object().into_iter().flatten();
            let name = NAMES
                .iter()
                .find_map(|name| properties.clone().find(|(key, _)| key.eq_ignore_ascii_case(name)));
            let (_, name) =
                name.or(properties.next()).with_context(|| format!("feature {number} has no `name`"))?;
            let coordinates = feature["geometry"]["coordinates"].clone();
            let polygons: Vec<Vec<Vec<Vec<f64>>>> = match feature["geometry"]["type"].as_str() {
                Some("Polygon") => vec![serde_json::from_value(coordinates)?],
                Some("MultiPolygon") => serde_json::from_value(coordinates)?,
                _ => bail!("feature {number} is no polygon"),
            };
            let rings = polygons
                .iter()
                .flatten()
                .map(|ring| ring.iter().filter_map(|at| at.first_chunk().copied()).collect());
            Ok((name.as_str().map_or_else(|| name.to_string(), String::from), Outline::new(rings.collect())))
        };
        let read = || {
            let json: Value =
                serde_json::from_str(std::fs::read_to_string(file)?.trim_start_matches('\u{feff}'))?;
            json["features"]
                .as_array()
                .context("it has no features")?
                .iter()
                .zip(1..)
                .map(district)
                .collect::<Result<_>>()
        };
        Ok(Self(
            file.into(),
            read().with_context(|| format!("{}: cannot read the districts as GeoJSON", file.display()))?,
        ))
    }
}

/// The network's projection, if it has a known one, and the longitudes and latitudes that GeoJSON usually has.
fn systems_of(roads: &Roads) -> Option<[Proj; 2]> {
    let own = Proj::from_epsg_code(roads.coordinate_system()?.strip_prefix("EPSG:")?.parse().ok()?).ok()?;
    (!own.is_latlong()).then_some([own, Proj::from_epsg_code(4326).ok()?])
}

fn in_degrees([own, globe]: &[Proj; 2], [x, y]: Point) -> Option<Point> {
    let mut point = (x, y, 0.0);
    proj4rs::transform::transform(own, globe, &mut point).ok()?;
    Some([point.0, point.1].map(f64::to_degrees))
}

impl Areas {
    /// That of a trip from this intersection and zone, or of a link that ends there.
    pub fn district(&self, intersection: u32, zone: Option<u32>) -> Option<u32> {
        self.district_of.get(if self.are_outlined { intersection } else { zone? } as usize).copied()
    }

    /// For trips that have no zone, such as a project adds at a node that several share.
    pub fn doubt_zones_at(&mut self, origins: &BTreeSet<u32>, roads: &Roads) {
        let is_shared = |node: &u32| origins.contains(node) && self.of_trips.only_one_at(*node).is_none();
        let zones = (0..).zip(roads.labels().into_iter().flat_map(|labels| &labels.zoning.zones));
        let doubted =
            Vec::from_iter(zones.filter(|(_, zone)| zone.intersections.iter().any(is_shared)).map(|it| it.0));
        self.unknown_zones.extend(doubted);
    }

    pub fn new(roads: &Roads, data: Option<&ZoneData>, outlines: Option<&Districts>) -> Result<Self> {
        let zones = roads.labels().map_or(&[][..], |labels| &labels.zoning.zones);
        let of_trips = roads.trip_zones();
        let is_unknown =
            |zone: &u32| !of_trips.are_listed() && of_trips.shares_a_node(&zones[*zone as usize]);
        let numbers = HashMap::<_, _>::from_iter(
            zones.iter().zip(0_usize..).map(|(zone, number)| (zone.id.as_str(), number)),
        );
        let (mut rows, mut errors) = (vec![None; zones.len()], Errors::default());
        for row in data.iter().flat_map(|data| &data.rows) {
            let problem = match numbers.get(row.id.as_str()) {
                Some(&number) if rows[number].replace(row).is_none() => continue,
                Some(_) => format!("zone `{}` has another row", row.id),
                None => format!("the network has no zone `{}`", row.id),
            };
            errors
                .keep::<()>(Err(row.place.clone().error(problem, "correct the zone_id, or delete the row")));
        }
        errors.finish()?;

        let [has_districts, has_jobs] = data.map_or([false; 2], |data| data.has);
        let names: Vec<Option<&str>> = match outlines {
            Some(_) if has_districts => {
                bail!("both --districts and --zone-data give districts; give them once")
            }
            Some(Districts(file, outlines)) => {
                let are_degrees = |[x, y]: Point| x.abs() <= 180.0 && y.abs() <= 90.0;
                let systems =
                    systems_of(roads).filter(|_| outlines.iter().flat_map(|it| it.1.bounds).all(are_degrees));
                let name = |lp| {
                    let at = if roads.is_imported() { roads.position(lp)? } else { roads.location(lp) };
                    let at = systems.as_ref().map_or(Some(at), |systems| in_degrees(systems, at))?;
                    outlines.iter().find(|(_, outline)| outline.encloses(at)).map(|(name, _)| name.as_str())
                };
                let names: Vec<_> = (0..roads.intersections).into_par_iter().map(name).collect();
                let (file, system) =
                    (file.display(), roads.coordinate_system().unwrap_or("those of its nodes"));
                ensure!(
                    names.iter().any(Option::is_some),
                    "{file}: no node is in any district; save it in the network's coordinates, {system}"
                );
                names
            }
            None if has_districts => rows.iter().map(|&row| row?.district.as_deref()).collect(),
            None => Vec::new(),
        };
        let names = Vec::from_iter(names.into_iter().map(|name| name.filter(|&name| name != ELSEWHERE)));
        let mut districts = Vec::from_iter(BTreeSet::from_iter(names.iter().flatten().copied()));
        districts.sort_by_cached_key(|name| reading_order(name));
        let numbers = std::collections::HashMap::<_, _>::from_iter(districts.iter().copied().zip(0..));
        let number = |name: &Option<&str>| name.map_or(districts.len() as u32, |name| numbers[name]);
        let middle = |nodes: &[u32]| {
            let mean = |axis: usize| {
                nodes.iter().map(|&lp| roads.location(lp)[axis]).sum::<f64>() / nodes.len() as f64
            };
            (!nodes.is_empty()).then(|| [mean(0), mean(1)])
        };
        Ok(Self {
            zones: zones.iter().map(|zone| (zone.id.clone(), middle(&zone.intersections))).collect(),
            district_of: names.iter().map(number).collect(),
            districts: districts
                .iter()
                .chain((!names.is_empty()).then_some(&ELSEWHERE))
                .map(|&name| name.into())
                .collect(),
            unknown_zones: (0..zones.len() as u32).filter(is_unknown).collect(),
            of_trips,
            are_outlined: outlines.is_some(),
            jobs: has_jobs.then(|| rows.iter().map(|row| row.map_or(0.0, |row| row.jobs)).collect()),
        })
    }
}

/// Puts `Ward 2` before `Ward 10`.
fn reading_order(name: &str) -> Vec<(u64, Vec<u8>)> {
    let parts = name.as_bytes().chunk_by(|one, next| one.is_ascii_digit() == next.is_ascii_digit());
    let key = |part: &[u8]| match str::from_utf8(part).ok().filter(|_| part[0].is_ascii_digit()) {
        Some(digits) if let Ok(number) = digits.parse() => (number, Vec::new()),
        _ => (u64::MAX, part.to_ascii_lowercase()),
    };
    parts.map(key).collect()
}
