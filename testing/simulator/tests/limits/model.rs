//! A model that can be heavy in any one way.

use std::cell::Cell;
use std::time::Duration;

use tidewarp_model::hash::mix;
use tidewarp_model::{ColumnKind, Context, LpId, Model, ModelSpec, Scenario, ScenarioError, Table, Time};
use tidewarp_model::{TileGeometry, TileId, Tiling};

pub const DELAY: Time = 100;
const WARNING: u64 = 1;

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
    /// Whether the first hops all come at one time.
    pub start_together: bool,
    pub opens: Time,
    pub end: Time,
    pub roaming_ppm: u64,
    pub rows: u64,
    pub cell_writes: u64,
    /// The cells of LP 0, besides the two that each has.
    pub more_cells: usize,
    /// Whether each hop writes to all those.
    pub rewrites_cells: bool,
    /// Events that nobody answers.
    pub messages: u64,
    /// Whether they all go to LP 0.
    pub is_for_the_first: bool,
    /// Whether they all come with the token's next hop.
    pub come_together: bool,
    /// Whether each of them leaves a row.
    pub are_logged: bool,
    pub takes: Duration,
    /// Items that are put on a queue, and taken off again.
    pub passing_items: u64,
    /// Whether only the events that are undone do all this: those that LP 0 runs before LP 1's first has told it not to.
    pub is_only_a_guess: bool,
    /// What each holder emits as it closes.
    pub closing_rows: u64,
    /// If there are any, the LPs are dealt round this many tiles.
    pub dealt_tiles: u32,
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
        let own_tiles = Some(self.dealt_tiles).filter(|&tiles| tiles > 0);
        ModelSpec { tables, own_tiles, ..ModelSpec::new(self.lps, 0..self.end, DELAY) }
    }

    fn tiling(&self) -> Option<&impl Tiling> {
        Some(self).filter(|_| self.dealt_tiles > 0)
    }

    fn cells(&self, _: &(), lp: LpId) -> usize {
        if lp == 0 { 2 + self.more_cells } else { 2 }
    }

    fn start(&self, lp: &mut Context<Self>) {
        let tokens = if lp.id() < self.holders { self.tokens_each } else { 0 };
        for token in 0..tokens {
            let draw = mix(token << 32 | u64::from(lp.id()));
            lp.send(lp.id(), if self.start_together { 0 } else { draw % DELAY }, draw << 1);
        }
    }

    fn handle(&self, lp: &mut Context<Self>, &event: &u64) {
        let (state, draw) = (mix(*lp.state ^ event), mix(event ^ lp.now()));
        *lp.state = state;
        if event == WARNING {
            *lp.cell_mut(1) = 1;
        }
        if event % 2 == 1 {
            (0..u64::from(self.are_logged)).for_each(|row| lp.emit(0, &[state, row]));
            return;
        }
        let roams = mix(draw) % 1_000_000 < self.roaming_ppm;
        let hop = 1 + draw % (2 * DELAY);
        lp.send(if roams { (draw >> 32) as u32 % self.lps } else { lp.id() }, hop, draw << 1);
        if self.is_only_a_guess && lp.id() == 1 {
            return lp.send(0, 1, WARNING);
        }
        if lp.now() < self.opens || lp.cells()[1] == 1 {
            return;
        }
        NOW.set(NOW.get() + self.takes);
        (0..self.rows).for_each(|row| lp.emit(0, &[state, row]));
        (0..self.cell_writes).for_each(|_| *lp.cell_mut(0) ^= state);
        let cells = if self.rewrites_cells { lp.cells().len() } else { 0 };
        (2..cells).for_each(|cell| *lp.cell_mut(cell) ^= state);
        for _ in 0..self.passing_items {
            lp.push_back(0, ());
            lp.pop_front(0);
        }
        for draw in (0..self.messages).map(|message| mix(draw ^ message)) {
            lp.send(
                if self.is_for_the_first { 0 } else { draw as u32 % self.lps },
                if self.come_together { hop } else { 1 + (draw >> 32) % DELAY },
                draw | 1,
            );
        }
    }

    fn close(&self, lp: &mut Context<Self>, unhandled: &[(Time, u64)]) {
        let state = unhandled.iter().fold(*lp.state, |state, (time, event)| mix(state ^ time ^ event));
        let state = lp.cells().iter().fold(state, |state, cell| state.wrapping_add(*cell));
        let rows = if lp.id() < self.holders { self.closing_rows } else { 0 };
        (0..rows).for_each(|row| lp.emit(0, &[mix(state ^ row), row]));
    }
}

impl Tiling for Heavy {
    fn tile_of(&self, lp: LpId) -> TileId {
        lp % self.dealt_tiles
    }

    fn lps_of(&self, tile: TileId) -> Vec<LpId> {
        (tile..self.lps).step_by(self.dealt_tiles as usize).collect()
    }

    fn geometry(&self) -> TileGeometry {
        unreachable!("the rig places the tiles itself")
    }
}
