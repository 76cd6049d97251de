//! How far a worker's memory lets it run.
//!
//! **A worker's earliest work has the first claim on its memory.** It takes up later work only while it is comfortable. If it is
//! full all the same, and would still be crowded once GVT had come to its next event, it undoes the later work at once. That needs no
//! round of GVT, which cannot pass that event. So GVT never waits for a worker that has less than a good part of its room for the
//! work that GVT is waiting for, and nothing that has happened to a worker can slow it for longer than a few sweeps.

use tidewarp_kernel::Kernel;
use tidewarp_model::Time;

/// Of the room, or of a share. The rest is for a sweep to be finished, and for stragglers.
pub const COMFORTABLE_PERCENT: usize = 70;

pub struct Reach {
    /// How far past its next event a sweep may go. A sweep takes tiles in turn, so one that is too long fills the memory while
    /// some have not moved.
    stride: Time,
    /// How full the worker was when it was last seen, and by how much the sweep under way has filled it.
    percent: usize,
    rise: usize,
}

impl Reach {
    pub fn new() -> Self {
        Self { stride: Time::MAX, percent: 0, rise: 0 }
    }

    /// The horizon of a worker that is so full. `first_step` is the end of the step that GVT is in.
    pub fn horizon(&mut self, kernel: &dyn Kernel, percent: usize, gvt: Time, first_step: Time) -> Time {
        self.rise += percent.saturating_sub(std::mem::replace(&mut self.percent, percent));
        kernel.next_time().saturating_add(self.stride).min(match percent {
            ..COMFORTABLE_PERCENT => Time::MAX,
            COMFORTABLE_PERCENT..=100 => first_step.max(kernel.latest() + 1),
            _ => gvt + 1,
        })
    }

    pub fn note_end_of_sweep(&mut self) {
        if 2 * std::mem::take(&mut self.rise) <= 100 - COMFORTABLE_PERCENT {
            self.stride = self.stride.saturating_mul(2);
        }
    }

    /// Gives the time from which to undo: the later half of the work past the next event, of which there must be some.
    pub fn halve(&mut self, kernel: &dyn Kernel) -> Time {
        let half = (kernel.latest() - kernel.next_time()).div_ceil(2);
        // The sweep that filled the memory must not count as a cheap one.
        (self.stride, self.rise) = (self.stride.min(half), 100);
        kernel.next_time() + half
    }
}
