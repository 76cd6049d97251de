//! Whether this machine is sick: alive, but a drag on any run that it is part of.
//!
//! A worker that dies or dawdles may be the model's fault. So the judge is a *trial*: a worker process with no model, which
//! only keeps a core busy for a moment. A sick machine repeats its test at growing intervals, and says so when it passes.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::{Ailment, Debt, Message, Post, Rating, Speed, timing};

use crate::AgentOutput;
use crate::comparison::{Comparison, LEAST_SHARE};
use crate::outbox::Outbox;

/// Workers that are found idle close together count as an ailment at this many, whatever the trials say.
const MOST_STRIKES: u32 = 2;
/// It takes more to be let back in, so that a machine on the border does not come and go.
const SHARE_TO_RETURN: f32 = 0.2;
/// To leave a run costs it an epoch, so a machine that drags waits this long for it to end.
const LONGEST_DRAG: Duration = Duration::from_secs(30);
/// Only another run can show whether it still drags. It sits out for this long, and then for twice as long, and so on.
const FIRST_TERM: Duration = Duration::from_secs(120);
const MOST_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct Health {
    sickness: Option<Sickness>,
    relapses: Relapses,
    strikes: (u32, Duration),
    trial: Option<Trial>,
    comparison: Option<Comparison>,
    /// Until then it takes all the cores for overloaded, and spares them further trials.
    overloaded_until: Duration,
    next_examination: Duration,
    /// Among hundreds of machines some one is always swamped for a moment, and to leave costs them all an epoch.
    pub wants_two_trials: bool,
    /// Until then, another trial that is starved confirms the last.
    in_doubt_until: Duration,
    own_pauses: Debt,
    pub speed: Speed,
    /// Since when runs have found that it holds them back, and how often it has sat out for that.
    drags_since: Option<Duration>,
    terms: u32,
}

#[derive(Default)]
struct Trial {
    /// The share of a core that it must get, unless it is only for others.
    least_share: Option<f32>,
    /// The machines that are comparing themselves with this one.
    askers: BTreeSet<Address>,
}

struct Sickness {
    ailment: Ailment,
    test_at: Duration,
}

impl Health {
    pub fn ailment(&self) -> Option<Ailment> {
        self.sickness.as_ref().map(|sickness| sickness.ailment)
    }

    pub fn take_rating(&mut self, now: Duration, Rating { speed, drags }: Rating) {
        self.speed = if speed.is_known() { speed } else { self.speed };
        self.drags_since = drags.then(|| self.drags_since.unwrap_or(now));
    }

    pub fn sit_out_if_due(&mut self, now: Duration, is_at_work: bool) {
        let is_due = |since: &mut Duration| !is_at_work || now >= *since + LONGEST_DRAG;
        if self.sickness.is_none() && self.drags_since.take_if(is_due).is_some() {
            let term = FIRST_TERM * (1 << self.terms.min(MOST_DOUBLINGS));
            tracing::warn!(?term, "this machine sits out: {}", Ailment::Drags);
            self.sickness = Some(Sickness { ailment: Ailment::Drags, test_at: now + term });
            self.terms += 1;
        }
    }

    /// If the trial passes, the death is held against the machine only in that worker's own run, and by the coordinator.
    pub fn note_death(&mut self, outbox: &mut Outbox) {
        if self.sickness.is_none() {
            self.start_trial(0.0, outbox);
        }
    }

    /// A worker was awaited, and was hardly running.
    pub fn note_idle_worker(&mut self, now: Duration, crowding: f32, outbox: &mut Outbox) {
        let recent = if now < self.strikes.1 + timing::FIRST_RETEST { self.strikes.0 } else { 0 };
        (self.strikes, self.next_examination) = ((recent + 1, now), now);
        if self.sickness.is_none() {
            self.start_trial(least_share(crowding), outbox);
        }
        if self.strikes.0 >= MOST_STRIKES {
            self.fall_sick(now, Ailment::Suspect);
        }
    }

    /// For a machine that seems to be holding things up.
    pub fn examine(&mut self, now: Duration, crowding: f32, outbox: &mut Outbox) {
        if self.sickness.is_none() && now >= self.next_examination.max(self.overloaded_until) {
            self.next_examination = now + timing::EXAMINATION_GAP;
            self.start_trial(least_share(crowding), outbox);
        }
    }

    /// A run that is recovering may need this machine, and must not give up on the strength of an old trial.
    pub fn note_enrolment(&mut self, now: Duration, outbox: &mut Outbox) {
        if self.ailment() == Some(Ailment::WorkersDie) && now >= self.next_examination {
            self.start_trial(0.0, outbox);
        }
    }

