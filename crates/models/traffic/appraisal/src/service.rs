//! The years in which a project is there to be used, by the lives of its capital.

use crate::inputs::Cost;
use crate::series::Year;

/// Capital with no life lasts for good. Under this share of that with one, it is taken for design or fees, which carry no traffic.
const LEAST_LASTING_SHARE: f64 = 0.5;
/// Under this share of the first capital, one with a life of its own is a fitting or a repair, and does not keep the road open.
const LEAST_RENEWING_SHARE: f64 = 0.25;

pub struct Service<'a> {
    pub costs: &'a [Cost],
    pub opening_year: Year,
}

impl Service<'_> {
    /// The share of this year in which enough of its capital is still within its life.
    pub fn in_year(&self, year: Year) -> f64 {
        let first = self.spent(self.opening_year, true);
        if self.spent(year, false) >= LEAST_LASTING_SHARE * first {
            return 1.0;
        }
        let ends = self.lives(year).map(|(left, _)| left.min(1.0));
        ends.filter(|&end| self.lasting(year, end) >= LEAST_RENEWING_SHARE * first).fold(0.0, f64::max)
    }

    /// Whether under half of the capital with a life that it opened with is still within that, or has been renewed.
    pub fn is_worn_in(&self, year: Year) -> bool {
        let renewals = self.spent(year, false) - self.spent(self.opening_year, false);
        2.0 * (self.lasting(year, 1.0) + renewals) < self.spent(self.opening_year, true)
    }

    fn spent(&self, by: Year, has_life: bool) -> f64 {
        let own = self.costs.iter().filter(|it| it.year <= by && it.life_years.is_some() == has_life);
        own.map(|it| it.capital).sum()
    }

    /// The years that each capital has left at the start of this one, with its sum.
    fn lives(&self, year: Year) -> impl Iterator<Item = (f64, f64)> {
        let built = self.costs.iter().filter(move |it| it.year <= year);
        built.filter_map(move |it| Some((it.years_left(year, self.opening_year)?, it.capital)))
    }

    /// The capital whose life covers this share of a year.
    fn lasting(&self, year: Year, share: f64) -> f64 {
        self.lives(year).filter(|&(left, _)| left >= share).map(|(_, capital)| capital).sum()
    }
}
