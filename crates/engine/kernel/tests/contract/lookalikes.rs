//! A model whose events travel in herds. Those of a herd share their LPs and times, and differ in only a word or two.
//! Their words are those that a hash is likeliest to mishandle: zeros, repeats, and the library's own constants.

use tidewarp_model::hash::mix;
use tidewarp_model::{ColumnKind, Context, Model, ModelSpec, Scenario, ScenarioError, Table};

const LPS: u32 = 48;
const HERD: usize = 4;

pub struct Lookalikes<const WORDS: usize> {
    seed: u64,
    awkward: Vec<u64>,
}

impl<const WORDS: usize> Lookalikes<WORDS> {
    pub fn draw(seed: u64) -> Self {
        // They are read from the source, so that any new one is tried too.
        let literals = include_str!("../../../model/src/hash.rs").split("0x").skip(1).map(|text| {
            let digits = text.chars().filter(|&it| it != '_').take_while(char::is_ascii_hexdigit);
            u64::from_str_radix(&String::from_iter(digits), 16).unwrap()
        });
        let plain = [0, 1, 1 << 63].into_iter().chain((0..6).map(mix)).chain(literals);
        Self { seed, awkward: plain.flat_map(|word| [word, !word]).collect() }
    }

    /// The next word of an event, whose earlier ones are given.
    fn word(&self, earlier: &[u64], draw: u64) -> u64 {
        match mix(draw) % 8 {
            0 => draw,
            1 => earlier.last().copied().unwrap_or(0),
            // As in a model that hashes small numbers.
            2 | 3 => mix(draw % WORDS as u64),
            _ => self.awkward[draw as usize % self.awkward.len()],
        }
    }
}

impl<const WORDS: usize> Model for Lookalikes<WORDS> {
    const NAME: &'static str = "lookalikes";
    type State = u64;
    type Event = [u64; WORDS];
    type Cell = ();
    type Item = ();
    type TileConstants = ();

    fn from_scenario(_: &Scenario) -> Result<Self, ScenarioError> {
        unreachable!("the tests build it themselves")
    }

    fn spec(&self) -> ModelSpec {
        let tables = vec![Table::new("states", &[("state", ColumnKind::U64)])];
        ModelSpec { tile_bits: 2, tables, ..ModelSpec::new(LPS, 0..6000, 100) }
    }

    fn start(&self, lp: &mut Context<Self>) {
        let mut last = mix(mix(self.seed) ^ u64::from(lp.id()));
        let mut draw = || {
            last = mix(last);
            last
        };
        let (mut event, delay) = ([0; WORDS], draw() % 100);
        (0..WORDS).for_each(|place| event[place] = self.word(&event[..place], draw()));
        for _ in 0..HERD {
            lp.send(lp.id(), delay, event);
            for _ in 0..draw() % 3 {
                let place = draw() as usize % WORDS;
                event[place] = self.word(&event[..place], draw());
            }
        }
    }

    fn handle(&self, lp: &mut Context<Self>, event: &[u64; WORDS]) {
        *lp.state = event.iter().fold(*lp.state, |state, word| mix(state ^ word));
        lp.emit(0, &[*lp.state]);
        let draw = mix(mix(self.seed ^ lp.now()) ^ u64::from(lp.id()));
        let to = if draw.is_multiple_of(4) { (draw >> 8) as u32 % LPS } else { lp.id() };
        // Now and then an event that lasts past the end goes first, so that the herd's is not the only one sent.
        if (draw >> 48).is_multiple_of(16) {
            lp.send(to, 1 << 40, *event);
        }
        lp.send(to, 1 + (draw >> 32) % 100, *event);
    }
}
