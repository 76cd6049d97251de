//! Several kernels under a hostile scheduler must agree with the sequential engine: any order of sweeps and
//! deliveries, work broken off anywhere, tiles moved with their history, retreats, and restarts from cuts.

mod lookalikes;
mod tangle;

use std::sync::Arc;
use std::time::Duration;

use lookalikes::Lookalikes;
use tangle::Tangle;
use tidewarp_kernel::{Activity, Allowance, Batch, CutSums, Kernel, Released, Simulation, Sweep};
use tidewarp_model::hash::mix;
use tidewarp_model::{Model, ModelSpec, Scenario, Time};
use tidewarp_phold::Phold;
use tidewarp_traffic::SyntheticTraffic;

const WORKERS: u32 = 4;

struct Rig {
    simulation: Arc<dyn Simulation>,
    spec: ModelSpec,
    kernels: Vec<Box<dyn Kernel>>,
    owners: Vec<u32>,
    batches: Vec<Batch>,
    moving: Vec<Released>,
    rows: Vec<Vec<u64>>,
    activity: Activity,
    seed: u64,
}

impl Rig {
    fn new(simulation: Arc<dyn Simulation>, seed: u64) -> Self {
        let spec = simulation.spec();
        let owners = (0..spec.tiles()).map(|tile| tile % WORKERS).collect();
        let (rows, activity) = (vec![Vec::new(); spec.tables.len()], Activity::default());
        let (kernels, batches, moving) = Default::default();
        let mut rig = Self { simulation, spec, kernels, owners, batches, moving, rows, activity, seed };
        rig.start_afresh();
        (0..)
            .zip(&rig.owners)
            .for_each(|(tile, &owner)| rig.kernels[owner as usize].create(tile, &mut Duration::default));
        rig
    }

    fn start_afresh(&mut self) {
        self.batches.clear();
        self.kernels =
            (0..WORKERS).map(|id| self.simulation.clone().kernel(id, self.owners.clone())).collect();
    }

    fn draw(&mut self, below: usize) -> usize {
        self.seed = mix(self.seed);
        self.seed as usize % below
    }

    fn gvt(&self) -> Time {
        let local =
            self.kernels.iter().map(|it| it.next_time().min(it.earliest_unsent()).min(it.earliest_held()));
        let in_flight = self.batches.iter().map(|batch| batch.earliest_sent);
        local.chain(in_flight).chain(self.moving.iter().map(|tile| tile.next_time)).min().unwrap()
    }

    fn act(&mut self) {
        let (worker, step, gvt) = (self.draw(WORKERS as usize), self.spec.typical_delay, self.gvt());
        let ahead = gvt.saturating_add(1 + self.draw(4 * step as usize) as Time).min(self.spec.end);
        // The clock stands at zero, so a retreat with that deadline stops after one event.
        let allowance = match self.draw(8) {
            0 => Allowance { deadline: Duration::ZERO, ..Allowance::UNLIMITED },
            1 => Allowance { bytes: self.draw(20_000), ..Allowance::UNLIMITED },
            2 => Allowance { sent_bytes: self.draw(2000), ..Allowance::UNLIMITED },
            _ => Allowance::UNLIMITED,
        };
        // Where events seem slow, a tile's history is sent whole. Elsewhere the tile's new owner makes it again.
        let tick = Duration::from_micros(if worker == 0 { 100 } else { 0 });
        match self.draw(100) {
            0..30 => {
                let limit = self.spec.end.min(ahead + self.draw(2 * step as usize) as Time);
                let (kernel, sweep) = (&mut self.kernels[worker], Sweep { horizon: ahead, step, limit });
                let before = kernel.latest();
                let mut now = Duration::ZERO;
                let has_finished = kernel.sweep(sweep, allowance, &mut || {
                    now += tick;
                    now
                });
                assert!(!has_finished || kernel.next_time() >= ahead, "the sweep left work behind");
                assert!(kernel.latest() <= before.max(limit), "the sweep ran too far");
            }
            30..45 => self.batches.extend(self.kernels[worker].take_batches()),
            45..85 if !self.batches.is_empty() => {
                let position = self.draw(self.batches.len());
                let batch = self.batches.swap_remove(position);
                self.kernels[batch.to as usize].receive(&batch.events).unwrap();
            }
            85..87 => {
                let tile = self.draw(self.owners.len());
                self.owners[tile] = worker as u32;
                self.kernels.iter_mut().for_each(|kernel| kernel.assign(tile as u32, worker as u32));
                self.moving.extend(self.kernels.iter_mut().flat_map(|kernel| kernel.release()));
            }
            87..93 => {
                if let Some(tile) = self.moving.pop() {
                    self.kernels[tile.to as usize].adopt(&tile.bytes, &mut Duration::default).unwrap();
                    self.moving.extend(self.kernels[tile.to as usize].release());
                }
            }
            93 => _ = self.kernels[worker].retreat(ahead, allowance, &mut Duration::default),
            94 if self.moving.is_empty() && gvt > self.spec.start && gvt < self.spec.end => {
                self.cut(gvt);
            }
            95 => self.kernels[worker].collect(),
            _ => self.kernels[worker].commit(gvt.min(self.spec.end)),
        }
    }

