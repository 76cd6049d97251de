//! The headings of `link.csv`, and what a row says under them.

use std::collections::HashMap;

use tidewarp_traffic::rules::Classes;

use super::{Direction, LinkRow};
use crate::formats::gmns::geometry::line_string;
use crate::formats::gmns::lanes::Layout;
use crate::formats::gmns::link_rules::TollColumns;
use crate::formats::modes::Modes;
use crate::formats::table::{Column, Table, plain_id};
use crate::problem::{Located, Result};
use crate::roads::{Curve, Point, Roads};
use crate::units::{LengthUnit, SpeedUnit};

/// A shapefile cuts headings off after ten letters.
pub const FROM_NODE: [&str; 2] = ["from_node_id", "from_node"];
const TO_NODE: [&str; 2] = ["to_node_id", "to_node"];

pub struct Columns {
    id: Column,
    name: Column,
    ends: [Column; 2],
    directed: Column,
    dir_flag: Column,
    uses: Column,
    tolls: TollColumns,
    by_period: Vec<(Column, TollColumns)>,
    barred_nodes: Column,
    pub length: Column,
    pub speed: Column,
    pub capacity: Column,
    lanes: Column,
    miles: Column,
    mph: Column,
    minutes: Column,
    pub link_capacity: Column,
    curve: [Column; 2],
    types: [Column; 3],
    geometry: Column,
    geometry_id: Column,
}

impl Columns {
    pub fn find(table: &mut Table, modes: &Modes) -> Result<Self> {
        let of_period = |number: u32| {
            let uses =
                table.column(&[&format!("vdf_allowed_uses{number}"), &format!("allowed_uses_p{number}")]);
            (uses, TollColumns::find(table, modes, &number.to_string()))
        };
        let mut by_period = Vec::from_iter((1..10).map(of_period));
        while by_period.pop_if(|(uses, tolls)| uses.is_none() && tolls.is_empty()).is_some() {}
        Ok(Self {
            id: table.column(&["link_id"]),
            name: table.column(&["name"]),
            ends: table.required_columns([&FROM_NODE, &TO_NODE])?,
            directed: table.column(&["directed"]),
            dir_flag: table.column(&["dir_flag"]),
            uses: table.column(&["allowed_uses", "allowed_use", "allowed_us", "modes"]),
            tolls: TollColumns::find(table, modes, ""),
            by_period,
            barred_nodes: table.column(&["restricted_turn_nodes"]),
            length: table.column(&["length", "length_m", "length_km", "length_ft"]),
            speed: table.column(&["free_speed", "free_speed_kph", "free_speed_kmh"]),
            capacity: table.column(&["capacity", "lane_capacity"]),
            lanes: table.column(&["lanes", "number_of_lanes"]),
            miles: table.column(&["vdf_length_mi", "length_in_miles", "length_in_mile", "length_mi"]),
            mph: table.column(&["vdf_free_speed_mph", "free_speed_mph", "free_speed_in_mph"]),
            minutes: table.column(&["vdf_fftt", "vdf_fftt1"]),
            link_capacity: table.column(&["link_capacity", "vdf_cap", "vdf_cap1"]),
            curve: [table.column(&["vdf_alpha", "vdf_alpha1"]), table.column(&["vdf_beta", "vdf_beta1"])],
            types: [&["facility_type", "facility_t"][..], &["link_type_name"], &["link_type"]]
                .map(|names| table.column(names)),
            geometry: table.column(&["geometry"]),
            geometry_id: table.column(&["geometry_id"]),
        })
    }

    pub fn row(&self, row: &Table, shapes: &HashMap<String, Vec<Point>>, roads: &Roads) -> Result<LinkRow> {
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
        let to_miles = row.length_unit(self.miles).map_or(1.0, |it| it.metres() / LengthUnit::Miles.metres());
        let to_mph = row
            .speed_unit(self.mph)
            .map_or(1.0, |it| it.metres_a_second() / SpeedUnit::Mph.metres_a_second());
        let lower = |column| row.id(column).unwrap_or_default().to_lowercase();
        let barred_nodes =
            row.text(self.barred_nodes).unwrap_or_default().split([';', ' ']).filter(|id| !id.is_empty());
        let by_period = self
            .by_period
            .iter()
            .map(|(uses, tolls)| Ok((row.text(*uses).map(String::from), tolls.read(row)?)));
        Ok(LinkRow {
            place: row.place(),
            id: row.id(self.id).map_or(Ok(""), |_| row.required_id(self.id))?.into(),
            street: row.text(self.name).unwrap_or_default().into(),
            ends: [roads.link_end(from, row)?, roads.link_end(to, row)?],
            direction: match (row.flag_in(self.directed)?, row.id(self.dir_flag)) {
                (Some(false), _) => Direction::BothWays,
                (None, Some("0" | "2")) => Direction::BothWaysUnlessListed,
                (None, Some("-1")) if self.directed.is_none() => Direction::Flagged,
                _ => Direction::OneWay,
            },
            uses: row.text(self.uses).unwrap_or_default().into(),
            admitted: Classes::ALL,
            for_traffic: true,
            for_cars: true,
            tolls: self.tolls.read(row)?,
            by_period: by_period.collect::<Result<_>>()?,
            changes: Vec::new(),
            barred_nodes: barred_nodes.map(|id| roads.link_end(plain_id(id), row)).collect::<Result<_>>()?,
            length: row.amount_in(self.length)?,
            speed: row.speed_in(self.speed)?,
            capacity: row.hourly_in(self.capacity)?,
            lanes: row.amount_in(self.lanes)?,
            layout: Layout::default(),
            segments: Vec::new(),
            miles: extra(self.miles).map(|length| length * to_miles),
            mph: extra(self.mph).filter(|&mph| mph > 0.0).map(|speed| speed * to_mph),
            minutes: extra(self.minutes).map(|time| time * row.factor_to(60.0, self.minutes)),
            link_capacity: row.hourly_in(self.link_capacity).ok().flatten(),
            curve: match self.curve.map(extra) {
                [Some(b), Some(power)] => Curve { b, power },
                _ => Curve::USUAL,
            },
            types: self.types.map(lower),
            named_connector: ["connector", "centroid connector", "zonal connector"]
                .contains(&&*lower(self.name)),
            is_unlimited: false,
            shape,
        })
    }
}
