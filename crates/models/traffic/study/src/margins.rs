//! How far a project's true saving may lie from the one that was found. `docs/evidence/verdicts.md` tests these rules.

use serde::{Deserialize, Serialize};
use tidewarp_assign::Iteration;

use crate::interval::{CONFIDENCE, Confidence, Interval, mean};

/// An effect often moves as much in each doubling of the iterations as in the last. It is taken to do so up to here.
const LONG_RUN: f64 = 320.0;
/// In so many iterations drivers are still finding a project, which says nothing of its drift.
const FIRST_SWINGS: usize = 4;
/// An effect has settled if the margin for its drift is under this share of it.
const SETTLED_SHARE: f64 = 0.05;
/// A sample errs by chance, in which vehicles it holds; and by bias, in how they queue.
const SAMPLE_DEVIATIONS: f64 = 2.5;
const SAMPLE_BIAS: f64 = 0.02;
const ROUNDING_SHARE: f64 = 0.01;

/// In vehicle-hours. The interval reaches as far as their sum on each side of the mean.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Margins {
    /// Student's, from the spread between the seeds.
    pub seeds: f64,
    /// How far further iterations might still move the effect.
    pub drift: f64,
    /// How far the whole population's effect might be from a sample's.
    pub sample: f64,
    /// How far it moves if drivers at forks slightly misjudge the queues there.
    #[serde(default)]
    pub edge: f64,
    /// For the model's whole vehicles, places and milliseconds, which are the same under every seed.
    #[serde(default)]
    pub rounding: f64,
    /// For what the trips of a region do to others beyond it.
    #[serde(default)]
    pub border: f64,
}

impl Margins {
    pub fn sum(self) -> f64 {
        self.seeds + self.drift + self.sample + self.edge + self.rounding + self.border
    }

    pub fn around(self, mean: f64) -> Interval {
        Interval { mean, low: mean - self.sum(), high: mean + self.sum() }
    }
}

/// The vehicle-hours of one iteration with the project, against the same one without.
#[derive(Clone, Copy)]
pub struct Difference {
    saved: f64,
    /// How much more drivers could still save by switching.
    unclaimed: f64,
}

impl Difference {
    pub fn by_iteration(base: &[Iteration], project: &[Iteration], expansion: f64) -> Vec<Self> {
        let between = |(base, project): (&Iteration, &Iteration)| Self {
            saved: expansion * (base.vehicle_hours() - project.vehicle_hours()),
            unclaimed: expansion * (project.excess_hours() - base.excess_hours()),
        };
        base.iter().zip(project).map(between).collect()
    }

    pub fn distance_to(self, other: Self) -> f64 {
        (self.saved - other.saved).abs() + (self.unclaimed - other.unclaimed).abs()
    }
}

/// A project's saving, as far as it has been iterated.
pub struct Estimate {
    /// Over the later half of the iterations.
    saving: Interval,
    /// How much that has changed since there were half as many.
    drift: Interval,
    /// The same for the doubling before. An effect that is turning round hardly changes for a while.
    earlier_drift: Option<Interval>,
    /// Drivers are so slow to take up a small gain that the drift can show only a part of it.
    unclaimed: Interval,
    iterations: usize,
}

impl Estimate {
    pub fn of(seeds: &[Vec<Difference>]) -> Self {
        let (confidence, iterations) = (Confidence::new(CONFIDENCE, seeds.len()), seeds[0].len());
        let averaged = |seed: &[Difference], figure: fn(&Difference) -> f64| match seed {
            [] => 0.0,
            _ => mean(later_half(seed).iter().map(figure)),
        };
        let saved = |seed: &[Difference]| averaged(seed, |difference| difference.saved);
        let unclaimed = |seed: &[Difference]| averaged(seed, |difference| difference.unclaimed);
        let drift_until = |count: usize| {
            confidence.interval(seeds.iter().map(|seed| saved(&seed[..count]) - saved(&seed[..count / 2])))
        };
        Self {
            saving: confidence.interval(seeds.iter().map(|seed| saved(seed))),
            drift: drift_until(iterations),
            earlier_drift: (iterations / 4 >= FIRST_SWINGS).then(|| drift_until(iterations / 2)),
            unclaimed: confidence.interval(seeds.iter().map(|seed| unclaimed(seed))),
            iterations,
        }
    }

