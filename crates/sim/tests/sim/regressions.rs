//! Bugs that the first thousand seeds would not find again. `journal/bugs-found.md` tells of each.

use std::time::Duration;

use tidewarp_sim::{Blow, Fault, Mark, Plan, Unscripted, simulate};

use crate::seeds::pass;

/// A seed keeps its plan for good, but its timing shifts with any change to the protocols.
#[test]
fn seeds_that_once_failed_pass() {
    let seeds = [
        2841, 3709, 5426, 8644, 11_677, 17_221, 26_447, 43_575, 84_046, 145_815, 157_017, 171_773, 410_372,
        571_465, 597_328,
    ];
    pass(seeds.into_iter());
}

/// Deals one fault to many drawn plans, which keeps hitting the same case however the timing shifts. Gives the number
/// of plans that reached all the marks.
fn sweep(plans: impl Iterator<Item = Plan>, blow: Blow, marks: &[Mark]) -> usize {
    let stories = plans.map(|plan| simulate(Plan { blows: vec![blow], ..plan }, &mut Unscripted, false));
    stories.filter(|story| marks.iter().all(|mark| story.marks.contains_key(mark))).count()
}

#[test]
fn a_coordinator_that_reaches_only_the_register_does_not_stop_the_run() {
    let blow = Blow {
        after: Some(Mark::Cut),
        delay: Duration::ZERO,
        fault: Fault::CutFromPeers,
        may_follow_finish: false,
    };
    let plans = (1..).map(Plan::draw).filter(|plan| (3..=6).contains(&plan.cluster.machines));
    assert!(sweep(plans.take(120), blow, &[Mark::CoordinatorDeposed]) >= 5);
}

#[test]
fn workers_may_retreat_while_recomputing() {
    let blow = Blow {
        after: None,
        delay: Duration::from_secs(30),
        fault: Fault::LostPiece,
        may_follow_finish: true,
    };
    let plans = (1..).map(Plan::draw).filter(|plan| {
        let has_many_cuts = plan.settings.checkpoint_interval <= Duration::from_millis(30);
        plan.subject.tile_bytes > 0 && has_many_cuts && (4..=6).contains(&plan.cluster.machines)
    });
    assert!(sweep(plans.take(120), blow, &[Mark::Recomputing, Mark::Retreat]) >= 5);
}
