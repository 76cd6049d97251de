//! Drivers whom a delay has brought into the hours of a ban. `journal/trips-with-no-way.md` has the reasons.
//!
//! They lose the least time that keeping the law could cost them from there, and spend it off the road.

use bytemuck::cast;
use tidewarp_model::{LpId, Time};

use super::constants::Approach;
use super::intersection::Intersection;
use crate::rules::Rulebook;
use crate::{Network, Remedy, Spot};

impl<N: Network> Intersection<'_, '_, N> {
    /// For a vehicle that is banned from an exit at `time`.
    pub fn remedy(
        &self,
        came_by: Option<&Approach>,
        exit: u16,
        (trip, ends): (u32, [LpId; 2]),
        time: Time,
    ) -> Option<Remedy> {
        let spot = Spot { at: self.lp.id(), came_by: came_by.map(|it| (it.from, it.exit)), trip, time };
        self.is_refined().then(|| self.model.network.remedy(spot, exit, ends))?
    }

    /// An approach's cell has the end of the last ban that anyone waits out, and when the next of them can turn.
    fn waiting_cell(&self, road: &Approach) -> Option<usize> {
        let approach = (0..self.span.approaches).find(|&it| self.approach(it).id == road.id)?;
        Some(self.meter_cell(self.span.approaches + self.span.exits + approach))
    }

    /// The end of a ban that is over, while those who waited for it still have to turn. One who was banned too goes behind them.
    pub fn ban_being_lifted(
        &self,
        rulebook: &Rulebook,
        road: &Approach,
        (exit, link): (u16, u32),
        trip: u32,
        time: Time,
    ) -> Option<Time> {
        self.ruled_exit(exit).filter(|_| self.is_refined() && !rulebook.of(link).bans.is_empty())?;
        let [lifted, next]: [Time; 2] = cast(self.lp.cells()[self.waiting_cell(road)?]);
        let was_banned =
            || rulebook.entry(&[road.id], link, self.model.network.class_of(trip), lifted - 1, 0).is_banned;
        ((lifted..next).contains(&time) && was_banned()).then_some(lifted)
    }

    /// When one who waits for a ban to be lifted makes the turn. They go one by one, as fast as their approach lets them.
    pub fn turn_after_ban(&mut self, came_by: Option<&Approach>, trip: u32, lifted: Time) -> Time {
        let Some((road, cell)) = came_by.and_then(|road| Some((road, self.waiting_cell(road)?))) else {
            return lifted;
        };
        let [known, next]: [Time; 2] = cast(self.lp.cells()[cell]);
        let turns = self.next_crossing(road, if known == lifted { next } else { lifted }, i32::MIN.into());
        let headway_ms = self.for_sample(road, turns).headway_despite(self.incidents(road.incidents), turns);
        *self.lp.cell_mut(cell) =
            cast([lifted, turns + (self.size_of(trip) * f64::from(headway_ms)) as Time]);
        turns
    }
}
