//! A worker's turn on the machine's cores, which it agrees with its siblings through shared memory.
//!
//! One that gives way says so, and then looks at the others again before it sleeps. One that advances or goes to sleep says
//! so, and then looks for any that need no longer give way. So one of the two always sees the other.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use tidewarp_balance::HostSample;
use tidewarp_model::Time;
use tidewarp_worker::{is_contended, last_turn};

use crate::transport::shared::{Segment, Signal};

const MILLICORES: f64 = 1000.0;

pub(super) struct Turns {
    segment: Arc<Segment>,
    slot: usize,
    /// `None` while there is no reason to take turns.
    cores: Option<usize>,
    positions: Vec<Time>,
}

impl Turns {
    pub(super) fn new(segment: Arc<Segment>, slot: usize) -> Self {
        Self { segment, slot, cores: None, positions: Vec::new() }
    }

    pub(super) fn note_sample(&mut self, sample: &HostSample) {
        let (segment, cores) = (&self.segment, sample.cores as usize);
        segment
            .millicores_used(self.slot)
            .store((MILLICORES * sample.cpu_ns as f64 / sample.wall_ns as f64) as u32, Relaxed);
        let used: f64 =
            self.siblings().map(|slot| f64::from(segment.millicores_used(slot).load(Relaxed))).sum();
        let are_few = (1..segment.layout.workers).contains(&cores);
        self.cores = (are_few && tidewarp_messages::trial::get('G') == 0 && !is_contended(sample, used / MILLICORES)).then_some(cores);
    }

    /// Tells the others where this worker is, and says whether it may run.
    pub(super) fn take(&mut self, position: Time) -> bool {
        if !self.segment.layout.is_crowded {
            return true;
        }
        self.segment.position(self.slot).store(position, SeqCst);
        self.segment.gives_way(self.slot).store(1, SeqCst);
        let may_run = position <= self.pass_on();
        self.segment.gives_way(self.slot).store((!may_run).into(), SeqCst);
        may_run
    }

    /// For a worker that has nothing to do, once it has prepared to sleep.
    pub(super) fn give_up(&mut self, position: Time) {
        if self.segment.layout.is_crowded {
            self.segment.position(self.slot).store(position, SeqCst);
            self.segment.gives_way(self.slot).store(0, SeqCst);
            self.pass_on();
        }
    }

    /// Wakes the siblings whose turn has come, and gives the last position that has one.
    fn pass_on(&mut self) -> Time {
        let (siblings, segment) = (self.siblings(), &self.segment);
        let gives_way = |slot: usize| segment.gives_way(slot).load(SeqCst) != 0;
        let ready = siblings.clone().filter(|&slot| gives_way(slot) || !segment.bell(slot).is_idle());
        self.positions.clear();
        self.positions.extend(ready.map(|slot| segment.position(slot).load(SeqCst)));
        let last = self.cores.map_or(Time::MAX, |cores| last_turn(&mut self.positions, cores));
        for slot in siblings.filter(|&slot| slot != self.slot && gives_way(slot)) {
            if segment.position(slot).load(SeqCst) <= last {
                segment.signal(slot, Signal::Frames);
            }
        }
        last
    }

    fn siblings(&self) -> std::ops::Range<usize> {
        0..self.segment.layout.workers
    }
}
