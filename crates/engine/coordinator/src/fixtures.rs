//! Records, heartbeats and an outbox for the tests.

use std::time::Duration;

use tidewarp_catalog::{Entry, Item, Replica, Report};
use tidewarp_checkpoint::{Address, Manifest};
use tidewarp_fixtures::{config, epoch, heartbeat};
use tidewarp_messages::{AgentHeartbeat, HeldManifest, HoldingsUpdate, Message, Post, RunHoldings};

use crate::context::JobContext;
use crate::queue::Queue;
use crate::roster::Roster;
use crate::telemetry::Telemetry;
use crate::{Census, Coordinator, Effect, Effects, Record};

pub fn in_office(record: Record) -> Coordinator {
    Coordinator::new(
        Duration::ZERO,
        &config(),
        record,
        &Replica::default(),
        None,
        &mut Recorder::new("a".into()),
    )
}

/// One that has been in use, at revision 9 and time 20.
pub fn record_with(entries: &[Entry]) -> Record {
    let recent = entries.iter().map(|entry| (1, entry.clone().into())).collect();
    let working = entries.iter().filter(|it| it.is_at_work()).map(|it| (it.run(), it.clone())).collect();
    Record {
        census: Census::Complete,
        epoch: epoch(2),
        revision: 9,
        clock: 20,
        recent,
        working,
        ..Record::default()
    }
}

pub fn with_context(test: impl FnOnce(&mut JobContext)) {
    test(&mut JobContext {
        now: Duration::ZERO,
        is_review_due: false,
        machines_polled: 0,
        may_claim: true,
        has_had_turn: false,
        budget_bytes: 0,
        record: &Record::default(),
        recorded: &Record::default(),
        roster: &Roster::new(Duration::ZERO, &config(), None),
        queue: &Queue::default(),
        telemetry: &mut Telemetry::default(),
        outbox: &mut Recorder::new("a".into()),
        shunned: Default::default(),
        outlook: Default::default(),
        events: Vec::new(),
    })
}

pub fn holdings(manifests: &[Manifest]) -> HoldingsUpdate {
    let held = |it: &Manifest| HeldManifest {
        summary: it.summary(),
        copysets: 0,
        layout: 0,
        own_copysets: [].into(),
        groups: Vec::new(),
        owed: Vec::new(),
    };
    let runs = manifests
        .iter()
        .map(|it| (it.run(), RunHoldings { manifests: vec![held(it)], ..Default::default() }));
    HoldingsUpdate { since: 0, version: 1, is_partial: false, runs: runs.collect(), writing: Vec::new() }
}

impl Coordinator {
    /// A machine offers these entries, comes level, and tells what it holds.
    pub fn hear_disk(&mut self, machine: &str, entries: &[Entry], holdings: HoldingsUpdate) {
        let (offer, mut copy) =
            (Vec::from_iter(entries.iter().cloned().map(Item::from)), self.replication.copy.clone());
        offer.iter().for_each(|item| _ = copy.merge(item));
        let catalog = Report { digest: copy.digest(), offer, ..Report::default() };
        let first = AgentHeartbeat { catalog, ..heartbeat() };
        self.hear_agent(Duration::ZERO, &machine.into(), first, holdings.clone());
        if self.replication.copy.digest() == copy.digest() {
            return;
        }
        // After the census, what is offered must be recorded before the machine can be level.
        self.take_recorded(&self.record.clone(), &mut Recorder::new("a".into()));
        let catalog = Report { digest: self.replication.copy.digest(), ..Report::default() };
        self.hear_agent(Duration::ZERO, &machine.into(), AgentHeartbeat { catalog, ..heartbeat() }, holdings);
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
