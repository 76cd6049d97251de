//! Columns that are not read, but whose values show that the rows must not be added up.

use std::collections::BTreeSet;

use super::columns::Says;
use super::overlaps::names_a_sum;
use crate::formats::modes::{Meaning, Modes, may_name_riders};
use crate::formats::table::{Table, is_total, parse_span, parse_time_of_day};
use crate::problem::{Errors, Result};

/// So many different values are enough to tell what a column holds.
const MOST_VALUES: usize = 12;
const CASES: [&str; 3] = ["year", "scenario", "alternative"];

pub struct OtherColumns(Vec<(usize, BTreeSet<String>)>);

impl OtherColumns {
    pub fn of(table: &Table) -> Self {
        Self(table.unread_columns().map(|at| (at, BTreeSet::new())).collect())
    }

    pub fn look_at(&mut self, row: &Table) {
        for (at, values) in &mut self.0 {
            let is_new =
                |&text: &&str| (values.len() < MOST_VALUES || is_total(text)) && !values.contains(text);
            values.extend(row.text(Some(*at)).filter(is_new).map(String::from));
        }
    }

    /// `has_twins` says whether some rows are told apart by nothing that was read.
    pub fn check(self, table: &Table, says: &Says, has_twins: bool, modes: &Modes) -> Result<()> {
        let is_time = |text: &String| {
            ["am", "pm"].contains(&text.to_lowercase().as_str())
                || (text.len() > 5 && parse_span(text).is_some())
                || (text.contains(':') && parse_time_of_day(text).is_some())
        };
        let mut errors = Errors::default();
        for (at, values) in self.0.into_iter().filter(|(_, values)| values.len() > 1) {
            let (heading, meanings) =
                (table.heading(Some(at)), Vec::from_iter(values.iter().map(|it| modes.of_travel(it))));
            let is_duration = ["travel", "duration"].iter().any(|part| heading.contains(part));
            let has_cars = meanings
                .iter()
                .flatten()
                .any(|it| matches!(it, Meaning::Cars | Meaning::LoneDrivers | Meaning::MotorTraffic));
            let has_others = meanings
                .iter()
                .flatten()
                .any(|it| matches!(it, Meaning::NoTraffic | Meaning::Buses | Meaning::Trucks))
                || values
                    .iter()
                    .any(|it| modes.meaning(it).is_some() && !modes.defines(it) && may_name_riders(it));
            let (what, fix) = if !says.when && !is_duration && values.iter().any(is_time) {
                ("times", "head it time_period or depart, or delete it")
            } else if !says.class && has_cars && has_others && values.iter().any(|value| value.len() > 1) {
                ("modes", "head it mode, or delete it")
            } else if CASES.contains(&heading)
                || heading.split('_').any(|word| CASES.contains(&word) && (has_twins || word != "year"))
            {
                ("cases", "keep the rows of one")
            } else if has_twins && values.iter().any(|value| names_a_sum(value)) {
                ("parts, and for their total", "delete the rows of totals")
            } else {
                continue;
            };
            let problem = format!("by the column `{}`, the rows are for different {what}", table.label(at));
            errors.push(table.heading_place().error(problem, fix));
        }
        errors.finish()
    }
}
