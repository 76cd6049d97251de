//! What a worker says of its memory is held to what the allocator has counted.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::Settings;
use tidewarp_kernel::{Allowance, Catalog, Kernel, Simulation, Sweep};
use tidewarp_messages::{Pace, Poll};
use tidewarp_model::hash::mix;
use tidewarp_model::{Context, Model, ModelSpec, Pod, Scenario, ScenarioError, Time};
use tidewarp_worker::{Assignment, Notice, Rest, Worker, WorkerOutput};

use crate::BUDGET;
use crate::heap::Account;
use crate::model::{DELAY, Heavy};
use crate::rig::{Clock, TILES_SENT_AHEAD};

const END: Time = 100;
/// What a kernel keeps whatever its tiles hold.
const SCRATCH_BYTES: usize = 1 << 20;

/// Each LP has an event in each of the first ticks.
#[derive(Clone, Copy, Debug)]
struct Hoard<Item> {
    item: Item,
    lps: u32,
    ticks: Time,
    queues: usize,
    pushes: usize,
    pops: usize,
    /// The length of each event's reason for failing, if it fails.
    complaint: usize,
}

impl<Item: Pod + Send + Sync> Model for Hoard<Item> {
    const NAME: &'static str = "hoard";
    type State = ();
    type Event = ();
    type Cell = ();
    type Item = Item;
    type TileConstants = ();

    fn from_scenario(_: &Scenario) -> Result<Self, ScenarioError> {
        unreachable!("the tests build it themselves")
    }

    fn spec(&self) -> ModelSpec {
        ModelSpec::new(self.lps, 0..END, 1)
    }

    fn start(&self, lp: &mut Context<Self>) {
        lp.send(lp.id(), 1, ());
    }

    fn handle(&self, lp: &mut Context<Self>, _: &()) {
        (0..self.pushes).for_each(|push| lp.push_back(push % self.queues, self.item));
        (0..self.pops).for_each(|pop| _ = lp.pop_front(pop % self.queues));
        if self.complaint > 0 {
            lp.fail(&"!".repeat(self.complaint));
        }
        if lp.now() < self.ticks {
            lp.send(lp.id(), 1, ());
        }
    }
}

/// A kernel with all the model's tiles.
pub fn kernel_of(model: impl Model) -> Box<dyn Kernel> {
    let tiles = Model::spec(&model).tiles();
    let mut kernel = Arc::new(model).kernel(0, vec![0; tiles as usize]);
    (0..tiles).for_each(|tile| kernel.create(tile, &mut Duration::default));
    kernel
}

fn run(kernel: &mut dyn Kernel) {
    while !kernel.sweep(Sweep::up_to(END, 1), Allowance::UNLIMITED, &mut Duration::default) {}
}

fn is_about(told: usize, heap: &Account) -> bool {
    let held = heap.held as usize;
    told + SCRATCH_BYTES >= held * 9 / 10 && told <= held * 3 / 2
}

fn is_known_throughout<Item: Pod + Send + Sync>(seed: u64) {
    let pick = |key: u64, choices: [usize; 4]| choices[mix(seed << 8 | key) as usize % 4];
    let pushes = pick(0, [1, 1, 5, 300]);
    let model = Hoard {
        item: Item::zeroed(),
        lps: (20_000 / pushes) as u32,
        ticks: pick(1, [1, 1, 2, 3]) as Time,
        queues: pick(2, [1, 1, 2, 9]),
        pushes,
        pops: pick(3, [0, 0, pushes / 2, pushes]),
        complaint: pick(4, [0, 0, 10, 500]),
    };
    let mut heap = Account::default();
    let kernel = &mut *heap.charge(|| kernel_of(model));
    heap.charge(|| run(kernel));
    assert!(
        is_about(kernel.footprint().total, &heap),
        "seed {seed}: {:?} of {}",
        kernel.footprint(),
        heap.held
    );

    heap.charge(|| kernel.retreat(0, Allowance::UNLIMITED, &mut Duration::default));
    let undone = kernel.footprint();
    assert!(is_about(undone.total, &heap), "seed {seed}: {undone:?} of {}", heap.held);
    assert!(undone.rows == 0 && undone.history < SCRATCH_BYTES, "seed {seed}: {undone:?} is left");

    // Some calls are broken off first.
    let little = Allowance { call_bytes: 1, ..Allowance::UNLIMITED };
    heap.charge(|| kernel.sweep(Sweep::up_to(END, 1), little, &mut Duration::default));
    heap.charge(|| (run(kernel), kernel.commit(END), kernel.collect()));
    for doubtful_bytes in [usize::MAX, 0] {
        let state =
            heap.charge(|| kernel.take_loads(doubtful_bytes).iter().map(|it| it.bytes as usize).sum());
        assert!(is_about(state, &heap), "seed {seed}: a state of {state} in {}", heap.held);
    }
}

