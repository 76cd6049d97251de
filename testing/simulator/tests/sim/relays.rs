//! Clusters that are large enough for relays to pass frames on, under a model that sends everywhere.

use std::collections::BTreeSet;

use tidewarp_phold::Phold;
use tidewarp_simulator::{Mark, Plan, Subject, Unscripted};

use crate::wire::{finish, quiet_plan};

fn plan_without_locality(seed: u64) -> Plan {
    let mut plan = quiet_plan(seed);
    // With few events a relay sends to few machines now and then, and changes its routes.
    let (lps, start_events, end) = if seed.is_multiple_of(2) { (400, 4, 6000) } else { (50, 1, 60_000) };
    plan.subject = Subject::of::<Phold>(&format!(
        "seed = {seed}\noutput.tables = ['events']\nphold = {{ lps = {lps}, start_events = {start_events}, remote_ppm = 1_000_000, \
         reach = 0, lookahead = 100, mean_delay = 1000, end = {end} }}"
    ));
    plan.cluster.machines = 25;
    (plan.settings.workers, plan.settings.step) = (Some(50), Some(1000));
    plan
}

#[test]
fn frames_that_take_two_hops_end_no_epoch() {
    let mut reached = BTreeSet::new();
    for seed in 0..24 {
        let story = finish(plan_without_locality(seed), &mut Unscripted);
        assert!(!story.marks.contains_key(&Mark::Loading), "seed {seed} needed a recovery");
        assert_eq!(story.marks[&Mark::Enrolment], 1, "seed {seed} took more than one epoch");
        reached.extend(story.marks.into_keys());
    }
    use Mark::*;
    for mark in [SecondHop, SecondHopBeforeTheStart, FrameOvertook, FrameLeftInInbox, RelayFull, LinkNotRead]
    {
        assert!(reached.contains(&mark), "no seed reached {mark:?}");
    }
}
