//! Bugs that are open, and are among the README's known issues. Each test is expected to fail.

use std::time::Duration;

use tidewarp_simulator::{Case, Fault};

use crate::wire::{finish_after, needed_an_operator};

#[test]
#[should_panic(expected = "the run waits for a fault to end")]
fn a_run_on_two_machines_soon_finds_two_relays_that_can_be_reached() {
    let blows = Vec::from_iter((1..11).map(|machine| (Fault::FilteredRelay, machine, 10, 120_000)));
    finish_after(0, 12, &blows, |plan| plan.settings.machines = Some(2));
}

/// Tasks are so slow that the harmless run cannot save a checkpoint within its turn.
#[test]
#[should_panic(expected = "the harmless run was stopped")]
fn a_slow_run_is_not_stopped_beside_one_that_ends_coordinators() {
    for seed in 0..6 {
        let story = finish_after(seed, 3, &[(Fault::DeadlyRun, 0, 1000, 120_000)], |plan| {
            plan.cluster.task_time = Duration::from_secs(1);
        });
        assert!(!needed_an_operator(&story), "the harmless run was stopped in seed {seed}");
    }
}

fn keeps_the_promises(case: &str) {
    let case = Case::parse(case).unwrap();
    (0..16).for_each(|attempt| _ = case.attempt(attempt, false));
}

#[test]
#[should_panic(expected = "stopped for a reason that is not so")]
fn a_build_that_ties_leaves_a_run_to_the_one_that_has_its_pieces() {
    keeps_the_promises(include_str!("../../open-cases/tied-build-stops-a-run.ron"));
}

#[test]
#[should_panic(expected = "a minority on another build shuts out the rest")]
fn a_minority_build_does_not_keep_coming_back_to_office() {
    keeps_the_promises(include_str!("../../open-cases/minority-build-keeps-the-office.ron"));
}
