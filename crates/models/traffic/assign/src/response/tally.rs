//! What a response finds of one class's trips.

use std::ops::{AddAssign, Mul};

use bytemuck::{Pod, Zeroable, cast};
use tidewarp_model::ColumnKind::{U32, U64};
use tidewarp_model::{EarlierRun, LpId, Table};

use crate::iteration::FinishedRun;

/// Only the difference between two cases' `worth`, `new` and `half` means anything. Tolls count as time, and all costs but `cost_ms`
/// are the router's.
#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Tally {
    /// Those that were driven, and what they took.
    pub trips: i64,
    pub cost_ms: i64,
    /// What the trips that only this case has are worth to their travellers, less the same of those that it lacks.
    pub worth_ms: i64,
    /// The tolls and the distance that those travellers reckon with.
    pub worth_tolls_ms: i64,
    pub worth_m: i64,
    /// The surplus of the trips that the study lacks.
    pub new_ms: i64,
    /// The surplus of elastic demand by the rule of a half.
    pub half_ms: i64,
    /// How many more trips the costs call for, in thousandths.
    pub lacking: i64,
}

impl Tally {
    pub(super) const FIELDS: [&str; 8] =
        ["trips", "cost_ms", "worth_ms", "worth_tolls_ms", "worth_m", "new_ms", "half_ms", "lacking"];

    /// By class, over the whole of a run. A base has a set for each project, but only its first has `trips` and `cost_ms`.
    pub fn of_run(run: &FinishedRun, project: usize, classes: usize) -> Vec<Self> {
        let total = |class, field| run.totals.get(&name(project, class, field)).copied().unwrap_or(0);
        (0..classes).map(|class| Self::of_words(Self::FIELDS.map(|field| total(class, field)))).collect()
    }

    /// Visits each origin's first set, summed over the runs whose sums went on.
    pub fn each_sum(run: &EarlierRun, mut visit: impl FnMut(LpId, usize, Self)) {
        run.read(&Self::table(), EarlierRun::ALL_ROWS, |row| {
            visit(
                row[1] as LpId,
                row[2] as usize,
                Self::of_words(std::array::from_fn(|field| row[3 + field])),
            );
        });
    }

    pub(super) fn table() -> Table {
        Table::new("sums", &[&[("class", U32)][..], &Self::FIELDS.map(|field| (field, U64))].concat())
    }

    /// Of a run's totals, in order.
    pub(super) fn names(projects: usize, classes: usize) -> impl Iterator<Item = String> {
        (0..projects * classes)
            .flat_map(move |at| Self::FIELDS.map(|field| name(at / classes, at % classes, field)))
    }

    /// Totals wrap, so they can be signed.
    pub(super) fn words(self) -> [u64; Self::FIELDS.len()] {
        cast(self)
    }

    pub(super) fn of_words(words: [u64; Self::FIELDS.len()]) -> Self {
        cast(words)
    }
}

fn name(project: usize, class: usize, field: &str) -> String {
    format!("{project}.{class}.{field}")
}

impl AddAssign for Tally {
    fn add_assign(&mut self, more: Self) {
        let [own, more] = [*self, more].map(Self::words);
        *self = Self::of_words(std::array::from_fn(|field| own[field].wrapping_add(more[field])));
    }
}

impl Mul<i64> for Tally {
    type Output = Self;

    fn mul(self, factor: i64) -> Self {
        Self::of_words(self.words().map(|word| word.wrapping_mul(factor as u64)))
    }
}
