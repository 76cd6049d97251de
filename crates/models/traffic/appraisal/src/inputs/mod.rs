//! The office's own files.

mod costs;
mod crashes;
mod other_columns;
mod runs;
mod settings;
mod severities;
mod values;

use std::path::Path;

use anyhow::{Result, bail, ensure};
pub use costs::{Cost, Costs};
pub use crashes::Crashes;
pub use runs::RunRow;
pub use settings::{Collector, Rules, Settings};
use tidewarp_import::{Column, InputError, Located, Table};
use tidewarp_report::measures::Rates;
pub use values::Values;

use crate::Warnings;
use crate::series::{YEARS, Year};

/// In a table of classes or of types of road, this stands for each one that has no rows of its own.
const ALL: &str = "all";
const ALL_GREENHOUSE_GASES: [&str; 6] = ["co2e", "co2_e", "co2eq", "co2_eq", "co2_equivalent", "ghg"];
const GREENHOUSE_GASES: [&str; 3] = ["co2", "ch4", "n2o"];

pub struct Inputs {
    pub settings: Settings,
    pub runs: Vec<RunRow>,
    pub values: Values,
    pub costs: Costs,
    pub crashes: Option<Crashes>,
    pub rates: Option<Rates>,
}

#[derive(Clone, Copy)]
pub struct Distance {
    pub name: &'static str,
    pub metres: f64,
}

impl Inputs {
    pub fn read(file: &Path, warnings: &mut Warnings) -> Result<Self> {
        let settings = Settings::read(file)?;
        if settings.lacks_later_rates() {
            warnings.add(
                "One discount rate serves all years, though TAG's falls in steps. Give them under [later_discount_rates]."
                    .into(),
            );
        }
        let files = &settings.files;
        let crashes =
            files.crashes.as_ref().map(|it| Crashes::read(it, files.link_types.as_deref(), warnings));
        Ok(Self {
            runs: runs::read(&files.runs, settings.opening_year, warnings)?,
            values: Values::read(&files.values, settings.opening_year, warnings)?,
            costs: Costs::read(&files.costs, settings.opening_year, warnings)?,
            crashes: crashes.transpose()?,
            rates: files.rates.as_ref().map(|it| priced_rates(it, &settings, warnings)).transpose()?,
            settings,
        })
    }
}

fn priced_rates(file: &Path, settings: &Settings, warnings: &mut Warnings) -> Result<Rates> {
    let (rates, name) = (Rates::read(file)?, file.display());
    for priced in settings.prices.keys() {
        ensure!(
            rates.pollutants.contains(priced),
            "{name} has no rates for `{priced}`, which has a price, but only for {}; give each the same name in both",
            listing(&rates.pollutants)
        );
    }
    let priced = |names: &[&str]| settings.prices.keys().find(|it| names.contains(&it.as_str()));
    if let Some((all, part)) = priced(&ALL_GREENHOUSE_GASES).zip(priced(&GREENHOUSE_GASES)) {
        bail!(
            "`{all}` includes `{part}`, and both have a price, so that would count twice; take one of the prices out"
        );
    }
    for pollutant in rates.pollutants.iter().filter(|&it| !settings.prices.contains_key(it)) {
        warnings.add(format!(
            "`{pollutant}` of {name} is not counted, since [price_per_tonne] has no price for it."
        ));
    }
    rates.unused.iter().for_each(|unused| warnings.add(format!("Not used: {unused}.")));
    Ok(rates)
}

pub fn listing(names: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    Vec::from_iter(names.into_iter().map(|name| format!("`{name}`"))).join(", ")
}

/// Calls `read` at each row. There must be one, and the columns that are not read are listed.
fn each_row(
    table: &mut Table,
    warnings: &mut Warnings,
    mut read: impl FnMut(&Table) -> Result<(), InputError>,
) -> Result<(), InputError> {
    let mut has_rows = false;
    table.each_row(|row| {
        has_rows = true;
        other_columns::refuse_a_total(row)?;
        read(row)
    })?;
    table.refuse_unheeded_words()?;
    table.refuse_a_multiple_in_title("write the figures in full, and take the word out of the title")?;
    table.remainder().into_iter().for_each(|unused| warnings.add(format!("Not used: {unused}.")));
    has_rows
        .then_some(())
        .ok_or_else(|| table.heading_place().error("it has no rows", "add them under the heading"))
}

/// The one column that is headed by a stem and then `mile`, `miles` or `km`.
fn by_distance(table: &mut Table, stem: &str) -> Result<(Column, Distance), InputError> {
    let [mile, miles, km] = ["mile", "miles", "km"].map(|unit| format!("{stem}_{unit}"));
    match (table.column(&[&mile, &miles]), table.column(&[&km])) {
        (column @ Some(_), None) => Ok((column, Distance { name: "miles", metres: 1609.344 })),
        (None, column @ Some(_)) => Ok((column, Distance { name: "km", metres: 1000.0 })),
        _ => Err(table.heading_place().error(
            format!("it needs one column that is headed {mile}, {miles} or {km}"),
            "give exactly one, in the unit of your figures",
        )),
    }
}

fn name_in(row: &Table, column: Column) -> Result<&str, InputError> {
    row.required_id(column)?;
    row.text(column).ok_or_else(|| row.empty(column))
}

fn amount_in(row: &Table, column: Column) -> Result<f64, InputError> {
    row.amount_in(column)?.ok_or_else(|| row.empty(column))
}

fn year_in(row: &Table, column: Column) -> Result<Year, InputError> {
    let year = row.required_id(column)?.parse().ok().filter(|year| YEARS.contains(year));
    year.ok_or_else(|| row.wrong(column, "write one year, such as 2030"))
}

/// For a figure that is first stated for a year after the opening.
fn too_late(place: &impl Located, what: &str, first: Year, opening_year: Year) -> InputError {
    place.error(
        format!("{what} begin in {first}, and the opening year is {opening_year}"),
        format!("add {opening_year} or an earlier year, since nothing is carried backwards"),
    )
}