    /// Half the time, throws everything else away and carries on from the cut.
    fn cut(&mut self, time: Time) -> CutSums {
        let (mut sums, mut tiles) = (CutSums::default(), Vec::new());
        for kernel in &mut self.kernels {
            let (cut, activity) = (kernel.cut(time, &mut Duration::default), kernel.take_activity());
            sums += cut.sums;
            tiles.extend(cut.tiles);
            self.rows.iter_mut().zip(cut.rows).for_each(|(all, rows)| all.extend(rows));
            self.activity.rollbacks += activity.rollbacks;
            self.activity.anti_messages += activity.anti_messages;
            self.activity.forwarded_messages += activity.forwarded_messages;
        }
        assert!(sums.pass_audit(), "AUDIT FAILED at {time}: {sums:?}");
        assert_eq!(sums.fault, None);
        if time < self.spec.end && self.draw(2) == 0 {
            self.start_afresh();
            for (tile, bytes) in tiles {
                self.kernels[self.owners[tile as usize] as usize]
                    .adopt(&bytes, &mut Duration::default)
                    .unwrap();
            }
        }
        sums
    }
}

fn agrees_with_the_oracle<M: Model>(text: &str, seeds: u64) {
    let model = Arc::new(M::from_scenario(&Scenario::new("test.toml", text, &[""; 0]).unwrap()).unwrap());
    model_agrees(model, seeds);
}

fn model_agrees<M: Model>(model: Arc<M>, seeds: u64) {
    let (expected, expected_rows) = tidewarp_sequential::run(&*model).unwrap();
    for seed in 0..seeds {
        let mut rig = Rig::new(model.clone(), seed);
        while rig.gvt() < rig.spec.end || !rig.moving.is_empty() {
            rig.act();
        }
        let sums = rig.cut(rig.spec.end + 1);
        assert_eq!((sums.events, sums.event_digest), (expected.events, expected.event_digest), "seed {seed}");
        assert_eq!(sums.totals, expected.totals, "seed {seed}");
        for ((rows, expected), table) in rig.rows.iter().zip(&expected_rows).zip(&rig.spec.tables) {
            let mut rows: Vec<_> = rows.chunks(table.width()).collect();
            rows.sort_by_key(|row| (row[0], row[1]));
            assert!(rows.concat() == *expected, "seed {seed}: {} differs", table.name);
        }
        let Activity { rollbacks, anti_messages, forwarded_messages, .. } = rig.activity;
        assert!(rollbacks > 0 && anti_messages > 0 && forwarded_messages > 0, "seed {seed} was too gentle");
    }
}

fn phold(keys: &str) -> String {
    format!("model = 'phold'\nseed = 3\noutput.tables = ['events']\n[phold]\nremote_ppm = 400000\n{keys}")
}

#[test]
fn phold_with_massed_ties() {
    agrees_with_the_oracle::<Phold>(&phold("lps = 24\nlookahead = 1\nmean_delay = 2\nend = 300"), 20);
}

