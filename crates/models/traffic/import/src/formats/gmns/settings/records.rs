//! The tools have kept much the same keys in many layouts, so every file of settings is read as a list of records,
//! and each record is recognised by its keys.

use std::collections::HashMap;
use std::io::Read;
use std::path::Path;

use tidewarp_model::Time;
use yaml_rust2::parser::Parser;
use yaml_rust2::{Event, ScanError, Yaml, YamlLoader};

use crate::demand::Period;
use crate::formats::input::{Input, plain_name};
use crate::formats::modes::Definition;
use crate::formats::table::{Heading, Table, Term, parse_span, plain_id, same_name, says_something};
use crate::notes::{Notes, file_name};
use crate::problem::{Located, Place, Result};
use crate::units::HOUR;

/// In YAML, these hold for all that is nested beside them.
const INHERITED: [&str; 4] = ["period", "demand_period", "enable", "activate"];
/// A mode that is no faster is no motor traffic, in either unit of speed.
const FASTEST_CYCLING: f64 = 20.0;

/// The heading of a table of settings has one of these.
#[rustfmt::skip]
const KEYS: [&str; 24] = [
    "link_id", "from_node_id", "to_node_id", "final_lanes", "dtm_type", "file_name", "demand_file", "scale_factor",
    "time_period", "demand_period", "demand_period_id", "demand_period_starting_hours", "demand_period_ending_hours",
    "mode_type", "agent_type", "pce", "vot", "link_type", "departure_time_profile_no", "first_through_node_id",
    "length_unit", "speed_unit", "number_of_iterations", "key",
];
/// Far beyond any real settings. An alias counts for all that it repeats.
const MOST_YAML_BYTES: usize = 64 << 20;
const DEEPEST_YAML: usize = 64;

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

    /// Those that say something, and are not in this list.
    pub fn keys_besides(&self, known: &str) -> impl Iterator<Item = &String> {
        let is_other = move |key: &&String| {
            !key.is_empty() && !key.starts_with('[') && !known.split(' ').any(|it| it == *key)
        };
        self.keys().filter(is_other).filter(|&key| says_something(&self.values[key][0]))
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
        let hours = |key| Some((self.amount(&[key]).ok()?? * HOUR as f64) as Time);
        let span = match self.period_name().and(self.get(&["time_period"])) {
            Some(_) if self.names_a_link() => return None,
            Some(text) => parse_span(text)?,
            None => hours("demand_period_starting_hours")?..hours("demand_period_ending_hours")?,
        };
        // The night runs on into the next day.
        Period::checked(span.start..if span.end < span.start { span.end + 24 * HOUR } else { span.end })
    }
}

pub fn read(path: &Path, records: &mut Vec<Record>, notes: &mut Notes) -> Result<()> {
    if plain_name(path).ends_with(".csv") {
        return read_csv(path, records, notes);
    }
    let (mut input, mut text) = (Input::open(path)?, String::new());
    input.read_to_string(&mut text).map_err(|error| input.unreadable(error))?;
    let wrong = |line: usize, problem: &str| {
        let fix = "correct it, or move the file out of the folder";
        Place::line(path, line as u64).error(format!("this cannot be read as YAML: {problem}"), fix)
    };
    let documents = check_size(&text).and_then(|()| YamlLoader::load_from_str(&text));
    for document in documents.map_err(|it| wrong(it.marker().line(), it.info()))? {
        if document.as_str().is_some() {
            let before =
                text.lines().map(str::trim).take_while(|line| line.is_empty() || line.starts_with('#'));
            return Err(wrong(before.count() + 1, "it has no `key: value`"));
        }
        gather(&document, &[], path, records);
    }
    Ok(())
}

/// The loader copies what anchors name and aliases repeat, and recurses as deep as the text is nested.
fn check_size(text: &str) -> std::result::Result<(), ScanError> {
    let (mut parser, mut open, mut anchored, mut bytes) =
        (Parser::new_from_str(text), Vec::new(), HashMap::new(), 0);
    loop {
        let ((event, marker), before) = (parser.next_token()?, bytes);
        bytes += size_of::<Yaml>();
        let mut ended = None;
        match event {
            Event::StreamEnd => return Ok(()),
            Event::SequenceStart(anchor, _) | Event::MappingStart(anchor, _) => open.push((anchor, before)),
            Event::SequenceEnd | Event::MappingEnd => ended = open.pop(),
            Event::Scalar(text, _, anchor, _) => {
                (bytes, ended) = (bytes + text.len(), Some((anchor, before)))
            }
            Event::Alias(anchor) => bytes += anchored.get(&anchor).unwrap_or(&0),
            _ => {}
        }
        if let Some((anchor @ 1.., start)) = ended {
            anchored.insert(anchor, bytes - start);
            bytes += bytes - start;
        }
        if bytes > MOST_YAML_BYTES || open.len() > DEEPEST_YAML {
            return Err(ScanError::new(marker, "it is too large, or nested too deeply"));
        }
    }
}

/// A key with a unit that would change its figures is none that is known.
fn key_of(label: &str) -> String {
    let Heading { name, unit, .. } = Heading::new(label);
    let is_usual = |term| [Term::PerSeconds(3600.0), Term::Money { is_cents: false }].contains(&term);
    if label.starts_with('[') || !unit.iter().flat_map(|unit| unit.unheeded()).all(is_usual) {
        return label.into();
    }
    KEYS.iter().find(|key| same_name(key, &name)).map_or(name, |&key| key.into())
}

/// Such a file may hold several tables. The first row with a known key is a heading, and so is any that starts a `[section]`.
fn read_csv(path: &Path, records: &mut Vec<Record>, notes: &mut Notes) -> Result<()> {
    if Table::is_empty(path) {
        return Ok(());
    }
    let (separator, input) = (Table::of_import(path, &KEYS, notes)?.separator(), Input::open(path)?);
    let mut reader =
        csv::ReaderBuilder::new().has_headers(false).flexible(true).delimiter(separator).from_reader(input);
    let (mut heading, mut row) = (Vec::new(), csv::StringRecord::new());
    while reader.read_record(&mut row).map_err(|error| reader.get_ref().unreadable(error))? {
        // A quote that is left open swallows the rows below it, up to the next quote or the file's end.
        let (text, place) = (row.as_slice(), reader.get_ref().place());
        let has_rows = text.lines().skip(1).any(|line| line.starts_with(['[', separator.into()]));
        let runs_on = row.iter().next_back().is_some_and(|last| last.contains('\n'));
        if has_rows || (runs_on && !reader.get_ref().text().contains('"')) {
            let line = place.line.map(|last| last.saturating_sub(text.lines().count() as u64 - 1));
            return Err(Place { line, ..place }.error("a quote is never closed", "close it, or delete it"));
        }
        let filled = || row.iter().filter(|field| !field.trim().is_empty());
        if row[0].starts_with('#')
            && (heading.is_empty() || filled().count() == 1 || row.len() != heading.len())
        {
            continue;
        }
        let has_key = || filled().any(|field| KEYS.contains(&key_of(field).as_str()));
        // A title may be a key too, but stands alone.
        if row[0].starts_with('[')
            || (heading.iter().filter(|key: &&String| !key.is_empty()).count() < 2 && has_key())
        {
            heading = row.iter().map(key_of).collect();
        } else {
            records.push(Record::new(place, heading.iter().zip(&row)));
        }
    }
    if heading.is_empty() {
        notes.unused(format!("{}, which has no heading that is known", file_name(path)));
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
