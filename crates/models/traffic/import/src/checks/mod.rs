//! Checks of an import against itself.
//!
//! Files that parse can still be in other units than they seem. Each check compares one part of them with
//! another, or with what roads are like. Where the evidence is clear it repairs them, with a note. Otherwise
//! it raises a doubt, which stops the import unless the user accepts it by name.

pub mod capacity;
pub mod load;
pub mod map;
pub mod readings;
pub mod routes;
pub mod speed;

use clap::ValueEnum;
use rayon::prelude::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Check {
    /// Lengths agree with the coordinates
    Lengths,
    /// Speeds are those of roads
    Speeds,
    /// Capacities are those of roads
    Capacities,
    /// The roads can carry the demand
    Demand,
    /// At most 2% of the trips have no route
    Routes,
}

/// Numbers in rising order. Checks go by their quantiles, since every real network has some absurd links.
pub struct Sample(Vec<f64>);

impl Sample {
    /// Of those values that are finite and above zero, if there are any.
    pub fn of(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values: Vec<f64> =
            values.into_iter().filter(|value| value.is_normal() && *value > 0.0).collect();
        values.par_sort_unstable_by(f64::total_cmp);
        (!values.is_empty()).then_some(Self(values))
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn quantile(&self, share: f64) -> f64 {
        self.0[((self.len() as f64 * share) as usize).min(self.len() - 1)]
    }

    pub fn median(&self) -> f64 {
        self.quantile(0.5)
    }

    /// The ratio of the largest value to the smallest, once this share is dropped at each end.
    pub fn spread(&self, dropped: f64) -> f64 {
        self.quantile(1.0 - dropped) / self.quantile(dropped)
    }

    pub fn share(&self, test: impl Fn(f64) -> bool) -> f64 {
        self.0.iter().filter(|&&value| test(value)).count() as f64 / self.len() as f64
    }
}