    /// Says whether the agent itself is kept from running for most of the time.
    pub fn note_pause(&mut self, now: Duration, pause: Duration) -> bool {
        self.own_pauses.add(now, pause)
    }

    /// Starts the test that is due, or says that it is the disk's, which is for the caller to start.
    pub fn test_if_due(&mut self, now: Duration, outbox: &mut Outbox) -> bool {
        let Some(sickness) = self.sickness.as_mut().filter(|it| now >= it.test_at) else { return false };
        sickness.test_at = now + self.relapses.count(sickness.ailment, now);
        match sickness.ailment {
            Ailment::DiskHangs => return true,
            Ailment::Drags => self.recover_from(|_| true),
            Ailment::Starved => self.start_trial(SHARE_TO_RETURN, outbox),
            Ailment::WorkersDie | Ailment::Suspect | Ailment::Restarts => self.start_trial(0.0, outbox),
        }
        false
    }

    pub fn try_for(&mut self, now: Duration, asker: &Address, outbox: &mut Outbox) {
        if now < self.overloaded_until {
            return outbox.send(asker, Message::WorkerTried(0.0));
        }
        self.trial_under_way(outbox).askers.insert(asker.clone());
    }

    pub fn take_others_trial(&mut self, now: Duration, machine: &Address, share: f32) {
        self.comparison.iter_mut().for_each(|it| it.take_other(machine, share));
        self.conclude_comparison(now);
    }

    fn conclude_comparison(&mut self, now: Duration) {
        self.comparison.take_if(|it| now >= it.ends_at);
        if self.comparison.take_if(|it| it.shows_starvation()).is_some() {
            self.relapses.overloads = Default::default();
            self.fall_sick(now, Ailment::Starved);
        }
    }

    /// Takes the share of a core that the trial got, or why it died, and the machines that this one may be compared with.
    pub fn take_trial(
        &mut self,
        now: Duration,
        result: Result<f32, String>,
        others: Vec<&Address>,
        outbox: &mut Outbox,
    ) {
        let Some(Trial { least_share, askers }) = self.trial.take() else { return };
        let share = result.clone().unwrap_or(0.0);
        askers.iter().for_each(|asker| outbox.send(asker, Message::WorkerTried(share)));
        if share >= LEAST_SHARE {
            (self.overloaded_until, self.relapses.overloads) = Default::default();
        }
        self.comparison.iter_mut().for_each(|it| it.take_own(share));
        self.conclude_comparison(now);
        let Some(least_share) = least_share else { return };
        let is_first = now >= std::mem::take(&mut self.in_doubt_until) && self.sickness.is_none();
        match result {
            Ok(share) if share < least_share && is_first && self.wants_two_trials => {
                self.in_doubt_until = now + 2 * timing::EXAMINATION_GAP
            }
            Err(reason) => {
                tracing::debug!(reason, "a trial worker died");
                self.next_examination = now + timing::EXAMINATION_GAP;
                self.fall_sick(now, Ailment::WorkersDie);
            }
            Ok(share) if share < least_share && self.sickness.is_some() => {
                self.fall_sick(now, Ailment::Starved)
            }
            Ok(share) if share < least_share => {
                self.overloaded_until = now + back_off(&mut self.relapses.overloads, now);
                self.comparison = Some(Comparison::begin(now, others, outbox));
                self.trial_under_way(outbox);
            }
            // A suspect passes its trials all along, so it must first sit out its time.
            Ok(_) if self.strikes.0 >= MOST_STRIKES && now < self.strikes.1 + timing::FIRST_RETEST => {}
            Ok(_) => self.recover_from(|ailment| ailment != Ailment::DiskHangs),
        }
    }

    pub fn fall_sick(&mut self, now: Duration, ailment: Ailment) {
        match &mut self.sickness {
            Some(sickness) => sickness.ailment = sickness.ailment.max(ailment),
            None => {
                tracing::warn!("this machine is sick: {ailment}");
                self.sickness = Some(Sickness { ailment, test_at: now + self.relapses.count(ailment, now) });
            }
        }
    }

    pub fn recover_from(&mut self, is_cured: impl Fn(Ailment) -> bool) {
        if self.sickness.take_if(|sickness| is_cured(sickness.ailment)).is_some() {
            tracing::info!("this machine is well again");
        }
    }

    fn start_trial(&mut self, least_share: f32, outbox: &mut Outbox) {
        self.trial_under_way(outbox).least_share.get_or_insert(least_share);
    }

    fn trial_under_way(&mut self, outbox: &mut Outbox) -> &mut Trial {
        self.trial.get_or_insert_with(|| {
            outbox.push(AgentOutput::TryWorker);
            Trial::default()
        })
    }
}

