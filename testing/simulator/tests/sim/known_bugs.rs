//! Bugs that are open, and are among the known issues. Each test is expected to fail.

use std::time::Duration;

use tidewarp_simulator::{Fault, Plan, Unscripted, simulate};

use crate::wire::{finish_after, needed_an_operator};

#[test]
#[should_panic(expected = "it waited for a minute")]
fn a_coordinator_that_hears_few_hosts_keeps_to_its_patience_while_the_register_fails() {
    for seed in 0..6 {
        let blows = [(Fault::PowerCut, 1, 1000, 60_000), (Fault::FlakyRegister, 0, 0, 60_000)];
        let story = finish_after(seed, 2, &blows, |plan| plan.settings.patience = Duration::from_secs(3));
        assert!(needed_an_operator(&story), "it waited for a minute in seed {seed}");
    }
}

/// The plan has a step of 2 ticks, a lead of 50 steps and no locality. It usually takes 6 to 11 s.
#[test]
#[should_panic(expected = "it crawled")]
fn a_run_with_a_long_fixed_lead_keeps_its_pace() {
    for seed in 0..24 {
        let plan = Plan { seed, faults: Vec::new(), ..Plan::draw(950_080_021) };
        let took = simulate(plan, &mut Unscripted, false).finished_at.unwrap();
        assert!(took < Duration::from_secs(25), "it crawled for {took:?} in seed {seed}");
    }
}
