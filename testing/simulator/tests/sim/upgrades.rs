//! The faults of an upgrade, alone and often. The checker knows what each must not lead to.

use std::time::Duration;

use tidewarp_simulator::{Fault, Mark, PlannedFault, Stop, Story, Unscripted};

use crate::wire::{finish, finish_after, quiet_plan};

fn finish_despite(fault: Fault, seed: u64) -> Story {
    let mut plan = quiet_plan(seed);
    plan.cluster.machines = 3 + seed as usize % 3;
    let delay = Duration::from_millis(seed);
    plan.faults = vec![PlannedFault { after: Some(Mark::Published), delay, fault, may_follow_finish: true }];
    let story = finish(plan, &mut Unscripted);
    assert!(
        !story.marks.keys().any(|mark| matches!(mark, Mark::Stopped(_))),
        "seed {seed} needed an operator"
    );
    story
}

#[test]
fn an_agent_of_another_build_gives_way() {
    let stories = (0..100).map(|seed| finish_despite(Fault::OtherBuild, seed));
    assert!(stories.filter(|story| story.marks.contains_key(&Mark::OtherBuildInOffice)).count() >= 10);
}

/// Of six machines, 1 and 4 keep copies together.
#[test]
fn a_run_waits_for_holders_that_are_up_on_another_build() {
    let blows = [(Fault::OtherBuild, 1, 8000, 60_000), (Fault::OtherBuild, 4, 0, 60_000)];
    let story = finish_after(1, 6, &blows, |plan| {
        (plan.settings.patience, plan.settings.workers) = (Duration::from_secs(3), Some(6));
    });
    assert!(
        !story.marks.contains_key(&Mark::Stopped(Stop::MissingPieces)),
        "it stopped for pieces that living machines had"
    );
}

#[test]
fn a_record_of_an_unknown_version_is_never_overwritten() {
    (0..100).for_each(|seed| drop(finish_despite(Fault::UnknownRecord, seed)));
}
