//! The register: one linearizable value, which may be out of reach, answer late, or be formed afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewarp_agent::AgentInput;
use tidewarp_catalog::{Catalog, Entry, Guest, Item, Stamp};
use tidewarp_checkpoint::RunId;
use tidewarp_coordinator::{Record, Swapped};

use super::machine::{Life, MachineId};
use super::{Event, RUN, World};
use crate::Mark;

const UNKNOWN_RECORD: Bytes = Bytes::from_static(b"tidewarp record 77\nanything at all");
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Register {
    /// With all the runs that it has ever held, whether or not it still does.
    pub record: Option<Record>,
    items: Catalog,
    /// All that any record has said of them.
    pub guests: BTreeSet<Guest>,
    /// The runs whose submissions any record has shown as called off.
    pub called_off: BTreeSet<RunId>,
    pub writes: usize,
    /// The write that first had each stamp of a run. That is the true order, whatever the clocks say.
    decisions: BTreeMap<(RunId, Stamp), usize>,
    bytes: Option<Bytes>,
    pub down_until: Duration,
    pub flaky_until: Duration,
    pub unknown_until: Duration,
    pub full_until: Duration,
    pub has_forgotten: bool,
    pub written_at: Duration,
}

pub enum Operation {
    Read,
    Swap { expected: Option<Bytes>, new: Bytes },
}

pub struct Request {
    /// `None` if it has already been told that the request timed out.
    asker: Option<Life>,
    operation: Box<Operation>,
}

impl Register {
    pub fn entry(&self) -> Option<&Entry> {
        self.entry_of(RUN)
    }

    pub fn entry_of(&self, run: RunId) -> Option<&Entry> {
        self.record.as_ref()?.entry(run)
    }

    pub fn was_decided_since(&self, entry: &Entry, writes: usize) -> bool {
        self.first_had(entry.run(), entry.decided) > writes
    }

    pub fn was_changed_since(&self, entry: &Entry, writes: usize) -> bool {
        self.first_had(entry.run(), entry.changed) > writes
    }

    fn first_had(&self, run: RunId, stamp: Stamp) -> usize {
        self.decisions.get(&(run, stamp)).copied().unwrap_or(0)
    }

    pub fn troubled_until(&self) -> Duration {
        self.down_until.max(self.flaky_until).max(self.unknown_until).max(self.full_until)
    }

    pub fn forget(&mut self) {
        (self.record, self.bytes, self.has_forgotten) = (None, None, true);
    }
}

impl World<'_> {
    pub(super) fn reaches_register(&mut self, machine: MachineId) -> bool {
        let is_up = self.now >= self.register.down_until.max(self.machines[machine].cut_from_register_until);
        is_up && (self.now >= self.register.flaky_until || self.rng.one_in(2))
    }

    pub(super) fn register_latency(&mut self) -> Duration {
        self.rng.around(self.plan.cluster.latency)
    }

    pub(super) fn ask_register(&mut self, asker: Life, operation: Operation) {
        let operation = Box::new(operation);
        if self.reaches_register(asker.machine) {
            let delay = self.register_latency();
            return self.after(delay, Event::Register(Request { asker: Some(asker), operation }));
        }
        let (delay, error) = (self.rng.up_to(TIMEOUT), "timed out".into());
        if matches!(*operation, Operation::Read) {
            return self.tell(delay, asker, AgentInput::RegisterRead(Err(error)));
        }
        self.tell(delay, asker, AgentInput::RegisterSwapped(Err(error)));
        if self.rng.one_in(2) {
            let delay = self.rng.up_to(3 * TIMEOUT);
            self.after(delay, Event::Register(Request { asker: None, operation }));
        }
    }

    /// A coordinator may begin a record anew, if no disk in reach has what that has left to the disks.
    fn complete_record(&mut self, record: &mut Record) {
        let register = &mut self.register;
        if let Some(old) = register.record.take_if(|old| old.lineage() != record.lineage()) {
            assert!(old.floor > 0, "a record that held every run was begun anew");
            register.has_forgotten = true;
            self.mark(Mark::CatalogGatheredAnew);
        }
        let register = &mut self.register;
        if register.record.is_none() {
            register.items = Catalog::default();
        }
        for (_, item) in &record.recent {
            register.items.put(item.clone());
            if let Item::Guest(guest) = item {
                register.guests.insert(guest.clone());
            } else if let Item::CalledOff(run, _) = item {
                register.called_off.insert(*run);
            }
        }
        // A record that names a guest as present says that it has joined.
        register.guests.extend(record.guests.iter().map(|it| Catalog::default().guest(it).moved()));
        record.attach(&register.items);
        register.writes += 1;
        for entry in record.runs.entries() {
            for stamp in [entry.decided, entry.changed] {
                register.decisions.entry((entry.run(), stamp)).or_insert(register.writes);
            }
        }
        self.mark_times(Mark::RunsLeftToDisks, (record.floor > 0).into());
    }

    pub(super) fn serve(&mut self, Request { asker, operation }: Request) {
        let is_unknown = self.now < self.register.unknown_until;
        let held = if is_unknown { Some(UNKNOWN_RECORD) } else { self.register.bytes.clone() };
        let answer = match *operation {
            Operation::Read => AgentInput::RegisterRead(Ok(held)),
            Operation::Swap { .. } if self.now < self.register.full_until => {
                AgentInput::RegisterSwapped(Err("no space".into()))
            }
            Operation::Swap { expected, .. } if expected != held => {
                AgentInput::RegisterSwapped(Ok(Swapped::Conflict(held)))
            }
            Operation::Swap { new, .. } => {
                assert!(!is_unknown, "a record of an unknown version was overwritten");
                self.mark_times(Mark::SwapLandedLate, asker.is_none().into());
                let mut record = Record::decode(&new).expect("a record decodes");
                self.complete_record(&mut record);
                self.check_record(&record);
                self.mark_record(&record);
                self.register.written_at = self.now;
                (self.register.record, self.register.bytes) = (Some(record), Some(new));
                AgentInput::RegisterSwapped(Ok(Swapped::Done))
            }
        };
        if let Some(asker) = asker {
            let delay = self.register_latency();
            self.tell(delay, asker, answer);
        }
    }
}
