//! When a study may stop, and how far its hours may still move. Both follow from its course alone.
//! `journal/settling.md` has the trials.

use serde::{Deserialize, Serialize};

use crate::iteration::Iteration;

/// The hours are level if their margin is under this share of them.
pub const LEVEL_SHARE: f64 = 0.02;
/// Hours that drift move about as far in each doubling of the iterations, and the margin is for two more.
const DOUBLINGS: f64 = 2.0;
/// Both the last iteration and the later one stray from that drift by chance.
const DEVIATIONS: f64 = 3.0;
/// Hours that have stood still for a few iterations may yet creep by this share.
const LEAST_SHARE: f64 = 0.002;
/// The margin is the widest in this last part of the iterations. A study looks after each, and would otherwise stop in any lull.
const RECENT_PART: usize = 8;
/// A gap has stalled if the last doubling has left this share of it.
const STALLED_SHARE: f64 = 0.8;
/// Fewer iterations cannot show that.
pub const LEAST_TO_STALL: usize = 10;

/// Why a study needs no more iterations.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Ending {
    /// Its hours are level, and its gap is under the goal.
    Converged,
    /// Its hours are level, and its gap has stalled: over the goal, or beside queues that it cannot see.
    Level,
}

/// The gap and the vehicle-hours of each iteration so far.
pub struct Trend {
    /// Without those of the iterations that drove only some trips.
    gaps: Vec<f64>,
    hours: Vec<f64>,
    /// Whether the last could be an equilibrium at all.
    ends_soundly: bool,
    /// In either of the last two, since one loading can miss them by chance.
    has_avoidable_queues: bool,
}

impl Trend {
    pub fn of(iterations: &[Iteration]) -> Self {
        Self::mean(&[iterations])
    }

    /// That of the means of equally long searches, such as those of a case under each seed.
    pub fn mean(searches: &[&[Iteration]]) -> Self {
        let means = |figure: fn(&Iteration) -> f64| {
            let at = |number: usize| mean(searches.iter().map(|search| figure(&search[number])));
            Vec::from_iter((0..searches.first().map_or(0, |search| search.len())).map(at))
        };
        let gaps = means(|iteration| iteration.gap).into_iter().zip(searches.iter().copied().flatten());
        Self {
            gaps: gaps.filter(|(_, iteration)| iteration.drove_all()).map(|(gap, _)| gap).collect(),
            hours: means(Iteration::vehicle_hours),
            ends_soundly: searches.iter().all(|search| search.last().is_some_and(Iteration::is_sound)),
            has_avoidable_queues: searches
                .iter()
                .any(|search| search.iter().rev().take(2).any(Iteration::has_avoidable_queues)),
        }
    }

    /// `None` while the study should go on. A goal of 0 asks for every iteration.
    pub fn ending(&self, goal: f64) -> Option<Ending> {
        if goal == 0.0 || !self.ends_soundly || !self.hours_are_level() {
            None
        } else if *self.gaps.last()? < goal && !self.has_avoidable_queues {
            Some(Ending::Converged)
        } else {
            self.gap_has_stalled().then_some(Ending::Level)
        }
    }

    /// How far from a study's last hours those of four times as many iterations, or those of the equilibrium, may lie. Hours that
    /// stand still can be out by what drivers could still save, and may yet creep by that.
    pub fn margin_of(iterations: &[Iteration]) -> Option<f64> {
        Some(Self::of(iterations).hours_margin()? + iterations.last()?.excess_hours())
    }

    /// The part of that which their own course shows. One iteration cannot tell.
    fn hours_margin(&self) -> Option<f64> {
        let count = self.hours.len();
        let recent = (count - count / RECENT_PART).max(2)..=count;
        recent.map(|count| self.margins_after(count).iter().sum()).reduce(f64::max)
    }

    /// Whether they are not level, and more by scatter than by drift. More iterations would do little for that.
    pub fn hours_scatter(&self) -> bool {
        let count = self.hours.len();
        count >= LEAST_TO_STALL
            && !self.hours_are_level()
            && matches!(self.margins_after(count), [drift, scatter, _] if scatter > drift)
    }

    /// For drift, for scatter, and the least.
    fn margins_after(&self, count: usize) -> [f64; 3] {
        let points = Vec::from_iter((count / 2..=count).map(|at| [(at as f64).log2(), self.hours[at - 1]]));
        let (drift, deviation) = fit_line(&points);
        [DOUBLINGS * drift.abs(), DEVIATIONS * deviation, LEAST_SHARE * self.hours[count - 1]]
    }

    /// That margin, as a share of the hours.
    pub fn margin_share(&self) -> Option<f64> {
        Some(self.hours_margin()? / self.hours.last()?.max(f64::MIN_POSITIVE))
    }

    pub fn hours_are_level(&self) -> bool {
        self.margin_share().is_some_and(|share| share < LEVEL_SHARE)
    }

    pub fn gap_has_stalled(&self) -> bool {
        let count = self.gaps.len();
        count >= LEAST_TO_STALL && self.gap_until(count) >= STALLED_SHARE * self.gap_until(count / 2)
    }

    /// Whether the gap has come back to where that of an earlier search stalled. A search that goes on from there
    /// with long steps raises the gap at first, so its own course takes far longer to show the same.
    pub fn gap_is_where_it_stalled_in(&self, earlier: &Self) -> bool {
        let [own, earliers] = [self, earlier].map(|it| it.gap_until(it.gaps.len()));
        self.gaps.len() >= LEAST_TO_STALL
            && earlier.gap_has_stalled()
            && own.min(earliers) >= STALLED_SHARE * own.max(earliers)
    }

