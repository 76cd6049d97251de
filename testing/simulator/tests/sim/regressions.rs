//! Bugs that need more than one kept plan, or a check of their own. `journal/bugs-found.md` tells of each.

use std::time::Duration;

use tidewarp_balance::Metric;
use tidewarp_messages::{Message, ToCoordinator};
use tidewarp_simulator::{
    Fault, Mark, Plan, PlannedFault, Script, Story, Stress, Subject, Unscripted, simulate,
};

use crate::wire::{finish, quiet_plan};

/// Deals one fault to many drawn plans, which keeps hitting the same case however the timing shifts. It takes 120 plans,
/// and then more until five have reached all the marks.
fn sweep(plans: impl Iterator<Item = Plan>, fault: PlannedFault, marks: &[Mark]) {
    let stories = plans.map(|plan| simulate(Plan { faults: vec![fault], ..plan }, &mut Unscripted, false));
    let mut hits = stories.map(|story| marks.iter().all(|mark| story.marks.contains_key(mark)));
    let wanted = 5usize.saturating_sub(hits.by_ref().take(120).filter(|&hit| hit).count());
    assert_eq!(
        hits.take(360).filter(|&hit| hit).take(wanted).count(),
        wanted,
        "too few plans reached {marks:?}"
    );
}

#[test]
fn a_coordinator_that_reaches_only_the_register_does_not_stop_the_run() {
    let fault = PlannedFault {
        after: Some(Mark::Cut),
        delay: Duration::ZERO,
        fault: Fault::CutFromPeers,
        may_follow_finish: false,
    };
    let plans = (1..).map(Plan::draw_plain).filter(|plan| (3..=6).contains(&plan.cluster.machines));
    sweep(plans, fault, &[Mark::CoordinatorDeposed]);
}

/// GVT is held back only at a checkpoint that lies before the end, so the piece must be lost in the midst of the run.
fn losses() -> [PlannedFault; 3] {
    [(30_000, true), (600, false), (1500, false)].map(|(milliseconds, may_follow_finish)| {
        let delay = Duration::from_millis(milliseconds);
        PlannedFault { after: None, delay, fault: Fault::LostPiece, may_follow_finish }
    })
}

fn tight_plans_with_many_cuts() -> impl Iterator<Item = (u64, Plan)> {
    (0..).zip((1..).map(Plan::draw_plain).filter(|plan| {
        let has_many_cuts =
            plan.settings.checkpoint_interval.is_some_and(|it| it <= Duration::from_millis(30));
        plan.subject.tile_bytes > 0 && has_many_cuts && (4..=6).contains(&plan.cluster.machines)
    }))
}

#[test]
fn workers_may_retreat_while_recomputing() {
    for fault in losses() {
        // As drawn, few of these have to retreat unless tiles move.
        let plans = tight_plans_with_many_cuts()
            .map(|(count, plan)| if count < 120 { plan } else { hungry(plan, count) });
        sweep(plans, fault, &[Mark::Recomputing, Mark::Retreat]);
    }
}

