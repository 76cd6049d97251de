//! A figure that is stated for some years.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

pub type Year = i32;

/// Any other is a slip of the hand.
pub const YEARS: RangeInclusive<Year> = 1900..=2200;

#[derive(Clone, Default)]
pub struct Series(pub BTreeMap<Year, f64>);

impl Series {
    pub fn constant(figure: f64) -> Self {
        Self([(*YEARS.start(), figure)].into())
    }

    /// The figure runs straight between two stated years, and stays level after the last. The inputs are refused unless
    /// they begin by the opening year, so none is asked for before the first.
    pub fn in_year(&self, year: Year) -> f64 {
        let (&from, &before) = self.0.range(..=year).next_back().expect("it begins by the opening year");
        let towards =
            |(&to, &after): (&Year, &f64)| (after - before) * f64::from(year - from) / f64::from(to - from);
        before + self.0.range(year + 1..).next().map_or(0.0, towards)
    }

    /// Its first year, if that is after this one.
    pub fn begins_after(&self, year: Year) -> Option<Year> {
        self.0.keys().next().copied().filter(|&first| first > year)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_runs_straight_between_its_years_and_holds_the_last() {
        let series = Series([(2030, 10.0), (2034, 30.0), (2036, 0.0)].into());
        assert_eq!(
            [2030, 2031, 2034, 2035, 2036, 2090].map(|it| series.in_year(it)),
            [10.0, 15.0, 30.0, 15.0, 0.0, 0.0]
        );
        assert_eq!([2029, 2030].map(|it| series.begins_after(it)), [Some(2030), None]);
    }
}
