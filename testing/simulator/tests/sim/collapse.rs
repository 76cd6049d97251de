//! Whatever has happened to a run, it is soon about as fast as one to which nothing has. `--nocapture` shows the figures.
//!
//! Two hundred workers have the least budget, and events so wide that it holds them back. Times are the simulator's.

use std::ops::Range;
use std::time::Duration;

use tidewarp_balance::Move;
use tidewarp_messages::{Broadcast, Message, Poll, ToAgent};
use tidewarp_model::hash::mix;
use tidewarp_model::{Context, LpId, Model, ModelSpec, Scenario, ScenarioError, Time};
use tidewarp_simulator::{Aim, Fault, Hop, Mark, Plan, PlannedFault, Script, Subject};
use tidewarp_worker::Frame;

use crate::wire::{finish, quiet_plan};

fn knob(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

const TILES_EACH: u32 = 4;
const LPS_EACH: u32 = 8 * TILES_EACH;
const DELAY: Time = 100_000;
const END: Time = 300 * DELAY;
/// When things happen to the run, and from when on it must have got over them.
const TROUBLE: Range<Time> = 60 * DELAY..80 * DELAY;
const AFTERWARDS: Time = 100 * DELAY;
const STORM: Range<Time> = TROUBLE.start..TROUBLE.start + DELAY / 100;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Weather {
    Calm,
    /// Every tile goes to a distant worker, in waves.
    Moves,
    /// An agent is killed.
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
    lps: u32,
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
            Ok(Self { lps: get("lps")?, has_storm: get("storm")? > 0, has_hub: get("hub")? > 0 })
        })
    }

    fn spec(&self) -> ModelSpec {
        ModelSpec { tile_bits: 3, ..ModelSpec::new(self.lps, 0..END, DELAY) }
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
        let to = (lp.id() + self.lps - span + (draw >> 32) as LpId % (2 * span + 1)) % self.lps;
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
    workers: u32,
    now: Duration,
    /// When GVT was first at or past the start of the trouble, and so on, with the number of rounds until then.
    passed: Vec<(Duration, u64)>,
    rounds: u64,
    last_round: u64,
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
        if std::mem::replace(&mut self.last_round, poll.round) != poll.round {
            self.rounds += 1;
            if knob("TRACE", 0) > 0 {
                println!(
                    "{:.3?} gvt {:.3} {:?} {:?}",
                    self.now,
                    poll.gvt as f64 / DELAY as f64,
                    poll.pace,
                    poll.cut
                );
            }
        }
        while [TROUBLE.start / 2, TROUBLE.start, AFTERWARDS, END]
            .get(self.passed.len())
            .is_some_and(|&it| poll.gvt >= it)
        {
            self.passed.push((self.now, self.rounds));
        }
    }

    fn moves(&mut self, poll: &Poll) -> Vec<Move> {
        if self.weather != Weather::Moves
            || poll.gvt < TROUBLE.start
            || self.waves == TILES_EACH
            || poll.round % 3 != 0
        {
            return Vec::new();
        }
        let wave = self.waves;
        self.waves += 1;
        let shift = |worker| Move { tile: worker * TILES_EACH + wave, to: (worker * 37 + 5) % self.workers };
        (0..self.workers).map(shift).collect()
    }

    fn admits(&mut self, hop: Hop, _: &Frame) -> bool {
        let is_lagging =
            self.passed.get(1).is_some_and(|&(then, _)| self.now < then + Duration::from_secs(1));
        !(self.weather == Weather::Laggard && hop.from == 0 && is_lagging)
    }

    fn aim(&mut self, drawn: Aim, coordinator: Option<usize>) -> Aim {
        Aim { victim: coordinator.map(|it| it ^ 1), length: Duration::from_millis(100), ..drawn }
    }

    fn slowness(&self, _drawn: u32) -> u32 {
        1
    }

    fn time_for_a_call(&self) -> Duration {
        Duration::from_micros(knob("CALL", 100))
    }
}

