//! What a sample cannot tell of a project's effect. `journal/what-a-sample-cannot-tell.md` has the trials.

use tidewarp_traffic::Sample;

use crate::interval::mean;
use crate::margins::{Margins, later_half};
use crate::verdict::{Case, Seed};

/// For a verdict on clones, in vehicle-hours. `of_sample` are the margins that the effect would have on the sample itself.
pub fn of_clones(seeds: usize, of_sample: Margins) -> f64 {
    // Each seed has one population that the sample may have come from. The real one is another of those, and not their mean.
    // And they all share the chance of who was sampled.
    of_sample.seeds * ((seeds as f64 + 1.0).sqrt() - 1.0) + of_sample.sample
}

/// For an estimate on a sample, in vehicle-hours.
pub fn of_queues(seeds: &[Seed], expansion: f64) -> f64 {
    let doubt = |case: &Case| {
        mean(
            later_half(&case.iterations).iter().map(|it| it.loading.total(Sample::DOUBT).unwrap_or(0) as f64),
        )
    };
    // That of the queues which the project leaves alone cancels.
    let changed = mean(seeds.iter().map(|seed| doubt(&seed.base) - doubt(&seed.project))).abs();
    Sample::of(1.0 / expansion).map_or(0.0, |sample| sample.margin_hours(changed))
}
