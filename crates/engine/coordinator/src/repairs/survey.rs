//! An epoch with no workers, for a run whose files are not all known to be somewhere. It looks through every disk, and copies what it finds.
//!
//! It also takes up a further checkpoint, proves a finish, and completes a submission that was left half saved.

use std::time::Duration;

use tidewarp_catalog::Entry;
use tidewarp_checkpoint::{HistoryId, Outcome, Settings};
use tidewarp_messages::{Refusal, timing};

use crate::Effect;
use crate::context::{EpochEnd, JobContext, JobEvent};
use crate::epoch::Epoch;
use crate::job::patience_of;
use crate::placement::Needs;
use crate::queue::ALL_MACHINES;
use crate::recovery::{Goal, plan_epoch};
use crate::stage::Stage;

pub struct Survey {
    pub history: HistoryId,
    pub stage: Stage,
    /// Since when earlier ones have found pieces missing.
    pub lost_since: Option<Duration>,
}

impl Survey {
    pub fn advance(&mut self, context: &mut JobContext) {
        if let Err(end) = self.step(context) {
            self.fail(end, context);
        }
    }

    fn step(&mut self, context: &mut JobContext) -> Result<(), EpochEnd> {
        let entry = context.record.entry(self.history.run);
        match &mut self.stage {
            Stage::Waiting { .. } => {
                let copies = entry.map_or(Settings::default().copies, |it| it.demand.copies) as usize;
                let needs = Needs {
                    least_members: copies,
                    most_working: ALL_MACHINES as usize,
                    copies,
                    their_pieces: true,
                };
                self.stage.recover_if_due(self.history, needs, timing::BRIEF_GRACE, context)
            }
            Stage::Recovering(recovery) => {
                let Some(findings) = recovery.advance(context)? else { return Ok(()) };
                let goal = if entry.is_none_or(Entry::is_queued) { Goal::Hold } else { Goal::Repair };
                let base = match findings.choose_base(goal, entry, None, context.roster) {
                    Ok(base) => base,
                    Err(end) => return recovery.end(end, context),
                };
                context.events.push(JobEvent::FoundPieces);
                let unproved = base.unproved_end_of(entry);
                let plan = match plan_epoch(findings, base, None, None, context) {
                    Ok(plan) => plan,
                    Err(end) if let Some(last) = unproved => {
                        return if recovery.prove_end(last, context)? { Err(end) } else { Ok(()) };
                    }
                    Err(end) => return recovery.end(end, context),
                };
                findings.check_for_a_host(context)?;
                self.stage = Stage::Active(Epoch::begin(plan, context));
            }
            Stage::Active(epoch) => {
                if epoch.advance(context)?.is_some() {
                    context.events.extend([JobEvent::Searched(epoch.finished_search()), JobEvent::Repaired]);
                }
            }
        }
        Ok(())
    }

    /// A run does not go on counting as finished with part of its results missing.
    fn fail(&self, end: EpochEnd, context: &mut JobContext) {
        let (run, why) = (self.history.run, format!("the run could not be repaired, because {end}"));
        context.telemetry.note_ending(context.now, run, self.stage.epoch(), why);
        context.events.extend(self.stage.epoch().map(JobEvent::Dismiss));
        let deadline =
            self.lost_since.unwrap_or(context.now) + patience_of(run, context.record, context.roster);
        let reason = match &end {
            EpochEnd::Shortage(reason)
                if reason.is_loss()
                    // Both are asked, since even a coordinator that waits must give way to one that may find more.
                    && !(context.awaits_holders(run, reason) | self.stage.bears_shortage(deadline, context)) =>
            {
                reason.clone()
            }
            _ => return context.events.push(JobEvent::RepairFailed(end)),
        };
        let entry = context.record.entry(run);
        if let Some(entry) = entry.filter(|entry| !matches!(entry.outcome, Outcome::Stopped { .. })) {
            context.outbox.push(Effect::Stopping { run, reason: reason.clone() });
            context.events.push(JobEvent::Stopped(entry.after_stopping(reason.clone())));
        }
        context.events.push(JobEvent::GaveUp(Refusal::Stopped(reason)));
    }
}
