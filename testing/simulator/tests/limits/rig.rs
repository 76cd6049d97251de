//! Real workers in one thread, with a coordinator that does no more than find GVT and grant cuts.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use tidewarp_balance::{HostSample, Move};
use tidewarp_checkpoint::{Counters, Parcel, Settings, Stowed};
use tidewarp_kernel::{Catalog, CutSums};
use tidewarp_messages::{Blocks, Pace, Poll, Report};
use tidewarp_model::{Model, TileId, Time, WorkerId};
use tidewarp_rows::{Block, BlockIndex, RowDigest, Tail};
use tidewarp_worker::{Assignment, Host, Notice, Rest, Stamp, Worker, WorkerOutput};

use crate::heap::{Account, free_of_charge};
use crate::model::{Heavy, NOW};

pub struct Trial {
    pub model: Heavy,
    pub settings: Settings,
    /// In the first round, and in the rest.
    pub steps: [Time; 2],
    /// For each worker, its slices of work in a round.
    pub speeds: &'static [u32],
    /// If the run needs more, GVT is creeping.
    pub most_rounds: u64,
    pub is_wary: bool,
    /// In every tenth round, the last tile moves between the first worker and the last.
    pub has_moves: bool,
    /// In this round, every tile goes to the first worker.
    pub gathering: Option<u64>,
    /// In this round, the first tile goes to the last worker.
    pub departure: Option<u64>,
}

#[derive(Debug, Default)]
pub struct Findings {
    /// Each is of whichever worker had most.
    pub peak_bytes: u64,
    pub state_bytes: u64,
    pub longest_silence: Duration,
    pub largest_frame: usize,
    pub counters: Counters,
    /// Why the run stopped, if it did.
    pub stop: Option<String>,
}

struct Rig {
    workers: Vec<(Worker, Account)>,
    report: Report,
    sums: CutSums,
    /// By worker.
    runs: Vec<Vec<Vec<Block>>>,
    findings: Findings,
}

impl Trial {
    /// Runs it to the end, and holds its results to the oracle's.
    pub fn run(&self) -> Findings {
        let spec = self.model.spec();
        let workers = (0..self.speeds.len() as WorkerId).map(|worker| self.start(worker)).collect();
        let ((sums, findings), runs) = (Default::default(), vec![Vec::new(); self.speeds.len()]);
        let mut rig = Rig { workers, report: Report::empty(0), sums, runs, findings };
        let (mut gvt, mut last_cut) = (0, 0);
        for round in 1.. {
            assert!(round <= self.most_rounds, "GVT has come only to {gvt} of {}", spec.end);
            let pace = Pace { step: self.steps[usize::from(round > 1)], window: 8, slack: 0 };
            let cut = (gvt > last_cut && (rig.report.wants_cut || gvt > spec.end)).then_some(0);
            let to = (round / 10 + 1) as WorkerId % 2 * (self.speeds.len() as WorkerId - 1);
            let is_moving = self.has_moves && round % 10 == 0 && cut.is_none();
            let mut moves = Vec::from_iter(is_moving.then_some(Move { tile: spec.tiles() - 1, to }));
            if self.gathering == Some(round) && cut.is_none() {
                let others = spec.tiles().div_ceil(self.speeds.len() as u32)..spec.tiles();
                moves.extend(others.map(|tile| Move { tile, to: 0 }));
            }
            if self.departure == Some(round) && cut.is_none() {
                moves.push(Move { tile: 0, to: self.speeds.len() as WorkerId - 1 });
            }
            let (measure, was_tick_clear) = (round % 4 == 0, round > 1 && rig.report.is_tick_clear);
            rig.poll(&Poll { round, gvt, cut, moves, measure, was_tick_clear, pace, stop: None, sent_us: 0 });
            if rig.findings.stop.is_some() {
                return rig.findings();
            }
            if gvt > spec.end {
                break;
            }
            last_cut = cut.map_or(last_cut, |_| gvt);
            let earliest = rig.report.earliest.min(rig.report.earliest_sent);
            gvt = if earliest < spec.end { gvt.max(earliest) } else { spec.end + 1 };
            for (worker, &slices) in self.speeds.iter().enumerate() {
                (0..slices).all(|_| rig.call(worker, |worker| worker.work(&mut Clock)) == Rest::None);
            }
        }
        let (expected, rows) = tidewarp_sequential::run(&self.model).unwrap();
        assert_eq!((rig.sums.events, rig.sums.event_digest), (expected.events, expected.event_digest));
        let runs = rig.runs.concat();
        let index = BlockIndex::new(runs.iter().flatten().map(|block| &block.span));
        let mut merged = Tail::default();
        merged.extend(&spec.tables[0], &runs, &index.slice(0..index.rows())).unwrap();
        assert_eq!(merged.digest(), RowDigest::of_rows(spec.tables[0].width(), &rows[0]));
        rig.findings()
    }

    fn start(&self, worker: WorkerId) -> (Worker, Account) {
        let (model, workers) = (Arc::new(self.model.clone()), self.speeds.len() as u32);
        let (tiles, mut heap) = (model.spec().tiles(), Account::default());
        let catalog: Catalog = Arc::new(move |_| Ok(model.clone()));
        let assignment = || Assignment {
            epoch: Default::default(),
            worker,
            slot: worker,
            scenario: Default::default(),
            settings: self.settings.clone(),
            gvt: 0,
            machines: vec![("here".into(), workers)],
            owners: (0..tiles).map(|tile| tile * workers / tiles).collect(),
            saved_tiles: None,
            workers_beside: 0,
            siblings: None,
            is_wary: self.is_wary,
        };
        (heap.charge(|| Worker::new(assignment(), &catalog, &mut Clock).unwrap()), heap)
    }
}

