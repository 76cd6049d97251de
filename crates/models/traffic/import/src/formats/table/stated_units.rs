//! Figures in the unit that their column's heading states, such as `Penalty (min)` or `Trips (000s)`.

use clap::ValueEnum;

use super::{Column, Table};
use crate::problem::{Located, Result};
use crate::units::{LengthUnit, SpeedUnit};

#[derive(Clone, Copy, PartialEq)]
pub struct Price {
    pub amount: f64,
    pub is_in_cents: bool,
}

fn words(unit: &str) -> impl Iterator<Item = &str> {
    unit.split(|c: char| c.is_whitespace() || "/'’".contains(c)).map(|word| word.trim_matches([',', '.']))
}

/// What a 1 stands for.
pub fn multiple(unit: &str) -> f64 {
    let of = |word: &str| match word.trim_start_matches(['x', '×']).trim_end_matches('s') {
        "thousand" | "000" | "1000" | "1,000" => 1e3,
        "million" => 1e6,
        _ => 1.0,
    };
    words(unit.split('/').next().unwrap_or(unit)).map(of).product()
}

/// Of `min` or `15 minutes`.
fn seconds(unit: &str) -> Option<f64> {
    let (count, name) = unit.split_at(unit.find(char::is_alphabetic)?);
    let each = match words(name).next()? {
        "ms" => 0.001,
        "s" | "sec" | "secs" | "second" | "seconds" => 1.0,
        "min" | "mins" | "minute" | "minutes" => 60.0,
        "h" | "hr" | "hrs" | "hour" | "hours" => 3600.0,
        _ => return None,
    };
    Some(each * count.trim_matches([' ', '-']).parse().unwrap_or(1.0)).filter(|&seconds| seconds > 0.0)
}

impl Table {
    /// `veh/h/lane` has `h` and `lane`.
    fn divisors(&self, column: Column) -> impl Iterator<Item = &str> {
        let unit = self.unit(column).map_or("", |unit| if unit.starts_with("vph") { "/h" } else { unit });
        unit.split('/')
            .flat_map(|part| part.split("per "))
            .flat_map(|part| part.split(" an "))
            .skip(1)
            .map(str::trim)
    }

    /// The hours that each of a column's figures is for, if it is a rate.
    pub fn hours_of_rate(&self, column: Column) -> Option<f64> {
        self.divisors(column).find_map(seconds).map(|seconds| seconds / 3600.0)
    }

    pub fn hourly_in(&self, column: Column) -> Result<Option<f64>> {
        Ok(self.amount_in(column)?.map(|amount| amount / self.hours_of_rate(column).unwrap_or(1.0)))
    }

    /// What a column's durations must be multiplied by, to be in units of so many seconds.
    pub fn factor_to(&self, unit_s: f64, column: Column) -> f64 {
        self.unit(column).and_then(seconds).map_or(1.0, |seconds| seconds / unit_s)
    }

    /// Its speeds stand in for those of another table, which has this unit.
    pub fn with_speeds_in(self, unit: SpeedUnit) -> Self {
        Self { speed_unit: Some(unit), ..self }
    }

    /// A speed of 0 is none.
    pub fn speed_in(&self, column: Column) -> Result<Option<f64>> {
        let stated = self.unit(column).and_then(|unit| SpeedUnit::from_str(unit, true).ok());
        let ratio = |(own, wanted): (SpeedUnit, SpeedUnit)| own.metres_a_second() / wanted.metres_a_second();
        let factor = stated.zip(self.speed_unit).map_or(1.0, ratio);
        Ok(self.amount_in(column)?.filter(|&speed| speed > 0.0).map(|speed| speed * factor))
    }

    /// An amount, perhaps with the sign of a currency.
    pub fn price_in(&self, column: Column) -> Result<Option<Price>> {
        let plain =
            |text| if super::says_something(text) { text.trim_matches(['$', '€', '£', ' ']) } else { "0" };
        let Some(amount) = self.not_negative(column, self.parse(column, self.text(column).map(plain))?)?
        else {
            return Ok(None);
        };
        if amount > 0.0 && self.divisors(column).any(|unit| LengthUnit::from_str(unit, true).is_ok()) {
            let problem = format!("{} is a price by distance", self.heading(column));
            return Err(
                self.error(problem, "multiply it by the length, and take the unit out of the heading")
            );
        }
        let is_cent = |word| ["c", "¢", "ct", "cent", "cents", "p", "pence"].contains(&word);
        Ok(Some(Price {
            amount,
            is_in_cents: self.unit(column).is_some_and(|unit| words(unit).any(is_cent)),
        }))
    }
}
