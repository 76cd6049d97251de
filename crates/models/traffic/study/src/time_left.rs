//! When a study is likely to end, by the time that its iterations take and the trends of its gap and its hours.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use tidewarp::Outlook;
use tidewarp_assign::{Iteration, LEAST_TO_STALL, LEVEL_SHARE, Trend, levels_left};

/// The trend is taken over so many iterations, since a gap swings as it falls.
const RECENT: usize = 4;
/// A gap falls about as a power of the iteration's number. It is taken to be this one, and less so the longer the study is.
const USUAL_POWER: f64 = 2.0;
/// One that falls more slowly than it needs to is taken to stall after so many times the iterations so far, which also ends a study.
/// `journal/settling.md` has the trials.
const STALLING: f64 = 1.5;
/// A wide margin of the hours mostly shows the first few iterations, which leave it all at once. So it foretells no more than this.
const FORESIGHT: f64 = 3.0;
/// An iteration of only the trips near jams, in those of all.
const ROUND_JAMS: f64 = 0.5;
/// The last loading and the outputs, in iterations.
pub const ENDING: f64 = 0.5;
/// What is allowed for them before a deadline; and for syncing their files, a share of the time so far, up to a limit.
const SAFE_ENDING: f64 = 3.0;
const SYNCING: (f64, Duration) = (0.25, Duration::from_secs(10));

/// Times the iterations that this command carries out.
pub struct Pace {
    first_began: Instant,
    began: Instant,
    usual: Option<Duration>,
    timed: usize,
}

impl Pace {
    pub fn start() -> Self {
        Self { first_began: Instant::now(), began: Instant::now(), usual: None, timed: 0 }
    }

    /// One that an earlier command had begun says nothing of the pace, and nor does one of only some trips.
    pub fn end_iteration(&mut self, is_own: bool) {
        let took = std::mem::replace(&mut self.began, Instant::now()).elapsed();
        if is_own {
            // In the first, every trip searches.
            self.usual = Some(self.usual.filter(|_| self.timed > 1).map_or(took, |usual| (usual + took) / 2));
            self.timed += 1;
        }
    }

    /// How many more leave time for the ending.
    pub fn iterations_within(&self, time: Duration) -> Option<usize> {
        let time = time.saturating_sub(self.first_began.elapsed().mul_f64(SYNCING.0).min(SYNCING.1));
        Some((time.div_duration_f64(self.usual?) - SAFE_ENDING) as usize)
    }

    pub fn end_after(&self, iterations: f64) -> Option<Instant> {
        Some(self.began + self.usual?.mul_f64(iterations))
    }
}

/// Counts steps that take about as long as each other, and shows how far they have come.
pub struct Countdown {
    noun: &'static str,
    /// All that are known of, those that are done, and how many of them this command has carried out.
    counts: Mutex<[usize; 3]>,
    began: Instant,
}

impl Countdown {
    pub fn new(noun: &'static str) -> Self {
        Self { noun, counts: Mutex::default(), began: Instant::now() }
    }

    pub fn set_all(&self, steps: usize) {
        let [all, done, _] = &mut *self.counts.lock().expect("nothing panics while holding the lock");
        if std::mem::replace(all, steps) != steps && *done == 0 {
            Outlook { stage: format!("0 of {all} {}", self.noun), ..Outlook::default() }.show();
        }
    }

    pub fn count(&self, is_own: bool, gap: String) {
        let [all, done, own] = &mut *self.counts.lock().expect("nothing panics while holding the lock");
        (*done, *own) = (*done + 1, *own + usize::from(is_own));
        let left = (self.began.elapsed() * all.saturating_sub(*done) as u32).checked_div(*own as u32);
        let (stage, end) = (format!("{done} of {all} {}", self.noun), left.map(|left| Instant::now() + left));
        Outlook { stage, figures: vec![("gap", gap)], end }.show();
    }
}

/// For a study that goes on. The margin of its hours is taken to halve in each doubling.
pub fn iterations_left(history: &[Iteration], goal: f64, most: usize) -> f64 {
    if let Some(last) = history.last().filter(|last| goal > 0.0 && !last.is_of_the_real_network()) {
        // The gaps on the way out of gridlock tell nothing of its end.
        let levels = levels_left(last).min(most - history.len() - 1) as f64;
        return levels * if last.drove_all() { 1.0 } else { ROUND_JAMS } + 1.0;
    }
    let (trend, most) = (Trend::of(history), most - history.iter().filter(|it| !it.drove_all()).count());
    let done = trend.gaps().len() as f64;
    let for_hours = trend.margin_share().map_or(0.0, |share| done * share / LEVEL_SHARE);
    let for_hours = for_hours.min((FORESIGHT * done).max(LEAST_TO_STALL as f64));
    let for_gap = match trend.gap_has_stalled() && goal > 0.0 {
        true => 1.0,
        false => left_for_gap(trend.gaps(), goal, most),
    };
    for_gap.max(for_hours.ceil().min(most as f64) - done)
}

fn left_for_gap(gaps: &[f64], goal: f64, most: usize) -> f64 {
    let (done, first) = (gaps.len() as f64, gaps.len().saturating_sub(RECENT));
    let power = match &gaps[first..] {
        [earlier, .., last] => (earlier / last).ln() / (done / (first + 1) as f64).ln(),
        _ => USUAL_POWER,
    };
    let power = power + (USUAL_POWER - power) / done;
    let needed = match gaps.last() {
        Some(&gap) if gap < goal => 0.0,
        Some(gap) if power > 0.0 => done * (gap / goal).powf(1.0 / power),
        _ => f64::INFINITY,
    };
    let until_stalled = if goal > 0.0 { (STALLING * done).max(LEAST_TO_STALL as f64) } else { f64::INFINITY };
    needed.min(until_stalled).ceil().min(most as f64).max(done + 1.0) - done
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_iterations_left_follow_the_trend_as_far_as_the_limit_or_a_stall() {
        let falling = Vec::from_iter((1..=5).map(|number| 0.195 / f64::from(number)));
        assert_eq!([60, 8].map(|most| left_for_gap(&falling, 0.01, most)), [5.0, 3.0]);
        assert_eq!(left_for_gap(&[0.2], 0.01, 60), 4.0);
        assert_eq!(left_for_gap(&[0.2, 0.005], 0.01, 60), 1.0);
        assert_eq!(left_for_gap(&[0.225, 0.11], 0.01, 60), 8.0);
        assert_eq!(left_for_gap(&[0.03; 8], 0.01, 60), 4.0);
        for gaps in [[0.05, 0.06], [0.0, 0.0]] {
            assert_eq!(left_for_gap(&gaps, 0.0, 60), 58.0);
        }
    }
}
