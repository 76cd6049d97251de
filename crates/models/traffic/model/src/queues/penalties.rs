//! The room that a link lends for turns' penalties, from [`Edition::Refinements`](crate::Edition).
//!
//! A penalty is to cost no capacity, and to give a queue no room. So those who are serving one take their places like
//! anybody else, and the link has as many more as the penalty needs at the rate at which it moves.

use bytemuck::{Pod, Zeroable, cast};
use tidewarp_model::Time;

use super::event::{Message, Stamp};
use super::intersection::Intersection;
use crate::Network;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Lending {
    /// The places of those who are serving penalties, and what the longest of those needs at capacity.
    serving: u16,
    most: u16,
    longest_ms: u32,
    /// When a place last came back, and how long after the one before. That is 0 unless the exit is jammed: a vehicle has
    /// found it full after a penalty, since it was last half empty.
    last_credit: Stamp,
    gap_ms: u32,
}

impl Lending {
    fn places(self) -> i32 {
        let as_it_moves = self.longest_ms.checked_div(self.gap_ms).unwrap_or(u32::MAX);
        as_it_moves.min(self.serving.min(self.most).into()) as i32
    }
}

impl<N: Network> Intersection<'_, '_, N> {
    fn lending(&self, exit: u16) -> Lending {
        cast(self.lp.cells()[self.loans_cell(exit)])
    }

    /// The places that are lent count as not taken.
    fn set_lending(&mut self, exit: u16, lending: Lending) {
        let more = lending.places() - self.lending(exit).places();
        self.space_mut(exit).taken = self.space(exit).taken.wrapping_sub(more);
        *self.lp.cell_mut(self.loans_cell(exit)) = cast(lending);
    }

    /// For a vehicle that enters at `time`. The link would need so many more places to flow at capacity with its penalty.
    pub fn begin_penalty(&mut self, exit: u16, places: u8, [penalty_ms, needed]: [u32; 2], time: Time) {
        if needed == 0 {
            return;
        }
        let mut lending = self.lending(exit);
        if lending.serving == 0 || penalty_ms > lending.longest_ms {
            (lending.most, lending.longest_ms) = (needed.try_into().unwrap_or(u16::MAX), penalty_ms);
        }
        self.set_lending(exit, Lending { serving: lending.serving.saturating_add(places.into()), ..lending });
        self.remind_at(time + Time::from(penalty_ms), Message::PenaltyServed { exit, places });
    }

    pub fn end_penalty(&mut self, exit: u16, places: u8) {
        let mut lending = self.lending(exit);
        lending.serving = lending.serving.saturating_sub(places.into());
        if lending.gap_ms == 0 && !self.has_room(exit) {
            (lending.last_credit, lending.gap_ms) = (Stamp::of(self.now()), 1);
        }
        self.set_lending(exit, lending);
    }

    /// For places that have come back now.
    #[inline(always)]
    pub fn time_credit(&mut self, exit: u16, places: u16) {
        if self.ruled_exit(exit).is_none()
            || !self.is_refined()
            || places == 0
            || self.lending(exit).gap_ms == 0
        {
            return;
        }
        let (lending, is_jammed) = (self.lending(exit), self.space(exit).taken > self.places(exit) / 2);
        let gap_ms = (lending.last_credit.age_at(self.now()) / u32::from(places)).max(1);
        let (last_credit, gap_ms) = (Stamp::of(self.now()), if is_jammed { gap_ms } else { 0 });
        self.set_lending(exit, Lending { last_credit, gap_ms, ..lending });
    }
}