    pub fn mean(&self) -> f64 {
        self.saving.mean
    }

    /// `trip_hours` is the time of the mean trip, and `expansion` the real vehicles that each stands for.
    pub fn margins(&self, expansion: f64, trip_hours: f64) -> Margins {
        // The effect is a sum over sampled trips, and chance decides their number as it does any count.
        let (effect, grain) = (self.mean().abs(), (expansion - 1.0) * trip_hours);
        let deviation = ((effect + grain) * grain).sqrt();
        let sample = SAMPLE_DEVIATIONS * deviation + SAMPLE_BIAS * (expansion - 1.0).sqrt() * effect;
        Margins {
            seeds: self.saving.margin(),
            drift: self.drift_margin(),
            sample,
            edge: 0.0,
            border: 0.0,
            rounding: ROUNDING_SHARE * effect,
        }
    }

    /// Whether more iterations would do little for the interval.
    pub fn has_settled(&self) -> bool {
        self.drift_margin() <= self.saving.margin().max(SETTLED_SHARE * self.mean().abs())
    }

    /// Whether it has not settled, and noise does not explain that.
    pub fn is_moving(&self) -> bool {
        !self.has_settled() && (self.drift.excludes_zero() || self.unclaimed.excludes_zero())
    }

    fn drift_margin(&self) -> f64 {
        let doublings = (LONG_RUN / self.iterations as f64).log2().max(1.0);
        // What may be noise does not go on from one doubling to the next.
        let beyond_noise = |drift: Interval| drift.mean.abs() - drift.margin() / 2.0;
        let in_a_doubling = beyond_noise(self.drift).max(self.earlier_drift.map_or(0.0, beyond_noise) / 2.0);
        (doublings * in_a_doubling).max(self.drift.mean.abs()).max(self.unclaimed.mean.abs())
    }
}

/// The iterations that are averaged.
pub fn later_half<T>(iterations: &[T]) -> &[T] {
    &iterations[iterations.len() / 2..]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three seeds that agree closely, as they do when all start from one study.
    fn estimate(iterations: usize, saving: impl Fn(f64) -> f64) -> Estimate {
        let at =
            |number: usize, luck: f64| Difference { saved: saving(number as f64) + luck, unclaimed: 0.0 };
        let under = |luck: f64| Vec::from_iter((1..=iterations).map(|number| at(number, luck)));
        Estimate::of(&[-1.0, 0.0, 1.0].map(under))
    }

    #[test]
    fn the_interval_of_a_creeping_effect_covers_a_long_run() {
        let creeping = |number: f64| 1000.0 - 30.0 * number.log2();
        let long = estimate(300, creeping).mean();
        for iterations in [1, 2, 20, 40, 80] {
            let short = estimate(iterations, creeping);
            let Interval { low, high, .. } = short.margins(1.0, 0.5).around(short.mean());
            assert!((low..=high).contains(&long) && short.is_moving(), "{iterations}: {low} to {high}");
        }
    }

    #[test]
    fn an_effect_that_is_turning_round_has_not_settled() {
        let turning = |number: f64| 1000.0 + 100.0 * (number / 21.0).log2().abs();
        let short = estimate(40, turning);
        let Interval { low, high, .. } = short.margins(1.0, 0.5).around(short.mean());
        assert!(!short.has_settled() && (low..=high).contains(&estimate(80, turning).mean()));
    }

    #[test]
    fn a_steady_effect_of_all_the_trips_has_only_students_margin() {
        let steady = estimate(20, |number| if number < 3.0 { 0.0 } else { 100.0 });
        let Margins { seeds, drift, sample, .. } = steady.margins(1.0, 0.5);
        assert!(steady.has_settled() && (seeds - 2.484).abs() < 0.001 && drift + sample == 0.0);
    }
}
