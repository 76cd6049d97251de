//! What the pinned seeds never draw: commands to other runs, differing copies, a long patience and a full register.

use std::time::Duration;

use tidewarp_simulator::{Fault, Mark};

use crate::wire::{finish_after, needed_an_operator};

/// The checker demands that each command is on that run's own number of disks, and holds until the next.
#[test]
fn another_run_with_more_copies_is_cancelled_and_resumed_between_power_cuts() {
    let blows = [
        (Fault::OtherCancel, 0, 2000, 1),
        (Fault::PowerCutOnAll, 0, 1000, 1000),
        (Fault::OtherResume, 0, 0, 1),
        (Fault::EmptyDisk, 1, 5000, 500),
        (Fault::OtherCancel, 0, 0, 1),
    ];
    for seed in 0..4 {
        let story = finish_after(seed, 4, &blows, |plan| (plan.runs_ahead, plan.other_copies) = (1, Some(3)));
        assert!(
            [Mark::OtherRunCancelled, Mark::OtherRunResumed].iter().all(|it| story.marks.contains_key(it))
        );
    }
}

#[test]
fn a_run_that_is_resumed_with_more_copies_outlives_two_disks() {
    let blows = [
        (Fault::ResumeWithOtherCopies, 0, 3000, 1),
        (Fault::EmptyDisk, 0, 3000, 500),
        (Fault::EmptyDisk, 1, 0, 500),
    ];
    for seed in 0..4 {
        let story = finish_after(seed, 4, &blows, |_| ());
        assert!(story.marks.contains_key(&Mark::CopiesChanged) && !needed_an_operator(&story));
    }
}

#[test]
fn a_run_waits_out_a_long_outage_if_it_has_the_patience() {
    let blows = [(Fault::PowerCut, 0, 3000, 100_000), (Fault::PowerCut, 1, 0, 100_000)];
    let stops = |seconds| {
        needed_an_operator(&finish_after(1, 3, &blows, |it| {
            it.settings.patience = Duration::from_secs(seconds)
        }))
    };
    assert_eq!([45, 120].map(stops), [true, false]);
}

#[test]
fn a_run_goes_on_once_the_register_takes_writes_again() {
    let blows = [(Fault::FullRegister, 0, 3000, 70_000), (Fault::KilledAgent, 0, 1000, 100)];
    (0..4).for_each(|seed| assert!(!needed_an_operator(&finish_after(seed, 3, &blows, |_| ()))));
}
