//! When, within its period, a table's trips leave.

use serde::{Deserialize, Serialize};
use tidewarp_model::Time;

use crate::demand::Period;

/// The multiples of the golden ratio, in 64 bits, fall evenly over any run of consecutive numbers.
const GOLDEN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// Equal parts of a period, each with the share of all trips that has left by its end, in 64 bits.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Profile(Vec<(Period, u64)>);

impl Profile {
    pub fn even(period: Period) -> Self {
        Self(vec![(period, u64::MAX)])
    }

    /// There is a part for each weight. With no weights, trips leave evenly.
    pub fn new(period: Period, weights: &[f64]) -> Result<Self, &'static str> {
        let weights = if weights.is_empty() { &[1.0] } else { weights };
        let total: f64 = weights.iter().sum();
        if !total.is_normal() || weights.iter().any(|&weight| weight < 0.0) {
            return Err("the weights of a profile must be 0 or more, and not all 0");
        }
        let edge =
            |part: Time| Time::from(period.start) + Time::from(period.length) * part / weights.len() as Time;
        let mut so_far = 0.0;
        let parts = (0..).zip(weights).filter(|(_, weight)| **weight > 0.0).map(|(part, weight)| {
            so_far += weight;
            (Period::new(edge(part)..edge(part + 1)), (so_far / total * u64::MAX as f64) as u64)
        });
        Ok(Self(parts.collect()))
    }

    pub fn parts(&self) -> impl Iterator<Item = Period> {
        self.0.iter().map(|&(part, _)| part)
    }

    pub fn shares(&self) -> impl Iterator<Item = (Period, f64)> {
        self.0.iter().scan(0, |before, &(part, so_far)| {
            Some((part, (so_far - std::mem::replace(before, so_far)) as f64 / u64::MAX as f64))
        })
    }

    /// The part in which a trip leaves. Trips with consecutive numbers, such as a pair's, follow the weights closely.
    pub fn part_of(&self, trip: u64) -> Period {
        let draw = trip.wrapping_mul(GOLDEN_STEP);
        self.0[self.0.partition_point(|&(_, share)| share < draw).min(self.0.len() - 1)].0
    }
}
