//! The rows of a file of observed journeys, in the user's ids.

use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidewarp::{Folder, Time};
use tidewarp_import::reading::names;
use tidewarp_import::{Column, InputError, Located, Place, Table, parse_span};

/// A study's report uses the file of this name in its folder.
const NAME: &str = "journeys.csv";

pub struct JourneysFile {
    pub(super) path: PathBuf,
    table: Vec<u8>,
}

impl JourneysFile {
    pub fn open(path: &Path) -> Result<Self> {
        let table =
            std::fs::read(path).with_context(|| format!("{}: cannot read the journeys", path.display()))?;
        Ok(Self { path: path.into(), table })
    }

    pub(crate) fn in_study(folder: &Folder) -> Result<Option<Self>> {
        Ok(folder.read(NAME)?.map(|table| Self { path: folder.path().join(NAME), table }))
    }

    pub(crate) fn into_file(self) -> (&'static str, Option<Vec<u8>>) {
        (NAME, Some(self.table))
    }
}

/// Since when a row's time runs.
#[derive(Clone, Copy, PartialEq)]
pub enum Timing {
    /// Since the last row that has one, unless the figures raise a doubt of that.
    Observed,
    /// The same, beyond doubt.
    Link,
    /// Since the route's start.
    Cumulative,
}

pub struct Row {
    pub place: Place,
    pub route: String,
    pub period: Option<Range<Time>>,
    pub sequence: Option<f64>,
    pub link_id: Option<String>,
    pub ends: [Option<String>; 2],
    pub seconds: Option<f64>,
}

pub struct Read {
    pub rows: Vec<Row>,
    pub timing: Timing,
    pub notes: Vec<String>,
}

pub fn read(file: &JourneysFile) -> Result<Read, InputError> {
    let mut table = Table::of_bytes(&file.path, &file.table, names("journeys: route"))?;
    let [route] = table.required_columns([names("journeys: route")])?;
    let sequence = table.column(names("journeys: sequence"));
    let [link, tail, head, direction, from, to, span] =
        ["link_id", "from_node_id", "to_node_id", "direction", "from", "to", "period"]
            .map(|key| table.column(names(&format!("counts: {key}"))));
    let [from, to] =
        [(from, "start"), (to, "end")].map(|(own, list)| own.or_else(|| table.column(names(list))));
    if tail.is_none() || head.is_none() {
        table.required_columns([names("counts: link_id")])?;
    }
    let (time, timing, unit_s) = column_of_times(&mut table)?;
    let (mut rows, mut periods) = (Vec::<Row>::new(), HashMap::new());
    table.each_row(|row| {
        // A spreadsheet's merged cells leave a route's later rows blank.
        let name = match (row.id(route), row.id(direction), rows.last()) {
            (Some(name), Some(direction), _) => format!("{name} {direction}"),
            (Some(name), None, _) => name.into(),
            (None, None, Some(above)) => above.route.clone(),
            _ => return Err(row.empty(route)),
        };
        let period = period(row, [from, to, span])?.or_else(|| periods.get(&name).cloned());
        periods.extend(period.clone().map(|period| (name.clone(), period)));
        let id = |column| row.id(column).map(String::from);
        if id(link).is_none() && (id(tail).is_none() || id(head).is_none()) {
            return Err(row.error("this row names no link", "give its link_id, or both its nodes"));
        }
        let place = sequence.map(|_| row.number_in(sequence)?.ok_or_else(|| row.empty(sequence)));
        rows.push(Row {
            place: row.place(),
            route: name,
            period,
            sequence: place.transpose()?,
            link_id: id(link),
            ends: [tail, head].map(id),
            seconds: row.amount_in(Some(time))?.map(|time| time * unit_s),
        });
        Ok(())
    })?;
    let mut notes = Vec::from_iter(table.remainder().iter().map(|what| format!("warning: not used: {what}")));
    if rows.iter().any(|row| row.period.is_none()) {
        notes.push(
            "warning: guess: journeys with no from and to are begun at all the times at which trips leave"
                .into(),
        );
    }
    Ok(Read { rows, timing, notes })
}

/// With the seconds in its unit.
fn column_of_times(table: &mut Table) -> Result<(usize, Timing, f64), InputError> {
    let mut found = Vec::new();
    for (start, timing) in
        [("observed", Timing::Observed), ("link", Timing::Link), ("cumulative", Timing::Cumulative)]
    {
        for (unit, seconds) in [("seconds", 1.0), ("minutes", 60.0)] {
            found.extend(table.column(&[&format!("{start}_{unit}")]).map(|at| (at, timing, seconds)));
        }
    }
    let fix = "give one column of times, headed observed_seconds if each is for its own link, or cumulative_seconds if it is \
               from the route's start; or the same with minutes";
    match found[..] {
        [only] => Ok(only),
        [] => Err(table.heading_place().error("there is no column observed_seconds", fix)),
        [(one, ..), (other, ..), ..] => {
            let problem = format!("both `{}` and `{}` hold times", table.label(one), table.label(other));
            Err(table.heading_place().error(problem, fix))
        }
    }
}

fn period(row: &Table, [from, to, span]: [Column; 3]) -> Result<Option<Range<Time>>, InputError> {
    let fix = "give both from and to, the later one last, or a period such as 07:00-08:00";
    match (row.time_in(from)?, row.time_in(to)?, row.text(span)) {
        (None, None, None) => Ok(None),
        (None, None, Some(text)) => {
            parse_span(text).filter(|it| !it.is_empty()).map(Some).ok_or_else(|| row.wrong(span, fix))
        }
        (Some(from), Some(to), _) if from < to => Ok(Some(from..to)),
        _ => Err(row.error("this row's times make no period", fix)),
    }
}
