//! The totals of a run that has rules.

use super::Class;

/// Time and distance count trips that are unfinished at the end, as far as they got.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ClassTotals {
    pub trips_finished: u64,
    pub travel_ms: u64,
    pub distance_m: u64,
    /// In hundredths of the tolls' unit.
    pub toll_cents: u64,
}

impl ClassTotals {
    pub const REVENUE: &str = "toll_cents";
    pub const BANS_BROKEN: &str = "bans_broken";
    const FIELDS: [&str; 4] = ["trips_finished", "travel_ms", "distance_m", Self::REVENUE];

    /// Those over all classes, and then each class's own.
    pub(crate) fn names(classes: &[Class]) -> impl Iterator<Item = String> {
        let own = classes.iter().flat_map(Self::names_of);
        [Self::REVENUE, Self::BANS_BROKEN].map(String::from).into_iter().chain(own)
    }

    fn names_of(class: &Class) -> [String; 4] {
        Self::FIELDS.map(|field| format!("{}.{field}", class.name))
    }

    /// Each with its place among the names.
    pub(crate) fn amounts(self, class: usize, bans_broken: u64) -> impl Iterator<Item = (usize, u64)> {
        let own = [self.trips_finished, self.travel_ms, self.distance_m, self.toll_cents];
        (0..).zip([self.toll_cents, bans_broken]).chain((2 + own.len() * class..).zip(own))
    }

    /// From a run's totals by name. `None` if the run had no rules.
    pub fn read(class: &Class, total: impl Fn(&str) -> Option<u64>) -> Option<Self> {
        let [trips, travel_ms, distance_m, toll_cents] = Self::names_of(class).map(|name| total(&name));
        Some(Self {
            trips_finished: trips?,
            travel_ms: travel_ms?,
            distance_m: distance_m?,
            toll_cents: toll_cents?,
        })
    }
}
