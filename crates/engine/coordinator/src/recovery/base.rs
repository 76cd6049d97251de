//! Chooses the checkpoint that an epoch starts from. This is a pure function of what was found.
//!
//! All checkpoints of a history are true, so the best is simply the furthest that has all its pieces. Which epoch saved
//! it does not matter. The only question is whether the run may go on from one that lies before what was published.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewarp_checkpoint::{
    Absent, CheckpointId, Lineage, Manifest, Outcome, PieceId, PieceKind, PieceRef, StopReason,
};
use tidewarp_model::Time;

use crate::context::EpochEnd;
use crate::{Entry, ModelInfo, Standing};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Goal {
    /// A submission, which enters the record with this standing.
    Begin(Standing),
    GoOn,
    /// To go on, from the model's start if nothing is missing but this build cannot load the state.
    Resume,
    /// To go on, from the model's start if there is nothing better.
    Recompute,
    /// To restore copies and record the outcome, with no workers.
    Repair,
    /// The same for a run that is queued, or is about to be. It keeps the checkpoint that it would go on from, on this build
    /// or on the one that saved what it offers.
    Hold,
}

#[derive(Debug, PartialEq)]
pub struct Base {
    /// `None` is the model's start.
    pub manifest: Option<Arc<Manifest>>,
    /// The furthest checkpoint found, if it is further on.
    pub ahead: Option<Arc<Manifest>>,
    pub outcome: Outcome,
    pub standing: Standing,
}

impl Base {
    pub fn has_work(&self) -> bool {
        self.outcome == Outcome::Running
    }

    /// Clients get no answer until it is proved, so that must not wait for machines that only the run's copies need.
    pub fn unproved_end_of(&self, entry: Option<&Entry>) -> Option<CheckpointId> {
        let (entry, last) =
            entry.zip(self.manifest.as_deref()).filter(|_| self.outcome == Outcome::Finished)?;
        (entry.manifest == last.id && entry.awaits_proof_of(last)).then_some(last.id)
    }
}

#[derive(Debug, PartialEq)]
pub enum NoBase {
    MissingManifest,
    MissingPieces(Vec<PieceRef>),
    OtherBuild,
}

/// Who would load the state, which is the model's raw memory.
#[derive(Clone, Copy)]
pub struct Loader<'a> {
    pub build: u64,
    /// No work starts until it has been built, and the base is then chosen again.
    pub model: Option<&'a ModelInfo>,
}

impl Loader<'_> {
    fn may_load(self, saved: &Manifest) -> bool {
        match saved.state_version {
            _ if saved.state.is_empty() => saved.gvt == saved.spec.start || saved.is_final(),
            None => saved.build == self.build,
            version => self.model.is_none_or(|it| it.state_version == version && it.spec == saved.spec),
        }
    }
}

/// The checkpoints that were found, by the part that each can play.
struct Choices<'a> {
    furthest: Option<&'a Arc<Manifest>>,
    /// The furthest that can be used.
    best: Option<&'a Arc<Manifest>>,
    /// The GVT that clients have been told, or 0 if none is named.
    published: Time,
    /// The checkpoint that clients know, or failing that the furthest, if it is no earlier.
    wanted: Option<&'a Arc<Manifest>>,
    /// What that lacks.
    missing: Vec<PieceRef>,
}

/// The checkpoints that a repair may choose from. A run that has stopped has all the rows that it will have until it is
/// resumed, so while its own checkpoint is whole it takes up none that this record left unpublished.
pub fn open_to_repair(
    entry: Option<&Entry>,
    manifests: &[Arc<Manifest>],
    is_held: impl Fn(&PieceId) -> bool,
    present: Lineage,
) -> Vec<Arc<Manifest>> {
    let is_whole = |it: &Manifest| it.pieces().all(|piece| is_held(&piece.id));
    let entry = entry.filter(|entry| manifests.iter().any(|it| it.gvt == entry.gvt && is_whole(it)));
    let is_unpublished = |it: &Manifest, entry: &Entry| {
        let was_made = |new: &Arc<Manifest>| new.cut_under() == Some(present) && new.gvt == it.gvt;
        is_left_unpublished(entry, it.id, it.gvt, present, manifests.iter().any(was_made))
    };
    manifests.iter().filter(|it| !entry.is_some_and(|entry| is_unpublished(it, entry))).cloned().collect()
}

