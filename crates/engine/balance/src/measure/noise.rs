//! How unsteady the estimates are, so that the balancer does not chase them.

use crate::measure::median::median;

/// The weight of the newest period.
const SMOOTHING: f64 = 0.3;

#[derive(Clone, Default)]
pub struct Noise(Option<f64>);

impl Noise {
    /// Takes the times of some workers or machines by the last period's estimates and by this one's, for the same
    /// tiles. Gives the part by which a typical one's time changes in a period.
    pub fn observe(&mut self, before: &[f64], after: &[f64]) -> f64 {
        let pairs = before.iter().zip(after).filter(|&(&before, _)| before > 0.0);
        let changes: Vec<f64> = pairs.map(|(before, after)| after / before).collect();
        // Medians, since neither a rise that everyone shares nor a hot spot on a few is noise.
        let common = median(changes.clone()).filter(|&common| common > 0.0);
        let latest = common
            .and_then(|common| median(changes.iter().map(|change| (change / common - 1.0).abs()).collect()));
        if let Some(latest) = latest {
            self.0 = Some(self.0.map_or(latest, |level| level + (latest - level) * SMOOTHING));
        }
        self.0.unwrap_or(0.0)
    }
}
