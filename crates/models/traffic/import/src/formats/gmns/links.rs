//! `link.csv`.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use super::geometry::{line_string, read_geometry};
use super::units::Units;
use crate::formats::table::{Column, Table};
use crate::notes::{Kind, Notes};
use crate::options::{CapacityPer, Options};
use crate::problem::{Located, Place, Result};
use crate::roads::{Curve, LANE_CAPACITY, Link, Point, Roads, distance_along};
use crate::units::{LengthUnit, SpeedUnit};

const DEFAULT_METRES_A_SECOND: f64 = 50.0 / 3.6;
/// A shapefile cuts headings off after ten letters.
const FROM_NODE: [&str; 3] = ["from_node_id", "from_node", "a_node"];
const TO_NODE: [&str; 3] = ["to_node_id", "to_node", "b_node"];
const CAR_USES: [&str; 12] =
    ["all", "auto", "car", "drive", "sov", "hov", "hov2", "hov3+", "motor", "vehicle", "a", "c"];

/// A row of `link.csv`, in the file's own units.
pub struct LinkRow {
    place: Place,
    id: String,
    street: String,
    pub ends: [usize; 2],
    direction: Direction,
    pub for_cars: bool,
    pub length: Option<f64>,
    pub speed: Option<f64>,
    pub capacity: Option<f64>,
    pub lanes: Option<f64>,
    /// These four come from columns of static assignment, whose units are fixed.
    pub miles: Option<f64>,
    pub mph: Option<f64>,
    pub minutes: Option<f64>,
    link_capacity: Option<f64>,
    curve: Curve,
    /// What each column of types calls it, in lower case.
    pub types: [String; 3],
    /// Whether its name is just that of a connector. Real roads have names such as Airport Connector.
    pub named_connector: bool,
    shape: Vec<Point>,
}

#[derive(PartialEq)]
enum Direction {
    OneWay,
    BothWays,
    /// A `dir_flag` of 0 means both ways to some tools, and only that there is no shape to others.
    BothWaysUnlessListed,
}

impl Located for LinkRow {
    fn place(&self) -> Place {
        self.place.clone()
    }
}

pub fn read(
    path: &Path,
    geometry: Option<&Path>,
    options: &Options,
    roads: &Roads,
    notes: &mut Notes,
) -> Result<Vec<LinkRow>> {
    let shapes = geometry.map(|path| read_geometry(path, notes)).transpose()?.unwrap_or_default();
    let (mut table, mut rows) = (Table::open(path, &FROM_NODE, options.decimal_mark)?, Vec::new());
    let columns = Columns::find(&mut table)?;
    table.each_row(|table| {
        rows.push(columns.row(table, &shapes, roads)?);
        if table.text(columns.uses).is_some_and(is_for_car_pools) {
            notes.tally(Kind::Guess, "links for car pools only, opened to every car", table);
        }
        Ok(())
    })?;
    table.note_unused(notes);
    // Of rows that repeat an id and its ends, the one that is kept must not depend on their order.
    let figures =
        |row: &LinkRow| [row.length, row.speed, row.capacity, row.lanes].map(|n| n.map(f64::to_bits));
    rows.sort_by_key(|row| (row.ends, figures(row)));
    // Parallel links without ids are named as those of TNTP are.
    for parallel in rows.chunk_by_mut(|a, b| a.ends == b.ends) {
        for (row, count) in parallel.iter_mut().filter(|row| row.id.is_empty()).zip(1..) {
            let [from, to] = row.ends.map(|node| &roads.nodes[node].id);
            row.id = if count == 1 { format!("{from}-{to}") } else { format!("{from}-{to}-{count}") };
        }
    }
    Ok(rows)
}

pub fn add(rows: &[LinkRow], units: &Units, roads: &mut Roads, notes: &mut Notes) -> Result<()> {
    let listed: HashSet<[usize; 2]> = rows.iter().map(|row| row.ends).collect();
    for row in rows {
        let link = row.link(units, roads, notes)?;
        let implied =
            row.direction == Direction::BothWaysUnlessListed && !listed.contains(&[link.to, link.from]);
        if implied {
            notes.tally(Kind::Guess, "links that run both ways, by a dir_flag of 0", row);
        }
        if row.direction == Direction::BothWays
            && link.from != link.to
            && listed.contains(&[link.to, link.from])
        {
            notes.tally(Kind::Guess, "links that run both ways, although another row runs against them", row);
        }
        let opposite = (implied || row.direction == Direction::BothWays).then(|| Link {
            from: link.to,
            to: link.from,
            shape: link.shape.iter().rev().copied().collect(),
            ..link.clone()
        });
        for link in std::iter::once(link).chain(opposite) {
            roads.add_link(link, row.for_cars, row, notes)?;
        }
    }
    Ok(())
}

