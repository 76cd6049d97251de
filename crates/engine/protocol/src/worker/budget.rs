//! The hard limit on a worker's memory.
//!
//! All that work past GVT has made is charged to the worker that did it, since only that one can give it back: its history,
//! its rows, and the events that it sent, whether they wait here or on another worker.

use std::time::Duration;

use tidewarp_checkpoint::{Counters, Pacing, Settings};
use tidewarp_kernel::{Allowance, Footprint, Kernel};
use tidewarp_model::{Scenario, Time};

use super::Host;
use super::interface::HostClock;

/// The program itself, its stacks and its buffers.
const PROCESS_BYTES: usize = 8 << 20;
/// The rest of the budget is kept for others' speculation, for the copy that a cut makes, and for the allocator.
const USABLE_PERCENT: usize = 70;
/// However much committed state there is, speculation gets this much. Shedding that state is the balancer's job.
const LEAST_ROOM_PERCENT: usize = 10;
/// What other workers' speculation may put into this one. Each has an equal share, but never less than with this many.
const INCOMING_PERCENT: usize = 20;
const MOST_SENDERS: usize = 64;
/// A row counts twice, since a cut copies it.
const ROW_WEIGHT: usize = 2;
/// Memory is looked at again once this part of the room, or of a share, has been taken.
const SLICES_IN_THE_ROOM: usize = 8;
/// Past what is usable, spare memory is collected each time that the total has grown by this much.
const COLLECTION_PERCENT: usize = 3;
/// Past this the balancer may act on the size of the state, so speculation must be left out of it.
const DOUBTFUL_PERCENT: usize = 55;
/// A poll waits for a retreat, so a longer one is spread over several.
const LONGEST_RETREAT: Duration = Duration::from_millis(100);
const TRIM_PERCENT: usize = 90;
const TRIM_INTERVAL: Duration = Duration::from_millis(50);

pub struct Budget {
    memory: usize,
    /// The same, or `None` if pacing is off.
    bytes: Option<usize>,
    /// What the worker holds whatever its tiles: the program, and the scenario's files.
    fixed: usize,
    /// What its speculation may put into any one other worker.
    share: usize,
    /// How far past GVT the worker has found that it can afford to run.
    reach: Time,
    remedy: Remedy,
    /// Whether it has already done what it can since the last poll, and whether it has had room to spare.
    squeezed: bool,
    comfortable: bool,
    /// Whether one sweep has been under way all that time, so that what the reach costs is not yet known.
    is_untried: bool,
    is_sweeping: bool,
    /// The lowest total since spare memory was last collected.
    least_total: usize,
    next_trim: Duration,
    is_wary: bool,
}

/// What the last poll left to be done about a lack of room.
#[derive(Clone, Copy, PartialEq)]
enum Remedy {
    None,
    RestOfRetreat,
    /// Committed rows fill the room. Even work at GVT would add to them, so it waits until they have been taken.
    Cut,
}

impl Budget {
    pub fn new(settings: &Settings, scenario: &Scenario, workers: usize, is_wary: bool) -> Self {
        let bytes = (settings.pacing != Pacing::Off).then_some(settings.memory as usize);
        let senders = workers.saturating_sub(1).clamp(1, MOST_SENDERS);
        Self {
            memory: settings.memory as usize,
            bytes,
            fixed: PROCESS_BYTES + scenario.files.values().map(|file| file.len()).sum::<usize>(),
            share: bytes.map_or(usize::MAX, |bytes| (bytes / 100 * INCOMING_PERCENT / senders).max(1)),
            reach: Time::MAX,
            remedy: Remedy::None,
            squeezed: false,
            comfortable: true,
            is_untried: false,
            is_sweeping: false,
            least_total: 0,
            next_trim: Duration::ZERO,
            is_wary,
        }
    }

    /// Called at each poll, before the report. Only then may work be undone to make room: GVT may soon rise to
    /// whatever the report says, so afterwards nothing earlier than that may run again.
    pub fn review(
        &mut self,
        kernel: &mut dyn Kernel,
        gvt: Time,
        host: &mut impl Host,
        counters: &mut Counters,
    ) {
        if self.comfortable && !self.is_untried {
            self.reach = self.reach.saturating_add(self.reach / 4 + 1);
        }
        (self.squeezed, self.comfortable, self.is_untried) = (false, true, self.is_sweeping);
        let was_retreating = std::mem::replace(&mut self.remedy, Remedy::None) == Remedy::RestOfRetreat;
        let (percent, footprint) = (self.squeeze(kernel, host.buffered_bytes()), kernel.footprint());
        // Waiting frees memory as GVT advances, unless it is this worker that GVT is waiting for.
        let waiting_helps = percent <= 100 || (percent <= 120 && kernel.next_time() > gvt);
        if waiting_helps && !was_retreating {
            return;
        }
        let (committed, half) = (ROW_WEIGHT * kernel.committed_rows(), self.room(footprint) / 2);
        let is_speculation_large = charge(footprint) - committed > half || footprint.sent > self.share;
        if (was_retreating || is_speculation_large) && kernel.latest() > gvt {
            if !was_retreating {
                self.reach = (self.reach.min(kernel.latest() - gvt) / 2).max(1);
                counters.retreats += 1;
            }
            let allowance = self.allowance(kernel, host.glance() + LONGEST_RETREAT);
            if !kernel.retreat(gvt + self.reach, allowance, &mut HostClock(host)) {
                self.remedy = Remedy::RestOfRetreat;
            }
            self.comfortable = false;
        } else if committed > half {
            self.remedy = Remedy::Cut;
        }
    }

