//! The faults of an upgrade, alone and often. The checker knows what each must not lead to.

use std::time::Duration;

use tidewarp_simulator::{Case, Fault, Mark, PlannedFault, Story, Unscripted};

use crate::wire::{finish, finish_after, needed_an_operator, quiet_plan};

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

#[test]
fn a_record_of_an_unknown_version_is_never_overwritten() {
    (0..100).for_each(|seed| drop(finish_despite(Fault::UnknownRecord, seed)));
}

/// Of six machines, 0 and 3 keep copies together.
#[test]
fn a_finished_run_is_not_stopped_while_its_holders_run_another_build() {
    for seed in 1..=3 {
        let blows = [(Fault::OtherBuild, 0, 90_000, 70_000), (Fault::OtherBuild, 3, 0, 70_000)];
        let story = finish_after(seed, 6, &blows, |plan| plan.settings.workers = Some(6));
        assert!(!needed_an_operator(&story), "{story:?}");
    }
}

#[test]
fn holders_that_are_upgraded_last_have_the_runs_patience_to_come_back() {
    for seed in 1..=3 {
        let blows = [
            (Fault::OtherBuild, 0, 90_000, 100_000),
            (Fault::OtherBuild, 3, 0, 100_000),
            (Fault::KilledAgent, 0, 80_000, 30_000),
            (Fault::KilledAgent, 3, 0, 30_000),
        ];
        let story = finish_after(seed, 6, &blows, |plan| {
            (plan.settings.patience, plan.settings.workers) = (Duration::from_secs(60), Some(6));
        });
        assert!(!needed_an_operator(&story), "{story:?}");
    }
}

#[test]
fn a_build_that_ties_gives_way_again_if_the_other_has_got_on_meanwhile() {
    Case::parse(include_str!("../../open-cases/tied-build-has-had-its-turn.ron")).unwrap().attempt(0, false);
}
