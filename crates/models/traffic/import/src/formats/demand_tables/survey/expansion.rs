//! How many real trips each figure of a sampled table stands for.

use crate::formats::table::{Column, Table};
use crate::problem::Result;
use crate::reading::{Entry, Role};

pub struct Expansion {
    /// The share of the real trips that were drawn.
    rate: Column,
    /// One that the user has stated beside a volume, which it multiplies.
    weight: Column,
    /// Something else multiplies the rows too, and may already make up for the rate.
    has_a_rival: bool,
    is_a_sample: bool,
    /// Over the rows: their trips, and those times their copies.
    sums: [f64; 2],
}

impl Expansion {
    /// `volume` is the column of weights, if that is read as the volume.
    pub fn new(columns: &[Entry], rate: Column, volume: Column, is_multiplied: bool) -> Self {
        let weight = columns.iter().position(|it| it.role == Role::Key("weight".into()));
        Self {
            rate,
            weight: weight.filter(|_| volume.is_none()),
            has_a_rival: is_multiplied || volume.is_some(),
            is_a_sample: false,
            sums: [0.0; 2],
        }
    }

    pub fn is_given(&self) -> bool {
        self.rate.is_some()
    }

    pub fn of(&mut self, row: &Table) -> Result<f64> {
        let figure = |column: Column| match column {
            Some(_) => row.amount_in(column)?.ok_or_else(|| row.empty(column)),
            None => Ok(1.0),
        };
        let rate = figure(self.rate)?;
        if rate == 0.0 || rate > 1.0 {
            let fix = "write the share of the trips that were drawn, such as 0.25, or state the column as \"ignored\" in demand.toml";
            return Err(row.wrong(self.rate, fix));
        }
        self.is_a_sample |= rate < 1.0;
        Ok(figure(self.weight)? / rate)
    }

    /// A row that stands for so many trips, in copies of so many each.
    pub fn count(&mut self, trips: f64, copies: f64) {
        self.sums = [self.sums[0] + trips, self.sums[1] + trips * copies];
    }

    /// The mean over the trips, and not over the rows, since that is what the variance of a count grows by.
    pub fn copies(&self) -> f64 {
        self.sums[1] / self.sums[0].max(f64::MIN_POSITIVE)
    }

    pub fn doubt(&self, columns: &mut [Entry]) {
        let Some(entry) = self.rate.map(|at| &mut columns[at]) else { return };
        if self.is_a_sample && self.has_a_rival && !entry.is_stated {
            entry.role = Role::Ignored;
            entry.doubt = Some(format!(
                "cannot tell whether the volumes, weights or scale already make up for `{}`. If not, its role is \"sample_rate\"",
                entry.name
            ));
        }
    }
}
