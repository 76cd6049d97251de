//! The longest that something has lately been late, and then come after all. Timeouts follow it.

use std::time::Duration;

use tidewarp_messages::timing::{LONGEST_HARMLESS_LATENESS, SILENCE_MEMORY};

/// It keeps two spans of time, so that forgetting the worst case does not forget the next worst with it.
#[derive(Clone, Copy, Default)]
pub struct Lateness {
    span: u128,
    worst_now: Duration,
    worst_before: Duration,
}

impl Lateness {
    /// A much longer wait was a real fault, and says nothing of the network or the machine.
    pub fn note(&mut self, now: Duration, late_by: Duration) {
        let span = now.as_millis() / SILENCE_MEMORY.as_millis();
        if span != std::mem::replace(&mut self.span, span) {
            self.worst_before = std::mem::take(&mut self.worst_now);
        }
        if late_by < LONGEST_HARMLESS_LATENESS {
            self.worst_now = self.worst_now.max(late_by);
        }
    }

    pub fn worst(&self) -> Duration {
        self.worst_now.max(self.worst_before)
    }
}
