//! Clusters too large for every pair of machines to be probed.

use std::time::Duration;

use tidewarp_simulator::{
    Ending, FULL_SIZE_EVERY, Fault, Mark, Plan, PlannedFault, Story, Unscripted, simulate,
};

fn finishes(machines: usize, cores: u32, faults: &[Fault], chances: u64) -> Story {
    let mut plan = Plan::draw_plain(FULL_SIZE_EVERY);
    (plan.cluster.machines, plan.cluster.cores) = (machines, cores);
    let at_a_cut = |&fault| PlannedFault {
        after: Some(Mark::Cut),
        delay: Duration::ZERO,
        fault,
        may_follow_finish: false,
    };
    plan.faults = faults.iter().map(at_a_cut).collect();
    // A seed that is a multiple of four would also wait for the cluster to rest.
    plan.seed += 4 * chances + 1;
    let story = simulate(plan, &mut Unscripted, false);
    assert!(story.marks.contains_key(&Mark::Ended(Ending::Finished)));
    println!("{machines} machines of {cores}: {} steps in {:.1?}", story.steps, story.lasted);
    story
}

#[test]
fn six_hundred_machines_keep_the_promises() {
    finishes(600, 1, &[Fault::KilledAgent], 0);
}

#[test]
fn cuts_between_machines_that_do_not_probe_each_other_are_outlived() {
    let faults = [&[Fault::PartialPartition; 40][..], &[Fault::OneWaySplit]].concat();
    let epochs: u64 =
        (0..4).map(|chances| finishes(140, 1, &faults, chances).marks[&Mark::Enrolment] - 1).sum();
    assert!(epochs > 0, "no cut was noticed");
}

#[test]
fn ten_thousand_workers_keep_the_promises() {
    finishes(625, 16, &[], 0);
}