impl LinkRow {
    fn link(&self, units: &Units, roads: &Roads, notes: &mut Notes) -> Result<Link> {
        let ([from, to], length_m) = (self.ends, self.length_m(units, roads, notes)?);
        let speed = self.speed.map(|speed| speed * units.speed.metres_a_second());
        let speed = speed.or(self.mph.map(|mph| mph * SpeedUnit::Mph.metres_a_second()));
        let differs =
            |(speed, minutes): (f64, f64)| !(0.8..1.25).contains(&(minutes * 60.0 * speed / length_m));
        if speed.zip(self.minutes).is_some_and(differs) && length_m > 0.0 {
            notes.tally(
                Kind::Unused,
                "links whose VDF_fftt is ignored, because it disagrees with their length and speed",
                self,
            );
        }
        let mut default = |value, note| {
            notes.tally(Kind::Guess, note, self);
            value
        };
        let free_flow_s = speed.map(|speed| length_m / speed).or(self.minutes.map(|minutes| minutes * 60.0));
        let free_flow_s = free_flow_s.unwrap_or_else(|| {
            default(length_m / DEFAULT_METRES_A_SECOND, "links without a speed, given 50 km/h")
        });
        let lanes = self.lanes.unwrap_or_else(|| default(1.0, "links without a count of lanes, given one"));
        let times = if units.capacity_per == CapacityPer::Lane { lanes } else { 1.0 };
        let capacity = self.capacity.map(|capacity| capacity * times).or(self.link_capacity);
        let capacity = capacity.unwrap_or_else(|| {
            // All capacities are scaled later, and this one is not in the file's unit.
            default(
                LANE_CAPACITY * lanes / units.capacity_scale,
                "links without a capacity, given 1800 an hour a lane",
            )
        });
        if self.link_capacity.is_some_and(|other| other > 0.0 && !(0.8..1.25).contains(&(other / capacity))) {
            let what = "links whose VDF_cap or link_capacity is ignored, because it disagrees with their capacity and lanes";
            notes.tally(Kind::Unused, what, self);
        }
        let (id, shape) = (self.id.clone(), self.shape.clone());
        Ok(Link {
            id,
            street: self.street.clone(),
            signal: None,
            from,
            to,
            length_m,
            free_flow_s,
            capacity,
            lanes,
            curve: self.curve,
            shape,
        })
    }

    /// Its length, if the row gives one.
    pub fn stated_m(&self, unit: LengthUnit) -> Option<f64> {
        let given = self.length.map(|length| length * unit.metres());
        given.or(self.miles.map(|miles| miles * LengthUnit::Miles.metres()))
    }

    fn length_m(&self, units: &Units, roads: &Roads, notes: &mut Notes) -> Result<f64> {
        if let Some(metres) = self.stated_m(units.length) {
            return Ok(metres);
        }
        let [Some(tail), Some(head)] = self.ends.map(|node| roads.nodes[node].position) else {
            return Err(self.error("this link has no length", "give its length, or its nodes' coordinates"));
        };
        notes.tally(Kind::Guess, "links without a length, measured on the map", self);
        let line = [&[tail], &self.shape[..], &[head]].concat();
        Ok(distance_along(&line, units.map_m.is_none()) * units.map_m.unwrap_or(1.0))
    }
}

struct Columns {
    id: Column,
    name: Column,
    ends: [Column; 2],
    directed: Column,
    dir_flag: Column,
    uses: Column,
    length: Column,
    speed: Column,
    capacity: Column,
    lanes: Column,
    miles: Column,
    mph: Column,
    minutes: Column,
    link_capacity: Column,
    curve: [Column; 2],
    types: [Column; 3],
    geometry: Column,
    geometry_id: Column,
}

