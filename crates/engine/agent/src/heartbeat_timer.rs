//! When an agent's next heartbeat is due.
//!
//! During an epoch the coordinator wants a sign of life far more often than it could take heartbeats from hundreds of
//! machines. Rounds of GVT give it that for nothing, so the extra heartbeats begin only when the polls stop.

use std::time::Duration;

use tidewarp_messages::AgentHeartbeat;
use tidewarp_messages::timing::HeartbeatInterval;

#[derive(Default)]
pub struct HeartbeatTimer {
    usual: Duration,
    hurried: Option<Duration>,
    interval: HeartbeatInterval,
}

impl HeartbeatTimer {
    pub fn due(&self) -> Duration {
        self.hurried.map_or(self.usual, |hurried| hurried.min(self.usual))
    }

    pub fn bring_forward(&mut self, now: Duration) {
        self.usual = now;
    }

    pub fn note_sent(&mut self, now: Duration, heartbeat: &AgentHeartbeat, interval: HeartbeatInterval) {
        self.interval = interval;
        (self.usual, self.hurried) =
            (now + interval.usual(), heartbeat.is_hurried().then_some(now + interval.hurried()));
    }

    /// A heartbeat that is already late still goes, so that the coordinator learns of the pause.
    pub fn note_poll(&mut self, now: Duration) {
        if let Some(hurried) = self.hurried.as_mut().filter(|hurried| now < **hurried) {
            *hurried = now + self.interval.hurried();
        }
    }
}
