//! A machine returns with copies that were made again elsewhere, and is paused as it frees them. The rig judges each removal.

use std::time::Duration;

use tidewarp_simulator::{Aim, Fault, Mark, PlannedFault, Script, Story};

use crate::wire::{Blow, finish, finish_after, needed_an_operator, quiet_plan};

struct Blows<'a> {
    left: &'a [Blow],
    is_suspension: bool,
}

impl Script for Blows<'_> {
    fn aim(&mut self, drawn: Aim, _coordinator: Option<usize>) -> Aim {
        let &(_, victim, _, length) = self.left.split_off_first().expect("each blow is dealt once");
        Aim { victim: Some(victim), length: Duration::from_millis(length), ..drawn }
    }

    fn stops_clocks_in_pauses(&self) -> bool {
        self.is_suspension
    }
}

/// Of six machines, 1 returns, and 4 is a holder of its pieces. The first of these blows follows the first proof.
fn during_a_freeing(seed: u64, blows: &[Blow], is_suspension: bool) -> Story {
    let away = [(Fault::PowerCut, 1, 90_000, 20_000), (Fault::StolenTime, 0, 24_000, 1)];
    let blows = [&away, blows, &[(Fault::StolenTime, 0, 60_000, 1)]].concat();
    let mut plan = quiet_plan(seed);
    (plan.cluster.machines, plan.cluster.work_time) = (6, Duration::from_millis(3));
    (plan.settings.workers, plan.settings.checkpoint_interval) = (Some(6), Some(Duration::from_millis(500)));
    let planned = |&(fault, _, delay, _): &Blow| PlannedFault {
        after: None,
        delay: Duration::from_millis(delay),
        fault,
        may_follow_finish: true,
    };
    plan.faults = blows.iter().map(planned).collect();
    plan.faults[2].after = Some(Mark::ProofGiven);
    finish(plan, &mut Blows { left: &blows, is_suspension })
}

/// The pause begins while the proofs are on their way, or the removals wait for the disk.
#[test]
fn no_copy_is_freed_on_a_proof_that_has_outlasted_a_pause_and_a_holder() {
    let mut put_back = [0, 0];
    for (seed, delay) in (1..=12).zip([0, 2, 4].into_iter().cycle()) {
        let blows = [(Fault::PausedAgent, 1, delay, 2500), (Fault::EmptyDisk, 4, 2400, 10_000)];
        for is_suspension in [false, true] {
            let marks = during_a_freeing(seed, &blows, is_suspension).marks;
            put_back[usize::from(is_suspension)] += usize::from(marks.contains_key(&Mark::SurplusPutBack));
        }
    }
    // Only a pause that the clock does not show lets it come to a removal.
    assert!(put_back[0] == 0 && put_back[1] >= 3, "{put_back:?}");
}

#[test]
fn a_piece_is_put_back_if_a_holder_is_lost_or_decays_just_after_its_proof() {
    for fault in [Fault::EmptyDisk, Fault::DestroyedMachine, Fault::BitRot] {
        let mut put_back = 0;
        for seed in 1..=8 {
            let story =
                during_a_freeing(seed, &[(Fault::PausedAgent, 1, 0, 300), (fault, 4, 100, 10_000)], false);
            assert!(!needed_an_operator(&story), "{story:?}");
            put_back += usize::from(story.marks.contains_key(&Mark::SurplusPutBack));
        }
        assert!(put_back >= 2, "only {put_back} of {fault:?} fell between a proof and its removal");
    }
}

/// One zone has the last two of five machines, and their disks are full when the others' manifest is restated.
#[test]
fn a_zones_last_copies_keep_their_manifest() {
    for seed in 1..=4 {
        let blows = [
            (Fault::FullDisk, 3, 60_000, 200_000),
            (Fault::FullDisk, 4, 0, 200_000),
            (Fault::OtherRun, 0, 1000, 1),
            (Fault::PowerCut, 1, 20_000, 20_000),
            (Fault::StolenTime, 0, 60_000, 1),
        ];
        let story = finish_after(seed, 5, &blows, |plan| plan.zones = 2);
        assert!(story.marks.contains_key(&Mark::ProofGiven), "{story:?}");
    }
}
