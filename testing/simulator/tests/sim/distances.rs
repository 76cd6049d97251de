//! Without zones, copies lie far apart in the list of hosts. The rig checks that of each calm checkpoint, and of all that is kept in the end.

use std::time::Duration;

use tidewarp_simulator::{Fault, Mark, Stop};

use crate::wire::{finish_after, needed_an_operator};

#[test]
fn runs_on_a_few_machines_save_their_copies_far_apart() {
    for (seed, (hosts, copies)) in (1..).zip([(10, 2), (7, 2), (17, 2), (9, 3), (16, 3)]) {
        for machines in [None, Some(1), Some(2), Some(3)] {
            finish_after(seed, hosts, &[(Fault::OtherRun, 0, 100, 1)], |plan| {
                (plan.settings.machines, plan.settings.copies) = (machines, copies);
                (plan.runs_ahead, plan.cluster.work_time) = (3, plan.cluster.work_time / 30);
            });
        }
    }
}

#[test]
fn copies_stay_apart_through_reboots() {
    for (seed, (hosts, copies, first, second)) in (1..).zip([(10, 2, 3, 7), (9, 2, 8, 4), (9, 3, 3, 7)]) {
        let blows = [(Fault::PowerCut, first, 60_000, 10_000), (Fault::PowerCut, second, 30_000, 10_000)];
        let story = finish_after(seed, hosts, &blows, |plan| plan.settings.copies = copies);
        assert!(story.marks.contains_key(&Mark::Restated), "{story:?}");
    }
}

/// The end of the list is away from the start. It returns while the run is at work, or long after. In the last case the scenario's keepers
/// are far enough apart already.
#[test]
fn copies_that_had_to_lie_near_each_other_are_parted() {
    let cases = [(6, 15_000, Some(2)), (6, 200_000, Some(2)), (7, 200_000, None)];
    for (seed, (first, outage, machines)) in (1..).zip(cases) {
        let blows = Vec::from_iter((first..12).map(|it| (Fault::PowerCut, it, 0, outage)));
        let story = finish_after(seed, 12, &blows, |plan| plan.settings.machines = machines);
        let parting = if outage < 60_000 { Mark::MachineJoined } else { Mark::Restated };
        assert!(story.marks.contains_key(&parting) && !needed_an_operator(&story), "{story:?}");
    }
}

/// The second of six hosts is away at the start, so the third works, and is paired with the fifth. The sixth stands by.
#[test]
fn a_run_at_work_parts_its_copies_when_any_host_returns() {
    for seed in 1..=3 {
        let story = finish_after(seed, 6, &[(Fault::PowerCut, 1, 0, 15_000)], |plan| {
            plan.settings.machines = Some(4);
        });
        assert!(story.marks[&Mark::Enrolment] == 2, "{story:?}");
    }
}

/// The last of six hosts is full when a reboot has its pieces copied to a nearer one.
#[test]
fn a_full_disk_keeps_the_only_far_copy() {
    for seed in 1..=3 {
        let blows = [
            (Fault::FullDisk, 5, 60_000, 200_000),
            (Fault::OtherRun, 0, 1000, 1),
            (Fault::PowerCut, 1, 20_000, 20_000),
            (Fault::StolenTime, 0, 60_000, 1),
        ];
        let story = finish_after(seed, 6, &blows, |plan| plan.settings.workers = Some(6));
        assert!(story.marks.contains_key(&Mark::SurplusFreed), "{story:?}");
    }
}

/// Workers die on the last four of eight hosts from the start. The first four are then destroyed together.
#[test]
fn hosts_that_are_too_sick_to_work_keep_the_far_copies_of_a_run_at_work() {
    for seed in 1..=3 {
        let mut blows = Vec::from_iter((4..8).map(|it| (Fault::DyingWorkers, it, 0, 200_000)));
        blows.extend((0..4).map(|it| (Fault::DestroyedMachine, it, if it == 0 { 15_000 } else { 0 }, 1)));
        let story = finish_after(seed, 8, &blows, |plan| plan.cluster.work_time *= 4);
        assert!(story.finished_at > Some(Duration::from_secs(16)), "the run was too short: {story:?}");
        assert!(!story.marks.contains_key(&Mark::Stopped(Stop::MissingPieces)), "{story:?}");
    }
}
