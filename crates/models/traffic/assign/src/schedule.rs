//! How far each iteration moves, and how a network that locks up is eased out of it. Both follow from the
//! iterations before. `journal/forecast.md`, `journal/switching-rule.md` and `journal/sparing-choice.md` have the trials.

use std::ops::Range;

use crate::iteration::Iteration;
use crate::switching::{Rule, WHOLE_STEP};

/// Steps so large lock a network up, unless a forecast refuses the switches that no longer pay.
const FIRST_STEP: u32 = 5 * WHOLE_STEP;
pub const GREATEST_STEP: u32 = 20 * WHOLE_STEP;
/// Noise in the gap cuts the step, and with a smaller one a study would seem to settle only because it had all but stopped.
const LEAST_STEP: u32 = WHOLE_STEP;
/// A comparison begins with this, unless over that share of the trips would then want to switch.
const HOTTEST_STEP: u32 = 100 * WHOLE_STEP;
const MOST_SWITCHING: f64 = 0.8;
/// So that a way which has become free is found in the end.
const LEAST_EXPLORING: u64 = WHOLE_STEP as u64 / 32;
/// A gap that grows by more than this factor shows an overshoot, and not just noise.
const OVERSHOOT: f64 = 1.02;
/// A gap in this range that two steps leave at such a share of itself is kept up by their own noise, unless the trips are too few to tell.
const LEVEL_GAPS: Range<f64> = 0.01..0.03;
const LEVEL_SHARE: f64 = 0.8;
const LEAST_TELLING_TRIPS: u64 = 100_000;

/// The storage of the links, in percent of the truth, on the way out of gridlock. The last few places matter most, since a
/// fast road has no others to spare at capacity.
const STORAGE_PERCENTS: [u32; 8] = [800, 300, 170, 130, 112, 105, 102, TRUE_STORAGE];
/// The greatest step at each of the first of those, and ever after.
const EASED_STEPS: [u32; 3] = [GREATEST_STEP, 10 * WHOLE_STEP, 6 * WHOLE_STEP];
pub const MOST_STORAGE: u32 = STORAGE_PERCENTS[0];
pub const TRUE_STORAGE: u32 = 100;
/// Many first loadings lock up, and replanning alone cures most of them.
const LOCKED_ITERATIONS: usize = 4;
/// So many forced releases show that a district is locked up, however little of a large network that is.
pub const LOCKED_DISTRICT: u64 = 10_000;
/// Storage is taken away once the gap is under this, or has had so many iterations to get there.
const SETTLED_GAP: f64 = 0.05;
const MOST_ITERATIONS_AT_A_LEVEL: usize = 8;
/// The gap rises in the first loading at the true storage, and the trips near jams can bring it down again for a third of the cost.
const LEAST_ROUND_JAMS: usize = 2;

/// What keeps an iteration from making things worse.
#[derive(Clone, Copy)]
pub struct Damping {
    pub step: u32,
    pub storage_percent: u32,
    /// Whether a loading that locks a district up is driven again at once, with the most storage. To replan it would cost more than
    /// three other replannings, and teach little.
    pub eases_if_locked: bool,
    /// Whether only the trips near jams are to be driven.
    pub keeps_to_jams: bool,
}

impl Damping {
    /// That which an iteration had.
    pub fn of(iteration: &Iteration) -> Self {
        let was_eased = iteration.locked.is_some();
        Self {
            step: iteration.step,
            storage_percent: if was_eased { TRUE_STORAGE } else { iteration.storage_percent },
            eases_if_locked: was_eased,
            keeps_to_jams: iteration.jams.is_some() || !iteration.drove_all(),
        }
    }
}

