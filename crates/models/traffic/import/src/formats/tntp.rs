//! TNTP, the format of the Transportation Networks for Research collection.

use std::collections::HashMap;
use std::io::Read;
use std::path::Path;

use clap::ValueEnum;
use serde_json::Value;

use super::input::{Folder, Input};
use crate::demand::Demand;
use crate::od_table::{OdTable, Zone};
use crate::options::Options;
use crate::problem::{Located, Notes, Place, Result};
use crate::roads::{LANE_CAPACITY, Link, Node, Point, Roads};
use crate::units::{LengthUnit, median};

/// Of the units of length, the one that brings the median speed closest to this is taken.
const USUAL_METRES_A_SECOND: f64 = 15.0;

pub fn read(folder: &Folder, options: &Options, roads: &mut Roads, notes: &mut Notes) -> Result<Demand> {
    let named = |part: &str, ending: &str| folder.named(|name| name.contains(part) && name.ends_with(ending));
    let net =
        folder.choose(options.network.as_deref(), named("net", "net.tntp"), "*_net.tntp", "--network")?;
    let trips =
        folder.choose(options.demand.as_deref(), named("trips", ".tntp"), "*_trips.tntp", "--demand")?;
    let positions = match (named("node", ".tntp").first(), named("node", ".geojson").first()) {
        (Some(table), _) => read_node_table(table)?,
        (None, Some(geojson)) => read_geojson(geojson)?,
        (None, None) => HashMap::new(),
    };
    let net = Net::read(&net)?;
    let unit = options.length_unit.unwrap_or_else(|| net.length_unit(options.time_unit, notes));
    net.add_to(roads, &positions, [unit.metres(), options.time_unit], notes)?;
    read_trips(&trips, options, roads, notes)
}

/// A TNTP file: `<KEY> value` metadata and `~` comments, among rows.
struct Rows {
    input: Input,
    metadata: HashMap<String, String>,
    /// The comments and the original header, in lower case. They may name the units.
    headers: String,
}

impl Rows {
    fn open(path: &Path) -> Result<Self> {
        Ok(Self { input: Input::open(path)?, metadata: HashMap::new(), headers: String::new() })
    }

