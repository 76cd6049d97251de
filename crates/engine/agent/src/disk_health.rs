//! Whether the machine's disk takes writes.

use std::time::Duration;

use tidewarp_messages::DiskFault;
use tidewarp_messages::timing::DISK_RETRY;

use crate::task::Task;

/// The first test after a fault waits at most this many times as long as after the disk's first.
const GREATEST_BACKOFF: u32 = 12;

#[derive(Default)]
pub struct DiskHealth {
    fault: Option<Fault>,
    faults: u32,
}

struct Fault {
    reason: DiskFault,
    noted_at: Duration,
    /// The size of the write that failed.
    bytes: usize,
    test_at: Duration,
}

impl DiskHealth {
    pub fn fault(&self) -> Option<DiskFault> {
        self.fault.as_ref().map(|fault| fault.reason.clone())
    }

    pub fn note_fault(&mut self, now: Duration, reason: DiskFault, bytes: usize) {
        if self.fault.is_none() {
            let what = if matches!(reason, DiskFault::Unlistable(_)) { "a listing" } else { "a write" };
            tracing::error!(reason = reason.to_string(), "the disk refused {what}");
            self.faults += 1;
        }
        let bytes = bytes.max(self.fault.as_ref().map_or(0, |fault| fault.bytes));
        self.fault = Some(Fault {
            reason,
            noted_at: now,
            bytes,
            test_at: now + DISK_RETRY * self.faults.min(GREATEST_BACKOFF),
        });
    }

    pub fn note_recovery(&mut self) {
        self.fault = None;
    }

    /// A run that is recovering may need this disk, and must not give up on the strength of an old fault.
    pub fn note_enrolment(&mut self) {
        self.fault
            .iter_mut()
            .for_each(|fault| fault.test_at = fault.test_at.min(fault.noted_at + DISK_RETRY));
    }

    /// Space may just have been freed.
    pub fn test_soon(&mut self, now: Duration) {
        self.fault.iter_mut().for_each(|fault| fault.test_at = now);
    }

    pub fn test_due(&mut self, now: Duration) -> Option<Task> {
        let fault = self.fault.as_mut().filter(|fault| now >= fault.test_at)?;
        fault.test_at = now + DISK_RETRY;
        Some(Task::TrySpace { bytes: fault.bytes })
    }
}
