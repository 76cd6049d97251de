//! The connections that have shown the token, and what each is doing. One is cut when its place or its room is needed.

use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use super::{OnDrop, guarded};

/// The buffers of HTTP and TLS.
const BYTES_FOR_A_CONNECTION: u64 = 128 << 10;
/// However small the budget is.
const FEWEST_PLACES: u64 = 256;
/// Longer than clients keep a connection for their next request.
pub(super) const LONGEST_IDLENESS: Duration = Duration::from_secs(120);
/// A reader that has taken nothing for this long has stalled.
pub(super) const STALL: Duration = Duration::from_secs(1);
const LONGEST_HOLD_ON_ALL_THE_ROOM: Duration = Duration::from_secs(20);

pub(in crate::http) struct Connections {
    places: usize,
    open: Mutex<Vec<(Access, Weak<Connection>)>>,
}

/// What the token that a connection showed first lets it do.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::http) enum Access {
    Full,
    Reading,
}

impl Connections {
    /// They get a quarter of the files that the process may open. Disks, links and workers must never lack one.
    pub(super) fn new(budget_bytes: u64, most_files: u64) -> Self {
        let places = (budget_bytes / BYTES_FOR_A_CONNECTION).max(FEWEST_PLACES).min(most_files / 4);
        Self { places: places as usize, open: Mutex::default() }
    }

    /// A newcomer always gets a place, so that no client can keep the others out. It may be that of the connection which has
    /// been idle longest or, if none is, of the one which has been silent longest among those of the token with more places.
    pub(in crate::http) fn enter(&self, newcomer: &Arc<Connection>, access: Access) {
        let mut open = self.open.lock().expect("nothing panics while holding the lock");
        open.retain(|(_, connection)| connection.strong_count() > 0);
        if open.len() >= self.places {
            let placed = open.iter().filter_map(|(access, it)| Some((*access, it.upgrade()?)));
            let placed: Vec<_> = placed.filter(|(_, it)| !it.is_cut()).collect();
            let readers = placed.iter().filter(|(access, _)| *access == Access::Reading).count();
            let majority = if 2 * readers >= placed.len() { Access::Reading } else { Access::Full };
            let claim = |(access, connection): &&(Access, Arc<Connection>)| {
                let activity = connection.activity();
                (!activity.is_idle(), *access != majority, activity.moved_at)
            };
            if placed.len() >= self.places
                && let Some((_, weakest)) = placed.iter().min_by_key(claim)
            {
                weakest.cut();
            }
        }
        open.push((access, Arc::downgrade(newcomer)));
    }

    /// Cuts the readers that have stalled, and with `is_urgent` the one that needs longest to finish. So the quickest always
    /// gets to the end, where readers that all need longer than a jam lasts could cut each other for ever. Says whether any
    /// connection holds an answer.
    pub(super) fn win_back_room(&self, is_urgent: bool) -> bool {
        let open = self.open.lock().expect("nothing panics while holding the lock");
        let mut holders: Vec<_> =
            open.iter().filter_map(|(_, it)| it.upgrade()).filter(|it| it.activity().unsent > 0).collect();
        holders.iter().filter(|it| it.activity().moved_at.elapsed() > STALL).for_each(|it| it.cut());
        if is_urgent {
            holders.sort_by_cached_key(|it| it.activity().time_to_finish());
            match &holders[..] {
                [_, .., slowest] => slowest.cut(),
                [only] if only.activity().changed_at.elapsed() > LONGEST_HOLD_ON_ALL_THE_ROOM => only.cut(),
                _ => {}
            }
        }
        !holders.is_empty()
    }
}

pub(in crate::http) struct Connection {
    activity: Mutex<Activity>,
    is_cut: watch::Sender<bool>,
    /// Wakes its waiters whenever the socket has been given all that HTTP and TLS had buffered.
    pub(in crate::http) flushed: Notify,
}

struct Activity {
    /// Those that have not been answered to the end.
    requests: usize,
    /// Messages that it has been given to send, and has not yet written.
    unsent: usize,
    unsent_bytes: usize,
    /// When any of these last changed.
    changed_at: Instant,
    /// Since then.
    written_bytes: usize,
    /// The same, or when the socket last took something.
    moved_at: Instant,
}

impl Activity {
    fn is_idle(&self) -> bool {
        self.requests + self.unsent == 0
    }

    /// In microseconds, at its pace so far.
    fn time_to_finish(&self) -> u128 {
        let left = self.unsent_bytes.saturating_sub(self.written_bytes);
        self.changed_at.elapsed().as_micros() * left as u128 / self.written_bytes.max(1) as u128
    }
}

impl Connection {
    pub(in crate::http) fn new() -> Arc<Self> {
        let now = Instant::now();
        let activity = Activity {
            requests: 0,
            unsent: 0,
            unsent_bytes: 0,
            changed_at: now,
            written_bytes: 0,
            moved_at: now,
        };
        Arc::new(Self {
            activity: activity.into(),
            is_cut: watch::Sender::new(false),
            flushed: Notify::new(),
        })
    }

    /// The connection is at work until the result is dropped.
    pub(in crate::http) fn begin_request(self: &Arc<Self>) -> impl Send + Sync + use<> {
        self.change(|activity| activity.requests += 1);
        let connection = self.clone();
        OnDrop(move || connection.change(|activity| activity.requests -= 1))
    }

    pub(in crate::http) fn track(self: &Arc<Self>, message: Bytes) -> Bytes {
        let unsent = self.begin_message(message.len());
        guarded(message, unsent)
    }

    /// The message is unsent until the result is dropped.
    pub(in crate::http) fn begin_message(self: &Arc<Self>, bytes: usize) -> impl Send + use<> {
        let connection = self.clone();
        self.change(|it| (it.unsent, it.unsent_bytes) = (it.unsent + 1, it.unsent_bytes + bytes));
        let sent =
            move |it: &mut Activity| (it.unsent, it.unsent_bytes) = (it.unsent - 1, it.unsent_bytes - bytes);
        OnDrop(move || connection.change(sent))
    }

    pub(in crate::http) fn note_written(&self, bytes: usize) {
        let mut activity = self.activity();
        (activity.moved_at, activity.written_bytes) = (Instant::now(), activity.written_bytes + bytes);
    }

    pub(in crate::http) fn is_cut(&self) -> bool {
        *self.is_cut.borrow()
    }

    /// Returns when the connection is to be closed at once.
    pub(in crate::http) async fn until_cut(&self) {
        let idleness = async {
            loop {
                sleep(LONGEST_IDLENESS / 4).await;
                let activity = self.activity();
                if activity.is_idle() && activity.changed_at.elapsed() >= LONGEST_IDLENESS {
                    return self.cut();
                }
            }
        };
        let mut is_cut = self.is_cut.subscribe();
        tokio::select! {
            _ = is_cut.wait_for(|&is_cut| is_cut) => {}
            () = idleness => {}
        }
    }

    fn cut(&self) {
        self.is_cut.send_replace(true);
    }

    fn change(&self, change: impl FnOnce(&mut Activity)) {
        let (mut activity, now) = (self.activity(), Instant::now());
        change(&mut activity);
        (activity.changed_at, activity.moved_at, activity.written_bytes) = (now, now, 0);
    }

    fn activity(&self) -> MutexGuard<'_, Activity> {
        self.activity.lock().expect("nothing panics while holding the lock")
    }
}
