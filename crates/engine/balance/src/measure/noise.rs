//! How unsteady the estimates of demand are, so that the balancer does not chase them.

use crate::measure::median::median;
use crate::placement::layout::Layout;

/// The weight of the newest period.
const SMOOTHING: f64 = 0.3;

#[derive(Default)]
pub struct Noise {
    previous: Vec<f64>,
    level: Option<f64>,
}

impl Noise {
    /// Gives the part by which a typical worker's demand changes in a period, once there have been two.
    pub fn observe(&mut self, layout: &Layout, demand: &[f64]) -> Option<f64> {
        let before = layout.totals(&std::mem::replace(&mut self.previous, demand.to_vec()));
        let pairs = layout.totals(demand).into_iter().zip(before).filter(|&(_, before)| before > 0.0);
        let changes: Vec<f64> = pairs.map(|(after, before)| after / before).collect();
        // Medians, since neither a rise that everyone shares nor a hot spot on a few is noise.
        let common = median(changes.clone()).filter(|&common| common > 0.0)?;
        let latest = median(changes.iter().map(|change| (change / common - 1.0).abs()).collect())?;
        self.level = Some(self.level.map_or(latest, |level| level + (latest - level) * SMOOTHING));
        self.level
    }
}
