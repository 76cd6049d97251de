//! A model that can be heavy in any one way.

use std::cell::Cell;
use std::time::Duration;

use tidewarp_model::hash::mix;
use tidewarp_model::{ColumnKind, Context, Model, ModelSpec, Scenario, ScenarioError, Table, Time};

pub const DELAY: Time = 100;

thread_local! {
    /// The workers' clock, which slow events move on.
    pub static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Tokens, which are the even events, hop about. From `opens` on, each hop also does what the other fields say.
#[derive(Clone, Default)]
pub struct Heavy {
    pub lps: u32,
    /// The LPs from this one on start with no token.
    pub holders: u32,
    pub tokens_each: u64,
    pub opens: Time,
    pub end: Time,
    pub roaming_ppm: u64,
    pub rows: u64,
    pub cell_writes: u64,
    /// Events that nobody answers.
    pub messages: u64,
    /// Whether they all go to LP 0.
    pub is_for_the_first: bool,
    pub takes: Duration,
}

impl Model for Heavy {
    const NAME: &'static str = "heavy";
    type State = u64;
    type Event = u64;
    type Cell = u64;
    type Item = ();
    type TileConstants = ();

    fn from_scenario(_: &Scenario) -> Result<Self, ScenarioError> {
        unreachable!("the tests build it themselves")
    }

    fn spec(&self) -> ModelSpec {
        let tables = vec![Table::new("rows", &[("state", ColumnKind::U64), ("row", ColumnKind::U64)])];
        ModelSpec { tables, ..ModelSpec::new(self.lps, 0..self.end, DELAY) }
    }

    fn cells(&self, _: &(), _: u32) -> usize {
        1
    }

    fn start(&self, lp: &mut Context<Self>) {
        let tokens = if lp.id() < self.holders { self.tokens_each } else { 0 };
        for token in 0..tokens {
            let draw = mix(token << 32 | u64::from(lp.id()));
            lp.send(lp.id(), draw % DELAY, draw << 1);
        }
    }

    fn handle(&self, lp: &mut Context<Self>, &event: &u64) {
        let (state, draw) = (mix(*lp.state ^ event), mix(event ^ lp.now()));
        *lp.state = state;
        if event % 2 == 1 {
            return;
        }
        let roams = mix(draw) % 1_000_000 < self.roaming_ppm;
        lp.send(
            if roams { (draw >> 32) as u32 % self.lps } else { lp.id() },
            1 + draw % (2 * DELAY),
            draw << 1,
        );
        if lp.now() < self.opens {
            return;
        }
        NOW.set(NOW.get() + self.takes);
        (0..self.rows).for_each(|row| lp.emit(0, &[state, row]));
        (0..self.cell_writes).for_each(|_| *lp.cell_mut(0) ^= state);
        for draw in (0..self.messages).map(|message| mix(draw ^ message)) {
            lp.send(
                if self.is_for_the_first { 0 } else { draw as u32 % self.lps },
                1 + (draw >> 32) % DELAY,
                draw | 1,
            );
        }
    }
}