#[test]
fn queues_and_faults_are_counted_as_they_come_and_go() {
    (0..12).for_each(is_known_throughout::<u32>);
    (12..24).for_each(is_known_throughout::<[u64; 32]>);
}

#[test]
fn a_state_that_is_far_too_large_is_not_built() {
    let scenario = "model = 'phold'\nseed = 1\nphold = { lps = 100_000, start_events = 200, end = 1000 }";
    let scenario = Scenario::new("test.toml", scenario, &[] as &[&str]).unwrap();
    let simulation: Arc<dyn Simulation> = Arc::new(tidewarp_phold::Phold::from_scenario(&scenario).unwrap());
    let assignment = Assignment {
        epoch: Default::default(),
        worker: 0,
        slot: 0,
        scenario: Default::default(),
        settings: Settings { memory: BUDGET, ..Settings::default() },
        gvt: 0,
        machines: vec![("here".into(), 2)],
        owners: vec![0; simulation.spec().tiles() as usize],
        saved_tiles: None,
        workers_beside: 0,
        siblings: None,
        is_wary: false,
    };
    let (catalog, mut heap): (Catalog, _) = (Arc::new(move |_| Ok(simulation.clone())), Account::default());
    let mut worker = heap.charge(|| Worker::new(assignment, &catalog, &mut Clock).unwrap());
    assert!(matches!(worker.poll_output(), Some(WorkerOutput::Notice(Notice::NoRoom(_)))));
    assert!(heap.peak as u64 <= BUDGET * 5 / 2, "{}", heap.peak);
}

/// The run would then shed tiles, or stop.
#[test]
fn a_state_that_outgrows_the_budget_in_one_tick_is_measured_in_time() {
    for (lps, pushes) in [(256, 2048), (32_768, 16)] {
        let model = Hoard { item: [0_u64; 32], lps, ticks: 1, queues: 1, pushes, pops: 0, complaint: 0 };
        let assignment = Assignment {
            epoch: Default::default(),
            worker: 0,
            slot: 0,
            scenario: Default::default(),
            settings: Settings { memory: BUDGET, ..Settings::default() },
            gvt: 0,
            machines: vec![("here".into(), 1)],
            owners: vec![0; Model::spec(&model).tiles() as usize],
            saved_tiles: None,
            workers_beside: 0,
            siblings: None,
            is_wary: false,
        };
        let (catalog, mut heap): (Catalog, _) = (Arc::new(move |_| Ok(Arc::new(model))), Account::default());
        let mut worker = heap.charge(|| Worker::new(assignment, &catalog, &mut Clock).unwrap());
        let pace = Pace { step: 1, window: 8, slack: 0 };
        let state = (1..200).find_map(|round| {
            let (cut, measure) = ((round == 1).then_some(0), round % 20 == 0);
            let (moves, was_tick_clear) = (Vec::new(), true);
            let poll =
                Poll { round, gvt: 1, cut, moves, measure, was_tick_clear, pace, stop: None, sent_us: 0 };
            heap.charge(|| {
                worker.handle_poll(&poll, &mut Clock);
                while worker.work(&mut Clock) == Rest::None {}
                let WorkerOutput::Notice(Notice::Report(report)) =
                    std::iter::from_fn(|| worker.poll_output()).last()?
                else {
                    return None;
                };
                let state: u64 = report.measurements.first()?.load.tiles.iter().map(|tile| tile.bytes).sum();
                (state > BUDGET * 8 / 10).then_some(state)
            })
        });
        assert!(
            state.is_some_and(|it| it <= BUDGET) && heap.peak as u64 <= BUDGET * 3 / 2,
            "{state:?} {}",
            heap.peak
        );
    }
}

