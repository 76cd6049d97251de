//! Brings what an agent sees of its own workers, disk and clock to bear on its health.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::EpochId;
use tidewarp_messages::{Ailment, DiskFault, Fitness, Speed, ToCoordinator, TroubleSource, timing};
use tidewarp_model::WorkerId;

use super::local_workers::LocalWorkers;
use super::vigil::Finding;
use super::{Agent, Usage, member_with_workers_of};

impl Agent {
    /// For its next life.
    pub fn speed(&self) -> Speed {
        self.health.speed
    }

    pub fn has_workers(&self) -> bool {
        self.members.values().any(|member| member.has_workers())
    }

    pub(super) fn fitness(&self) -> Fitness {
        Fitness {
            speed: self.speed(),
            write_time: self.outbox.writes.usual_time,
            read_time: self.scrubber.usual_time,
            room: self.room,
        }
    }

    /// For a tick that has come this late.
    pub(super) fn look_after_itself(&mut self, now: Duration, late_by: Duration) {
        self.health.wants_two_trials = self.election.interval.is_of_a_large_cluster();
        // A pause may have begun at any time since the last tick.
        let pause = if late_by < timing::LEAST_HOLD_UP { Duration::ZERO } else { late_by + timing::TICK };
        if self.health.note_pause(now, pause) {
            self.health.examine(now, self.crowding(), &mut self.outbox);
        }
        self.pause_the_outranked(now);
        for workers in self.members.values_mut().filter_map(|member| member.local_workers.as_mut()) {
            workers.keep_vigil(now, pause > timing::WORKER_SILENCE, &mut self.outbox);
        }
        self.look_after_disk(now, late_by);
        self.health.sit_out_if_due(now, self.has_workers());

        self.election.has_empty_disk =
            self.epoch == EpochId::default() && self.catalog.replica.catalog.is_empty();
        self.election.position = self.catalog.replica.position;
        let ailment = self.health.ailment();
        self.election
            .set_feeble(matches!(ailment, Some(Ailment::Drags | Ailment::Starved | Ailment::DiskHangs)));
    }

    /// A run that has nothing to save yet cannot give way at a checkpoint, so its worker waits where it is.
    fn pause_the_outranked(&mut self, now: Duration) {
        let all = self.members.values().filter_map(|member| member.local_workers.as_ref());
        let highest = all.filter_map(|workers| workers.priority()).max();
        for member in self.members.values_mut() {
            if member.local_workers.as_mut().is_some_and(|it| it.pause_below(highest, now, &mut self.outbox))
            {
                member.tell_coordinator(ToCoordinator::Headway, &mut self.outbox);
            }
        }
    }

    fn look_after_disk(&mut self, now: Duration, late_by: Duration) {
        self.outbox.writes.tick(now, late_by);
        let steps = self.outbox.long_tasks.take_steps(now);
        if steps.has_written {
            self.outbox.writes.note_step(now);
        }
        self.scrubber.note_time(timing::TICK, steps.has_scrubbed);
        steps.read_time.into_iter().for_each(|time| self.scrubber.note_read_time(time));
        steps.hung.into_iter().for_each(|purpose| self.give_up_read(now, purpose));
        for member in self.members.values().filter(|member| steps.epochs.contains(&member.epoch)) {
            member.tell_coordinator(ToCoordinator::Headway, &mut self.outbox);
        }
        let is_test_due = self.health.test_if_due(now, &mut self.outbox);
        if self.scrubber.is_late(now) {
            self.disk.suspect();
        }
        if self.scrubber.overdue().is_some() {
            self.health.fall_sick(now, Ailment::DiskHangs);
        }
        match self.outbox.writes.overdue(now) {
            // Another write would only tie up another thread.
            Some(overdue) => {
                self.health.fall_sick(now, Ailment::DiskHangs);
                // A disk that was full can no longer show whether it still is, so the hang is what is known of it.
                let is_dead = overdue > timing::DISK_DEATH || self.disk.fault().is_some();
                if is_dead && self.disk.fault() != Some(DiskFault::Hung) {
                    self.disk.note_fault(now, DiskFault::Hung, 0);
                    let members = self.members.values_mut();
                    members.for_each(|member| {
                        member.complain("a read or write on its disk never finished".into())
                    });
                }
            }
            // A test might sample the same file, and write off a disk that a run needs.
            None if self.scrubber.overdue().is_some() && self.disk.fault().is_none() => {}
            None => {
                if let Some(test) = self.disk.test_due(now, is_test_due, &self.holdings) {
                    self.outbox.push(test.for_epoch(self.epoch));
                }
            }
        }
    }

    pub(super) fn note_death(&mut self, epoch: EpochId, worker: WorkerId, reason: &str) {
        let Some(member) = member_with_workers_of(&mut self.members, epoch) else { return };
        if member.workers_of(epoch).is_some_and(|it| !std::mem::replace(&mut it.has_lost_one, true)) {
            self.health.note_death(&mut self.outbox);
        }
        if member.has_workers() {
            member.blame(TroubleSource::WorkerDeath, format!("worker {worker} failed: it exited: {reason}"));
        }
    }

    pub(super) fn look_at_workers(
        &mut self,
        now: Duration,
        epoch: EpochId,
        usages: BTreeMap<WorkerId, Usage>,
    ) {
        let crowding = self.crowding();
        let Some(member) = member_with_workers_of(&mut self.members, epoch).filter(|it| it.is_at_work())
        else {
            return;
        };
        let Some(workers) = &mut member.local_workers else { return };
        let is_getting_on = workers.note_headway(now, &usages) | workers.excuse_waits(now, &usages);
        // A machine that is known to be sick is at work only because it is needed, and restarts would not cure it.
        match workers.look(now, usages, crowding).filter(|_| self.health.ailment().is_none()) {
            None | Some(Finding::Nothing) => {}
            Some(Finding::NeedsTrial) => {
                workers.begin_vigil();
                self.health.examine(now, crowding, &mut self.outbox);
            }
            Some(Finding::Idle(worker)) => {
                member.complain_of_silence(format!("worker {worker} does not answer, and is hardly running"));
                self.health.note_idle_worker(now, crowding, &mut self.outbox);
            }
        }
        if is_getting_on {
            member.tell_coordinator(ToCoordinator::Headway, &mut self.outbox);
        }
    }

    pub(super) fn take_trial(&mut self, now: Duration, result: Result<f32, String>) {
        if let Ok(share) = result {
            let workers = self.members.values_mut().filter_map(|member| member.local_workers.as_mut());
            workers.for_each(|workers| workers.note_trial(share));
        }
        let fellows = self.members.values().flat_map(|member| member.fellows());
        let mut others = BTreeSet::from_iter(fellows.chain(&self.config.hosts));
        others.remove(&self.config.address);
        self.health.take_trial(now, result, others.into_iter().collect(), &mut self.outbox);
    }

    /// Workers for each core.
    pub(super) fn crowding(&self) -> f32 {
        let workers = self.members.values().filter_map(|member| member.local_workers.as_ref());
        let for_each_core = |it: &LocalWorkers| {
            let shared = self.config.core_set.filter(|_| it.workers_of_computer() > it.workers());
            it.workers_of_computer() as f32 / shared.map_or(self.config.cores, |it| it.count).max(1) as f32
        };
        workers.filter(|it| !it.is_paused()).map(for_each_core).sum()
    }
}
