//! How far each iteration moves, and how a network that locks up is eased out of it. Both follow from the
//! iterations before. `journal/forecast.md` and `journal/switching-rule.md` have the trials behind the figures.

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

/// The storage of the links, in percent of the truth, on the way out of gridlock.
const STORAGE_PERCENTS: [u32; 8] = [800, 400, 250, 180, 145, 125, 110, TRUE_STORAGE];
pub const TRUE_STORAGE: u32 = 100;
/// Many first loadings lock up, and replanning alone cures most of them.
const LOCKED_ITERATIONS: usize = 4;
/// Storage is taken away once the gap is under this, or has had so many iterations to get there.
const SETTLED_GAP: f64 = 0.05;
const MOST_ITERATIONS_AT_A_LEVEL: usize = 8;

/// What keeps an iteration from making things worse.
#[derive(Clone, Copy)]
pub struct Damping {
    pub step: u32,
    pub(crate) storage_percent: u32,
}

pub fn step(rule: Rule, earlier: &[Iteration]) -> u32 {
    let step = match (rule, earlier) {
        (Rule::Msa, _) => return WHOLE_STEP / (earlier.len() as u32 + 2),
        (Rule::Saving, [.., before, last]) if last.gap < before.gap / 2.0 => last.step * 2,
        (Rule::Saving, [.., before, last]) if last.gap < before.gap => last.step * 21 / 20,
        (Rule::Saving, [.., before, last]) if last.gap > before.gap * OVERSHOOT => last.step / 2,
        (Rule::Saving, [.., last]) => last.step,
        (Rule::Saving, []) => FIRST_STEP,
    };
    step.clamp(LEAST_STEP, GREATEST_STEP)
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
pub fn exploring(earlier: &[Iteration]) -> u32 {
    let Some(last) = earlier.last() else { return WHOLE_STEP };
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
        return if is_stuck && !was_tried { STORAGE_PERCENTS[0] } else { TRUE_STORAGE };
    }
    let has_settled = last.gap < SETTLED_GAP && !last.is_locked_up();
    let goes_down = has_settled || at_this_level.count() >= MOST_ITERATIONS_AT_A_LEVEL;
    let lower = STORAGE_PERCENTS.into_iter().find(|&percent| percent < last.storage_percent);
    lower.filter(|_| goes_down).unwrap_or(last.storage_percent)
}
