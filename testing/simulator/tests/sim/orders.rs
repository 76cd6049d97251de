//! Cancels and resumptions take effect in the order in which they were given. The checker knows what must not happen.

use std::time::Duration;

use tidewarp_simulator::{Fault, Mark};

use crate::wire::finish_after;

#[test]
fn a_late_copy_of_a_command_undoes_no_later_one() {
    let step = |fault| (fault, 0, 1500, 10_000);
    // The resumption has settings, so its repeat is told that it took effect, and the run stays cancelled.
    for (last, answer) in [
        (&[Fault::Resume][..], Mark::LateCommandRefused),
        (&[Fault::Resume, Fault::Cancel], Mark::LateRepeatConfirmed),
    ] {
        let blows = Vec::from_iter(
            [Fault::Cancel].iter().chain(last).chain(&[Fault::LateCommand; 6]).copied().map(step),
        );
        assert!(finish_after(1, 3, &blows, |_| ()).marks.contains_key(&answer));
    }
}

#[test]
fn commands_that_are_held_up_undo_no_later_ones() {
    use Fault::*;
    let faults = [
        Cancel,
        HeldUpCommand,
        HeldUpCommand,
        CalledOff,
        ResumeWithOtherCopies,
        FreshRegister,
        CommandArrives,
    ];
    let blows = faults.map(|fault| (fault, 0, 2500, 1));
    let stories = Vec::from_iter((0..8).map(|seed| finish_after(seed, 4, &blows, |_| ())));
    for mark in [Mark::LateCommandRefused, Mark::CalledOff] {
        assert!(stories.iter().any(|it| it.marks.contains_key(&mark)), "{mark:?}");
    }
}

#[test]
fn a_run_that_is_cancelled_as_a_checkpoint_is_being_saved_gains_no_rows() {
    for seed in 0..20 {
        finish_after(seed, 3, &[(Fault::StolenTime, 0, 2000, 1), (Fault::Cancel, 0, 0, 10_000)], |plan| {
            plan.faults[1].after = Some(Mark::ManifestSent);
        });
    }
}

#[test]
fn a_run_that_was_cancelled_so_gains_none_by_a_repair_either() {
    for seed in 0..10 {
        let is_repaired = |&victim: &usize| {
            let blows = [
                (Fault::StolenTime, 0, 2000, 1),
                (Fault::Cancel, 0, 0, 10_000),
                (Fault::DestroyedMachine, victim, 5000, 1),
                (Fault::StolenTime, 0, 20_000, 1),
            ];
            let story = finish_after(seed, 3, &blows, |plan| plan.faults[1].after = Some(Mark::ManifestSent));
            story.marks.contains_key(&Mark::Repair)
        };
        assert_ne!((0..3).filter(is_repaired).count(), 0, "seed {seed} had no repair");
    }
}

#[test]
fn a_late_copy_of_a_resumption_undoes_no_later_settings() {
    let faults = [&[Fault::ResumeWithOtherCopies; 4][..], &[Fault::LateCommand; 4]].concat();
    let blows = Vec::from_iter(faults.into_iter().map(|fault| (fault, 0, 1500, 1)));
    (0..4).for_each(|seed| drop(finish_after(seed, 4, &blows, |_| ())));
}

#[test]
fn a_finished_run_takes_the_copies_that_it_is_resumed_with() {
    for seed in 0..4 {
        let story = finish_after(seed, 4, &[(Fault::ResumeWithOtherCopies, 0, 120_000, 1)], |_| ());
        assert!(story.marks.contains_key(&Mark::CopiesChanged));
    }
}

#[test]
fn so_does_one_that_has_only_just_finished() {
    for seed in 0..4 {
        let story = finish_after(seed, 4, &[(Fault::ResumeWithOtherCopies, 0, 1000, 1)], |plan| {
            plan.faults[0].after = Some(Mark::Finish);
        });
        assert!(story.marks.contains_key(&Mark::CopiesChanged));
    }
}

/// Machines 0 to 2 have all the pieces, and so have 3 to 5. The first three miss the resumption, and are then alone.
#[test]
fn a_cancelled_run_keeps_the_copies_that_it_was_last_resumed_with() {
    let away = |machine, delay| (Fault::PowerCut, machine, delay, 30_000);
    let blows = [
        (Fault::Cancel, 0, 3000, 1),
        away(0, 3000),
        away(1, 0),
        away(2, 0),
        (Fault::ResumeWithOtherCopies, 0, 10_000, 1),
        (Fault::Cancel, 0, 3000, 1),
        away(3, 10_000),
        away(4, 0),
        away(5, 0),
    ];
    for seed in 1..=6 {
        finish_after(seed, 6, &blows, |plan| {
            (plan.settings.checkpoint_interval, plan.settings.workers) =
                (Some(Duration::from_secs(20)), Some(6));
        });
    }
}
