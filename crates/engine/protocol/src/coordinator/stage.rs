//! The stages that every epoch goes through, whether for a run or for a repair.

use std::time::Duration;

use tidewarp_checkpoint::{EpochId, HistoryId};

use super::context::JobContext;
use super::epoch::Epoch;
use super::recovery::{Needs, Recovery};
use crate::timing;

#[expect(clippy::large_enum_variant, reason = "there are only a few")]
pub enum Stage {
    Waiting { until: Duration },
    Recovering(Recovery),
    Active(Epoch),
}

impl Stage {
    pub fn epoch(&self) -> Option<EpochId> {
        match self {
            Self::Waiting { .. } => None,
            Self::Recovering(recovery) => Some(recovery.epoch),
            Self::Active(epoch) => Some(epoch.id()),
        }
    }

    /// How much longer than the run's patience to bear a shortage that this stage has met. A stop needs a user to undo
    /// it, so it is put off while the fault may be the coordinator's own, which another try or a successor would cure.
    pub fn benefit_of_doubt(&self, context: &JobContext) -> Duration {
        let is_in_doubt = context.roster.is_contested(context.now)
            || matches!(self, Self::Recovering(recovery) if recovery.has_left_out(context.roster));
        if is_in_doubt { timing::BENEFIT_OF_DOUBT } else { Duration::ZERO }
    }

    /// Begins a recovery if the wait is over, and every host has been heard from or has had this long to speak.
    pub fn recover_if_due(
        &mut self,
        history: HistoryId,
        needs: Needs,
        grace: Duration,
        context: &mut JobContext,
    ) {
        let is_due = matches!(*self, Self::Waiting { until } if context.now >= until);
        if is_due && context.may_claim && context.roster.is_complete(context.now, grace) {
            *self = Self::Recovering(Recovery::begin(history, needs, context));
        }
    }
}
