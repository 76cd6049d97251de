//! Chooses the checkpoint that an epoch starts from. This is a pure function of what was found.
//!
//! All checkpoints of a history are true, so the best is simply the furthest that has all its pieces. Which epoch saved
//! it does not matter. The only question is whether the run may go on from one that lies before what was published.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewarp_checkpoint::{Absent, Manifest, Outcome, PieceId, PieceKind, PieceRef, StopReason};

use crate::coordinator::context::EpochEnd;
use crate::{Entry, Standing};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Goal {
    /// A submission, which enters the record with this standing.
    Begin(Standing),
    GoOn,
    /// To go on, from the model's start if there is nothing better.
    Recompute,
    /// To restore copies and record the outcome, with no workers.
    Repair,
}

#[derive(Debug, PartialEq)]
pub struct Base {
    /// `None` is the model's start.
    pub manifest: Option<Arc<Manifest>>,
    /// The furthest checkpoint found, if it is further on.
    pub ahead: Option<Arc<Manifest>>,
    pub outcome: Outcome,
    pub standing: Standing,
    /// Whether a client has just asked for the run to go.
    pub is_commanded: bool,
}

impl Base {
    pub fn has_work(&self) -> bool {
        self.outcome == Outcome::Running
    }
}

#[derive(Debug, PartialEq)]
pub enum NoBase {
    MissingManifest,
    MissingPieces(Vec<PieceRef>),
    OtherBuild,
}

pub fn choose(
    goal: Goal,
    entry: Option<&Entry>,
    manifests: &[Arc<Manifest>],
    is_held: impl Fn(&PieceId) -> bool,
    build: u64,
) -> Result<Base, NoBase> {
    let missing = |manifest: &Manifest| -> Vec<PieceRef> {
        manifest.pieces().filter(|piece| !is_held(&piece.id)).cloned().collect()
    };
    let standing = match (goal, entry) {
        (Goal::Begin(standing), _) => standing,
        (_, entry) => entry.map_or(Standing::CatchingUp, |entry| entry.standing),
    };
    let published = entry.filter(|_| standing != Standing::CatchingUp).map_or(0, |entry| entry.gvt);
    // Saved state is the model's raw memory, which only the same program can be trusted to read.
    let is_readable =
        |manifest: &Manifest| goal == Goal::Repair || manifest.state.is_empty() || manifest.build == build;
    let by_progress = |manifest: &&Arc<Manifest>| (manifest.gvt, manifest.id);
    let furthest = manifests.iter().max_by_key(by_progress);
    let best =
        manifests.iter().filter(|it| is_readable(it) && missing(it).is_empty()).max_by_key(by_progress);
    let base = |manifest: Option<&Arc<Manifest>>, outcome, standing| {
        let ahead =
            furthest.filter(|furthest| furthest.gvt > manifest.unwrap_or(furthest).gvt || manifest.is_none());
        let ahead = ahead.filter(|ahead| ahead.gvt > ahead.spec.start).cloned();
        Ok(Base { manifest: manifest.cloned(), ahead, outcome, standing, is_commanded: false })
    };
    // What the run lacks is told of the checkpoint that clients know, if that is in reach.
    let own = entry.filter(|_| standing != Standing::CatchingUp).map(|entry| entry.manifest);
    let wanted = manifests.iter().find(|manifest| Some(manifest.id) == own);
    let wanted = wanted.or(furthest.filter(|furthest| furthest.gvt >= published));
    let stop = entry.map(|entry| &entry.outcome).filter(|outcome| matches!(outcome, Outcome::Stopped { .. }));

    match (goal, best) {
        (_, Some(best)) if best.is_final() => base(Some(best), Outcome::Finished, standing),
        (Goal::Repair, _) => {
            let best = best.filter(|best| best.gvt >= wanted.map_or(published, |wanted| wanted.gvt));
            match (stop, best.or(wanted)) {
                // A stopped run keeps what it has, even if that is not everything.
                (Some(stop), Some(manifest)) => base(Some(manifest), stop.clone(), standing),
                // Its manifest is copied first, so that clients can be answered while its holders are awaited.
                (None, Some(manifest)) if manifest.is_final() && standing == Standing::CatchingUp => {
                    base(Some(manifest), Outcome::Finished, standing)
                }
                (None, Some(manifest)) if manifest.is_final() => {
                    Err(NoBase::MissingPieces(missing(manifest)))
                }
                _ => Err(NoBase::MissingManifest),
            }
        }
        (_, Some(best)) if best.gvt >= published || standing == Standing::Recomputing => {
            base(Some(best), Outcome::Running, standing)
        }
        (Goal::Begin(_), _) => base(None, Outcome::Running, standing),
        (Goal::Recompute, _) if manifests.iter().any(|manifest| is_held(&manifest.scenario.id)) => {
            let standing = if standing == Standing::CatchingUp { standing } else { Standing::Recomputing };
            base(best, Outcome::Running, standing)
        }
        _ => Err(match wanted.map(|wanted| missing(wanted)) {
            None => NoBase::MissingManifest,
            Some(missing) if missing.is_empty() => NoBase::OtherBuild,
            Some(missing) => NoBase::MissingPieces(missing),
        }),
    }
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
    let mut by_kind = BTreeMap::<&str, Vec<PieceId>>::new();
    for piece in missing {
        let kind = match piece.id.kind {
            PieceKind::Scenario => "scenario",
            PieceKind::State(_) => "saved state",
            PieceKind::Part | PieceKind::Tail(_) => "results",
        };
        by_kind.entry(kind).or_default().push(piece.id);
    }
    let clause = |(kind, pieces): (&str, Vec<PieceId>)| match pieces[..] {
        [only] => format!("1 piece of the {kind} ({only})"),
        _ => format!("{} pieces of the {kind} (the first is {})", pieces.len(), pieces[0]),
    };
    by_kind.into_iter().map(clause).collect::<Vec<_>>().join(" and ")
}
