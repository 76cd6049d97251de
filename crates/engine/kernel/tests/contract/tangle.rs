//! A model whose every row depends on the order of all that came before, and whose delays run from a tick to past the end.

use tidewarp_model::hash::mix;
use tidewarp_model::{ColumnKind, Context, LpId, Model, ModelSpec, Scenario, ScenarioError, Table, Time};
use tidewarp_model::{TileGeometry, TileId, Tiling, Total, TotalFormat};

#[derive(Clone, Copy)]
pub struct Tangle {
    pub lps: u32,
    pub tiles: u32,
    /// The LPs are dealt round the tiles this many at a time.
    pub run: u32,
    /// For each LP.
    pub tokens: u64,
    /// Every event is at a multiple of this.
    pub grain: Time,
    pub end: Time,
}

impl Tangle {
    pub const USUAL: Self = Self { lps: 600, tiles: 12, run: 50, tokens: 2, grain: 1, end: 5000 };

    fn delay(&self, draw: u64) -> Time {
        let longest = [2, 30, 100, 100, 100, 300, 300, 3000][draw as usize % 8];
        let delay = if draw.is_multiple_of(101) { 1 << 40 } else { 1 + (draw >> 32) % longest };
        delay.next_multiple_of(self.grain)
    }
}

impl Model for Tangle {
    const NAME: &'static str = "tangle";
    type State = u64;
    /// It has few values, so that some events are equal.
    type Event = u16;
    type Cell = u64;
    type Item = u32;
    type TileConstants = ();

    fn from_scenario(_: &Scenario) -> Result<Self, ScenarioError> {
        unreachable!("the tests build it themselves")
    }

    fn spec(&self) -> ModelSpec {
        ModelSpec {
            own_tiles: Some(self.tiles),
            tables: vec![Table::new("states", &[("state", ColumnKind::U64)])],
            totals: vec![Total::new("sum", TotalFormat::Hex)],
            ..ModelSpec::new(self.lps, 0..self.end, 100)
        }
    }

    fn tiling(&self) -> Option<&impl Tiling> {
        Some(self)
    }

    fn cells(&self, _: &(), lp: LpId) -> usize {
        1 + lp as usize % 9
    }

    fn start(&self, lp: &mut Context<Self>) {
        for token in 0..self.tokens {
            lp.send(lp.id(), self.delay(mix(token << 32 | u64::from(lp.id()))), token as u16 % 16);
        }
    }

    fn handle(&self, lp: &mut Context<Self>, &event: &u16) {
        // The token's way does not depend on the state, or every rollback would spread to the whole model.
        let draw = mix(lp.now() << 40 ^ u64::from(lp.id()) << 16 ^ u64::from(event));
        let cell = mix(draw) as usize % lp.cells().len();
        let mut state = mix(*lp.state ^ draw ^ lp.cells()[cell]);
        *lp.cell_mut(cell) = state;
        match state % 4 {
            0 => lp.push_back(cell % 3, state as u32),
            1 | 2 => state ^= u64::from(lp.pop_front(cell % 3).unwrap_or(0)),
            _ => lp.emit(0, &[state]),
        }
        *lp.state = state;
        let to = match draw >> 8 & 15 {
            0 => (mix(draw) >> 32) as u32 % self.lps,
            1..8 => (lp.id() + 1) % self.lps,
            _ => lp.id(),
        };
        lp.send(to, self.delay(draw), ((draw >> 16) as u16 % 16) ^ u16::from(state.is_multiple_of(16)));
    }

    fn close(&self, lp: &mut Context<Self>, unhandled: &[(Time, u16)]) {
        let items = (0..3).flat_map(|queue| lp.queue(queue).map(|&item| u64::from(item)));
        let events = unhandled.iter().map(|&(time, event)| time ^ u64::from(event));
        let all = items.chain(events).chain(lp.cells().iter().copied());
        let sum = all.fold(*lp.state, |sum, word| mix(sum ^ word));
        lp.add_to_total(0, sum);
    }
}

impl Tiling for Tangle {
    fn tile_of(&self, lp: LpId) -> TileId {
        lp / self.run % self.tiles
    }

    fn lps_of(&self, tile: TileId) -> Vec<LpId> {
        (0..self.lps).filter(|&lp| self.tile_of(lp) == tile).collect()
    }

    fn geometry(&self) -> TileGeometry {
        unreachable!("the rig places the tiles itself")
    }
}
