//! Tokens that wander among LPs, with knobs for most of what strains an engine. Chances are in millionths.

use std::marker::PhantomData;
use std::time::{Duration, Instant};

use bytemuck::{Pod, Zeroable};
use tidewarp::hash::mix;
use tidewarp::{ColumnKind, Context, LpId, Model, ModelSpec, Scenario, ScenarioError, Table, Time, Total, TotalFormat};
use tidewarp_model::{TileGeometry, TileId, Tiling};

pub trait Form: Pod + Ord + Send + Sync {
    const NAME: &'static str;
    type Datum: Pod + Send;
    fn new(word: u64) -> Self;
    fn word(&self) -> u64;
}

macro_rules! form {
    ($form:ident, $name:literal, $inner:ty, $datum:ty) => {
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
        #[repr(transparent)]
        pub struct $form($inner);

        impl Form for $form {
            const NAME: &'static str = $name;
            type Datum = $datum;
            fn new(word: u64) -> Self {
                filled(word)
            }
            fn word(&self) -> u64 {
                u64::from_le_bytes(bytemuck::bytes_of(self)[..8].try_into().unwrap())
            }
        }
    };
}
form!(Plain, "soup", u64, u64);
form!(Odd, "soup-odd", [u8; 11], [u8; 3]);
form!(Wide, "soup-wide", [u128; 12], [u128; 4]);

fn filled<T: Pod>(mut word: u64) -> T {
    let mut value = T::zeroed();
    for chunk in bytemuck::bytes_of_mut(&mut value).chunks_mut(8) {
        chunk.copy_from_slice(&word.to_le_bytes()[..chunk.len()]);
        word = mix(word ^ 77);
    }
    value
}

fn folded<T: Pod>(value: &T) -> u64 {
    bytemuck::bytes_of(value).iter().fold(0, |sum: u64, &byte| sum.wrapping_mul(131).wrapping_add(byte.into()))
}

macro_rules! knobs {
    ($($key:ident = $usual:expr),* $(,)?) => {
        pub struct Knobs { $($key: u64),* }
        impl Knobs {
            fn read(scenario: &Scenario) -> Result<Self, ScenarioError> {
                scenario.read(|root| Ok(Self { $($key: root.get(stringify!($key)).or($usual as u64).integer(0..=i64::MAX as u64)?),* }))
            }
        }
    };
}
knobs!(
    seed = 1, lps = 1024, begin = 0, span = 10_000, typical = 100, tile_bits = 99, own_tiles = 0, colours = 0, map = 0,
    tokens = 1, token_lps = u32::MAX, least = 1, mean = 100, quantum = 1, remote = 500_000, reach = u32::MAX, hub = 0, hubs = 1,
    // Draws come from the event alone, so that a straggler changes no message.
    stateless = 0,
    // The first `slow_lps` keep their tokens, with delays of their own. The others' tokens stay among the others.
    slow_lps = 0, slow_mean = 100, slow_us = 0,
    // Leaves are events that send nothing.
    leaves = 0, leaf_delay = 100, leaf_least = 1, leaf_lps = u32::MAX, never = 0,
    burst = 0, burst_size = 1000, burst_spread = 1, burst_lps = u32::MAX, twins = 0,
    row = 100_000, flood = 0, flood_size = 1000, closing_rows = 1,
    cells = 0, writes = 0, queue = 0, purge = 0, debts = 0, hot_us = 0, phases = 4, fail_at = i64::MAX,
);

pub struct Soup<F>(Knobs, PhantomData<F>);

const TOKEN: u64 = 0;
const LEAF: u64 = 1;
const RELAY: u64 = 2;
const CREDIT: u64 = 3;
const DEBIT: u64 = 4;

fn spin(microseconds: u64) {
    if microseconds > 0 {
        let began = Instant::now();
        while began.elapsed() < Duration::from_micros(microseconds) {}
    }
}

impl Tiling for Knobs {
    fn tile_of(&self, lp: LpId) -> TileId {
        lp % self.own_tiles as u32
    }

    fn lps_of(&self, tile: TileId) -> Vec<LpId> {
        (tile..self.lps as u32).step_by(self.own_tiles as usize).collect()
    }

    fn is_black(&self, tile: TileId) -> Option<bool> {
        (self.colours > 0).then_some(tile % 2 == 0)
    }

    fn geometry(&self) -> TileGeometry {
        let (tiles, side) = (0..self.own_tiles as u32, self.map as u32);
        TileGeometry {
            sizes: tiles.clone().map(|tile| self.lps_of(tile).len() as u32).collect(),
            positions: (side > 0).then(|| tiles.map(|tile| [(tile % side) as f32, (tile / side) as f32]).collect()),
            borders: Vec::new(),
        }
    }
}

