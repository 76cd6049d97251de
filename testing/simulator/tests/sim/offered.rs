//! What clients have been offered keeps its copies, whatever state its run is in. The ledger judges each release.
//!
//! Of six machines, 0 and 3 keep copies together, as do 1 and 4, and 2 and 5.

use std::time::Duration;

use tidewarp_simulator::Fault::*;
use tidewarp_simulator::{Mark, Story};

use crate::wire::{Blow, finish_after, finish_if_built_in};

fn on_six_machines(seed: u64, blows: &[Blow]) -> Story {
    finish_after(seed, 6, blows, |plan| {
        (plan.settings.patience, plan.settings.workers) = (Duration::from_secs(3), Some(6));
    })
}

#[test]
fn a_drain_waits_for_what_a_run_has_yet_to_compute_again() {
    let stories = (1..=10).map(|seed| {
        let drain = (Drain, 1, 5000 + 1000 * seed, 20_000);
        on_six_machines(
            seed,
            &[(EmptyDisk, 2, 15_000, 1), (EmptyDisk, 5, 0, 1), drain, (Drain, 4, 0, 20_000)],
        )
    });
    for story in stories {
        assert!(
            story.marks[&Mark::Drained] == 2 && story.marks.contains_key(&Mark::Recomputing),
            "{story:?}"
        );
    }
}

#[test]
fn machines_that_return_with_the_only_copies_are_released_once_those_are_copied() {
    for (seed, start) in (1..=20).zip([15_000, 90_000].into_iter().cycle()) {
        let away = [(PowerCut, 1, start, 12_000), (PowerCut, 4, 0, 12_000)];
        let drains = [(Drain, 1, 12_100, 30_000), (Drain, 4, 0, 30_000)];
        assert_eq!(on_six_machines(seed, &[away, drains].concat()).marks[&Mark::Drained], 2, "seed {seed}");
    }
}

#[test]
fn a_cancelled_run_outlives_a_failure_during_a_drain() {
    for seed in 1..=20 {
        let blows = [(Drain, 1, 8000, 30_000), (Cancel, 0, 0, 30_000), (DestroyedMachine, 4, 50 * seed, 1)];
        let marks = on_six_machines(seed, &blows).marks;
        assert!(marks[&Mark::Drained] == 1 && !marks.contains_key(&Mark::Recomputing), "seed {seed}");
    }
}

#[test]
fn too_few_machines_still_get_as_many_copies_as_they_can_keep() {
    for (seed, start) in (1..=6).zip([8000, 90_000].into_iter().cycle()) {
        let blows =
            [(EmptyDisk, 0, start, 40_000), (EmptyDisk, 1, 0, 40_000), (EmptyDisk, 2, 30_000, 10_000)];
        let story = finish_after(seed, 4, &blows, |plan| plan.settings.copies = 3);
        assert!(!story.marks.contains_key(&Mark::Recomputing), "seed {seed} lost pieces");
    }
}

/// Machines 0 and 2 keep copies together.
#[test]
fn copies_are_made_while_a_new_coordinator_builds_the_model() {
    let restarts = [1, 2, 3].map(|machine| (PowerCut, machine, 0, 100));
    let blows =
        [&[(DestroyedMachine, 0, 30_000, 1)], &restarts[..], &[(DestroyedMachine, 2, 15_000, 1)]].concat();
    for seed in 1..=4 {
        let story = finish_if_built_in(Duration::from_secs(20), seed, 4, &blows, |plan| {
            plan.settings.workers = Some(4)
        });
        assert!(!story.marks.contains_key(&Mark::LastCopyLost), "seed {seed} lost pieces");
    }
}
