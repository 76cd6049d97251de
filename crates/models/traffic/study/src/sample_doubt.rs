//! What a sample cannot tell of a project's effect. `journal/what-a-sample-cannot-tell.md` has the trials.

use tidewarp_traffic::Sample;

use crate::interval::mean;
use crate::margins::later_half;
use crate::verdict::{Case, Seed};

/// In vehicle-hours, on top of `of_seeds`, which is Student's margin for the mean of the seeds, and of the `hidden` waits at signals.
pub fn margin(seeds: &[Seed], [of_seeds, hidden]: [f64; 2], expansion: f64, has_clones: bool) -> f64 {
    if has_clones {
        // Each seed has one population that the sample may have come from. The real one is another of those, and not their mean.
        return of_seeds * ((seeds.len() as f64 + 1.0).sqrt() - 1.0);
    }
    let doubt = |case: &Case| {
        mean(
            later_half(&case.iterations).iter().map(|it| it.loading.total(Sample::DOUBT).unwrap_or(0) as f64),
        )
    };
    // That of the queues which the project leaves alone cancels.
    let changed = mean(seeds.iter().map(|seed| doubt(&seed.base) - doubt(&seed.project))).abs();
    // Those who leave together after a red are in both.
    Sample::of(1.0 / expansion).map_or(0.0, |sample| (sample.margin_hours(changed) - hidden).max(0.0))
}