/// Whether the run stopped before the `present` record had published a manifest that it wrote. While a run catches up, a
/// manifest may restate what an earlier record published, unless this one has `made_the_cut`.
pub fn is_left_unpublished(
    entry: &Entry,
    id: CheckpointId,
    gvt: Time,
    present: Lineage,
    made_the_cut: bool,
) -> bool {
    let is_own = id.epoch.lineage == present && (entry.standing != Standing::CatchingUp || made_the_cut);
    matches!(entry.outcome, Outcome::Stopped { .. }) && is_own && gvt > entry.gvt
}

pub fn choose(
    goal: Goal,
    entry: Option<&Entry>,
    manifests: &[Arc<Manifest>],
    is_held: impl Fn(&PieceId) -> bool,
    loader: Loader,
) -> Result<Base, NoBase> {
    let offered = manifests.iter().find(|it| entry.is_some_and(|entry| entry.manifest == it.id));
    // One id and one scenario may have been submitted twice, under different rules of the model.
    let agrees = |it: &&Arc<Manifest>| offered.is_none_or(|offered| offered.agrees_with(it));
    let manifests = &Vec::from_iter(manifests.iter().filter(agrees).cloned());
    let is_readable = |manifest: &Manifest| match goal {
        Goal::Repair => true,
        Goal::Hold if offered.is_some_and(|it| !it.state.is_empty() && it.build == manifest.build) => true,
        _ => loader.may_load(manifest),
    };
    let choices = Choices::among(manifests, entry, is_readable, &is_held);
    let has_scenario = manifests.iter().any(|manifest| is_held(&manifest.scenario.id));
    let mut standing = match goal {
        Goal::Begin(standing) => standing,
        // A submission that was never confirmed has only its first manifest, which shows the standing that it was given.
        _ if entry.is_none() && manifests.iter().all(|it| it.published_gvt() == Some(it.spec.start)) => {
            Standing::Current
        }
        _ => entry.map_or(Standing::CatchingUp, |entry| entry.standing),
    };
    let may_go_on_from = |best: &Manifest| best.gvt >= choices.published || standing == Standing::Recomputing;

    let (manifest, outcome) = match (goal, choices.best) {
        (_, Some(best)) if best.is_final() => (Some(best), Outcome::Finished),
        (Goal::Repair, _) => {
            choices.for_repair(entry, manifests).map(|(manifest, stop)| (Some(manifest), stop))?
        }
        (_, Some(best)) if may_go_on_from(best) => (Some(best), Outcome::Running),
        (Goal::Begin(_), _) => (None, Outcome::Running),
        (Goal::Recompute | Goal::Resume, best)
            if has_scenario && (goal == Goal::Recompute || choices.shortage() == NoBase::OtherBuild) =>
        {
            if standing == Standing::Current {
                standing = Standing::Recomputing;
            }
            (best, Outcome::Running)
        }
        _ => return Err(choices.shortage()),
    };
    let ahead = choices.furthest.filter(|it| it.gvt > manifest.map_or(it.spec.start, |base| base.gvt));
    Ok(Base { manifest: manifest.cloned(), ahead: ahead.cloned(), outcome, standing })
}

impl<'a> Choices<'a> {
    fn among(
        manifests: &'a [Arc<Manifest>],
        entry: Option<&Entry>,
        is_readable: impl Fn(&Manifest) -> bool,
        is_held: impl Fn(&PieceId) -> bool,
    ) -> Self {
        let by_progress = |manifest: &&Arc<Manifest>| (manifest.gvt, manifest.id);
        let is_usable = |it: &&Arc<Manifest>| is_readable(it) && it.pieces().all(|piece| is_held(&piece.id));
        let furthest = manifests.iter().max_by_key(by_progress);
        let best = manifests.iter().filter(is_usable).max_by_key(by_progress);

        let named = entry.filter(|entry| entry.published_gvt().is_some());
        let published = named.map_or(0, |entry| entry.gvt);
        let known = named.and_then(|entry| manifests.iter().find(|manifest| manifest.id == entry.manifest));
        let wanted = known.or(furthest.filter(|furthest| furthest.gvt >= published));
        let pieces = wanted.into_iter().flat_map(|wanted| wanted.pieces());
        let missing = pieces.filter(|piece| !is_held(&piece.id)).cloned().collect();
        Self { furthest, best, published, wanted, missing }
    }

