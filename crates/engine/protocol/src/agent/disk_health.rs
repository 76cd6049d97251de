//! Whether the machine's disk takes writes.

use std::time::Duration;

use crate::task::Task;
use crate::timing::DISK_RETRY;

/// The first test after a fault waits at most this many times as long as after the disk's first.
const GREATEST_BACKOFF: u32 = 12;

#[derive(Default)]
pub struct DiskHealth {
    fault: Option<Fault>,
    faults: u32,
}

struct Fault {
    reason: String,
    /// The size of the write that failed.
    bytes: usize,
    test_at: Duration,
}

impl DiskHealth {
    pub fn fault(&self) -> Option<String> {
        self.fault.as_ref().map(|fault| fault.reason.clone())
    }

    pub fn note_fault(&mut self, now: Duration, reason: String, bytes: usize) {
        if self.fault.is_none() {
            tracing::error!(reason, "the disk refused a write");
            self.faults += 1;
        }
        let bytes = bytes.max(self.fault.as_ref().map_or(0, |fault| fault.bytes));
        self.fault =
            Some(Fault { reason, bytes, test_at: now + DISK_RETRY * self.faults.min(GREATEST_BACKOFF) });
    }

    pub fn note_recovery(&mut self) {
        self.fault = None;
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
