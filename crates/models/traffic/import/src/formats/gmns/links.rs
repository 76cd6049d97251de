//! `link.csv` and `geometry.csv`.

use std::collections::HashMap;
use std::path::Path;

use super::Config;
use super::table::{Column, Table};
use crate::options::Options;
use crate::problem::{Located, Notes, Result};
use crate::roads::{LANE_CAPACITY, Link, Point, Roads, metres_per_degree};
use crate::units::{LengthUnit, SpeedUnit, median};

/// If half of the links are longer than this, their lengths are not in the unit that was declared.
const LONGEST_MEDIAN_M: f64 = 30_000.0;
const DEFAULT_METRES_A_SECOND: f64 = 50.0 / 3.6;
const CAR_USES: [&str; 9] = ["all", "auto", "car", "sov", "hov2", "hov3+", "motor", "vehicle", "c"];

pub fn read(
    path: &Path,
    geometry: Option<&Path>,
    config: &Config,
    options: &Options,
    roads: &mut Roads,
    notes: &mut Notes,
) -> Result<()> {
    let units = Units::settle(path, config, options, roads, notes)?;
    let shapes = geometry.map(read_geometry).transpose()?.unwrap_or_default();
    let mut table = Table::open(path)?;
    let columns = Columns::find(&table)?;
    while table.advance()? {
        let link = columns.link(&table, &units, &shapes, roads, notes)?;
        let for_cars = table.text(columns.uses).is_none_or(allows_cars);
        let undirected =
            table.id(columns.directed).is_some_and(|text| text == "0" || text.eq_ignore_ascii_case("false"));
        let opposite = undirected.then(|| Link {
            from: link.to,
            to: link.from,
            shape: link.shape.iter().rev().copied().collect(),
            ..link.clone()
        });
        for link in std::iter::once(link).chain(opposite) {
            roads.add_link(link, for_cars, &table, notes)?;
        }
    }
    Ok(())
}

fn allows_cars(uses: &str) -> bool {
    uses.to_lowercase().split([',', ';', '|', ' ']).any(|name| CAR_USES.contains(&name))
}

struct Units {
    length_m: f64,
    metres_a_second: f64,
    /// Metres for each unit of the coordinates, or `None` if they are degrees.
    coordinate_m: Option<f64>,
}

impl Units {
    fn settle(
        path: &Path,
        config: &Config,
        options: &Options,
        roads: &Roads,
        notes: &mut Notes,
    ) -> Result<Self> {
        use LengthUnit::{Feet, Kilometres, Metres, Miles};
        let stated_speed = options.speed_unit.or(config.speed);
        let stated_length = options.length_unit.or(config.long_length);
        let imperial = stated_speed == Some(SpeedUnit::Mph) || matches!(stated_length, Some(Feet | Miles));
        let short = config.short_length.unwrap_or(if imperial { Feet } else { Metres });
        let long = stated_length.unwrap_or(if imperial { Miles } else { Kilometres });
        let speed = stated_speed.unwrap_or(if imperial { SpeedUnit::Mph } else { SpeedUnit::Kph });

        let too_long =
            options.length_unit.is_none() && median_length(path)? * long.metres() > LONGEST_MEDIAN_M;
        let length = if too_long { short } else { long };
        if too_long {
            let (short, long) = (short.name(), long.name());
            notes.remark(format!(
                "lengths are read as {short}, being far too large for {long} (--length-unit)"
            ));
        } else if stated_length.is_none() {
            notes.remark(format!("no unit of length is given, so it is {} (--length-unit)", long.name()));
        }
        if stated_speed.is_none() {
            let name = format!("{speed:?}").to_lowercase();
            notes.remark(format!("no unit of speed is given, so it is {name} (--speed-unit)"));
        }
        let coordinate_m = (!roads.in_degrees()).then_some(short.metres());
        Ok(Self { length_m: length.metres(), metres_a_second: speed.metres_a_second(), coordinate_m })
    }

    fn metres_along(&self, line: &[Point]) -> f64 {
        let step = |ends: &[Point]| {
            let [east, north] = self.coordinate_m.map_or_else(|| metres_per_degree(ends[0][1]), |m| [m, m]);
            libm::hypot((ends[1][0] - ends[0][0]) * east, (ends[1][1] - ends[0][1]) * north)
        };
        line.windows(2).map(step).sum()
    }
}

fn median_length(path: &Path) -> Result<f64> {
    let (mut table, mut lengths) = (Table::open(path)?, Vec::new());
    let column = table.column(&["length"]);
    while table.advance()? {
        lengths.extend(table.amount_in(column)?);
    }
    Ok(median(lengths.into_iter()).unwrap_or(0.0))
}

