//! Whatever has happened to a run, it is soon about as fast as one to which nothing has. `--nocapture` shows the figures.
//!
//! Two hundred workers have the least budget, and events so wide that it holds them back. Times are the simulator's.

use std::ops::Range;
use std::time::Duration;

use tidewarp_balance::Move;
use tidewarp_checkpoint::{Pacing, Settings};
use tidewarp_messages::{Broadcast, Message, Poll, ToAgent};
use tidewarp_model::hash::mix;
use tidewarp_model::{Context, LpId, Model, ModelSpec, Scenario, ScenarioError, Time};
use tidewarp_phold::Phold;
use tidewarp_simulator::{Fault, Hop, Mark, Plan, PlannedFault, Script, Subject};
use tidewarp_worker::Frame;

use crate::wire::{finish, quiet_plan};

const WORKERS: u32 = 200;
const TILES_EACH: u32 = 4;
const LPS_EACH: u32 = 8 * TILES_EACH;
const LPS: u32 = WORKERS * LPS_EACH;
const CALL: Duration = Duration::from_micros(100);
const DELAY: Time = 100_000;
const END: Time = 200 * DELAY;
/// When things happen to the run, and from when on it must have got over them.
const TROUBLE: Range<Time> = 30 * DELAY..50 * DELAY;
const AFTERWARDS: Time = 70 * DELAY;
const STORM: Range<Time> = TROUBLE.start..TROUBLE.start + DELAY / 100;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weather {
    Calm,
    /// Every tile goes to a distant worker, in waves.
    Moves,
    /// A worker is killed.
    Recovery,
    /// One worker's frames are held up for a second, while the others fill their memory.
    Laggard,
    /// Delays are a few thousand times shorter.
    Storm,
    /// Every event sends one more to a single worker.
    Hub,
}

/// Each LP has a token. Most hops stay with their worker, many go to the next, and some to any of two dozen.
struct Ring {
    has_storm: bool,
    has_hub: bool,
}

impl Model for Ring {
    const NAME: &'static str = "ring";
    type State = u64;
    type Event = [u64; 256];
    type Cell = ();
    type Item = ();
    type TileConstants = ();

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let get = |key: &str| root.get(key).integer(0..=u32::MAX);
            Ok(Self { has_storm: get("storm")? > 0, has_hub: get("hub")? > 0 })
        })
    }

    fn spec(&self) -> ModelSpec {
        ModelSpec { tile_bits: 3, ..ModelSpec::new(LPS, 0..END, DELAY) }
    }

    fn start(&self, lp: &mut Context<Self>) {
        lp.send(lp.id(), mix(lp.id().into()) % DELAY, token(lp.id().into()));
    }

    fn handle(&self, lp: &mut Context<Self>, &[seed, ..]: &Self::Event) {
        *lp.state = mix(*lp.state ^ seed);
        if seed == 0 {
            return;
        }
        let (draw, now) = (mix(seed), lp.now());
        let span = match draw % 10 {
            0 => 12 * LPS_EACH,
            1..4 => LPS_EACH,
            _ => 0,
        };
        let to = (lp.id() + LPS - span + (draw >> 32) as LpId % (2 * span + 1)) % LPS;
        let mut delay = DELAY / 2 + mix(draw) % DELAY;
        if self.has_storm && STORM.contains(&now) {
            delay /= 4000;
        } else if self.has_storm && now < STORM.start {
            delay = delay.min(STORM.start - now + draw % 20);
        }
        lp.send(to, delay, token(draw));
        if self.has_hub && TROUBLE.contains(&now) && draw % 8 == 0 {
            lp.send(0, DELAY, [0; 256]);
        }
    }
}

fn token(seed: u64) -> [u64; 256] {
    std::array::from_fn(|word| if word == 0 { mix(seed) | 1 } else { 0 })
}

struct Watcher {
    weather: Weather,
    now: Duration,
    /// When GVT first came to the trouble, to the time afterwards, and to the end.
    passed: Vec<Duration>,
    waves: u32,
}

impl Script for Watcher {
    fn note_time(&mut self, now: Duration) {
        self.now = now;
    }

    fn told(&mut self, message: &Message) {
        let Message::ToAgent { body: ToAgent::Broadcast(Broadcast::Poll(poll)), .. } = message else {
            return;
        };
        while [TROUBLE.start, AFTERWARDS, END].get(self.passed.len()).is_some_and(|&it| poll.gvt >= it) {
            self.passed.push(self.now);
        }
    }

    fn moves(&mut self, poll: &Poll) -> Vec<Move> {
        if self.weather != Weather::Moves
            || poll.gvt < TROUBLE.start
            || self.waves == TILES_EACH
            || !poll.round.is_multiple_of(3)
        {
            return Vec::new();
        }
        let wave = self.waves;
        self.waves += 1;
        let shift = |worker| Move { tile: worker * TILES_EACH + wave, to: (worker + WORKERS / 2) % WORKERS };
        (0..WORKERS).map(shift).collect()
    }