#[test]
fn phold_with_delays_past_32_bits() {
    let keys =
        "lps = 1100\nstart_events = 1\nlookahead = 1\nmean_delay = 20_000_000_000\nend = 2_000_000_000_000";
    agrees_with_the_oracle::<Phold>(&phold(keys), 4);
}

#[test]
fn congested_traffic() {
    let text = "model = 'traffic'\nseed = 5\nstart = '07:00'\nend = '07:40'\ncity.intersections = 600\n\
                demand.trips = 30000\noutput.tables = ['trips', 'link_stats', 'events']";
    agrees_with_the_oracle::<SyntheticTraffic>(text, 3);
}

#[test]
fn large_tiles_with_delays_of_every_length() {
    model_agrees(Arc::new(Tangle { lps: 6000, tiles: 6, tokens: 1, end: 2500, ..Tangle::USUAL }), 3);
}

#[test]
fn tiles_of_scattered_lps() {
    for run in [1, 40] {
        model_agrees(Arc::new(Tangle { lps: 1200, tiles: 30, run, end: 3000, ..Tangle::USUAL }), 3);
    }
}

#[test]
fn floods_in_a_step_and_in_a_tick() {
    let flood = Tangle { lps: 2000, tiles: 4, tokens: 30, end: 120, ..Tangle::USUAL };
    model_agrees(Arc::new(flood), 2);
    model_agrees(Arc::new(Tangle { grain: 20, ..flood }), 2);
}

#[test]
fn many_ties_in_one_lp() {
    model_agrees(Arc::new(Tangle { lps: 8, tiles: 4, run: 1, tokens: 150, grain: 25, end: 500 }), 4);
}

#[test]
fn lookalike_events_stay_apart() {
    for seed in 0..6 {
        model_agrees(Arc::new(Lookalikes::<1>::draw(seed)), 1);
        model_agrees(Arc::new(Lookalikes::<2>::draw(seed)), 2);
        model_agrees(Arc::new(Lookalikes::<3>::draw(seed)), 2);
        model_agrees(Arc::new(Lookalikes::<6>::draw(seed)), 2);
    }
}

#[test]
fn the_audit_goes_on_through_a_checkpoint() {
    let (model, clock) = (Arc::new(Tangle::USUAL), &mut Duration::default);
    let tiles = Tangle::USUAL.tiles;
    let mut kernel = model.clone().kernel(0, vec![0; tiles as usize]);
    (0..tiles).for_each(|tile| kernel.create(tile, clock));
    let [early, late] = [500, 1000].map(|time| {
        kernel.sweep(Sweep::up_to(time, 100), Allowance::UNLIMITED, clock);
        kernel.cut(time, clock).tiles
    });
    // A tile of the later cut has nothing overdue at the earlier one. So only the saved sums can show it up.
    for (first, is_whole) in [(&early[0], true), (&late[0], false)] {
        let mut kernel = model.clone().kernel(0, vec![0; tiles as usize]);
        early[1..].iter().chain([first]).for_each(|(_, tile)| kernel.adopt(tile, clock).unwrap());
        assert_eq!(kernel.cut(500, clock).sums.pass_audit(), is_whole);
    }
}

#[test]
fn every_committed_event_is_metered_once() {
    let mut rig = Rig::new(Arc::new(Tangle::USUAL), 1);
    let end = rig.spec.end;
    while rig.gvt() < end {
        for worker in 0..rig.kernels.len() {
            let sweep = Sweep::up_to(end.min(rig.gvt() + 300), 100);
            rig.kernels[worker].sweep(sweep, Allowance::UNLIMITED, &mut Duration::default);
            for batch in rig.kernels[worker].take_batches() {
                rig.kernels[batch.to as usize].receive(&batch.events).unwrap();
            }
        }
    }
    rig.kernels.iter_mut().for_each(|kernel| kernel.commit(end));
    let loads = Vec::from_iter(rig.kernels.iter_mut().flat_map(|kernel| kernel.take_loads(usize::MAX)));
    let events = rig.cut(end + 1).events;
    assert_eq!(loads.iter().map(|load| load.committed_events).sum::<u64>(), events);
    assert!(loads.iter().map(|load| load.executed_events).sum::<u64>() > events);
}