    /// The mean over the later half of that many iterations.
    fn gap_until(&self, end: usize) -> f64 {
        mean(self.gaps[end / 2..end].iter().copied())
    }

    pub fn has_avoidable_queues(&self) -> bool {
        self.has_avoidable_queues
    }

    pub fn gaps(&self) -> &[f64] {
        &self.gaps
    }
}

/// The slope by least squares, and the standard deviation of the points about that line.
fn fit_line(points: &[[f64; 2]]) -> (f64, f64) {
    let [mean_x, mean_y] = [0, 1].map(|axis| mean(points.iter().map(|point| point[axis])));
    let sum = |term: &dyn Fn(f64, f64) -> f64| {
        points.iter().map(|[x, y]| term(x - mean_x, y - mean_y)).sum::<f64>()
    };
    let slope = sum(&|x, y| x * y) / sum(&|x, _| x * x);
    let freedom = points.len().max(3) - 2;
    (slope, (sum(&|x, y| (y - slope * x).powi(2)) / freedom as f64).sqrt())
}

fn mean(numbers: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = numbers.len();
    numbers.sum::<f64>() / count as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trend(count: usize, gap: fn(f64) -> f64, hours: fn(f64) -> f64) -> Trend {
        let [gaps, hours] =
            [gap, hours].map(|figure| (1..=count).map(|number| figure(number as f64)).collect());
        Trend { gaps, hours, ends_soundly: true, has_avoidable_queues: false }
    }

    /// Within 60 iterations, and for a goal of 1%.
    fn end(gap: fn(f64) -> f64, hours: fn(f64) -> f64) -> Option<(usize, Ending)> {
        (0..=60).find_map(|count| Some((count, trend(count, gap, hours).ending(0.01)?)))
    }

    #[test]
    fn hours_that_are_plainly_level_end_a_study_soon() {
        assert_eq!(end(|_| 0.0, |_| 500.0), Some((2, Ending::Converged)));
        assert_eq!(end(|_| 0.0, |_| 0.0), Some((2, Ending::Converged)));
        assert_eq!(end(|_| 0.001, |n| if n < 2.0 { 900.0 } else { 500.0 }), Some((4, Ending::Converged)));
        assert_eq!(trend(1, |_| 0.0, |_| 500.0).hours_margin(), None);
    }

    #[test]
    fn a_small_gap_does_not_end_one_whose_hours_creep_or_swing() {
        assert_eq!(end(|_| 0.001, |n| 40_000.0 + 1000.0 * n.log2()), None);
        assert_eq!(end(|_| 0.001, |n| 1000.0 + 15.0 * (n % 2.0)), None);
        assert!(trend(60, |_| 0.001, |n| 1000.0 + 15.0 * (n % 2.0)).hours_scatter());
        assert!(!trend(60, |_| 0.001, |n| 40_000.0 + 1000.0 * n.log2()).hours_scatter());
    }

    /// Sioux Falls at half its demand. Its gap was under 1% from the eleventh iteration on, and the 44th had 43,143 hours.
    #[test]
    fn a_lull_in_hours_that_go_on_rising_is_not_level() {
        let thousands = [55.4, 43.7, 38.3, 38.8, 38.9, 39.4, 39.6, 40.1, 40.6, 41.1, 41.1];
        let trend = Trend { hours: thousands.into(), ..trend(11, |_| 0.009, |_| 0.0) };
        assert!(trend.ending(0.01).is_none() && trend.hours_margin() > Some(43.2 - 41.1));
    }

    #[test]
    fn level_hours_wait_for_a_gap_that_falls_and_not_for_one_that_has_stalled() {
        assert_eq!(end(|n| 0.305 / n, |_| 500.0), Some((31, Ending::Converged)));
        assert_eq!(end(|_| 0.03, |_| 500.0), Some((10, Ending::Level)));
        assert_eq!(end(|_| 0.03, |n| 500.0 + 10.0 * n), None);
    }

    #[test]
    fn the_margin_holds_hours_that_drift_die_down_or_swing() {
        let shapes: [fn(f64) -> f64; 3] =
            [|n| 1000.0 + 30.0 * n.ln(), |n| 1000.0 + 500.0 / n, |n| 1000.0 + 20.0 * (2.0 * n).sin()];
        for (hours, count) in shapes.into_iter().flat_map(|hours| (2..=60).map(move |count| (hours, count))) {
            let moved = (hours(4.0 * count as f64) - hours(count as f64)).abs();
            assert!(Some(moved) < trend(count, |_| 0.0, hours).hours_margin(), "{count}");
        }
    }

    #[test]
    fn gridlock_hidden_queues_and_a_goal_of_nothing_keep_it_from_converging() {
        let level = |count| trend(count, |_| 0.0, |_| 500.0);
        assert_eq!(level(20).ending(0.0), None);
        assert_eq!(Trend { ends_soundly: false, ..level(20) }.ending(0.01), None);
        let endings = [9, 10].map(|count| Trend { has_avoidable_queues: true, ..level(count) }.ending(0.01));
        assert_eq!(endings, [None, Some(Ending::Level)]);
    }
}
