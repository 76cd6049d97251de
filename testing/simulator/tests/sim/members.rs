//! A run is touched only by what befalls its own machines.

use std::time::Duration;

use tidewarp_simulator::{Aim, Fault, Mark, Plan, PlannedFault, Script};

use crate::wire::{finish, quiet_plan};

/// Takes its victims in turn, but never the coordinator.
struct Victims(std::slice::Iter<'static, usize>);

impl Script for Victims {
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        Aim {
            victim: self.0.by_ref().copied().find(|&it| Some(it) != coordinator),
            length: Duration::from_secs(3),
            ..drawn
        }
    }
}

/// A run on the first and the sixth of ten machines.
fn plan(seed: u64, faults: &[Fault]) -> Plan {
    let mut plan = quiet_plan(seed);
    (plan.cluster.machines, plan.cluster.work_time) = (10, Duration::from_millis(3));
    (plan.settings.machines, plan.settings.checkpoint_interval) = (Some(2), Some(Duration::from_millis(500)));
    let delay = Duration::from_millis(1500);
    plan.faults = faults
        .iter()
        .map(|&fault| PlannedFault { after: None, delay, fault, may_follow_finish: false })
        .collect();
    plan
}

/// How often it goes back to a checkpoint.
fn restarts(seed: u64, victims: &'static [usize], faults: &[Fault]) -> u64 {
    let marks = finish(plan(seed, faults), &mut Victims(victims.iter())).marks;
    assert!(faults.iter().all(|&fault| marks.contains_key(&Mark::Struck(fault))));
    marks.get(&Mark::Loading).copied().unwrap_or(0)
}

#[test]
fn a_run_goes_on_untouched_while_other_machines_die_pause_and_join() {
    use Fault::*;
    let faults = [DestroyedMachine, PausedMachine, HungDisk, KilledAgent, PowerCut, NewMachine];
    for seed in 0..6 {
        let (others, own) = (&[1, 2, 3, 4, 6, 7, 8, 9], &[0, 5]);
        assert_eq!(
            [restarts(seed, others, &faults), restarts(seed, own, &faults[..1])],
            [0, 1],
            "seed {seed}"
        );
    }
}

#[test]
fn a_coordinator_whose_network_grows_slow_hands_over() {
    struct Coordinator;
    impl Script for Coordinator {
        fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
            Aim { victim: coordinator, length: Duration::from_secs(600), ..drawn }
        }
    }
    for seed in 0..3 {
        let took = |faults: &[Fault]| {
            let mut plan = plan(seed, faults);
            plan.settings.machines = None;
            finish(plan, &mut Coordinator).finished_at.unwrap().as_secs()
        };
        let (calm, slowed) = (took(&[]), took(&[Fault::DistantMachine]));
        assert!(slowed < calm + 30, "{slowed} s against {calm} s in seed {seed}");
    }
}
