//! Saved results keep their copies. The rig checks the rule itself, and these plans lead it to the cases that broke it.

use std::time::Duration;

use tidewarp_phold::Phold;
use tidewarp_simulator::{Aim, Fault, Mark, Plan, PlannedFault, Script, Story, Subject, Unscripted};

use crate::wire::{Blow, finish, finish_after, needed_an_operator, quiet_plan};

/// The victim and the length in seconds of each fault in turn.
struct Aims(std::vec::IntoIter<(usize, u64)>);

impl Script for Aims {
    fn aim(&mut self, drawn: Aim, _coordinator: Option<usize>) -> Aim {
        let (victim, seconds) = self.0.next().expect("each fault has an aim");
        Aim { victim: Some(victim), length: Duration::from_secs(seconds), ..drawn }
    }
}

fn after(seconds: u64, fault: Fault) -> PlannedFault {
    PlannedFault { after: None, delay: Duration::from_secs(seconds), fault, may_follow_finish: true }
}

/// Five machines, in zones a, a, b, b and c.
fn three_zones(seed: u64, faults: Vec<PlannedFault>) -> Plan {
    let mut plan = Plan { zones: 3, faults, ..quiet_plan(seed) };
    plan.cluster.machines = 5;
    plan
}

#[test]
fn a_zone_whose_workers_die_still_gets_its_copies() {
    for seed in 1..=10 {
        let plan = three_zones(seed, vec![after(1, Fault::DyingZones)]);
        let story = finish(plan, &mut Aims(vec![(0, 12)].into_iter()));
        assert!(story.marks.contains_key(&Mark::FellSick), "{story:?}");
    }
}

#[test]
fn copies_that_were_made_while_one_zone_was_up_are_spread_again() {
    for (seed, outage) in (1..=10).zip([3, 60].into_iter().cycle()) {
        let faults = vec![after(1, Fault::ZoneOutage), after(0, Fault::ZoneOutage)];
        let mut brief = three_zones(seed, faults.clone());
        brief.cluster.work_time *= 4;
        finish(brief, &mut Aims(vec![(2, outage), (4, outage)].into_iter()));

        let mut plan = three_zones(seed, faults);
        plan.cluster.latency = Duration::from_millis(15);
        plan.cluster.work_time *= 20;
        let story = finish(plan, &mut Aims(vec![(2, outage), (4, outage)].into_iter()));
        // The short outage ends while the run goes on, and the long one after it has finished.
        assert_eq!(story.marks.contains_key(&Mark::MachineJoined), outage == 3, "{story:?}");
    }
}

/// Nobody reads the other run, so only its holder can notice.
#[test]
fn copies_that_vanish_under_a_living_agent_are_made_again() {
    for seed in 1..=20 {
        let faults = vec![after(1, Fault::OtherRun), after(60, Fault::VanishedFiles)];
        let story = finish(Plan { faults, ..quiet_plan(seed) }, &mut Unscripted);
        assert!(story.marks.contains_key(&Mark::OtherRunFinished), "{story:?}");
    }
}

/// Demands that every run has finished before an agent begins to restart.
struct AmongFinishedRuns {
    aims: Aims,
    has_struck: bool,
}

impl Script for AmongFinishedRuns {
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        self.aims.aim(drawn, coordinator)
    }

    fn reached(&mut self, mark: Mark) {
        self.has_struck |= mark == Mark::Struck(Fault::RestartingAgent);
        assert!(!self.has_struck || mark != Mark::Cut, "a run was still at work");
    }
}

#[test]
fn an_agent_that_keeps_restarting_does_not_hold_up_the_repair_of_forty_runs() {
    let mut faults = vec![after(1, Fault::OtherRun); 40];
    faults.extend([after(150, Fault::RestartingAgent), after(5, Fault::DestroyedMachine)]);
    let mut plan = Plan { faults, ..quiet_plan(1) };
    plan.subject = Subject::of::<Phold>(
        "seed = 1\noutput.tables = ['events']\n\
         phold = { lps = 9, start_events = 2, remote_ppm = 700_000, lookahead = 10, mean_delay = 20, end = 200 }",
    );
    (plan.cluster.machines, plan.cluster.latency) = (5, Duration::from_millis(15));
    plan.cluster.task_time = Duration::from_millis(30);
    let mut aims = vec![(0, 0); 40];
    aims.extend([(4, 300), (1, 1)]);
    let story = finish(plan, &mut AmongFinishedRuns { aims: Aims(aims.into_iter()), has_struck: false });
    assert!(story.marks[&Mark::OtherRunFinished] >= 40 && story.marks[&Mark::Repair] >= 10, "{story:?}");
}

