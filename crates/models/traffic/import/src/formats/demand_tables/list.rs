//! `demand.toml`: a list of tables, each with its own period, profile and class.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use toml::Spanned;

use super::DemandFile;
use crate::demand::Period;
use crate::formats::input::{Input, plain_name};
use crate::formats::modes::{Definition, Modes};
use crate::formats::table::parse_span;
use crate::notes::Notes;
use crate::problem::{Place, Result};
use crate::profile::Profile;
use crate::reading::{Meaning, Roles, Statement};

pub const NAME: &str = "demand.toml";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct List {
    table: Vec<Spanned<Entry>>,
    /// The times of the periods that the tables' rows name.
    #[serde(default)]
    periods: BTreeMap<String, Spanned<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    file: PathBuf,
    matrix: Option<String>,
    lookup: Option<String>,
    period: Option<String>,
    #[serde(default)]
    profile: Vec<f64>,
    scale: Option<f64>,
    column: Option<String>,
    class: Option<String>,
    pce: Option<f64>,
    occupancy: Option<f64>,
    vot: Option<f64>,
    #[serde(default)]
    columns: Roles,
    #[serde(default)]
    labels: BTreeMap<String, Roles>,
}

impl Entry {
    fn figures(&self) -> [Option<f64>; 3] {
        [self.pce, self.occupancy, self.vot]
    }

    /// That of the rows which name none. With figures of its own, a table is a class of its own.
    fn class(&self) -> Option<String> {
        let stem = || plain_name(&self.file).split('.').next().map(String::from);
        let implied = || self.column.clone().or(self.matrix.clone()).or_else(stem);
        self.class.clone().or_else(|| implied().filter(|_| self.figures() != [None; 3]))
    }

    fn definition(&self) -> Option<Definition> {
        let [size, occupancy, value_of_time] = self.figures();
        Some(Definition {
            names: vec![self.class()?],
            size,
            occupancy,
            value_of_time,
            is_driven: Some(true),
            is_a_tables: true,
            ..Definition::default()
        })
    }

    fn contradicts(&self, other: &Self) -> bool {
        let differ = |(one, other): (Option<f64>, Option<f64>)| one.zip(other).is_some_and(|(a, b)| a != b);
        self.class() == other.class() && self.figures().into_iter().zip(other.figures()).any(differ)
    }
}

pub fn read(path: &Path, notes: &mut Notes) -> Result<Vec<DemandFile>> {
    let (mut input, mut text) = (Input::open(path)?, String::new());
    input.read_to_string(&mut text).map_err(|error| input.unreadable(error))?;
    let at = |byte: usize| Place::line(path, text[..byte].matches('\n').count() as u64 + 1);
    let list: List = toml::from_str(&text).map_err(|error| {
        let fix = "write a [[table]] for each, with a file, and perhaps a matrix, lookup, column, period, \
                   profile, scale, class, pce, occupancy, vot, columns and labels";
        at(error.span().unwrap_or_default().start).error(error.message(), fix)
    })?;
    notes.remark(format!("the demand is what {} lists (--demand)", path.display()));
    let period = |text: &str, byte| {
        let wrong =
            || at(byte).error(format!("the period is `{text}`"), "write two times, such as 06:30-09:00");
        parse_span(text).and_then(Period::checked).ok_or_else(wrong)
    };
    let named = |(name, text): (&String, &Spanned<String>)| {
        Ok((name.to_lowercase(), period(text.as_ref(), text.span().start)?))
    };
    let periods: BTreeMap<_, _> = list.periods.iter().map(named).collect::<Result<_>>()?;
    let modes = Modes(list.table.iter().filter_map(|entry| entry.as_ref().definition()).collect());
    let file = |entry: &Spanned<Entry>| {
        let (start, entry) = (entry.span().start, entry.as_ref());
        let wrong = |problem: &str| at(start).error(problem, "correct this table");
        Profile::new(Period::MORNING, &entry.profile).map_err(wrong)?;
        if entry.scale.is_some_and(|scale| !(scale.is_finite() && scale >= 0.0)) {
            return Err(wrong("the scale must be 0 or more"));
        }
        if entry.class.as_ref().is_some_and(|name| modes.sure_meaning(name) == Some(Meaning::NoTraffic)) {
            return Err(wrong("this class is no road traffic, by its name or its pce"));
        }
        entry.class().map(|name| modes.class(&name)).transpose().map_err(|problem| wrong(&problem))?;
        if list.table.iter().any(|other| other.span().start < start && entry.contradicts(other.as_ref())) {
            return Err(wrong("an earlier table gives this class another pce, occupancy or vot"));
        }
        let file = DemandFile {
            path: path.with_file_name("").join(&entry.file),
            matrix: entry.matrix.clone(),
            lookup: entry.lookup.clone(),
            column: entry.column.clone(),
            period: entry.period.as_deref().map(|text| period(text, start)).transpose()?,
            profile: entry.profile.clone(),
            scale: entry.scale,
            class: entry.class.clone(),
            implied_class: entry.class(),
            figures: entry.figures(),
            modes: modes.clone(),
            periods: periods.clone(),
            statement: Statement {
                columns: entry.columns.clone(),
                labels: entry.labels.clone(),
                place: Some(at(start)),
                ..Statement::default()
            },
            ..DemandFile::default()
        };
        let takes_column = !file.is_omx() && !plain_name(&file.path).ends_with(".tntp");
        let keys = [
            ("matrix", file.matrix.is_some(), file.is_omx()),
            ("lookup", file.lookup.is_some(), file.is_omx()),
            ("column", file.column.is_some(), takes_column),
            ("columns", !entry.columns.is_empty(), takes_column),
            ("labels", !entry.labels.is_empty(), takes_column),
        ];
        if let Some((key, ..)) = keys.iter().find(|(_, is_given, has_effect)| *is_given && !has_effect) {
            let fix = "give `matrix` and `lookup` for an OMX file, and `column`, `columns` and `labels` for a CSV file";
            return Err(at(start).error(format!("`{key}` would have no effect on this file"), fix));
        }
        Ok(file)
    };
    list.table.iter().map(file).collect()
}
