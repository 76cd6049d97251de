//! The queue model. A link's queue is kept by the intersection at its downstream end, and its free places by
//! the one upstream. Vehicles travel down at free-flow speed, and credits for freed places come back up at
//! the speed of the backward wave.

mod constants;
mod delays;
mod event;
mod flow;
mod intersection;
mod memory;
mod merge;
mod origin;
mod tables;

use std::ops::Range;

use tidewarp_model::{
    Context, LpId, LpSet, Model, ModelSpec, Scenario, ScenarioError, Tiling, Time, prefetch,
};

use crate::{Network, Settings};
use constants::TileConstants;
pub use delays::delay_tables;
use event::{Event, Message, Waiting};
use intersection::Intersection;
pub use tables::link_stats_table;

/// About the time to drive a city block.
const TYPICAL_DELAY_MS: Time = 15_000;

/// Traffic on a network, with an LP for each intersection.
pub struct Traffic<N> {
    pub network: N,
    pub settings: Settings,
}

impl<N: Network> Model for Traffic<N> {
    const NAME: &'static str = "traffic";

    type State = memory::Totals;
    type Event = Event<N::Route>;
    type Cell = memory::Cell;
    type Item = Waiting<N::Route>;
    type TileConstants = TileConstants<N::Guide>;

    fn accepts(scenario: &Scenario) -> bool {
        scenario.model == Self::NAME && N::accepts(scenario)
    }

    fn from_scenario(scenario: &Scenario) -> Result<Self, ScenarioError> {
        scenario.read(|root| {
            let settings = Settings::read(root)?;
            Ok(Self { network: N::read(root, &settings)?, settings })
        })
    }

    fn spec(&self) -> ModelSpec {
        ModelSpec {
            lookahead: self.network.least_delay_ms(),
            own_tiles: self.network.tiling().map(|(_, tiles)| tiles),
            time_of_day: true,
            tables: tables::tables(&self.settings),
            totals: tables::totals(&self.settings),
            ..ModelSpec::new(
                self.network.intersections(),
                self.settings.start..self.settings.end,
                TYPICAL_DELAY_MS,
            )
        }
    }

    #[inline(always)]
    fn tiling(&self) -> Option<&impl Tiling> {
        self.network.tiling().map(|(tiling, _)| tiling)
    }

    fn constants(&self, lps: &LpSet) -> Self::TileConstants {
        TileConstants::new(&self.network, &self.settings, lps)
    }

    fn constants_bytes(constants: &Self::TileConstants) -> usize {
        constants.bytes() + N::guide_bytes(&constants.guide)
    }

    fn cells(&self, constants: &Self::TileConstants, lp: LpId) -> usize {
        let (approaches, exits) = constants.links_at(lp);
        2 * approaches.len() + exits.len() + usize::from(self.settings.delay_tables.is_some())
    }

    fn position(&self, lps: Range<LpId>) -> Option<[f32; 2]> {
        self.network.tile_position(lps)
    }

    fn start(&self, lp: &mut Context<Self>) {
        Intersection::new(self, lp).schedule_first_departure();
    }

    /// Nearly all events are arrivals, and the exit is not known yet, so this asks for the approach and
    /// for both ends of the exits.
    #[inline]
    fn prefetch(&self, constants: &Self::TileConstants, lp: LpId, cells: &[Self::Cell], event: &Self::Event) {
        let ((approaches, exits), place) = (constants.links_at(lp), usize::from(event.place()));
        prefetch(approaches.as_ptr().wrapping_add(place));
        prefetch(exits.as_ptr());
        prefetch(exits.as_ptr_range().end.wrapping_sub(1));
        for cell in [place, approaches.len(), (approaches.len() + exits.len()).wrapping_sub(1)] {
            prefetch(cells.as_ptr().wrapping_add(cell));
        }
    }

    #[inline]
    fn handle(&self, lp: &mut Context<Self>, event: &Self::Event) {
        let mut here = Intersection::new(self, lp);
        match event.unpack() {
            Message::Arrive { approach, crowded, vehicle } => here.arrive(approach, crowded, vehicle),
            Message::Credit { exit, places } => here.take_credit(exit, places),
            Message::Depart { index, trip, route } => here.depart(index, trip, route),
            Message::Wake { queue } => here.wake(queue),
            Message::Alarm { approach } => here.check_stuck(approach),
            Message::Left { approach, trip, travel_ms } => here.count_now(approach, trip, travel_ms),
            Message::BinEnds => here.end_bin(),
        }
    }

    fn close(&self, lp: &mut Context<Self>, unhandled: &[(Time, Self::Event)]) {
        Intersection::new(self, lp).close(unhandled);
    }
}
