//! Holds back the answer to a command until enough living machines show it on their disks.
//!
//! The record alone is not enough, since it may be lost. A machine counts only once its copy of the catalog has reached
//! a revision that was made after the command, so no heartbeat that the network has held back can pass for a receipt.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewarp_catalog::Item;
use tidewarp_checkpoint::{Address, Outcome, RunId};
use tidewarp_messages::{AgentHeartbeat, Ailment, Refusal, RunHoldings, timing};

use super::Coordinator;
use crate::outbox::Outbox;

/// So many machines beyond the copies are told of a change at once. The rest learn of it with their next heartbeats.
const SPARE_RECEIPTS: usize = 3;
const MOST_VOTERS: usize = 5;

pub struct Confirmation {
    pub request: u64,
    run: RunId,
    kind: Kind,
    revision: u64,
    deadline: Duration,
    /// Enough machines that have the run's manifest, if that must be shown too.
    keepers: Vec<Address>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Submission,
    Resumption,
    Reminder,
    Cancel,
    Deletion,
}

impl Coordinator {
    pub fn note_voters(&mut self, voters: Vec<Address>) {
        self.voters = voters;
    }

    pub(super) fn await_disks(&mut self, now: Duration, request: u64, run: RunId, kind: Kind) {
        let members = self.jobs.get(&run).and_then(|job| job.stage.members()).map(|it| &it.tree.members[..]);
        let keepers = members.unwrap_or_default().iter().take(self.copies_of(run)).cloned().collect();
        // Only a receipt that is made from now on counts.
        self.record.change();
        let (revision, deadline) = (self.record.revision, now + timing::CONFIRMATION);
        self.confirmations.push(Confirmation { request, run, kind, revision, deadline, keepers });
    }

    /// For the commands that wait for this run's job, once the record shows that they are carried out.
    pub(super) fn confirm(&mut self, run: RunId, kind: Kind) {
        for (_, request) in Vec::from_iter(self.requests.extract_if(.., |&mut (of, _)| of == run)) {
            self.await_disks(self.now, request, run, kind);
        }
    }

    pub(super) fn drop_confirmations(&mut self) {
        let dropped = self.confirmations.drain(..).map(|it| (0, it.request, Err(Refusal::NotCoordinator)));
        self.answers.extend(dropped);
    }

    /// For when the register has taken a revision after `before`, with changes to these runs.
    pub(super) fn ask_for_receipts(
        &mut self,
        before: u64,
        changed: impl Iterator<Item = RunId>,
        outbox: &mut Outbox,
    ) {
        let due = self
            .confirmations
            .iter()
            .filter(|it| (before + 1..=self.replication.recorded).contains(&it.revision));
        let mut keepers = BTreeSet::from_iter(due.clone().flat_map(|it| &it.keepers).cloned());
        let Some(copies) = due.map(|it| it.run).chain(changed).map(|run| self.copies_of(run)).max() else {
            return;
        };
        let fit = self.roster.alive().into_iter().filter(|(_, it)| it.can_keep_copies());
        let asked: Vec<Address> =
            fit.map(|(machine, _)| machine.clone()).take(copies + SPARE_RECEIPTS).collect();
        keepers.retain(|it| !asked.contains(it));
        self.asked_for_receipts.clone_from(&asked);
        asked.iter().chain(&keepers).for_each(|machine| self.send_heartbeat(machine, &[], None, outbox));
    }

    /// Whether a client waits for this machine's next receipt. If all sent one for each change, they would never fall silent.
    pub(super) fn awaits_receipt_from(&self, machine: &Address) -> bool {
        let is_asked = self.asked_for_receipts.contains(machine);
        self.confirmations.iter().any(|it| is_asked || it.keepers.contains(machine))
    }

    pub(super) fn answer_confirmations(&mut self, now: Duration) {
        // Deletions can come by the thousand.
        let is_due = |it: &mut Confirmation| {
            it.kind != Kind::Deletion || it.revision <= self.replication.recorded || now >= it.deadline
        };
        for confirmation in Vec::from_iter(self.confirmations.extract_if(.., is_due)) {
            let Confirmation { request, run, kind, deadline, .. } = confirmation;
            let result = match self.check_disks(&confirmation) {
                _ if kind != Kind::Deletion && self.record.runs.is_deleted(run) => Err(Refusal::Deleted(run)),
                // A coordinator that was paused past the deadline must not count what waited for it meanwhile.
                Ok(()) if now >= deadline => Err(Refusal::NotCoordinator),
                Err(_) if now < deadline => {
                    self.confirmations.push(confirmation);
                    continue;
                }
                Err(Refusal::NotYet(lack)) => Err(Refusal::NotYet(format!("{lack}{}", self.roster.absent()))),
                result => result,
            };
            if result.is_ok() {
                self.repeats.remove(&run);
            }
            self.answers.push((if result.is_ok() { 0 } else { self.record.revision }, request, result));
        }
    }

