//! What the queue owes to runs that share a cluster: that each one's limit holds, that a lone run has every machine, and
//! that allotments lie apart and keep their sizes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_catalog::Entry;
use tidewarp_checkpoint::{EpochId, Lineage, Outcome, Priority, RunId, Settings};
use tidewarp_coordinator::Record;
use tidewarp_messages::{Broadcast, Message, Poll, ToAgent, Work};

use super::machine::{Life, Machine, MachineId, machine_at};
use super::stops::SETTLING;
use super::{RUN, World};
use crate::{Fault, Mark, Plan};

#[derive(Default)]
pub struct Allotments {
    /// Of each run's latest epoch with workers.
    latest: BTreeMap<RunId, Allotment>,
    begun: BTreeSet<EpochId>,
    /// How many machines each run that is going had when the record last took note of it.
    recorded: BTreeMap<(RunId, Lineage), usize>,
    /// When each machine last said that it was sick. It may go on saying so for 80 s after the fault, until its next trial.
    sick_at: BTreeMap<MachineId, Duration>,
}

struct Allotment {
    epoch: EpochId,
    coordinator: Life,
    /// Whether the run left it to the queue.
    is_given: bool,
    /// Whether the run has since stopped, or gone back to the queue.
    is_given_back: bool,
    machines: BTreeSet<MachineId>,
    /// Whether it left out a sound machine that no other run had.
    passed_one_over: bool,
    began: Duration,
    /// The latest round, and when that began.
    polled: (u64, Duration),
}

/// Of an even number of runs ahead, the first wants the cluster to itself, though it uses only one machine.
pub fn settings_of(plan: &Plan, run: RunId) -> Settings {
    let copies = plan.other_copies.filter(|_| run != RUN && !run.0.is_multiple_of(3));
    let priority = if run == RUN { plan.settings.priority } else { Priority::Normal };
    let settings =
        Settings { copies: copies.unwrap_or(plan.settings.copies), priority, ..plan.settings.clone() };
    if run.0 == plan.earlier_runs + 1 && plan.runs_ahead > 0 && plan.runs_ahead.is_multiple_of(2) {
        Settings { runs_at_once: Some(1), machines: Some(1), ..settings }
    } else {
        settings
    }
}

fn started(record: &Record) -> impl Iterator<Item = &Entry> {
    record.runs.entries().filter(|entry| entry.outcome == Outcome::Running && !entry.is_queued())
}

