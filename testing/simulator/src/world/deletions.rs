//! A user who deletes runs, and what that is owed: the deletion is on the disks when it is acknowledged, the run does not
//! come back, and in the end no machine has any of its files. One that is refused leaves no trace, and one that is held up
//! undoes no later command.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewarp_agent::{AgentInput, RunList};
use tidewarp_catalog::Ticket;
use tidewarp_checkpoint::{Disk, RunId};
use tidewarp_coordinator::{Census, Record};
use tidewarp_messages::{Command, Refusal};

use super::commands::Moment;
use super::machine::{Machine, MachineId};
use super::sharing::settings_of;
use super::stops::SETTLING;
use super::{RUN, World};
use crate::Mark;

/// The requests' numbers begin here.
pub const DELETION_REQUEST: u64 = 1 << 62;
const RESEND_INTERVAL: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Deletions {
    /// Only these runs may lose files that nothing replaces, or leave the record.
    pub asked: BTreeSet<RunId>,
    /// Those that some record has held. Only they may have a tombstone on any disk.
    pub recorded: BTreeSet<RunId>,
    requests: u64,
    /// By request, until that is answered.
    in_flight: BTreeMap<u64, RunId>,
    unanswered: BTreeMap<RunId, Deletion>,
    /// When the latest ticket was read that has been sent with a deletion of each run.
    tickets_read: BTreeMap<RunId, Moment>,
    /// In order.
    pub acknowledged: Vec<RunId>,
}

struct Deletion {
    next_send: Duration,
    /// With the moment of its reading.
    ticket: Option<(Ticket, Moment)>,
    /// If so, its user has moved on, and does not give it again once it is overtaken.
    is_held_up: bool,
}

impl Deletions {
    pub fn are_pending(&self) -> bool {
        !self.unanswered.is_empty()
    }
}

