//! Bugs that are open, and are among the known issues. Each test is expected to fail.

use std::time::Duration;

use tidewarp_simulator::{Case, Fault};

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

#[test]
#[should_panic(expected = "stopped for a reason that is not so")]
fn a_run_goes_on_without_a_coordinator_whose_network_is_slow() {
    let case = Case::parse(include_str!("../../open-cases/distant-coordinator-stops-a-run.ron")).unwrap();
    (0..400).for_each(|attempt| _ = case.attempt(attempt, false));
}

#[test]
#[should_panic(expected = "waits for a fault to end")]
fn a_build_whose_machines_keep_failing_gives_way_to_one_with_as_many() {
    let case = Case::parse(include_str!("../../open-cases/tied-build-keeps-failing.ron")).unwrap();
    (0..8).for_each(|attempt| _ = case.attempt(attempt, false));
}
