//! How well a loading matches counts.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tidewarp::Time;

use super::{Count, Counts};
use crate::interval::mean;

/// The usual standard is that 85% of counts have a GEH under this.
pub const GOOD_GEH: f64 = 5.0;

#[derive(Serialize, Deserialize)]
pub struct Fit {
    pub counts: usize,
    pub share_of_good_geh: f64,
    /// With the weights of those that are fitted.
    pub rms_geh: f64,
    /// The root of the mean squared error, over the mean count. `None` if every count is zero.
    pub rmse: Option<f64>,
    /// The square of their correlation. `None` if either does not vary.
    pub r2: Option<f64>,
}

impl Fit {
    /// `modelled` has a figure for each count.
    pub fn of(counts: &Counts, modelled: &[f64], is_meant: fn(&Count) -> bool) -> Self {
        let pairs = counts.all.iter().zip(modelled.iter().copied()).filter(|(count, _)| is_meant(count));
        Self::of_pairs(&Vec::from_iter(pairs))
    }

    pub fn of_pairs(pairs: &[(&Count, f64)]) -> Self {
        let mean = |figure: &dyn Fn(&Count, f64) -> f64| {
            mean(pairs.iter().map(|&(count, modelled)| figure(count, modelled)))
        };
        let (counted, modelled) = (mean(&|count, _| count.vehicles), mean(&|_, modelled| modelled));
        let together = mean(&|count, own| (count.vehicles - counted) * (own - modelled));
        let apart =
            mean(&|count, _| (count.vehicles - counted).powi(2)) * mean(&|_, own| (own - modelled).powi(2));
        let weight = |count: &Count| if count.is_held_out { 1.0 } else { count.weight };
        Self {
            counts: pairs.len(),
            share_of_good_geh: mean(&|count, own| f64::from(count.geh(own) < GOOD_GEH)),
            rms_geh: (mean(&|count, own| weight(count) * count.geh(own).powi(2))
                / mean(&|count, _| weight(count)))
            .sqrt(),
            rmse: Some(mean(&|count, own| (own - count.vehicles).powi(2)).sqrt() / counted)
                .filter(|it| it.is_finite()),
            r2: Some(together * together / apart).filter(|it| it.is_finite()),
        }
    }

    pub fn in_words(&self) -> String {
        let rmse = self.rmse.map_or("none".into(), |rmse| format!("{:.1}%", 100.0 * rmse));
        format!(
            "{:3.0}% of {} counts have a GEH under 5, and %RMSE is {rmse}",
            100.0 * self.share_of_good_geh,
            self.counts
        )
    }
}

/// The rows of `link_stats` that counts need: by link, the end of each bin and its vehicles.
pub struct Volumes<'a>(&'a Counts, HashMap<u32, Vec<(Time, u64)>>);

impl<'a> Volumes<'a> {
    pub fn new(counts: &'a Counts) -> Self {
        Self(
            counts,
            counts.all.iter().flat_map(|count| &count.links).map(|&link| (link, Vec::new())).collect(),
        )
    }

    pub fn add(&mut self, row: &[u64]) {
        let &[end, _, link, volume, ..] = row else { unreachable!() };
        self.1.entry(link as u32).and_modify(|bins| bins.push((end, volume)));
    }

    /// Real vehicles of all classes.
    pub fn by_count(&self) -> Vec<f64> {
        let of = |count: &Count| {
            let volumes =
                count.links.iter().flat_map(|link| &self.1[link]).filter(|(end, _)| count.covers(end - 1));
            self.0.expansion * volumes.map(|(_, volume)| volume).sum::<u64>() as f64
        };
        self.0.all.iter().map(of).collect()
    }
}
