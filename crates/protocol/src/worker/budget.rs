//! The hard limit on a worker's memory.

use tidewarp_kernel::{Footprint, Kernel};
use tidewarp_model::{Scenario, Time};
use tidewarp_store::{Counters, Pacing, Settings};

use super::pacer::Pacer;

/// The program itself, its stacks and its buffers.
const PROCESS_BYTES: usize = 8 << 20;
/// The rest of the budget is kept for draining sockets, for the copy that a cut makes, and for the allocator.
const USABLE_PERCENT: usize = 70;
/// However much committed state there is, speculation gets this much. Shedding that state is the balancer's job.
const LEAST_ROOM_PERCENT: usize = 10;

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
}

impl Budget {
    pub fn new(settings: &Settings, scenario: &Scenario) -> Self {
        let bytes = (settings.pacing != Pacing::Off).then_some(settings.memory as usize);
        let fixed = PROCESS_BYTES + scenario.files.values().map(|file| file.len()).sum::<usize>();
        Self { bytes, fixed, reach: Time::MAX, squeezed: false, comfortable: true }
    }

    /// Called at each poll.
    pub fn relax(&mut self) {
        if self.comfortable {
            self.reach = self.reach.saturating_add(self.reach / 4 + 1);
        }
        (self.squeezed, self.comfortable) = (false, true);
    }

    pub fn wants_cut(&self, footprint: Footprint) -> bool {
        footprint.rows > self.room(footprint) / 3
    }

    /// Frees memory if it must, and gives the horizon that the worker can afford. Work at GVT always is.
    pub fn enforce(
        &mut self,
        kernel: &mut dyn Kernel,
        buffered: u64,
        pacer: &Pacer,
        counters: &mut Counters,
    ) -> Time {
        let gvt = pacer.gvt;
        let mut percent = self.percent_used(kernel.footprint(), buffered);
        if percent > 100 && !std::mem::replace(&mut self.squeezed, true) {
            kernel.collect();
            let footprint = kernel.footprint();
            percent = self.percent_used(footprint, buffered);
            // Waiting frees history as GVT advances, unless it is this worker that GVT is waiting for.
            let waiting_helps = percent <= 120 && kernel.next_time() > gvt;
            if percent > 100 && !waiting_helps && footprint.history > self.room(footprint) / 2 {
                self.reach = (self.reach.min(pacer.furthest.saturating_sub(gvt)) / 2).max(1);
                kernel.retreat(gvt + self.reach);
                counters.retreats += 1;
                percent = self.percent_used(kernel.footprint(), buffered);
            }
        }
        self.comfortable &= percent < 70;
        gvt.saturating_add(if percent > 100 { 1 } else { self.reach })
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
