//! What an intersection remembers. Its cells are an [`Outflow`] for each approach, then a [`Space`] for each
//! exit, then a [`Head`] for each approach. Free-flowing traffic touches one each of the first two, which on a grid are interleaved.
//! With a sample or rules, a [`Backlog`] for each approach is next. Then come the cells of each class, those of ruled links, the accounts, and those of choice at
//! forks. If delays are written, the last is [`Sums`].

use bytemuck::{Pod, Zeroable};
use tidewarp_model::Time;

use super::event::Stamp;

/// How far ahead a vehicle's leaving may be booked: enough to cover a red light and the queue at it.
pub const BOOKING_HORIZON_MS: u64 = 90_000;

/// Words of 32 bits, so that a saved cell and its position make a journal entry without padding.
pub type Cell = [u32; 4];

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Totals {
    /// When the bin that is being counted ends. It is in the past if there has been no traffic since.
    pub bin_end: Time,
    pub traversals: u32,
    pub trips_finished: u32,
}

/// The downstream end of a link.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub struct Outflow {
    /// This bin's vehicles, above the sum of their travel times.
    tally: u64,
    /// When the latest vehicle left, or is booked to leave; less any capacity that a sample has saved up.
    last_exit: Stamp,
    pub max_queue: u16,
    /// Freed places that have not been sent upstream yet. None are kept while there is a queue, so this
    /// then holds [`Outflow::QUEUED`], which spares free-flowing traffic a look at the queue.
    pub owed: u8,
    /// The vehicles that are booked to leave, a headway apart, up to `last_exit`.
    pub booked: u8,
}

impl Outflow {
    pub const QUEUED: u8 = u8::MAX;
    const TRAVEL_BITS: u32 = 42;

    #[inline(always)]
    pub fn is_queued(&self) -> bool {
        self.owed == Self::QUEUED
    }

    /// The time from `now` to the latest exit: positive if that is still to come.
    #[inline]
    pub fn last_exit_from(&self, now: Time) -> i64 {
        BOOKING_HORIZON_MS as i64 - i64::from(self.last_exit.age_at(now + BOOKING_HORIZON_MS))
    }

    #[inline]
    pub fn set_last_exit(&mut self, time: Time) {
        self.last_exit = Stamp::of(time);
    }

    /// The booked vehicles that are still on the link.
    #[inline(always)]
    pub fn standing(&self, now: Time, headway_ms: u32) -> u8 {
        match self.last_exit_from(now) {
            ..=0 => 0,
            ahead => (ahead as u32).div_ceil(headway_ms).min(self.booked.into()) as u8,
        }
    }

    #[inline]
    pub fn note_queue(&mut self, vehicles: usize) {
        self.max_queue = self.max_queue.max(vehicles.try_into().unwrap_or(u16::MAX));
    }

    #[inline]
    pub fn count(&mut self, travel_ms: u32) {
        self.tally = self.tally.wrapping_add((1 << Self::TRAVEL_BITS) + u64::from(travel_ms));
    }

    pub fn volume(&self) -> u64 {
        self.tally >> Self::TRAVEL_BITS
    }

    pub fn total_travel_ms(&self) -> u64 {
        self.tally % (1 << Self::TRAVEL_BITS)
    }

    pub fn add_tally(&mut self, other: Self) {
        (self.tally, self.max_queue) =
            (self.tally.wrapping_add(other.tally), self.max_queue.saturating_add(other.max_queue));
    }

    pub fn begin_bin(&mut self) {
        (self.tally, self.max_queue) = (0, 0);
    }
}

/// The upstream end of a link.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Space {
    /// The places given out whose credits have not come back.
    pub taken: i32,
    /// The turn that was served last. Turns count up, and wrap.
    pub served: u32,
    /// The turn of the trips that start here, if they are in line.
    pub origin_turn: u32,
    pub origin_in_line: u8,
    /// In a sample, how often it has been full since it was last half empty. The places that this cost it are in `taken`.
    pub refusals: u8,
    /// Zero only if nobody is in line for a place.
    pub contested: u16,
}

/// The first vehicle in an approach's queue, once a full link has held it up.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Head {
    pub refused_at: Stamp,
    pub turn: u32,
    /// The forced releases from this approach over the whole run.
    pub forced: u32,
    pub exit: u16,
    /// One of the constants below.
    pub status: u8,
    /// Whether an alarm is on its way, for this vehicle or an earlier one.
    pub alarm_set: u8,
}

impl Head {
    pub const NOT_REFUSED: u8 = 0;
    pub const IN_LINE: u8 = 1;
    /// It was refused, but has left the line until its light is green or its headway is over.
    pub const STOOD_DOWN: u8 = 2;
}

/// Over the whole run.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub struct Sums {
    pub trip_times_ms: u64,
    /// The vehicles that could have crossed while others waited for their exits. Only a run with choice counts them.
    pub lost_crossings: u64,
}

/// What lengthens an approach's next headway: how long a sample has had its queue there, and vehicles' sizes.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Backlog {
    /// The vehicles that have waited a headway or more, since one last did not wait at all.
    pub long_waits: u32,
    /// Added to the next vehicle's headway. Once the queue is gone, it takes off all that was added.
    pub surcharge_ms: i32,
    /// Added too, for the size of the last vehicle.
    pub size_ms: i32,
    /// The headway by which both were reckoned.
    pub headway_ms: u32,
}
