//! What the files beside the network say of it: the specification's `config.csv`, and the settings of
//! DTALite, Path4GMNS and TAPLite.
//!
//! Those tools have kept much the same keys in many layouts, so every file is read as a list of records, and
//! each record is recognised by its keys.

use std::collections::{BTreeSet, HashMap};
use std::io::Read;
use std::path::{Path, PathBuf};

use clap::ValueEnum;
use tidewarp_model::Time;
use yaml_rust2::{Yaml, YamlLoader};

use super::table_named;
use crate::demand::Period;
use crate::formats::demand_tables::DemandFile;
use crate::formats::input::{Folder, Input, plain_name};
use crate::formats::table::{Column, Table, parse_span, says_something};
use crate::notes::{Notes, file_name};
use crate::problem::{InputError, Place, Result};
use crate::roads::standard_crs;
use crate::units::{HOUR, LengthUnit, SpeedUnit};

pub const FILES: [&str; 7] = [
    "settings.yml",
    "settings.yaml",
    "settings.csv",
    "demand_period.csv",
    "demand_file_list.csv",
    "mode_type.csv",
    "link_type.csv",
];
const OTHER_MODES: [&str; 10] = ["walk", "w", "ped", "bike", "b", "bus", "transit", "rail", "metro", "train"];

#[derive(Default)]
pub struct Settings {
    pub short_length: Option<LengthUnit>,
    pub long_length: Option<LengthUnit>,
    pub speed: Option<SpeedUnit>,
    pub crs: Option<String>,
    /// The values of `link_type` that stand for connectors.
    pub connector_types: BTreeSet<String>,
    /// Routes may not pass through a node with a lower id.
    pub first_through_node: Option<i64>,
    /// In the order in which they are named, each once.
    pub periods: Vec<Period>,
    /// The tables that are listed for a period whose times the settings do not give, or not so that they can be read.
    pub unknown_periods: Vec<(PathBuf, InputError)>,
    /// The tables of trips by road.
    pub demand_files: Vec<DemandFile>,
}

impl Settings {
    pub fn read(folder: &Folder, notes: &mut Notes) -> Result<Self> {
        let (mut records, mut sources) = (Vec::new(), Vec::new());
        for path in folder.named(|name| FILES.contains(&name)) {
            let read = if plain_name(&path).ends_with(".csv") { read_csv } else { read_yaml };
            // These are other programs' files, and the network may do without them.
            if let Err(error) = read(&path, &mut records) {
                notes.unused(format!("{}, which cannot be read: {}", file_name(&path), error));
            }
            notes.mark_read(&path);
            sources.resize(records.len(), path);
        }
        note_unused(&records, notes);
        let first = |key| records.iter().find_map(|record| record.get(&[key]));
        let connectors = records.iter().filter(|record| record.is_connector_type());
        let mut settings = Self {
            long_length: first("length_unit").and_then(|name| LengthUnit::from_str(name, true).ok()),
            speed: first("speed_unit").and_then(|name| SpeedUnit::from_str(name, true).ok()),
            connector_types: connectors
                .filter_map(|record| Some(record.get(&["link_type"])?.into()))
                .collect(),
            first_through_node: first("first_through_node_id")
                .and_then(|id| id.parse().ok())
                .filter(|&id| id > 0),
            ..Self::default()
        };
        for period in records.iter().filter_map(Record::period) {
            if !settings.periods.contains(&period) {
                settings.periods.push(period);
            }
        }
        let has_periods = records.iter().any(|record| record.get(&["time_period"]).is_some());
        for (record, source) in records.iter().zip(&sources) {
            let Some(file) = record.demand_file(&records, folder, notes) else { continue };
            if let Some(name) = record.period_name().filter(|_| has_periods && file.period.is_none()) {
                let problem = format!(
                    "{} is for the period `{name}`, which has no time_period that can be read",
                    file_name(&file.path)
                );
                let fix = "give that period a time_period such as 0600_0900, or give --period";
                settings.unknown_periods.push((file.path.clone(), Place::whole(source).error(problem, fix)));
            }
            settings.demand_files.push(file);
        }
        if let Some(path) = table_named(folder, "config") {
            settings.read_config(&path, notes)?;
            notes.mark_read(&path);
        }
        Ok(settings)
    }