    fn advance(&mut self) -> Result<bool> {
        while self.input.advance()? {
            let text = self.input.text();
            if let Some((_, comment)) = text.split_once('~') {
                self.headers += &comment.to_lowercase();
            }
            if let Some((key, value)) = text.strip_prefix('<').and_then(|text| text.split_once('>')) {
                self.metadata.insert(key.to_uppercase(), value.trim().into());
            } else if self.fields().next().is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn text(&self) -> &str {
        self.input.text().split('~').next().unwrap_or_default()
    }

    fn fields(&self) -> impl Iterator<Item = &str> {
        self.text().split(|c: char| c.is_whitespace() || c == ';').filter(|field| !field.is_empty())
    }

    fn declared(&self, key: &str) -> Option<f64> {
        self.metadata.get(key)?.parse().ok()
    }

    fn node_number(&self, text: &str) -> Result<u32> {
        text.trim().parse().map_err(|_| self.error(format!("`{text}` is not a node"), "write a whole number"))
    }
}

impl Located for Rows {
    fn place(&self) -> Place {
        self.input.place()
    }
}

/// The file of links, in its own units.
struct Net {
    file: Rows,
    rows: Vec<NetRow>,
}

struct NetRow {
    place: Place,
    ends: [u32; 2],
    capacity: f64,
    length: f64,
    time: f64,
}

impl Located for NetRow {
    fn place(&self) -> Place {
        self.place.clone()
    }
}

impl Net {
    fn read(path: &Path) -> Result<Self> {
        let (mut file, mut rows) = (Rows::open(path)?, Vec::new());
        while file.advance()? {
            let [from, to, capacity, length, time, ..] = file.fields().collect::<Vec<_>>()[..] else {
                let fix = "give at least its tail, head, capacity, length and free-flow time";
                return Err(file.error("this link has too few fields", fix));
            };
            rows.push(NetRow {
                place: file.place(),
                ends: [file.node_number(from)?, file.node_number(to)?],
                capacity: file.amount("the capacity", capacity)?,
                length: file.amount("the length", length)?,
                time: file.amount("the free-flow time", time)?,
            });
        }
        // Parallel links are named in this order.
        rows.sort_by_key(|row| (row.ends, [row.time, row.length, row.capacity].map(f64::to_bits)));
        match file.declared("NUMBER OF LINKS") {
            Some(declared) if declared > rows.len() as f64 => {
                let problem = format!("the file ends after {} of its {declared} links", rows.len());
                Err(file.error(problem, "add the rest, or correct <NUMBER OF LINKS>"))
            }
            _ => Ok(Self { file, rows }),
        }
    }

    fn length_unit(&self, time_unit: f64, notes: &mut Notes) -> LengthUnit {
        let stated = self.file.headers.split("length").skip(1).find_map(|after| {
            let (unit, _) = after.trim_start().strip_prefix('(')?.split_once(')')?;
            LengthUnit::from_str(unit, true).ok()
        });
        stated.unwrap_or_else(|| {
            let moving = self.rows.iter().filter(|row| row.time > 0.0 && row.length > 0.0);
            let speed = median(moving.map(|row| row.length / (row.time * time_unit))).unwrap_or(1.0);
            let misfit = |unit: &LengthUnit| libm::log(speed * unit.metres() / USUAL_METRES_A_SECOND).abs();
            let units = LengthUnit::value_variants().iter().copied();
            let unit = units.min_by(|a, b| misfit(a).total_cmp(&misfit(b))).unwrap_or(LengthUnit::Miles);
            let (name, kph) = (unit.name(), speed * unit.metres() * 3.6);
            notes
                .remark(format!("lengths are read as {name}, for a median of {kph:.0} km/h (--length-unit)"));
            unit
        })
    }

    fn add_to(
        &self,
        roads: &mut Roads,
        positions: &HashMap<u32, Point>,
        [metres, seconds]: [f64; 2],
        notes: &mut Notes,
    ) -> Result<()> {
        let first_through = self.file.declared("FIRST THRU NODE").unwrap_or(0.0);
        // A zone without links still exists, so that its trips are listed as having no route.
        let plausible = (2 * self.rows.len() + 10_000) as f64;
        let zones = 1..=self.file.declared("NUMBER OF ZONES").unwrap_or(0.0).min(plausible) as u32;
        let mut numbers: Vec<u32> = zones.chain(self.rows.iter().flat_map(|row| row.ends)).collect();
        numbers.sort_unstable();
        numbers.dedup();
        for number in numbers {
            let (position, centroid) = (positions.get(&number).copied(), f64::from(number) < first_through);
            roads.add_node(
                Node { id: number.to_string(), position, centroid, zone: None },
                &self.file,
                notes,
            )?;
        }
        let mut between = HashMap::<[u32; 2], u32>::new();
        for row in &self.rows {
            // Links have no ids of their own here, so they are named after their ends.
            let [from, to] = row.ends.map(|node| node.to_string());
            let id = match *between.entry(row.ends).and_modify(|count| *count += 1).or_insert(1) {
                1 => format!("{from}-{to}"),
                parallel => format!("{from}-{to}-{parallel}"),
            };
            let link = Link {
                id,
                from: roads.link_end(&from, row)?,
                to: roads.link_end(&to, row)?,
                length_m: row.length * metres,
                free_flow_s: row.time * seconds,
                capacity: row.capacity,
                lanes: (row.capacity / LANE_CAPACITY).round().max(1.0),
                shape: Vec::new(),
                types: Vec::new(),
            };
            roads.add_link(link, true, row, notes)?;
        }
        Ok(())
    }
}

fn read_trips(path: &Path, options: &Options, roads: &Roads, notes: &mut Notes) -> Result<Demand> {
    let zones =
        roads.nodes.iter().zip(0..).map(|(node, number)| Zone { id: node.id.clone(), nodes: vec![number] });
    let (mut file, mut table) = (Rows::open(path)?, OdTable::new(zones.collect(), options));
    let zone_node = |file: &Rows, text: &str| {
        let unknown =
            || file.error(format!("zone {} is not in the network", text.trim()), "correct the zone");
        roads.node(&file.node_number(text)?.to_string()).ok_or_else(unknown)
    };
    let (mut origin, mut total) = (None, 0.0);
    while file.advance()? {
        if let Some(zone) = file.text().strip_prefix("Origin") {
            origin = Some(zone_node(&file, zone)?);
            continue;
        }
        for pair in file.text().split(';').filter(|pair| !pair.trim().is_empty()) {
            let (Some(origin), Some((destination, volume))) = (origin, pair.split_once(':')) else {
                let fix = "write a line `Origin 1`, and then pairs such as `2 : 100.0;`";
                return Err(file.error(format!("cannot read `{}`", pair.trim()), fix));
            };
            let volume = file.amount("the number of trips", volume)?;
            table.add([origin, zone_node(&file, destination)?], options.period, volume, &file)?;
            total += volume;
        }
    }
    if let Some(declared) = file.declared("TOTAL OD FLOW").filter(|declared| (declared - total).abs() > 1.0) {
        notes.remark(format!("{} declares {declared} trips, but holds {total:.1}", path.display()));
    }
    Ok(table.into_trips())
}

fn read_node_table(path: &Path) -> Result<HashMap<u32, Point>> {
    let (mut file, mut positions) = (Rows::open(path)?, HashMap::new());
    while file.advance()? {
        match file.fields().collect::<Vec<_>>()[..] {
            [heading, ..] if positions.is_empty() && heading.starts_with(char::is_alphabetic) => {}
            [node, x, y, ..] => {
                positions.insert(file.node_number(node)?, [file.number("x", x)?, file.number("y", y)?]);
            }
            _ => return Err(file.error("this node has too few fields", "give its number, x and y")),
        }
    }
    Ok(positions)
}

fn read_geojson(path: &Path) -> Result<HashMap<u32, Point>> {
    let (mut input, mut text) = (Input::open(path)?, String::new());
    input.read_to_string(&mut text).map_err(|error| input.unreadable(error))?;
    let collection: Value = serde_json::from_str(&text).map_err(|error| {
        Place::line(path, error.line() as u64).error(error, "make the file valid GeoJSON")
    })?;
    let point = |feature: &Value| {
        let (id, coordinates) = (&feature["properties"]["id"], &feature["geometry"]["coordinates"]);
        let number = id.to_string().trim_matches('"').parse().ok()?;
        let along = |axis: usize| input.number("a coordinate", &coordinates[axis].to_string()).ok();
        Some((number, [along(0)?, along(1)?]))
    };
    Ok(collection["features"].as_array().into_iter().flatten().filter_map(point).collect())
}
