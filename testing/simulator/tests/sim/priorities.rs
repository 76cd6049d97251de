//! An urgent run has the machines, and the others lose nothing by it.

use std::time::Duration;

use tidewarp_checkpoint::{Priority, Settings};
use tidewarp_messages::{Broadcast, Message, ToAgent};
use tidewarp_phold::Phold;
use tidewarp_simulator::{
    FIRST_SEED_OF_PRIORITIES, Fault, Mark, Plan, PlannedFault, Script, Story, Subject, Unscripted, simulate,
};

use crate::wire::{finish, quiet_plan};

/// Each run takes about half a minute. The others have the normal priority.
fn plan(seed: u64, priority: Priority, faults: &[Fault]) -> Plan {
    let mut plan = quiet_plan(seed);
    (plan.cluster.work_time, plan.settings.priority) = (Duration::from_millis(3), priority);
    plan.settings.checkpoint_interval = Some(Duration::from_secs(20));
    let planned =
        |&fault| PlannedFault { after: None, delay: Duration::from_secs(3), fault, may_follow_finish: false };
    plan.faults = faults.iter().map(planned).collect();
    plan
}

fn times(story: &Story, mark: Mark) -> u64 {
    story.marks.get(&mark).copied().unwrap_or(0)
}

#[test]
fn a_run_gives_way_between_its_checkpoints_and_goes_on_from_there() {
    for seed in 0..3 {
        let story = finish(plan(seed, Priority::Low, &[Fault::OtherRun]), &mut Unscripted);
        assert_eq!(times(&story, Mark::WentOnAfterGivingWay), 1, "seed {seed}");
    }
}

#[test]
fn an_urgent_run_ends_about_as_soon_behind_a_queue_as_alone_whether_or_not_two_runs_fit_in_memory() {
    for (seed, memory_bytes) in [(0, 8 << 30), (1, 24 << 20)] {
        let took = |runs_ahead| {
            let mut plan = plan(seed, Priority::Urgent, &[Fault::OtherRun]);
            (plan.runs_ahead, plan.cluster.memory_bytes) = (runs_ahead, memory_bytes);
            finish(plan, &mut Unscripted).finished_at.unwrap().as_secs()
        };
        let (alone, behind) = (took(0), took(3));
        assert!(behind <= alone + 5, "{behind} s against {alone} s in seed {seed}");
    }
}

#[test]
fn an_urgent_run_stays_so_when_the_power_is_cut_and_the_record_lost() {
    for (seed, fault) in (0..).zip([Fault::PowerCutOnAll, Fault::FreshRegister, Fault::KilledAgent]) {
        let mut plan = plan(seed, Priority::Urgent, &[fault]);
        plan.runs_ahead = 3;
        finish(plan, &mut Unscripted);
    }
}

/// Its pause outlasts every timeout.
#[test]
fn a_lone_worker_that_is_building_its_tiles_is_paused_and_not_begun_again() {
    struct SlowToLoad(Duration);
    impl Script for SlowToLoad {
        fn time_to_load(&mut self) -> Duration {
            std::mem::take(&mut self.0)
        }
    }
    for seed in 0..3 {
        let mut plan = plan(seed, Priority::Low, &[Fault::OtherRun]);
        plan.settings =
            Settings { workers: Some(1), worker_timeout: Duration::from_secs(2), ..plan.settings };
        plan.cluster.work_time = Duration::from_millis(10);
        let story = finish(plan, &mut SlowToLoad(Duration::from_secs(5)));
        assert!(times(&story, Mark::PausedInPlace) > 20 * 10, "seed {seed}: {:?}", story.marks);
        assert_eq!(times(&story, Mark::Enrolment), 2, "seed {seed}");
    }
}

#[test]
fn drawn_plans_with_priorities_keep_every_promise() {
    let stories =
        (0..24).map(|it| simulate(Plan::draw(FIRST_SEED_OF_PRIORITIES + it), &mut Unscripted, false));
    assert!(stories.map(|it| times(&it, Mark::WentOnAfterGivingWay)).sum::<u64>() > 0);
}

struct SlowCalls(Duration);

impl Script for SlowCalls {
    fn time_for_a_call(&self) -> Duration {
        self.0
    }

    fn slowness(&self, _drawn: u32) -> u32 {
        1
    }
}

/// Each tick takes 10 s, which is twice as long as the checker lets two runs overlap.
#[test]
fn a_run_gives_way_in_the_midst_of_a_long_tick() {
    for seed in 0..3 {
        let mut plan = plan(seed, Priority::Low, &[Fault::OtherRun]);
        plan.subject = Subject::of::<Phold>(&format!(
            "seed = {seed}\nphold = {{ lps = 600, start_events = 1, lookahead = 10, mean_delay = 10, end = 21 }}"
        ));
        (plan.cluster.work_time, plan.settings.step) = (Duration::from_micros(100), None);
        plan.settings.checkpoint_interval = Some(Duration::from_secs(1));
        let story = finish(plan, &mut SlowCalls(Duration::from_millis(25)));
        assert_eq!(times(&story, Mark::WentOnAfterGivingWay), 1, "seed {seed}");
    }
}

/// Its calls take so long that no poll is answered, and so no cut can be made.
#[test]
fn a_run_gives_way_in_the_midst_of_a_long_call() {
    struct Endings(Duration, Option<Duration>);
    impl Script for Endings {
        fn time_for_a_call(&self) -> Duration {
            Duration::from_secs(6)
        }

        fn note_time(&mut self, now: Duration) {
            self.0 = now;
        }

        fn told(&mut self, message: &Message) {
            if matches!(message, Message::ToAgent { epoch, body: ToAgent::Broadcast(Broadcast::Dismiss) } if epoch.number == 1)
            {
                self.1.get_or_insert(self.0);
            }
        }
    }
    let mut plan = plan(1, Priority::Low, &[Fault::OtherRun]);
    plan.subject = Subject::of::<Phold>(
        "seed = 1\nphold = { lps = 3, start_events = 1, lookahead = 10, mean_delay = 10, end = 11 }",
    );
    (plan.settings.worker_timeout, plan.settings.step) = (Duration::from_secs(60), Some(100));
    let mut endings = Endings(Duration::ZERO, None);
    finish(plan, &mut endings);
    assert!(endings.1 < Some(Duration::from_secs(6)), "it gave way only at {:?}", endings.1);
}
