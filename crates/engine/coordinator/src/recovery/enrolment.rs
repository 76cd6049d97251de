//! Chooses the machines of an epoch: those that have taken an inventory in time, and can all reach each other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_checkpoint::{Address, EpochId, HistoryId};
use tidewarp_messages::{Inventory, Message, nearest, neighbours, timing};

use super::findings::Machine;
use super::probe_number;
use crate::context::{JobContext, JobEvent};
use crate::placement::{self, Cuts, Invitation, Needs, Role};

pub struct Enrolment {
    epoch: EpochId,
    probe_timeout: Duration,
    began: Duration,
    /// When the machines that the run had, if they are enough, had all taken their inventories.
    crew_ready_at: Option<Duration>,
    /// In the roster's order.
    candidates: Vec<Candidate>,
    /// Those that it has not waited for. The next enrolment would not either, so they cannot stand in.
    too_late: BTreeSet<Address>,
}

struct Candidate {
    address: Address,
    incarnation: u64,
    cores: u32,
    memory_bytes: u64,
    inventory: Option<Inventory>,
    /// When it was last known to be getting on with that.
    headway_at: Duration,
    unreachable: Option<BTreeSet<Address>>,
}

impl Enrolment {
    pub fn begin(
        epoch: EpochId,
        history: HistoryId,
        invitation: Option<&Invitation>,
        context: &mut JobContext,
    ) -> Self {
        context.outlook.note_enrolment(context.now);
        let mut candidates = Vec::new();
        let mut invited = context.roster.alive();
        invited.retain(|(machine, _)| invitation.is_none_or(|it| it.machines.contains(*machine)));
        for (address, heartbeat) in invited {
            context.outbox.send(address, Message::Enrol { epoch, history });
            let (address, cores, incarnation) = (address.clone(), heartbeat.cores, heartbeat.incarnation);
            candidates.push(Candidate {
                address,
                cores,
                memory_bytes: heartbeat.memory_bytes,
                incarnation,
                inventory: None,
                headway_at: context.now,
                unreachable: None,
            });
        }
        let enrolment = Self {
            epoch,
            probe_timeout: context.roster.detector.timeout(),
            began: context.now,
            crew_ready_at: None,
            candidates,
            too_late: BTreeSet::new(),
        };
        enrolment.probe(context);
        enrolment
    }

    /// Asks those that have not yet said so whether they can reach the rest.
    fn probe(&self, context: &mut JobContext) {
        let (probe, timeout) = (probe_number(self.epoch, 0), self.probe_timeout);
        let machines: Vec<_> = self.candidates.iter().map(|candidate| candidate.address.clone()).collect();
        let doublings = context.roster.detector.unexplained_failures();
        let are_proven = context.proven_links();
        for (position, candidate) in
            self.candidates.iter().enumerate().filter(|(_, it)| it.unreachable.is_none())
        {
            let machines = match are_proven(&candidate.address) {
                true => nearest(&machines, position),
                false => neighbours(&machines, position, doublings),
            };
            context.outbox.send(&candidate.address, Message::Probe { probe, timeout, machines });
        }
    }

    pub fn take_inventory(&mut self, from: &Address, inventory: Inventory) {
        if let Some(candidate) = self.candidate(from) {
            candidate.inventory = Some(inventory);
        }
    }

    pub fn note_headway(&mut self, now: Duration, from: &Address) {
        self.candidate(from).into_iter().for_each(|candidate| candidate.headway_at = now);
    }

    pub fn take_probe(&mut self, from: &Address, probe: u64, unreachable: &[Address]) {
        if probe == probe_number(self.epoch, 0)
            && let Some(candidate) = self.candidate(from)
        {
            candidate.unreachable = Some(unreachable.iter().cloned().collect());
        }
    }

    /// A healthy machine that cannot be a member of this epoch, if a sick one is being waited for because there are too few others.
    pub fn stand_in(&self, needs: Needs, context: &JobContext) -> Option<Address> {
        let roster = context.roster;
        let is_needed = |it: &Candidate| {
            roster.ailment_of(&it.address).is_some()
                && !roster.has_disk_fault(&it.address)
                && self.roles(needs, context)[&it.address] != Role::Lends
        };
        if !context.is_review_due || !self.candidates.iter().any(|it| !it.has_answered() && is_needed(it)) {
            return None;
        }
        // A disk that has refused a write may have room again by now. Heartbeats tell of a new fault a little late.
        let is_late = context.now > self.began + self.probe_timeout;
        let is_out_of_date =
            |it: &Candidate| is_late && it.inventory.as_ref().is_some_and(|it| it.disk_fault.is_some());
        let is_candidate =
            |machine| self.candidates.iter().any(|it| it.address == machine && !is_out_of_date(it));
        let mut fit = roster
            .alive()
            .into_iter()
            .filter(|&(machine, it)| it.is_fit() && !self.too_late.contains(machine));
        fit.find(|&(machine, _)| !is_candidate(machine.clone())).map(|(machine, _)| machine.clone())
    }

