//! `costs.csv`: what each project costs to build and to keep.

use std::collections::BTreeMap;
use std::path::Path;

use tidewarp_import::{InputError, Located, Place, Table};

use super::other_columns::{Estimates, may_be_a_total};
use super::{each_row, name_in, year_in};
use crate::Warnings;
use crate::series::Year;

/// In the year after the opening, a project may still pay this share of what it has cost. More is for work that is unfinished.
const LAST_PAYMENTS: f64 = 0.25;

/// A renewal may be paid for so long before the life that it follows has ended.
const RENEWAL_YEARS: Year = 3;

/// What is spent within so many years is taken for one piece of work.
const WORK_YEARS: Year = 3;

const UNKNOWN_FIX: &str = "write the capital, or 0 if there is none. If the project has not been costed, delete all its rows, \
                           and it gets benefits but no ratio";

/// By the project's name.
pub struct Costs(pub BTreeMap<String, Vec<Cost>>);

pub struct Cost {
    pub place: Place,
    pub year: Year,
    pub capital: f64,
    /// Whether that was written, if only as 0.
    states_capital: bool,
    may_be_a_total: bool,
    /// A yearly sum, which holds until a later row gives another. It is negative if the project saves upkeep.
    pub maintenance: Option<f64>,
    pub life_years: Option<f64>,
}

impl Cost {
    /// Of its capital's life, at the start of a year. That begins in its own year or at the opening, whichever is later.
    pub fn years_left(&self, year: Year, opening_year: Year) -> Option<f64> {
        let life = self.life_years.filter(|_| self.capital > 0.0)?;
        Some((life - f64::from(year - self.year.max(opening_year))).max(0.0))
    }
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
        let mut estimates = Estimates::default();
        each_row(&mut table, warnings, |row| {
            if let Some(word) = row.word_for_blank(capital) {
                return Err(row.error(
                    format!("capital is `{word}`, which may mean that it is not known"),
                    UNKNOWN_FIX,
                ));
            }
            let cost = Cost {
                place: row.place(),
                year: year_in(row, year)?,
                capital: row.amount_in(capital)?.unwrap_or(0.0),
                states_capital: row.text(capital).is_some(),
                may_be_a_total: may_be_a_total(row),
                maintenance: row.number_in(maintenance)?,
                life_years: row.amount_in(life)?.filter(|&years| years > 0.0),
            };
            if !cost.states_capital && cost.maintenance.is_none() {
                return Err(row.error("this row has neither capital nor maintenance", UNKNOWN_FIX));
            }
            // It may have been copied from ranking.csv, with the apostrophe that keeps it text.
            let name = name_in(row, project)?;
            let name =
                name.strip_prefix('\'').filter(|rest| tidewarp_import::as_text(rest) == name).unwrap_or(name);
            estimates.add(row, [name, row.required_id(year)?])?;
            projects.entry(name.to_owned()).or_default().push(cost);
            Ok(())
        })?;
        table.check_total_rows(&Vec::from_iter(capital.into_iter().chain(maintenance)))?;
        for (name, costs) in &projects {
            if !costs.iter().any(|it| it.states_capital) {
                return Err(costs[0]
                    .place
                    .clone()
                    .error(format!("no row gives the capital of `{name}`"), UNKNOWN_FIX));
            }
            check_totals(costs)?;
            check_lives(costs)?;
            check_zeros(costs, opening_year)?;
            check_built(name, costs, opening_year)?;
        }
        Ok(Self(projects))
    }
}

fn check_totals(costs: &[Cost]) -> Result<(), InputError> {
    for total in costs.iter().filter(|it| it.may_be_a_total && it.capital > 0.0) {
        let parts = || costs.iter().filter(|it| !it.may_be_a_total);
        let sums: [f64; 3] = [total.year..=total.year, Year::MIN..=total.year, Year::MIN..=Year::MAX]
            .map(|years| parts().filter(|it| years.contains(&it.year)).map(|it| it.capital).sum());
        if sums.iter().any(|sum| (sum / total.capital - 1.0).abs() < 0.005) {
            return Err(total.place.clone().error(
                "this row is called a total, and its capital is the sum of others",
                "delete this total, since rows are added up; or if it is none, call it otherwise",
            ));
        }
    }
    Ok(())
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

/// Benefits are counted from the opening year, so later capital must be a last payment, a repair or a renewal.
fn check_built(name: &str, costs: &[Cost], opening_year: Year) -> Result<(), InputError> {
    let (by_opening, mut later): (Vec<_>, Vec<_>) = costs.iter().partition(|it| it.year <= opening_year);
    later.sort_by_key(|it| it.year);
    let built = by_opening.iter().map(|it| it.capital).sum::<f64>();
    // Somebody else has paid for it.
    if built == 0.0
        && by_opening.iter().any(|it| it.life_years.is_some() || it.maintenance.unwrap_or(0.0) != 0.0)
    {
        return Ok(());
    }
    for rows in later.chunk_by(|one, next| one.year == next.year) {
        let year = rows[0].year;
        let work =
            Vec::from_iter(later.iter().filter(|it| (year + 1 - WORK_YEARS..=year).contains(&it.year)));
        let capital = work.iter().map(|it| it.capital).sum::<f64>();
        let when = match work.iter().find(|it| it.capital > 0.0 && it.year < year) {
            Some(first) => format!("from {} to {year}", first.year),
            None => format!("in {year}"),
        };
        let most = if year == opening_year + 1 { LAST_PAYMENTS * built } else { built };
        let is_renewal =
            by_opening.iter().any(|it| it.years_left(year + RENEWAL_YEARS, opening_year) == Some(0.0));
        if by_opening.is_empty() || capital > most && !is_renewal {
            return Err(rows[0].place.clone().error(
                format!(
                    "`{name}` would have benefits from {opening_year}, before it is built: it has spent {built} by then, \
                     and spends {capital} {when}"
                ),
                "appraise it apart, with its own opening_year. If this renews earlier capital, give that its life_years",
            ));
        }
    }
    Ok(())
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
