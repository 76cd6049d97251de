//! Seeds drawn at large.

use std::num::NonZero;

use tidewarp_simulator::{
    Campaign, Ending, FIRST_SEED_OF_CLOCKS, FIRST_SEED_OF_COMPUTERS, FIRST_SEED_OF_DRAINS,
    FIRST_SEED_OF_SETTINGS, FIRST_SEED_OF_SMALL_RUNS, FULL_SIZE_EVERY, Fault, LAST_PINNED_SEED, Mark, Plan,
    Stop, Unscripted, simulate, try_seed,
};

fn pass(seeds: impl Iterator<Item = u64> + Send) -> Campaign {
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(8);
    let campaign = Campaign::run(seeds, threads, 5);
    assert!(
        campaign.failures.is_empty(),
        "{campaign}\nreplay with: cargo run -p tidewarp-simulator -- --replay SEED"
    );
    campaign
}

#[test]
fn a_thousand_seeds_keep_the_promises_and_reach_the_rare_paths() {
    use Mark::*;
    let campaign = pass(1..=1000);
    let endings = [Ending::Finished, Ending::ModelFault, Ending::NothingLeft].map(Ended);
    let stops = [Stop::Cancelled, Stop::TooFewMachines, Stop::MissingPieces].map(Stopped);
    let kernel = [Rollback, AntiMessage, Retreat, Forwarding, EarlyTile, TilePassedOn, FrameFromOldEpoch];
    let faults =
        [FaultDuringRecovery, FaultDuringMigration, FaultDuringSaving, UnsyncedWriteLost, SwapLandedLate];
    let recoveries = [
        Loading,
        Repair,
        CoordinatorDeposed,
        MachineJoined,
        RecordRestored,
        CatchingUp,
        Recomputing,
        WentBack,
        ReusedIdRefused,
        Rested,
        Evicted,
        Cured,
    ];
    let balancing = [Loan, GaveWay];
    let sharing = [
        Queued,
        RunsOverlap,
        RunsApart,
        AllotmentKept,
        Deleted,
        DeletionRefused,
        DeletedLate,
        DeadlyRunStopped,
    ];
    let struck = [&Fault::ALL.map(Struck)[..], &Fault::OF_COPIES.map(Struck)].concat();
    for mark in [&endings[..], &sharing, &balancing, &stops, &kernel, &faults, &recoveries, &struck].concat()
    {
        assert!(campaign.reached.contains_key(&mark), "no seed reached {mark:?}\n{campaign}");
    }
}

#[test]
fn later_seeds_keep_the_promises_and_reach_the_rarities() {
    use Mark::*;
    let campaign = pass(LAST_PINNED_SEED + 1..=LAST_PINNED_SEED + 200);
    let struck = [Fault::OtherBuildOnTwo, Fault::FullRegister].map(Struck);
    for mark in [OtherRunCancelled, OtherRunResumed, CopiesChanged, Drained].iter().chain(&struck) {
        assert!(campaign.reached.contains_key(mark), "no seed reached {mark:?}\n{campaign}");
    }
}

#[test]
fn machines_are_released_only_once_all_that_was_offered_has_its_copies() {
    let campaign = pass(FIRST_SEED_OF_DRAINS..FIRST_SEED_OF_DRAINS + 300);
    for mark in [Mark::Drained, Mark::Recomputing, Mark::Stopped(Stop::MissingPieces)] {
        assert!(campaign.reached.contains_key(&mark), "no seed reached {mark:?}\n{campaign}");
    }
}

#[test]
fn wrong_clocks_break_no_promise() {
    let campaign = pass(FIRST_SEED_OF_CLOCKS..FIRST_SEED_OF_CLOCKS + 300);
    for mark in [Mark::CancelConfirmed, Mark::LateCommandRefused, Mark::RecordRestored, Mark::GuestUnheard] {
        assert!(campaign.reached.contains_key(&mark), "no seed reached {mark:?}\n{campaign}");
    }
}

#[test]
fn settings_change_only_as_they_are_named_and_deletions_keep_their_order() {
    let campaign = pass(FIRST_SEED_OF_SETTINGS..FIRST_SEED_OF_SETTINGS + 100);
    for mark in [Mark::Struck(Fault::ResumeWithFewSettings), Mark::LateDeletionRefused, Mark::Deleted] {
        assert!(campaign.reached.contains_key(&mark), "no seed reached {mark:?}\n{campaign}");
    }
}

#[test]
fn runs_that_enrol_few_machines_keep_the_promises() {
    let campaign = pass(FIRST_SEED_OF_SMALL_RUNS..FIRST_SEED_OF_SMALL_RUNS + 60);
    for mark in
        [Mark::FewInvited, Mark::Loading, Mark::RunsApart, Mark::RecordRestored, Mark::CoordinatorDeposed]
    {
        assert!(campaign.reached.contains_key(&mark), "no seed reached {mark:?}\n{campaign}");
    }
}

#[test]
fn agents_that_share_computers_keep_the_promises() {
    let campaign = pass(FIRST_SEED_OF_COMPUTERS..FIRST_SEED_OF_COMPUTERS + 200);
    for mark in
        [Mark::SharedRelay, Mark::GaveWay, Mark::Loading, Mark::Evicted, Mark::Struck(Fault::PausedAgent)]
    {
        assert!(campaign.reached.contains_key(&mark), "no seed reached {mark:?}\n{campaign}");
    }
}

#[test]
fn six_hundred_workers_keep_the_promises() {
    assert!(pass([FULL_SIZE_EVERY].into_iter()).reached.contains_key(&Mark::SixHundredWorkers));
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 1..=30 {
        assert_eq!(try_seed(seed, false).unwrap(), try_seed(seed, false).unwrap(), "seed {seed}");
    }
}

/// Drawn plans fix the time between checkpoints.
#[test]
fn the_promises_hold_when_checkpoints_choose_their_own_times() {
    for seed in 1..=200 {
        let mut plan = Plan::draw_plain(seed);
        plan.settings.checkpoint_interval = None;
        simulate(plan, &mut Unscripted, false);
    }
}

/// In runs of the usual length, loans leave too little to repay one.
#[test]
fn longer_runs_keep_the_promises_through_new_grids() {
    let plans = (1..=1000).filter(|seed| seed % FULL_SIZE_EVERY != 0).map(Plan::draw).filter(Plan::has_grid);
    let has_new_grid = |mut plan: Plan| {
        plan.cluster.work_time *= 12;
        simulate(plan, &mut Unscripted, false).marks.contains_key(&Mark::NewGrid)
    };
    assert!(plans.map(has_new_grid).filter(|&it| it).count() > 0);
}
