//! Bugs that are open, and are among the known issues. Each test is expected to fail.

use std::time::Duration;

use tidewarp_simulator::{Plan, Unscripted, simulate};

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
