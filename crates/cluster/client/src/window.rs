//! Keeps a client from filling its own link with downloads. A full link drops the packets of new connections, and sound agents
//! then seem silent.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use crate::headway::Headway;

const LEAST_ROOM: usize = 2;
/// A download that takes longer narrows the window, and a quicker one widens it.
const SLOW: Duration = Duration::from_secs(4);
/// Downloads that all stand still for so long are not using the link.
const STILL: Duration = Duration::from_secs(2);

pub(crate) struct Window(watch::Sender<State>);

struct State {
    under_way: usize,
    room: usize,
    /// Whether the last download that arrived was.
    is_slow: bool,
}

/// One download's, until it is dropped.
pub(crate) struct Place<'a> {
    window: &'a Window,
    downloads: &'a Headway,
    taken_at: Instant,
    has_arrived: bool,
}

impl Window {
    pub fn new() -> Self {
        Self(watch::Sender::new(State { under_way: 0, room: LEAST_ROOM, is_slow: false }))
    }

    /// How long a download may stand still for no other reason than the link. To ask for it again would only slow it.
    pub fn usual_pause(&self) -> Duration {
        if self.0.borrow().is_slow { SLOW } else { Duration::ZERO }
    }

    /// There is no queue, since its head could be a future that its caller has stopped polling.
    pub async fn enter<'a>(&'a self, downloads: &'a Headway) -> Place<'a> {
        let mut changes = self.0.subscribe();
        let take_place =
            |state: &mut State| (state.under_way < state.room).then(|| state.under_way += 1).is_some();
        while !self.0.send_if_modified(take_place) {
            changes.changed().await.ok();
        }
        Place { window: self, downloads, taken_at: Instant::now(), has_arrived: false }
    }
}

impl Place<'_> {
    pub fn note_arrival(mut self) {
        self.has_arrived = true;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let held = self.taken_at.elapsed();
        let was_idle = held >= STILL && self.downloads.latest_since(self.taken_at) == self.taken_at;
        self.window.0.send_modify(|State { under_way, room, is_slow }| {
            if self.has_arrived {
                *is_slow = held > SLOW;
            }
            if self.has_arrived && *is_slow {
                *room = LEAST_ROOM.max((*room).min(*under_way) / 2);
            } else if (self.has_arrived || was_idle) && *room < 2 * *under_way {
                *room += 1;
            }
            *under_way -= 1;
        });
    }
}
