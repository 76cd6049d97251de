//! What a run has learnt from one epoch to the next: what a cut and a restart cost it, and how often it fails.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::timing::{LONGEST_CUT_INTERVAL, MEMBER_SILENCE, SHORTEST_CUT_INTERVAL};
use tidewarp_model::Time;

use super::cut_schedule::Forecast;
use super::pace::Headroom;

/// Workers spend at most one part in this many on copying out their state, unless the run keeps failing.
const INTERVAL_PER_COST: u32 = 30;
/// Fewer machines than this fail less often, so by Young's rule a calm run cuts less often on them, up to an interval.
const FEW_MACHINES: usize = 18;
const LONGEST_STRETCHED_INTERVAL: Duration = Duration::from_secs(4);
/// What failures were seen to cost counts for at most this many times what they should, since a run may have waited.
const GREATEST_SURPRISE: u32 = 4;
/// A failure loses a few steps besides what came after the last cut, so at least this many fit between two cuts.
const STEPS_IN_AN_INTERVAL: u32 = 16;
/// Until a run has failed, its steps may take this long in any case.
const LONGEST_CALM_STEP: Duration = Duration::from_millis(250);
const FAILURES_KEPT: usize = 8;
/// Long enough that a change of machines does not hang on a moment's pace.
const FORECAST_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Outlook {
    /// The machines that had its work last, and any that it has since chosen to take in.
    pub crew: BTreeSet<Address>,
    pub headroom: Headroom,
    /// How long a worker took over the last two cuts, the later first. One may have been paused, so the lesser counts.
    cut_costs: [Option<Duration>; 2],
    /// From the last cut to its publication.
    saving: Duration,
    /// From the beginning of an epoch to its first event.
    restart: Duration,
    restarting_since: Option<Duration>,
    /// When the work that it has not saved began.
    saved_at: Duration,
    /// From then until it was going again, at the last failure.
    setback: Duration,
    /// When it began, and then when each failure was, as far back as is kept.
    milestones: VecDeque<Duration>,
    /// Whether its last epoch has saved anything new.
    has_advanced: bool,
    forecast: Forecast,
    time_left: Duration,
}

impl Outlook {
    pub fn note_enrolment(&mut self, now: Duration) {
        tracing::debug!("enrolling");
        self.restarting_since = Some(now);
    }

    /// Gives the time from the first event to the first cut, where the user has not fixed the interval.
    pub fn note_epoch(&mut self, now: Duration, follows_failure: bool, working: &[Address]) -> Duration {
        self.crew = working.iter().cloned().collect();
        if self.milestones.is_empty() {
            self.milestones.push_back(now);
            self.saved_at = now;
        }
        if follows_failure {
            self.setback = now - self.saved_at + self.restart;
            self.milestones.push_back(now);
            self.milestones.drain(..self.milestones.len().saturating_sub(FAILURES_KEPT + 1));
        }
        if std::mem::take(&mut self.has_advanced) { self.cut_interval(now) } else { SHORTEST_CUT_INTERVAL }
    }

    /// For a run that has left behind the kind of machine that caused them. If its own failures go on, it learns them again.
    pub fn forget_failures(&mut self, now: Duration) {
        self.milestones = [now].into();
    }

    pub fn note_ready(&mut self, now: Duration) {
        self.restart = self.restarting_since.take().map_or(self.restart, |since| now - since);
        tracing::debug!(restart = ?self.restart, "every machine is ready");
    }

    /// `left` is the virtual time between GVT and the end.
    pub fn note_progress(&mut self, now: Duration, left: Time) {
        self.time_left = self.forecast.time_left(now, left, FORECAST_INTERVAL);
    }

    pub fn note_cut_cost(&mut self, cost: Duration) {
        self.cut_costs = [Some(cost), self.cut_costs[0]];
    }

    pub fn note_checkpoint(&mut self, now: Duration, cut_at: Duration) {
        (self.saving, self.saved_at, self.has_advanced) = (now - cut_at, cut_at, true);
        tracing::debug!(cost = ?self.cut_costs[0], saving = ?self.saving, "a cut is published");
    }

    /// Young's interval, `sqrt(2 * cost * MTBF)`, if that is shorter than a calm run's. Sending and writing the state cost
    /// as much again as copying it out. Failures may be regular, so two cuts must also fit between them.
    pub fn cut_interval(&self, now: Duration) -> Duration {
        let cost = self.cut_cost();
        let (mut interval, mut shortest) = (cost.saturating_mul(INTERVAL_PER_COST), SHORTEST_CUT_INTERVAL);
        if let Some(mtbf) = self.time_between_failures(now) {
            let young = Duration::from_secs_f64((4.0 * cost.as_secs_f64() * mtbf.as_secs_f64()).sqrt());
            shortest = young.clamp(shortest / 2, shortest);
            interval = interval.min(young).min(mtbf.saturating_sub(self.cost_of_change()) / 2);
        } else if (1..FEW_MACHINES).contains(&self.crew.len()) && interval < LONGEST_STRETCHED_INTERVAL {
            let stretch = (FEW_MACHINES as f64 / self.crew.len() as f64).sqrt();
            interval = interval.mul_f64(stretch).min(LONGEST_STRETCHED_INTERVAL);
        }
        interval.clamp(shortest, LONGEST_CUT_INTERVAL)
    }

