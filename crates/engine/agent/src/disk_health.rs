//! Whether the machine's disk takes writes, and gives back what it was given. [`crate::Writes`] times its tests.

use std::time::Duration;

use tidewarp_checkpoint::{FileId, Flaws};
use tidewarp_messages::DiskFault;
use tidewarp_messages::timing::{DISK_RETRY, SCRUB_PASS};

use crate::holdings::Holdings;
use crate::task::Task;

/// The first test after a fault waits at most this many times as long as after the disk's first.
const GREATEST_BACKOFF: u32 = 12;
const SAMPLES: usize = 3;

pub struct DiskHealth {
    fault: Option<Fault>,
    faults: u32,
    test_at: Duration,
    /// No suspicion brings a test sooner than this.
    rests_until: Duration,
    is_being_tested: bool,
    is_suspect: bool,
    tests: usize,
}

struct Fault {
    reason: DiskFault,
    noted_at: Duration,
    /// The size of the write that failed.
    bytes: usize,
    /// A test that began before the fault does not show that it is over.
    has_had_test: bool,
}

impl DiskHealth {
    pub fn new(now: Duration) -> Self {
        Self {
            fault: None,
            faults: 0,
            test_at: now + SCRUB_PASS,
            rests_until: now,
            is_being_tested: false,
            is_suspect: false,
            tests: 0,
        }
    }

    pub fn fault(&self) -> Option<DiskFault> {
        self.fault.as_ref().map(|fault| fault.reason.clone())
    }

    pub fn voids_copies(&self) -> bool {
        self.fault.as_ref().is_some_and(|fault| fault.reason.voids_copies())
    }

    pub fn note_fault(&mut self, now: Duration, reason: DiskFault, bytes: usize) {
        if self.fault.is_none() {
            let what = match reason {
                DiskFault::Unlistable(_) => "a listing",
                DiskFault::Unreadable(_) => "a read",
                DiskFault::Refused(_) | DiskFault::Hung => "a write",
            };
            tracing::error!(reason = reason.to_string(), "the disk refused {what}");
            self.faults += 1;
        }
        let bytes = bytes.max(self.fault.as_ref().map_or(0, |fault| fault.bytes));
        self.fault = Some(Fault { reason, noted_at: now, bytes, has_had_test: false });
        self.test_at = now + DISK_RETRY * self.faults.min(GREATEST_BACKOFF);
    }

    pub fn note_reading(&mut self, flaws: &Flaws) {
        if !flaws.bad.is_empty() || !flaws.in_doubt.is_empty() {
            self.suspect();
        }
    }

    /// A read has failed, or is taking long.
    pub fn suspect(&mut self) {
        if self.fault.is_none() {
            (self.test_at, self.is_suspect) = (self.rests_until, true);
        }
    }

    /// A run that is recovering may need this disk, and must not give up on the strength of an old fault.
    pub fn note_enrolment(&mut self) {
        if let Some(fault) = &self.fault {
            self.test_at = self.test_at.min(fault.noted_at + DISK_RETRY);
        }
    }

    /// Space may just have been freed.
    pub fn test_soon(&mut self, now: Duration) {
        if self.fault.is_some() {
            self.test_at = now;
        }
    }

    pub fn test_due(&mut self, now: Duration, is_wanted: bool, holdings: &Holdings) -> Option<Task> {
        if self.is_being_tested || (now < self.test_at && !(is_wanted && self.fault.is_none())) {
            return None;
        }
        (self.is_being_tested, self.rests_until) = (true, now + DISK_RETRY);
        self.test_at = now + if self.fault.is_some() { DISK_RETRY } else { SCRUB_PASS };
        self.fault.iter_mut().for_each(|fault| fault.has_had_test = true);
        self.tests += 1;
        let is_in_doubt = std::mem::take(&mut self.is_suspect) || self.fault.is_some();
        let samples = if is_in_doubt { samples(holdings, self.tests) } else { Vec::new() };
        Some(Task::TestDisk { bytes: self.fault.as_ref().map(|fault| fault.bytes), samples })
    }

    pub fn take_test(&mut self, now: Duration, result: Result<(), DiskFault>) {
        self.is_being_tested = false;
        match (result, &mut self.fault) {
            (Ok(()), fault) => _ = fault.take_if(|fault| fault.has_had_test),
            (Err(reason), None) => self.note_fault(now, reason, 0),
            (Err(reason), Some(fault)) if reason.voids_copies() || fault.reason.voids_copies() => {
                fault.reason = reason
            }
            (Err(_), Some(_)) => {}
        }
    }
}

/// Files that lie far apart, and others in each test.
fn samples(holdings: &Holdings, test: usize) -> Vec<FileId> {
    let files = holdings.expected_files().concat();
    let step = files.len().div_ceil(SAMPLES).max(1);
    files.into_iter().skip(test % step).step_by(step).collect()
}