    /// Lists that grow leave gaps in the heap, which no footprint counts. Clearing those pages again takes time, so they
    /// are given back only while the process is near its budget, or a cut's copies would bring it there.
    pub fn trim(&mut self, footprint: Footprint, is_cut_next: bool, now: Duration, host: &mut impl Host) {
        let coming = if is_cut_next { ROW_WEIGHT * footprint.rows } else { 0 };
        if self.fixed + footprint.total > self.percent(33) && (now >= self.next_trim || is_cut_next) {
            if host.resident_bytes().0 as usize + coming > self.percent(TRIM_PERCENT) {
                host.release_free_memory();
            }
            self.next_trim = now + TRIM_INTERVAL;
        }
    }

    pub fn wants_cut(&self, footprint: Footprint) -> bool {
        self.remedy == Remedy::Cut || ROW_WEIGHT * footprint.rows > self.room(footprint) / 2
    }

    /// The horizon that the worker can afford. Work at GVT always is, unless a cut will make room for it.
    pub fn enforce(&mut self, kernel: &mut dyn Kernel, buffered: u64, gvt: Time) -> Time {
        let percent = self.squeeze(kernel, buffered);
        self.comfortable &= percent < 70;
        gvt.saturating_add(match self.remedy {
            Remedy::None if percent <= 100 => self.reach,
            Remedy::None | Remedy::RestOfRetreat => 1,
            Remedy::Cut => 0,
        })
    }

    pub fn allowance(&self, kernel: &dyn Kernel, deadline: Duration) -> Allowance {
        let bytes = self.room(kernel.footprint()) / SLICES_IN_THE_ROOM;
        Allowance { deadline, bytes, sent_bytes: self.share / SLICES_IN_THE_ROOM, is_wary: self.is_wary }
    }

    pub fn note_work(&mut self, has_finished_sweep: bool) {
        self.is_sweeping = !has_finished_sweep;
        self.is_untried &= self.is_sweeping;
    }

    /// If so, the outboxes should not wait for the end of the sweep.
    pub fn has_sent_enough(&self, kernel: &dyn Kernel) -> bool {
        kernel.footprint().sent > self.share
    }

    pub fn doubtful_bytes(&self) -> usize {
        self.memory / 100 * DOUBTFUL_PERCENT
    }

    /// Collects spare memory if it is short, and gives the share of the room that is then in use.
    fn squeeze(&mut self, kernel: &mut dyn Kernel, buffered: u64) -> usize {
        let footprint = kernel.footprint();
        self.least_total = self.least_total.min(footprint.total);
        let is_swelling = self.fixed + footprint.total > self.percent(USABLE_PERCENT)
            && footprint.total - self.least_total > self.percent(COLLECTION_PERCENT);
        let is_full = self.percent_used(footprint, buffered) > 100;
        if is_swelling || (is_full && !std::mem::replace(&mut self.squeezed, true)) {
            kernel.collect();
            self.least_total = kernel.footprint().total;
        }
        self.percent_used(kernel.footprint(), buffered)
    }

    fn percent_used(&self, footprint: Footprint, buffered: u64) -> usize {
        let here = (charge(footprint) + buffered as usize) * 100 / self.room(footprint);
        here.max(footprint.sent * 100 / self.share)
    }

    /// The bytes that speculation, unsaved rows and buffers may take.
    fn room(&self, footprint: Footprint) -> usize {
        let rest = self.fixed + footprint.total - footprint.history - footprint.events - footprint.rows;
        self.percent(USABLE_PERCENT).saturating_sub(rest).max(self.percent(LEAST_ROOM_PERCENT)).max(1)
    }

    fn percent(&self, percent: usize) -> usize {
        self.bytes.map_or(usize::MAX, |bytes| bytes / 100 * percent)
    }
}

fn charge(footprint: Footprint) -> usize {
    footprint.history + footprint.events + ROW_WEIGHT * footprint.rows
}
