//! Without zones, copies lie far apart in the list of hosts. The rig checks that of each calm checkpoint, and of all that is kept in the end.

use tidewarp_simulator::{Fault, Mark};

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

/// The later half of the list is away from the start. It returns while the run is at work, or long after.
#[test]
fn copies_that_had_to_lie_near_each_other_are_parted() {
    for (seed, (outage, machines)) in (1..).zip([(15_000, Some(2)), (200_000, Some(2)), (200_000, None)]) {
        let blows = [6, 7, 8, 9, 10, 11].map(|it| (Fault::PowerCut, it, 0, outage));
        let story = finish_after(seed, 12, &blows, |plan| plan.settings.machines = machines);
        let parting = if outage < 60_000 { Mark::MachineJoined } else { Mark::Restated };
        assert!(story.marks.contains_key(&parting) && !needed_an_operator(&story), "{story:?}");
    }
}
