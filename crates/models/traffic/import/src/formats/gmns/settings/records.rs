//! The tools have kept much the same keys in many layouts, so every file of settings is read as a list of records,
//! and each record is recognised by its keys.

use std::collections::HashMap;
use std::io::{BufRead, Read};
use std::path::Path;

use tidewarp_model::Time;
use yaml_rust2::{Yaml, YamlLoader};

use crate::demand::Period;
use crate::formats::input::{Input, plain_name};
use crate::formats::table::{parse_span, plain_id};
use crate::problem::{Located, Place, Result};
use crate::units::HOUR;

/// In YAML, these hold for all that is nested beside them.
const INHERITED: [&str; 4] = ["period", "demand_period", "enable", "activate"];

pub struct Record {
    pub place: Place,
    /// By their keys in lower case: the values as they are written, and in lower case.
    values: HashMap<String, [String; 2]>,
}

impl Record {
    fn new(place: Place, pairs: impl Iterator<Item = (impl AsRef<str>, impl AsRef<str>)>) -> Self {
        let forms = |text: &str| [text.trim().into(), text.trim().to_lowercase()];
        let pairs = pairs.map(|(key, value)| (key.as_ref().trim().to_lowercase(), forms(value.as_ref())));
        let mut values: HashMap<_, [String; 2]> = pairs.filter(|(_, [text, _])| !text.is_empty()).collect();
        if let (Some([_, key]), Some(value)) = (values.remove("key"), values.remove("value")) {
            values.insert(key, value);
        }
        Self { place, values }
    }

    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.values.keys()
    }

    /// In lower case.
    pub fn get(&self, keys: &[&str]) -> Option<&str> {
        keys.iter().find_map(|&key| Some(self.values.get(key)?[1].as_str()))
    }

    pub fn id(&self, key: &str) -> Option<&str> {
        Some(plain_id(&self.values.get(key)?[0]))
    }

    pub fn amount(&self, keys: &[&str]) -> Result<Option<f64>> {
        let with_point = |text: &str| {
            if text.split(',').nth(1).is_some_and(|it| it.len() != 3) {
                text.replace(',', ".")
            } else {
                text.into()
            }
        };
        self.get(keys).map(|text| self.place.amount(keys[0], &with_point(text))).transpose()
    }

    /// Whether it is switched on, in the base case.
    pub fn is_active(&self) -> bool {
        self.get(&["activate", "enable"]).is_none_or(|flag| !["0", "false", "no", "off"].contains(&flag))
            && self.get(&["scenario_index_vector"]).is_none_or(|list| list.split(';').any(|n| n == "0"))
    }

    pub fn file_name(&self) -> Option<&str> {
        self.get(&["file_name", "demand_file"])
    }

    pub fn mode(&self) -> Option<&str> {
        self.get(&["mode_type", "agent_type"])
    }

    pub fn names_a_link(&self) -> bool {
        self.get(&["link_id", "from_node_id"]).is_some()
    }

    pub fn period_name(&self) -> Option<&str> {
        self.get(&["period", "demand_period"])
    }

    /// The period that it defines.
    pub fn period(&self) -> Option<Period> {
        let hours = |key| Some((self.get(&[key])?.parse::<f64>().ok()? * HOUR as f64) as Time);
        let span = match self.period_name().and(self.get(&["time_period"])) {
            Some(_) if self.names_a_link() => return None,
            Some(text) => parse_span(text)?,
            None => hours("demand_period_starting_hours")?..hours("demand_period_ending_hours")?,
        };
        // The night runs on into the next day.
        Period::checked(span.start..if span.end < span.start { span.end + 24 * HOUR } else { span.end })
    }
}

type Failure = Box<dyn std::error::Error>;

pub fn read(path: &Path, records: &mut Vec<Record>) -> std::result::Result<(), Failure> {
    if plain_name(path).ends_with(".csv") {
        return read_csv(path, records);
    }
    let mut text = String::new();
    Input::open(path)?.read_to_string(&mut text)?;
    YamlLoader::load_from_str(&text)?.iter().for_each(|document| gather(document, &[], path, records));
    Ok(())
}

/// Such a file holds several tables. The first row is a heading, and so is any that starts a `[section]`.
fn read_csv(path: &Path, records: &mut Vec<Record>) -> std::result::Result<(), Failure> {
    let mut input = Input::open(path)?;
    let separator = input.fill_buf()?.iter().copied().find(|byte| b",;\t".contains(byte)).unwrap_or(b',');
    let mut reader =
        csv::ReaderBuilder::new().has_headers(false).flexible(true).delimiter(separator).from_reader(input);
    let (mut heading, mut row) = (csv::StringRecord::new(), csv::StringRecord::new());
    while reader.read_record(&mut row)? {
        if heading.get(0).is_none_or(|first| first == "sep=") || row[0].starts_with('[') {
            heading = row.clone();
        } else {
            records.push(Record::new(reader.get_ref().place(), heading.iter().zip(&row)));
        }
    }
    Ok(())
}

fn gather(yaml: &Yaml, inherited: &[(String, String)], path: &Path, records: &mut Vec<Record>) {
    let text = |yaml: &Yaml| match yaml {
        Yaml::String(text) | Yaml::Real(text) => Some(text.clone()),
        Yaml::Boolean(flag) => Some(flag.to_string()),
        other => Some(other.as_i64()?.to_string()),
    };
    if let Some(mapping) = yaml.as_hash() {
        let mut pairs = inherited.to_vec();
        pairs.extend(mapping.iter().filter_map(|(key, value)| text(key).zip(text(value))));
        records.push(Record::new(Place::whole(path), pairs.iter().cloned()));
        pairs.retain(|(key, _)| INHERITED.contains(&key.as_str()));
        mapping.values().for_each(|value| gather(value, &pairs, path, records));
    }
    yaml.as_vec().into_iter().flatten().for_each(|item| gather(item, inherited, path, records));
}