    fn copies_of(&self, run: RunId) -> usize {
        match self.record.runs.get(run) {
            Some(Item::Run(entry)) => entry.demand.copies as usize,
            Some(Item::Deleted(tombstone, _)) => tombstone.copies as usize,
            // Its submission may have been waiting for the very machines that its copies would need.
            Some(Item::CalledOff(..)) => {
                let alive = self.roster.alive();
                alive
                    .iter()
                    .filter(|(_, it)| it.can_keep_copies() && !it.catalog.is_failing)
                    .count()
                    .clamp(1, 2)
            }
            Some(Item::Guest(_)) | None => 0,
        }
    }

    fn check_disks(&self, &Confirmation { run, kind, revision, .. }: &Confirmation) -> Result<(), Refusal> {
        let (lineage, copies) = (self.record.lineage(), self.copies_of(run));
        let has_written = |it: &AgentHeartbeat| it.catalog.has_written(run, lineage, revision);
        let mut disks = self.roster.holdings(run).filter(|(_, it, _)| has_written(it)).take(copies).count();
        // The scenario cannot be computed again, and goes wherever a manifest does.
        if matches!(kind, Kind::Submission | Kind::Resumption) {
            let entry = self.known(run)?;
            let has_manifest =
                |held: &RunHoldings| held.manifests.iter().any(|it| it.summary.history == entry.history);
            let is_fresh =
                |it: &AgentHeartbeat| it.catalog.position.is_some_and(|it| it.has_reached(lineage, revision));
            let holders = self
                .roster
                .holdings(run)
                .filter(|(_, it, held)| is_fresh(it) && held.is_some_and(has_manifest));
            disks = holders.take(disks).count();
            if let Outcome::Stopped { reason } = &entry.outcome
                && disks < copies
            {
                let refusal = if kind == Kind::Submission { Refusal::Unconfirmed } else { Refusal::Stopped };
                return Err(refusal(reason.clone()));
            }
        }
        let what = match kind {
            Kind::Submission | Kind::Resumption => "the run is",
            Kind::Reminder => "the reminder is",
            Kind::Cancel => "the run has ended, but the cancel is",
            Kind::Deletion => "the deletion has begun, but is",
        };
        let lack = if disks < copies {
            format!("on only {disks} of {copies} disks")
        } else {
            let needs_a_host = matches!(kind, Kind::Submission | Kind::Deletion);
            let Some(lack) = self.lack_among_hosts(has_written, needs_a_host) else { return Ok(()) };
            lack.into()
        };
        Err(Refusal::NotYet(format!("{what} {lack}")))
    }

    /// Says where a change is, unless a new record is sure to find it. Such a record may hear only the hosts. But while
    /// those are away, the others carry on with the runs that they have.
    pub(super) fn lack_among_hosts(
        &self,
        has_written: impl Fn(&AgentHeartbeat) -> bool,
        needs_a_host: bool,
    ) -> Option<&'static str> {
        let hosts = || self.roster.hosts().iter().filter_map(|host| self.roster.heartbeat(host));
        let able = hosts().filter(|it| it.can_keep_copies() && !it.catalog.is_failing).count();
        let able = if self.roster.is_complete(self.now, timing::BRIEF_GRACE) { able } else { usize::MAX };
        let most_voters = self.roster.hosts().len().min(MOST_VOTERS).div_ceil(2);
        let wanted = able.min(most_voters).max(needs_a_host.into());
        // Most voters are up, since the register has taken the change. If they are out of reach, another agent must coordinate.
        let cannot_write = |it: &AgentHeartbeat| {
            it.catalog.is_failing || it.disk_fault.is_some() || it.ailment == Some(Ailment::DiskHangs)
        };
        let voters = self.voters.iter().filter_map(|voter| self.roster.heartbeat(voter));
        let lacks_voters = 2 * voters.filter(|it| has_written(it) || cannot_write(it)).count()
            <= self.voters.len()
            && !self.voters.is_empty();
        let written = hosts().filter(|it| has_written(it)).count();
        if written == 0 && wanted > 0 {
            return Some("on no listed host's disk");
        }
        (written < wanted || lacks_voters).then_some("on too few listed hosts' disks")
    }
}
