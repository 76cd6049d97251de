//! What each fault costs a run, by the simulator's clock. `--nocapture` shows the figures.

use std::time::Duration;

use tidewarp_checkpoint::Pacing;
use tidewarp_phold::Phold;
use tidewarp_simulator::{Aim, Fault, Mark, Plan, PlannedFault, Script, Story, Subject, Unscripted};

use crate::wire::{finish, quiet_plan};

const MACHINES: usize = 7;
const SEEDS: u64 = 10;

struct Victim {
    /// How far along the list from the coordinator the victim is.
    offset: usize,
    length: Duration,
}

impl Script for Victim {
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        Aim { victim: coordinator.map(|it| (it + self.offset) % MACHINES), length: self.length, ..drawn }
    }
}

/// It takes some ten seconds, with a checkpoint in each.
fn plan(seed: u64, fault: Option<Fault>) -> Plan {
    let mut plan = quiet_plan(seed);
    plan.subject = Subject::of::<Phold>(&format!(
        "seed = {seed}\noutput.tables = ['events']\nphold = {{ lps = 14, start_events = 2, remote_ppm = 700_000, \
         lookahead = 10, mean_delay = 20, end = 12_000 }}"
    ));
    (plan.cluster.machines, plan.settings.step) = (MACHINES, None);
    plan.settings.checkpoint_interval = Some(Duration::from_secs(1));
    // So that the pace is set by the network, and is the same with a machine fewer.
    plan.settings.pacing = Pacing::LockStep;
    plan.cluster.work_time = Duration::from_micros(10);
    let delay = Duration::from_millis(2500 + 100 * seed);
    plan.faults.extend(fault.map(|fault| PlannedFault {
        after: None,
        delay,
        fault,
        may_follow_finish: false,
    }));
    plan
}

fn stories(fault: Fault, offset: usize) -> impl Iterator<Item = (f64, Story)> {
    let seconds = |story: &Story| story.finished_at.expect("it finishes").as_secs_f64();
    // The rest outlast the run, but a long fault of this kind would kill every later worker too.
    let length = Duration::from_secs(if fault == Fault::KilledWorker { 1 } else { 40 });
    (1..=SEEDS).map(move |seed| {
        let calm = finish(plan(seed, None), &mut Unscripted);
        assert!(seconds(&calm) > 6.0, "the run is over in {} s", seconds(&calm));
        let story = finish(plan(seed, Some(fault)), &mut Victim { offset, length });
        (seconds(&story) - seconds(&calm), story)
    })
}

#[test]
fn no_fault_costs_more_than_it_should() {
    use Fault::*;
    let limits = [
        (DestroyedMachine, 2.0),
        (KilledWorker, 1.5),
        (PausedWorker, 3.0),
        (NewMachine, 1.0),
        (DyingWorkers, 5.0),
        (HungDisk, 5.0),
        (StarvedWorker, 5.0),
        (StarvedMachine, 5.0),
    ];
    let mut misses = Vec::new();
    for ((fault, limit), (offset, victim)) in
        limits.into_iter().flat_map(|limit| [(limit, (0, "the coordinator's")), (limit, (3, "another"))])
    {
        let costs: Vec<f64> = stories(fault, offset).map(|(cost, _)| cost).collect();
        let (mean, worst) = (costs.iter().sum::<f64>() / SEEDS as f64, costs.into_iter().fold(0.0, f64::max));
        println!("{fault:?} on {victim} machine: mean {mean:.1} s, worst {worst:.1} s");
        misses.extend((worst > limit).then_some((fault, victim)));
    }
    assert!(misses.is_empty(), "{misses:?}");
}

#[test]
fn a_long_event_ends_no_epoch_and_makes_nobody_sick() {
    for (cost, Story { marks, .. }) in stories(Fault::LongEvent, 3) {
        assert!(
            cost > 5.0 && marks[&Mark::Enrolment] == 1 && !marks.contains_key(&Mark::FellSick),
            "{marks:?}"
        );
    }
}

#[test]
fn other_tenants_raise_no_false_alarm() {
    for (_, Story { marks, .. }) in [0, 3].into_iter().flat_map(|offset| stories(Fault::StolenTime, offset)) {
        assert!(marks[&Mark::Enrolment] == 1 && !marks.contains_key(&Mark::FellSick), "{marks:?}");
    }
}

#[test]
fn a_short_pause_of_a_machine_that_the_run_needs_ends_no_epoch() {
    let epochs = |seed, copies| {
        let mut plan = plan(seed, Some(Fault::PausedMachine));
        plan.settings.copies = copies;
        finish(plan, &mut Victim { offset: 3, length: Duration::from_secs(1) }).marks[&Mark::Enrolment]
    };
    for seed in 1..=SEEDS {
        assert_eq!(epochs(seed, MACHINES as u32), 1, "seed {seed}");
        assert!(epochs(seed, MACHINES as u32 - 1) > 1, "a run that could go on waited, in seed {seed}");
    }
}

#[test]
fn timeouts_soon_follow_a_network_that_turns_bad() {
    let epochs: Vec<_> =
        stories(Fault::LossyNetwork, 0).map(|(_, story)| story.marks[&Mark::Enrolment]).collect();
    println!("epochs in 40 s of a lossy network: {epochs:?}");
    // A false alarm takes one epoch to drop the machine, and one to let it back.
    assert!(epochs.iter().all(|&epochs| epochs <= 3), "{epochs:?}");
}
