//! `runs.csv`: which folder stands for which period of which year.

use std::path::{Path, PathBuf};

use tidewarp_import::{InputError, Located, Place, Table};

use super::{amount_in, each_row, name_in, too_late, year_in};
use crate::Warnings;
use crate::series::Year;

/// The hours of a leap year.
const MOST_TIMES: f64 = 8784.0;
const WHOLE_DAYS: [&str; 9] =
    ["all", "total", "daily", "allday", "wholeday", "24h", "24hr", "24hour", "24hours"];
const PARTS_OF_A_DAY: [&str; 8] = ["am", "pm", "morning", "evening", "midday", "md", "peak", "night"];

pub struct RunRow {
    pub place: Place,
    /// As the user wrote it.
    pub name: String,
    pub folder: PathBuf,
    pub year: Year,
    pub period: String,
    pub times_a_year: f64,
}

impl RunRow {
    /// Its year and its period, whatever the case of that.
    pub fn slot(&self) -> (Year, String) {
        (self.year, self.period.to_lowercase())
    }
}

pub fn read(file: &Path, opening_year: Year, warnings: &mut Warnings) -> Result<Vec<RunRow>, InputError> {
    let (mut table, mut rows) = (Table::open(file, &["folder"], None)?, Vec::new());
    let [folder, year, period, times] =
        table.required_columns([&["folder"], &["year"], &["period"], &["times_a_year"]])?;
    each_row(&mut table, warnings, |row| {
        let (name, times_a_year) = (name_in(row, folder)?, amount_in(row, times)?);
        if times_a_year == 0.0 || times_a_year > MOST_TIMES {
            return Err(row.wrong(times, "write how often the simulated period comes in a year, such as 250"));
        }
        rows.push(RunRow {
            place: row.place(),
            name: name.into(),
            folder: file.parent().unwrap_or(file).join(name),
            year: year_in(row, year)?,
            period: name_in(row, period)?.into(),
            times_a_year,
        });
        Ok(())
    })?;
    let is_a_part = |row: &&RunRow| {
        PARTS_OF_A_DAY.contains(&row.slot().1.split([' ', '_', '-']).next().unwrap_or_default())
    };
    let is_whole = |row: &&RunRow| WHOLE_DAYS.contains(&&*row.slot().1.replace([' ', '_', '-'], ""));
    if let Some((whole, part)) = rows.iter().find(is_whole).zip(rows.iter().find(is_a_part)) {
        return Err(whole.place.clone().error(
            format!(
                "the period `{}` may include `{}`, which would then count twice",
                whole.period, part.period
            ),
            "keep the whole day or its parts. If they are of different days, name them so, as in `weekend`",
        ));
    }
    match rows.iter().min_by_key(|row| row.year).filter(|first| first.year > opening_year) {
        Some(first) => Err(too_late(&first.place, "the modelled years", first.year, opening_year)),
        None => Ok(rows),
    }
}