impl World<'_> {
    pub(super) fn check_started_runs(&mut self, record: &Record) {
        let most_allotments = (self.machines.len() / 2).max(2);
        for entry in started(record) {
            let count = started(record)
                .filter(|it| self.priority_of(it.run()) == self.priority_of(entry.run()))
                .count();
            let limit = settings_of(&self.plan, entry.run()).most_runs_at_once();
            assert!(
                count <= limit.map_or(most_allotments, |it| it as usize),
                "too many runs are going at once"
            );
        }
        let Allotments { latest, recorded, .. } = &mut self.checker.allotments;
        for ((run, _), _) in recorded.extract_if(.., |&(run, _), _| started(record).all(|it| it.run() != run))
        {
            latest.entry(run).and_modify(|it| it.is_given_back = true);
        }
        for entry in started(record) {
            let is_settled =
                |it: &&Allotment| it.is_given && !it.is_given_back && it.epoch == entry.settled.epoch;
            if let Some(allotment) = latest.get(&entry.run()).filter(is_settled) {
                recorded.insert((entry.run(), allotment.epoch.lineage), allotment.machines.len());
            }
        }
    }

    /// Whether the watched run is queued behind others that leave it no room.
    pub(super) fn waits_its_turn(&self) -> bool {
        let Some((record, own)) = self.register.record.as_ref().zip(self.register.entry()) else {
            return false;
        };
        if !self.plan.settings.priority.is_normal() {
            return self.is_kept_off_by_higher_runs(record, own);
        }
        // The limits are those that were asked for, so that a wrong one in the record cannot excuse itself.
        let limit_of = |entry: &Entry| settings_of(&self.plan, entry.run()).most_runs_at_once();
        let mut limits = started(record).chain([own]).filter_map(limit_of);
        let is_at_a_limit = limits.any(|limit| started(record).count() >= limit as usize);
        own.is_queued() && (is_at_a_limit || limit_of(own).is_none() && !self.has_a_free_allotment(record))
    }

    /// Whether they have machines that it needs. One that has yet to be placed may take any.
    fn is_kept_off_by_higher_runs(&self, record: &Record, own: &Entry) -> bool {
        let mut held = BTreeSet::new();
        for entry in started(record).filter(|it| self.priority_of(it.run()) > self.priority_of(RUN)) {
            let Some(machines) = self.machines_of(entry.run()) else { return true };
            held.extend(machines);
        }
        if !own.is_queued() {
            return self.machines_of(RUN).is_some_and(|it| !it.is_disjoint(&held));
        }
        let (settings, sound) = (&self.plan.settings, self.sound_machines().count());
        let usual = settings.most_runs_at_once().map_or(self.least_allotment(), |_| sound);
        let wanted = settings.machines.map_or(usual, |it| it as usize).min(sound);
        !held.is_empty()
            && self.sound_machines().filter(|it| !held.contains(&machine_at(&it.address))).count() < wanted
    }

    /// `None` unless the coordinator that placed the run is still alive.
    fn machines_of(&self, run: RunId) -> Option<&BTreeSet<MachineId>> {
        let allotment = self.checker.allotments.latest.get(&run)?;
        let is_known = self.machines[allotment.coordinator.machine].life() == Some(allotment.coordinator);
        is_known.then_some(&allotment.machines)
    }

    fn least_allotment(&self) -> usize {
        self.machines.len().div_ceil(10).max(2)
    }

    /// Whether a run of a higher priority has been placed on its machines since it was.
    fn has_been_displaced(&self, run: RunId) -> bool {
        let latest = &self.checker.allotments.latest;
        let mut higher = latest.iter().filter(|(it, _)| self.priority_of(**it) > self.priority_of(run));
        latest.get(&run).is_some_and(|own| {
            higher.any(|(_, it)| it.began > own.began && !it.machines.is_disjoint(&own.machines))
        })
    }

    /// The queue may wait for the machines of a run whose allotment it does not yet know.
    fn has_a_free_allotment(&self, record: &Record) -> bool {
        let taken = started(record).map(|entry| self.machines_of(entry.run()).map(BTreeSet::len));
        let least = self.least_allotment();
        taken.sum::<Option<usize>>().is_some_and(|it| it == 0 || it + least <= self.sound_machines().count())
    }

    pub(super) fn is_fit(&self, machine: MachineId) -> bool {
        !self.was_lately_sick(&self.machines[machine]) && self.is_sound(&self.machines[machine])
    }

    pub(super) fn was_lately_sick(&self, machine: &Machine) -> bool {
        let sick_at = self.checker.allotments.sick_at.get(&machine_at(&machine.address));
        sick_at.is_some_and(|&then| self.now < then + SETTLING)
    }

    /// A broadcast is first seen as the coordinator sends it.
    pub(super) fn observe_sharing(&mut self, sender: Life, message: &Message) {
        // A coordinator's own heartbeats never reach the network, so the sender is asked what its last one said.
        if self.agent(sender).is_some_and(|agent| agent.state.ailment().is_some()) {
            self.checker.allotments.sick_at.insert(sender.machine, self.now);
        }
        let &Message::ToAgent { epoch, body: ToAgent::Broadcast(ref broadcast) } = message else { return };
        match broadcast {
            Broadcast::Begin { work: Some(work), .. } if self.checker.allotments.begun.insert(epoch) => {
                self.check_allotment(sender, epoch, work)
            }
            Broadcast::Poll(poll) => self.check_apart(epoch, poll),
            _ => {}
        }
    }

    fn check_allotment(&mut self, coordinator: Life, epoch: EpochId, work: &Work) {
        let (run, members) = (self.checker.run_of_epoch[&epoch], &self.checker.members[&epoch]);
        let with_workers = members.iter().zip(&work.workers_per_machine).filter(|&(_, &workers)| workers > 0);
        let machines: BTreeSet<_> = with_workers.map(|(&machine, _)| machine).collect();
        let is_spare = |machine: &MachineId| self.is_fit(*machine) && !machines.contains(machine);
        let spare: Vec<_> = members.iter().copied().filter(is_spare).collect();

        let Allotments { latest, recorded, .. } = &self.checker.allotments;
        let others = || latest.iter().filter(|&(&other, _)| other != run).map(|(_, allotment)| allotment);
        let passed_one_over = spare.iter().any(|it| others().all(|other| !other.machines.contains(it)));
        // A coordinator could otherwise escape every check below, by making up a limit.
        let limit = work.settings.most_runs_at_once();
        let was_asked_for = limit == settings_of(&self.plan, run).most_runs_at_once()
            || self.operator.limits_given.contains(&limit);
        assert!(was_asked_for, "run {run} was given settings that nobody asked for");
        let is_given = limit.is_none();
        if is_given && !spare.is_empty() {
            let is_over =
                |it: &RunId| it.0 <= self.plan.earlier_runs && !self.other_users.resumed.contains(it);
            let is_lone = self.checker.run_of_epoch.values().all(|it| *it == run || is_over(it));
            assert!(!is_lone, "a lone run was not given {spare:?}");
            // A run that is cancelled and resumed is given a new allotment, perhaps before the record has shown the stop.
            // So is one that has given way.
            let may_be_new = self.checker.cancelled.contains(&run) || self.has_been_displaced(run);
            // A coordinator that is itself disturbed takes sound machines for lost, and then keeps them on probation.
            let were_left_out = latest
                .get(&run)
                .is_some_and(|last| spare.iter().all(|it| !self.checker.members[&last.epoch].contains(it)));
            let are_on_probation = were_left_out && !self.is_sound(&self.machines[coordinator.machine]);
            if let Some(&before) =
                recorded.get(&(run, epoch.lineage)).filter(|_| !may_be_new && !are_on_probation)
            {
                assert!(
                    machines.len() >= before,
                    "run {run} had {before} machines, and now has {machines:?}"
                );
                self.mark(if machines.len() > before { Mark::AllotmentGrew } else { Mark::AllotmentKept });
            }
        }
        if !is_given {
            // A run that is resumed with its own choice of workers or machines gives up its allotment.
            self.checker.allotments.recorded.retain(|&(other, _), _| other != run);
        }
        let polled = (0, Duration::ZERO);
        let allotment = Allotment {
            epoch,
            coordinator,
            is_given,
            is_given_back: false,
            machines,
            passed_one_over,
            began: self.now,
            polled,
        };
        self.checker.allotments.latest.insert(run, allotment);
    }

    /// Two epochs are at work together if each is polled after the other began.
    fn check_apart(&mut self, epoch: EpochId, poll: &Poll) {
        let (run, latest) = (self.checker.run_of_epoch[&epoch], &mut self.checker.allotments.latest);
        let Some(own) = latest.get_mut(&run).filter(|it| it.epoch == epoch && it.polled.0 < poll.round)
        else {
            return;
        };
        own.polled = (poll.round, self.now);
        let (own, latest) = (&self.checker.allotments.latest[&run], &self.checker.allotments.latest);
        let is_beside =
            |other: &&Allotment| other.coordinator == own.coordinator && other.polled.1 > own.began;
        let peers =
            latest.iter().filter(|(it, _)| self.priority_of(**it) == self.priority_of(run)).map(|(_, it)| it);
        let earlier = peers.filter(|other| other.began < own.began && other.is_given && own.is_given);
        let mut apart = 0;
        for other in earlier.filter(is_beside) {
            let is_apart = own.machines.is_disjoint(&other.machines);
            assert!(
                is_apart || (self.may_lack_machines() && !own.passed_one_over),
                "the allotments {:?} and {:?} overlap for no reason",
                own.machines,
                other.machines
            );
            apart += u64::from(is_apart);
        }
        self.mark_times(Mark::RunsApart, apart);
    }

    /// Whether allotments may have come to add up to more than the machines that there are.
    fn may_lack_machines(&self) -> bool {
        self.story.marks.keys().any(|mark| match mark {
            Mark::Struck(fault) => {
                !matches!(fault, Fault::OtherRun | Fault::Deletion | Fault::Cancel | Fault::OtherCancel)
            }
            mark => *mark == Mark::MemoryLacking,
        })
    }
}