impl Columns {
    fn find(table: &mut Table) -> Result<Self> {
        Ok(Self {
            id: table.column(&["link_id"]),
            name: table.column(&["name"]),
            ends: table.required_columns([&FROM_NODE, &TO_NODE])?,
            directed: table.column(&["directed"]),
            dir_flag: table.column(&["dir_flag"]),
            uses: table.column(&["allowed_uses", "allowed_use", "allowed_us"]),
            length: table.column(&["length"]),
            speed: table.column(&["free_speed"]),
            capacity: table.column(&["capacity", "lane_capacity"]),
            lanes: table.column(&["lanes", "number_of_lanes"]),
            miles: table.column(&["vdf_length_mi", "length_in_miles", "length_in_mile", "length_mi"]),
            mph: table.column(&["vdf_free_speed_mph", "free_speed_mph", "free_speed_in_mph"]),
            minutes: table.column(&["vdf_fftt", "vdf_fftt1"]),
            link_capacity: table.column(&["link_capacity", "vdf_cap", "vdf_cap1"]),
            curve: [table.column(&["vdf_alpha", "vdf_alpha1"]), table.column(&["vdf_beta", "vdf_beta1"])],
            types: ["facility_type", "link_type_name", "link_type"].map(|name| table.column(&[name])),
            geometry: table.column(&["geometry"]),
            geometry_id: table.column(&["geometry_id"]),
        })
    }

    fn row(&self, row: &Table, shapes: &HashMap<String, Vec<Point>>, roads: &Roads) -> Result<LinkRow> {
        let (from, to) = (row.required_id(self.ends[0])?, row.required_id(self.ends[1])?);
        let mut shape = match row.text(self.geometry) {
            Some(text) => line_string(text, row)?,
            None => row.id(self.geometry_id).and_then(|id| shapes.get(id)).cloned().unwrap_or_default(),
        };
        if row.id(self.dir_flag) == Some("-1") {
            shape.reverse();
        }
        // The specification has no such columns, so what cannot be read in them is not an error.
        let extra = |column| row.amount_in(column).ok().flatten();
        let lower = |column| row.id(column).unwrap_or_default().to_lowercase();
        Ok(LinkRow {
            place: row.place(),
            id: row.id(self.id).map_or(Ok(""), |_| row.required_id(self.id))?.into(),
            street: row.text(self.name).unwrap_or_default().into(),
            ends: [roads.link_end(from, row)?, roads.link_end(to, row)?],
            direction: match (lower(self.directed).as_str(), row.id(self.dir_flag)) {
                ("0" | "false" | "f" | "no" | "n", _) => Direction::BothWays,
                ("" | "nan" | "none" | "n/a" | "<na>", Some("0")) => Direction::BothWaysUnlessListed,
                ("" | "nan" | "none" | "n/a" | "<na>", _) => Direction::OneWay,
                ("1" | "-1" | "true" | "t" | "yes" | "y", _) => Direction::OneWay,
                (other, _) => return Err(row.error(format!("directed is `{other}`"), "write true or false")),
            },
            for_cars: row.text(self.uses).is_none_or(allows_cars),
            length: row.amount_in(self.length)?,
            speed: row.amount_in(self.speed)?.filter(|&speed| speed > 0.0),
            capacity: row.amount_in(self.capacity)?,
            lanes: row.amount_in(self.lanes)?,
            miles: extra(self.miles),
            mph: extra(self.mph).filter(|&mph| mph > 0.0),
            minutes: extra(self.minutes),
            link_capacity: extra(self.link_capacity),
            curve: match self.curve.map(extra) {
                [Some(b), Some(power)] => Curve { b, power },
                _ => Curve::USUAL,
            },
            types: self.types.map(lower),
            named_connector: ["connector", "centroid connector", "zonal connector"]
                .contains(&&*lower(self.name)),
            shape,
        })
    }
}

/// Those of a link's allowed uses that are kinds of car.
fn car_uses(uses: &str) -> impl Iterator<Item = String> {
    uses.split([',', ';', '|', ' ']).map(str::to_lowercase).filter(|name| CAR_USES.contains(&name.as_str()))
}

fn allows_cars(uses: &str) -> bool {
    car_uses(uses).next().is_some()
}

fn is_for_car_pools(uses: &str) -> bool {
    allows_cars(uses) && car_uses(uses).all(|name| name.starts_with("hov"))
}
