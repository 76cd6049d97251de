//! Many small runs at once on many machines, as a ranking makes them.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::{Address, EpochId};
use tidewarp_messages::{Broadcast, Message, ToAgent};
use tidewarp_phold::Phold;
use tidewarp_simulator::{Aim, Fault, Mark, Plan, PlannedFault, Script, Story, Subject};

use crate::wire::{finish, quiet_plan};

const MACHINES: usize = 24;
const RUNS: usize = 2 * MACHINES;

#[derive(Default)]
struct Watcher {
    /// How long the coordinator's fault lasts.
    length: Duration,
    spares_the_coordinator: bool,
    loading: Duration,
    workers_started: usize,
    /// Those that begin epochs: enrolments, probes and their answers.
    greetings: usize,
    /// Of each epoch with a worker: its machine, and the other that keeps its copies.
    members: BTreeMap<EpochId, [Address; 2]>,
}

impl Script for Watcher {
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        let other = || coordinator.map(|it| usize::from(it == 0));
        Aim {
            victim: if self.spares_the_coordinator { other() } else { coordinator },
            length: self.length,
            ..drawn
        }
    }

    fn time_to_load(&mut self) -> Duration {
        self.workers_started += 1;
        self.loading
    }

    fn slowness(&self, _drawn: u32) -> u32 {
        1
    }

    fn told(&mut self, message: &Message) {
        use Message::*;
        self.greetings += usize::from(matches!(
            message,
            Enrol { .. } | Probe { .. } | Probed { .. } | Ping { .. } | Pong { .. }
        ));
        if let Message::ToAgent { epoch, body: self::ToAgent::Broadcast(broadcast) } = message
            && let Broadcast::Begin { members, work: Some(work), .. } = broadcast
        {
            let at = work.workers_per_machine.iter().position(|&workers| workers > 0).unwrap();
            assert_eq!(members.len(), 2);
            self.members.insert(*epoch, [members[at].clone(), members[1 - at].clone()]);
        }
    }
}

/// One run for each core. The first is still at work when the last has begun, and the faults strike.
fn storm(machines: usize, faults: &[Fault], length: Duration) -> (Story, Watcher) {
    storm_with(machines, faults, length, |_, _| {})
}

fn storm_with(
    machines: usize,
    faults: &[Fault],
    length: Duration,
    adjust: fn(&mut Plan, &mut Watcher),
) -> (Story, Watcher) {
    let subject = Subject::of::<Phold>(
        "seed = 1\noutput.tables = ['events']\nphold = { lps = 2, start_events = 1, remote_ppm = 0, \
         lookahead = 1000, mean_delay = 1000, end = 10_000 }",
    );
    let planned = |(&fault, seconds)| PlannedFault {
        after: None,
        delay: Duration::from_secs(seconds),
        fault,
        may_follow_finish: false,
    };
    let faults = faults.iter().zip([1, 5, 5, 5, 5]).map(planned).collect();
    let mut plan = Plan {
        subject,
        faults,
        runs_ahead: 2 * machines as u64 - 1,
        awaits_other_runs: true,
        ..quiet_plan(1)
    };
    (plan.cluster.machines, plan.cluster.cores, plan.cluster.work_time) =
        (machines, 2, Duration::from_millis(80));
    (plan.settings.machines, plan.settings.workers) = (Some(1), Some(1));
    plan.settings.worker_timeout = Duration::from_secs(60);
    (plan.settings.runs_at_once, plan.settings.step) = (Some(2 * machines as u32), None);
    plan.settings.checkpoint_interval = Some(Duration::from_secs(5));
    let mut watcher = Watcher { length, loading: Duration::from_secs(30), ..Watcher::default() };
    adjust(&mut plan, &mut watcher);
    (finish(plan, &mut watcher), watcher)
}

#[test]
fn a_small_run_troubles_only_a_few_machines_and_no_machine_is_needed_by_many() {
    let (_, Watcher { greetings, members, .. }) = storm(MACHINES, &[], Duration::ZERO);
    assert_eq!(members.len(), RUNS);
    // To ask every machine would take over 1,000.
    assert!(greetings / RUNS < 100, "{} messages for each run", greetings / RUNS);
    let most = |role: usize| {
        members.values().map(|it| members.values().filter(|of| of[role] == it[role]).count()).max()
    };
    assert!(most(0) == Some(2) && most(1) <= Some(6), "{members:?}");
}

#[test]
fn a_coordinator_with_many_runs_keeps_office_and_its_runs_through_a_stall() {
    let (Story { marks, .. }, Watcher { members, .. }) =
        storm(MACHINES, &[Fault::PausedAgent], Duration::from_millis(2500));
    assert!(marks.contains_key(&Mark::Struck(Fault::PausedAgent)));
    assert_eq!((marks.get(&Mark::CoordinatorDeposed), members.len()), (None, RUNS));
}

#[test]
fn a_successor_takes_over_the_workers_that_are_loading_and_asks_few_machines_for_each() {
    let (_, Watcher { greetings, members, workers_started, .. }) =
        storm(MACHINES, &[Fault::PowerCut], Duration::from_secs(600));
    assert!((2 * RUNS - 2..=2 * RUNS).contains(&members.len()), "{} epochs", members.len());
    assert_eq!(workers_started, RUNS + 2, "only the lost machine's two begin again");
    assert!(greetings / members.len() < 200, "{} messages for each", greetings / members.len());
}

#[test]
fn lost_coordinators_are_not_held_against_runs_that_only_take_long_to_load() {
    let (Story { marks, .. }, Watcher { workers_started, .. }) =
        storm(4, &[Fault::KilledAgent; 5], Duration::from_secs(2));
    assert!(!marks.keys().any(|it| matches!(it, Mark::Stopped(_))), "{marks:?}");
    assert!(workers_started <= 8 + 5 * 3, "{workers_started} workers were started");
}

#[test]
fn a_drain_does_not_wait_for_runs_that_take_long_to_load() {
    let (_, Watcher { members, workers_started, .. }) = storm(8, &[Fault::Drain], Duration::from_secs(600));
    // The coordinator is drained, so every run has a second epoch, and only its own two workers begin again.
    assert_eq!((members.len(), workers_started), (2 * 16, 16 + 2));
}

#[test]
fn a_worker_that_has_been_loading_for_longer_than_its_timeout_outlives_the_loss_of_another_machine() {
    let (_, Watcher { members, workers_started, .. }) =
        storm_with(4, &[Fault::PowerCut], Duration::from_secs(600), |plan, watcher| {
            plan.settings.worker_timeout = Duration::from_secs(12);
            (plan.faults[0].delay, watcher.spares_the_coordinator) = (Duration::from_secs(15), true);
        });
    assert!(members.len() > 8 + 2, "no other run had a copy on the lost machine");
    assert_eq!(workers_started, 8 + 2, "only the lost machine's two begin again");
}