impl Rig {
    fn findings(self) -> Findings {
        let peak_bytes = self.workers.iter().map(|(_, heap)| heap.peak as u64).max().unwrap();
        Findings { peak_bytes, ..self.findings }
    }

    fn poll(&mut self, poll: &Poll) {
        (self.report, self.sums) = (Report::empty(poll.round), CutSums::default());
        for worker in 0..self.workers.len() {
            self.call(worker, |worker| worker.handle_poll(poll, &mut Clock));
        }
        assert!(self.sums.pass_audit());
        self.findings.stop = self.findings.stop.take().or(self.sums.fault.take().map(|fault| fault.reason));
        self.findings.counters += self.report.counters;
        for measurement in &self.report.measurements {
            let bytes = measurement.load.tiles.iter().map(|tile| tile.bytes).sum();
            self.findings.state_bytes = self.findings.state_bytes.max(bytes);
        }
    }

    fn call<T>(&mut self, from: usize, act: impl FnOnce(&mut Worker) -> T) -> T {
        let ((worker, heap), began) = (&mut self.workers[from], NOW.get());
        let result = heap.charge(|| act(worker));
        self.findings.longest_silence = self.findings.longest_silence.max(NOW.get() - began);
        self.deliver(from);
        result
    }

    fn deliver(&mut self, from: usize) {
        let mut sent_ahead = SENT_AHEAD.take();
        while let Some(output) = self.workers[from].0.poll_output() {
            match &output {
                WorkerOutput::Frame { to, bytes, .. } => {
                    self.findings.largest_frame = self.findings.largest_frame.max(bytes.len());
                    self.call(*to as usize, |worker| worker.handle_frame(from as WorkerId, bytes, &mut Clock))
                }
                WorkerOutput::Notice(Notice::Report(report)) => self.report += report.clone(),
                WorkerOutput::Notice(Notice::Cut(cut)) => {
                    self.sums += cut.sums.clone();
                    // What a cut itself sends ahead must be in order, with no new run to excuse it.
                    let blocks = sent_ahead.drain(..).flatten().chain(copy(&cut.rows[0]));
                    add_rows(&mut self.runs[from], blocks.collect());
                    self.runs[from].push(Vec::new());
                }
                WorkerOutput::Notice(notice) => assert!(matches!(notice, Notice::Ready), "{notice:?}"),
            }
            self.workers[from].1.charge(|| drop(output));
        }
        sent_ahead.into_iter().for_each(|blocks| add_rows(&mut self.runs[from], blocks));
    }
}

/// As an agent does, it begins a new run with blocks that do not follow the last.
fn add_rows(runs: &mut Vec<Vec<Block>>, blocks: Vec<Block>) {
    let Some(first) = blocks.first().map(|block| block.span.first) else { return };
    let run = runs.pop_if(|run| run.last().is_none_or(|block| block.span.last <= first));
    runs.push(run.into_iter().flatten().chain(blocks).collect());
}

fn copy(blocks: &Blocks) -> Vec<Block> {
    blocks
        .clone()
        .open()
        .unwrap()
        .into_iter()
        .map(|block| Block { span: block.span, bytes: block.bytes.to_vec().into() })
        .collect()
}

thread_local! {
    pub static MACHINE_BYTES: Cell<Option<u64>> = const { Cell::new(None) };
    pub static TILES_SENT_AHEAD: RefCell<Vec<TileId>> = const { RefCell::new(Vec::new()) };
    static SENT_AHEAD: RefCell<Vec<Vec<Block>>> = const { RefCell::new(Vec::new()) };
}

/// Its bytes are charged to the worker again when they are read.
struct OnDisk(Vec<u8>);

impl Stowed for OnDisk {
    fn fetch(&self) -> std::io::Result<bytes::Bytes> {
        Ok(self.0.clone().into())
    }
}

impl Drop for OnDisk {
    fn drop(&mut self) {
        free_of_charge(|| self.0 = Vec::new());
    }
}

pub struct Clock;

impl Host for Clock {
    fn now(&mut self) -> Duration {
        NOW.set(NOW.get() + Duration::from_micros(2));
        NOW.get()
    }

    fn send_now(&mut self, notice: Notice) {
        free_of_charge(|| match &notice {
            Notice::Rows(rows) => SENT_AHEAD.with_borrow_mut(|portions| portions.push(copy(&rows[0]))),
            Notice::Tiles(tiles) => {
                TILES_SENT_AHEAD.with_borrow_mut(|all| all.extend(tiles.iter().map(|it| it.0)))
            }
            Notice::TileEnd(..) => {}
            _ => panic!("{notice:?}"),
        });
    }

    fn stow(&mut self, bytes: Vec<u8>) -> Parcel {
        let mut copy = Vec::new();
        free_of_charge(|| copy = bytes.clone());
        Parcel::stowed(OnDisk(copy), bytes.len())
    }

    fn stamp(&mut self) -> Stamp {
        Stamp { wall: NOW.get(), cpu: NOW.get() }
    }

    fn woken_at(&mut self) -> Stamp {
        self.stamp()
    }

    fn take_turn(&mut self, _: Time) -> bool {
        true
    }

    fn sample(&mut self) -> HostSample {
        HostSample::default()
    }

    fn resident_bytes(&mut self) -> (u64, u64) {
        (0, 0)
    }

    fn machine_bytes(&mut self) -> Option<u64> {
        MACHINE_BYTES.get()
    }

    fn release_free_memory(&mut self) {}

    fn buffered_bytes(&mut self) -> u64 {
        0
    }
}
