//! How far each iteration moves, and how a network that locks up is eased out of it. Both follow from the
//! iterations before. `journal/switching-rule.md` has the trials behind the figures.

use crate::equilibrium::Iteration;
use crate::switching::{Rule, WHOLE_STEP};

const FIRST_STEP: u32 = WHOLE_STEP * 35 / 100;
const LEAST_STEP: u32 = WHOLE_STEP / 32;
const GREATEST_STEP: u32 = WHOLE_STEP * 3 / 2;
/// Once a full link has blocked a fork. It is far faster when empty, so a bold step sends back many more than it can take.
const GREATEST_HELD_STEP: u32 = FIRST_STEP;
/// Of two searches side by side. Noise in either's gap cuts the step, and with a smaller one both would seem to settle
/// only because they had all but stopped.
const LEAST_JOINT_STEP: u32 = WHOLE_STEP / 4;
/// That floor is lifted for this many iterations after one that locked up, and for good once a fork was blocked.
const WARY_ITERATIONS: usize = 10;
/// A gap that grows by more than this factor shows an overshoot, and not just noise.
const OVERSHOOT: f64 = 1.02;
const LARGE_OVERSHOOT: f64 = 1.1;
/// A gap has levelled off if so many iterations leave it over this share of the least before them.
const LEVEL_ITERATIONS: usize = 4;
const LEVEL_SHARE: f64 = 0.9;
/// A sample settles once that has happened after so many iterations, and while its gap is under this.
const SETTLING_AFTER: usize = 10;
const SETTLING_GAP: f64 = 0.04;
/// Its step is then this over the number of iterations.
const SETTLING_STEPS: u32 = 36 * WHOLE_STEP;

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
    /// See [`settling_step`].
    pub(crate) settles: bool,
}

/// Whether drivers are charged with the queues that they cause at forks. Once that was needed it stays, or the queues
/// would creep back.
pub fn frees_the_held(earlier: &[Iteration]) -> bool {
    earlier.iter().any(Iteration::has_stalled)
}

pub fn step(rule: Rule, earlier: &[Iteration]) -> u32 {
    let counts_held = frees_the_held(earlier);
    let gap = |iteration: &Iteration| iteration.gap + if counts_held { iteration.held() } else { 0.0 };
    let step = match (rule, earlier) {
        (Rule::Msa, _) => WHOLE_STEP / (earlier.len() as u32 + 2),
        (Rule::Saving, [.., before, last]) if gap(last) < gap(before) => {
            (last.step * 6 / 5).min(greatest_step(earlier))
        }
        (Rule::Saving, [.., before, last]) if gap(last) > gap(before) * OVERSHOOT => {
            (last.step * 3 / 5).max(LEAST_STEP)
        }
        (Rule::Saving, [.., last]) => last.step,
        (Rule::Saving, []) => FIRST_STEP,
    };
    if counts_held && rule == Rule::Saving { step.min(GREATEST_HELD_STEP) } else { step }
}

/// For a sample that is close to its equilibrium. Each switch moves its gap up or down by chance, which [`step`] would take for
/// overshoots until hardly anybody switched. So this one shrinks with the iterations alone.
pub fn settling_step(rule: Rule, earlier: &[Iteration]) -> Option<u32> {
    let is_close = earlier.last()?.gap < SETTLING_GAP;
    let has_levelled_off = || (SETTLING_AFTER..=earlier.len()).any(|count| is_level(&earlier[..count]));
    (rule == Rule::Saving && is_close && has_levelled_off() && !is_wary(earlier))
        .then(|| (SETTLING_STEPS / earlier.len() as u32).clamp(LEAST_STEP, GREATEST_STEP))
}

fn is_level(earlier: &[Iteration]) -> bool {
    let least_gap = |iterations: &[Iteration]| iterations.iter().map(|it| it.gap).fold(f64::MAX, f64::min);
    let (before, lately) = earlier.split_at(earlier.len() - LEVEL_ITERATIONS);
    least_gap(lately) > LEVEL_SHARE * least_gap(before)
}

/// Whether a bold step could lock the network up, or fill a link that blocks a fork.
fn is_wary(earlier: &[Iteration]) -> bool {
    earlier.iter().rev().take(WARY_ITERATIONS).any(Iteration::is_locked_up) || frees_the_held(earlier)
}

/// A step that suits both of two searches that are to move alike. One in which nobody switches holds no other back.
pub fn joint_step(rule: Rule, searches: [&[Iteration]; 2]) -> u32 {
    let is_at_rest = |earlier: &[Iteration]| earlier.last().is_some_and(|last| last.switched == 0);
    let [one, other] = searches.map(|earlier| (is_at_rest(earlier), step(rule, earlier)));
    let (_, step) = one.min(other);
    if rule == Rule::Msa || searches.into_iter().any(is_wary) { step } else { step.max(LEAST_JOINT_STEP) }
}

/// Sparse traffic needs steps over 1, and heavy traffic cannot bear them.
fn greatest_step(earlier: &[Iteration]) -> u32 {
    let overshot =
        |pair: &[Iteration]| pair[0].step > WHOLE_STEP && pair[1].gap > pair[0].gap * LARGE_OVERSHOOT;
    if earlier.windows(2).any(overshot) { WHOLE_STEP } else { GREATEST_STEP }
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
