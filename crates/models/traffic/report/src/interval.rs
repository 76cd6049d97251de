//! The mean of a figure over several seeds, and how far the true mean may lie from it.

use distrs::StudentsT;
use serde::{Deserialize, Serialize};

/// That of a total.
pub const CONFIDENCE: f64 = 0.95;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    pub mean: f64,
    pub low: f64,
    pub high: f64,
}

/// Student's intervals, for a fixed number of seeds: two at least.
pub struct Confidence {
    /// The margin, in standard deviations of one seed's figure.
    deviations: f64,
    least_variance: f64,
}

impl Confidence {
    pub fn new(level: f64, seeds: usize) -> Self {
        let deviations = StudentsT::ppf(0.5 + level / 2.0, seeds as f64 - 1.0) / (seeds as f64).sqrt();
        Self { deviations, least_variance: 0.0 }
    }

    /// Higher than for a total, since among thousands of places many would pass a lower one by chance.
    pub fn for_places(seeds: usize) -> Self {
        Self::new(0.99, seeds)
    }

    pub fn for_links(seeds: usize) -> Self {
        Self::for_places(seeds).for_whole_numbers()
    }

    /// Small whole numbers are often the same under every seed, which is no proof that they are exact. So they
    /// are allowed at least the variance of rounding.
    fn for_whole_numbers(self) -> Self {
        Self { least_variance: 1.0 / 12.0, ..self }
    }

    pub fn interval(&self, figures: impl ExactSizeIterator<Item = f64> + Clone) -> Interval {
        let (count, mean) = (figures.len() as f64, mean(figures.clone()));
        let variance = figures.map(|figure| (figure - mean).powi(2)).sum::<f64>() / (count - 1.0);
        let margin = self.deviations * variance.max(self.least_variance).sqrt();
        Interval { mean, low: mean - margin, high: mean + margin }
    }
}

impl Interval {
    /// On its wider side.
    pub fn margin(&self) -> f64 {
        (self.high - self.mean).max(self.mean - self.low)
    }

    pub fn excludes_zero(&self) -> bool {
        self.low > 0.0 || self.high < 0.0
    }
}

pub fn mean(figures: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = figures.len() as f64;
    figures.sum::<f64>() / count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_matches_the_printed_tables() {
        // The deviation is 1.581, and t is 2.776 for 95% and four degrees of freedom.
        let interval = Confidence::new(0.95, 5).interval([1.0, 2.0, 3.0, 4.0, 5.0].into_iter());
        assert!(
            (interval.mean, interval.excludes_zero()) == (3.0, true)
                && (interval.margin() - 1.963).abs() < 0.001
        );
        assert!(!Confidence::new(0.99, 5).interval([1.0, 2.0, 3.0, 4.0, 5.0].into_iter()).excludes_zero());
        assert!(!Confidence::new(0.95, 2).interval([0.0, 0.0].into_iter()).excludes_zero());
        assert!(!Confidence::new(0.99, 3).for_whole_numbers().interval([1.0; 3].into_iter()).excludes_zero());
    }
}
