//! Cancels and resumptions take effect in the order in which they were given. The checker knows what must not happen.

use tidewarp_simulator::{Fault, Mark};

use crate::wire::finish_after;

#[test]
fn a_late_copy_of_a_command_undoes_no_later_one() {
    let step = |fault| (fault, 0, 1500, 10_000);
    for last in [&[Fault::Resume][..], &[Fault::Resume, Fault::Cancel]] {
        let blows = Vec::from_iter(
            [Fault::Cancel].iter().chain(last).chain(&[Fault::LateCommand; 6]).copied().map(step),
        );
        assert!(finish_after(1, 3, &blows, |_| ()).marks.contains_key(&Mark::LateCommandRefused));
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
fn a_late_copy_of_a_resumption_undoes_no_later_settings() {
    let faults = [&[Fault::ResumeWithOtherCopies; 4][..], &[Fault::LateCommand; 4]].concat();
    let blows = Vec::from_iter(faults.into_iter().map(|fault| (fault, 0, 1500, 1)));
    (0..4).for_each(|seed| drop(finish_after(seed, 4, &blows, |_| ())));
}