#[test]
fn agents_that_keep_restarting_do_not_stop_a_run_that_can_do_without_them() {
    for seed in 1..=10 {
        let mut plan = Plan { faults: vec![after(1, Fault::RestartingAgent); 3], ..quiet_plan(seed) };
        (plan.cluster.machines, plan.cluster.latency) = (8, Duration::from_millis(15));
        (plan.cluster.task_time, plan.cluster.work_time) =
            (Duration::from_millis(30), Duration::from_millis(5));
        plan.settings.patience = Duration::from_secs(3);
        let story = finish(plan, &mut Aims(vec![(5, 120), (6, 120), (7, 120)].into_iter()));
        assert!(story.finished_at > Some(Duration::from_secs(15)), "the run was too short: {story:?}");
        assert!(!story.marks.keys().any(|mark| matches!(mark, Mark::Stopped(_))), "{story:?}");
    }
}

/// Destroys a machine, and then kills the agent that was coordinating at that time, again and again.
#[derive(Default)]
struct BriefLives {
    first_coordinator: Option<usize>,
    kills: usize,
    kills_before_repair: Option<usize>,
}

impl Script for BriefLives {
    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        let victim = self.first_coordinator.or(coordinator.map(|it| (it + 1) % 4));
        self.first_coordinator = self.first_coordinator.or(coordinator);
        Aim { victim, length: Duration::from_millis(100), ..drawn }
    }

    fn reached(&mut self, mark: Mark) {
        match mark {
            Mark::Struck(Fault::KilledAgent) => self.kills += 1,
            Mark::Published if self.kills > 0 => _ = self.kills_before_repair.get_or_insert(self.kills),
            _ => {}
        }
    }
}

#[test]
fn a_coordinator_that_keeps_restarting_does_not_hold_up_the_repair_of_a_finished_run() {
    for (seed, life) in (1..=12).zip([500, 1000, 1500, 2000].into_iter().cycle()) {
        let mut faults = vec![after(30, Fault::DestroyedMachine)];
        let kill = PlannedFault { delay: Duration::from_millis(life), ..after(0, Fault::KilledAgent) };
        faults.extend([kill; 100]);
        let mut plan = Plan { faults, ..quiet_plan(seed) };
        plan.cluster.machines = 4;
        let mut script = BriefLives::default();
        let story = finish(plan, &mut script);
        assert!(story.finished_at < Some(Duration::from_secs(30)), "the run was too long: {story:?}");
        let wait = script.kills_before_repair.expect("the run is repaired") as u64 * life;
        assert!(wait <= 15_000, "with seed {seed} and lives of {life} ms, the repair took {wait} ms");
    }
}

/// Of six machines, 0 and 3 keep copies together, and so do 1 and 4. The run is at work at first, or long finished.
#[test]
fn while_some_pieces_are_out_of_reach_the_others_are_copied_again() {
    for (seed, start) in (1..=6).zip([5000, 90_000].into_iter().cycle()) {
        let blows = [
            (Fault::PowerCut, 0, start, 40_000),
            (Fault::PowerCut, 3, 0, 40_000),
            (Fault::DestroyedMachine, 1, 0, 1),
            (Fault::EmptyDisk, 4, 20_000, 1000),
        ];
        let story = finish_after(seed, 6, &blows, |plan| {
            (plan.settings.patience, plan.settings.workers) = (Duration::from_secs(60), Some(6));
        });
        assert!(!needed_an_operator(&story), "{story:?}");
    }
}

/// A machine is away for long enough to be replaced, and returns with its disk. Then comes this blow, if any.
fn after_a_return(seed: u64, blow: Option<Blow>) -> Story {
    let away = (Fault::PowerCut, 1, 90_000, 20_000);
    let end = (Fault::StolenTime, 0, 60_000, 1);
    finish_after(seed, 6, &Vec::from_iter([away].into_iter().chain(blow).chain([end])), |plan| {
        plan.settings.workers = Some(6)
    })
}

#[test]
fn a_finished_run_gets_other_holders_with_no_epoch_and_the_old_ones_free_their_copies() {
    for seed in 1..=4 {
        let marks = after_a_return(seed, None).marks;
        assert!(marks.contains_key(&Mark::Restated) && marks.contains_key(&Mark::SurplusFreed), "{marks:?}");
        assert_eq!(marks[&Mark::Enrolment], 1, "seed {seed}");
    }
}

/// The blow falls between the return and the freeing, on a holder of the same pieces, and no scrub finds it in time.
#[test]
fn no_copy_is_freed_for_one_that_has_just_vanished_or_decayed() {
    for (seed, fault) in (1..=16).zip([Fault::VanishedFiles, Fault::BitRot].into_iter().cycle()) {
        after_a_return(seed, Some((fault, 4, 23_000, 1)));
    }
}

/// All nine machines have the manifest, but the run is too short to give each a part. The rig looks at the agents' counts once it is at rest.
#[test]
fn no_agent_goes_on_missing_a_spare_file() {
    for victim in 0..9 {
        let blows = [(Fault::VanishedFiles, victim, 30_000, 1)];
        let story = finish_after(4 + 4 * victim as u64, 9, &blows, |plan| {
            plan.subject = Subject::of::<Phold>(
                "seed = 1\noutput.tables = ['events']\n\
                 phold = { lps = 9, start_events = 2, lookahead = 10, mean_delay = 20, end = 30 }",
            );
            plan.settings.step = None;
        });
        assert!(story.marks.contains_key(&Mark::Rested), "{story:?}");
    }
}
