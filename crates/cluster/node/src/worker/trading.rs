//! Gives a worker that is behind the core of one that is ahead, where each has a core to itself.
//!
//! A core is slow for some tenths of a second at a time, as when its hyperthread is busy, and its worker then sets the pace of
//! all. That passes too soon for tiles to be moved. So a worker that has not had to wait for a while trades cores with a sibling
//! that is waiting. Each is tied to its new core only until it runs there. `journal/trading-cores.md` has the gain.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::os::clocks::machine_time;
use crate::transport::shared::Segment;

/// For how long a worker runs without waiting before it trades. It doubles whenever the core proves to be taken.
const SHORTEST_TURN: Duration = Duration::from_millis(15);
const LONGEST_TURN: Duration = Duration::from_secs(1);
/// A core that is idle takes a worker on sooner than this.
const LONGEST_HOP: Duration = Duration::from_millis(1);
/// What a worker's word says, unless it has the core on which the worker went to sleep.
const AWAKE: u32 = 0;
const CLAIMED: u32 = 1;
const FIRST_CORE: u32 = 2;

pub(super) struct Trading {
    segment: Arc<Segment>,
    slot: usize,
    /// The cores that it may use, or `None` if it does not trade.
    allowed: Option<CpuSet>,
    /// When it last waited or traded.
    since: Duration,
    turn: Duration,
}

impl Trading {
    pub(super) fn new(segment: Arc<Segment>, slot: usize, is_wanted: bool) -> Self {
        segment.thread(slot).store(Pid::as_raw(Some(gettid())) as u32, SeqCst);
        let allowed = sched_getaffinity(None).ok().filter(|_| is_wanted && !segment.layout.is_crowded);
        Self { segment, slot, allowed, since: machine_time(), turn: SHORTEST_TURN }
    }

    pub(super) fn offer_core_during(&mut self, sleep: impl FnOnce()) {
        let word = self.segment.core(self.slot);
        if self.allowed.is_some() {
            word.store(FIRST_CORE + sched_getcpu() as u32, SeqCst);
        }
        sleep();
        if word.swap(AWAKE, SeqCst) == CLAIMED {
            self.untie(None);
        }
        self.since = machine_time();
    }

    pub(super) fn trade_if_due(&mut self, now: Duration) {
        if self.allowed.is_none() || now < self.since + self.turn {
            return;
        }
        let workers = self.segment.layout.workers;
        let mut siblings = (0..workers).map(|turn| (turn + now.subsec_micros() as usize) % workers);
        if let Some((sibling, core)) = siblings.find_map(|slot| Some((slot, self.claim(slot)?))) {
            self.trade(sibling, core);
            self.since = machine_time();
            let turn = if self.since > now + LONGEST_HOP { self.turn * 2 } else { self.turn / 2 };
            self.turn = turn.clamp(SHORTEST_TURN, LONGEST_TURN);
        }
    }

    fn claim(&self, slot: usize) -> Option<usize> {
        let claimed = |word| (word >= FIRST_CORE && self.segment.bell(slot).is_idle()).then_some(CLAIMED);
        Some((self.segment.core(slot).fetch_update(SeqCst, SeqCst, claimed).ok()? - FIRST_CORE) as usize)
    }

    fn trade(&self, slot: usize, core: usize) {
        let sibling = Pid::from_raw(self.segment.thread(slot).load(SeqCst) as i32);
        // The operator may have tied either of them since the epoch began.
        let are_free = [None, sibling].into_iter().all(|it| sched_getaffinity(it).ok() == self.allowed);
        if !are_free || !tie(sibling, sched_getcpu()) {
            return;
        }
        if self.segment.core(slot).load(SeqCst) != CLAIMED {
            // It has woken meanwhile, perhaps too soon to untie itself.
            self.untie(sibling);
        } else if tie(None, core) {
            self.untie(None);
        }
    }

    fn untie(&self, thread: Option<Pid>) {
        if let Some(allowed) = &self.allowed {
            sched_setaffinity(thread, allowed).ok();
        }
    }
}

fn tie(thread: Option<Pid>, core: usize) -> bool {
    let mut cores = CpuSet::new();
    cores.set(core % CpuSet::MAX_CPU);
    sched_setaffinity(thread, &cores).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::shared::Layout;

    #[test]
    fn a_worker_that_waits_is_tied_to_another_core_only_until_it_wakes() {
        let cores = || sched_getaffinity(None).unwrap().count();
        for is_wanted in [true, false] {
            let layout = Layout { first_worker: 0, workers: 2, is_crowded: false };
            let (segment, all) = (Arc::new(Segment::create(layout).unwrap()), cores());
            let behind = || {
                Trading::new(segment.clone(), 1, true).trade_if_due(machine_time() + LONGEST_TURN);
                assert_eq!(cores(), all);
            };
            segment.bell(0).prepare_to_sleep();
            Trading::new(segment.clone(), 0, is_wanted).offer_core_during(|| {
                std::thread::scope(|scope| _ = scope.spawn(behind));
                assert_eq!(cores(), if is_wanted { 1 } else { all });
            });
            assert_eq!(cores(), all);
        }
    }
}
