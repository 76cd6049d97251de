//! Medians, which a burst does not move.

use std::collections::VecDeque;

pub fn median(mut values: Vec<f64>) -> Option<f64> {
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// The latest few samples of something.
#[derive(Clone, Default)]
pub struct Recent(VecDeque<f64>);

impl Recent {
    pub fn add(&mut self, sample: f64, most_samples: usize) {
        self.0.push_front(sample);
        self.0.truncate(most_samples);
    }

    /// `None` until there are three samples, since one burst must not count.
    pub fn median(&self) -> Option<f64> {
        median(self.0.iter().copied().collect()).filter(|_| self.0.len() >= 3)
    }
}
