//! Failures that are a machine's fault do not stop a run that can do without it.

use std::time::Duration;

use tidewarp_simulator::{Fault, Mark, Stop};

use crate::wire::{Blow, finish_after, needed_an_operator};

fn goes_on(machines: usize, blows: &[Blow]) {
    for seed in 0..4 {
        let story =
            finish_after(seed, machines, blows, |plan| plan.settings.patience = Duration::from_secs(3));
        assert!(!needed_an_operator(&story), "seed {seed} needed an operator");
    }
}

#[test]
fn agents_are_restarted_one_after_another() {
    goes_on(40, &Vec::from_iter((5..40).map(|machine| (Fault::KilledAgent, machine, 600, 100))));
}

#[test]
fn a_machine_kills_a_runs_workers_and_passes_its_trials() {
    goes_on(5, &[(Fault::DoomedWorkers, 3, 2000, 120_000)]);
}

#[test]
fn a_machines_relay_cannot_be_reached() {
    goes_on(5, &[(Fault::FilteredPort, 3, 2000, 120_000)]);
}

#[test]
fn a_machines_disk_takes_writes_and_fails_reads() {
    goes_on(5, &[(Fault::ReadErrors, 3, 2000, 120_000), (Fault::KilledWorker, 0, 500, 1)]);
}

#[test]
fn most_machines_kill_a_runs_workers_and_the_rest_are_enough() {
    let doomed = |machine| (Fault::DoomedWorkers, machine, 1000, 120_000);
    goes_on(4, &[1, 3].map(doomed));
    goes_on(5, &[0, 2, 3].map(doomed));
}

/// Their pieces cannot be fetched either, so they must not be the two that keep copies together.
#[test]
fn two_machines_relays_cannot_be_reached() {
    goes_on(5, &[1, 2].map(|machine| (Fault::FilteredPort, machine, 1000, 120_000)));
}

#[test]
fn a_run_whose_holders_are_both_filtered_stops_for_their_pieces_and_finishes_later() {
    let blows = [1, 3].map(|machine| (Fault::FilteredPort, machine, 1000, 120_000));
    let story = finish_after(0, 5, &blows, |plan| plan.settings.patience = Duration::from_secs(3));
    assert!(story.marks.contains_key(&Mark::Stopped(Stop::MissingPieces)), "{story:?}");
}

/// A known issue: they can dial out, and so could send their pieces.
#[test]
#[should_panic(expected = "seed 0 needed an operator")]
fn a_run_whose_holders_are_both_filtered_should_go_on() {
    goes_on(5, &[1, 3].map(|machine| (Fault::FilteredPort, machine, 1000, 120_000)));
}

#[test]
fn two_good_machines_of_twelve_are_enough() {
    goes_on(12, &Vec::from_iter((0..10).map(|machine| (Fault::DoomedWorkers, machine, 100, 120_000))));
}

#[test]
fn two_good_machines_of_sixty_are_enough() {
    goes_on(60, &Vec::from_iter((1..59).map(|machine| (Fault::DoomedWorkers, machine, 10, 120_000))));
}

#[test]
fn half_of_the_relays_cannot_be_reached() {
    goes_on(8, &[0, 2, 4, 6].map(|machine| (Fault::FilteredPort, machine, 100, 120_000)));
}

#[test]
fn a_run_on_two_machines_soon_finds_two_relays_that_can_be_reached() {
    let blows = Vec::from_iter((1..11).map(|machine| (Fault::FilteredPort, machine, 10, 120_000)));
    finish_after(0, 12, &blows, |plan| plan.settings.machines = Some(2));
}

#[test]
fn so_it_does_wherever_they_are_and_if_it_wants_more_than_there_are() {
    for (seed, wanted, good) in [(1, 2, [28, 29]), (2, 3, [0, 1]), (3, 5, [3, 17]), (4, 2, [1, 20])] {
        let filtered = (0..30).filter(|machine| !good.contains(machine));
        let blows = Vec::from_iter(filtered.map(|machine| (Fault::FilteredPort, machine, 10, 120_000)));
        let story = finish_after(seed, 30, &blows, |plan| plan.settings.machines = Some(wanted));
        assert!(!needed_an_operator(&story), "seed {seed}");
    }
}

#[test]
fn a_run_that_has_no_memory_beside_another_waits_for_it() {
    for seed in 1..=5 {
        let blows = [(Fault::ScarceMemory, 0, 1000, 120_000), (Fault::OtherRun, 0, 1000, 0)];
        let story = finish_after(seed, 3, &blows, |plan| plan.settings.patience = Duration::from_secs(3));
        assert!(story.marks.contains_key(&Mark::Queued) && !needed_an_operator(&story), "{story:?}");
        assert!(story.marks.contains_key(&Mark::OtherRunFinished), "{story:?}");
    }
}

#[test]
fn one_machine_is_starved_and_another_kills_a_runs_workers() {
    goes_on(4, &[(Fault::StarvedMachine, 0, 1000, 120_000), (Fault::DoomedWorkers, 2, 0, 120_000)]);
}

/// Those that have waited must not be started side by side, and then stopped.
#[test]
fn several_runs_that_each_need_all_the_memory_take_turns() {
    for seed in 1..=5 {
        let blows =
            [&[(Fault::ScarceMemory, 0, 1000, 200_000)][..], &[(Fault::OtherRun, 0, 1000, 0); 3]].concat();
        let story = finish_after(seed, 3, &blows, |plan| {
            (plan.settings.patience, plan.settings.runs_at_once) = (Duration::from_secs(3), Some(4));
        });
        assert!(story.marks.contains_key(&Mark::Queued) && !needed_an_operator(&story), "{story:?}");
    }
}

/// Tasks are so slow that the harmless run cannot save a checkpoint within its turn.
#[test]
fn a_slow_run_is_not_stopped_beside_one_that_ends_coordinators() {
    for seed in 0..6 {
        let story = finish_after(seed, 3, &[(Fault::DeadlyRun, 0, 1000, 120_000)], |plan| {
            plan.cluster.task_time = Duration::from_secs(1);
        });
        assert!(!needed_an_operator(&story), "the harmless run was stopped in seed {seed}");
    }
}

#[test]
fn a_register_that_keeps_failing_does_not_put_off_a_stop_for_ever() {
    for seed in 0..6 {
        let blows = [(Fault::PowerCut, 2, 1000, 60_000), (Fault::FlakyRegister, 0, 0, 60_000)];
        let story = finish_after(seed, 3, &blows, |plan| {
            (plan.settings.patience, plan.settings.copies) = (Duration::from_secs(3), 3);
        });
        assert!(needed_an_operator(&story), "it waited for a minute in seed {seed}");
    }
}
