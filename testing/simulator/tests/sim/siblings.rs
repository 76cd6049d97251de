//! Agents that share a computer work as one machine, and each answers only for its own failures.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewarp_balance::Metric;
use tidewarp_checkpoint::{Address, EpochId};
use tidewarp_messages::{Broadcast, Message, ToAgent, TroubleSource, Work};
use tidewarp_phold::Phold;
use tidewarp_simulator::{Aim, FULL_SIZE_EVERY, Fault, Mark, Plan, PlannedFault, Script, Story, Subject};

use crate::wire::{finish, needed_an_operator, quiet_plan};

const COMPUTERS: usize = 4;
const AGENTS: usize = 3 * COMPUTERS;

struct Epoch {
    began: Duration,
    members: Arc<[Address]>,
    heads: Arc<[u32]>,
    work: Arc<Work>,
}

impl Epoch {
    /// By tile.
    fn computers(&self) -> Vec<usize> {
        self.agents().into_iter().map(|it| it % COMPUTERS).collect()
    }

    fn agents(&self) -> Vec<usize> {
        let members = self.members.iter().zip(&self.work.workers_per_machine);
        let of_workers =
            Vec::from_iter(members.flat_map(|(it, &workers)| vec![number(it); workers as usize]));
        self.work.owners.iter().map(|&owner| of_workers[owner as usize]).collect()
    }
}

fn number(machine: &str) -> usize {
    machine[1..].parse().unwrap()
}

#[derive(Default)]
struct Watcher {
    /// Its place among the agents of the first computer that does not coordinate.
    place: usize,
    length: Duration,
    now: Duration,
    coordinator: Option<usize>,
    struck: Option<(Duration, Address)>,
    epochs: BTreeMap<EpochId, Epoch>,
    names: BTreeMap<u64, Address>,
    /// The machines that some heartbeat has held a trouble or an ailment against.
    accused: BTreeSet<Address>,
    /// Channels close as an epoch ends, and the coordinator no longer heeds that.
    live_epoch: Option<EpochId>,
    /// The processes that know their speed.
    rated: BTreeSet<u64>,
    cuts: BTreeSet<u32>,
    for_coordinator: usize,
}

impl Script for Watcher {
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        let computer = (coordinator.unwrap() + 1) % COMPUTERS;
        let members = self.epochs.values().last().unwrap().members.iter();
        let victim = members.filter(|it| number(it) % COMPUTERS == computer).nth(self.place).unwrap();
        (self.struck, self.coordinator) = (Some((self.now, victim.clone())), coordinator);
        Aim { victim: Some(number(victim)), length: self.length, ..drawn }
    }

    fn slowness(&self, _drawn: u32) -> u32 {
        1
    }

    fn note_time(&mut self, now: Duration) {
        self.now = now;
    }

    fn told(&mut self, message: &Message) {
        match message {
            Message::ToAgent { epoch, body: ToAgent::Broadcast(broadcast) } => match broadcast.clone() {
                Broadcast::Begin { members, incarnations, heads, work: Some(work), .. } => {
                    self.names.extend(incarnations.iter().copied().zip(members.iter().cloned()));
                    self.epochs.entry(*epoch).or_insert(Epoch { began: self.now, members, heads, work });
                }
                Broadcast::Dismiss => self.live_epoch = None,
                Broadcast::Poll(poll) => self.cuts.extend(poll.cut),
                _ => {}
            },
            Message::Enrol { epoch, .. } => self.live_epoch = Some(*epoch),
            Message::LeaderHeartbeat(it) => {
                self.live_epoch.take_if(|live| *live <= it.latest_epoch && !it.live_epochs.contains(live));
            }
            Message::ToCoordinator { .. } => self.for_coordinator += 1,
            Message::AgentHeartbeat(heartbeat, _) => {
                self.rated.extend(heartbeat.fitness.speed.is_known().then_some(heartbeat.incarnation));
                let itself = self.names.get(&heartbeat.incarnation);
                self.accused.extend(itself.filter(|_| heartbeat.ailment.is_some()).cloned());
                let live = heartbeat.epochs.iter().filter(|(epoch, _)| Some(*epoch) == self.live_epoch);
                for trouble in live.filter_map(|(_, it)| it.as_ref()) {
                    self.accused.extend(match &trouble.source {
                        TroubleSource::Link => None,
                        // The coordinator closes its own before anyone can hear that the epoch is over.
                        TroubleSource::Channel(peer) => {
                            Some(peer.clone()).filter(|it| Some(number(it)) != self.coordinator)
                        }
                        _ => itself.cloned(),
                    });
                }
            }
            _ => {}
        }
    }
}

/// The hosts are listed port by port, so no siblings are side by side.
fn plan(seed: u64, agents: usize, are_siblings: bool) -> Plan {
    let mut plan = quiet_plan(seed);
    plan.subject = Subject::of::<Phold>(&format!(
        "seed = {seed}\noutput.tables = ['events']\nphold = {{ lps = 48, start_events = 1, remote_ppm = 700_000, \
         lookahead = 1, mean_delay = 1_000_000_000, end = 40_000_000_000 }}"
    ));
    (plan.cluster.machines, plan.cluster.work_time) = (agents, Duration::from_millis(3));
    plan.cluster.computers = (0..agents).map(|it| it % COMPUTERS).filter(|_| are_siblings).collect();
    plan.settings.workers = Some(AGENTS as u32);
    plan.settings.checkpoint_interval = Some(Duration::from_millis(300));
    plan
}

fn watch(plan: Plan, mut watcher: Watcher) -> (Story, Watcher) {
    let story = finish(plan, &mut watcher);
    assert!(!needed_an_operator(&story));
    (story, watcher)
}

