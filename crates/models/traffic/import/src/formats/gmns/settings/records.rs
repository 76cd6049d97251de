//! The tools have kept much the same keys in many layouts, so every file of settings is read as a list of records,
//! and each record is recognised by its keys.

use std::collections::HashMap;
use std::io::{BufRead, Read};
use std::path::Path;

use tidewarp_model::Time;
use yaml_rust2::{Yaml, YamlLoader};

use crate::demand::Period;
use crate::formats::input::{Input, plain_name};
use crate::formats::modes::Definition;
use crate::formats::table::{parse_span, plain_id};
use crate::problem::{Located, Place, Result};
use crate::units::HOUR;

/// In YAML, these hold for all that is nested beside them.
const INHERITED: [&str; 4] = ["period", "demand_period", "enable", "activate"];
/// A mode that is no faster is no motor traffic, in either unit of speed.
const FASTEST_CYCLING: f64 = 20.0;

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

    fn flag(&self, keys: &[&str]) -> Option<bool> {
        self.get(keys).map(|flag| !["0", "false", "no", "off"].contains(&flag))
    }

    /// Whether it is switched on, in the base case.
    pub fn is_active(&self) -> bool {
        self.flag(&["activate", "enable"]) != Some(false)
            && self.get(&["scenario_index_vector"]).is_none_or(|list| list.split(';').any(|n| n == "0"))
    }

    pub fn file_name(&self) -> Option<&str> {
        self.get(&["file_name", "demand_file"])
    }

    pub fn mode(&self) -> Option<&str> {
        self.get(&["mode_type", "agent_type"])
    }

    /// What it states of the mode that it defines. Path4GMNS gives walkers a `pce` of 1 too, but a speed of their own.
    pub fn is_driven(&self) -> Result<Option<bool>> {
        let is_slow =
            self.amount(&["free_speed"])?.is_some_and(|speed| speed > 0.0 && speed <= FASTEST_CYCLING);
        Ok(match self.flag(&["use_link_ffs"]) {
            Some(true) => Some(true),
            _ if is_slow => Some(false),
            Some(false) => None,
            None => Definition::is_driven_by_size(self.amount(&["pce"])?),
        })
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

pub fn read(path: &Path, records: &mut Vec<Record>) -> Result<()> {
    if plain_name(path).ends_with(".csv") {
        return read_csv(path, records);
    }
    let (mut input, mut text) = (Input::open(path)?, String::new());
    input.read_to_string(&mut text).map_err(|error| input.unreadable(error))?;
    let wrong = |line: usize, problem: &str| {
        let fix = "correct it, or move the file out of the folder";
        Place::line(path, line as u64).error(format!("this cannot be read as YAML: {problem}"), fix)
    };
    for document in YamlLoader::load_from_str(&text).map_err(|it| wrong(it.marker().line(), it.info()))? {
        if document.as_str().is_some() {
            let before =
                text.lines().map(str::trim).take_while(|line| line.is_empty() || line.starts_with('#'));
            return Err(wrong(before.count() + 1, "it has no `key: value`"));
        }
        gather(&document, &[], path, records);
    }
    Ok(())
}

/// Such a file holds several tables. The first row is a heading, and so is any that starts a `[section]`.
fn read_csv(path: &Path, records: &mut Vec<Record>) -> Result<()> {
    let mut input = Input::open(path)?;
    let separator = input.fill_buf().map(|line| line.iter().copied().find(|byte| b",;\t".contains(byte)));
    let separator = separator.map_err(|error| input.unreadable(error))?.unwrap_or(b',');
    let mut reader =
        csv::ReaderBuilder::new().has_headers(false).flexible(true).delimiter(separator).from_reader(input);
    let (mut heading, mut row) = (csv::StringRecord::new(), csv::StringRecord::new());
    while reader.read_record(&mut row).map_err(|error| reader.get_ref().unreadable(error))? {
        // A quote that is left open swallows the rows below it, up to the next quote or the file's end.
        let (text, place) = (row.as_slice(), reader.get_ref().place());
        let has_rows = text.lines().skip(1).any(|line| line.starts_with(['[', separator.into()]));
        let runs_on = row.iter().next_back().is_some_and(|last| last.contains('\n'));
        if has_rows || (runs_on && !reader.get_ref().text().contains('"')) {
            let line = place.line.map(|last| last.saturating_sub(text.lines().count() as u64 - 1));
            return Err(Place { line, ..place }.error("a quote is never closed", "close it, or delete it"));
        }
        if heading.get(0).is_none_or(|first| first == "sep=") || row[0].starts_with('[') {
            heading = row.clone();
        } else {
            records.push(Record::new(place, heading.iter().zip(&row)));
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