    fn admits(&mut self, hop: Hop, _: &Frame) -> bool {
        let is_lagging = self.passed.first().is_some_and(|&then| self.now < then + Duration::from_secs(1));
        !(self.weather == Weather::Laggard && hop.from == 0 && is_lagging)
    }

    fn slowness(&self, _drawn: u32) -> u32 {
        1
    }

    fn time_for_a_call(&self) -> Duration {
        CALL
    }
}

/// The seconds that the trouble takes, up to when it must have been got over, and those of the rest of the run.
fn seconds(weather: Weather) -> [f64; 2] {
    let (storm, hub) = (u8::from(weather == Weather::Storm), u8::from(weather == Weather::Hub));
    let mut plan =
        Plan { subject: Subject::of::<Ring>(&format!("storm = {storm}\nhub = {hub}")), ..quiet_plan(1) };
    (plan.settings.step, plan.settings.memory) = (None, 16 << 20);
    plan.settings.checkpoint_interval = Some(Duration::from_millis(500));
    (plan.cluster.machines, plan.cluster.cores) = (WORKERS as usize / 4, 4);
    (plan.cluster.latency, plan.cluster.work_time) = (Duration::from_millis(1), Duration::from_micros(5));
    if weather == Weather::Recovery {
        let (after, delay) = (Some(Mark::Published), Duration::from_millis(300));
        plan.faults =
            vec![PlannedFault { after, delay, fault: Fault::KilledWorker, may_follow_finish: false }];
    }
    let mut watcher = Watcher { weather, now: Duration::ZERO, passed: Vec::new(), waves: 0 };
    let story = finish(plan, &mut watcher);
    assert_eq!(story.marks[&Mark::Enrolment], 1 + u64::from(weather == Weather::Recovery));
    assert_eq!(story.marks.contains_key(&Mark::Migration), weather == Weather::Moves);
    let [trouble, afterwards, end] = watcher.passed[..] else { panic!("GVT never came to the end") };
    let seconds = [afterwards - trouble, end - afterwards].map(|it| it.as_secs_f64());
    println!("{weather:?}: {seconds:.2?} s");
    seconds
}

/// What `seconds` would give if the workers never waited, and each event took one call.
fn least_seconds() -> [f64; 2] {
    [AFTERWARDS - TROUBLE.start, END - AFTERWARDS]
        .map(|span| (CALL * LPS_EACH * (span / DELAY) as u32).as_secs_f64())
}

/// With all the memory that it could want, a calm run takes a little over twice the least time. With the least budget, the rest of
/// the run may take three times, whatever the trouble was. `most` is that limit for the trouble itself.
fn gets_over(weather: Weather, most: f64) {
    let (took, least) = (seconds(weather), least_seconds());
    assert!(took[1] < 3.0 * least[1], "the pace has collapsed: {took:.2?} s against at least {least:.2?}");
    assert!(
        took[0] < most * least[0],
        "the trouble made it crawl: {took:.2?} s against at least {least:.2?}"
    );
}

#[test]
fn the_least_budget_costs_a_calm_run_little() {
    gets_over(Weather::Calm, 3.0);
}

#[test]
fn a_run_gets_over_a_move_of_all_its_tiles() {
    gets_over(Weather::Moves, 5.0);
}

#[test]
fn a_run_gets_over_a_recovery() {
    gets_over(Weather::Recovery, 8.0);
}

#[test]
fn a_run_gets_over_a_laggard() {
    gets_over(Weather::Laggard, 12.0);
}

#[test]
fn a_run_gets_over_a_storm_of_short_delays() {
    gets_over(Weather::Storm, 12.0);
}

#[test]
fn a_run_gets_over_a_hub() {
    gets_over(Weather::Hub, 35.0);
}

#[test]
fn a_run_outlasts_fast_churn_with_no_pacing() {
    struct Impatient;
    impl Script for Impatient {
        fn note_time(&mut self, now: Duration) {
            assert!(now < Duration::from_secs(60), "the run crawls");
        }
    }
    let subject = Subject::of::<Phold>(
        "seed = 4141702140444814451\nphold = { lps = 20, start_events = 4, remote_ppm = 1000000, \
         lookahead = 2147483648, mean_delay = 17179869184, end = 532575944704 }",
    );
    let mut plan = Plan { subject, ..quiet_plan(1) };
    plan.settings = Settings {
        workers: Some(4),
        machines: Some(1),
        pacing: Pacing::Off,
        step: Some(1 << 35),
        churn: 1.0,
        churn_interval: Duration::from_millis(200),
        ..plan.settings
    };
    (plan.cluster.cores, plan.cluster.latency) = (3, Duration::from_millis(5));
    plan.cluster.work_time = Duration::from_micros(600);
    println!("It took {:?}", finish(plan, &mut Impatient).finished_at);
}
