//! How well a loading matches counts.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tidewarp::Time;

use super::{Count, Counts, Flow, by_road_and_hour};
use crate::interval::mean;

/// The usual standard is that 85% of counts have a GEH under this.
pub const GOOD_GEH: f64 = 5.0;

/// All its figures are taken on vehicles an hour.
#[derive(Serialize, Deserialize)]
pub struct Fit {
    pub counts: usize,
    /// `None` if none [is hourly](Flow::is_hourly).
    pub share_of_good_geh: Option<f64>,
    /// With the weights of those that are fitted.
    pub rms_geh: f64,
    /// The root of the mean squared error, over the mean count. `None` if every count is zero.
    pub rmse: Option<f64>,
    /// The square of their correlation. `None` if either does not vary.
    pub r2: Option<f64>,
}

impl Fit {
    /// `modelled` has a figure for each count. Counts across whole screenlines are judged only if there are no others.
    pub fn of(counts: &Counts, modelled: &[f64], is_meant: fn(&Count) -> bool) -> Self {
        let all = by_road_and_hour(counts.flows(modelled).iter().filter(|flow| is_meant(&flow.count)));
        let (of_lines, of_roads): (Vec<_>, Vec<_>) =
            all.iter().partition(|flow| flow.count.link_id.is_empty());
        Self::of_flows(if of_roads.is_empty() { &of_lines } else { &of_roads })
    }

    /// They are those of [`by_road_and_hour`].
    pub fn of_flows(flows: &[&Flow]) -> Self {
        let over_rates =
            |figure: &dyn Fn([f64; 2]) -> f64| mean(flows.iter().map(|flow| figure(flow.hourly())));
        let (modelled, counted) = (over_rates(&|[own, _]| own), over_rates(&|[_, real]| real));
        let together = over_rates(&|[own, real]| (real - counted) * (own - modelled));
        let apart = over_rates(&|[_, real]| (real - counted).powi(2))
            * over_rates(&|[own, _]| (own - modelled).powi(2));
        let weights =
            || flows.iter().map(|flow| if flow.count.is_held_out { 1.0 } else { flow.count.weight });
        let squares = weights().zip(flows).map(|(weight, flow)| weight * flow.geh().powi(2));
        let finite = |figure: f64| Some(figure).filter(|it| it.is_finite());
        Self {
            counts: flows.len(),
            share_of_good_geh: share(flows.iter().filter_map(|flow| flow.has_good_geh())),
            rms_geh: (mean(squares) / mean(weights())).sqrt(),
            rmse: finite(over_rates(&|[own, real]| (own - real).powi(2)).sqrt() / counted),
            r2: finite(together * together / apart),
        }
    }

    pub fn in_words(&self) -> String {
        let (counts, rmse) =
            (self.counts, self.rmse.map_or("none".into(), |rmse| format!("{:.1}%", 100.0 * rmse)));
        match self.share_of_good_geh {
            Some(share) => {
                format!("{:3.0}% of {counts} counts have a GEH under 5, and %RMSE is {rmse}", 100.0 * share)
            }
            None => format!("{counts} counts are too long for a GEH to judge, and %RMSE is {rmse}"),
        }
    }
}

pub fn share(outcomes: impl Iterator<Item = bool>) -> Option<f64> {
    let (good, all) =
        outcomes.fold((0_u32, 0_u32), |(good, all), is_good| (good + u32::from(is_good), all + 1));
    (all > 0).then(|| f64::from(good) / f64::from(all))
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
