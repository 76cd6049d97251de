//! A run keeps its pace while machines come and go, by the simulator's clock. `--nocapture` shows the figures.
//!
//! Three listed machines are never harmed, and three more join them before the faults begin.

use std::time::Duration;

use tidewarp_phold::Phold;
use tidewarp_simulator::{Aim, Fault, Plan, PlannedFault, Script, Story, Subject};

use self::Weather::{BriefChurn, Calm, Churn, Pauses};
use crate::wire::{Blow, finish, needed_an_operator, quiet_plan};

const STEADY: usize = 3;
const SEEDS: u64 = 4;
/// The faults outlast any run that goes half as fast as the steady machines alone.
const STORM_MS: u64 = 120_000;

#[derive(Clone, Copy, Debug)]
enum Weather {
    Calm,
    /// The other three never come.
    SteadyAlone,
    /// Every so many milliseconds the oldest of the others is destroyed, and a new one starts.
    Churn(u64),
    /// The same every second, for eight seconds.
    BriefChurn,
    /// Every 3 s one of so many of the others, in turn, is paused for so many milliseconds.
    Pauses(usize, u64),
}

struct Aims(std::vec::IntoIter<(usize, u64)>);

impl Script for Aims {
    fn aim(&mut self, drawn: Aim, _coordinator: Option<usize>) -> Aim {
        let (victim, length) = self.0.next().expect("each fault is dealt once");
        Aim { victim: Some(victim), length: Duration::from_millis(length), ..drawn }
    }

    fn slowness(&self, _drawn: u32) -> u32 {
        1
    }
}

fn churn(period: u64, length: u64) -> impl Iterator<Item = Blow> {
    let swap =
        move |turn| [(Fault::DestroyedMachine, STEADY + turn, period, 0), (Fault::NewMachine, 0, 0, 0)];
    (0..(length / period) as usize).flat_map(swap)
}

fn story(seed: u64, weather: Weather) -> Story {
    let mut blows =
        vec![(Fault::NewMachine, 0, 0, 0); if let Weather::SteadyAlone = weather { 0 } else { 3 }];
    match weather {
        Weather::Calm | Weather::SteadyAlone => {}
        Weather::Churn(period) => blows.extend(churn(period, STORM_MS)),
        Weather::BriefChurn => blows.extend(churn(1000, 8000)),
        Weather::Pauses(machines, length) => {
            let pause = |turn| (Fault::PausedMachine, STEADY + turn % machines, 3000, length);
            blows.extend((0..STORM_MS as usize / 3000).map(pause));
        }
    }
    let planned = |&(fault, _, delay, _): &Blow| PlannedFault {
        after: None,
        delay: Duration::from_millis(delay),
        fault,
        may_follow_finish: true,
    };
    let subject = Subject::of::<Phold>(&format!(
        "seed = {seed}\nphold = {{ lps = 96, start_events = 4, remote_ppm = 100_000, \
         lookahead = 1000, mean_delay = 2000, end = 500_000 }}"
    ));
    let mut plan = Plan { subject, faults: blows.iter().map(planned).collect(), ..quiet_plan(seed) };
    (plan.settings.checkpoint_interval, plan.settings.step) = (None, None);
    (plan.cluster.work_time, plan.cluster.task_time) = (Duration::from_millis(1), Duration::from_millis(60));
    let aims = Vec::from_iter(blows.iter().map(|&(_, victim, _, length)| (victim, length)));
    let story = finish(plan, &mut Aims(aims.into_iter()));
    assert!(!needed_an_operator(&story), "the run stopped in seed {seed}, in {weather:?}");
    story
}

/// Of each seed's run.
fn seconds(weather: Weather) -> Vec<f64> {
    (1..=SEEDS).map(|seed| story(seed, weather).finished_at.expect("it finishes").as_secs_f64()).collect()
}

/// Each limit is for the mean time, as a multiple of what the steady machines take alone. All six take half of that.
fn keep_to(limits: &[(Weather, f64)]) {
    let mean = |seconds: &[f64]| seconds.iter().sum::<f64>() / SEEDS as f64;
    let (alone, mut misses) = (mean(&seconds(Weather::SteadyAlone)), Vec::new());
    for &(weather, limit) in limits {
        let seconds = seconds(weather);
        println!("{weather:?}: {:.2} of {alone:.0} s, from {seconds:.0?}", mean(&seconds) / alone);
        if mean(&seconds) > limit * alone {
            misses.push(weather);
        }
    }
    assert!(misses.is_empty(), "{misses:?}");
}

#[test]
fn a_run_is_never_much_slower_than_its_steady_machines_alone() {
    keep_to(&[Churn(5000), Churn(2000), Churn(1000), Pauses(3, 2000)].map(|weather| (weather, 1.45)));
}

#[test]
fn machines_that_fail_seldom_or_pause_briefly_are_still_of_use() {
    keep_to(&[(Calm, 0.55), (Churn(10_000), 0.85), (Pauses(3, 600), 0.8), (Pauses(3, 1000), 0.9)]);
}

#[test]
fn one_machine_that_keeps_pausing_is_left_out() {
    keep_to(&[(Pauses(1, 2000), 0.85)]);
}

#[test]
fn newcomers_are_taken_in_again_when_the_churn_is_over() {
    keep_to(&[(BriefChurn, 0.9)]);
}