impl<F: Form> Model for Soup<F> {
    const NAME: &'static str = F::NAME;
    /// A hash, and the credit.
    type State = [u64; 2];
    type Event = F;
    type Item = F::Datum;
    type Cell = F::Datum;
    type TileConstants = ();

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        Ok(Self(Knobs::read(scenario)?, PhantomData))
    }

    fn spec(&self) -> ModelSpec {
        let k = &self.0;
        let usual = ModelSpec::new(k.lps as u32, k.begin..k.begin + k.span, k.typical);
        ModelSpec {
            tables: vec![Table::new("log", &[("hash", ColumnKind::U64)]), Table::new("marks", &[])],
            totals: vec![Total::new("sum", TotalFormat::Hex)],
            tile_bits: if k.tile_bits == 99 { usual.tile_bits } else { k.tile_bits as u32 },
            own_tiles: (k.own_tiles > 0).then_some(k.own_tiles as u32),
            lookahead: k.least,
            ..usual
        }
    }

    fn tiling(&self) -> Option<&impl Tiling> {
        (self.0.own_tiles > 0).then_some(&self.0)
    }

    fn position(&self, lps: std::ops::Range<LpId>) -> Option<[f32; 2]> {
        let (tile, side) = (lps.start >> self.spec().tile_bits, self.0.map as u32);
        (side > 0).then(|| [(tile % side) as f32, (tile / side) as f32])
    }

    fn cells(&self, _: &(), lp: LpId) -> usize {
        if lp % 5 == 4 { 0 } else { self.0.cells as usize }
    }

    fn start(&self, lp: &mut Context<Self>) {
        let k = &self.0;
        lp.state[0] = mix(mix(k.seed + 9) ^ u64::from(lp.id()));
        let mean = if u64::from(lp.id()) < k.slow_lps { k.slow_mean } else { k.mean };
        for number in 0..if u64::from(lp.id()) < k.token_lps { k.tokens } else { 0 } {
            let draw = mix(lp.state[0] ^ number);
            lp.send(lp.id(), draw % (2 * mean) / k.quantum * k.quantum, F::new(draw << 3 | TOKEN));
        }
    }

    fn handle(&self, lp: &mut Context<Self>, event: &F) {
        let (k, word, id) = (&self.0, event.word(), u64::from(lp.id()));
        lp.state[0] = mix(lp.state[0] ^ word).wrapping_add(lp.now());
        let mut random = if k.stateless > 0 { mix(word) ^ lp.now() } else { lp.state[0] };
        let mut draw = move || {
            random = mix(random);
            random
        };
        macro_rules! chance {
            ($millionths:expr) => {
                $millionths > 0 && draw() % 1_000_000 < $millionths
            };
        }
        match word & 7 {
            LEAF => return,
            RELAY => return lp.send((word >> 3) as u32, 1, F::new(CREDIT)),
            CREDIT => return lp.state[1] += 1,
            DEBIT => return lp.state[1] = lp.state[1].checked_sub(1).expect("a debit came before its credit"),
            _ => {}
        }
        if lp.now() >= k.fail_at {
            return lp.fail("it is time to fail");
        }
        if id < k.slow_lps {
            spin(k.slow_us);
            return lp.send(id as u32, 1 + draw() % (2 * k.slow_mean), F::new(draw() << 3));
        }
        if k.hot_us > 0 && id * k.phases / k.lps == (u128::from(lp.now() - k.begin) * u128::from(k.phases) / u128::from(k.span)) as u64 {
            spin(k.hot_us);
        }
        for _ in 0..if lp.cells().is_empty() { 0 } else { k.writes } {
            let index = (draw() % k.cells) as usize;
            let old = folded(&std::mem::replace(lp.cell_mut(index), filled(draw())));
            lp.state[0] ^= old;
        }
        if k.queue > 0 {
            let queue = (draw() % 3) as usize;
            lp.push_back(queue, filled(draw()));
            let most = if chance!(k.purge) { 0 } else { k.queue as usize };
            while lp.queue(queue).len() > most {
                lp.state[0] = mix(lp.state[0] ^ folded(&lp.pop_front(queue).unwrap()));
            }
        }
        let rows = u64::from(chance!(k.row)) + if chance!(k.flood) { k.flood_size } else { 0 };
        for number in 0..rows {
            let hash = lp.state[0] ^ number;
            lp.emit(0, &[hash]);
            if hash % 7 == 0 {
                lp.emit(1, &[]);
            }
        }
        for _ in 0..k.leaves {
            lp.send((draw() % k.lps.min(k.leaf_lps)) as u32, k.leaf_least + draw() % k.leaf_delay, F::new(draw() << 3 | LEAF));
        }
        if chance!(k.never) {
            lp.send((draw() % k.lps) as u32, Time::MAX - draw() % 3 * (Time::MAX / 3), F::new(LEAF));
        }
        if chance!(k.burst) {
            let (first, delay) = (draw() % k.lps, k.least + draw() % k.mean);
            for _ in 0..k.burst_size {
                let to = (first + draw() % k.lps.min(k.burst_lps)) % k.lps;
                lp.send(to as u32, delay + draw() % k.burst_spread, F::new(if k.twins > 0 { LEAF } else { draw() << 3 | LEAF }));
            }
        }
        if chance!(k.debts) {
            let debtor = draw() % k.lps;
            lp.send((draw() % k.lps) as u32, 1, F::new(debtor << 3 | RELAY));
            lp.send(debtor as u32, 3, F::new(DEBIT));
        }
        let others = k.lps - k.slow_lps;
        let to = if chance!(k.hub) {
            k.slow_lps + draw() % k.hubs.min(others)
        } else if chance!(k.remote) {
            k.slow_lps + (id - k.slow_lps + draw() % others.min(k.reach)) % others
        } else {
            id
        };
        let due = (lp.now() + k.least + draw() % (2 * k.mean)).next_multiple_of(k.quantum);
        lp.send(to as u32, due - lp.now(), F::new(draw() << 3 | TOKEN));
    }

    fn close(&self, lp: &mut Context<Self>, unhandled: &[(Time, F)]) {
        let mut hash = unhandled.iter().fold(lp.state[0], |hash, (time, event)| mix(hash ^ time) ^ folded(event));
        hash = lp.cells().iter().fold(hash, |hash, cell| mix(hash) ^ folded(cell));
        hash = (0..3).flat_map(|queue| lp.queue(queue)).fold(hash, |hash, item| mix(hash) ^ folded(item));
        (0..self.0.closing_rows).for_each(|number| lp.emit(0, &[hash ^ number]));
        lp.add_to_total(0, hash);
    }
}