/// `crowding` is the machine's workers for each core.
fn least_share(crowding: f32) -> f32 {
    LEAST_SHARE.min(1.0 / (3.0 * crowding + 1.0))
}

/// How often it has lately fallen sick or failed a test, and when it last did. The disk has its own count, since copies wait for it.
#[derive(Default)]
struct Relapses {
    of_disk: (u32, Duration),
    others: (u32, Duration),
    overloads: (u32, Duration),
}

impl Relapses {
    fn count(&mut self, ailment: Ailment, now: Duration) -> Duration {
        back_off(if ailment == Ailment::DiskHangs { &mut self.of_disk } else { &mut self.others }, now)
    }
}

/// Counts one more, and gives the wait for the next test.
fn back_off((count, at): &mut (u32, Duration), now: Duration) -> Duration {
    let recent = if now < *at + 2 * timing::LONGEST_RETEST { *count } else { 0 };
    (*count, *at) = (recent + 1, now);
    (timing::FIRST_RETEST * (1 << recent.min(8))).min(timing::LONGEST_RETEST)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_whose_workers_keep_dying_does_not_make_a_machine_sick_for_the_others() {
        let (mut health, mut outbox) = (Health::default(), Outbox::new("a".into()));
        for _ in 0..10 {
            health.note_death(&mut outbox);
            health.take_trial(Duration::ZERO, Ok(0.9), Vec::new(), &mut outbox);
        }
        assert_eq!(health.ailment(), None);
    }

    #[test]
    fn a_machine_that_drags_sits_out_after_its_run_and_for_longer_each_time() {
        let (mut health, mut outbox) = (Health::default(), Outbox::new("a".into()));
        let mut now = Duration::ZERO;
        for term in [FIRST_TERM, 2 * FIRST_TERM] {
            health.take_rating(now, Rating { speed: Speed::default(), drags: true });
            health.sit_out_if_due(now + LONGEST_DRAG / 2, true);
            assert_eq!(health.ailment(), None);
            health.sit_out_if_due(now, false);
            health.test_if_due(now + term - timing::TICK, &mut outbox);
            assert_eq!(health.ailment(), Some(Ailment::Drags));
            now += term;
            health.test_if_due(now, &mut outbox);
        }
    }

    /// Its own trials get one share of a core, and another machine's the other.
    fn examine(health: &mut Health, now: Duration, own: f32, others: f32) -> Option<Ailment> {
        let (outbox, other) = (&mut Outbox::new("a".into()), &"b".into());
        health.examine(now, 1.0, outbox);
        while let Some(output) = outbox.outputs.pop_front() {
            match output {
                AgentOutput::TryWorker => health.take_trial(now, Ok(own), vec![other], outbox),
                _ => health.take_others_trial(now, other, others),
            }
        }
        health.ailment()
    }

    #[test]
    fn a_machine_is_starved_only_if_another_does_far_better() {
        let ailments = [(0.0, 0.03), (0.08, 0.15), (0.02, 0.5)]
            .map(|(own, others)| examine(&mut Health::default(), Duration::ZERO, own, others));
        assert_eq!(ailments, [None, None, Some(Ailment::Starved)]);
    }

    #[test]
    fn overloaded_cores_are_given_few_trials() {
        let (mut health, outbox, other) = (Health::default(), &mut Outbox::new("a".into()), &"b".into());
        let mut trials = 0;
        for now in (0..600).map(Duration::from_secs) {
            health.examine(now, 1.0, outbox);
            health.try_for(now, other, outbox);
            while health.trial.is_some() {
                trials += 1;
                health.take_trial(now, Ok(0.02), vec![other], outbox);
            }
            health.take_others_trial(now, other, 0.02);
        }
        assert!(trials < 30 && health.ailment().is_none(), "{trials} trials");
    }

    #[test]
    fn in_a_large_cluster_only_two_starved_trials_in_a_row_make_a_machine_sick() {
        let mut health = Health { wants_two_trials: true, ..Health::default() };
        let mut now = Duration::ZERO;
        let ailments = [0.02, 0.5, 0.02, 0.02].map(|share| {
            now += timing::EXAMINATION_GAP;
            examine(&mut health, now, share, 0.9)
        });
        assert_eq!(ailments, [None, None, None, Some(Ailment::Starved)]);
    }

    #[test]
    fn a_disks_first_hang_is_no_relapse() {
        let (mut health, mut outbox) = (Health::default(), Outbox::new("a".into()));
        for ailment in [Ailment::WorkersDie; 4].into_iter().chain([Ailment::DiskHangs]) {
            health.recover_from(|_| true);
            health.fall_sick(Duration::ZERO, ailment);
        }
        assert!(health.test_if_due(timing::FIRST_RETEST, &mut outbox));
    }
}
