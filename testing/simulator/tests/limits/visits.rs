//! How a kernel spends and counts its time, by a clock that only the model moves.

use std::cell::Cell;
use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use tidewarp_kernel::{Allowance, Clock, Simulation, Sweep};
use tidewarp_model::hash::mix;
use tidewarp_model::{Context, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Time};

use crate::model::NOW;
use crate::state::kernel_of;

const END: Time = 1000;
const LIGHT: Duration = Duration::from_micros(1);
const HEAVY: Duration = Duration::from_millis(10);
const FLOOD: u64 = 30_000;

thread_local! {
    static TIME_OFF: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static NOTED: Cell<Option<LpId>> = const { Cell::new(None) };
    /// The tiles whose constants were built while one of their LPs was noted.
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

    fn note_lp(&mut self, lp: LpId) {
        NOTED.set(Some(lp));
    }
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
        SEEN_BUILDING.set(SEEN_BUILDING.get() + u32::from(NOTED.get().is_some_and(|lp| lps.contains(lp))));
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
    (0..3).for_each(|tile| first.create(tile, &mut Watch));
    assert_eq!(SEEN_BUILDING.take(), 3);
    first.cut(0, &mut Watch).tiles.iter().for_each(|(_, tile)| second.adopt(tile, &mut Watch).unwrap());
    assert_eq!(SEEN_BUILDING.take(), 3);
}