/// No tile moves, and a retreat counts only between the loss and a checkpoint of the recomputation. The tiles claim no bytes,
/// since the operator would resume with room for them all.
#[test]
fn workers_that_are_full_retreat_in_the_midst_of_a_recomputation() {
    struct Path(&'static [Mark]);
    impl Script for Path {
        fn reached(&mut self, mark: Mark) {
            self.0 = self.0.strip_prefix(&[mark]).unwrap_or(self.0);
        }
    }
    for fault in losses() {
        let hits = tight_plans_with_many_cuts().take(120).map(|(seed, mut plan)| {
            let subject = Subject::of::<Stress<1>>(&format!(
                "seed = {seed}\nlps = 16\ntile_bits = 2\nstart = 0\nend = 600\nlongest_delay = 100\necho_rows = 6000\n\
                 doom = 600\ntile_bytes = 0"
            ));
            (plan.settings.step, plan.settings.lead) = (Some(2000), Some(50));
            (plan.settings.churn, plan.settings.balancer) = (0.0, Metric::None);
            let mut path = Path(&[Mark::LastCopyLost, Mark::Retreat, Mark::Recomputing]);
            let story = simulate(Plan { subject, faults: vec![fault], ..plan }, &mut path, false);
            path.0.is_empty() && !story.marks.contains_key(&Mark::Migration)
        });
        assert_eq!(hits.filter(|&hit| hit).take(5).count(), 5, "too few plans retreated after {fault:?}");
    }
}

/// Gives a plan a model whose history, and sometimes whose rows, would fill the room several times, and a long step.
fn hungry(mut plan: Plan, seed: u64) -> Plan {
    let echo_rows = if seed.is_multiple_of(4) { 300 } else { 1 };
    let subject = Subject::of::<Stress<1024>>(&format!(
        "seed = {seed}\nlps = 8\ntile_bits = 1\nstart = 0\nend = 8000\nlongest_delay = 100\necho_rows = {echo_rows}\n\
         doom = 8000\ntile_bytes = 1_500_000"
    ));
    (plan.settings.step, plan.settings.lead) = (Some(4000), Some(50));
    Plan { subject: Subject { tile_bytes: 1_500_000, ..subject }, ..plan }
}

#[test]
fn workers_that_are_short_of_memory_keep_the_promises() {
    let plans = (1..).map(Plan::draw_plain).filter(|plan| plan.subject.tile_bytes > 0).take(40);
    let stories: Vec<_> =
        (0..).zip(plans).map(|(seed, plan)| simulate(hungry(plan, seed), &mut Unscripted, false)).collect();
    for mark in [Mark::Retreat, Mark::CutForMemory] {
        assert!(stories.iter().any(|story| story.marks.contains_key(&mark)), "no plan reached {mark:?}");
    }
}

/// The first run finishes, a second takes over a minute, and the fault strikes early in that. The simulation ends once the
/// first is in the record again with all its copies, and that must not have to wait for the second.
#[test]
fn a_long_run_does_not_hold_up_the_repair_of_an_earlier_one() {
    use Fault::{DestroyedMachine, FreshRegister};
    // With each set of faults come the marks which show that there was something to repair.
    let cases: [(&[Fault], &[Mark]); 3] = [
        (&[DestroyedMachine], &[Mark::CopyLost]),
        (&[FreshRegister], &[Mark::RecordRestored]),
        (&[FreshRegister, DestroyedMachine], &[Mark::RecordRestored, Mark::CopyLost]),
    ];
    for (seed, (faults, damage)) in (0..).zip(cases) {
        let slow_plan = || {
            let mut plan = quiet_plan(seed);
            (plan.cluster.latency, plan.cluster.work_time) =
                (Duration::from_millis(15), Duration::from_millis(20));
            plan.settings.checkpoint_interval = Some(Duration::from_secs(10));
            plan
        };
        let calm_length = finish(slow_plan(), &mut Unscripted).finished_at.unwrap();
        let (mut plan, seconds) = (slow_plan(), calm_length.as_secs() + 30);
        let planned = |fault, seconds| PlannedFault {
            after: None,
            delay: Duration::from_secs(seconds),
            fault,
            may_follow_finish: true,
        };
        plan.faults = vec![planned(Fault::OtherRun, seconds)];
        plan.faults.extend(faults.iter().zip([5, 0]).map(|(&fault, seconds)| planned(fault, seconds)));
        // The seed ends as soon as the first run is repaired, and the marks show how far the other had come.
        plan.awaits_other_runs = false;
        let Story { marks, finished_at, .. } = finish(plan, &mut Unscripted);
        assert!(finished_at < Some(Duration::from_secs(seconds)), "the first run was not over");
        assert!(damage.iter().all(|mark| marks.contains_key(mark)), "{faults:?} did no damage");
        assert!(
            marks.contains_key(&Mark::OtherRunSaved) && !marks.contains_key(&Mark::OtherRunFinished),
            "{marks:?}"
        );
    }
}

#[test]
fn rows_that_leave_a_worker_while_it_closes_are_saved_in_order() {
    for seed in 1..=6 {
        let subject = Subject::of::<Stress<1>>(&format!(
            "seed = {seed}\nlps = 6\ntile_bits = 0\nstart = 0\nend = 1000\nlongest_delay = 100\necho_rows = 1\n\
             closing_rows = 50_000\ndoom = 1000\ntile_bytes = 0"
        ));
        let delay = Duration::ZERO;
        let crash = PlannedFault {
            after: Some(Mark::RowsSentAhead),
            delay,
            fault: Fault::KilledWorker,
            may_follow_finish: false,
        };
        let plan = Plan { subject, faults: vec![crash; seed as usize % 2], ..quiet_plan(seed) };
        assert!(finish(plan, &mut Unscripted).marks.contains_key(&Mark::RowsSentAhead));
    }
}

#[test]
fn ticks_that_are_run_for_good_keep_the_promises_through_faults_and_moves() {
    let plans = (1..=16).map(|seed| {
        let subject = Subject::of::<Stress<1>>(&format!(
            "seed = {seed}\nlps = 8\ntile_bits = 1\nstart = 0\nend = 24\nlongest_delay = 2\necho_rows = 1\n\
             burst_one_in = 12\ndoom = 24\ntile_bytes = 0"
        ));
        Plan { subject, ..Plan::draw_plain(seed) }
    });
    let stories = plans.map(|plan| simulate(plan, &mut Unscripted, false));
    assert!(stories.filter(|story| story.marks.contains_key(&Mark::RowsSentAhead)).count() >= 8);
}

/// They leave a cut in pieces, and move in several frames.
#[test]
fn tiles_that_are_large_for_their_budgets_keep_the_promises_through_faults_and_moves() {
    let plans = (1..=12).map(|seed| {
        let subject = Subject::of::<Stress<1>>(&format!(
            "seed = {seed}\nlps = 4\ntile_bits = 1\nstart = 0\nend = 2000\nlongest_delay = 10\necho_rows = 1\n\
             ballast = 150_000\ndoom = 2000\ntile_bytes = 0"
        ));
        let mut plan = Plan { subject, ..Plan::draw_plain(seed) };
        (plan.settings.memory, plan.settings.churn) = (16 << 20, 0.5);
        plan
    });
    let stories = plans.map(|plan| simulate(plan, &mut Unscripted, false));
    assert!(stories.filter(|story| story.marks.contains_key(&Mark::TileSavedInPieces)).count() >= 6);
}

/// A call's messages have no room even packed, so it is run again for them. Half of the tiles move at every chance.
#[test]
fn calls_that_send_in_several_runs_keep_the_promises_through_faults_and_moves() {
    let plans = (1..=8).map(|seed| {
        let subject = Subject::of::<Stress<1>>(&format!(
            "seed = {seed}\nlps = 8\ntile_bits = 0\nstart = 0\nend = 12\nlongest_delay = 2\necho_rows = 1\n\
             burst_one_in = 16\nburst_messages = 150_000\ndoom = 12\ntile_bytes = 0"
        ));
        let mut plan = Plan { subject, ..Plan::draw_plain(seed) };
        (plan.settings.churn, plan.settings.churn_interval) = (0.5, Duration::ZERO);
        plan
    });
    let stories = plans.map(|plan| simulate(plan, &mut Unscripted, false));
    assert!(stories.filter(|story| story.marks.contains_key(&Mark::RowsSentAhead)).count() >= 4);
}

/// Without bundles, each machine would list nearly 800 blocks for the closing cut.
#[test]
fn the_index_of_rows_keeps_to_an_eighth_of_the_coordinators_budget() {
    const BUDGET: u64 = 1 << 20;
    const BYTES_FOR_A_SPAN: u64 = 256;
    struct LongestList(u64);
    impl Script for LongestList {
        fn told(&mut self, message: &Message) {
            if let Message::ToCoordinator { body: ToCoordinator::Cut(cut), .. } = message {
                self.0 = self.0.max(cut.spans.iter().flatten().count() as u64);
            }
        }

        fn agent_budget(&self) -> u64 {
            BUDGET
        }
    }
    let subject = Subject::of::<Stress<1>>(
        "seed = 1\nlps = 6\ntile_bits = 0\nstart = 0\nend = 1000\nlongest_delay = 100\necho_rows = 1\n\
         closing_rows = 100_000\ndoom = 1000\ntile_bytes = 0",
    );
    let (plan, mut longest) = (Plan { subject, ..quiet_plan(1) }, LongestList(0));
    let most = BUDGET / 8 / BYTES_FOR_A_SPAN / plan.cluster.machines as u64;
    finish(plan, &mut longest);
    assert!(
        (most / 4..=most).contains(&longest.0),
        "a machine listed {} spans, and may list {most}",
        longest.0
    );
}

/// Three LPs of 8 KiB, each a tile that takes half of a worker's budget, and a few dozen events.
fn large_states() -> Subject {
    Subject::of::<Stress<1024>>(
        "seed = 1\nlps = 3\ntile_bits = 0\nstart = 0\nend = 1000\nlongest_delay = 100\necho_rows = 0\n\
         doom = 1000\ntile_bytes = 8_000_000",
    )
}

#[test]
fn large_states_with_little_history_do_not_make_a_worker_retreat() {
    let mut plan = Plan { subject: large_states(), ..quiet_plan(1) };
    plan.settings.step = None;
    let marks = finish(plan, &mut Unscripted).marks;
    assert!(!marks.contains_key(&Mark::Retreat), "{marks:?}");
}

/// Footprints are sent in reports, so a seed would not replay exactly if they did.
#[test]
fn a_footprint_does_not_depend_on_addresses() {
    let simulation = large_states().simulation;
    let mut kernels: Vec<_> = (0..64).map(|_| simulation.clone().kernel(0, vec![0; 3])).collect();
    kernels.iter_mut().for_each(|kernel| kernel.create(0, &mut Duration::default));
    assert!(kernels.iter().all(|kernel| kernel.footprint().total == kernels[0].footprint().total));
}

/// When the first fault cuts off a follower and the second the coordinator, the follower may take office with nobody to
/// hear it, while the rest follow the old coordinator for longer than the run's patience.
#[test]
fn a_lone_successor_does_not_stop_a_run_that_the_rest_hold() {
    let planned = |fault, milliseconds| PlannedFault {
        after: None,
        delay: Duration::from_millis(milliseconds),
        fault,
        may_follow_finish: true,
    };
    for seed in 0..300 {
        let mut plan = quiet_plan(seed);
        (plan.cluster.machines, plan.settings.patience) = (4, Duration::from_secs(3));
        plan.faults = vec![planned(Fault::CutFromPeers, 3000), planned(Fault::CutFromRegister, 2000)];
        simulate(plan, &mut Unscripted, false);
    }
}

/// The plan has a step of 2 ticks, a lead of 50 steps and no locality. It usually takes 4 to 11 s.
#[test]
fn a_run_with_a_long_fixed_lead_keeps_its_pace() {
    for seed in 0..24 {
        let plan = Plan { seed, faults: Vec::new(), ..Plan::draw(950_080_021) };
        let took = simulate(plan, &mut Unscripted, false).finished_at.unwrap();
        assert!(took < Duration::from_secs(25), "it crawled for {took:?} in seed {seed}");
    }
}