    fn read_config(&mut self, path: &Path, notes: &mut Notes) -> Result<()> {
        fn unit<Unit: ValueEnum>(row: &Table, column: Column, fix: &str) -> Result<Option<Unit>> {
            let parse = |text| Unit::from_str(text, true).map_err(|_| row.wrong(column, fix));
            row.text(column).map(parse).transpose()
        }
        let (mut table, mut length, mut speed) = (Table::open(path, &[], None)?, None, None);
        let [short, long, of_speed, crs] =
            ["short_length", "long_length", "speed", "crs"].map(|name| table.column(&[name]));
        table.each_row(|row| {
            let lengths = "write meter, kilometer, foot or mile";
            self.short_length = self.short_length.or(unit(row, short, lengths)?);
            length = length.or(unit(row, long, lengths)?);
            speed = speed.or(unit(row, of_speed, "write kph, mph or m/s")?);
            self.crs = self.crs.take().or(row.id(crs).and_then(standard_crs));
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

/// Lists what the settings would have their own program do, and this one does not.
fn note_unused(records: &[Record], notes: &mut Notes) {
    let has_trips =
        |mode: &Record| records.iter().any(|file| file.file_name().is_some() && file.mode() == mode.mode());
    let is_not_one = |record: &Record, key| record.get(&[key]).is_some_and(|value| value.parse() != Ok(1.0));
    let mut note = |what: &str, is_case: &dyn Fn(&Record) -> bool| {
        if records.iter().any(is_case) {
            notes.unused(format!("in the settings, {what}"));
        }
    };
    // Its keys are minutes of the day, as in `T0420`.
    note("the profile of departures (--profile)", &|record| record.0.keys().any(|key| key.starts_with("t0")));
    note("the pce of a mode, so each of its vehicles is one car", &|mode| {
        is_not_one(mode, "pce") && has_trips(mode)
    });
    note("the occupancy of a mode", &|mode| is_not_one(mode, "person_occupancy") && has_trips(mode));
    note("the uses that a type of link allows", &|record| {
        record.0.iter().any(|(key, value)| key.starts_with("allowed_uses") && says_something(value))
    });
    note("a subarea, sensors or traffic management", &|record| {
        record.get(&["activate"]) == Some("1")
            && record.get(&["subarea_geometry", "sensor_id", "dtm_type"]).is_some()
    });
}

/// Keys and values, in lower case.
struct Record(HashMap<String, String>);

impl Record {
    fn new(pairs: impl Iterator<Item = (impl AsRef<str>, impl AsRef<str>)>) -> Self {
        let lower = |text: &str| text.trim().to_lowercase();
        let mut record =
            Self(pairs.map(|(key, value)| (lower(key.as_ref()), lower(value.as_ref()))).collect());
        if let (Some(key), Some(value)) = (record.0.remove("key"), record.0.remove("value")) {
            record.0.insert(key, value);
        }
        record
    }

    fn get(&self, keys: &[&str]) -> Option<&str> {
        keys.iter().find_map(|&key| self.0.get(key).filter(|value| !value.is_empty())).map(String::as_str)
    }

    fn is_connector_type(&self) -> bool {
        self.get(&["type_code"]) == Some("c") || self.get(&["link_type_name"]).is_some_and(names_connector)
    }

    fn file_name(&self) -> Option<&str> {
        self.get(&["file_name", "demand_file"])
    }

    fn mode(&self) -> Option<&str> {
        self.get(&["mode_type", "agent_type"])
    }

    fn period_name(&self) -> Option<&str> {
        self.get(&["period", "demand_period"])
    }

    fn period(&self) -> Option<Period> {
        let hours = |key| Some((self.get(&[key])?.parse::<f64>().ok()? * HOUR as f64) as Time);
        let span = match self.period_name().and(self.get(&["time_period"])) {
            Some(text) => parse_span(text)?,
            None => hours("demand_period_starting_hours")?..hours("demand_period_ending_hours")?,
        };
        // The night runs on into the next day.
        let end = if span.end < span.start { span.end + 24 * HOUR } else { span.end };
        Period::checked(span.start..end)
    }

    fn demand_file(&self, records: &[Self], folder: &Folder, notes: &mut Notes) -> Option<DemandFile> {
        let (name, mode) = (self.file_name()?, self.mode()?);
        let in_base_case =
            self.get(&["scenario_index_vector"]).is_none_or(|list| list.split(';').any(|n| n == "0"));
        if OTHER_MODES.contains(&mode) || self.get(&["activate"]) == Some("0") || !in_base_case {
            return None;
        }
        let path = folder.named(|other| other == name).pop();
        let path = path.filter(|_| self.get(&["format_type"]).is_none_or(|format| format == "column"));
        if path.is_none() {
            notes.unused(format!(
                "{name}, which the settings name, but which is missing or not a table of columns (--demand)"
            ));
        }
        let mut periods = records.iter().filter(|other| other.period_name() == self.period_name());
        let factor = self.get(&["scale_factor"]);
        let scale = factor.and_then(|factor| factor.parse().ok());
        let scale = scale.filter(|scale: &f64| scale.is_finite() && *scale >= 0.0);
        if let Some(factor) = factor.filter(|_| scale.is_none()) {
            notes.guess(format!(
                "{name} is not scaled, since its scale_factor is `{factor}` (--demand-scale)"
            ));
        }
        Some(DemandFile {
            path: path?,
            period: periods.find_map(Self::period),
            scale,
            ..DemandFile::default()
        })
    }
}

/// Whether a type of link, in lower case, is that of a zone's connectors.
pub fn names_connector(name: &str) -> bool {
    name.contains("connector") || name.contains("centroid")
}

type Failure = Box<dyn std::error::Error>;

/// The first row is a heading, and so is any that starts a `[section]`.
fn read_csv(path: &Path, records: &mut Vec<Record>) -> std::result::Result<(), Failure> {
    let mut reader =
        csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(Input::open(path)?);
    let mut heading = csv::StringRecord::new();
    for row in reader.records() {
        let row = row?;
        if heading.is_empty() || row.get(0).is_some_and(|field| field.starts_with('[')) {
            heading = row;
        } else {
            records.push(Record::new(heading.iter().zip(&row)));
        }
    }
    Ok(())
}

fn read_yaml(path: &Path, records: &mut Vec<Record>) -> std::result::Result<(), Failure> {
    fn gather(yaml: &Yaml, records: &mut Vec<Record>) {
        let text = |yaml: &Yaml| match yaml {
            Yaml::String(text) | Yaml::Real(text) => Some(text.clone()),
            other => Some(other.as_i64()?.to_string()),
        };
        if let Some(mapping) = yaml.as_hash() {
            records.push(Record::new(mapping.iter().filter_map(|(key, value)| text(key).zip(text(value)))));
            mapping.values().for_each(|value| gather(value, records));
        }
        yaml.as_vec().into_iter().flatten().for_each(|item| gather(item, records));
    }
    let mut text = String::new();
    Input::open(path)?.read_to_string(&mut text)?;
    YamlLoader::load_from_str(&text)?.iter().for_each(|document| gather(document, records));
    Ok(())
}
