//! The machines that are out of reach, and whose pieces are not called lost for that.
//!
//! Any run waits for a holder that is up on another build. A finished run also waits for those that may only be slow to boot, until they
//! are back without its pieces, or have been retired. A new record's census names them. A record that has outlasted a power cut shows no sign of it, but the agents do: each remembers,
//! for as long as its process lives, that some coordinator had heard all the machines.

use std::time::Duration;

use tidewarp_checkpoint::{Address, Machines, Outcome, RunId, StopReason};
use tidewarp_messages::Message;

use crate::context::{JobContext, JobEvent};
use crate::repairs::breach_of;
use crate::roster::Roster;
use crate::{Census, Coordinator, Record};

#[derive(Default)]
pub struct Boot {
    /// Whether every machine has been heard since the agents last all ended.
    pub is_over: bool,
    /// Whether this coordinator has seen the census under way. That goes by what earlier ones have heard too.
    has_had_census: bool,
}

pub fn awaited(record: &Record, roster: &Roster) -> Vec<Address> {
    match &record.census {
        Census::Incomplete { unheard } => unheard.clone(),
        Census::Complete if !roster.boot.is_over => {
            record.runs.guests().filter(|it| !roster.has_heard(it)).cloned().collect()
        }
        Census::Complete | Census::NotTaken => Vec::new(),
    }
}

/// Those of them that keep a run from being stopped for this reason.
pub fn awaited_for(run: RunId, reason: &StopReason, record: &Record, roster: &Roster) -> Vec<Address> {
    let mut machines = match record.entry(run).filter(|_| reason.is_loss()).map(|it| &it.outcome) {
        None | Some(Outcome::Stopped { .. }) => return Vec::new(),
        Some(Outcome::Running) => Vec::new(),
        Some(Outcome::Finished) => awaited(record, roster),
    };
    machines.retain(|it| !roster.other_builds.contains_key(it));
    machines.extend(roster.other_builds.keys().cloned());
    // Nothing names the holders of a manifest, so any of them may be one.
    if let StopReason::MissingPieces { holders, .. } = reason {
        machines.retain(|it| holders.named().contains(it));
    }
    machines
}

impl JobContext<'_> {
    /// Every stop asks this first.
    pub fn awaits_holders(&mut self, run: RunId, reason: &StopReason) -> bool {
        // Only a greeting shows that one is up on another build.
        let holders =
            if let StopReason::MissingPieces { holders, .. } = reason { holders.named() } else { &[] };
        let may_hold = |it: &&Address| reason.is_loss() && (holders.is_empty() || holders.contains(it));
        for machine in self.roster.known().filter(may_hold).filter(|it| self.roster.heartbeat(it).is_none()) {
            self.outbox.send(machine, Message::Ping { probe: 0 });
        }
        let awaits = !awaited_for(run, reason, self.record, self.roster).is_empty();
        self.events.extend(awaits.then(|| JobEvent::Awaits(reason.clone())));
        awaits
    }
}

impl Coordinator {
    /// Before the census takes a step.
    pub(super) fn review_boot(&mut self) {
        if self.record.census != Census::Complete {
            self.roster.boot.has_had_census = true;
        } else if self.roster.boot.has_had_census || awaited(&self.record, &self.roster).is_empty() {
            self.roster.boot.is_over = true;
            if self.roster.other_builds.is_empty() {
                self.repairs.awaiting.clear();
            }
        }
    }

    pub fn note_other_build(&mut self, now: Duration, machine: &Address) {
        if self.roster.heartbeat(machine).is_none() {
            self.roster.other_builds.insert(machine.clone(), now);
        }
    }

    pub(super) fn may_await_machines(&self) -> bool {
        self.record.census != Census::Complete
            || !self.roster.boot.is_over
            || !self.roster.other_builds.is_empty()
    }

    /// What a finished run lacks, and the machines that it waits for.
    pub(super) fn wait_of(&self, run: RunId) -> Option<String> {
        let Self { record, roster, .. } = self;
        let reason = self.repairs.awaiting.get(&run)?;
        breach_of(run, record, roster).filter(|(_, breach)| breach.copies == 0)?;
        let machines = Some(awaited_for(run, reason, record, roster)).filter(|it| !it.is_empty())?;
        let (why, cure) = match machines.iter().all(|it| roster.other_builds.contains_key(it)) {
            true => ("up on another build", "Give every machine the same build"),
            false => (
                "not heard since the cluster started again",
                "Start them, or if they are gone for good, use `tidewarp retire`",
            ),
        };
        let what =
            if let StopReason::MissingPieces { what, .. } = reason { what } else { "its last manifest" };
        Some(format!(
            "no copy is in reach of {what}, so it waits for {}, {why}. {cure}",
            Machines::from_iter(machines)
        ))
    }
}
