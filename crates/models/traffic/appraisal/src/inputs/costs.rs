//! `costs.csv`: what each project costs to build and to keep.

use std::collections::BTreeMap;
use std::path::Path;

use tidewarp_import::{InputError, Located, Place, Table};

use super::{each_row, name_in, year_in};
use crate::Warnings;
use crate::series::Year;

/// By the project's name.
pub struct Costs(pub BTreeMap<String, Vec<Cost>>);

pub struct Cost {
    pub place: Place,
    pub year: Year,
    pub capital: f64,
    /// A yearly sum, which holds until a later row gives another. It is negative if the project saves upkeep.
    pub maintenance: Option<f64>,
    pub life_years: Option<f64>,
}

impl Costs {
    pub fn read(file: &Path, opening_year: Year, warnings: &mut Warnings) -> Result<Self, InputError> {
        let (mut table, mut projects) =
            (Table::open(file, &["project"], None)?, BTreeMap::<_, Vec<_>>::new());
        let [project, year, capital, maintenance, life] = table.required_columns([
            &["project"],
            &["year"],
            &["capital"],
            &["maintenance"],
            &["life_years"],
        ])?;
        each_row(&mut table, warnings, |row| {
            let cost = Cost {
                place: row.place(),
                year: year_in(row, year)?,
                capital: row.amount_in(capital)?.unwrap_or(0.0),
                maintenance: row.number_in(maintenance)?,
                life_years: row.amount_in(life)?.filter(|&years| years > 0.0),
            };
            // It may have been copied from ranking.csv, with the apostrophe that keeps it text.
            let name = name_in(row, project)?;
            let name =
                name.strip_prefix('\'').filter(|rest| tidewarp_import::as_text(rest) == name).unwrap_or(name);
            projects.entry(name.to_owned()).or_default().push(cost);
            Ok(())
        })?;
        table.check_total_rows(&Vec::from_iter(capital.into_iter().chain(maintenance)))?;
        for costs in projects.values() {
            check_lives(costs)?;
            check_zeros(costs, opening_year)?;
        }
        Ok(Self(projects))
    }
}

/// A life counts only beside its capital.
fn check_lives(costs: &[Cost]) -> Result<(), InputError> {
    let stray = costs.iter().find(|it| it.capital == 0.0 && it.life_years.is_some());
    match stray.zip(costs.iter().find(|it| it.capital > 0.0 && it.life_years.is_none())) {
        Some((stray, bare)) => Err(stray.place.clone().error(
            format!("this row has life_years but no capital, and the capital of {} has no life", bare.year),
            "give each life in the row of its capital, and leave this one empty",
        )),
        None => Ok(()),
    }
}

/// A 0 ends the maintenance, but people also write it where a row is about something else.
fn check_zeros(costs: &[Cost], opening_year: Year) -> Result<(), InputError> {
    let stated = || costs.iter().filter(|it| it.maintenance.is_some());
    let yearly =
        |year: Year| stated().filter(|it| it.year == year).filter_map(|it| it.maintenance).sum::<f64>();
    for zero in stated().filter(|it| it.maintenance == Some(0.0) && yearly(it.year) == 0.0) {
        let since = stated().map(|it| it.year).filter(|&year| year < zero.year).max();
        let Some(since) = since.filter(|&year| yearly(year) != 0.0) else { continue };
        let is_replaced =
            stated().any(|it| (zero.year + 1..=opening_year).contains(&it.year) && yearly(it.year) != 0.0);
        let is_meant =
            zero.year > opening_year && stated().any(|it| it.year == zero.year && it.capital == 0.0);
        if !is_replaced && !is_meant {
            return Err(zero.place.clone().error(
                format!("cannot tell whether this 0 is meant to end the maintenance that is given for {since}"),
                "leave the cell empty to keep it. To end it, give the 0 after the opening year, in a row with no capital",
            ));
        }
    }
    Ok(())
}
