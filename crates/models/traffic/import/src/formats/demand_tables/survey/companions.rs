//! What ActivitySim writes beside its trips, and not among them: each household's `sample_rate`, and the persons on each tour.

use std::path::{Path, PathBuf};

use rustc_hash::FxHashMap;

use crate::formats::demand_tables::departures::Departures;
use crate::formats::table::{Column, Table};
use crate::notes::{Notes, file_name};
use crate::problem::{Located, Place, Result};
use crate::reading::{lists, names};

#[derive(Default)]
pub struct Companions {
    /// Whether the list is ActivitySim's.
    pub exist: bool,
    rates: Option<Lookup>,
    parties: Option<Lookup>,
    /// The list's own column of those, if it has one.
    party: Column,
}

/// A figure of another table, by an id that the trips have too.
struct Lookup {
    path: PathBuf,
    key: Column,
    figures: FxHashMap<Box<str>, f64>,
}

impl Companions {
    /// `is_multiplied` says whether a scale, a weight or a volume may already make up for a sample.
    pub fn beside(path: &Path, table: &mut Table, is_multiplied: bool, notes: &mut Notes) -> Result<Self> {
        let has = |table: &Table, name: &str| table.headings().any(|heading| heading == name);
        if !["trip_id", "tour_id", "trip_mode"].iter().all(|name| has(table, name)) {
            return Ok(Self::default());
        }
        let (name, mut own) = (file_name(path), Self { exist: true, ..Self::default() });
        if !names("sample_rate").iter().any(|name| has(table, name)) && has(table, "household_id") {
            let is_a_share = |rate| rate <= 1.0;
            own.rates =
                Lookup::read(path, "households", &["household_id"], "sample_rate", is_a_share, table, notes)?;
            // ActivitySim rounds the rate of a tiny sample to 0. Beside other rates, that leaves a household out.
            own.rates.take_if(|rates| rates.figures.values().all(|&rate| rate == 0.0));
            let zeros = own
                .rates
                .iter_mut()
                .flat_map(|rates| rates.figures.values_mut())
                .filter(|rate| **rate == 0.0);
            zeros.for_each(|rate| *rate = f64::INFINITY);
            match &own.rates {
                Some(rates) if is_multiplied && rates.figures.values().any(|&rate| rate < 1.0) => {
                    return Err(Place::whole(&rates.path).error(
                        format!("its sample_rate multiplies the trips of {name}, and so does a scale or a weight"),
                        "leave that out; or to keep it instead, state `household_id` as \"ignored\" in demand.toml",
                    ));
                }
                Some(rates) => notes.reading.lines.push(format!(
                    "in {}, `sample_rate` as the share that was drawn of each household's trips",
                    file_name(&rates.path)
                )),
                None if is_multiplied => {}
                None => notes.guess(format!(
                    "{name} is taken to have every household's trips, since no table of households beside it gives a sample_rate"
                )),
            }
        }
        own.party = table.column(&["tour_participants"]);
        if own.party.is_none() && !table.headings().any(|heading| lists("party", heading)) {
            let is_a_party = |persons| persons >= 1.0;
            own.parties = Lookup::read(
                path,
                "tours",
                &["tour_id"],
                "number_of_participants",
                is_a_party,
                table,
                notes,
            )?;
            if own.parties.is_none() {
                notes.guess(format!(
                    "each row of {name} is taken for one person, since no table of tours beside it gives a number_of_participants"
                ));
            }
        }
        let source =
            own.parties.as_ref().map(|it| format!("{}, `number_of_participants`", file_name(&it.path)));
        let source = source.or(own.party.map(|_| format!("{name}, `tour_participants`")));
        notes
            .reading
            .lines
            .extend(source.map(|it| format!("in {it} as the persons that a shared ride's row stands for")));
        Ok(own)
    }

    pub fn rate(&self, row: &Table) -> Result<f64> {
        self.rates.as_ref().map_or(Ok(1.0), |rates| rates.of(row))
    }

    pub fn has_rates(&self) -> bool {
        self.rates.is_some()
    }

    pub fn has_parties(&self) -> bool {
        self.parties.is_some() || self.party.is_some()
    }

    /// A joint tour has one row for each trip of its whole party.
    pub fn party(&self, row: &Table) -> Result<f64> {
        match &self.parties {
            Some(parties) => parties.of(row),
            None => Ok(row.amount_in(self.party)?.unwrap_or(1.0).max(1.0)),
        }
    }
}

/// The file that has `kind` in its name where that of the trips has `trips`, if there is one.
pub fn beside(trips: &Path, kind: &str) -> Option<PathBuf> {
    let name = file_name(trips);
    let (start, end) = name.rsplit_once("trips")?;
    Some(trips.with_file_name(format!("{start}{kind}{end}"))).filter(|path| path.is_file())
}

/// The latest `end` of the tours, if it is needed. They cover the whole day even where the trips are only some of it.
pub fn last_period(trips: &Path, departures: &Departures) -> Result<Option<f64>> {
    let Some(path) = beside(trips, "tours").filter(|_| departures.lack_a_unit()) else { return Ok(None) };
    let mut table = Table::open(&path, &["tour_id"], Some(crate::formats::table::DecimalMark::Point))?;
    let (Some(end), mut last) = (table.column(&["end"]), None::<f64>) else { return Ok(None) };
    table.each_row(|row| {
        last = row.glimpse(end).into_iter().chain(last).reduce(f64::max);
        Ok(())
    })?;
    Ok(last)
}

impl Lookup {
    /// From the table of this kind, if there is one with this column.
    fn read(
        trips_path: &Path,
        kind: &str,
        key: &'static [&'static str],
        heading: &str,
        is_sound: fn(f64) -> bool,
        trips: &mut Table,
        notes: &mut Notes,
    ) -> Result<Option<Self>> {
        let Some(path) = beside(trips_path, kind) else { return Ok(None) };
        let mut table = Table::open(&path, key, Some(crate::formats::table::DecimalMark::Point))?;
        let Some(column) = table.column(&[heading]) else { return Ok(None) };
        let ([id], mut figures) = (table.required_columns([key])?, FxHashMap::default());
        table.each_row(|row| {
            let figure = row.amount_in(Some(column))?.filter(|&figure| is_sound(figure));
            let figure =
                figure.ok_or_else(|| row.wrong(Some(column), "give the file as ActivitySim wrote it"))?;
            match figures.insert(row.required_id(id)?.into(), figure) {
                Some(other) if other != figure => Err(row.error(
                    format!("another row gives this {} the {heading} {other}", key[0]),
                    "keep one of them",
                )),
                _ => Ok(()),
            }
        })?;
        notes.mark_read(&path);
        Ok(Some(Self { path, key: trips.column(key), figures }))
    }

    fn of(&self, row: &Table) -> Result<f64> {
        let id = row.required_id(self.key)?;
        self.figures.get(id).copied().ok_or_else(|| {
            let problem = format!("{} has no {} `{id}`", file_name(&self.path), row.heading(self.key));
            row.error(problem, "put the tables of one run of ActivitySim together")
        })
    }
}
