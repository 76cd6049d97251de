//! How a kernel spends and counts its time, by a clock that only the model moves.

use std::cell::Cell;
use std::cmp::Ordering;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use tidewarp_kernel::{Allowance, Clock, Kernel, Simulation, Sweep};
use tidewarp_model::hash::mix;
use tidewarp_model::{Call, Context, LpId, LpSet, Model, ModelSpec, Pulse, Scenario, ScenarioError, Time};

use crate::model::NOW;
use crate::state::kernel_of;

const END: Time = 1000;
const LIGHT: Duration = Duration::from_micros(1);
const HEAVY: Duration = Duration::from_millis(10);
const FLOOD: u64 = 30_000;

thread_local! {
    static TIME_OFF: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static HANDLED: Cell<u32> = const { Cell::new(0) };
    static PULSE: Arc<AtomicU64> = Arc::default();
    /// The tiles whose constants were built while the pulse showed one of their LPs.
    static SEEN_BUILDING: Cell<u32> = const { Cell::new(0) };
}

struct Watch;

impl Clock for Watch {
    fn now(&mut self) -> Duration {
        NOW.get()
    }

    fn time_off(&mut self) -> Duration {
        TIME_OFF.get()
    }
}

fn shown() -> Call {
    PULSE.with(|word| Call::shown_by(word))
}

fn pulse() -> Pulse {
    Pulse::within(PULSE.with(Arc::clone), |word| word)
}

/// It is slow to compare, so that thousands take as long to sort as millions would.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct Reading(u64);

impl Ord for Reading {
    fn cmp(&self, other: &Self) -> Ordering {
        NOW.set(NOW.get() + 10 * LIGHT);
        self.0.cmp(&other.0)
    }
}

impl PartialOrd for Reading {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// LP 0 has a flood in one tick, or else an event in every tick, of which one in a hundred takes long.
#[derive(Clone, Copy, PartialEq)]
enum Load {
    Flood,
    Searches,
    Interruptions,
}

impl Model for Load {
    const NAME: &'static str = "load";
    type State = ();
    type Event = Reading;
    type Cell = ();
    type Item = ();
    type TileConstants = ();

    fn from_scenario(_: &Scenario) -> Result<Self, ScenarioError> {
        unreachable!("the tests build it themselves")
    }

    fn spec(&self) -> ModelSpec {
        ModelSpec { tile_bits: 1, ..ModelSpec::new(6, 0..END, 1) }
    }

    fn constants(&self, lps: &LpSet) {
        SEEN_BUILDING.set(SEEN_BUILDING.get() + u32::from(shown().lp.is_some_and(|lp| lps.contains(lp))));
    }

    fn start(&self, lp: &mut Context<Self>) {
        if lp.id() == 0 {
            (0..if *self == Self::Flood { FLOOD } else { 1 }).for_each(|it| lp.send(0, 1, Reading(mix(it))));
        }
    }

    fn handle(&self, lp: &mut Context<Self>, &reading: &Reading) {
        let delay = HEAVY * (lp.now() % 100 == 50).into();
        NOW.set(NOW.get() + LIGHT + delay);
        TIME_OFF.set(TIME_OFF.get() + delay * (*self == Self::Interruptions).into());
        if *self != Self::Flood {
            lp.send(0, 1, reading);
        }
    }
}

#[test]
fn a_flood_that_takes_longer_to_sort_than_a_visit_may_last_is_run() {
    let mut kernel = kernel_of(Load::Flood);
    let one_visit = Allowance { deadline: Duration::ZERO, ..Allowance::UNLIMITED };
    (0..100).for_each(|_| _ = kernel.sweep(Sweep::up_to(END, 1), one_visit, &mut Watch));
    assert_eq!(kernel.take_activity().executed, FLOOD);
}

#[test]
fn rare_heavy_events_count_as_load_and_interruptions_do_not() {
    let committed_ms = |load| {
        let mut kernel = kernel_of(load);
        (1..=END)
            .for_each(|horizon| _ = kernel.sweep(Sweep::up_to(horizon, 1), Allowance::UNLIMITED, &mut Watch));
        kernel.commit(END);
        kernel.take_loads(usize::MAX)[0].committed_ns / 1_000_000
    };
    assert_eq!([Load::Searches, Load::Interruptions].map(committed_ms), [100, 1]);
}

#[test]
fn building_constants_shows_headway_whether_tiles_are_created_or_adopted() {
    let [mut first, mut second] = [(); 2].map(|()| Arc::new(Load::Searches).kernel(0, vec![0; 3]));
    [&mut first, &mut second].into_iter().for_each(|kernel| kernel.show_calls(pulse()));
    (0..3).for_each(|tile| first.create(tile, &mut Watch));
    assert_eq!(SEEN_BUILDING.take(), 3);
    first.cut(0, &mut Watch).tiles.iter().for_each(|(_, tile)| second.adopt(tile, &mut Watch).unwrap());
    assert_eq!(SEEN_BUILDING.take(), 3);
}

/// Each of its calls demands to show as a new one that has declared nothing, and then declares long work.
struct Boastful(AtomicU64);

impl Boastful {
    fn check(&self, lp: LpId) {
        let call = shown();
        let last = self.0.swap(call.number.into(), Relaxed);
        assert!(
            last != u64::from(call.number) && !call.is_long && call.lp == Some(lp),
            "{call:?} for LP {lp}"
        );
        pulse().declare_long_work();
    }
}

impl Model for Boastful {
    const NAME: &'static str = "boastful";
    type State = ();
    type Event = u64;
    type Cell = ();
    type Item = ();
    type TileConstants = ();

