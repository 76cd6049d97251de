//! Gets a run's scenario from the disks if need be, and has its model built.

use std::sync::Arc;
use std::time::Duration;

use tidewarp_checkpoint::{EpochId, Manifest, PieceKind, StopReason};
use tidewarp_messages::{ToAgent, timing};
use tidewarp_model::{ModelVersion, Scenario};

use super::findings::Findings;
use crate::Effect;
use crate::context::{EpochEnd, JobContext};
use crate::model_info::{HeldScenario, ModelInfo, ModelOrder};

pub enum Model {
    Unknown,
    Fetching {
        epoch: EpochId,
        deadline: Duration,
    },
    Unbuilt(HeldScenario),
    Building {
        epoch: EpochId,
        scenario: HeldScenario,
    },
    Built(HeldScenario, Result<ModelInfo, StopReason>),
    /// The disks have the scenario, which would otherwise be held for every run at work.
    Saved(ModelInfo),
}

impl Model {
    pub fn new(scenario: Option<Scenario>) -> Self {
        scenario.map(HeldScenario::Submitted).map_or(Self::Unknown, Self::Unbuilt)
    }

    pub fn take_info(&mut self, info: Result<ModelInfo, StopReason>) {
        if let Self::Building { scenario, .. } = self {
            *self = Self::Built(scenario.clone(), info);
        }
    }

    pub fn note_saved(&mut self) {
        if let Self::Built(_, Ok(info)) = self {
            *self = Self::Saved(info.clone());
        }
    }

    pub fn info(&self) -> Option<&ModelInfo> {
        if let Self::Built(_, Ok(info)) | Self::Saved(info) = self { Some(info) } else { None }
    }

    pub fn is_being_built(&self) -> bool {
        matches!(self, Self::Building { .. })
    }

    /// Of what has been built.
    pub fn bytes(&self) -> u64 {
        if let Self::Built(_, Ok(info)) = self { info.bytes() } else { 0 }
    }

    /// Has a scenario that is at hand built while the epoch's machines are enrolled.
    pub fn build_early(&mut self, epoch: EpochId, context: &mut JobContext) {
        if let Self::Unbuilt(scenario) = self {
            *self = Self::start_building(scenario.clone(), false, None, epoch, context);
        }
    }

    fn start_building(
        scenario: HeldScenario,
        is_saved: bool,
        precedent: Option<Arc<Manifest>>,
        epoch: EpochId,
        context: &mut JobContext,
    ) -> Self {
        let order = ModelOrder {
            scenario: scenario.clone(),
            budget_bytes: context.budget_bytes,
            is_saved,
            precedent,
        };
        context.outbox.push(Effect::BuildModel(epoch, order));
        Self::Building { epoch, scenario }
    }

    /// A step that an earlier epoch left unfinished is begun again, since its answer would be dropped. The scenario is
    /// left out only if `base` fits the model, so that no first manifest has to be made.
    pub fn advance(
        &mut self,
        findings: &Findings,
        base: Option<&Manifest>,
        is_saved: bool,
        context: &mut JobContext,
    ) -> Result<Option<(Option<HeldScenario>, ModelInfo)>, EpochEnd> {
        let current = findings.epoch;
        match (&*self, &findings.scenario) {
            (Self::Built(scenario, Ok(info)), _) => return Ok(Some((Some(scenario.clone()), info.clone()))),
            (Self::Saved(info), _) if base.is_some_and(|base| base.spec == info.spec) => {
                return Ok(Some((None, info.clone())));
            }
            // The agent's spool may have lost some of it, and the disks still have it.
            (Self::Built(HeldScenario::Saved(..), Err(StopReason::RepeatedFailures { last, .. })), _) => {
                let end = EpochEnd::Failure(last.clone());
                *self = Self::Unknown;
                return Err(end);
            }
            (Self::Built(_, Err(reason)), _) => return Err(EpochEnd::Fatal(reason.clone())),
            (Self::Building { epoch, .. }, _) if *epoch == current => {}
            (Self::Unbuilt(scenario) | Self::Building { scenario, .. }, _) | (_, Some(scenario)) => {
                let found = findings.manifests.iter();
                let precedent = found.max_by_key(|it| (it.model_version != ModelVersion::Unnoted, it.gvt));
                *self =
                    Self::start_building(scenario.clone(), is_saved, precedent.cloned(), current, context);
            }
            (Self::Fetching { epoch, deadline }, None) if *epoch == current => {
                if findings.is_late(context.now, *deadline) {
                    return Err(EpochEnd::Failure("the scenario could not be fetched".into()));
                }
            }
            (Self::Unknown | Self::Saved(_) | Self::Fetching { .. }, None) => {
                let (&piece, holders) =
                    (findings.holders.iter().find(|(piece, _)| piece.kind == PieceKind::Scenario))
                        .expect("a base that has work has its scenario");
                context.outbox.tell(&holders[0], current, ToAgent::SendScenario(piece));
                *self = Self::Fetching { epoch: current, deadline: context.now + timing::FETCH };
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use bytes::Bytes;
    use tidewarp_checkpoint::{Address, Parcel, Stowed};
    use tidewarp_fixtures::{HISTORY, epoch, manifest};

    use super::super::Needs;
    use super::*;
    use crate::fixtures::with_context;

    struct Lost;

    impl Stowed for Lost {
        fn fetch(&self) -> io::Result<Bytes> {
            Err(io::ErrorKind::InvalidData.into())
        }
    }

    #[test]
    fn a_scenario_that_the_spool_has_lost_is_fetched_again() {
        with_context(fetch_again);
    }

    fn fetch_again(context: &mut JobContext) {
        let piece = manifest(1, 0).scenario.id;
        let findings = |number, scenario| Findings {
            holders: [(piece, vec![Address::from("b")])].into(),
            scenario,
            ..Findings::new(
                epoch(number),
                HISTORY,
                Needs { least_members: 2, copies: 2, most_working: usize::MAX, their_pieces: false },
                Vec::new(),
            )
        };
        let (mut model, lost) = (Model::Unknown, HeldScenario::Saved(piece, Parcel::stowed(Lost, 1)));
        let first = findings(1, Some(lost.clone()));
        assert!(matches!(model.advance(&first, None, true, context), Ok(None)));
        model.take_info(lost.open().map(|_| unreachable!("its bytes are gone")));
        assert!(matches!(model.advance(&first, None, true, context), Err(EpochEnd::Failure(_))));
        assert!(matches!(model.advance(&findings(2, None), None, true, context), Ok(None)));
        assert!(matches!(model, Model::Fetching { .. }));
    }
}