/// For an iteration that is to have this storage.
pub fn step(rule: Rule, earlier: &[Iteration], storage_percent: u32) -> u32 {
    let step = match (rule, earlier) {
        (Rule::Msa, _) => return WHOLE_STEP / (earlier.len() as u32 + 2),
        (Rule::Saving, [.., before, last]) if last.gap < before.gap / 2.0 => last.step * 2,
        (Rule::Saving, [.., before, last]) if !is_comparable(before, last) => last.step,
        (Rule::Saving, [.., first, _, last]) if is_level(first, last) => last.step / 2,
        (Rule::Saving, [.., before, last]) if last.gap < before.gap => last.step * 21 / 20,
        (Rule::Saving, [.., before, last]) if last.gap > before.gap * OVERSHOOT => last.step / 2,
        (Rule::Saving, [.., last]) => last.step,
        (Rule::Saving, []) => FIRST_STEP,
    };
    let was_eased = earlier.iter().any(Iteration::has_extra_storage);
    let levels_down =
        STORAGE_PERCENTS.iter().filter(|&&percent| was_eased && percent > storage_percent).count();
    step.clamp(LEAST_STEP, EASED_STEPS[levels_down.min(EASED_STEPS.len() - 1)])
}

fn is_comparable(before: &Iteration, last: &Iteration) -> bool {
    last.storage_percent >= before.storage_percent && last.drove_all() == before.drove_all()
}

fn is_level(first: &Iteration, last: &Iteration) -> bool {
    last.trips >= LEAST_TELLING_TRIPS
        && last.step >= first.step.max(FIRST_STEP)
        && first.is_of_the_real_network()
        && LEVEL_GAPS.contains(&last.gap)
        && last.gap > LEVEL_SHARE * first.gap
}

/// For a case of a comparison that has had so many iterations. Small savings are taken up at once, which a study's steps would
/// need hundreds of iterations for, and the noise of that then dies down. `journal/annealing.md` has the trials.
pub fn annealing_step(done: usize, last: &Iteration) -> u32 {
    let by_gap = if last.is_locked_up() {
        LEAST_STEP
    } else {
        (MOST_SWITCHING / last.gap * f64::from(WHOLE_STEP)) as u32
    };
    (HOTTEST_STEP / (1 + 2 * done as u32)).min(by_gap).max(LEAST_STEP)
}

/// The share of the trips that search with no delay to avoid. It is the larger, the more of the gap lay beyond the delays.
pub fn exploring(earlier: &[Iteration], began_on_fastest: bool) -> u32 {
    let Some(last) = earlier.last() else { return if began_on_fastest { 0 } else { WHOLE_STEP } };
    let [unforeseen_ms, own_ms, best_ms] =
        ["unforeseen_ms", "own_ms", "best_ms"].map(|name| last.replanning.total(name).unwrap_or(0));
    let by_gap = unforeseen_ms * u64::from(WHOLE_STEP) / (own_ms - best_ms).max(1);
    by_gap.clamp(LEAST_EXPLORING, WHOLE_STEP.into()) as u32
}

/// In gridlock every route is slow, so travel times no longer show a way out. Longer links let the queues stand
/// without blocking each other, and they shrink back while the routes adapt. This is tried once.
pub fn storage_percent(earlier: &[Iteration]) -> u32 {
    let Some(last) = earlier.last() else { return TRUE_STORAGE };
    let at_this_level =
        earlier.iter().rev().take_while(|iteration| iteration.storage_percent == last.storage_percent);
    if last.storage_percent == TRUE_STORAGE {
        let was_tried = at_this_level.clone().count() < earlier.len();
        let is_stuck =
            at_this_level.take_while(|iteration| iteration.is_locked_up()).count() >= LOCKED_ITERATIONS;
        return if is_stuck && !was_tried { MOST_STORAGE } else { TRUE_STORAGE };
    }
    let goes_down = has_settled(last) || at_this_level.count() >= MOST_ITERATIONS_AT_A_LEVEL;
    let lower = STORAGE_PERCENTS.into_iter().find(|&percent| percent < last.storage_percent);
    lower.filter(|_| goes_down).unwrap_or(last.storage_percent)
}