impl World<'_> {
    /// Its ticket is read at once, though it may be held up before it is first sent.
    pub(super) fn delete_some_run(&mut self, first_send: Duration) {
        let others = self.checker.acknowledged.iter().copied().filter(|&run| run != RUN);
        if let Some(run) = self.rng.pick_any(others) {
            let (ticket, is_held_up) = (self.ticket_to_delete(run), first_send > self.now);
            self.deletions.unanswered.insert(run, Deletion { next_send: first_send, ticket, is_held_up });
            self.review_deletions();
        }
    }

    fn ticket_to_delete(&self, run: RunId) -> Option<(Ticket, Moment)> {
        let seen = self.decisions_by_the_agents(self.register.record.as_ref()?, run)?;
        Some((seen.ticket(0), self.checker.commands.now()))
    }

    /// Called as a swap takes effect, before its deletions count as recorded.
    pub(super) fn check_deletions_are_ordered(&self, record: &Record) {
        for (&run, &read) in &self.deletions.tickets_read {
            let is_new = record.runs.is_deleted(run) && !self.deletions.recorded.contains(&run);
            assert!(
                !is_new || !self.checker.commands.has_acknowledged_since(run, read, record.lineage()),
                "a deletion that was held up has undone a later command"
            );
        }
    }

    pub(super) fn review_deletions(&mut self) {
        let due = self.deletions.unanswered.iter().find(|(_, it)| self.now >= it.next_send);
        let Some((&run, &Deletion { ticket, is_held_up, .. })) = due else { return };
        let ticket = ticket.or_else(|| self.ticket_to_delete(run));
        let Some((life, (after, read))) = self.find_coordinator().zip(ticket) else { return };
        self.deletions.tickets_read.entry(run).and_modify(|it| *it = read.max(*it)).or_insert(read);
        let request = DELETION_REQUEST + self.deletions.requests;
        self.deletions.requests += 1;
        self.deletions.asked.insert(run);
        self.deletions.in_flight.insert(request, run);
        self.deletions
            .unanswered
            .insert(run, Deletion { next_send: self.now + RESEND_INTERVAL, ticket, is_held_up });
        self.narrate(format_args!("request {request} to m{}: delete {run}", life.machine));
        self.tell(
            Duration::ZERO,
            life,
            AgentInput::Command { request, command: Command::Delete { run, after } },
        );
    }

    pub(super) fn hear_of_deletion(&mut self, request: u64, result: &Result<(), Refusal>) {
        let run = self.deletions.in_flight.remove(&request).expect("a request is answered once");
        match result {
            Ok(()) => {
                let has_kept =
                    |machine: &&Machine| self.counts_as_shown(machine, run, |it| it.tombstone().is_some());
                let copies = self.machines.iter().filter(has_kept).count();
                assert!(
                    copies >= settings_of(&self.plan, run).copies as usize,
                    "a deletion was confirmed, but is on {copies} disks"
                );
                assert!(
                    self.machines[..self.plan.cluster.machines].iter().any(|host| has_kept(&host)),
                    "a deletion was confirmed, but no listed host has it"
                );
                self.deletions.acknowledged.push(run);
                self.mark(Mark::Deleted);
            }
            Err(Refusal::Overtaken(_))
                if self.deletions.unanswered.get(&run).is_some_and(|it| !it.is_held_up) =>
            {
                self.deletions.unanswered.entry(run).and_modify(|it| it.ticket = None);
                return;
            }
            // A request that is still on its way may yet be carried out, and one that a lost record held may have been.
            Err(refusal @ (Refusal::Unfinished(_) | Refusal::UnknownRun(_) | Refusal::Overtaken(_))) => {
                self.mark_times(Mark::LateDeletionRefused, matches!(refusal, Refusal::Overtaken(_)).into());
                let Deletions { asked, recorded, in_flight, .. } = &mut self.deletions;
                if !recorded.contains(&run) && !in_flight.values().any(|&other| other == run) {
                    asked.remove(&run);
                    self.mark(Mark::DeletionRefused);
                }
            }
            Err(Refusal::NotYet(_)) if self.is_settled() && self.awaits_destroyed_host(run) => {}
            Err(Refusal::NotYet(_) | Refusal::NotCoordinator) => return,
            Err(refusal) => panic!("a deletion was refused: {refusal}"),
        }
        self.deletions.unanswered.remove(&run);
    }

    /// Whether the run may be on a host that will never be heard, so that its deletion can never begin.
    fn awaits_destroyed_host(&self, run: RunId) -> bool {
        self.register.record.as_ref().is_some_and(|record| {
            let is_incomplete =
                matches!(&record.census, Census::Incomplete { unheard } if !unheard.is_empty());
            let is_known = self.machines.iter().any(|machine| machine.disk.tombstones().contains(run));
            is_incomplete && record.entry(run).is_none() && !record.runs.is_deleted(run) && !is_known
        })
    }

    /// Each acknowledged deletion, with each machine that has its tombstone now.
    pub(super) fn tombstones(&self) -> Vec<(RunId, MachineId)> {
        let holders = |&run: &RunId| {
            (0..self.machines.len())
                .filter(move |&id| self.machines[id].disk.tombstones().contains(run))
                .map(move |id| (run, id))
        };
        self.deletions.acknowledged.iter().flat_map(holders).collect()
    }

    /// The `tombstones` are those of the moment when the question was asked. One written since then, by a second deletion
    /// of a run that old disks had brought back, is not owed to this answer.
    pub(super) fn check_deleted_stay_away(
        &self,
        list: &RunList,
        record: &Record,
        tombstones: &[(RunId, MachineId)],
    ) {
        for &(run, holder) in
            tombstones.iter().filter(|(run, _)| list.entries.iter().any(|it| it.run() == *run))
        {
            let holder = &self.machines[holder];
            // One that an unheard disk has just brought may spread before the record has it.
            let had_it =
                holder.disk.catalog_before(self.checker.epochs_before(record.lineage())).is_deleted(run);
            let born = self.checker.lineages[&record.lineage()];
            let came_and_went = |machine: &Machine| {
                let mut tombstones = machine.items_had.iter().filter(|(item, _)| item.tombstone().is_some());
                let is_recent = |then: Duration| then > born && self.now < then + SETTLING;
                tombstones.any(|(item, ended)| item.run() == run && ended.is_some_and(is_recent))
            };
            let mut unheard = self.machines.iter().filter(|it| list.unheard.contains(&it.address));
            let has_one_returned =
                unheard.any(|it| (it.agent.is_some() || came_and_went(it)) && !self.is_sound(it));
            let is_witness = holder.disk.tombstones().contains(run)
                && (had_it || !has_one_returned || record.runs.is_deleted(run))
                && self.owed_a_hearing(record).any(|machine| machine.address == holder.address);
            assert!(
                !is_witness || list.unheard.contains(&holder.address),
                "run {run} was deleted, and has come back, though {} has its tombstone: {:?}",
                holder.address,
                record.census
            );
        }
    }

    /// Whether every deletion that any disk remembers is on all of them, with none of the run's files beside it.
    pub(super) fn are_deletions_complete(&self) -> bool {
        let disks =
            || self.machines.iter().filter(|machine| !machine.is_destroyed).map(|machine| &machine.disk);
        let is_complete = |&run: &RunId| {
            let is_clear = |files: Vec<String>| !files.iter().any(|file| file.starts_with(&run.to_string()));
            !disks().any(|disk| disk.tombstones().contains(run))
                || disks().all(|disk| disk.tombstones().contains(run) && disk.list().is_ok_and(is_clear))
        };
        self.deletions.unanswered.is_empty() && self.deletions.asked.iter().all(is_complete)
    }
}
