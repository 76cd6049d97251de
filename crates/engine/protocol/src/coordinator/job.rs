//! Passes messages to whichever stage a job is in.

use std::time::Duration;

use tidewarp_checkpoint::{Address, EpochId};

use super::context::JobContext;
use super::members::Members;
use super::repair_job::RepairJob;
use super::run_job::RunJob;
use super::stage::Stage;
use crate::ToCoordinator;

#[expect(clippy::large_enum_variant, reason = "there are only a few")]
pub enum Job {
    Run(RunJob),
    Repair(RepairJob),
}

impl Job {
    pub fn advance(&mut self, context: &mut JobContext) {
        match self {
            Self::Run(job) => job.advance(context),
            Self::Repair(job) => job.advance(context),
        }
    }

    pub fn epoch(&self) -> Option<EpochId> {
        self.stage().epoch()
    }

    pub fn is_at_work(&self) -> bool {
        matches!(self, Self::Run(RunJob { stage: Stage::Active(_), .. }))
    }

    pub fn members(&self) -> Option<&Members> {
        if let Stage::Active(epoch) = self.stage() { Some(&epoch.members) } else { None }
    }

    pub fn next_poll(&self) -> Option<Duration> {
        if let Stage::Active(epoch) = self.stage() { epoch.next_poll() } else { None }
    }

    pub fn receive(&mut self, now: Duration, from: &Address, body: ToCoordinator) {
        match self.stage_mut() {
            Stage::Waiting { .. } => {}
            Stage::Recovering(recovery) => recovery.receive(from, body),
            Stage::Active(epoch) => epoch.receive(now, from, body),
        }
    }

    pub fn take_probe(&mut self, from: &Address, probe: u64, unreachable: &[Address]) {
        match self.stage_mut() {
            Stage::Waiting { .. } => {}
            Stage::Recovering(recovery) => recovery.take_probe(from, probe, unreachable),
            Stage::Active(epoch) => epoch.members.take_probe(from, probe, unreachable),
        }
    }

    /// Ends the epoch, if the machine is a member.
    pub fn accuse(&mut self, machine: &Address, reason: String) {
        if let Stage::Active(epoch) = self.stage_mut() {
            epoch.members.accuse(machine, reason);
        }
    }

    pub fn link_broke(&mut self, peer: &Address) {
        let reason = format!("the coordinator's link to {peer} broke");
        match self.stage_mut() {
            Stage::Recovering(recovery) => recovery.link_broke(peer, reason),
            _ => self.accuse(peer, reason),
        }
    }

    fn stage(&self) -> &Stage {
        match self {
            Self::Run(job) => &job.stage,
            Self::Repair(job) => &job.stage,
        }
    }

    fn stage_mut(&mut self) -> &mut Stage {
        match self {
            Self::Run(job) => &mut job.stage,
            Self::Repair(job) => &mut job.stage,
        }
    }
}