/// Whether a large study's next iteration, which has this storage, needs only the trips near its jams. They are looked for as it first
/// gives storage up, and all trips come back once those few have settled at the true storage.
pub fn keeps_to_jams(earlier: &[Iteration], storage_percent: u32) -> bool {
    let Some(last) = earlier.last() else { return false };
    if last.drove_all() {
        return last.storage_percent == MOST_STORAGE && storage_percent == STORAGE_PERCENTS[1];
    }
    let at_true_storage = earlier.iter().rev().take_while(|it| !it.has_extra_storage()).count();
    at_true_storage < if has_settled(last) { LEAST_ROUND_JAMS } else { MOST_ITERATIONS_AT_A_LEVEL }
}

/// How many levels of storage lie below an iteration's.
pub fn levels_left(iteration: &Iteration) -> usize {
    STORAGE_PERCENTS.iter().filter(|&&percent| percent < iteration.storage_percent).count()
}

fn has_settled(iteration: &Iteration) -> bool {
    iteration.gap < SETTLED_GAP && !iteration.is_locked_up()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// The iterations of a study that have these gaps and forced releases, and of which the first has this storage.
    fn follow(trips: u64, first_storage: u32, outcomes: &[(f64, u64)]) -> Vec<Iteration> {
        let (mut earlier, run) =
            (Vec::<Iteration>::new(), json!({"id": "", "digest": "", "totals": {"turns": 0}}));
        for (gap, forced) in outcomes {
            let storage = if earlier.is_empty() { first_storage } else { storage_percent(&earlier) };
            let iteration = json!({
                "plans": run, "loading": run, "replanning": run, "trips": trips, "unfinished": 0, "traversals": 50 * trips,
                "forced_releases": forced, "travel_ms": 1, "expected_ms": 1, "gap": gap / 100.0, "storage_percent": storage,
                "step": step(Rule::Saving, &earlier, storage), "switched": 0,
                "trips_near_jams": keeps_to_jams(&earlier, storage).then_some(trips / 5),
            });
            earlier.push(serde_json::from_value(iteration).unwrap());
        }
        earlier
    }

    fn steps(iterations: &[Iteration]) -> Vec<u32> {
        iterations.iter().map(|it| it.step / WHOLE_STEP).collect()
    }

    #[test]
    fn a_large_study_is_eased_once_with_few_trips_and_its_step_stays_small() {
        let gaps = [9.0, 2.0, 1.0, 1.2, 1.4, 1.6, 1.8, 2.0, 6.0, 2.0, 3.0, 1.0];
        let all = follow(40_000_000, MOST_STORAGE, &gaps.map(|gap| (gap, 33_000)));
        let storage = Vec::from_iter(all.iter().map(|it| it.storage_percent));
        assert_eq!(storage, [800, 800, 300, 170, 130, 112, 105, 102, 100, 100, 100, 100]);
        assert_eq!(Vec::from_iter((0..all.len()).filter(|&at| all[at].drove_all())), [0, 1, 10, 11]);
        assert_eq!(steps(&all), [5, 5, 10, 6, 6, 6, 6, 6, 6, 6, 6, 6]);
    }

    #[test]
    fn jams_that_never_settle_do_not_keep_the_other_trips_out_for_good() {
        let all = follow(40_000_000, MOST_STORAGE, &[(9.0, 0); 70]);
        assert!(!all[63].drove_all() && all[64..].iter().all(Iteration::is_of_the_real_network));
    }

    #[test]
    fn a_level_gap_halves_the_step_unless_trips_are_few() {
        let outcomes = [37.0, 15.0, 4.0, 1.4, 1.3, 1.25, 1.2, 1.15, 1.1, 1.05].map(|gap| (gap, 0));
        assert_eq!(steps(&follow(180_000, TRUE_STORAGE, &outcomes)), [5, 5, 10, 20, 20, 20, 10, 10, 11, 5]);
        assert_eq!(steps(&follow(2000, TRUE_STORAGE, &outcomes))[3..], [20; 7]);
    }
}
