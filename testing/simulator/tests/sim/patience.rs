//! A limit counts only time without progress, and a stop comes neither before its patience nor long after.

use std::time::Duration;

use tidewarp_messages::{Message, ToAgent};
use tidewarp_simulator::{Aim, Case, Fault, Mark, PlannedFault, Script, Stop};

use crate::wire::{finish, finish_after, needed_an_operator, quiet_plan};

#[test]
fn a_run_ends_in_the_same_way_if_all_disks_links_or_cores_are_a_hundred_times_slower() {
    for choice in 1..8 {
        let [disks, links, cores] = [1, 2, 4].map(|bit| if choice & bit > 0 { 100 } else { 1 });
        let slow_links = [0, 1, 2].map(|machine| (Fault::SlowNetwork, machine, 0, 600_000));
        let story = finish_after(choice, 3, if links > 1 { &slow_links } else { &[] }, |plan| {
            plan.cluster.task_time *= disks;
            plan.cluster.work_time = quiet_plan(choice).cluster.work_time * cores;
        });
        assert!(!needed_an_operator(&story), "choice {choice:03b}");
        assert!(story.finished_at.unwrap().as_secs() < 600, "it waited for its links in {choice:03b}");
    }
}

#[test]
fn so_it_does_if_any_one_machines_are() {
    for fault in [Fault::SlowDisk, Fault::SlowNetwork, Fault::StarvedMachine] {
        for (victim, copies) in [(0, 2), (1, 3), (2, 2), (0, 3)] {
            let story = finish_after(0, 3, &[(fault, victim, 1000, 120_000)], |plan| {
                (plan.settings.copies, plan.settings.patience) = (copies, Duration::from_secs(3))
            });
            assert!(!needed_an_operator(&story), "{fault:?} on {victim}, with {copies} copies");
        }
    }
}

#[test]
fn where_every_core_is_overloaded_nobody_is_sick_and_nothing_restarts() {
    for seed in 0..4 {
        let blows =
            [0, 1, 2, 3, 4].map(|it| (Fault::StarvedMachine, it, if it == 0 { 1000 } else { 0 }, 60_000));
        let marks = finish_after(seed, 5, &blows, |_| ()).marks;
        assert!(
            marks[&Mark::Enrolment] == 1 && !marks.contains_key(&Mark::FellSick),
            "seed {seed}: {marks:?}"
        );
    }
}

#[test]
fn a_run_outlasts_restarts_that_always_take_the_coordinator_next() {
    struct Coordinators;
    impl Script for Coordinators {
        fn time_to_build(&self) -> Duration {
            Duration::from_secs(6)
        }

        fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
            Aim { victim: coordinator, length: Duration::from_millis(900), ..drawn }
        }
    }
    for (seed, gap) in (0..).zip([2, 3, 4, 6]) {
        let mut plan = quiet_plan(seed);
        (plan.cluster.machines, plan.cluster.work_time) = (12, Duration::from_millis(3));
        let (delay, fault) = (Duration::from_secs(gap), Fault::KilledAgent);
        plan.faults = vec![PlannedFault { after: None, delay, fault, may_follow_finish: true }; 10];
        assert!(!needed_an_operator(&finish(plan, &mut Coordinators)), "with gaps of {gap} s");
    }
}

#[test]
fn a_coordinator_that_hears_few_hosts_keeps_to_its_patience_while_the_register_fails() {
    for seed in 0..6 {
        let blows = [(Fault::PowerCut, 1, 1000, 60_000), (Fault::FlakyRegister, 0, 0, 60_000)];
        let story = finish_after(seed, 2, &blows, |plan| plan.settings.patience = Duration::from_secs(3));
        assert!(needed_an_operator(&story), "it waited for a minute in seed {seed}");
    }
}

#[test]
fn each_absence_of_a_machine_that_has_the_room_is_waited_for_in_full() {
    let mut case = Case::parse(include_str!("../../cases/room-goes-again-before-a-checkpoint.ron")).unwrap();
    case.path = vec![Mark::Stopped(Stop::NoRoom)];
    (0..4).for_each(|attempt| assert_eq!(case.attempt(attempt, false), case.path, "it stopped"));
}

#[test]
fn a_run_that_awaits_its_last_try_gets_new_copies_meanwhile() {
    /// Whether copies were sent between the last loss and the next request for the scenario.
    #[derive(Default)]
    struct Losses(u32, Option<bool>);
    impl Script for Losses {
        fn time_to_build(&self) -> Duration {
            Duration::from_secs(if self.0 > 0 { 6 } else { 0 })
        }

        fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
            *self = Self(self.0 + 1, None);
            Aim { victim: coordinator, length: Duration::from_millis(100), ..drawn }
        }

        fn told(&mut self, message: &Message) {
            if let Message::ToAgent {
                body: body @ (ToAgent::Keep { .. } | ToAgent::SendScenario(_)), ..
            } = message
            {
                self.1.get_or_insert(matches!(body, ToAgent::Keep { .. }));
            }
        }
    }
    let (mut plan, mut losses) = (quiet_plan(1), Losses::default());
    (plan.cluster.machines, plan.cluster.work_time) = (6, Duration::from_millis(3));
    let planned =
        |fault| PlannedFault { after: None, delay: Duration::from_secs(5), fault, may_follow_finish: true };
    plan.faults = vec![planned(Fault::KilledAgent); 3];
    plan.faults.push(planned(Fault::DestroyedMachine));
    assert!(!needed_an_operator(&finish(plan, &mut losses)));
    assert_eq!(losses.1, Some(true));
}
