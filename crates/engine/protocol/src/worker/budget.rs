//! The hard limit on a worker's memory.

use std::time::Duration;

use tidewarp_checkpoint::{Counters, Pacing, Settings};
use tidewarp_kernel::{Footprint, Kernel};
use tidewarp_model::{Scenario, Time};

use super::Host;
use super::pacer::Pacer;

/// The program itself, its stacks and its buffers.
const PROCESS_BYTES: usize = 8 << 20;
/// The rest of the budget is kept for draining sockets, for the copy that a cut makes, and for the allocator.
const USABLE_PERCENT: usize = 70;
/// However much committed state there is, speculation gets this much. Shedding that state is the balancer's job.
const LEAST_ROOM_PERCENT: usize = 10;
const TRIM_INTERVAL: Duration = Duration::from_millis(50);

pub struct Budget {
    /// `None` if pacing is off.
    bytes: Option<usize>,
    /// What the worker holds whatever its tiles: the program, and the scenario's files.
    fixed: usize,
    /// How far past GVT the worker has found that it can afford to run.
    reach: Time,
    /// Whether it has already done what it can since the last poll, and whether it has had room to spare.
    squeezed: bool,
    comfortable: bool,
    next_trim: Duration,
}

impl Budget {
    pub fn new(settings: &Settings, scenario: &Scenario) -> Self {
        let bytes = (settings.pacing != Pacing::Off).then_some(settings.memory as usize);
        let fixed = PROCESS_BYTES + scenario.files.values().map(|file| file.len()).sum::<usize>();
        Self { bytes, fixed, reach: Time::MAX, squeezed: false, comfortable: true, next_trim: Duration::ZERO }
    }

    /// Called at each poll, before the report. Only then may work be undone to make room: GVT may soon rise to
    /// whatever the report says, so afterwards nothing earlier than that may run again.
    pub fn review(&mut self, kernel: &mut dyn Kernel, buffered: u64, pacer: &Pacer, counters: &mut Counters) {
        if self.comfortable {
            self.reach = self.reach.saturating_add(self.reach / 4 + 1);
        }
        (self.squeezed, self.comfortable) = (false, true);
        let (percent, footprint) = (self.squeeze(kernel, buffered), kernel.footprint());
        // Waiting frees history as GVT advances, unless it is this worker that GVT is waiting for.
        let waiting_helps = percent <= 120 && kernel.next_time() > pacer.gvt;
        if percent > 100 && !waiting_helps && footprint.history > self.room(footprint) / 2 {
            self.reach = (self.reach.min(pacer.furthest.saturating_sub(pacer.gvt)) / 2).max(1);
            kernel.retreat(pacer.gvt + self.reach);
            counters.retreats += 1;
        }
    }

    /// Lists that grow leave gaps in the heap, which no footprint counts. Clearing those pages again takes time, so they
    /// are given back only while the process holds more than its budget.
    pub fn trim(&mut self, footprint: Footprint, now: Duration, host: &mut impl Host) {
        if let Some(bytes) = self.bytes
            && self.fixed + footprint.total > bytes / 3
            && now >= self.next_trim
        {
            if host.resident_bytes().0 > bytes as u64 {
                host.release_free_memory();
            }
            self.next_trim = now + TRIM_INTERVAL;
        }
    }

    pub fn wants_cut(&self, footprint: Footprint) -> bool {
        footprint.rows > self.room(footprint) / 3
    }

    /// The horizon that the worker can afford. Work at GVT always is.
    pub fn enforce(&mut self, kernel: &mut dyn Kernel, buffered: u64, gvt: Time) -> Time {
        let percent = self.squeeze(kernel, buffered);
        self.comfortable &= percent < 70;
        gvt.saturating_add(if percent > 100 { 1 } else { self.reach })
    }

    /// Drops fossils if memory is short, and gives the share of the room that is then in use.
    fn squeeze(&mut self, kernel: &mut dyn Kernel, buffered: u64) -> usize {
        if self.percent_used(kernel.footprint(), buffered) > 100
            && !std::mem::replace(&mut self.squeezed, true)
        {
            kernel.collect();
        }
        self.percent_used(kernel.footprint(), buffered)
    }

    fn percent_used(&self, footprint: Footprint, buffered: u64) -> usize {
        (footprint.history + footprint.rows + buffered as usize) * 100 / self.room(footprint)
    }

    /// The bytes that history, rows and buffers may take.
    fn room(&self, footprint: Footprint) -> usize {
        let committed = self.fixed + footprint.total - footprint.history - footprint.rows;
        self.bytes.map_or(usize::MAX, |bytes| {
            (bytes / 100 * USABLE_PERCENT)
                .saturating_sub(committed)
                .max(bytes / 100 * LEAST_ROOM_PERCENT)
                .max(1)
        })
    }
}
