//! The ways in which losing the register once broke the promises, each on many seeds. `journal/lost-record.md` tells of
//! them. The checker knows what must not happen, and these see to it that the case arises.

use std::time::Duration;

use tidewarp_simulator::{Disks, Fault, Mark, Plan, PlannedFault, Story, Unscripted};

use crate::wire::{finish, finish_after, needed_an_operator, quiet_plan};

const SEEDS: u64 = 24;

/// Each fault comes so many milliseconds after the one before. The run takes about half a minute.
fn plan(seed: u64, machines: usize, faults: &[(u64, Fault)]) -> Plan {
    let mut plan = quiet_plan(seed);
    (plan.cluster.machines, plan.cluster.work_time) = (machines, Duration::from_millis(3));
    plan.settings.checkpoint_interval = Some(Duration::from_millis(500));
    let planned = |&(delay, fault)| PlannedFault {
        after: None,
        delay: Duration::from_millis(delay),
        fault,
        may_follow_finish: false,
    };
    Plan { faults: faults.iter().map(planned).collect(), ..plan }
}

fn stories(machines: usize, faults: &[(u64, Fault)]) -> Vec<Story> {
    (0..SEEDS).map(|seed| finish(plan(seed, machines, faults), &mut Unscripted)).collect()
}

fn reaching(stories: &[Story], mark: Mark) -> usize {
    stories.iter().filter(|story| story.marks.contains_key(&mark)).count()
}

#[test]
fn a_late_disk_keeps_its_further_checkpoint_and_the_run_takes_it_up() {
    let stories = stories(3, &[(2000, Fault::LongAbsence), (12_000, Fault::Blackout(Disks::Empty))]);
    assert!(reaching(&stories, Mark::WentBack) >= 3);
    assert!(reaching(&stories, Mark::UnpublishedManifestAdopted) >= 3);
}

#[test]
fn old_disks_bring_neither_a_lower_gvt_nor_other_parts() {
    let stories = stories(3, &[(2000, Fault::LongAbsence), (8000, Fault::Blackout(Disks::Old))]);
    assert!(reaching(&stories, Mark::WentBack) >= 3);
}

#[test]
fn machines_that_were_destroyed_long_ago_are_not_waited_for() {
    let destroyed = (5000, Fault::DestroyedMachine);
    let stories = stories(7, &[destroyed, destroyed, destroyed, (5000, Fault::Blackout(Disks::Intact))]);
    assert!(reaching(&stories, Mark::CatchingUp) == stories.len() && !stories.iter().any(needed_an_operator));
}

#[test]
fn no_run_of_forty_is_forgotten() {
    for seed in 0..4 {
        let plan = plan(seed, 3, &[(3000, Fault::Blackout(Disks::Intact)), (20_000, Fault::OtherRun)]);
        let story = finish(Plan { earlier_runs: 39, ..plan }, &mut Unscripted);
        assert!(story.marks.contains_key(&Mark::RecordRestored) && !needed_an_operator(&story));
    }
}

#[test]
fn a_used_id_takes_no_other_scenario_before_or_after_the_register_is_lost() {
    // The first refusal waits for a write to the register.
    let faults = [(2000, Fault::ReusedId), (200, Fault::Blackout(Disks::Intact)), (12_000, Fault::ReusedId)];
    let refusals = stories(3, &faults).into_iter().map(|story| story.marks[&Mark::ReusedIdRefused]);
    assert!(refusals.filter(|&count| count == 2).count() >= 12);
    // A blackout may also come before that, and the second must still be refused.
    let faults = [faults[0], (0, faults[1].1), faults[2]];
    let is_refused = |story: &Story| story.marks.contains_key(&Mark::ReusedIdRefused);
    assert!(stories(3, &faults).into_iter().filter(is_refused).count() >= 12);
}

#[test]
fn two_machines_that_are_cut_off_do_not_stop_the_run_for_the_rest() {
    for seed in 0..100 {
        let mut plan = plan(seed, 5, &[(2000, Fault::CutFromPeers), (0, Fault::CutFromPeers)]);
        (plan.settings.patience, plan.settings.copies) = (Duration::from_secs(3), 3);
        assert!(!needed_an_operator(&finish(plan, &mut Unscripted)), "seed {seed}");
    }
}

#[test]
fn disks_that_cannot_be_read_after_a_blackout_forget_no_run() {
    let blows = [(Fault::Blackout(Disks::Intact), 0, 5000, 2000), (Fault::ReadErrorsOnAll, 0, 0, 15_000)];
    for seed in 0..SEEDS {
        let story = finish_after(seed, 3, &blows, |_| ());
        assert!(story.marks.contains_key(&Mark::RecordRestored) && !needed_an_operator(&story));
    }
}

#[test]
fn a_finished_run_is_known_for_finished_on_fewer_machines_than_it_has_copies() {
    let blows = [(Fault::PowerCut, 0, 90_000, 30_000), (Fault::FreshRegister, 1, 0, 100)];
    for seed in 0..4 {
        let marks = finish_after(seed, 2, &blows, |_| ()).marks;
        assert!(marks.contains_key(&Mark::HostUnheard) && marks.contains_key(&Mark::FoundFinished));
        assert!(!marks.contains_key(&Mark::CatchingUp));
    }
}

/// Two guests join, and a run is submitted while both hosts are in this trouble. Then the guests and the register are lost.
fn guests_take_a_run(seed: u64, trouble: Fault) -> Story {
    let blows = [
        (trouble, 0, 90_000, 20_000),
        (trouble, 1, 0, 20_000),
        (Fault::NewMachine, 0, 0, 1),
        (Fault::NewMachine, 0, 0, 1),
        (Fault::OtherRun, 0, 10_000, 1),
        (Fault::PowerCut, 2, 8000, 30_000),
        (Fault::PowerCut, 3, 0, 30_000),
        (Fault::FreshRegister, 0, 0, 100),
    ];
    finish_after(seed, 2, &blows, |_| ())
}

#[test]
fn guests_take_a_run_only_if_a_host_notes_it_as_one_with_a_full_disk_does() {
    for seed in 0..8 {
        let marks = guests_take_a_run(seed, Fault::FullDisk).marks;
        assert!(marks.contains_key(&Mark::OtherRunSaved) && !marks.contains_key(&Mark::NoHostInReach));
        assert!(!guests_take_a_run(seed, Fault::PowerCut).marks.contains_key(&Mark::OtherRunSaved));
    }
}

/// The checker demands that a listed host has the tombstone when the deletion is acknowledged.
#[test]
fn a_host_whose_disk_is_full_keeps_a_deletion_that_guests_have_taken() {
    let blows = [
        (Fault::NewMachine, 0, 0, 1),
        (Fault::NewMachine, 0, 0, 1),
        (Fault::PowerCut, 1, 5000, 60_000),
        (Fault::FullDisk, 0, 0, 60_000),
        (Fault::Deletion, 0, 10_000, 1),
    ];
    for seed in 0..4 {
        let story = finish_after(seed, 2, &blows, |plan| plan.earlier_runs = 1);
        assert!(story.marks.contains_key(&Mark::Deleted));
    }
}