    /// For a run with no whole final checkpoint. One that is stopped keeps what it has, even if that is not all.
    fn for_repair(
        &self,
        entry: Option<&Entry>,
        manifests: &'a [Arc<Manifest>],
    ) -> Result<(&'a Arc<Manifest>, Outcome), NoBase> {
        let wanted = self.wanted.ok_or(NoBase::MissingManifest)?;
        match entry {
            Some(Entry { outcome: stop @ Outcome::Stopped { .. }, gvt, standing, .. }) => {
                let own = stop_that_overtook(wanted, manifests).filter(|_| *standing == Standing::CatchingUp);
                let whole =
                    self.best.filter(|best| best.gvt >= wanted.gvt.min(own.map_or(*gvt, |it| it.gvt)));
                Ok((whole.or(own).unwrap_or(wanted), stop.clone()))
            }
            _ if wanted.is_final() => Err(self.shortage()),
            _ => Err(NoBase::MissingManifest),
        }
    }

    fn shortage(&self) -> NoBase {
        match self.wanted {
            None => NoBase::MissingManifest,
            Some(_) if self.missing.is_empty() => NoBase::OtherBuild,
            Some(_) => NoBase::MissingPieces(self.missing.clone()),
        }
    }
}

/// A new record may have found a checkpoint that was never published, and whose copies nobody has looked after. It may even
/// have restated that one, so it is dated by its state.
fn stop_that_overtook<'a>(
    checkpoint: &Manifest,
    manifests: &'a [Arc<Manifest>],
) -> Option<&'a Arc<Manifest>> {
    let cuts = checkpoint.state.iter().filter_map(|state| state.piece.id.kind.cut());
    let made_in = cuts.map(|cut| cut.epoch).max().unwrap_or(checkpoint.id.epoch.number);
    let is_stop =
        |it: &&Arc<Manifest>| it.gvt < checkpoint.gvt && matches!(it.outcome, Outcome::Stopped { .. });
    manifests.iter().filter(is_stop).filter(|it| it.id.epoch.number > made_in).max_by_key(|it| it.id)
}

impl NoBase {
    pub fn ending(self, absent: Absent) -> EpochEnd {
        match self {
            Self::OtherBuild if absent == Absent::default() => EpochEnd::Fatal(StopReason::OtherBuild),
            // The absent may run that build, and be about to take office.
            Self::OtherBuild => EpochEnd::Shortage(StopReason::OtherBuild),
            Self::MissingManifest => EpochEnd::Shortage(StopReason::MissingManifest { absent }),
            Self::MissingPieces(pieces) => {
                let holders: BTreeSet<_> =
                    pieces.iter().flat_map(|piece| piece.holders.iter().cloned()).collect();
                let holders = holders.into_iter().collect();
                EpochEnd::Shortage(StopReason::MissingPieces { what: describe(&pieces), holders, absent })
            }
        }
    }
}

/// Counts each kind, and names one piece of it.
fn describe(missing: &[PieceRef]) -> String {
    let of_kind = |what: &str, is_kind: fn(PieceKind) -> bool| {
        let ids = missing.iter().map(|piece| piece.id).filter(|piece| is_kind(piece.kind));
        match &ids.collect::<Vec<_>>()[..] {
            [] => None,
            [only] => Some(format!("1 piece of {what} ({only})")),
            all @ [first, ..] => Some(format!("{} pieces of {what} (the first is {first})", all.len())),
        }
    };
    let kinds = [
        of_kind("the scenario", |kind| kind == PieceKind::Scenario),
        of_kind("the saved state", |kind| matches!(kind, PieceKind::State(_))),
        of_kind("the results", |kind| matches!(kind, PieceKind::Part | PieceKind::Tail(_))),
    ];
    kinds.into_iter().flatten().collect::<Vec<_>>().join(" and ")
}

#[cfg(test)]
mod tests;