#[test]
fn a_cut_of_a_state_that_does_not_compress_keeps_to_the_budget() {
    const MEMORY: u64 = 128 << 20;
    for percent in [10, 50, 78] {
        let (item, pushes) = ([u64::MAX; 32], 64);
        let lps = (MEMORY * percent / 100) as u32 / (size_of_val(&item) * pushes) as u32;
        let model = Hoard { item, lps, ticks: 1, queues: 1, pushes, pops: 0, complaint: 0 };
        let (mut kernel, all) = (kernel_of(model), Model::spec(&model).tiles());
        run(&mut *kernel);
        let saved = kernel.cut(2, &mut Duration::default).tiles;
        let assignment = Assignment {
            epoch: Default::default(),
            worker: 0,
            slot: 0,
            scenario: Default::default(),
            settings: Settings { memory: MEMORY, ..Settings::default() },
            gvt: 2,
            machines: vec![("here".into(), 1)],
            owners: vec![0; all as usize],
            saved_tiles: None,
            workers_beside: 0,
            siblings: None,
            is_wary: false,
        };
        let (catalog, mut heap): (Catalog, _) = (Arc::new(move |_| Ok(Arc::new(model))), Account::default());
        let (pace, moves) = (Pace { step: 1, window: 8, slack: 0 }, Vec::new());
        let (cut, measure, was_tick_clear) = (Some(0), false, true);
        let poll =
            Poll { round: 1, gvt: 2, cut, moves, measure, was_tick_clear, pace, stop: None, sent_us: 0 };
        let mut worker = heap.charge(|| {
            let saved_tiles = Some(saved.iter().map(|(_, bytes)| bytes.clone().into()).collect());
            let mut worker =
                Worker::new(Assignment { saved_tiles, ..assignment }, &catalog, &mut Clock).unwrap();
            worker.handle_poll(&poll, &mut Clock);
            worker
        });
        assert!(crate::PROGRAM_BYTES + heap.peak as u64 <= MEMORY, "{percent}%: {}", heap.peak);

        let mut tiles = TILES_SENT_AHEAD.take();
        assert_eq!(tiles.is_empty(), percent == 10, "only a want of room makes a worker wait for its agent");
        while let Some(output) = worker.poll_output() {
            if let WorkerOutput::Notice(Notice::Cut(cut)) = output {
                tiles.extend(cut.tiles.iter().map(|it| it.0));
            }
        }
        assert!(tiles.into_iter().eq(0..all));
    }
}

#[test]
fn a_cut_of_one_large_tile_that_is_ahead_of_gvt_keeps_to_the_budget() {
    const MEMORY: u64 = 64 << 20;
    let more_cells = (MEMORY * 6 / 10 / 8) as usize;
    let model = Heavy { more_cells, cell_writes: 1, ..crate::tokens(1, 10 * DELAY) };
    let assignment = Assignment {
        epoch: Default::default(),
        worker: 0,
        slot: 0,
        scenario: Default::default(),
        settings: Settings { memory: MEMORY, ..Settings::default() },
        gvt: 0,
        machines: vec![("here".into(), 1)],
        owners: vec![0],
        saved_tiles: None,
        workers_beside: 0,
        siblings: None,
        is_wary: false,
    };
    let (catalog, mut heap): (Catalog, _) =
        (Arc::new(move |_| Ok(Arc::new(model.clone()))), Account::default());
    let mut worker = heap.charge(|| Worker::new(assignment, &catalog, &mut Clock).unwrap());
    for (round, gvt, cut) in [(1, 0, None), (2, DELAY, Some(0))] {
        let (pace, moves) = (Pace { step: DELAY, window: 8, slack: 0 }, Vec::new());
        let poll = Poll {
            round,
            gvt,
            cut,
            moves,
            measure: false,
            was_tick_clear: true,
            pace,
            stop: None,
            sent_us: 0,
        };
        heap.charge(|| {
            worker.handle_poll(&poll, &mut Clock);
            while worker.work(&mut Clock) == Rest::None {}
        });
        assert!(worker.position() > 2 * DELAY);
    }
    assert!(crate::PROGRAM_BYTES + heap.peak as u64 <= MEMORY, "{}", heap.peak);
}
