//! A cluster so large that its heartbeats are spaced out, and only some machines make parts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::EpochId;
use tidewarp_messages::{Broadcast, Message, ToAgent};
use tidewarp_phold::Phold;
use tidewarp_simulator::{Aim, Fault, Plan, PlannedFault, Script, Subject};

use crate::wire::{finish, quiet_plan};

const MACHINES: usize = 300;

#[derive(Default)]
struct Watcher {
    faults: usize,
    heartbeats: u32,
    members: BTreeMap<EpochId, usize>,
    makers: BTreeSet<u32>,
}

impl Script for Watcher {
    /// First the coordinator, and then a machine far from it.
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        let victim = coordinator.map(|it| (it + self.faults * MACHINES / 2) % MACHINES);
        self.faults += 1;
        Aim { victim, length: Duration::from_secs(10), ..drawn }
    }

    fn slowness(&self, _drawn: u32) -> u32 {
        1
    }

    fn told(&mut self, message: &Message) {
        self.heartbeats += u32::from(matches!(message, Message::AgentHeartbeat(..)));
        let Message::ToAgent { epoch, body: ToAgent::Broadcast(broadcast) } = message else { return };
        match broadcast {
            Broadcast::Begin { members, work: Some(_), .. } => _ = self.members.insert(*epoch, members.len()),
            Broadcast::Assemble { orders, .. } => {
                self.makers.extend(orders.iter().filter(|it| it.tail.is_none()).map(|it| it.maker))
            }
            _ => {}
        }
    }
}

#[test]
fn three_hundred_machines_survive_losses_with_few_heartbeats_and_makers() {
    let cut = |ms| PlannedFault {
        after: None,
        delay: Duration::from_millis(ms),
        fault: Fault::PowerCut,
        may_follow_finish: false,
    };
    let subject = Subject::of::<Phold>(
        "seed = 1\noutput.tables = ['events']\nphold = { lps = 300, start_events = 1, remote_ppm = 100_000, \
         reach = 2, lookahead = 1000, mean_delay = 2000, end = 300_000 }",
    );
    let mut plan = Plan { subject, faults: [2000, 6000].map(cut).into(), ..quiet_plan(1) };
    (plan.settings.checkpoint_interval, plan.settings.step, plan.settings.workers) = (None, None, None);
    (plan.cluster.machines, plan.cluster.cores) = (MACHINES, 1);
    plan.cluster.work_time = Duration::from_millis(100);
    let mut watcher = Watcher::default();
    let rate = 1.0 / finish(plan, &mut watcher).lasted.as_secs_f64() * f64::from(watcher.heartbeats);
    assert!(rate < 1000.0, "{rate} heartbeats a second");
    assert_eq!(Vec::from_iter(watcher.members.into_values().take(3)), [300, 299, 298]);
    assert_eq!(BTreeSet::from_iter(watcher.makers.iter().map(|rank| rank % 3)).len(), 1);
}

/// Strikes a machine and perhaps those after it, and times how long the next epoch takes to enrol, and to begin.
#[derive(Default)]
struct Stopwatch {
    /// Or else the coordinator.
    victim: Option<usize>,
    now: Duration,
    struck_at: Option<Duration>,
    delay: Option<Duration>,
    delay_to_begin: Option<Duration>,
}

impl Script for Stopwatch {
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        self.struck_at = Some(self.now);
        let victim = self.victim.or(coordinator);
        self.victim = victim.map(|it| it + 1);
        Aim { victim, length: Duration::from_secs(10), ..drawn }
    }

    fn slowness(&self, _drawn: u32) -> u32 {
        1
    }

    fn note_time(&mut self, now: Duration) {
        self.now = now;
    }

    fn told(&mut self, message: &Message) {
        let delay = match message {
            Message::Enrol { .. } => &mut self.delay,
            Message::ToAgent { body: ToAgent::Broadcast(Broadcast::Begin { .. }), .. } => {
                &mut self.delay_to_begin
            }
            _ => return,
        };
        *delay = delay.or(self.struck_at.map(|then| self.now - then));
    }
}

fn time_to_miss(victim: Option<usize>) -> Duration {
    strike(victim, Fault::PowerCut, 1).delay.expect("the run goes on without it")
}

/// The fault strikes a whole computer, and each has so many agents.
fn strike(victim: Option<usize>, fault: Fault, agents: usize) -> Stopwatch {
    let subject = Subject::of::<Phold>(&format!(
        "seed = 1\noutput.tables = ['events']\nphold = {{ lps = {MACHINES}, start_events = 1, remote_ppm = 100_000, \
         reach = 2, lookahead = 1000, mean_delay = 2000, end = 30_000 }}"
    ));
    let delays = (0..agents).map(|it| Duration::from_millis(if it == 0 { 1000 } else { 0 }));
    let faults =
        delays.map(|delay| PlannedFault { after: None, delay, fault, may_follow_finish: false }).collect();
    let mut plan = Plan { subject, faults, ..quiet_plan(1) };
    (plan.settings.checkpoint_interval, plan.settings.step, plan.settings.workers) = (None, None, None);
    (plan.cluster.machines, plan.cluster.cores) = (MACHINES, 1);
    plan.cluster.work_time = Duration::from_millis(100);
    plan.cluster.computers.extend((0..MACHINES).filter(|_| agents > 1).map(|it| it / agents));
    let mut stopwatch = Stopwatch { victim, ..Stopwatch::default() };
    finish(plan, &mut stopwatch);
    stopwatch
}

#[test]
fn the_next_epoch_waits_for_no_agent_of_a_silent_computer() {
    let Stopwatch { delay, delay_to_begin, .. } = strike(Some(MACHINES - 12), Fault::PausedMachine, 6);
    let enrolling = delay_to_begin.unwrap() - delay.unwrap();
    assert!(enrolling < Duration::from_millis(300), "{enrolling:?} to enrol the rest");
}

#[test]
fn a_loss_is_noticed_sooner_than_spaced_heartbeats_could_show_it() {
    // The first is a parent in the tree.
    for victim in [MACHINES / 17, MACHINES - 2] {
        let delay = time_to_miss(Some(victim));
        assert!(delay < Duration::from_millis(800), "{delay:?} to miss machine {victim}");
    }
}

#[test]
fn a_lost_coordinator_of_three_hundred_machines_is_replaced_as_soon_as_any_other() {
    let delay = time_to_miss(None);
    assert!(delay < Duration::from_millis(800), "{delay:?} to replace the coordinator");
}