fn strike(mut plan: Plan, fault: Fault, after: Mark, place: usize, seconds: u64) -> Watcher {
    let planned = |fault, after, delay| PlannedFault { after, delay, fault, may_follow_finish: false };
    // The first does nothing but wait until some state has been saved.
    plan.faults = vec![
        planned(Fault::CommandArrives, None, Duration::from_millis(1500)),
        planned(fault, Some(after), Duration::ZERO),
    ];
    watch(plan, Watcher { place, length: Duration::from_secs(seconds), ..Watcher::default() }).1
}

#[test]
fn three_agents_on_each_computer_are_dealt_to_and_heard_from_as_one_is() {
    let [(_, one), (story, three)] =
        [COMPUTERS, AGENTS].map(|agents| watch(plan(1, agents, true), Watcher::default()));
    assert_eq!(story.marks[&Mark::SharedRelay] as usize, AGENTS - COMPUTERS);
    let [alone, together] = [&one, &three].map(|it| it.epochs.values().next().unwrap());
    assert_eq!(together.computers(), alone.computers());
    assert_eq!(*together.heads, [0, 0, 0, 3, 3, 3, 6, 6, 6, 9, 9, 9]);
    // The coordinator's own head is another agent, and so has to send what it would otherwise have kept to itself.
    let for_each_cut = |it: &Watcher| it.for_coordinator / it.cuts.len();
    assert!(for_each_cut(&three) < 2 * for_each_cut(&one), "{:?}", [&one, &three].map(for_each_cut));
}

#[test]
fn any_sibling_may_be_the_next_head_and_so_each_learns_the_computers_speed() {
    let mut plan = plan(1, AGENTS, true);
    (plan.settings.balancer, plan.cluster.work_time) = (Metric::Committed, Duration::from_millis(10));
    // The coordinator's own heartbeats are on no wire.
    assert_eq!(watch(plan, Watcher::default()).1.rated.len(), AGENTS - 1);
}

#[test]
fn a_cluster_on_one_computer_uses_the_network() {
    let mut plan = plan(1, AGENTS, true);
    plan.cluster.computers.fill(0);
    assert!(!watch(plan, Watcher::default()).0.marks.contains_key(&Mark::SharedRelay));
}

#[test]
fn a_lost_sibling_is_blamed_alone_and_found_as_soon_as_any_machine_and_no_tile_leaves_its_computer() {
    for fault in [Fault::KilledAgent, Fault::PowerCut, Fault::PausedAgent, Fault::PausedMachine] {
        for (seed, after) in [(1, Mark::Published), (2, Mark::Cut), (3, Mark::Assembly)] {
            let stall = |are_siblings, place| {
                let watcher = strike(plan(seed, AGENTS, are_siblings), fault, after, place, 120);
                let (struck_at, victim) = watcher.struck.clone().unwrap();
                let case = format!("{fault:?} on agent {place} after {after:?}");
                let [before, next] = Vec::from_iter(watcher.epochs.values())[..] else { panic!("{case}") };
                assert!(watcher.accused.iter().all(|it| *it == victim), "{case}: {:?}", watcher.accused);
                assert_eq!(next.work.workers_per_machine.iter().filter(|&&it| it > 0).count(), AGENTS - 1);
                assert!(!are_siblings || next.computers() == before.computers(), "{case}");
                let mut moved =
                    before.agents().into_iter().zip(next.agents()).filter(|(from, to)| from != to);
                assert!(!are_siblings || moved.all(|(from, _)| from == number(&victim)), "{case}");
                next.began - struck_at
            };
            let (alone, shared) = (stall(false, 0), [0, 1, 2].map(|place| stall(true, place)));
            // Heartbeats fall at other moments.
            let limit = alone + Duration::from_millis(150);
            assert!(shared.iter().all(|&it| it <= limit), "{fault:?} after {after:?}: {shared:?}, {alone:?}");
        }
    }
}

#[test]
fn a_workers_failure_is_held_against_its_own_agent() {
    for fault in [Fault::KilledWorker, Fault::PausedWorker, Fault::StarvedMachine, Fault::DoomedWorkers] {
        for place in 0..3 {
            let watcher = strike(plan(4, AGENTS, true), fault, Mark::Published, place, 120);
            assert_eq!(watcher.accused, [watcher.struck.unwrap().1].into(), "{fault:?} on agent {place}");
        }
    }
}

#[test]
fn a_sibling_that_comes_back_takes_its_place_again() {
    for place in 0..3 {
        let mut plan = plan(5, AGENTS, true);
        plan.cluster.work_time *= 4;
        let watcher = strike(plan, Fault::KilledAgent, Mark::Published, place, 2);
        let [first, _, .., last] = Vec::from_iter(watcher.epochs.values())[..] else {
            panic!("agent {place}")
        };
        assert_eq!(last.work.workers_per_machine, [1; AGENTS]);
        assert_eq!(last.computers(), first.computers());
    }
}

#[test]
fn six_hundred_agents_on_a_hundred_computers_keep_the_promises() {
    let mut plan = Plan::draw_plain(FULL_SIZE_EVERY);
    (plan.cluster.machines, plan.cluster.cores, plan.seed) = (600, 1, plan.seed + 1);
    plan.cluster.computers = (0..600).map(|it| it % 100).collect();
    let watcher = strike(plan, Fault::KilledAgent, Mark::Cut, 0, 6);
    assert!(watcher.epochs.len() > 1);
    for Epoch { heads, work, .. } in watcher.epochs.values() {
        let mut workers = BTreeMap::<u32, u32>::new();
        heads
            .iter()
            .zip(&work.workers_per_machine)
            .for_each(|(head, own)| *workers.entry(*head).or_default() += own);
        assert_eq!(Vec::from_iter(workers.into_values()), [6; 100]);
    }
}