/// The seconds that the trouble takes, up to when it must have been got over, and those of the rest of the run.
fn seconds(weather: Weather, memory: u64) -> [f64; 2] {
    let workers = knob("W", 200) as u32;
    let (storm, hub) = (u8::from(weather == Weather::Storm), u8::from(weather == Weather::Hub));
    let subject = Subject::of::<Ring>(&format!("lps = {}\nstorm = {storm}\nhub = {hub}", workers * LPS_EACH));
    let mut plan = Plan { subject, ..quiet_plan(knob("SEED", 1)) };
    (plan.settings.step, plan.settings.memory) = (None, memory);
    plan.settings.checkpoint_interval = Some(Duration::from_secs(1));
    (plan.cluster.machines, plan.cluster.cores) = (workers as usize / 4, 4);
    (plan.cluster.latency, plan.cluster.work_time) =
        (Duration::from_micros(knob("LAT", 1000)), Duration::from_micros(5));
    if weather == Weather::Recovery {
        let (after, delay) = (Some(Mark::Cut), Duration::from_millis(100));
        plan.faults =
            vec![PlannedFault { after, delay, fault: Fault::KilledAgent, may_follow_finish: false }];
    }
    let (now, passed) = Default::default();
    let mut watcher = Watcher { weather, workers, now, passed, rounds: 0, last_round: 0, waves: 0 };
    let began = std::time::Instant::now();
    let story = finish(plan, &mut watcher);
    let [_, trouble, afterwards, end] = watcher.passed[..] else { panic!("GVT never came to the end") };
    let spans = [(trouble, afterwards), (afterwards, end)];
    let seconds = spans.map(|(from, to)| (to.0 - from.0).as_secs_f64());
    let retreats = story.marks.get(&Mark::Retreat).unwrap_or(&0);
    println!(
        "{weather:?} in {} MiB: {seconds:.2?} s, {:?} rounds, {retreats} retreats; {:?} rollbacks {:?} epochs {} steps {:.1?}",
        memory >> 20,
        spans.map(|(from, to)| to.1 - from.1),
        story.marks.get(&Mark::Rollback),
        story.marks.get(&Mark::Enrolment),
        story.steps,
        began.elapsed()
    );
    seconds
}

macro_rules! t { ($($n:ident $w:ident $m:expr;)*) => { $(#[test] fn $n() { seconds(Weather::$w, knob("MEM", $m) << 20); })* } }
t! { roomy Calm 512; calm Calm 16; moves Moves 16; recovery Recovery 16; laggard Laggard 16; storm Storm 16; hub Hub 16; }

#[test]
fn churn() {
    struct Slow;
    impl Script for Slow {
        fn slowness(&self, _: u32) -> u32 {
            1
        }
        fn time_for_a_call(&self) -> Duration {
            Duration::from_micros(knob("CALL", 5000))
        }
    }
    for (churn, pacing) in [(0.0, 0), (0.5, 0), (1.0, 0), (0.0, 1), (1.0, 1)] {
        let mut plan = quiet_plan(knob("SEED", 1));
        plan.subject = Subject::of::<tidewarp_phold::Phold>(&format!(
            "seed = 1\nphold = {{ lps = {}, start_events = 2, remote_ppm = 500_000, lookahead = 1, mean_delay = 1000, end = 60_000 }}",
            knob("LPS", 20)
        ));
        (plan.settings.churn, plan.settings.churn_interval) = (churn, Duration::from_millis(knob("CI", 10)));
        plan.settings.step = Some(knob("STEP", 1_000_000));
        if pacing > 0 {
            plan.settings.pacing = tidewarp_checkpoint::Pacing::Off;
            plan.settings.step = None;
        }
        let story = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| finish(plan, &mut Slow)));
        println!(
            "churn {churn} off {pacing}: {:?}",
            story.ok().map(|it| (
                it.finished_at,
                it.marks.get(&Mark::Migration).copied(),
                it.marks.get(&Mark::Rollback).copied()
            ))
        );
    }
}
