//! Machines join and are drained, and no committed work is lost. The world checks the copies of each that is drained.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewarp_checkpoint::EpochId;
use tidewarp_messages::{Broadcast, Message, ToAgent};
use tidewarp_simulator::{Aim, Fault, Mark, PlannedFault, Script, Story};

use crate::wire::{finish, needed_an_operator, quiet_plan};

/// They are cancelled, so that there are pieces to copy.
const EARLIER_RUNS: u64 = 2;

#[derive(Default)]
struct Witness {
    /// For each fault, how many machines along from the first coordinator it strikes.
    offsets: std::vec::IntoIter<usize>,
    machines: usize,
    coordinator: Option<usize>,
    /// The first and the last GVT of each epoch that had workers.
    spans: BTreeMap<EpochId, [u64; 2]>,
}

impl Script for Witness {
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        self.coordinator = self.coordinator.or(coordinator);
        let victim = (self.coordinator.unwrap() + self.offsets.next().unwrap()) % self.machines;
        Aim { victim: Some(victim), length: Duration::from_secs(10), ..drawn }
    }

    fn told(&mut self, message: &Message) {
        let Message::ToAgent { epoch, body: ToAgent::Broadcast(broadcast) } = message else { return };
        match (broadcast, self.spans.get_mut(epoch)) {
            (Broadcast::Begin { work: Some(work), .. }, None)
                if work.scenario.history.run.0 > EARLIER_RUNS =>
            {
                self.spans.insert(*epoch, [work.gvt; 2]);
            }
            (Broadcast::Poll(poll), Some([_, last])) => *last = poll.gvt.max(*last),
            _ => {}
        }
    }
}

/// Each change has its machine, and the milliseconds since the one before. Gives the number of epochs too.
fn lose_no_work(seed: u64, machines: usize, changes: &[(Fault, usize, u64)]) -> (Story, usize) {
    let mut plan = quiet_plan(seed);
    (plan.cluster.machines, plan.cluster.work_time) = (machines, Duration::from_millis(3));
    (plan.settings.checkpoint_interval, plan.earlier_runs) = (Some(Duration::from_secs(2)), EARLIER_RUNS);
    let planned = |&(fault, _, delay): &(Fault, usize, u64)| PlannedFault {
        after: None,
        delay: Duration::from_millis(delay),
        fault,
        may_follow_finish: true,
    };
    plan.faults = changes.iter().map(planned).collect();
    let offsets = Vec::from_iter(changes.iter().map(|it| it.1)).into_iter();
    let mut witness = Witness { offsets, machines, ..Witness::default() };
    let story = finish(plan, &mut witness);
    let spans = Vec::from_iter(witness.spans.into_values());
    assert!(spans.windows(2).all(|it| it[0][1] == it[1][0]), "seed {seed} lost committed work: {spans:?}");
    assert!(!needed_an_operator(&story));
    (story, spans.len())
}

#[test]
fn machines_that_are_drained_together_share_a_cut() {
    for seed in 0..20 {
        let (story, epochs) = lose_no_work(seed, 6, &[(Fault::Drain, 1, 3000), (Fault::Drain, 4, 0)]);
        assert_eq!((story.marks[&Mark::Drained], epochs), (2, 2), "seed {seed}");
    }
}

#[test]
fn a_machine_that_joins_costs_one_cut() {
    for seed in 0..20 {
        assert_eq!(lose_no_work(seed, 3, &[(Fault::NewMachine, 0, 3000)]).1, 2, "seed {seed}");
    }
}

#[test]
fn a_join_and_a_drain_share_a_cut() {
    for seed in 0..20 {
        let (story, epochs) = lose_no_work(seed, 4, &[(Fault::NewMachine, 0, 3000), (Fault::Drain, 1, 0)]);
        assert_eq!((story.marks[&Mark::Drained], epochs), (1, 2), "seed {seed}");
    }
}

#[test]
fn the_coordinator_is_drained() {
    for seed in 0..20 {
        assert_eq!(lose_no_work(seed, 4, &[(Fault::Drain, 0, 3000)]).0.marks[&Mark::Drained], 1);
    }
}

#[test]
fn a_machine_that_cannot_be_spared_is_drained_once_another_has_joined() {
    for seed in 0..20 {
        let changes = [(Fault::Drain, 1, 3000), (Fault::NewMachine, 0, 500), (Fault::Drain, 1, 4000)];
        let marks = lose_no_work(seed, 2, &changes).0.marks;
        assert_eq!([Mark::DrainRefused, Mark::Drained].map(|it| marks[&it]), [1, 1], "seed {seed}");
    }
}
