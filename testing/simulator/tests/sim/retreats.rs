//! A worker that has sent another more than its share, driven by hand. Each round that it needs would cost the whole run one.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_balance::Move;
use tidewarp_checkpoint::Settings;
use tidewarp_kernel::{Catalog, Simulation};
use tidewarp_messages::{Pace, Poll, Report};
use tidewarp_model::{Context, Model, ModelSpec, Scenario, ScenarioError, Time};
use tidewarp_worker::{Assignment, Notice, Rest, Worker, WorkerOutput};

use crate::pacing::TickingHost;

const STEP: Time = 10;
const WINDOW: Time = 20_000;
const LOUD: std::ops::Range<Time> = 100..300;

/// The first three LPs are those of the worker under test, and each of the others has a worker to itself.
const TICKER: u32 = 0;
const SHOUTER: u32 = 1;
const IDLER: u32 = 2;
const LISTENER: u32 = 3;
const WAKER: u32 = 4;
const LAGGARD: u32 = 5;

struct Shouting;

impl Model for Shouting {
    const NAME: &'static str = "shouting";
    type State = u64;
    type Event = u64;
    type Cell = ();
    type Item = ();
    type TileConstants = ();

    fn from_scenario(_: &Scenario) -> Result<Self, ScenarioError> {
        Ok(Self)
    }

    fn spec(&self) -> ModelSpec {
        ModelSpec { tile_bits: 0, ..ModelSpec::new(6, 0..100 * WINDOW, STEP) }
    }

    fn start(&self, lp: &mut Context<Self>) {
        if [TICKER, WAKER, LAGGARD].contains(&lp.id()) {
            lp.send(lp.id(), 1, 0);
        }
    }

    fn handle(&self, lp: &mut Context<Self>, _: &u64) {
        match lp.id() {
            TICKER => lp.send(TICKER, STEP, 0),
            SHOUTER if LOUD.contains(&lp.now()) => {
                (0..5).for_each(|it| lp.send(LISTENER, 1, it));
                lp.send(SHOUTER, 1, 0);
            }
            WAKER => lp.send(SHOUTER, LOUD.start - 1, 0),
            LAGGARD if lp.now() == 1 => lp.send(IDLER, 49, 0),
            _ => {}
        }
    }
}

fn still_host() -> TickingHost<0> {
    TickingHost(Duration::ZERO)
}

struct Driven {
    worker: Worker,
    round: u64,
    step: Time,
    slices: u32,
    /// For the next poll.
    moves: Vec<Move>,
}

impl Driven {
    /// One of 65 with a small budget, so that a share is some 600 events.
    fn new(worker: u32) -> Self {
        let simulation: Arc<dyn Simulation> = Arc::new(Shouting);
        let catalog: Catalog = Arc::new(move |_| Ok(simulation.clone()));
        let assignment = Assignment {
            epoch: Default::default(),
            worker,
            slot: worker,
            scenario: Scenario::new("shouting.toml", "model = 'shouting'", &[""; 0]).unwrap(),
            settings: Settings { memory: 32 << 20, ..Settings::default() },
            gvt: 0,
            machines: vec![("here".into(), 65)],
            owners: vec![0, 0, 0, LISTENER, WAKER, LAGGARD],
            saved_tiles: None,
            workers_beside: 0,
            siblings: None,
            is_wary: false,
        };
        Self {
            worker: Worker::new(assignment, &catalog, &mut still_host()).unwrap(),
            round: 0,
            step: STEP,
            slices: 0,
            moves: Vec::new(),
        }
    }

    /// Answers a poll, and then works until it must wait.
    fn round(&mut self, gvt: Time, window: Time) -> Report {
        self.round += 1;
        let poll = Poll {
            round: self.round,
            gvt,
            cut: None,
            moves: std::mem::take(&mut self.moves),
            measure: false,
            was_tick_clear: false,
            stop: None,
            pace: Pace { step: self.step, window: (window / self.step) as u32, slack: 0 },
            sent_us: 0,
        };
        self.worker.handle_poll(&poll, &mut still_host());
        let report = std::iter::from_fn(|| self.worker.poll_output()).find_map(|output| match output {
            WorkerOutput::Notice(Notice::Report(report)) => Some(report),
            _ => None,
        });
        self.work();
        report.expect("a poll is answered")
    }

    fn work(&mut self) {
        while self.worker.work(&mut still_host()) == Rest::None {
            self.slices += 1;
        }
    }

    /// Takes the one event that another worker ever sends.
    fn hear(&mut self, from: u32) {
        let mut other = Self::new(from);
        other.round(0, WINDOW);
        while let Some(WorkerOutput::Frame { bytes, .. }) = other.worker.poll_output() {
            self.worker.handle_frame(from, &bytes, &mut still_host());
        }
        self.work();
    }
}

/// It has run far ahead, then filled its share near GVT, and then been sent a straggler for the time 50 that it has no room for.
fn overdrawn() -> Driven {
    let mut driven = Driven::new(0);
    driven.round(0, WINDOW);
    assert_eq!(driven.worker.position(), WINDOW);
    driven.hear(WAKER);
    assert!(LOUD.contains(&driven.worker.position()));
    driven.hear(LAGGARD);
    driven
}

#[test]
fn a_worker_that_gvt_can_relieve_waits_for_it() {
    let mut driven = Driven::new(0);
    driven.round(0, WINDOW);
    driven.hear(WAKER);
    let next = driven.round(0, WINDOW).earliest;
    assert!(LOUD.contains(&next));
    assert_eq!(driven.round(next, WINDOW).counters.events_undone, 0);
    assert!(driven.worker.position() > WINDOW);
}

#[test]
fn any_other_makes_room_for_its_earliest_work_with_no_round() {
    let position = overdrawn().worker.position();
    assert!(position > LOUD.start, "it is still at {position}");
}

#[test]
fn a_short_reach_is_given_up_as_soon_as_there_is_room() {
    let (mut driven, mut gvt) = (overdrawn(), 50);
    for _ in 0..20 {
        gvt = driven.round(gvt, WINDOW).earliest.min(LOUD.end);
        if gvt == LOUD.end {
            break;
        }
    }
    driven.round(gvt, WINDOW);
    assert_eq!(driven.worker.position(), gvt + WINDOW);
    (driven.step, driven.slices) = (WINDOW, 0);
    driven.round(WINDOW, 2 * WINDOW);
    assert!(driven.slices < 20, "two long steps took {} slices", driven.slices);
}

#[test]
fn the_pace_answers_for_no_retreat() {
    let report = overdrawn().round(50, WINDOW);
    assert!(report.counters.events_undone > 1000);
    assert_eq!(report.excused, report.counters.events_undone);
}

/// In a large model every worker has as much history as it is comfortable with, and undoing that stalled the run for seconds.
#[test]
fn a_light_tile_comes_or_goes_with_no_retreat() {
    for shift in [Move { tile: IDLER, to: LISTENER }, Move { tile: LISTENER, to: 0 }] {
        let mut driven = Driven::new(0);
        driven.round(0, 99 * WINDOW);
        assert!((10 * WINDOW..99 * WINDOW).contains(&driven.worker.position()), "memory holds it");
        driven.moves = vec![shift];
        let counters = driven.round(0, 99 * WINDOW).counters;
        assert_eq!((counters.retreats, counters.events_undone), (0, 0), "{shift:?}");
    }
}