    /// GVT moves by whole steps, and so does what a run can save.
    pub fn longest_step(&self, now: Duration) -> Duration {
        let step = self.cut_interval(now).max(SHORTEST_CUT_INTERVAL) / STEPS_IN_AN_INTERVAL;
        if self.milestones.len() > 1 { step } else { step.max(LONGEST_CALM_STEP) }
    }

    /// To notice it, to restart, to do again what was not saved, and to cut twice more. Failures that come faster than the run can save
    /// anything cost more than their parts.
    pub fn cost_of_failure(&self, now: Duration) -> Duration {
        let expected = MEMBER_SILENCE
            + self.cost_of_change()
            + self.cut_interval(now) / 2
            + self.cut_cost().min(LONGEST_CUT_INTERVAL) * 4;
        let unsaved =
            self.restarting_since.filter(|_| !self.milestones.is_empty()).map(|_| now - self.saved_at);
        let seen = unsaved.map_or(self.setback, |unsaved| unsaved + self.restart);
        seen.clamp(expected, expected * GREATEST_SURPRISE)
    }

    /// Whether to change machines at a cut, if that would save this share of the time. A recovery would do it for nothing.
    pub fn repays_change(&self, now: Duration, gain: f64) -> bool {
        let horizon = self.time_left.min(self.time_between_failures(now).unwrap_or(Duration::MAX));
        gain * horizon.as_secs_f64() > self.cost_of_change().as_secs_f64()
    }

    fn cut_cost(&self) -> Duration {
        self.cut_costs.into_iter().flatten().min().unwrap_or_default()
    }

    /// The workers stand still while the cut is being saved.
    fn cost_of_change(&self) -> Duration {
        self.saving + self.restart
    }

    /// Over whichever span up to now is the worst, so that hours of calm do not hide a storm. The last failure counts
    /// for half, since this is mostly asked just after one.
    fn time_between_failures(&self, now: Duration) -> Option<Duration> {
        let spans = self.milestones.iter().rev().skip(1).zip(0..);
        spans.map(|(&since, earlier_failures)| (now - since) * 2 / (2 * earlier_failures + 1)).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn seconds(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// In whole seconds, if a cut takes each worker a second.
    fn interval_at(now: u64, failures: &[u64]) -> u64 {
        let mut outlook = Outlook::default();
        outlook.note_epoch(Duration::ZERO, false, &[]);
        outlook.note_cut_cost(seconds(1));
        failures.iter().for_each(|&at| _ = outlook.note_epoch(seconds(at), true, &[]));
        outlook.cut_interval(seconds(now)).as_secs()
    }

    #[test]
    fn a_calm_run_on_few_machines_cuts_less_often() {
        let ms = Duration::from_millis;
        for (machines, cost, expected) in
            [(100, 40, 1200), (8, 40, 1800), (2, 40, 3600), (2, 5, 1000), (2, 99, 4000), (2, 300, 9000)]
        {
            let mut outlook = Outlook::default();
            outlook.note_epoch(ms(0), false, &Vec::from_iter((0..machines).map(|it| it.to_string().into())));
            outlook.note_cut_cost(ms(cost));
            assert_eq!(outlook.cut_interval(ms(2000)), ms(expected));
        }
    }

    #[test]
    fn the_interval_follows_the_rate_of_failures() {
        assert_eq!(interval_at(100, &[]), 30);
        assert_eq!(interval_at(100, &[20, 40, 60, 80, 100]), 9);
        assert_eq!(interval_at(1000, &[20, 40, 60, 80, 100]), 29);
        assert_eq!(interval_at(36_060, &[36_000, 36_020, 36_040, 36_060]), 9);
    }

    #[test]
    fn cheap_cuts_come_twice_a_second_only_while_a_run_keeps_failing() {
        let mut outlook = Outlook::default();
        outlook.note_cut_cost(Duration::from_millis(10));
        (0..4).for_each(|turn| _ = outlook.note_epoch(seconds(4 * turn), turn > 0, &[]));
        assert_eq!([12, 200].map(|at| outlook.cut_interval(seconds(at)).as_millis()), [500, 1000]);
    }

    #[test]
    fn failures_that_are_forgotten_shorten_no_interval() {
        let mut outlook = Outlook::default();
        outlook.note_cut_cost(seconds(1));
        (0..5).for_each(|turn| _ = outlook.note_epoch(seconds(2 * turn), true, &[]));
        // Half of the time between four and a half failures in ten seconds.
        assert_eq!(outlook.cut_interval(seconds(10)).as_millis(), 1111);
        outlook.forget_failures(seconds(10));
        assert_eq!(outlook.cut_interval(seconds(10)), seconds(30));
    }

    #[test]
    fn the_first_cut_comes_soon_only_if_the_last_epoch_saved_nothing() {
        let mut outlook = Outlook::default();
        assert_eq!(outlook.note_epoch(Duration::ZERO, false, &[]), SHORTEST_CUT_INTERVAL);
        outlook.note_cut_cost(seconds(1));
        outlook.note_checkpoint(seconds(4), seconds(2));
        assert_eq!(outlook.note_epoch(seconds(50), true, &[]), seconds(20));
        assert_eq!(outlook.note_epoch(seconds(60), true, &[]), SHORTEST_CUT_INTERVAL);
    }
}
