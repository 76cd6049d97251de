//! A machine is starved only beside others that are not. Where all the cores are overloaded, to leave one out cures nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_checkpoint::Address;
use tidewarp_messages::timing::EXAMINATION_GAP;
use tidewarp_messages::{Message, Post};
use tidewarp_model::hash::mix;

use crate::outbox::Outbox;

/// A trial that has a core for less than this share of its time is starved.
pub const LEAST_SHARE: f32 = 0.1;
/// Another machine does better if its trial is not starved, and gets this many times as much.
pub const ADVANTAGE: f32 = 4.0;
const MACHINES_ASKED: usize = 3;

/// Trials on this machine and a few others, all at one time, since a load may come and go.
pub struct Comparison {
    pub ends_at: Duration,
    awaited: BTreeSet<Address>,
    own_share: Option<f32>,
    best_of_others: f32,
}

impl Comparison {
    pub fn begin(now: Duration, mut others: Vec<&Address>, outbox: &mut Outbox) -> Self {
        let first = mix(now.as_nanos() as u64) as usize % others.len().max(1);
        others.rotate_left(first);
        // Neighbours in the list may share a computer.
        let spaced = others.iter().step_by((others.len() / MACHINES_ASKED).max(1));
        let awaited = BTreeSet::from_iter(spaced.take(MACHINES_ASKED).copied().cloned());
        awaited.iter().for_each(|machine| outbox.send(machine, Message::TryWorker));
        Self { ends_at: now + EXAMINATION_GAP, awaited, own_share: None, best_of_others: 0.0 }
    }

    pub fn take_own(&mut self, share: f32) {
        self.own_share.get_or_insert(share);
    }

    pub fn take_other(&mut self, machine: &Address, share: f32) {
        if self.awaited.remove(machine) {
            self.best_of_others = self.best_of_others.max(share);
        }
    }

    pub fn shows_starvation(&self) -> bool {
        let is_outdone = |own| own < LEAST_SHARE && self.best_of_others >= LEAST_SHARE.max(ADVANTAGE * own);
        self.own_share.is_some_and(is_outdone)
    }
}
