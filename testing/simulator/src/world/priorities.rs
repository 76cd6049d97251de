//! What priorities promise: that a run soon has its machines to itself, and that those which give way lose no committed work.
//!
//! It goes by the priorities that were asked for, and by the broadcasts on the wire.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{EpochId, Priority, RunId};
use tidewarp_messages::{Broadcast, Message, ToAgent};
use tidewarp_model::Time;

use super::World;
use super::machine::{Life, MachineId, machine_at};
use super::sharing::settings_of;
use crate::{Fault, Mark};

/// Two seconds to wind down, and the rest to save the checkpoint.
const LONGEST_OVERLAP: Duration = Duration::from_secs(5);
/// The same, and then the two seconds for which a run that has just ended holds its machines.
const LONGEST_IN_THE_QUEUE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Priorities {
    /// Each run's latest epoch with workers.
    stints: BTreeMap<RunId, Stint>,
    /// Since when the watched run has been queued with no run of its own priority or a higher one to wait for.
    waiting_since: Option<Duration>,
    /// When some machine or the register was last in trouble.
    troubled_at: Duration,
}

struct Stint {
    epoch: EpochId,
    coordinator: Life,
    machines: BTreeSet<MachineId>,
    /// When it was first and last polled.
    polled: Option<(Duration, Duration)>,
    gvt: Time,
    was_outranked: bool,
}

impl World<'_> {
    pub(super) fn priority_of(&self, run: RunId) -> Priority {
        settings_of(&self.plan, run).priority
    }

    pub(super) fn observe_priorities(&mut self, sender: Life, message: &Message) {
        let &Message::ToAgent { epoch, body: ToAgent::Broadcast(ref broadcast) } = message else { return };
        if self.plan.settings.priority.is_normal()
            || !matches!(broadcast, Broadcast::Begin { .. } | Broadcast::Poll(_))
        {
            return;
        }
        let run = self.checker.run_of_epoch[&epoch];
        let last = self.priorities.stints.get(&run);
        match broadcast {
            Broadcast::Begin { members, work: Some(work), .. } if last.is_none_or(|it| it.epoch < epoch) => {
                assert_eq!(work.settings.priority, self.priority_of(run), "run {run} has lost its priority");
                if let Some(last) = last.filter(|it| it.was_outranked && self.has_had_no_fault()) {
                    assert!(
                        work.gvt >= last.gvt,
                        "run {run} gave way at {}, and went back to {}",
                        last.gvt,
                        work.gvt
                    );
                    self.mark(Mark::WentOnAfterGivingWay);
                }
                let working = members.iter().zip(&work.workers_per_machine).filter(|it| *it.1 > 0);
                let machines = working.map(|(it, _)| machine_at(it)).collect();
                let stint = Stint {
                    epoch,
                    coordinator: sender,
                    machines,
                    polled: None,
                    gvt: work.gvt,
                    was_outranked: false,
                };
                self.priorities.stints.insert(run, stint);
            }
            Broadcast::Poll(poll) if last.is_some_and(|it| it.epoch == epoch) => {
                self.check_overlap(run, poll.gvt)
            }
            _ => {}
        }
    }

    fn check_overlap(&mut self, run: RunId, gvt: Time) {
        let own = self.priorities.stints.get_mut(&run).expect("it has begun");
        let began = own.polled.map_or(self.now, |(first, _)| first);
        (own.polled, own.gvt) = (Some((began, self.now)), own.gvt.max(gvt));
        let Priorities { stints, troubled_at, .. } = &self.priorities;
        let (own, mut is_outranked) = (&stints[&run], false);
        for (&other, its) in stints.iter().filter(|(it, _)| self.priority_of(**it) > self.priority_of(run)) {
            let is_beside = its.coordinator == own.coordinator && !its.machines.is_disjoint(&own.machines);
            if let Some((first, last)) = its.polled.filter(|_| is_beside) {
                let overlap = last.saturating_sub(first.max(began).max(*troubled_at));
                assert!(overlap < LONGEST_OVERLAP, "run {run} does not give way to run {other}");
                is_outranked |= last > began;
            }
        }
        self.priorities.stints.entry(run).and_modify(|it| it.was_outranked |= is_outranked);
    }

    pub(super) fn review_priorities(&mut self) {
        if self.plan.settings.priority.is_normal() {
            return;
        }
        let is_well = self.now > self.register.troubled_until()
            && self.machines.iter().all(|it| self.is_sound(it) && !self.was_lately_sick(it));
        if !is_well || !self.has_had_no_fault() && !self.is_settled() {
            self.priorities.troubled_at = self.now;
        }
        let is_first = self.plan.settings.priority == Priority::Urgent
            && self.register.entry().is_some_and(|it| it.is_queued())
            && self.can_go_on(super::RUN);
        let Priorities { waiting_since, troubled_at, .. } = &mut self.priorities;
        *waiting_since = is_first.then(|| waiting_since.unwrap_or(self.now).max(*troubled_at));
        assert!(
            waiting_since.is_none_or(|since| self.now < since + LONGEST_IN_THE_QUEUE),
            "an urgent run waits behind others"
        );
    }

    pub(super) fn check_pause(&mut self, machine: MachineId, epoch: EpochId) {
        let own = self.priority_of(self.checker.run_of_epoch[&epoch]);
        let is_higher = |(&run, stint): (&RunId, &Stint)| {
            self.priority_of(run) > own && stint.machines.contains(&machine)
        };
        assert!(
            !self.has_had_no_fault() || self.priorities.stints.iter().any(is_higher),
            "m{machine} paused a worker for no run of a higher priority"
        );
        self.mark(Mark::PausedInPlace);
    }

    fn has_had_no_fault(&self) -> bool {
        self.story.marks.keys().all(|mark| match mark {
            Mark::Struck(fault) => *fault == Fault::OtherRun,
            mark => !matches!(mark, Mark::MemoryLacking | Mark::Stopped(_)),
        })
    }
}
