//! Keeps the catalog's account of the cluster's machines, each of which it has as a [`Guest`] whether or not it is listed.
//!
//! Any of them may come to hold the only trace of a command, and any host may be left out of the next list. So each disk names them
//! all, and a new record awaits those that any disk in its reach names.

use tidewarp_catalog::{Catalog, Guest, Item};
use tidewarp_checkpoint::Address;
use tidewarp_messages::{AgentHeartbeat, HoldingsUpdate, Refusal};

use crate::awaited::awaited;
use crate::{Census, Coordinator};

impl Coordinator {
    /// A local run's hosts are left out, since their ports differ at each launch.
    pub(super) fn enter_guests(&mut self) {
        let hosts = self.roster.hosts().iter().filter(|_| self.record.cluster.is_some());
        let is_staying = |it: &&Address| self.roster.heartbeat(it).is_some_and(|it| !it.is_draining());
        let staying = hosts.chain(&self.record.guests).filter(is_staying);
        let new = Vec::from_iter(staying.map(|it| self.record.runs.guest(it)).filter(|it| !it.belongs()));
        for guest in new {
            // Its disk may have runs that no other has, so no list passes for complete between its entry and its hearing.
            // A host, or a machine that the catalog has known, was awaited until it was written off.
            let machine = &guest.address;
            if self.strangers.remove(machine)
                && self.is_unknown(machine)
                && !self.roster.hosts().contains(machine)
                && !self.roster.unheard(std::slice::from_ref(machine), &self.record).is_empty()
            {
                self.record
                    .await_machines(awaited(&self.record, &self.roster).into_iter().chain([machine.clone()]));
            }
            self.record.push(Item::Guest(guest.moved()));
        }
    }

    /// For a heartbeat that the roster has yet to take.
    pub(super) fn note_if_stranger(
        &mut self,
        from: &Address,
        heartbeat: &AgentHeartbeat,
        holdings: &HoldingsUpdate,
    ) {
        if !self.roster.is_alive_as(from, heartbeat.incarnation) {
            let is_blank =
                holdings.runs.is_empty() && heartbeat.catalog.digest == Catalog::default().digest();
            if is_blank || self.record.has_merged(heartbeat.catalog.position) {
                self.strangers.remove(from);
            } else {
                self.strangers.insert(from.clone());
            }
        }
    }

    /// Hosts that are given an id may have none of that cluster's disks. So until the catalog has an item of this name, a new
    /// record awaits it like a machine.
    pub(super) fn first_hosts(&self) -> Option<Address> {
        self.record.cluster.map(|id| format!("first-hosts:{id}").into())
    }

    pub(super) fn is_unknown(&self, machine: &Address) -> bool {
        self.record.runs.guest(machine) == Catalog::default().guest(machine)
    }

    /// It does nothing unless every name is that of a machine which is down. It is repeated until the disks have it.
    pub(super) fn retire(&mut self, machines: &[Address]) -> Result<(), Refusal> {
        for machine in machines {
            if self.roster.heartbeat(machine).is_some() {
                return Err(Refusal::BadInput(format!("{machine} is up; drain it, or switch it off first")));
            }
            let is_named =
                self.roster.known().any(|it| it == machine) || self.first_hosts().as_ref() == Some(machine);
            if !is_named && self.is_unknown(machine) {
                return Err(Refusal::BadInput(format!("the cluster has had no machine {machine}")));
            }
        }
        machines.iter().for_each(|machine| self.write_off(machine));
        if machines.iter().all(|machine| self.is_departure_saved(machine)) {
            Ok(())
        } else {
            Err(Refusal::NotYet("too few of the listed hosts have saved that those machines are gone".into()))
        }
    }

    /// For a machine that is drained or declared dead.
    pub(super) fn write_off(&mut self, machine: &Address) {
        let guest = self.record.runs.guest(machine);
        if guest.belongs() {
            self.record.push(Item::Guest(guest.moved()));
        } else if self.first_hosts().as_ref() == Some(machine) && self.is_unknown(machine) {
            self.record.push(Item::Guest(guest.moved().moved()));
        }
        self.set_awaited(machine, false);
    }

    /// Whether no new record will await a machine that has been written off.
    pub(super) fn is_departure_saved(&self, machine: &Address) -> bool {
        let key = Item::Guest(self.record.runs.guest(machine)).run();
        let change = self.record.recent.iter().find(|(_, item)| item.run() == key);
        let revision = change.map_or(self.record.floor, |&(revision, _)| revision);
        let has_written = |it: &AgentHeartbeat| it.catalog.has_written(key, self.record.lineage(), revision);
        self.record.runs.get(key).is_none()
            || (revision <= self.replication.recorded && self.lack_among_hosts(has_written, false).is_none())
    }

    /// For a disk that knows more of a guest than the record does.
    pub(super) fn take_found_guest(&mut self, found: Guest) {
        if found > self.record.runs.guest(&found.address) {
            if !self.roster.hosts().contains(&found.address)
                && self.first_hosts().as_ref() != Some(&found.address)
            {
                self.set_awaited(&found.address, found.belongs());
            }
            self.record.take_from_disks(Item::Guest(found));
        }
    }

    fn set_awaited(&mut self, machine: &Address, is_awaited: bool) {
        let mut unheard = match &self.record.census {
            Census::NotTaken => return,
            Census::Incomplete { unheard } => unheard.clone(),
            Census::Complete => Vec::new(),
        };
        if unheard.contains(machine) != is_awaited {
            unheard.retain(|it| it != machine);
            unheard.extend(is_awaited.then(|| machine.clone()));
            self.record.change().census = Census::Incomplete { unheard };
            self.is_review_due = true;
        }
    }
}
