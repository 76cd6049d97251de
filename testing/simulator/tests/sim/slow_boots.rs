//! A finished run waits for holders that may only be slow to boot, and names them. It waits for no others.
//!
//! Of six machines, 1 and 4 keep copies together. The register outlasts these faults unless it is said not to.

use std::time::Duration;

use tidewarp_simulator::{Fault, Mark, Stop, Story};

use crate::wire::{Blow, finish_after, needed_an_operator};

/// The first blow falls long after the run has finished.
fn after_the_finish(seed: u64, blows: &[Blow]) -> Story {
    let blows = [&[(Fault::StolenTime, 0, 90_000, 1)], blows].concat();
    finish_after(seed, 6, &blows, |plan| {
        (plan.settings.patience, plan.settings.workers) = (Duration::from_secs(3), Some(6));
    })
}

fn power_cut(late: &[usize], loses_the_register: bool) -> Vec<Blow> {
    let cuts = (0..6).map(|it| (Fault::PowerCut, it, 0, if late.contains(&it) { 60_000 } else { 3000 }));
    cuts.chain(loses_the_register.then_some((Fault::FreshRegister, 0, 0, 100))).collect()
}

#[test]
fn no_slow_boot_stops_a_finished_run_whatever_else_happens_meanwhile() {
    let sequels = [None, Some((Fault::Resume, 0, 15_000, 1)), Some((Fault::KilledAgent, 0, 15_000, 20_000))];
    for (seed, sequel) in (1..=12).zip(sequels.into_iter().cycle()) {
        let blows = Vec::from_iter(power_cut(&[1, 4], seed % 2 == 0).into_iter().chain(sequel));
        assert!(!needed_an_operator(&after_the_finish(seed, &blows)), "seed {seed}");
    }
}

/// The operator retires only the machines that the run's status names.
#[test]
fn holders_that_a_power_cut_has_destroyed_are_named_and_the_run_stops_once_they_are_retired() {
    for seed in 1..=4 {
        let destroyed = [1, 4].map(|it| (Fault::DestroyedMachine, it, 0, 1));
        let marks = after_the_finish(seed, &[&power_cut(&[], seed % 2 == 0)[..], &destroyed].concat()).marks;
        assert!(
            marks.contains_key(&Mark::Retired) && marks.contains_key(&Mark::Stopped(Stop::MissingPieces))
        );
    }
}

/// Each of the other machines in turn is lost with them, so one of those is the coordinator.
#[test]
fn without_a_power_cut_no_holder_is_waited_for_beyond_the_patience() {
    for (seed, other) in (1..).zip([0, 2, 3, 5]) {
        let blows = [
            (Fault::PowerCut, 1, 0, 90_000),
            (Fault::PowerCut, 4, 0, 90_000),
            (Fault::KilledAgent, other, 0, 100),
        ];
        let story = after_the_finish(seed, &blows);
        assert!(story.marks.contains_key(&Mark::Stopped(Stop::MissingPieces)), "{story:?}");
    }
}
