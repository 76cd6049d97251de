//! One attempt to restore the copies of a run that is finished or stopped, and to put its outcome on the disks.

use std::time::Duration;

use tidewarp_checkpoint::{HistoryId, Outcome, RunId, Settings, StopReason};

use super::context::{EpochEnd, JobContext, JobEvent};
use super::epoch::Epoch;
use super::recovery::{Goal, Needs, plan_epoch};
use super::stage::Stage;
use crate::{AgentOutput, Refusal, timing};

pub struct RepairJob {
    history: HistoryId,
    pub stage: Stage,
    /// Since when earlier attempts have found pieces missing.
    lost_since: Option<Duration>,
    /// The run's own, once its manifest has been read.
    patience: Duration,
}

impl RepairJob {
    pub fn new(begin_at: Duration, history: HistoryId, lost_since: Option<Duration>) -> Self {
        Self {
            history,
            stage: Stage::Waiting { until: begin_at },
            lost_since,
            patience: Settings::default().patience,
        }
    }

    pub fn run(&self) -> RunId {
        self.history.run
    }

    pub fn advance(&mut self, context: &mut JobContext) {
        let Err(end) = self.step(context) else { return };
        context.telemetry.note_ending(
            context.now,
            self.run(),
            self.stage.epoch(),
            format!("the run could not be repaired, because {end}"),
        );
        context.events.extend(self.stage.epoch().map(JobEvent::Dismiss));
        let deadline = self.lost_since.unwrap_or(context.now) + self.patience;
        match end {
            EpochEnd::Shortage(reason)
                if reason.is_loss() && !self.stage.bears_shortage(deadline, context) =>
            {
                self.give_up(reason, context)
            }
            _ => context.events.push(JobEvent::RepairFailed(end)),
        }
    }

    /// A run never counts as finished with part of its results missing.
    fn give_up(&self, reason: StopReason, context: &mut JobContext) {
        let finished = context.record.entry(self.run()).filter(|entry| entry.outcome == Outcome::Finished);
        if let Some(entry) = finished {
            context.outbox.push(AgentOutput::Stopping { run: self.run(), reason: reason.clone() });
            context.events.push(JobEvent::Enter(entry.after_stopping(reason.clone(), context.record.epoch)));
        }
        context.events.push(JobEvent::GaveUp(Refusal::Stopped(reason)));
    }

    fn step(&mut self, context: &mut JobContext) -> Result<(), EpochEnd> {
        match &mut self.stage {
            Stage::Waiting { .. } => {
                let needs = Needs { least_members: Settings::default().copies as usize, their_pieces: true };
                self.stage.recover_if_due(self.history, needs, timing::BRIEF_GRACE, context);
            }
            Stage::Recovering(recovery) => {
                let Some(findings) = recovery.advance(context)? else { return Ok(()) };
                self.patience = findings.settings().map_or(self.patience, |settings| settings.patience);
                let entry = context.record.entry(self.history.run);
                let base = findings.choose_base(Goal::Repair, entry, context.roster)?;
                let plan = plan_epoch(findings, base, None, context)?;
                self.stage = Stage::Active(Epoch::begin(plan, context));
            }
            Stage::Active(epoch) => {
                if epoch.advance(context)?.is_some() {
                    context.events.extend([JobEvent::Opened, JobEvent::Done]);
                }
            }
        }
        Ok(())
    }
}
