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
    loading: Duration,
    workers_started: usize,
    /// Those that begin epochs: enrolments, probes and their answers.
    greetings: usize,
    /// Of each epoch with a worker: its machine, and the other that keeps its copies.
    members: BTreeMap<EpochId, [Address; 2]>,
}

impl Script for Watcher {
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        Aim { victim: coordinator, length: self.length, ..drawn }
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

/// One run for each core. The first is still at work when the last has begun, and the fault strikes.
fn storm(fault: Option<Fault>, length: Duration) -> (Story, Watcher) {
    let subject = Subject::of::<Phold>(
        "seed = 1\noutput.tables = ['events']\nphold = { lps = 2, start_events = 1, remote_ppm = 0, \
         lookahead = 1000, mean_delay = 1000, end = 10_000 }",
    );
    let planned =
        |fault| PlannedFault { after: None, delay: Duration::from_secs(1), fault, may_follow_finish: false };
    let faults = fault.map(planned).into_iter().collect();
    let mut plan =
        Plan { subject, faults, runs_ahead: RUNS as u64 - 1, awaits_other_runs: true, ..quiet_plan(1) };
    (plan.cluster.machines, plan.cluster.cores, plan.cluster.work_time) =
        (MACHINES, 2, Duration::from_millis(80));
    (plan.settings.machines, plan.settings.workers) = (Some(1), Some(1));
    plan.settings.worker_timeout = Duration::from_secs(60);
    (plan.settings.runs_at_once, plan.settings.step) = (Some(RUNS as u32), None);
    plan.settings.checkpoint_interval = Some(Duration::from_secs(5));
    let mut watcher = Watcher { length, loading: Duration::from_secs(30), ..Watcher::default() };
    (finish(plan, &mut watcher), watcher)
}

#[test]
fn a_small_run_troubles_only_a_few_machines_and_no_machine_is_needed_by_many() {
    let (_, Watcher { greetings, members, .. }) = storm(None, Duration::ZERO);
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
        storm(Some(Fault::PausedAgent), Duration::from_millis(2500));
    assert!(marks.contains_key(&Mark::Struck(Fault::PausedAgent)));
    assert_eq!((marks.get(&Mark::CoordinatorDeposed), members.len()), (None, RUNS));
}

#[test]
fn a_successor_takes_over_the_workers_that_are_loading_and_asks_few_machines_for_each() {
    let (_, Watcher { greetings, members, workers_started, .. }) =
        storm(Some(Fault::PowerCut), Duration::from_secs(600));
    assert!((2 * RUNS - 2..=2 * RUNS).contains(&members.len()), "{} epochs", members.len());
    assert_eq!(workers_started, RUNS + 2, "only the lost machine's two begin again");
    assert!(greetings / members.len() < 200, "{} messages for each", greetings / members.len());
}
