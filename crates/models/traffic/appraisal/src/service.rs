//! The years in which a project is there to be used, by the lives of its capital.

use crate::inputs::Cost;
use crate::series::Year;

/// Capital with no life lasts for good. Under this share of that with one, it is taken for design or fees, which carry no traffic.
const LEAST_LASTING_SHARE: f64 = 0.5;

pub struct Service<'a> {
    pub costs: &'a [Cost],
    pub opening_year: Year,
}

impl Service<'_> {
    /// The share of this year in which any of its capital is still within its life.
    pub fn in_year(&self, year: Year) -> f64 {
        let spent = |by: Year, has_life: bool| {
            let own = self.costs.iter().filter(|it| it.year <= by && it.life_years.is_some() == has_life);
            own.map(|it| it.capital).sum::<f64>()
        };
        if spent(year, false) >= LEAST_LASTING_SHARE * spent(self.opening_year, true) {
            return 1.0;
        }
        let built = self.costs.iter().filter(|it| it.year <= year);
        built.filter_map(|it| it.years_left(year, self.opening_year)).fold(0.0, f64::max).min(1.0)
    }
}
