//! Entries and an outbox for the tests.

use tidewarp_checkpoint::{Address, Manifest};
use tidewarp_messages::{Message, Post};

use crate::{Effect, Effects, Entry, Standing, Turn};

pub fn entry(manifest: &Manifest, standing: Standing) -> Entry {
    let &Manifest { id, gvt, decided_in, .. } = manifest;
    let (history, outcome) = (manifest.history(), manifest.outcome.clone());
    Entry {
        history,
        outcome,
        decided_in,
        standing,
        manifest: id,
        gvt,
        settled: id,
        demand: manifest.summary().demand,
        turn: Turn::Queued,
        cancels: manifest.cancels.clone(),
    }
}

pub struct Recorder {
    address: Address,
    pub sent: Vec<(Address, Message)>,
}

impl Recorder {
    pub fn new(address: Address) -> Self {
        Self { address, sent: Vec::new() }
    }
}

impl Post for Recorder {
    fn address(&self) -> &Address {
        &self.address
    }

    fn send(&mut self, to: &Address, message: Message) {
        self.sent.push((to.clone(), message));
    }
}

impl Effects for Recorder {
    fn push(&mut self, _: Effect) {}
}