    /// Leaves out machines that do not answer, and gives the rest once they all have.
    pub fn advance(&mut self, needs: Needs, context: &mut JobContext) -> Option<Vec<Machine>> {
        let (roster, waited) = (context.roster, context.now - self.began);
        if !context.is_review_due && !self.candidates.iter().all(Candidate::has_answered) {
            return None;
        }
        let before = self.candidates.len();
        let roles = self.roles(needs, context);
        let is_crew = |it: &Address| context.outlook.crew.contains(it) && roles[it] == Role::Works;
        let crew = || self.candidates.iter().filter(|it| is_crew(&it.address));
        let is_crew_ready = !needs.their_pieces
            && crew().count() >= needs.least_members
            && crew().all(|it| it.inventory.is_some());
        self.crew_ready_at = is_crew_ready.then(|| self.crew_ready_at.unwrap_or(context.now));
        let are_others_late =
            self.crew_ready_at.is_some_and(|then| context.now >= then + timing::SICK_INVENTORY);
        self.candidates.retain(|candidate| {
            let Candidate { address, incarnation, unreachable, .. } = candidate;
            let has_joined = unreachable.is_some() && roster.is_in(address, self.epoch);
            let has_disk_fault = roster.has_disk_fault(address)
                || candidate.inventory.as_ref().is_some_and(|it| it.disk_fault.is_some());
            let is_sick =
                has_disk_fault || (roles[address] == Role::Lends && context.ailment_of(address).is_some());
            let allowance = match (is_sick, has_joined) {
                _ if are_others_late && candidate.inventory.is_none() && roles[address] != Role::Keeps => {
                    Duration::ZERO
                }
                (true, _) if !needs.their_pieces => timing::SICK_INVENTORY,
                // A disk that is busy with its inventory may seem to hang.
                (_, true) if !has_disk_fault || candidate.headway_at > self.began => {
                    candidate.headway_at - self.began + timing::INVENTORY
                }
                _ => self.probe_timeout + timing::JOINING,
            };
            let is_late = !candidate.has_answered() && waited >= allowance;
            self.too_late.extend((is_late && !has_disk_fault).then(|| address.clone()));
            roster.failure_of(address, *incarnation, self.epoch).is_none() && !is_late
        });
        if self.candidates.len() < before {
            // The others must not wait out a timeout for a machine that has just been given up.
            self.probe(context);
        }
        if !self.candidates.iter().all(Candidate::has_answered) {
            return None;
        }
        for position in self.ill_connected(needs, context.outbox.address()).into_iter().rev() {
            self.candidates.remove(position);
        }
        if self.candidates.len() < roster.alive().len() {
            context.events.push(JobEvent::FellShort);
        }
        let roles = self.roles(needs, context);
        let machine = |Candidate { address, incarnation, cores, memory_bytes, inventory, .. }| {
            Some(Machine {
                role: roles[&address],
                address,
                incarnation,
                cores,
                memory_bytes,
                inventory: inventory?,
            })
        };
        self.candidates.drain(..).map(machine).collect()
    }

    fn roles(&self, needs: Needs, context: &JobContext) -> BTreeMap<Address, Role> {
        let can_write = |it: &&Candidate| it.inventory.as_ref().is_none_or(|it| it.disk_fault.is_none());
        let usable = self.candidates.iter().filter(can_write).map(|it| &it.address);
        let mut roles =
            BTreeMap::from_iter(self.candidates.iter().map(|it| (it.address.clone(), Role::Lends)));
        roles.extend(placement::roles(&Vec::from_iter(usable), needs, context));
        roles
    }

    fn candidate(&mut self, address: &Address) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.address == *address)
    }

    /// The positions of the machines to leave out, so that the rest can all reach each other.
    fn ill_connected(&self, needs: Needs, coordinator: &Address) -> BTreeSet<usize> {
        let positions: BTreeMap<_, _> =
            self.candidates.iter().enumerate().map(|(at, it)| (&it.address, at)).collect();
        let mut cuts = Cuts::default();
        for (one, candidate) in self.candidates.iter().enumerate() {
            let others = candidate.unreachable.iter().flatten().filter_map(|other| positions.get(other));
            others.for_each(|&other| cuts.add(one, other));
        }
        let holdings =
            self.candidates.iter().map(|it| it.inventory.as_ref().map_or(&[][..], |it| &it.pieces));
        cuts.to_leave_out(&Vec::from_iter(holdings), positions.get(coordinator).copied(), needs, self.epoch)
    }
}

impl Candidate {
    fn has_answered(&self) -> bool {
        self.inventory.is_some() && self.unreachable.is_some()
    }
}

#[cfg(test)]
mod tests {
    use tidewarp_fixtures::{HISTORY, HOSTS, entry, epoch, heartbeat, manifest};
    use tidewarp_messages::{AgentHeartbeat, ToCoordinator};

    use super::*;
    use crate::Standing;
    use crate::fixtures::{Recorder, holdings, in_office, record_with};

    #[test]
    fn an_inventory_is_awaited_for_as_long_as_it_makes_headway() {
        let is_awaited = |last_headway: u32| {
            let mut coordinator = in_office(record_with(&[entry(&manifest(2, 50), Standing::Current)]));
            let (outbox, epoch) = (&mut Recorder::new("a".into()), epoch(3));
            for now in (0..6000).map(|tick| timing::TICK * tick) {
                let beat = AgentHeartbeat { epochs: vec![(epoch, None)], ..heartbeat() };
                let mut messages = vec![
                    Message::AgentHeartbeat(beat, holdings(&[])),
                    Message::Probed { probe: probe_number(epoch, 0), unreachable: Vec::new() },
                ];
                messages.extend(
                    (now.as_secs() < last_headway.into())
                        .then_some(Message::ToCoordinator { epoch, body: ToCoordinator::Headway }),
                );
                for host in HOSTS {
                    messages.iter().for_each(|it| coordinator.receive(now, &host.into(), it.clone(), outbox));
                }
                coordinator.tick(now);
                coordinator.advance(now, &coordinator.record.clone(), false, outbox);
            }
            coordinator.jobs.get(&HISTORY.run).is_some_and(|job| job.stage.epoch() == Some(epoch))
        };
        assert_eq!([100, 200].map(is_awaited), [false, true]);
    }
}
