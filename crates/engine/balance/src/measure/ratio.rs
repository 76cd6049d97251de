//! The ratio of two sums in which the past fades.

#[derive(Clone, Copy, Default)]
pub struct Ratio {
    numerator: f64,
    denominator: f64,
}

impl Ratio {
    pub fn add(&mut self, numerator: f64, denominator: f64) {
        self.numerator += numerator;
        self.denominator += denominator;
    }

    pub fn fade(&mut self, memory: f64) {
        self.numerator *= memory;
        self.denominator *= memory;
    }

    pub fn value(&self) -> Option<f64> {
        self.denominator.is_normal().then(|| self.numerator / self.denominator)
    }
}
