//! One word by which others signal an endpoint, and on which it sleeps.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use rustix::thread::futex::{self, Flags, Timespec};

const ASLEEP: u32 = 1;

#[derive(Clone, Copy)]
pub(crate) enum Signal {
    /// There is something in its inbox.
    Frames = 2,
    /// The agent has a poll for it, or for the relay the ports.
    Orders = 4,
    /// The epoch is over.
    Stop = 8,
}

#[derive(Clone, Copy)]
pub(crate) struct Signals(u32);

impl Signals {
    pub(crate) fn has(self, signal: Signal) -> bool {
        self.0 & signal as u32 != 0
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Bell<'a>(pub(super) &'a AtomicU32);

impl Bell<'_> {
    /// Says whether the caller must wake the endpoint.
    pub(super) fn raise(self, signal: Signal) -> bool {
        self.0.fetch_or(signal as u32, SeqCst) == ASLEEP
    }

    pub(super) fn wake(self) {
        futex::wake(self.0, Flags::empty(), 1).ok();
    }

    /// Asleep, with nothing to wake for.
    pub(crate) fn is_idle(self) -> bool {
        self.0.load(SeqCst) == ASLEEP
    }

    /// The rest are for the endpoint itself. This also marks it awake.
    pub(crate) fn take(self) -> Signals {
        Signals(if self.is_raised() { self.0.swap(0, SeqCst) } else { 0 })
    }

    pub(crate) fn is_raised(self) -> bool {
        self.0.load(Relaxed) != 0
    }

    /// Fails if a signal has come since they were last taken. After this, the next signal wakes the endpoint.
    pub(crate) fn prepare_to_sleep(self) -> bool {
        self.0.compare_exchange(0, ASLEEP, SeqCst, SeqCst).is_ok()
    }

    /// It may return early.
    pub(crate) fn sleep(self, timeout: Option<Duration>) {
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        futex::wait(self.0, Flags::empty(), ASLEEP, timeout.as_ref()).ok();
    }
}
