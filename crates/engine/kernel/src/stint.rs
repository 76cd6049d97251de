//! How much the kernel may do before its worker looks at its memory and its sockets again.

use std::time::Duration;

use tidewarp_model::TileId;

/// A clock costs about as much to read as a light event does to run.
const EVENTS_BETWEEN_GLANCES: usize = 64;

pub trait Clock {
    fn now(&mut self) -> Duration;

    /// The time in the midst of a visit. A simulated clock, which moves on whenever it is read, stands still for this.
    fn glance(&mut self) -> Duration {
        self.now()
    }

    /// For how long, in all, the thread has not been running. It takes far longer to read than the time does.
    fn time_off(&mut self) -> Duration {
        Duration::ZERO
    }

    /// It may take away each table's rows, which then belong to the next cut. If an LP has more for the same time, they
    /// come first in the table's next portion, and last in this one.
    fn take_rows(&mut self, _: &mut [Vec<u64>]) {}

    /// A tile that is larger than this leaves a cut through [`Self::take_tile_end`].
    fn room_for_a_tile(&mut self) -> usize {
        usize::MAX
    }

    /// Takes the next bytes of such a tile. They all follow those that the cut then has of it.
    fn take_tile_end(&mut self, _: TileId, _: Vec<u8>) {
        unreachable!("every tile has room")
    }

    /// It may take away the tiles that the cut in hand has saved so far. It is asked after each tile.
    fn take_tiles(&mut self, _: &mut Vec<(TileId, Vec<u8>)>) {}

    /// It may copy a table's rows for the cut in hand from where they lie. If it says so, the cut leaves them out.
    fn copy_rows(&mut self, _table: usize, _lists: &[&[u64]]) -> bool {
        false
    }

    /// Puts bytes out of the worker's memory, if there is anywhere else.
    fn stow(&mut self, bytes: Vec<u8>) -> Stowed {
        Box::new(|| bytes)
    }
}

/// Gives back the very bytes that were stowed, or panics.
pub type Stowed = Box<dyn FnOnce() -> Vec<u8> + Send>;

impl<F: FnMut() -> Duration> Clock for F {
    fn now(&mut self) -> Duration {
        self()
    }
}

/// The kernel breaks off at whichever limit it meets first. It always does a little, however low they are.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    pub deadline: Duration,
    /// For new history, rows and events.
    pub bytes: usize,
    /// For events to any one other worker.
    pub sent_bytes: usize,
    /// For one call into the model. One that needs more is put off: see [`crate::Kernel::take_put_off`].
    pub call_bytes: usize,
    /// Whether any event may take long, or never end.
    pub is_wary: bool,
}

impl Allowance {
    pub const UNLIMITED: Self = Self {
        deadline: Duration::MAX,
        bytes: usize::MAX,
        sent_bytes: usize::MAX,
        call_bytes: usize::MAX,
        is_wary: false,
    };
}

/// What is left of an allowance, for the loops that run and undo events.
pub struct Stint<'a> {
    pub clock: &'a mut dyn Clock,
    pub bytes_left: usize,
    pub most_sent: usize,
    pub call_bytes: usize,
    /// See [`crate::Kernel::run_for_good`].
    pub is_for_good: bool,
    is_wary: bool,
    deadline: Duration,
    stride: usize,
    until_glance: usize,
    time_off: Duration,
}

impl<'a> Stint<'a> {
    pub fn new(allowance: Allowance, event_bytes: usize, clock: &'a mut dyn Clock) -> Self {
        let Allowance { deadline, bytes, sent_bytes, call_bytes, is_wary } = allowance;
        let most_sent = sent_bytes / event_bytes;
        Self {
            time_off: clock.time_off(),
            clock,
            bytes_left: bytes.max(1),
            most_sent,
            call_bytes,
            is_for_good: false,
            is_wary,
            deadline,
            stride: 1,
            until_glance: 1,
        }
    }

    /// Sets the deadline. Where events are slow, the clock is read after each.
    pub fn watch(&mut self, deadline: Duration, are_events_slow: bool) {
        self.stride = if are_events_slow || self.is_wary { 1 } else { EVENTS_BETWEEN_GLANCES };
        (self.deadline, self.until_glance) = (deadline, self.stride);
    }

    /// For how long the thread has not been running, since the stint began or this was last asked.
    pub fn take_time_off(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.time_off, self.clock.time_off());
        self.time_off.saturating_sub(before)
    }

    /// How many events may be run before it is time to ask [`Stint::is_over`], if each takes up to so many bytes.
    #[inline(always)]
    pub fn events_allowed(&self, most_bytes: usize) -> usize {
        if self.stride == 1 { 1 } else { self.bytes_left / most_bytes + 1 }
    }

    /// Counts events that were run or undone.
    #[inline(always)]
    pub fn count_events(&mut self, events: usize, bytes: usize) {
        self.spend(bytes);
        self.until_glance = self.until_glance.saturating_sub(events);
    }

    #[inline(always)]
    pub fn spend(&mut self, bytes: usize) {
        self.bytes_left = self.bytes_left.saturating_sub(bytes);
    }

    #[inline(always)]
    pub fn is_over(&mut self) -> bool {
        if self.until_glance == 0 && self.clock.glance() < self.deadline {
            self.until_glance = self.stride;
        }
        self.bytes_left == 0 || self.until_glance == 0
    }
}
