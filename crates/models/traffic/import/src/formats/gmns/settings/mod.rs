//! What the files beside the network say of it: the specification's `config.csv`, and the settings of
//! DTALite, Path4GMNS and TAPLite.

mod demand;
mod events;
mod records;

use std::collections::BTreeSet;
use std::path::Path;

use clap::ValueEnum;

use super::table_named;
use crate::demand::Period;
use crate::formats::input::Folder;
use crate::formats::modes::{Definition, Modes};
use crate::formats::table::{Column, Table, says_something};
use crate::notes::Notes;
use crate::options::CapacityPer;
use crate::problem::Result;
use crate::roads::standard_crs;
use crate::units::{LengthUnit, SpeedUnit};
pub use events::Periods;
use records::Record;

/// Where they differ on a unit or a mode, the first counts.
const FILES: [&str; 9] = [
    "settings.yml",
    "settings.yaml",
    "settings.csv",
    "demand_period.csv",
    "demand_file_list.csv",
    "departure_time_profile.csv",
    "dynamic_traffic_management.csv",
    "mode_type.csv",
    "link_type.csv",
];

#[derive(Default)]
pub struct Settings {
    pub short_length: Option<LengthUnit>,
    pub long_length: Option<LengthUnit>,
    pub speed: Option<SpeedUnit>,
    pub crs: Option<String>,
    pub tolls_are_cents: bool,
    pub currency: Option<String>,
    /// AequilibraE exports the capacity of a whole link under the specification's heading for that of a lane.
    pub capacities_are_links: bool,
    /// What the heading of the capacities says that they are for.
    pub capacity_per: Option<CapacityPer>,
    /// To DTALite, a `dir_flag` of -1 turns the link round, and not just its shape.
    pub flags_turn_links: bool,
    /// The values of `link_type` that stand for connectors, and those that stand for roads.
    pub connector_types: BTreeSet<String>,
    pub road_types: BTreeSet<String>,
    /// Routes may not pass through a node with a lower id.
    pub first_through_node: Option<i64>,
    records: Vec<Record>,
}

impl Settings {
    pub fn read(folder: &Folder, notes: &mut Notes) -> Result<Self> {
        let mut records = Vec::new();
        for path in FILES.iter().flat_map(|wanted| folder.named(|name| name == *wanted)) {
            records::read(&path, &mut records, notes)?;
            notes.mark_read(&path);
        }
        records.retain(|record| record.is_active() || record.get(&["vot"]).is_some());
        let first = |key| records.iter().find_map(|record| record.get(&[key]));
        let types = |are_connectors: bool| {
            let is_wanted = |record: &&Record| {
                let (code, name) = (record.get(&["type_code"]), record.get(&["link_type_name"]));
                code.or(name).is_some()
                    && (code == Some("c") || name.is_some_and(names_connector)) == are_connectors
            };
            records
                .iter()
                .filter(is_wanted)
                .filter_map(|record| Some(record.get(&["link_type"])?.into()))
                .collect()
        };
        let mut settings = Self {
            long_length: first("length_unit").and_then(|name| LengthUnit::from_str(name, true).ok()),
            speed: first("speed_unit").and_then(|name| SpeedUnit::from_str(name, true).ok()),
            connector_types: types(true),
            road_types: types(false),
            flags_turn_links: first("mode_type").and(first("file_name")).is_some(),
            first_through_node: first("first_through_node_id")
                .and_then(|id| id.parse().ok())
                .filter(|&id| id > 0),
            ..Self::default()
        };
        if records
            .iter()
            .any(|it| it.get(&["activate"]).and(it.get(&["subarea_geometry", "sensor_id"])).is_some())
        {
            notes.unused("in the settings, a subarea or sensors");
        }
        settings.records = records;
        if let Some(path) = table_named(folder, "config") {
            settings.read_config(&path, notes)?;
        }
        Ok(settings)
    }

    /// The types of agent, or modes.
    pub fn modes(&self) -> Result<Modes> {
        let mut modes = Modes::default();
        for record in self.records.iter().filter(|record| !record.names_a_link()) {
            let Some(code) = record.mode().or(record.get(&["type"])) else { continue };
            let name = record.get(&["name"]);
            let namesakes = self
                .records
                .iter()
                .filter(|it| it.place.path == record.place.path && it.get(&["name"]) == name);
            let is_own = namesakes.count() == 1;
            let mut names =
                Vec::from_iter([code].into_iter().chain(name.filter(|_| is_own)).map(String::from));
            names.sort_by_key(|name| name.len() == 1);
            let definition = Definition {
                names,
                description: name.unwrap_or_default().into(),
                size: record.amount(&["pce"])?,
                occupancy: record.amount(&["person_occupancy", "occ"])?,
                value_of_time: record.amount(&["vot"])?.filter(|&money| money > 0.0),
                is_a_tables: false,
                is_driven: record.is_driven()?,
            };
            // The entry for a table only refers to its mode, unless it gives figures too.
            if record.file_name().is_none() || definition.size.or(definition.value_of_time).is_some() {
                modes.0.push(definition);
            }
        }
        Ok(modes)
    }

    /// In the order in which they are defined, each once.
    fn periods(&self) -> Vec<Period> {
        let mut seen = BTreeSet::new();
        self.records.iter().filter_map(Record::period).filter(|&period| seen.insert(period)).collect()
    }

    /// The period that a record names, by its own file if that defines it.
    fn period_of(&self, record: &Record) -> Option<Period> {
        let named = self
            .records
            .iter()
            .filter(|it| it.period_name() == record.period_name() && it.period().is_some());
        named.min_by_key(|other| other.place.path != record.place.path)?.period()
    }

    fn read_config(&mut self, path: &Path, notes: &mut Notes) -> Result<()> {
        fn unit<Unit: ValueEnum>(row: &Table, column: Column, fix: &str) -> Result<Option<Unit>> {
            let parse = |text| Unit::from_str(text, true).map_err(|_| row.wrong(column, fix));
            row.text(column).map(parse).transpose()
        }
        let (mut table, mut length, mut speed) = (Table::of_import(path, &[], notes)?, None, None);
        let [short, long, of_speed, crs, currency] =
            ["short_length", "long_length", "speed", "crs", "currency"].map(|name| table.column(&[name]));
        table.each_row(|row| {
            let lengths = "write meter, kilometer, foot or mile";
            self.short_length = self.short_length.or(unit(row, short, lengths)?);
            length = length.or(unit(row, long, lengths)?);
            speed = speed.or(unit(row, of_speed, "write kph, mph or m/s")?);
            self.crs = self.crs.take().or(row.id(crs).and_then(standard_crs));
            self.currency =
                self.currency.take().or(row.text(currency).filter(|it| says_something(it)).map(String::from));
            let currency = row.text(currency).unwrap_or_default().to_lowercase();
            self.tolls_are_cents |= currency.contains("cent") || currency.contains("pence");
            Ok(())
        })?;
        if length.zip(self.long_length).is_some_and(|(own, other)| own != other)
            || speed.zip(self.speed).is_some_and(|(own, other)| own != other)
        {
            notes.guess("config.csv is believed, although the settings state other units (--length-unit, --speed-unit)");
        }
        (self.long_length, self.speed) = (length.or(self.long_length), speed.or(self.speed));
        Ok(())
    }
}

/// Whether a type of link, in lower case, is that of a zone's connectors.
pub fn names_connector(name: &str) -> bool {
    name.contains("connector") || name.contains("centroid")
}