    fn from_scenario(_: &Scenario) -> Result<Self, ScenarioError> {
        unreachable!("the tests build it themselves")
    }

    fn spec(&self) -> ModelSpec {
        ModelSpec { tile_bits: 2, ..ModelSpec::new(8, 0..END, 1) }
    }

    fn constants(&self, lps: &LpSet) {
        self.check(lps.iter().next().unwrap());
    }

    fn start(&self, lp: &mut Context<Self>) {
        self.check(lp.id());
        (0..5).for_each(|it| lp.send(lp.id(), 1, it));
    }

    fn handle(&self, lp: &mut Context<Self>, &event: &u64) {
        self.check(lp.id());
        HANDLED.set(HANDLED.get() + 1);
        lp.send(mix(lp.now() ^ event) as LpId % 8, 100, event);
    }

    fn close(&self, lp: &mut Context<Self>, _: &[(Time, u64)]) {
        self.check(lp.id());
    }
}

#[test]
fn every_call_shows_as_a_new_one_that_has_declared_nothing_whatever_it_is_run_for() {
    let mut kernel = Arc::new(Boastful(u64::MAX.into())).kernel(0, vec![0; 2]);
    kernel.show_calls(pulse());
    (0..2).for_each(|tile| kernel.create(tile, &mut Watch));
    let mut stage = |name, act: &dyn Fn(&mut dyn Kernel)| {
        let before = shown().number;
        act(&mut *kernel);
        let handled = HANDLED.take();
        assert!(
            handled > 0 && shown().number - before >= handled,
            "{name} showed too few of {handled} calls"
        );
    };
    let all = Allowance::UNLIMITED;
    stage("a tick for good", &|kernel| {
        kernel.commit(1);
        kernel.run_for_good(1, all, &mut Watch);
    });
    stage("a sweep", &|kernel| _ = kernel.sweep(Sweep::up_to(END, 100), all, &mut Watch));
    stage("a retreat", &|kernel| _ = kernel.retreat(END / 2, all, &mut Watch));
    stage("a move", &|kernel| {
        kernel.assign(1, 1);
        let tile = kernel.release().remove(0);
        kernel.assign(1, 0);
        kernel.adopt(&tile.bytes, &mut Watch).unwrap();
    });
    stage("the rest", &|kernel| _ = kernel.sweep(Sweep::up_to(END, 100), all, &mut Watch));
    kernel.commit(END);
    assert_eq!(kernel.cut(END + 1, &mut Watch).sums.fault.map(|it| it.reason), None);
}

/// LP 0 begins with a great many wide events, a few hundred for each tick.
struct Hub;

impl Model for Hub {
    const NAME: &'static str = "hub";
    type State = ();
    type Event = [u64; 24];
    type Cell = ();
    type Item = ();
    type TileConstants = ();

    fn from_scenario(_: &Scenario) -> Result<Self, ScenarioError> {
        unreachable!("the tests build it themselves")
    }

    fn spec(&self) -> ModelSpec {
        ModelSpec::new(1, 0..END, 1)
    }

    fn start(&self, lp: &mut Context<Self>) {
        (0..FLOOD).for_each(|it| lp.send(0, 1 + mix(it) % 100, [it; 24]));
    }

    fn handle(&self, _: &mut Context<Self>, _: &[u64; 24]) {}
}

#[test]
fn the_time_that_it_takes_to_go_through_a_flood_leaves_time_to_run_its_first_events() {
    /// Whatever is done between the start of a visit and the first glance takes longer than a whole visit may.
    struct SlowToFind(bool);
    impl Clock for SlowToFind {
        fn now(&mut self) -> Duration {
            self.0 = true;
            NOW.get()
        }

        fn glance(&mut self) -> Duration {
            NOW.set(NOW.get() + HEAVY * std::mem::take(&mut self.0).into());
            NOW.get()
        }
    }
    let mut kernel = kernel_of(Hub);
    let one_visit = Allowance { deadline: Duration::ZERO, ..Allowance::UNLIMITED };
    kernel.sweep(Sweep::up_to(END, END), one_visit, &mut SlowToFind(false));
    let executed = kernel.take_activity().executed;
    assert!(executed > 200, "the visit ran {executed} events");
}