struct Columns {
    id: Column,
    ends: [Column; 2],
    directed: Column,
    length: Column,
    speed: Column,
    capacity: Column,
    lanes: Column,
    uses: Column,
    facility: Column,
    geometry: Column,
    geometry_id: Column,
    dir_flag: Column,
}

impl Columns {
    fn find(table: &Table) -> Result<Self> {
        Ok(Self {
            id: table.required_column(&["link_id"])?,
            ends: [table.required_column(&["from_node_id"])?, table.required_column(&["to_node_id"])?],
            directed: table.column(&["directed"]),
            length: table.column(&["length"]),
            speed: table.column(&["free_speed"]),
            capacity: table.column(&["capacity"]),
            lanes: table.column(&["lanes"]),
            uses: table.column(&["allowed_uses"]),
            facility: table.column(&["facility_type", "link_type_name", "link_type"]),
            geometry: table.column(&["geometry"]),
            geometry_id: table.column(&["geometry_id"]),
            dir_flag: table.column(&["dir_flag"]),
        })
    }

    fn link(
        &self,
        row: &Table,
        units: &Units,
        shapes: &HashMap<String, Vec<Point>>,
        roads: &Roads,
        notes: &mut Notes,
    ) -> Result<Link> {
        let [from, to] = self.ends.map(|end| roads.link_end(row.required_id(end)?, row));
        let (from, to) = (from?, to?);
        let mut shape = match row.text(self.geometry) {
            Some(text) => line_string(text, row)?,
            None => row.id(self.geometry_id).and_then(|id| shapes.get(id)).cloned().unwrap_or_default(),
        };
        if row.id(self.dir_flag) == Some("-1") {
            shape.reverse();
        }
        let length_m =
            match (row.amount_in(self.length)?, roads.nodes[from].position.zip(roads.nodes[to].position)) {
                (Some(length), _) => length * units.length_m,
                (None, Some((tail, head))) => {
                    notes.tally("links without a length, measured on the map", row);
                    units.metres_along(&[&[tail], &shape[..], &[head]].concat())
                }
                (None, None) => {
                    return Err(
                        row.error("this link has no length", "give its length, or its nodes' coordinates")
                    );
                }
            };
        let mut or_default = |value: Option<f64>, default, note| {
            value.unwrap_or_else(|| {
                notes.tally(note, row);
                default
            })
        };
        let speed = row
            .amount_in(self.speed)?
            .filter(|&speed| speed > 0.0)
            .map(|speed| speed * units.metres_a_second);
        let speed = or_default(speed, DEFAULT_METRES_A_SECOND, "links without a speed, given 50 km/h");
        let lanes = or_default(row.amount_in(self.lanes)?, 1.0, "links without a count of lanes, given one");
        let per_lane = row.amount_in(self.capacity)?;
        let per_lane =
            or_default(per_lane, LANE_CAPACITY, "links without a capacity, given 1800 an hour a lane");
        let id = row.required_id(self.id)?.into();
        Ok(Link {
            id,
            from,
            to,
            length_m,
            free_flow_s: length_m / speed,
            capacity: per_lane * lanes,
            lanes,
            shape,
            types: vec![row.text(self.facility).unwrap_or_default().to_lowercase()],
        })
    }
}

fn read_geometry(path: &Path) -> Result<HashMap<String, Vec<Point>>> {
    let (mut table, mut shapes) = (Table::open(path)?, HashMap::new());
    let (id, geometry) = (table.required_column(&["geometry_id"])?, table.required_column(&["geometry"])?);
    while table.advance()? {
        if let Some(text) = table.text(geometry) {
            shapes.insert(table.required_id(id)?.into(), line_string(text, &table)?);
        }
    }
    Ok(shapes)
}

/// The points of a well-known-text line. Heights are dropped, and the parts of a multi-line are joined.
fn line_string(text: &str, at: &impl Located) -> Result<Vec<Point>> {
    if text.ends_with("EMPTY") {
        return Ok(Vec::new());
    }
    let point = |text: &str| {
        let words = text.split([' ', '(', ')']).filter(|word| !word.is_empty());
        let mut numbers = words.map(|word| word.parse().ok().filter(|number: &f64| number.is_finite()));
        Some([numbers.next()??, numbers.next()??])
    };
    let points = text.split_once('(').and_then(|(_, list)| list.split(',').map(point).collect());
    points.ok_or_else(|| at.error("cannot read the geometry", "write LINESTRING (x y, x y, ...), or nothing"))
}
